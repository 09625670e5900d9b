//! What a traffic pattern sees of an endpoint.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Impossible, Random, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_workload::traffic::job::outline::Gathering;
use warpsim_net_workload::traffic::{Activity, Host};

use crate::fabric::position;
use crate::world::{Event, World};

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
        let (view, entry) = (self.world.view, self.entry);
        self.world.schedule(
            view.telling([self.me(), to], ahead),
            Event::Timer { at: position(view, to), entry, tag },
        );
    }
}

impl Host for FlowHost<'_, '_> {
    fn me(&self) -> EndpointId {
        self.world.endpoints[self.at as usize].id
    }

    fn now(&self) -> Time {
        self.world.now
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
        let costs = self.world.view.host.sending(size);
        Ok(self.world.send((self.at, self.entry), to, (size, tag), costs))
    }

    fn shares_server_with(&self, other: EndpointId) -> bool {
        let servers = self.world.view.servers;
        servers.server_of(other) == servers.server_of(self.me())
    }

    fn gathers(&self) -> bool {
        true
    }

    fn gather(&mut self, gathering: &Gathering, tag: u32, timer: u32) {
        self.world.join(self.entry, gathering, tag, (self.at, timer));
    }

    fn set_timer(&mut self, delay: Time, tag: u32) {
        self.world
            .schedule(delay.saturating_add(self.pause), Event::Timer { at: self.at, entry: self.entry, tag });
    }

    fn tell(&mut self, to: EndpointId, tag: u32) {
        self.send_word(to, tag, false);
    }

    fn tell_ahead(&mut self, to: EndpointId, tag: u32) {
        self.send_word(to, tag, true);
    }

    fn start_followers(&mut self) {
        let view = self.world.view;
        for (entry, pause) in view.followers(self.entry, self.me()) {
            view.traffic[entry.index()].start(&mut FlowHost { world: self.world, at: self.at, entry, pause });
        }
    }

    fn record_activity(&mut self, _: u32, _: Activity, _: Time) {}

    fn record_response(&mut self, _: Time) {}

    fn record_wait(&mut self, distribution: u8, since: Time) {
        if self.world.view.measures(since) {
            let tally = &mut self.world.entries[self.entry.index()].tally;
            tally.distributions.at(distribution).record((self.world.now - since).0);
        }
    }
}
