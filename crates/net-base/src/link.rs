//! The kinds of link in a network. Ports refer to them by number.

use std::collections::BTreeMap;
use std::ops::Index;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Bytes, Inputs, Invalid, Portable, Time};

use crate::scenario;
use crate::scenario::by_tier::ByTier;
use crate::scenario::keys::Keys;

/// A byte takes so many picoseconds at one bit a second.
pub const BIT_PICOSECONDS_PER_BYTE: u64 = 8_000_000_000_000;
/// The bits after the point in a rate.
const FRACTION: u32 = 56;
/// The same in a byte's time. The exact time of a packet, of under 2²⁵ bytes at under 2⁵⁰ bits a second, is either whole
/// or at least 2⁻⁵⁰ more than that. What the rounding loses is less, so it never changes the time in picoseconds.
const TIME_FRACTION: u32 = 80;

/// The slowest and the fastest link. Within them no time on the wire overflows.
pub const BANDWIDTHS: std::ops::RangeInclusive<Bandwidth> =
    Bandwidth(1_000_000)..=Bandwidth(1_000_000_000_000_000);

/// The share that `bytes` take of what so many `bits_a_second` can carry in `time`; or zero, in no time.
pub fn utilisation(bytes: u64, bits_a_second: u128, time: Time) -> f64 {
    if time == Time::ZERO {
        return 0.0;
    }
    bytes as f64 * BIT_PICOSECONDS_PER_BYTE as f64 / (bits_a_second as f64 * time.0 as f64)
}

/// One of the kinds of link that a topology has asked for.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    zerocopy::IntoBytes,
    zerocopy::TryFromBytes,
    zerocopy::Immutable,
    Portable,
)]
#[repr(transparent)]
pub struct LinkKind(u16);

impl LinkKind {
    #[inline(always)]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// One of the kinds of router that `[[router.overrides]]` makes. The default is that of `[router]` itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct VariantId(pub u8);

impl VariantId {
    #[inline(always)]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// What a link takes from the router that it leads to.
pub struct Receiver {
    /// By tier: what [`Link::buffer`] is, or why a link of that tier can't be had.
    pub buffers: [Result<u32, Invalid>; 3],
    /// The most that a channel can have of a pool.
    pub most_shared: u32,
    pub delay: Time,
    pub credit_delay: Time,
}

/// Which of the keys of `links.latency` a link goes by, and what the results call it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// Between an endpoint and its router.
    Endpoint,
    /// Between two routers, where the link is not global.
    Local,
    /// A long link: between a dragonfly's groups, or to a tree's top tier.
    Global,
}

impl Tier {
    pub const ALL: [Self; 3] = [Self::Endpoint, Self::Local, Self::Global];
    pub const NAMES: &[&str] = &["endpoint", "local", "global"];
}

/// One direction of a link.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
pub struct Link {
    pub tier: Tier,
    pub latency: Time,
    pub bandwidth: Bandwidth,
    /// Its bandwidth-delay product: the bytes that go out, at full speed, before the first credit can be back.
    pub pipe: u32,
    /// The bytes that one virtual channel can count on at its far end.
    pub buffer: u32,
    /// The most that a channel of the link back can have in the near router.
    pub most_held: u32,
    /// The variants of the routers at its ends. An endpoint's link has its one router at both.
    pub near: VariantId,
    pub far: VariantId,
    /// The far router's delay.
    pub delay: Time,
    /// A byte's time on the wire, times two to the power of [`TIME_FRACTION`] and rounded down: the low and high words.
    byte_time: [u64; 2],
    pub rate: Rate,
}

/// Bytes in a picosecond, times two to the power of [`FRACTION`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Rate(u64);

impl Rate {
    /// How many bytes are transmitted in `time`, to the nearest.
    #[inline(always)]
    pub fn bytes_in(self, time: Time) -> u64 {
        ((u128::from(time.0) * u128::from(self.0) + (1 << FRACTION) / 2) >> FRACTION) as u64
    }
}

const _: () = assert!(size_of::<Link>() == 64);

impl Link {
    /// How long a packet of so many `bytes` takes to transmit, rounded up to a picosecond.
    #[inline(always)]
    pub fn time_for(&self, bytes: u32) -> Time {
        let byte_time = u128::from(self.byte_time[1]) << 64 | u128::from(self.byte_time[0]);
        debug_assert!(bytes < 1 << 25, "more than a packet can overflow: use `Bandwidth::time_for`");
        Time(((byte_time * u128::from(bytes) + ((1 << TIME_FRACTION) - 1)) >> TIME_FRACTION) as u64)
    }

    /// How many bytes it transmits in `time`, to the nearest.
    #[inline]
    pub fn bytes_in(&self, time: Time) -> u64 {
        self.rate.bytes_in(time)
    }
}

/// How sound a kind of link is.
#[derive(Clone, Copy)]
pub struct Condition {
    /// The speed that it was bought for, whatever `links.slow` and its host leave of that.
    pub rated: Bandwidth,
    /// The share of its rate that `links.slow` leaves it.
    pub share: f64,
    pub bit_error_rate: f64,
}

type Identity = (Tier, Time, Bandwidth, [u64; 3], [VariantId; 2]);

/// All the kinds of link that a topology asked for.
pub struct Links {
    kinds: Vec<Link>,
    /// Of each kind.
    conditions: Vec<Condition>,
    /// By tier, latency, bandwidth, the bits of that condition, and the ends.
    numbers: BTreeMap<Identity, LinkKind>,
    pub given: scenario::Links,
    /// By variant.
    pub receivers: Vec<Receiver>,
    /// For each tier, whether any link has the latency that the scenario gives it.
    uses_latency: [bool; 3],
    /// The same for its bandwidth.
    uses_bandwidth: [bool; 3],
    largest_packet: u32,
    /// The most that one credit returns.
    credit_unit: u32,
    /// No link of an endpoint is faster than this, which is all that its host can keep up with.
    pub endpoint_limit: Bandwidth,
    /// Whether any two differ in bandwidth.
    pub mixed: bool,
    /// The time that a full packet takes on the slowest.
    pub longest_packet_time: Time,
}

impl Links {
    pub fn new(
        given: scenario::Links,
        receiver: Receiver,
        [largest_packet, credit_unit]: [u32; 2],
    ) -> Result<Self, Invalid> {
        let bandwidths = given.bandwidth.iter().flat_map(|all| all.entries("bandwidth"));
        for (key, bandwidth) in bandwidths.filter(|(_, it)| it.is_some()) {
            Keys("links").within(&key, bandwidth, BANDWIDTHS)?;
        }
        Keys("links").within("loss", Some(given.loss), 0.0..=1.0)?;
        Keys("links").within("bit_error_rate", given.bit_error_rate, 0.0..=1.0)?;
        Ok(Self {
            kinds: Vec::new(),
            conditions: Vec::new(),
            numbers: BTreeMap::new(),
            given,
            receivers: vec![receiver],
            uses_latency: [false; 3],
            uses_bandwidth: [false; 3],
            largest_packet,
            credit_unit,
            endpoint_limit: *BANDWIDTHS.end(),
            mixed: false,
            longest_packet_time: Time::ZERO,
        })
    }

    /// The latency that the scenario gives the links of a tier.
    pub fn latency(&mut self, tier: Tier) -> Result<Time, Invalid> {
        self.uses_latency[tier as usize] = true;
        Keys("links.latency").delay(Tier::NAMES[tier as usize], self.given_latencies()[tier as usize])
    }

    /// The bandwidth that the scenario gives the links of a tier.
    pub fn bandwidth(&self, tier: Tier) -> Result<Bandwidth, Invalid> {
        let all = Keys("links").required("bandwidth", self.given.bandwidth)?;
        let (key, bandwidth) = &all.entries("bandwidth")[tier as usize];
        Keys("links").required(key, *bandwidth)
    }

    /// The same, for a link that is to have it.
    pub fn use_bandwidth(&mut self, tier: Tier) -> Result<Bandwidth, Invalid> {
        self.uses_bandwidth[tier as usize] = true;
        self.bandwidth(tier)
    }

    /// Whether the topology has any links of a tier.
    pub fn has(&self, tier: Tier) -> bool {
        self.kinds.iter().any(|link| link.tier == tier)
    }

    /// The bandwidth of the fastest link that the topology has in a tier.
    pub fn fastest(&self, tier: Tier) -> Option<Bandwidth> {
        self.kinds.iter().filter(|link| link.tier == tier).map(|link| link.bandwidth).max()
    }

    fn given_latencies(&self) -> [Option<Time>; 3] {
        let scenario::Latency { endpoint, local, global } = self.given.latency;
        [endpoint, local, global]
    }

    /// Once the topology is built: reports the scenario's latencies, bandwidths and `buffers` that no link has.
    pub fn report_unused_keys(&self, buffers: Option<ByTier<Bytes>>, inputs: &mut dyn Inputs) {
        if let Some(bandwidth) = self.given.bandwidth {
            let [(key, _), ..] = bandwidth.entries("links.bandwidth");
            let tiers = if bandwidth.names(Tier::Endpoint as usize) { 1 } else { Tier::ALL.len() };
            if !self.uses_bandwidth[..tiers].contains(&true) {
                inputs
                    .ignore_required(&key, "the topology's file gives each such link a bandwidth of its own");
            }
        }
        for (tier, name) in Tier::ALL.into_iter().zip(Tier::NAMES) {
            let has_latency = self.given_latencies()[tier as usize].is_some();
            let has_bandwidth =
                self.given.bandwidth.is_some_and(|all| all.names(tier as usize)) && tier != Tier::Endpoint;
            for (table, key, is_unused) in [
                ("links", "latency", has_latency && !self.uses_latency[tier as usize]),
                ("links", "bandwidth", has_bandwidth && !self.uses_bandwidth[tier as usize]),
                (
                    "router",
                    "buffer",
                    buffers.is_some_and(|buffers| buffers.names(tier as usize)) && !self.has(tier),
                ),
            ] {
                if is_unused {
                    let reason = match self.has(tier) {
                        true => format!("the topology's file gives each {name} link a {key} of its own"),
                        false => format!("this topology has no {name} links"),
                    };
                    inputs.ignore(&format!("{table}.{key}.{name}"), &reason);
                }
            }
        }
    }

    /// The scenario's own link for a tier, if the topology has any such links.
    pub fn standard(&mut self, tier: Tier, used: bool) -> Result<LinkKind, Invalid> {
        if used {
            let (latency, bandwidth) = (self.latency(tier)?, self.use_bandwidth(tier)?);
            self.custom(tier, latency, bandwidth)
        } else {
            Ok(LinkKind::default())
        }
    }

    pub fn custom(&mut self, tier: Tier, latency: Time, rated: Bandwidth) -> Result<LinkKind, Invalid> {
        let bandwidth = if tier == Tier::Endpoint { rated.min(self.endpoint_limit) } else { rated };
        self.add(
            tier,
            latency,
            bandwidth,
            Condition { rated, share: 1.0, bit_error_rate: self.given.bit_error_rate },
            Default::default(),
        )
    }

    /// The same kind of link in another `condition`.
    pub fn flawed(&mut self, kind: LinkKind, condition: Condition) -> Result<LinkKind, Invalid> {
        let Link { tier, latency, bandwidth, near, far, .. } = self[kind];
        let slower =
            Bandwidth((bandwidth.0 as f64 * condition.share).round() as u64).max(*BANDWIDTHS.start());
        self.add(
            tier,
            latency,
            slower,
            Condition { share: slower.0 as f64 / bandwidth.0 as f64, ..condition },
            [near, far],
        )
    }

    /// The same kind of link between other variants of router.
    pub fn between(&mut self, kind: LinkKind, ends: [VariantId; 2]) -> Result<LinkKind, Invalid> {
        let Link { tier, latency, bandwidth, .. } = self[kind];
        self.add(tier, latency, bandwidth, self.condition(kind), ends)
    }

    fn add(
        &mut self,
        tier: Tier,
        latency: Time,
        bandwidth: Bandwidth,
        condition: Condition,
        [near, far]: [VariantId; 2],
    ) -> Result<LinkKind, Invalid> {
        let key = (
            tier,
            latency,
            bandwidth,
            [condition.rated.0, condition.share.to_bits(), condition.bit_error_rate.to_bits()],
            [near, far],
        );
        if let Some(&kind) = self.numbers.get(&key) {
            return Ok(kind);
        }
        let Ok(number) = self.kinds.len().try_into() else {
            let problem = "it has more than 65,536 different links";
            return Err(Invalid::new("topology.file", problem, "round their latencies and bandwidths"));
        };
        let byte_time = (u128::from(BIT_PICOSECONDS_PER_BYTE) << TIME_FRACTION) / u128::from(bandwidth.0);
        let byte_time = [byte_time as u64, (byte_time >> 64) as u64];
        let bytes_per_picosecond =
            (u128::from(bandwidth.0) << FRACTION).div_ceil(BIT_PICOSECONDS_PER_BYTE.into()) as u64;
        let Receiver { ref buffers, delay, credit_delay, .. } = self.receivers[far.index()];
        let buffer = buffers[tier as usize].clone()?;
        let own = &self.receivers[near.index()];
        let most_held = own.buffers[tier as usize].clone()? + own.most_shared;
        let mut link = Link {
            tier,
            latency,
            bandwidth,
            pipe: 0,
            buffer,
            most_held,
            near,
            far,
            delay,
            byte_time,
            rate: Rate(bytes_per_picosecond),
        };
        let pipe = link.bytes_in(latency * 2 + delay + credit_delay) + u64::from(self.credit_unit);
        link.pipe = pipe.try_into().unwrap_or(u32::MAX);
        self.mixed |= self.kinds.first().is_some_and(|first| first.bandwidth != bandwidth);
        self.longest_packet_time = self.longest_packet_time.max(link.time_for(self.largest_packet));
        self.kinds.push(link);
        self.conditions.push(condition);
        self.numbers.insert(key, LinkKind(number));
        Ok(LinkKind(number))
    }

    pub fn kinds(&self) -> &[Link] {
        &self.kinds
    }

    /// The numbers of those kinds, in order.
    pub fn numbers(&self) -> impl Iterator<Item = LinkKind> + Clone + use<> {
        (0..=u16::MAX).take(self.kinds.len()).map(LinkKind)
    }

    pub fn condition(&self, kind: LinkKind) -> Condition {
        self.conditions[kind.index()]
    }

    /// The chance that a kind of link corrupts a packet of so many `bytes`.
    pub fn corruption(&self, kind: LinkKind, bytes: u32) -> f64 {
        let (loss, rate) = (self.given.loss, self.condition(kind).bit_error_rate);
        if rate == 0.0 {
            return loss;
        }
        loss - (1.0 - loss) * libm::expm1(8.0 * f64::from(bytes) * libm::log1p(-rate))
    }

    /// The bandwidth that a kind of link would have without `links.slow`.
    pub fn full_rate(&self, kind: LinkKind) -> Bandwidth {
        Bandwidth((self[kind].bandwidth.0 as f64 / self.condition(kind).share).round() as u64)
    }

    /// The least latency of any link between routers.
    pub fn shortest(&self) -> Time {
        let between_routers = self.kinds.iter().filter(|link| link.tier != Tier::Endpoint);
        between_routers.map(|link| link.latency).min().unwrap_or_default()
    }
}

impl Index<LinkKind> for Links {
    type Output = Link;

    #[inline]
    fn index(&self, kind: LinkKind) -> &Link {
        &self.kinds[kind.index()]
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::Random;

    use super::*;

    #[test]
    fn a_packets_time_is_exact_at_any_bandwidth() {
        let given = toml::from_str("bandwidth = '1Gbps'\nlatency = {}").unwrap();
        let receiver = Receiver {
            buffers: [Ok(1), Ok(1), Ok(1)],
            most_shared: 0,
            delay: Time::ZERO,
            credit_delay: Time::ZERO,
        };
        let (mut links, mut random) = (Links::new(given, receiver, [1; 2]).unwrap(), Random::new(1, 0));
        let (least, most) = (BANDWIDTHS.start().0, BANDWIDTHS.end().0);
        let drawn = Vec::from_iter((0..300).map(|nth| (random.below(most) >> (nth % 30)).max(least)));
        for bandwidth in
            [least, most, most - 1, 54_000_000_000, 8_000_000_000_000 - 1].into_iter().chain(drawn)
        {
            let kind = links.custom(Tier::Local, Time::ZERO, Bandwidth(bandwidth)).unwrap();
            for bytes in [0, 1, 27, 1984, 54 << 19, (1 << 25) - 2, random.below(1 << 25) as u32] {
                assert_eq!(links[kind].time_for(bytes), Bandwidth(bandwidth).time_for(Bytes(bytes.into())));
            }
        }
    }
}
