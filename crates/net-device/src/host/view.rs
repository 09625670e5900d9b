//! What a traffic pattern sees of an endpoint.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Context, Impossible, Random, Time, impossible};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::reduction::Signal;
use warpsim_net_figures::observation::Observation;
use warpsim_net_workload::reduction::Contribution;
use warpsim_net_workload::traffic::{Activity, Host};

use super::chassis::Chassis;
use super::start::followers;
use crate::any_network::AnyNetwork;
use crate::out_of_band;
use crate::submission::Submission;

/// What a host asks of its NIC, in either kind of fabric.
pub trait HostInterface<M: AnyNetwork> {
    fn id(&self) -> EndpointId;

    /// Of all its links together.
    fn bandwidth(&self, network: &Network) -> Bandwidth;

    /// The sequence number that its next message will begin with.
    fn next_sequence(&self) -> u32;

    fn submit(
        &mut self,
        message: Submission,
        network: &Network,
        cx: &mut Context<M>,
    ) -> Result<(), Impossible>;
}

pub struct HostView<'a, 'cx, N, M: AnyNetwork> {
    pub entry: EntryId,
    /// It is added to each timer, while a follower is being started.
    pub pause: Time,
    pub nic: &'a mut N,
    pub chassis: &'a mut Option<Box<Chassis>>,
    pub network: &'a Network,
    pub cx: &'a mut Context<'cx, M>,
}

impl<N: HostInterface<M>, M: AnyNetwork> HostView<'_, '_, N, M> {
    /// The message `costs` the host some work, and then a handshake.
    #[inline(always)]
    fn hand_over(
        &mut self,
        message: Submission,
        costs: impl FnOnce() -> (Time, Time),
    ) -> Result<Range<u32>, Impossible> {
        self.cx.observe(Observation::Created(self.entry));
        let first = self.nic.next_sequence();
        if let Some(chassis) = self.chassis
            && let Some(packets) = chassis.take(self.nic.id(), (message, costs()), self.network, self.cx)?
        {
            return Ok(packets);
        }
        self.nic.submit(message, self.network, self.cx)?;
        Ok(first..self.nic.next_sequence())
    }

    fn send_word(&mut self, to: EndpointId, tag: u32, ahead: bool) {
        let (delay, network) = (out_of_band::telling([self.me(), to], ahead, self.network), self.network);
        self.cx.send(network.placement.endpoint_lp(to), delay, Event::Traffic { entry: self.entry, tag });
    }
}

impl<N: HostInterface<M>, M: AnyNetwork> Host for HostView<'_, '_, N, M> {
    fn me(&self) -> EndpointId {
        self.nic.id()
    }

    fn now(&self) -> Time {
        self.cx.now()
    }

    fn random(&mut self) -> &mut Random {
        self.cx.random()
    }

    fn bandwidth(&self) -> Bandwidth {
        self.nic.bandwidth(self.network)
    }

    fn send_drawn(
        &mut self,
        to: EndpointId,
        size: Bytes,
        tag: u32,
        before: Random,
    ) -> Result<Range<u32>, Impossible> {
        let Self { entry, network, .. } = *self;
        let message =
            Submission { destination: to, size, created: self.now(), entry, tag, origin: 0, random: before };
        self.hand_over(message, || network.host.sending(size))
    }

    fn send_slice(
        &mut self,
        to: EndpointId,
        whole: Bytes,
        bytes: Range<Bytes>,
        tag: u32,
    ) -> Result<(), Impossible> {
        let Self { entry, network, .. } = *self;
        let (size, created, random) = (Bytes(bytes.end.0 - bytes.start.0), self.now(), *self.cx.random());
        let message = Submission { destination: to, size, created, entry, tag, origin: 0, random };
        self.hand_over(message, || network.host.sending_slice(whole, bytes)).map(drop)
    }

    fn takes_own_nic(&self, from: EndpointId, to: EndpointId) -> bool {
        from != to && self.network.servers.through_switch(from, to).is_none()
    }

    fn shares_server_with(&self, other: EndpointId) -> bool {
        self.network.servers.server_of(other) == self.network.servers.server_of(self.me())
    }

    fn contribute(&mut self, part: Contribution) -> Result<(), Impossible> {
        let chassis = self.chassis.as_mut().ok_or_else(|| impossible!("it has no chassis"))?;
        let ready = chassis.work_on(self.network.host.sending(part.vector), self.cx.now());
        self.cx.schedule(ready - self.cx.now(), Event::Reduction(Signal::Join(part)));
        Ok(())
    }

    fn set_timer(&mut self, delay: Time, tag: u32) {
        self.cx.schedule(delay.saturating_add(self.pause), Event::Traffic { entry: self.entry, tag });
    }

    fn tell(&mut self, to: EndpointId, tag: u32) {
        self.send_word(to, tag, false);
    }

    fn tell_ahead(&mut self, to: EndpointId, tag: u32) {
        self.send_word(to, tag, true);
    }

    fn start_followers(&mut self) {
        let Self { entry: own, network, .. } = *self;
        for follower in followers(own, self.me(), network) {
            (self.entry, self.pause) = follower;
            network.traffic[self.entry.index()].start(self);
        }
        (self.entry, self.pause) = (own, Time::ZERO);
    }

    fn must_let_time_pass(&self) -> bool {
        self.cx.within_step_limit(Time::ZERO) > Time::ZERO
    }

    fn record_activity(&mut self, rank: u32, activity: Activity, since: Time) {
        self.cx.observe(Observation::Activity {
            entry: self.entry,
            rank,
            activity,
            since,
            until: self.cx.now(),
        });
    }

    fn record_wait(&mut self, distribution: u8, since: Time) {
        self.cx.observe(Observation::Waited { entry: self.entry, distribution, since, until: self.cx.now() });
    }

    fn record_response(&mut self, asked: Time) {
        self.cx.observe(Observation::Answered { entry: self.entry, asked, answered: self.cx.now() });
    }
}
