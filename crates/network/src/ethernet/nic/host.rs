//! What a traffic pattern sees of an endpoint that has an Ethernet NIC.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Impossible, Random, Time};

use super::sender::Sender;
use crate::event::Event;
use crate::ids::{EndpointId, EntryId};
use crate::report::Observation;
use crate::traffic::Host;
use crate::{Context, Network};

pub struct HostView<'a, 'cx> {
    pub entry: EntryId,
    pub sender: &'a mut Sender,
    pub network: &'a Network,
    pub cx: &'a mut Context<'cx>,
}

impl Host for HostView<'_, '_> {
    fn me(&self) -> EndpointId {
        self.sender.id
    }

    fn now(&self) -> Time {
        self.cx.now()
    }

    fn random(&mut self) -> &mut Random {
        self.cx.random()
    }

    fn bandwidth(&self) -> Bandwidth {
        self.sender.bandwidth(self.network)
    }

    fn send_drawn(
        &mut self,
        to: EndpointId,
        size: Bytes,
        tag: u32,
        _: Random,
    ) -> Result<Range<u32>, Impossible> {
        self.sender.submit((to, size), (self.entry, tag), self.network, self.cx)
    }

    fn set_timer(&mut self, delay: Time, tag: u32) {
        self.cx.schedule(delay, Event::Traffic { entry: self.entry, tag });
    }

    fn tell(&mut self, to: EndpointId, tag: u32) {
        self.sender.send_word(to, Event::Traffic { entry: self.entry, tag }, self.network, self.cx);
    }

    fn record_response(&mut self, asked: Time) {
        self.cx.observe(Observation::Answered { entry: self.entry, asked, answered: self.cx.now() });
    }
}
