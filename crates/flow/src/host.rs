//! What a traffic pattern sees of an endpoint.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Impossible, Random, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_workload::traffic::collectives::outline::{Gathering, Meeting};
use warpsim_net_workload::traffic::{Activity, Host};

use crate::event::Event;
use crate::messages::Message;
use crate::world::World;

pub struct FlowHost<'a, 'w> {
    pub world: &'w mut World<'a>,
    /// The endpoint's position.
    pub at: u32,
    pub entry: EntryId,
    /// It is added to each timer while an entry is being started. That of one which must wait for another is for ever.
    pub pause: Time,
}

impl FlowHost<'_, '_> {
    fn send_word(&mut self, to: EndpointId, tag: u32, ahead: bool) {
        let (view, entry) = (self.world.medium.view, self.entry);
        self.world.medium.schedule(
            view.telling([self.me(), to], ahead),
            Event::Timer { at: view.position(to), entry, tag },
        );
    }
}

impl Host for FlowHost<'_, '_> {
    fn me(&self) -> EndpointId {
        self.world.endpoints[self.at as usize].id
    }

    fn now(&self) -> Time {
        self.world.medium.now
    }

    fn random(&mut self) -> &mut Random {
        &mut self.world.endpoints[self.at as usize].random
    }

    fn bandwidth(&self) -> Bandwidth {
        self.world.endpoints[self.at as usize].bandwidth
    }

    fn send_drawn(
        &mut self,
        to: EndpointId,
        size: Bytes,
        tag: u32,
        _: Random,
    ) -> Result<Range<u32>, Impossible> {
        let World { medium, messages, endpoints, .. } = &mut *self.world;
        let (own, (work, handshake)) = (&mut endpoints[self.at as usize], medium.view.host.sending(size));
        own.working_until = own.working_until.max(medium.now).saturating_add(work);
        let (number, delay) = (own.sent, (own.working_until - medium.now).saturating_add(handshake));
        let message = Message { source: own.id, destination: to, entry: self.entry, tag, size, number };
        own.sent = number.wrapping_add(messages.send(message, delay, medium).into());
        Ok(number..own.sent)
    }

    fn shares_server_with(&self, other: EndpointId) -> bool {
        let servers = self.world.medium.view.servers;
        servers.server_of(other) == servers.server_of(self.me())
    }

    fn gathers(&self) -> bool {
        true
    }

    fn gather(&mut self, gathering: &Gathering, meeting: Meeting, timer: u32) {
        self.world.gatherings.join(self.entry, gathering, meeting, (self.at, timer), &mut self.world.medium);
    }

    /// Each endpoint starts a follower by itself.
    fn takes_teams(&self) -> bool {
        self.world.medium.view.stands_alone(self.entry)
    }

    fn send_convoy(&mut self, convoy: &Gathering, to: EndpointId, tag: u32) {
        let (source, receiver) = (self.me(), (self.world.medium.view.position(to), tag));
        self.world.gatherings.send_convoy(self.entry, convoy, source, receiver, &mut self.world.medium);
    }

    fn set_timer(&mut self, delay: Time, tag: u32) {
        if self.pause < Time::MAX {
            let timer = Event::Timer { at: self.at, entry: self.entry, tag };
            self.world.medium.schedule(delay.saturating_add(self.pause), timer);
        }
    }

    fn tell(&mut self, to: EndpointId, tag: u32) {
        self.send_word(to, tag, false);
    }

    fn tell_ahead(&mut self, to: EndpointId, tag: u32) {
        self.send_word(to, tag, true);
    }

    fn start_followers(&mut self) {
        let view = self.world.medium.view;
        for (entry, pause) in view.followers(self.entry, self.me()) {
            view.traffic[entry.index()].start(&mut FlowHost { world: self.world, at: self.at, entry, pause });
        }
    }

    fn record_activity(&mut self, _: u32, _: Activity, _: Time) {}

    fn record_response(&mut self, _: Time) {}

    fn record_wait(&mut self, distribution: u8, since: Time) {
        if self.world.medium.view.measures(since) {
            let tally = &mut self.world.entries[self.entry.index()].tally;
            tally.distributions.at(distribution).record((self.world.medium.now - since).0);
        }
    }
}
