//! What Ethernet switches are like, from the keys of `[router]`.

pub mod features;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Bytes, Inputs, Invalid, Portable, Random, Time};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_base::link::{Link, LinkKind, Tier, VariantId};
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_base::scenario::registry::KindChoice;
use warpsim_net_topology::topology::wires;

use self::features::Features;
use crate::parts::Parts;
use crate::path::{Paths, bytes_in};
use crate::scenario::kinds::Kinds;
use crate::scenario::{self, Forwarding};
use crate::scheduling::{self, AnyScheduler};
use crate::weights::Weights;

const KEYS: Keys = Keys("router");
const LARGEST_QUEUE: Bytes = Bytes(1 << 28);
const LARGEST_BUFFER: Bytes = Bytes(1 << 31);
/// A shared buffer has this besides what PFC sets aside, unless its size is given.
const DEFAULT_POOL: Bytes = Bytes(32 << 20);
/// Where a full queue drops packets, it holds so many round trips by default, and marks as if it held one.
const ROUND_TRIPS_WITHOUT_TRIMMING: u64 = 5;
/// RoCE's default thresholds of marking in a shared buffer, which grow in proportion on links that are faster than this.
const SHARED_THRESHOLDS: ([u64; 2], Bandwidth) = ([100_000, 400_000], Bandwidth(100_000_000_000));
const DEFAULT_PAUSE_FRAME: Bytes = Bytes(64);
/// The bits after the point in a dynamic threshold's factor.
const FRACTION: u32 = 20;

pub struct SwitchDesign {
    /// One more than the highest priority class of any traffic.
    pub classes: u8,
    /// Without these, a higher class always goes first.
    pub scheduler: Option<Box<dyn AnyScheduler>>,
    pub buffer: Buffer,
    /// By variant of router.
    sizes: Vec<Sizes>,
    /// By kind of link.
    limits: Vec<Limits>,
    pub trims: bool,
    /// While both wait, so many control packets go for each data packet; or else as many as take half the link.
    pub control_weight: Option<u32>,
    pub pause_frame: u32,
    pub cuts_through: bool,
}

pub enum Buffer {
    /// Each queue has its own.
    Private,
    /// A queue may grow while it is below the dynamic threshold.
    Shared,
    /// An input that is above the dynamic threshold pauses its neighbour.
    Lossless(Pfc),
}

pub struct Pfc {
    /// By kind of link.
    pub headroom: Vec<Headroom>,
    /// By variant of router: what is kept out of the pool for each class of each input, besides its headroom; and
    /// `router.resume_offset`.
    reserves: Vec<(u64, u64)>,
}

/// The keys of one variant of switch that its outputs' [`Limits`] follow from.
#[derive(Clone, Copy)]
struct Sizes {
    /// Of a private queue, or of the shared buffer, if it is given.
    size: Option<u64>,
    /// `router.dynamic_threshold`.
    factor: f64,
    control_queue: Option<u64>,
    ecn: Option<scenario::Ecn>,
}

impl Sizes {
    fn new(given: &scenario::Router, features: Features, packet: u64) -> Result<Self, Invalid> {
        let size = given_size(given, packet)?;
        let (own, other, other_size) = match features.is_shared {
            true => ("shared_buffer", "queue", given.queue),
            false => ("queue", "shared_buffer", given.shared_buffer),
        };
        if other_size.is_some() {
            let problem = "either all switches share their buffers, or none does";
            return Err(KEYS.invalid(
                other,
                problem,
                format!("give `{own}` here, or `{other}` in [router] too"),
            ));
        }
        let factor = given.dynamic_threshold.unwrap_or(if features.pfc { 1.0 / 16.0 } else { 1.0 });
        let control_queue =
            given.control_queue.map(|bytes| KEYS.within("control_queue", bytes, Bytes(1)..=LARGEST_BUFFER));
        Ok(Self {
            size,
            factor: KEYS.within("dynamic_threshold", factor, 1e-6..=1000.0)?,
            control_queue: control_queue.transpose()?.map(|bytes| bytes.0),
            ecn: Features::ecn_of(given),
        })
    }
}

/// One switch's shared buffer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Pool {
    /// What is left of it when each input has had its headroom and its reserve.
    pub bytes: u64,
    /// `router.dynamic_threshold`, times two to the power of [`FRACTION`].
    factor: u64,
    /// Under PFC: what an input may hold when nothing is unused.
    guaranteed: u64,
    pub resume_offset: u64,
}

impl Pool {
    /// The dynamic threshold, while so many of its bytes are unused.
    #[inline(always)]
    pub fn threshold(&self, unused: u64) -> u64 {
        self.guaranteed + ((unused * self.factor) >> FRACTION)
    }
}

#[derive(Clone, Copy)]
pub struct Headroom {
    pub given: u32,
    /// The most that can arrive once a switch has decided to pause its neighbour.
    pub needed: u32,
}

/// What applies to the outputs that have one kind of link.
pub struct Limits {
    /// Each private queue's bytes.
    pub queue: u32,
    /// While no more bytes wait, a newcomer has room and is not marked.
    pub calm: u32,
    /// About the longest that a packet can wait behind those of its class, at the link's full rate.
    pub queue_time: Time,
    /// How long a full control queue takes to send.
    pub control_backlog: Time,
    /// As a packet leaves its queue, and as it joins it. One of them never marks.
    pub marking: Marking,
    pub marking_on_arrival: Marking,
}

/// Random early marking: never up to `min` bytes, always above `max`, and in between with a chance that rises linearly.
#[derive(Clone, Copy)]
pub struct Marking {
    min: u32,
    max: u32,
    chance_at_max: f64,
}

impl Marking {
    pub const NEVER: Self = Self { min: u32::MAX, max: u32::MAX, chance_at_max: 0.0 };

    #[inline(always)]
    pub fn may_mark(&self, bytes: u32) -> bool {
        bytes > self.min
    }

    /// The longest queue that it never marks.
    #[inline(always)]
    pub fn least(&self) -> u32 {
        self.min
    }

    /// Whether to mark a packet that is in a queue of so many `bytes`.
    #[inline(always)]
    pub fn marks(&self, bytes: u32, random: impl FnOnce() -> Random) -> bool {
        self.may_mark(bytes)
            && (bytes > self.max
                || random().fraction() * f64::from(self.max - self.min)
                    < self.chance_at_max * f64::from(bytes - self.min))
    }

    /// By default it spans a `queue` of that size if one is named, and is otherwise DCQCN's for the `link`.
    pub fn new(
        given: scenario::Ecn,
        queue: Option<u64>,
        link: Bandwidth,
        packet: u64,
    ) -> Result<Self, Invalid> {
        let (keys, (thresholds, usual)) = (Keys("router.ecn"), SHARED_THRESHOLDS);
        let scale = link.max(usual).0 as f64 / usual.0 as f64;
        let ([min, max], chance) = match queue {
            Some(queue) => ([1, 4].map(|fifths| (queue * fifths).div_ceil(5).next_multiple_of(packet)), 1.0),
            None => (thresholds.map(|bytes| ((bytes as f64 * scale) as u64).min(LARGEST_BUFFER.0)), 0.2),
        };
        // Links differ in their defaults, so a threshold that is given alone moves the other as far as it must.
        let (min, max) =
            (min.min(given.max.map_or(min, |max| max.0)), max.max(given.min.map_or(0, |min| min.0)));
        let min = keys.within("min", given.min.unwrap_or(Bytes(min)), Bytes(0)..=LARGEST_BUFFER)?;
        let max = keys.within("max", given.max.unwrap_or(Bytes(max)), Bytes(0)..=LARGEST_BUFFER)?;
        if max < min {
            let problem = format!("the thresholds are out of order: `min` is {min}, and `max` is {max}");
            return Err(keys.invalid("max", problem, "swap them"));
        }
        let chance_at_max = keys.within("probability", given.probability.unwrap_or(chance), 0.0..=1.0)?;
        Ok(Self { min: min.0 as u32, max: max.0 as u32, chance_at_max })
    }

    fn scaled(self, share: f64) -> Self {
        let [min, max] = [self.min, self.max].map(|bytes| (f64::from(bytes) * share) as u32);
        Self { min, max, ..self }
    }
}

impl SwitchDesign {
    /// If `receivers_grant`, they control the congestion of the last hop, which therefore does not mark by default.
    pub fn new(
        given: &scenario::Router,
        features: Features,
        paths: &Paths,
        receivers_grant: bool,
        parts: Parts,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        let (links, packet) = (parts.links, u64::from(parts.transport.largest_packet()));
        let overrides = &parts.router.overrides;
        let sizes = overrides.each(|_, given| Sizes::new(given, features, packet))?;
        let pause_frame = given.pause_frame.unwrap_or(DEFAULT_PAUSE_FRAME);
        let pause_frame =
            KEYS.within("pause_frame", pause_frame, Bytes(1)..=Bytes(u16::MAX.into()))?.0 as u32;
        let buffer = match (features.is_shared, features.pfc) {
            (false, true) => {
                let problem = "PFC keeps its headroom in a shared buffer, and these switches have none";
                return Err(KEYS.invalid(
                    "pfc",
                    problem,
                    "leave `queue` out, or give `shared_buffer` in its place",
                ));
            }
            (false, false) => Buffer::Private,
            (true, false) => Buffer::Shared,
            (true, true) => Buffer::Lossless(Pfc::new(pause_frame, parts, inputs)?),
        };
        report_unused_keys(given, features, parts, inputs);
        let limits = |kind: LinkKind| {
            let (link, rate, share) = (&links[kind], links.full_rate(kind), links.condition(kind).share);
            let Sizes { size, factor, control_queue, ecn } = sizes[link.near.index()];
            let marks_last_hop = ecn.and_then(|ecn| ecn.last_hop).unwrap_or(!receivers_grant);
            let round_trip = bytes_in(paths.standard_round_trip(kind, parts), rate);
            let round_trip = round_trip.clamp(1, LARGEST_QUEUE.0).next_multiple_of(packet);
            let round_trips = if features.trims { 1 } else { ROUND_TRIPS_WITHOUT_TRIMMING };
            let queue = match buffer {
                Buffer::Private => size.unwrap_or((round_trips * round_trip).min(LARGEST_QUEUE.0)),
                Buffer::Shared => (size.unwrap_or(DEFAULT_POOL.0) as f64 * factor / (factor + 1.0)) as u64,
                Buffer::Lossless(_) => size.unwrap_or(DEFAULT_POOL.0),
            };
            let private = |bytes| (!features.is_shared).then_some(bytes);
            let range = private(size.unwrap_or(round_trip)).or((!features.is_roce).then_some(round_trip));
            let marking =
                |ecn| Marking::new(ecn, range, rate, packet).map_err(|it| overrides.blame(link.near, it));
            let marking = (ecn.map(marking).transpose()?)
                .filter(|_| marks_last_hop || link.tier != Tier::Endpoint)
                .map_or(Marking::NEVER, |marking| marking.scaled(share));
            let on_arrival = ecn.and_then(|ecn| ecn.on_arrival).unwrap_or(features.marks_on_arrival);
            // The packet that is leaving counts too, so it takes two for one to wait.
            let room = ((queue as f64 * share) as u32).max(queue.clamp(packet, 2 * packet) as u32);
            let calm = (room - packet as u32).min(if on_arrival { marking.min } else { u32::MAX });
            Ok(Limits {
                queue: room,
                calm,
                queue_time: rate.time_for(Bytes(queue)),
                control_backlog: control_queue.or(private(2 * queue)).map_or(Time::MAX, |bytes| {
                    link.bandwidth.time_for(Bytes((bytes as f64 * share).ceil() as u64))
                }),
                marking: if on_arrival { Marking::NEVER } else { marking },
                marking_on_arrival: if on_arrival { marking } else { Marking::NEVER },
            })
        };
        let limits = links.numbers().map(limits).collect::<Result<Vec<_>, Invalid>>()?;
        for (variant, sizes) in (0..=u8::MAX).map(VariantId).zip(&sizes).filter(|_| !features.is_shared) {
            let own = limits.iter().zip(links.kinds()).filter(|(_, link)| link.near == variant);
            if let Some(largest) = own.map(|(limits, _)| Bytes(limits.queue.into())).max()
                && sizes.ecn.and_then(|ecn| ecn.min).is_some_and(|min| min >= largest)
            {
                let problem = format!("a queue holds only {largest}, so no packet will be marked");
                let warning = Keys("router.ecn").invalid("min", problem, "lower it, or raise `router.queue`");
                inputs.warn(overrides.blame(variant, warning));
            }
        }
        let control_weight =
            given.control_weight.map(|weight| KEYS.within("control_weight", weight, 1..=u32::MAX.into()));
        let control_weight = control_weight.transpose()?.map(|weight| weight as u32);
        let classes = parts.classes.iter().max().map_or(1, |highest| highest + 1);
        let design = Self {
            classes,
            scheduler: scheduler(given, parts.classes)?.filter(|_| classes > 1),
            buffer,
            sizes,
            limits,
            trims: features.trims,
            control_weight: if features.pfc { Some(u32::MAX) } else { control_weight },
            pause_frame,
            cuts_through: given.forwarding == Forwarding::CutThrough,
        };
        design.check_pools(parts)?;
        Ok(design)
    }

    #[inline(always)]
    pub fn limits(&self, link: LinkKind) -> &Limits {
        &self.limits[link.index()]
    }

    /// The place of an input's class in a list of them all.
    #[inline(always)]
    pub fn ingress_of(&self, input: PortId, class: u8) -> usize {
        input.index() * usize::from(self.classes) + usize::from(class)
    }

    pub fn describe(&self, parts: Parts) -> String {
        let size = span(self.sizes.iter().map(|sizes| sizes.size.map_or(DEFAULT_POOL, Bytes)));
        match self.buffer {
            Buffer::Private => {
                let unslowed = self
                    .limits
                    .iter()
                    .zip(parts.links.numbers())
                    .filter(|&(_, kind)| parts.links.condition(kind).share == 1.0);
                format!("queues of {}", span(unslowed.map(|(limits, _)| Bytes(limits.queue.into()))))
            }
            Buffer::Shared => format!("a shared buffer of {size}"),
            Buffer::Lossless(_) if self.sizes.iter().all(|sizes| sizes.size.is_none()) => {
                format!("PFC in a shared buffer of {size} besides its headroom")
            }
            Buffer::Lossless(_) => format!("PFC in a shared buffer of {size}"),
        }
    }

    pub fn is_lossless(&self) -> bool {
        matches!(self.buffer, Buffer::Lossless(_))
    }

    /// The data that a switch can hold. An unused port counts as having the largest queues.
    pub fn buffer_bytes(&self, router: RouterId, parts: Parts) -> u64 {
        if !matches!(self.buffer, Buffer::Private) {
            return self.pool(router, parts).bytes + self.set_aside(router, parts);
        }
        let queues = Vec::from_iter(links_at(router, parts).map(|link| u64::from(self.limits(link).queue)));
        let unused = u64::from(parts.topology.radix(router)).saturating_sub(queues.len() as u64);
        (queues.iter().sum::<u64>() + unused * queues.iter().max().unwrap_or(&0)) * classes_in_use(parts)
    }

    pub fn pool(&self, router: RouterId, parts: Parts) -> Pool {
        let variant = parts.router.overrides.variant_of(router).index();
        let Sizes { size, factor, .. } = self.sizes[variant];
        let (reserved, resume_offset) =
            if let Buffer::Lossless(pfc) = &self.buffer { pfc.reserves[variant] } else { (0, 0) };
        Pool {
            bytes: size.map_or(DEFAULT_POOL.0, |size| size.saturating_sub(self.set_aside(router, parts))),
            factor: (factor * f64::from(1 << FRACTION)) as u64,
            guaranteed: reserved / 4,
            resume_offset,
        }
    }

    fn set_aside(&self, router: RouterId, parts: Parts) -> u64 {
        let Buffer::Lossless(pfc) = &self.buffer else { return 0 };
        let (reserved, _) = pfc.reserves[parts.router.overrides.variant_of(router).index()];
        let each = links_at(router, parts).map(|link| u64::from(pfc.headroom[link.index()].given) + reserved);
        each.sum::<u64>() * classes_in_use(parts)
    }

    fn check_pools(&self, parts: Parts) -> Result<(), Invalid> {
        let overrides = &parts.router.overrides;
        let routers = (0..parts.topology.shape().routers).map(RouterId);
        let without = routers.filter(|&router| self.pool(router, parts).bytes == 0);
        match without.map(|router| (self.set_aside(router, parts), std::cmp::Reverse(router))).max() {
            Some((most, std::cmp::Reverse(router))) => {
                let variant = overrides.variant_of(router);
                let problem = format!(
                    "{} leaves no pool: {} sets {} aside as its inputs' headroom and reserve",
                    Bytes(self.sizes[variant.index()].size.unwrap_or_default()),
                    parts.placement.names.router(router),
                    Bytes(most)
                );
                Err(overrides
                    .blame(variant, KEYS.invalid("shared_buffer", problem, "make it well above that")))
            }
            None => Ok(()),
        }
    }
}

/// There is none for strict priority.
fn scheduler(
    given: &crate::scenario::Router,
    classes: &[u8],
) -> Result<Option<Box<dyn AnyScheduler>>, Invalid> {
    let chosen = given.scheduler.clone().unwrap_or(KindChoice::named("priority"));
    let (kind, keys) = Kinds::installed().schedulers.select(&chosen.table, scheduling::KEYS)?;
    match ((kind.build)(&keys)?, &given.class_weights) {
        (None, Some(weights)) => Ok(Some(Box::new(Weights::new(weights, classes)?))),
        (Some(_), Some(_)) => {
            let problem = format!("the scheduler \"{}\" does not read these", kind.name);
            Err(KEYS.invalid("class_weights", problem, "leave them out, or `router.scheduler`"))
        }
        (scheduler, None) => Ok(scheduler),
    }
}

fn span(sizes: impl Iterator<Item = Bytes> + Clone) -> String {
    match (sizes.clone().min().unwrap_or_default(), sizes.max().unwrap_or_default()) {
        (least, most) if least == most => format!("{most:.4}"),
        (least, most) => format!("{least:.4} to {most:.4}"),
    }
}

fn links_at(router: RouterId, Parts { topology, placement, .. }: Parts) -> impl Iterator<Item = LinkKind> {
    let to_endpoints = placement.endpoints_at(router).map(move |end| topology.endpoint_link_at(router, end));
    wires(topology, router).map(|(_, wire)| wire.link).chain(to_endpoints)
}

fn classes_in_use(parts: Parts) -> u64 {
    parts.classes.iter().fold(0u8, |bits, class| bits | 1 << class).count_ones().max(1).into()
}

/// The size of a private queue, or of the shared buffer, if either is given.
fn given_size(given: &scenario::Router, packet: u64) -> Result<Option<u64>, Invalid> {
    let (key, size, largest) = match (given.queue, given.shared_buffer) {
        (Some(_), Some(_)) => {
            let problem = "the outputs can't have queues of their own and also share a buffer";
            return Err(KEYS.invalid("queue", problem, "give either `queue` or `shared_buffer`"));
        }
        (None, Some(size)) => ("shared_buffer", size, LARGEST_BUFFER),
        (Some(size), None) => ("queue", size, LARGEST_QUEUE),
        (None, None) => return Ok(None),
    };
    if size.0 < packet {
        let fix = format!("make it at least `mtu` + `header`, which is {}", Bytes(packet));
        return Err(KEYS.invalid(key, format!("{size} is smaller than a packet"), fix));
    }
    Ok(Some(KEYS.within(key, size, Bytes(packet)..=largest)?.0))
}

fn report_unused_keys(given: &scenario::Router, features: Features, parts: Parts, inputs: &mut dyn Inputs) {
    let (no_pfc, no_sharing) =
        ((!features.pfc, "`pfc` is off"), (!features.is_shared, "no buffer is shared"));
    for (key, is_given, (is_unused, reason)) in [
        ("headroom", given.headroom.is_some(), no_pfc),
        ("reserved", given.reserved.is_some(), no_pfc),
        ("resume_offset", given.resume_offset.is_some(), no_pfc),
        ("pause_frame", given.pause_frame.is_some(), no_pfc),
        ("dynamic_threshold", given.dynamic_threshold.is_some(), no_sharing),
        (
            "control_weight",
            given.control_weight.is_some(),
            (features.pfc, "under PFC control always goes first"),
        ),
        ("trimming", given.trimming, (features.pfc, "under PFC no queue overflows")),
    ] {
        if is_unused {
            let usual = is_given.then(|| format!("router.{key}"));
            parts.router.overrides.paths_of(key).chain(usual).for_each(|key| inputs.ignore(&key, reason));
        }
    }
}

impl Pfc {
    fn new(pause_frame: u32, parts: Parts, inputs: &mut dyn Inputs) -> Result<Self, Invalid> {
        let (kinds, packet) = (parts.links.kinds(), parts.transport.largest_packet());
        let size = |key, bytes| Ok(KEYS.within(key, bytes, Bytes(0)..=LARGEST_QUEUE)?.0);
        // A pause waits for one packet to leave, and crosses the link. The neighbour finishes one more packet, and
        // that crosses it back. In a graph the two directions may differ.
        let needs = |out: &Link, back: &Link| {
            let crossings = out.latency + back.latency + out.delay + parts.router[out.near].delay;
            let bytes = back.bytes_in(out.time_for(packet) + out.time_for(pause_frame) + crossings);
            // An input that comes to hold so much meets a limit of the simulator.
            bytes.saturating_add(u64::from(packet) + 1).try_into().unwrap_or(u32::MAX)
        };
        let mut needed = Vec::from_iter(kinds.iter().map(|link| needs(link, link)));
        let topology = parts.topology;
        for (_, wire) in (0..topology.shape().routers).flat_map(|router| wires(topology, RouterId(router))) {
            let back = topology.wire(wire.router, wire.port).map_or(wire.link, |back| back.link);
            let most = &mut needed[wire.link.index()];
            *most = needs(&parts.links[wire.link], &parts.links[back]).max(*most);
        }
        let (overrides, mut headroom) = (
            &parts.router.overrides,
            Vec::from_iter(needed.iter().map(|&needed| Headroom { given: needed, needed })),
        );
        let reserves = overrides.each(|variant, given| {
            if let Some(bytes) = given.headroom {
                let (given, mut most) = (size("headroom", bytes)? as u32, Bytes::ZERO);
                for (headroom, _) in headroom.iter_mut().zip(kinds).filter(|(_, link)| link.near == variant) {
                    (headroom.given, most) = (given, most.max(Bytes(headroom.needed.into())));
                }
                if bytes < most {
                    let problem =
                        format!("{bytes} can't hold what is on the way when a pause is sent, so packets may be dropped");
                    let fix = format!("use {most} or more, or leave the key out");
                    inputs.warn(overrides.blame(variant, KEYS.invalid("headroom", problem, fix)));
                }
            }
            let packets = |count: u64| Bytes(count * u64::from(packet));
            Ok((
                size("reserved", given.reserved.unwrap_or(packets(8)))?,
                size("resume_offset", given.resume_offset.unwrap_or(packets(2)))?,
            ))
        })?;
        Ok(Self { headroom, reserves })
    }
}
