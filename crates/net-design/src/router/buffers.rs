//! The sizes of a credit router's input buffers.
//!
//! Each virtual channel of an input has a buffer of its own, which keeps the routing free of deadlock. Beyond that,
//! the channels of an input may share a pool, by dynamic thresholds.

use warpsim_model::{Bytes, Invalid};
use warpsim_net_base::link::{Links, Tier};
use warpsim_net_base::priority::Priorities;
use warpsim_net_base::scenario::by_tier::ByTier;
use warpsim_net_base::scenario::keys::Keys;

use crate::scenario::{self, RouterKind};

const KEYS: Keys = Keys("router");
const LARGEST: Bytes = Bytes(1 << 30);
const DEFAULT_FLIT: Bytes = Bytes(16);
const LARGEST_FLIT: Bytes = Bytes(1 << 16);
/// For estimates, an Ethernet switch whose queues have no given size is taken to hold so many packets in each.
const TYPICAL_QUEUE: u64 = 64;

#[derive(Clone, Copy, Default)]
pub struct Buffers {
    /// By the tier of the input's link: the bytes of each of its channels, or about those of an Ethernet switch's queue.
    own: [Option<u32>; 3],
    /// The bytes of each input's pool.
    pub shared: u32,
    /// A channel may have so many times what is unused of the pool.
    threshold: f64,
    /// So it never has more of the pool than this.
    pub most_shared: u32,
    /// Whether an endpoint's link has only one channel, as it does unless there are priority classes or flits.
    endpoint_channel_is_alone: bool,
}

impl Buffers {
    /// Each must hold a `unit`: a packet, or under wormhole switching a flit.
    pub fn new(
        given: &scenario::Router,
        (unit, is_wormhole): (u32, bool),
        priorities: &Priorities,
    ) -> Result<Self, Invalid> {
        let unit = Bytes(unit.into());
        if given.kind == RouterKind::Ethernet {
            return Ok(Self::all(
                given.queue.unwrap_or(unit * TYPICAL_QUEUE).min(LARGEST).max(unit).0 as u32,
            ));
        }
        let beside_pool = given.shared_buffer.map(|_| ByTier::All(unit));
        let buffer = KEYS.required("buffer", given.buffer.or(beside_pool))?;
        let mut own = [None; 3];
        for (own, (key, size)) in own.iter_mut().zip(buffer.entries("buffer")) {
            *own = size.map(|size| checked(&key, size, unit)).transpose()?;
        }
        let shared =
            KEYS.within("shared_buffer", given.shared_buffer.unwrap_or_default(), Bytes::ZERO..=LARGEST)?.0;
        let threshold =
            KEYS.within("dynamic_threshold", given.dynamic_threshold.unwrap_or(1.0), 0.001..=1000.0)?;
        let most_shared = (shared as f64 * threshold / (1.0 + threshold)) as u32;
        Ok(Self {
            own,
            shared: shared as u32,
            threshold,
            most_shared,
            endpoint_channel_is_alone: !priorities.are_several() && !is_wormhole,
        })
    }

    /// One size for every tier, and no pool.
    pub fn all(size: u32) -> Self {
        Self { own: [Some(size); 3], ..Self::default() }
    }

    /// Forgets the sizes for tiers that have no links, so that they have no effect.
    pub fn fit_to(&mut self, links: &Links) {
        self.own = Tier::ALL.map(|tier| self.own[tier as usize].filter(|_| links.has(tier)));
    }

    /// What each channel at the end of such a link has to itself.
    pub fn own(&self, tier: Tier) -> Result<u32, Invalid> {
        let missing = || KEYS.required(&format!("buffer.{}", Tier::NAMES[tier as usize]), None);
        self.own[tier as usize].map_or_else(missing, Ok)
    }

    /// What one channel can count on. That includes its most of the pool, if no other channel competes for it.
    pub fn assured(&self, tier: Tier) -> Result<u32, Invalid> {
        Ok(self.own(tier)? + self.most_shared - self.unassured(tier))
    }

    /// How much more than that it may get.
    pub fn unassured(&self, tier: Tier) -> u32 {
        if tier == Tier::Endpoint && self.endpoint_channel_is_alone { 0 } else { self.most_shared }
    }

    /// The smallest that a link between routers has, or else any.
    pub fn smallest(&self) -> u32 {
        self.own[1..].iter().flatten().min().copied().unwrap_or(self.largest())
    }

    pub fn largest(&self) -> u32 {
        self.own.iter().flatten().max().copied().unwrap_or_default()
    }

    /// Whether a channel may have so much of the pool, while the others together have so much.
    pub fn allows(&self, wanted: u32, others: u32) -> bool {
        let unused = f64::from(self.shared) - f64::from(wanted) - f64::from(others);
        wanted <= self.most_shared && f64::from(wanted) <= self.threshold * unused
    }
}

/// The size of a flit, if the scenario gives one or has a buffer that is smaller than a `packet`.
pub fn flit(given: &scenario::Router, packet: u32) -> Result<Option<u32>, Invalid> {
    let buffers = given.overrides.iter().filter_map(|entry| entry.buffer).chain(given.buffer);
    let mut sizes = buffers.flat_map(|buffer| buffer.entries("")).filter_map(|(_, size)| size);
    let flit = given.flit.or(sizes.any(|size| size.0 < packet.into()).then_some(DEFAULT_FLIT));
    let flit = flit.filter(|_| given.kind == RouterKind::Credit);
    flit.map(|flit| Ok(KEYS.within("flit", flit, Bytes(1)..=LARGEST_FLIT)?.0 as u32)).transpose()
}

fn checked(key: &str, size: Bytes, unit: Bytes) -> Result<u32, Invalid> {
    if size < unit {
        let problem = format!("a buffer of {size} is smaller than a flit");
        return Err(KEYS.invalid(key, problem, format!("make it at least `router.flit`, which is {unit}")));
    }
    Ok(KEYS.within(key, size, unit..=LARGEST)?.0 as u32)
}
