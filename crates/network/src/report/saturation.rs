//! Finding out whether a stream offers more than the network carries: the warning `saturated`.
//!
//! If much of the network is overloaded, more of the stream's messages are created than delivered in each
//! [quarter](super::quarters). If only one link is, too few messages wait to show in that count. But that link is never
//! idle, and the slowest messages get slower from quarter to quarter.
//!
//! Queues grow even under a load that a link can just carry, as a random walk does: with the square root of the time
//! since they were empty. Only growth well beyond that counts. Less is left to [`not_steady`](super::steadiness). So is
//! growth while a stream's first messages are still on the wires.

use warpsim_model::Time;

use super::bottleneck::LinkName;
use super::link_load::{LinkAtLimit, has_job};
use super::quarters::{FEWEST_MESSAGES, Quarter};
use super::totals::{Messages, Totals};
use super::trend::LEAST_GROWTH;
use crate::Network;
use crate::ids::EntryId;
use crate::report::rounding::roughly;
use crate::traffic::OfferedLoad;

/// Each source's messages pass a few queues, which together may gain so many times what one random walk does.
const WALKS_OF_A_SOURCE: f64 = 2.0;
/// The unluckiest of a network's queues may gain so many standard deviations of a random walk.
const DEVIATIONS_OF_A_LINK: f64 = 3.0;
/// Behind a job's bursts a message may take any time up to some limit. The slowest of n may fall short of it by so many nths.
const GAPS_BELOW_A_LIMIT: f64 = 8.0;

/// Messages have queued if they take so many times as long as they would [`alone`].
const QUEUED: f64 = 2.0;
/// The number of messages on the wires, and their mean latency, may swell by so many standard deviations.
const DEVIATIONS_OF_A_SWELL: f64 = 4.0;
/// With up to so many messages from each source, latency can rise without an overload, and need not with one.
const TOO_FEW_FOR_A_TREND: f64 = 100.0;

/// A stream whose queues grew throughout the measuring window.
pub struct Saturation {
    entry: EntryId,
    sign: Sign,
    /// The most heavily loaded of the links that were never idle.
    full_link: Option<LinkName>,
}

enum Sign {
    /// Only this share of its messages was carried.
    Shortfall(f64),
    /// The latency of its slowest messages in the first and the last quarter, in picoseconds.
    SlowerTail([f64; 2]),
}

impl Saturation {
    /// The first stream that is saturated, if any is.
    pub fn find(totals: &Totals, network: &Network) -> Option<Self> {
        totals.entries.iter().find_map(|(&entry, messages)| Self::of(entry, messages, totals, network))
    }

    pub fn of(entry: EntryId, messages: &Messages, totals: &Totals, network: &Network) -> Option<Self> {
        let load = network.traffic[entry.index()].offered_load()?;
        let ages = ages(entry, load, network);
        let full_link = totals.bottleneck.full_link(network.recording.window.length(totals.last_delivery));
        let fills_a_link = full_link.is_some() && !has_job(entry, totals, network);
        let sign = shortfall(&messages.quarters, ages, load)
            .or_else(|| {
                slower_tail(&messages.quarters, ages, load).filter(|_| fills_a_link).map(Sign::SlowerTail)
            })
            .filter(|_| !is_filling_wires(entry, messages, totals, network))?;
        Some(Self { entry, sign, full_link })
    }

    /// `cause` is a sentence on what held the network back, if it was not the load.
    pub fn text(&self, cause: Option<&str>, network: &Network) -> String {
        let Self { entry, sign, full_link } = self;
        let sign = match sign {
            Sign::Shortfall(carried) => {
                format!("only {:.0}% of the load of {entry:?} was carried", 100.0 * carried)
            }
            Sign::SlowerTail([first, last]) => format!(
                "the slowest messages of {entry:?} took {} in its first quarter and {} in its last",
                roughly(*first),
                roughly(*last)
            ),
        };
        let link = full_link
            .map(|link| link.text(network))
            .map_or(String::new(), |link| format!(" The worst overload is on {link}, which was never idle."));
        let advice =
            cause.map_or(format!("Lower `traffic.{}.load` to measure them.", entry.0), str::to_owned);
        format!(
            "Queues grew throughout the measuring window: {sign}.{link} Latencies therefore depend on the run's length. {advice}"
        )
    }
}

/// More of a stream's messages were created than delivered, in both halves of the window.
pub struct Growth {
    /// The share that was delivered after the first quarter.
    pub carried: f64,
    /// The messages that were not, for each source.
    backlog: f64,
}

impl Growth {
    pub fn of(quarters: &[Quarter; 4], load: &OfferedLoad) -> Option<Self> {
        let growth: f64 = quarters[1..].iter().map(Quarter::growth).sum();
        let created: u64 = quarters[1..].iter().map(|quarter| quarter.created).sum();
        let this = Self { carried: 1.0 - growth / created as f64, backlog: growth / f64::from(load.sources) };
        // Less than a message for each source is the network filling up.
        (quarters.chunks(2).all(grows) && this.backlog >= 1.0).then_some(this)
    }
}

/// Whether a stream's trends may be only those of the messages on the wires, as in an idle network: it began so shortly before
/// the window that its first messages can be on their way, or their number varies that much by chance; and nothing shows queues.
pub fn is_filling_wires(entry: EntryId, messages: &Messages, totals: &Totals, network: &Network) -> bool {
    let Some(load) = network.traffic[entry.index()].offered_load() else { return false };
    let (edges, [first, .., last]) = (network.recording.quarters[entry.index()].edges, &messages.quarters);
    let growth = Growth::of(&messages.quarters, load);
    let is_young = (edges[0] - load.period.start).0 < messages.latency.max();
    // The messages on their way are a Poisson count, and the growth is the difference of two such.
    let sources = f64::from(load.sources);
    let swell = DEVIATIONS_OF_A_SWELL * (2.0 * sources * messages.latency.mean() / load.gap).sqrt();
    let is_chance = growth.as_ref().is_some_and(|growth| growth.backlog * sources <= swell);
    let overloads_a_link = LinkAtLimit::find(entry, totals, network).is_some_and(|link| link.is_overloaded);
    // Packets can block each other with no link overloaded. Their queues add at least the share that is not carried, of the time
    // that passes. Half of that is asked for.
    let margin = growth.map_or(0.0, |growth| 1.0 - growth.carried) * (edges[3] - edges[0]).0 as f64 / 2.0;
    let chance = DEVIATIONS_OF_A_SWELL * last.standard_error(first, u32::MAX);
    let rises = !is_short(load) && last.exceeds(first, margin.max(chance), u32::MAX);
    // Messages that a window or a host holds back wait at their sources.
    let is_slow = messages.latency.mean() > QUEUED * alone(load, messages, totals, network);
    (is_young || is_chance) && !overloads_a_link && !rises && !is_slow
}

/// Whether a stream is too short for the trend of its latency to tell anything.
pub fn is_short(load: &OfferedLoad) -> bool {
    load.length <= TOO_FEW_FOR_A_TREND * load.gap
}

/// About the most picoseconds that a message of the mean size takes, if it waits for no other at its source.
fn alone(load: &OfferedLoad, messages: &Messages, totals: &Totals, network: &Network) -> f64 {
    let (work, _) = network.host.sending(messages.mean_size());
    let handshake = network.host.rendezvous.map_or(Time::ZERO, |rendezvous| rendezvous.delay);
    let in_server = network.servers.scale_up.map_or(Time::ZERO, |switch| switch.latency);
    (work + handshake + in_server).0 as f64 + totals.packet_latency.max() as f64 + load.wire_time
}

/// Whether queues grew over these quarters, taken together.
fn grows(quarters: &[Quarter]) -> bool {
    let created: u64 = quarters.iter().map(|quarter| quarter.created).sum();
    created >= FEWEST_MESSAGES
        && quarters.iter().map(Quarter::growth).sum::<f64>() >= LEAST_GROWTH * created as f64
}

/// The picoseconds for which a stream had run when its first quarter ended, and when its last did. Any network fills up at
/// first, so growth is counted between the two.
fn ages(entry: EntryId, load: &OfferedLoad, network: &Network) -> [f64; 2] {
    let edges = network.recording.quarters[entry.index()].edges;
    [edges[1], edges[4]].map(|edge| (edge - load.period.start).0 as f64)
}

/// The latency of a stream's slowest messages in the first and the last quarter, if they got slower beside a job and a
/// full link. A rise that is not gradual counts only if the stream's backlog grew too.
pub fn growth_beside_a_job(
    entry: EntryId,
    messages: &Messages,
    totals: &Totals,
    network: &Network,
) -> Option<[f64; 2]> {
    let load = network.traffic[entry.index()].offered_load()?;
    totals.bottleneck.full_link(network.recording.window.length(totals.last_delivery))?;
    let (quarters, ages) = (&messages.quarters, ages(entry, load, network));
    let [first, .., last] = quarters.each_ref().map(|quarter| quarter.slowest.0 as f64);
    let has_backlog = Growth::of(quarters, load).is_some() && last - first >= least_rise(ages, load);
    let is_chance = (last - first) * (quarters[0].delivered as f64) < GAPS_BELOW_A_LIMIT * last;
    let grows = has_backlog || slower_tail(quarters, ages, load).is_some();
    (grows && !is_chance && first > 0.0 && has_job(entry, totals, network)).then_some([first, last])
}

/// The same, if they got ever slower while a scale-up switch was in use. Its ports keep no count of how busy they were.
pub fn growth_in_a_server(
    entry: EntryId,
    messages: &Messages,
    totals: &Totals,
    network: &Network,
) -> Option<[f64; 2]> {
    let (load, switch) = network.traffic[entry.index()].offered_load().zip(network.servers.scale_up)?;
    let wire_time = load.wire_time.max(load.bit_picoseconds / switch.bandwidth.0 as f64);
    slower_tail(
        &messages.quarters,
        ages(entry, load, network),
        &OfferedLoad { wire_time, period: load.period.clone(), ..*load },
    )
    .filter(|_| totals.scale_up_messages + totals.forwarded_messages > 0)
}

fn shortfall(quarters: &[Quarter; 4], ages: [f64; 2], load: &OfferedLoad) -> Option<Sign> {
    let Growth { carried, backlog } = Growth::of(quarters, load).filter(|_| quarters.chunks(1).all(grows))?;
    let [before, after] = ages.map(|age| (age / load.gap).sqrt());
    (backlog >= WALKS_OF_A_SOURCE * (after - before)).then_some(Sign::Shortfall(carried))
}

/// The picoseconds by which the slowest messages must get slower, for that to be more than chance.
fn least_rise(ages: [f64; 2], load: &OfferedLoad) -> f64 {
    let span = ages[1] - ages[0];
    let chance = DEVIATIONS_OF_A_LINK * (span * load.wire_time * load.burstiness).sqrt();
    chance.max(LEAST_GROWTH * span)
}

fn slower_tail(quarters: &[Quarter; 4], ages: [f64; 2], load: &OfferedLoad) -> Option<[f64; 2]> {
    let slowest = quarters.each_ref().map(|quarter| quarter.slowest.0 as f64);
    let rise = least_rise(ages, load);
    // A single step up is a burst or a fault. An overload adds its part in every quarter.
    let is_gradual = slowest[0] > 0.0 && slowest.windows(2).all(|pair| pair[1] - pair[0] >= rise / 6.0);
    (is_gradual && slowest[3] - slowest[0] >= rise).then_some([slowest[0], slowest[3]])
}
