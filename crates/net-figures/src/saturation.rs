//! Putting a run's traffic to the [test of overload](crate::overload): the warning `saturated`, and `not_steady` if it is undecided.
//!
//! An overload of much of the network shows in a stream's backlog. One of a single link or flow is too small a part of that, and
//! shows in the slowest messages. A timed list and a service have no steady rate, so only their slowest are judged.

use std::ops::Range;

use warpsim_model::{Bandwidth, Time};
use warpsim_net_base::ids::EntryId;
use warpsim_net_base::link::BIT_PICOSECONDS_PER_BYTE;
use warpsim_net_base::rounding::roughly;
use warpsim_net_design::{Network, round_trip};
use warpsim_net_workload::traffic::OfferedLoad;

use crate::backlog::{self, Backlog};
use crate::overload::{Chance, Reading, Verdict, judge};
use crate::totals::Totals;

/// An overload of less than this share is not reported, and nor is anything else that takes up less of the measuring window.
pub const TOLERANCE: f64 = 0.01;
/// Growth is reported only if the wait has become so many times as long.
const LEAST_RATIO: f64 = 1.5;
/// Fewer messages show no trend.
const FEWEST_MESSAGES: u64 = 100;
/// A list is a burst, which is meant to come all at once, if its waits are so many times its length, and that is no more than so
/// many crossings of the network.
const BURST: (f64, f64) = (10.0, 32.0);

/// Traffic whose waits grew.
pub struct Growth {
    pub entry: EntryId,
    pub verdict: Verdict,
    /// What showed it, as part of a sentence.
    pub sign: String,
}

impl Growth {
    /// The clearest of the run. Among equals it is that of the first entry.
    pub fn find(totals: &Totals, network: &Network) -> Option<Self> {
        let changes = Changes::new(totals, network);
        let all = totals.backlogs.iter().flat_map(|(&(entry, _), backlog)| {
            let load = network.traffic[entry.index()].offered_load();
            let traffic = Traffic { entry, load, backlog, totals, network };
            [traffic.mean_growth(&changes), traffic.slowest_growth(&changes)]
        });
        all.flatten().filter(|it| it.verdict > Verdict::Carried).rev().max_by_key(|it| it.verdict)
    }

    /// The text of `saturated`. `cause` is a sentence on what held the network back, if it was not the load.
    pub fn text(&self, cause: Option<&str>, totals: &Totals, network: &Network) -> String {
        let Self { entry, sign, .. } = self;
        let link = totals.bottleneck.full_link(network.recording.window.length(totals.last_delivery));
        let link = link.map_or(String::new(), |link| {
            format!(" The worst overload is on {}, which was never idle.", link.text(network))
        });
        let pattern = &network.traffic[entry.index()];
        let advice = match cause {
            Some(cause) => cause.to_owned(),
            None if pattern.is_timed() => {
                "Spread the messages over a longer time to measure them.".to_owned()
            }
            None if pattern.requests().is_some() => {
                format!("Lower `traffic.{}.rate` to measure them.", entry.0)
            }
            None => format!("Lower `traffic.{}.load` to measure them.", entry.0),
        };
        format!(
            "Queues grew throughout the measuring window: {sign}.{link} Latencies therefore depend on the run's length. {advice}"
        )
    }
}

/// When the scenario itself may raise waits to another level.
struct Changes {
    /// When each entry began, and for how long it went on.
    entries: Vec<(Time, Time)>,
    /// When links went down or came up, if any packet was lost.
    outages: Vec<Time>,
}

impl Changes {
    fn new(totals: &Totals, network: &Network) -> Self {
        let entries = totals.entries.values().map(|messages| {
            let start = Time::MAX - messages.since_first;
            (start, messages.last_delivery.saturating_sub(start))
        });
        let outages =
            network.outages().filter(|_| totals.series.sum.dropped > 0).flat_map(|(.., outages)| outages);
        Self { entries: entries.collect(), outages: outages.flat_map(|it| [it.start, it.end]).collect() }
    }
}

/// A stream, a timed list, or one kind of wait of a service.
struct Traffic<'a> {
    entry: EntryId,
    load: Option<&'a OfferedLoad>,
    backlog: &'a Backlog,
    totals: &'a Totals,
    network: &'a Network,
}

impl Traffic<'_> {
    /// Of the time for which a stream's mean source is behind.
    fn mean_growth(&self, changes: &Changes) -> Option<Growth> {
        let (&Self { entry, backlog, network, .. }, load) = (self, self.load?);
        let (period, sources) = (self.period(changes, &[])?, f64::from(load.sources));
        let gap = load.gap / sources;
        // A lost packet keeps one message waiting. A path may be twice the shortest.
        let lost = self.timeout().min(self.totals.series.sum.dropped as f64 * gap);
        let idle = 2.0 * self.crossing() + network.delay_in_hosts(load).0 as f64 + load.wire_time;
        let readings =
            backlog::read(&period, |slice| Some((backlog.under_way(slice.end) * gap).max(idle + lost)))?;
        let later = period.start + Time((period.end - period.start).0 / 2)..period.end;
        let gain = backlog.under_way(later.end) - backlog.under_way(later.start);
        let carried = (1.0 - gain / backlog.created(&later).messages as f64).min(1.0);
        let chance = Chance::of_mean(sources, lost.max(load.gap * load.burstiness));
        // An overload may gather pace as congestion spreads, so it is enough that the later growth is beyond chance.
        let has_gathered_pace = judge(&readings[1..], chance, TOLERANCE) == Verdict::Overloaded;
        Some(Growth {
            entry,
            verdict: verdict(
                readings,
                if has_gathered_pace { Chance { reach: chance.noise, ..chance } } else { chance },
            ),
            sign: format!("only {:.0}% of the load of {entry:?} was carried", 100.0 * carried),
        })
    }

    /// Of the latency of its slowest messages.
    fn slowest_growth(&self, changes: &Changes) -> Option<Growth> {
        let &Self { entry, load, backlog, network, .. } = self;
        let period = self.period(changes, &changes.outages)?;
        let (all, length) = (backlog.created(&period), (period.end - period.start).0 as f64);
        let on_a_link = |bytes: f64| bytes * BIT_PICOSECONDS_PER_BYTE as f64 / self.bandwidth().0 as f64;
        // A later message may go further than the first, be larger, or be lost.
        let idle = self.crossing().max(on_a_link(all.largest as f64)).max(self.timeout());
        let slowest = |slice| Some(backlog.created(&slice).slowest.0 as f64).filter(|&wait| wait > 0.0);
        let mut readings = backlog::read(&period, slowest)?;
        let [first, .., last] = readings.map(|it| it.wait);
        let [early, late] = backlog::ends(&period).map(|ages| backlog.created(&ages).mean_size());
        readings[0].wait = idle.max(first * (late / early).max(1.0));

        let requests = network.traffic[entry.index()].requests();
        let step = requests.map_or(on_a_link(all.mean_size()), |count| length / count as f64);
        // Unless a link is full, the queues may be at the sources, whose steps are longer.
        let is_full =
            self.totals.bottleneck.full_link(network.recording.window.length(self.totals.last_delivery));
        let (queues, longest_step) = match load {
            Some(load) => {
                (load.sources.into(), load.burstiness * is_full.map_or(load.gap.max(step), |_| step))
            }
            None => (1.0, step.max(on_a_link(all.largest as f64))),
        };
        let chance = Chance {
            reach: Chance::of_longest(queues, longest_step.max(self.timeout())).reach,
            ..Chance::of_longest(queues, step)
        };
        let is_burst = load.is_none() && last > BURST.0 * length && length < BURST.1 * self.crossing();
        let what = if requests.is_some() { "requests" } else { "messages" };
        (!is_burst).then(|| Growth {
            entry,
            verdict: verdict(readings, chance),
            sign: format!(
                "the slowest {what} of {entry:?} took {} at first and {} or more in the end",
                roughly(first),
                roughly(last)
            ),
        })
    }

    /// The ages that are judged: the longest time that reaches into the measuring window, in which the traffic offered its full
    /// load, no other began, and none of the `outages` began or ended.
    fn period(&self, changes: &Changes, outages: &[Time]) -> Option<Range<Time>> {
        let recording = &self.network.recording;
        let age = |time| recording.since_beginning(self.entry, time);
        let whole = self.backlog.period()?;
        let end = age(recording.window.end().min(self.load.map_or(Time::MAX, |load| load.period.end)));
        let whole = whole.start..end.clamp(whole.start, whole.end);
        let least = TOLERANCE * (whole.end - whole.start).0 as f64;
        let starts =
            changes.entries.iter().filter(|(_, length)| length.0 as f64 >= least).map(|(start, _)| start);
        let mut cuts =
            Vec::from_iter(starts.chain(outages).map(|&time| age(time)).filter(|age| whole.contains(age)));
        cuts.extend([whole.start, whole.end]);
        cuts.sort_unstable();
        let parts = cuts
            .windows(2)
            .map(|ends| ends[0]..ends[1])
            .filter(|part| part.end > age(recording.window.from()));
        parts
            .max_by_key(|part| part.end - part.start)
            .filter(|part| self.backlog.created(part).messages >= FEWEST_MESSAGES)
    }

    /// The picoseconds that the longest path takes while it is empty.
    fn crossing(&self) -> f64 {
        let in_server = self.network.servers.scale_up.map_or(Time::ZERO, |switch| switch.latency);
        (round_trip::longest_of_many(self.network).0 / 2 + in_server.0) as f64
    }

    /// Those for which a packet waits that a fault or a lossy link has lost, if any has.
    fn timeout(&self) -> f64 {
        let has_lost = self.totals.series.sum.dropped > 0 && self.network.may_have_lost_packets(Time::MAX);
        if has_lost { self.network.timeout().0 as f64 } else { 0.0 }
    }

    /// Of the port at which a queue is most likely to be.
    fn bandwidth(&self) -> Bandwidth {
        let Self { totals, network, .. } = self;
        let in_server =
            network.servers.scale_up.filter(|_| totals.scale_up_messages + totals.forwarded_messages > 0);
        let busiest = totals.bottleneck.busiest.map_or(network.injection_bandwidth, |link| link.bandwidth);
        in_server.map_or(busiest, |switch| switch.bandwidth.min(busiest))
    }
}

fn verdict(readings @ [first, .., last]: [Reading; 3], chance: Chance) -> Verdict {
    if last.wait > LEAST_RATIO * first.wait { judge(&readings, chance, TOLERANCE) } else { Verdict::Carried }
}
