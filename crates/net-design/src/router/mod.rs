//! What routers are like, as the scenario sets it.

mod buffers;
mod overrides;
pub mod timings;

use std::ops::Index;

use warpsim_model::{Inputs, Invalid, Time};
use warpsim_net_base::link::{Link, Links, Receiver, Tier, VariantId};
use warpsim_net_base::priority::Priorities;
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_topology::names::Names;
use warpsim_net_topology::topology::Topology;

use self::buffers::Buffers;
use self::overrides::Overrides;
use crate::scenario::{self, Queueing, RouterKind};

pub struct RouterDesign {
    pub kind: RouterKind,
    pub queueing: Queueing,
    pub is_wormhole: bool,
    /// The most that one credit returns: a full packet, or under wormhole switching a flit.
    pub credit_unit: u32,
    /// The least of any router. Each [link](Link::delay) has that of its own.
    pub least_delay: Time,
    /// Whether any has a shared buffer.
    pub has_pools: bool,
    pub overrides: Overrides,
    variants: Vec<Variant>,
}

/// What may differ from router to router.
pub struct Variant {
    pub delay: Time,
    pub credit_delay: Time,
    pub buffers: Buffers,
    /// The crossbar's rate over a link's, if it has a limit.
    pub speedup: Option<f64>,
}

impl Variant {
    fn new(
        given: &scenario::Router,
        unit @ (_, is_wormhole): (u32, bool),
        priorities: &Priorities,
    ) -> Result<Self, Invalid> {
        let keys = Keys("router");
        let speedup =
            given.speedup.or((is_wormhole || given.queueing == Some(Queueing::Fifo)).then_some(1.0));
        Ok(Self {
            delay: keys.delay("delay", Some(given.delay))?,
            credit_delay: keys.delay("credit_delay", Some(given.credit_delay))?,
            buffers: Buffers::new(given, unit, priorities)?,
            speedup: speedup.map(|speedup| keys.within("speedup", speedup, 1.0..=1000.0)).transpose()?,
        })
    }

    pub fn receiver(&self) -> Receiver {
        let buffers = Tier::ALL.map(|tier| self.buffers.assured(tier));
        Receiver {
            buffers,
            most_shared: self.buffers.most_shared,
            delay: self.delay,
            credit_delay: self.credit_delay,
        }
    }
}

impl Index<VariantId> for RouterDesign {
    type Output = Variant;

    #[inline(always)]
    fn index(&self, variant: VariantId) -> &Variant {
        &self.variants[variant.index()]
    }
}

impl RouterDesign {
    /// It has only the [usual](Self::usual) variant until it is [fitted](Self::fit_to) to a topology.
    pub fn new(
        given: &scenario::Router,
        largest_packet: u32,
        priorities: &Priorities,
    ) -> Result<Self, Invalid> {
        let flit = buffers::flit(given, largest_packet)?;
        let (credit_unit, is_wormhole) = (flit.unwrap_or(largest_packet), flit.is_some());
        let usual = Variant::new(given, (credit_unit, is_wormhole), priorities)?;
        Ok(Self {
            kind: given.kind,
            queueing: if is_wormhole { Queueing::Fifo } else { given.queueing.unwrap_or_default() },
            is_wormhole,
            credit_unit,
            least_delay: usual.delay,
            has_pools: usual.buffers.shared > 0,
            overrides: Overrides::new(given),
            variants: vec![usual],
        })
    }

    /// Applies the overrides to a topology's routers and links.
    pub fn fit_to(
        &mut self,
        (mut topology, names): (Box<dyn Topology>, &Names),
        links: &mut Links,
        priorities: &Priorities,
        inputs: &mut dyn Inputs,
    ) -> Result<Box<dyn Topology>, Invalid> {
        if !self.overrides.are_none() {
            self.overrides.resolve(&*topology, names, inputs)?;
            self.variants = self
                .overrides
                .each(|_, given| Variant::new(given, (self.credit_unit, self.is_wormhole), priorities))?;
            links.receivers = self.variants.iter().map(Variant::receiver).collect();
            topology = self.overrides.relink(topology, links)?;
        }
        for variant in &mut self.variants {
            variant.buffers.fit_to(links);
            self.least_delay = self.least_delay.min(variant.delay);
            self.has_pools |= variant.buffers.shared > 0;
        }
        Ok(topology)
    }

    /// That of `[router]` itself.
    pub fn usual(&self) -> &Variant {
        &self[VariantId::default()]
    }

    /// Those of each variant.
    pub fn buffers(&self) -> impl Iterator<Item = &Buffers> {
        self.variants.iter().map(|variant| &variant.buffers)
    }

    /// How much more than its [buffer](Link::buffer) a channel of a link may get of a pool.
    #[inline]
    pub fn unassured(&self, link: &Link) -> u32 {
        self[link.far].buffers.unassured(link.tier)
    }

    /// How long the credit takes to be back, once a packet is gone that came in by the port which sends on this `link`.
    #[inline(always)]
    pub fn credit_lag(&self, link: &Link) -> Time {
        self[link.near].credit_delay + link.latency
    }

    /// The least time that anything takes from one router to the next, beyond the link's latency. A packet has
    /// the router's delay to go through, and a credit waits for its packet's last bit and then for the credit delay.
    pub fn least_overhead(&self, links: &Links, smallest_packet: u32) -> Time {
        match self.kind {
            RouterKind::Credit => {
                let credit_delay =
                    self.variants.iter().map(|variant| variant.credit_delay).min().unwrap_or_default();
                self.least_delay.min(self.least_time_on_wire(links, smallest_packet) + credit_delay)
            }
            RouterKind::Ethernet => self.least_delay,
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
            RouterKind::Credit => {
                over_links(self.least_time_on_wire(links, smallest_packet)).min(self.least_delay)
            }
            RouterKind::Ethernet => over_links(Time::ZERO),
        };
        // An out-of-band event between two endpoints of one router takes only that router's delay, or the least of all.
        [least, over_links(self.least_delay).min(self.least_delay.max(least))]
    }

    /// A packet's last flit may have only a byte, and its time may be rounded down.
    fn least_time_on_wire(&self, links: &Links, smallest_packet: u32) -> Time {
        let time = |link: &Link| {
            if self.is_wormhole { link.time_for(1) - Time(1) } else { link.time_for(smallest_packet) }
        };
        links.kinds().iter().map(time).min().unwrap_or_default()
    }
}

/// The settings of the hello protocol.
#[derive(Clone, Copy)]
pub struct Hello {
    pub every: Time,
    pub dead_after: u64,
    /// How far ahead of its time a greeting's event is sent.
    pub lead: Time,
    /// Whether even those greetings are events that can change nothing.
    pub sends_all: bool,
}

impl Hello {
    /// The lead is to be `wanted_lead`, unless greetings are too frequent for that.
    pub fn new(given: &scenario::Hello, wanted_lead: Time) -> Result<Self, Invalid> {
        let keys = Keys("hello");
        let dead_after = keys.within("dead_after", Some(given.dead_after), 1..=u32::MAX.into())?;
        let every = keys.period("every", Some(given.every))?;
        Ok(Self { every, dead_after, lead: Time::ZERO, sends_all: given.send_all }.with_lead(wanted_lead))
    }

    pub fn with_lead(self, wanted_lead: Time) -> Self {
        Self { lead: wanted_lead.min(Time(self.every.0 / 2)), ..self }
    }
}
