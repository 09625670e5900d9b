//! What all routers have in common, as the scenario sets it.

use warpsim_model::{Bytes, Invalid, Time};

use super::buffers::Buffers;
use crate::keys::Keys;
use crate::link::{Link, Links, Tier};
use crate::priority::Priorities;
use crate::scenario::{self, Queueing, RouterKind};

/// What all routers have in common.
pub struct RouterDesign {
    pub kind: RouterKind,
    pub delay: Time,
    pub credit_delay: Time,
    pub buffers: Buffers,
    pub queueing: Queueing,
    /// The crossbar's rate over a link's, if it has a limit.
    pub speedup: Option<f64>,
}

impl RouterDesign {
    pub fn new(
        given: &scenario::Router,
        largest_packet: u32,
        priorities: &Priorities,
    ) -> Result<Self, Invalid> {
        let keys = Keys("router");
        let speedup = given.speedup.or((given.queueing == Queueing::Fifo).then_some(1.0));
        Ok(Self {
            kind: given.kind,
            delay: keys.delay("delay", Some(given.delay))?,
            credit_delay: keys.delay("credit_delay", Some(given.credit_delay))?,
            buffers: Buffers::new(given, Bytes(largest_packet.into()), priorities)?,
            speedup: speedup.map(|speedup| keys.within("speedup", speedup, 1.0..=1000.0)).transpose()?,
            queueing: given.queueing,
        })
    }

    /// How long the credit takes to be back, once a packet that came in by a link is gone.
    #[inline(always)]
    pub fn credit_lag(&self, link: &Link) -> Time {
        self.credit_delay + link.latency
    }

    /// The least time that anything takes from one router to the next, beyond the link's latency. A packet has
    /// the router's delay to go through, and a credit waits for its packet's last bit and then for the credit delay.
    pub fn least_overhead(&self, links: &Links, smallest_packet: u32) -> Time {
        match self.kind {
            RouterKind::Credit => {
                self.delay.min(least_time_on_wire(links, smallest_packet) + self.credit_delay)
            }
            RouterKind::Ethernet => self.delay,
        }
    }

    /// The least time that any event takes from one device to another, where routers add the `overhead` between them;
    /// and the same but for those from a router to an endpoint.
    pub fn least_delays(&self, links: &Links, smallest_packet: u32, overhead: Time) -> [Time; 2] {
        let over_links = |to_endpoint: Time| {
            let over =
                |link: &Link| link.latency + if link.tier == Tier::Endpoint { to_endpoint } else { overhead };
            links.kinds().iter().map(over).min().unwrap_or_default()
        };
        let least = match self.kind {
            RouterKind::Credit => over_links(least_time_on_wire(links, smallest_packet)).min(self.delay),
            RouterKind::Ethernet => over_links(Time::ZERO),
        };
        // An out-of-band event between two endpoints of one router takes only that router's delay, or the least of all.
        [least, over_links(self.delay).min(self.delay.max(least))]
    }
}

fn least_time_on_wire(links: &Links, bytes: u32) -> Time {
    links.kinds().iter().map(|link| link.time_for(bytes)).min().unwrap_or_default()
}

/// The settings of the [hello protocol](super::hello).
#[derive(Clone, Copy)]
pub struct Hello {
    pub(super) every: Time,
    pub(super) dead_after: u64,
    /// How far ahead of its time a greeting's event is sent.
    pub lead: Time,
}

impl Hello {
    /// The lead is to be `wanted_lead`, unless greetings are too frequent for that.
    pub fn new(given: &scenario::Hello, wanted_lead: Time) -> Result<Self, Invalid> {
        let keys = Keys("hello");
        let dead_after = keys.within("dead_after", Some(given.dead_after), 1..=u32::MAX.into())?;
        let every = keys.period("every", Some(given.every))?;
        Ok(Self { every, dead_after, lead: Time::ZERO }.with_lead(wanted_lead))
    }

    pub fn with_lead(self, wanted_lead: Time) -> Self {
        Self { lead: wanted_lead.min(Time(self.every.0 / 2)), ..self }
    }
}
