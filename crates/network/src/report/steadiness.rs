//! Finding out whether the measuring window saw a steady state: the warning `not_steady`.
//!
//! Only streams have a steady state. A collective or a trace is a finite job, and its whole course is what counts.
//! But a timed list of messages, or a service's requests, can come faster than they are served.

use std::ops::Range;

use warpsim_model::{Time, Warning};

use super::backlog::Allowance;
use super::link_load::{LinkAtLimit, link_in_doubt};
use super::saturation::{
    Growth, Saturation, growth_beside_a_job, growth_in_a_server, is_filling_wires, is_short,
};
use super::totals::{Messages, Totals};
use super::trend::LEAST_GROWTH;
use super::window::Window;
use crate::Network;
use crate::ids::EntryId;
use crate::report::rounding::roughly;
use crate::traffic::OfferedLoad;

/// The queues were still filling if every later quarter's latency is above the first's by this factor.
const WARM_UP_RISE: f64 = 1.2;
/// A window may include warm-up for this share of its length.
const NEGLIGIBLE: f64 = 0.001;

/// The window is judged by the entry that it mostly measures, since a burst amid steady traffic is deliberate.
/// But any stream that lasts throughout it may be the one that asks too much.
pub fn warning(totals: &Totals, network: &Network) -> Option<Warning> {
    let (&entry, messages) =
        totals.entries.iter().max_by_key(|(_, messages)| (messages.measured_bytes, messages.delivered))?;
    let text = match network.traffic[entry.index()].offered_load() {
        _ if messages.delivered == 0 => None,
        Some(load) if messages.latency.count() > 0 => {
            Stream { entry, load, messages, totals, network }.flaw().or_else(|| overload(totals, network))
        }
        _ => misplaced_window(messages, totals.last_delivery, network),
    };
    let others = [slower_beside_a_job, slower_in_a_server, growing_waits, standing_backlog];
    Some(Warning {
        code: "not_steady",
        text: text.or_else(|| others.iter().find_map(|find| find(totals, network)))?,
    })
}

fn slower_in_a_server(totals: &Totals, network: &Network) -> Option<String> {
    let text = Stream::lasting(totals, network).find_map(|stream @ Stream { entry, messages, .. }| {
        let [first, last] = growth_in_a_server(entry, messages, totals, network)?.map(roughly);
        Some(stream.near_the_limit(&format!(
            "the slowest messages of {entry:?} took {first} in its first quarter and {last} in its last, perhaps at a scale-up port"
        )))
    });
    text.filter(|_| Saturation::find(totals, network).is_none())
}

fn standing_backlog(totals: &Totals, network: &Network) -> Option<String> {
    if totals.backlogs.is_empty() || Saturation::find(totals, network).is_some() {
        return None;
    }
    let (recording, changes) = (&network.recording, changes(totals, network));
    totals.backlogs.iter().find_map(|(&entry, backlog)| {
        let (load, age) =
            (network.traffic[entry.index()].offered_load(), |time| recording.since_beginning(entry, time));
        let end = age(recording.window.end().min(load.map_or(Time::MAX, |load| load.period.end)));
        let period = backlog.period().map(|all| all.start..all.end.min(end))?;
        let least = LEAST_GROWTH * period.end.saturating_sub(period.start).0 as f64;
        let matters = |change: &&(Time, f64)| change.1 >= least;
        let period = without_changes(period, changes.iter().filter(matters).map(|&(time, _)| age(time)))
            .filter(|period| period.end > age(recording.window.from()))?;
        let has_lost = totals.series.sum.dropped > 0 && network.may_have_lost_packets(Time::MAX);
        // A list's later messages may go further than its first.
        let in_server = network.servers.scale_up.map_or(Time::ZERO, |switch| switch.latency);
        let path = if load.is_none() { Time(network.round_trip().0 / 2) + in_server } else { Time::ZERO };
        let allowance = Allowance {
            picoseconds_a_byte: 8e12 / network.injection_bandwidth.0 as f64,
            latency: if has_lost { path.max(network.timeout()) } else { path },
        };
        let [first, last] = backlog.growth(period, &allowance)?.map(roughly);
        let sign = format!(
            "{entry:?} had a backlog that did not clear: its slowest messages took {first} at first and {last} in the end"
        );
        Some(match load {
            Some(load) => Stream { entry, load, messages: &totals.entries[&entry], totals, network }.near_the_limit(&sign),
            None => format!("Messages came faster than they were served, so {sign}. Its latencies therefore depend on how many there are."),
        })
    })
}

/// The times at which the scenario itself may raise latencies to another level, in order, and by how many picoseconds at most.
fn changes(totals: &Totals, network: &Network) -> Vec<(Time, f64)> {
    let outages = network.outages().flat_map(|(.., outages)| outages);
    let mut changes =
        Vec::from_iter(outages.flat_map(|outage| [(outage.start, f64::MAX), (outage.end, f64::MAX)]));
    changes.extend(totals.entries.values().map(|messages| {
        let start = Time::MAX - messages.since_first;
        (start, messages.last_delivery.saturating_sub(start).0 as f64)
    }));
    changes.sort_unstable_by_key(|&(time, _)| time);
    changes
}

/// The part of a `period` between two `changes`, if one is over half of it.
fn without_changes(period: Range<Time>, changes: impl Iterator<Item = Time>) -> Option<Range<Time>> {
    let (ends, mut start) = (changes.filter(|time| period.contains(time)).chain([period.end]), period.start);
    let length = |times: &Range<Time>| times.end.saturating_sub(times.start).0;
    ends.map(|end| std::mem::replace(&mut start, end)..end).find(|part| length(part) > length(&period) / 2)
}

fn growing_waits(totals: &Totals, network: &Network) -> Option<String> {
    // Twice its time, since headers and hosts add to that.
    let slowest = 2.0 * 8e9 / network.slowest_port().0 as f64;
    totals.trends.iter().find_map(|(&(entry, kind), trend)| {
        let what = if kind.is_some() { network.traffic[entry.index()].requests().and(Some("requests"))? } else { "messages" };
        let measured_from = network.recording.since_beginning(entry, network.recording.window.from());
        Some(format!(
            "The {what} of {entry:?} came faster than they were served: the last waited about {} longer than the first. \
             Its latencies therefore depend on how many there are.",
            roughly(trend.rise(slowest, measured_from)?)
        ))
    })
}

/// The run can't tell whether the stream or the job fills the link, but it does show that the stream has not settled.
fn slower_beside_a_job(totals: &Totals, network: &Network) -> Option<String> {
    if Saturation::find(totals, network).is_some() {
        return None;
    }
    totals.entries.iter().find_map(|(&entry, messages)| {
        let load = network.traffic[entry.index()].offered_load()?;
        let stream = Stream { entry, load, messages, totals, network };
        let Some([first, last]) = growth_beside_a_job(entry, messages, totals, network).map(|ends| ends.map(roughly)) else {
            let link = link_in_doubt(entry, totals, network).filter(|_| is_short(load) && stream.lasts())?;
            return Some(stream.near_the_limit(&format!("{entry:?} or a job beside it kept {} full", link.text(network))));
        };
        let fault = if stream.waits_for_lost_packets() { " and a fault, which may also be the cause" } else { "" };
        Some(stream.near_the_limit(&format!(
            "the slowest messages of {entry:?} took {first} in its first quarter and {last} in its last, beside a job{fault}"
        )))
    })
}

fn overload(totals: &Totals, network: &Network) -> Option<String> {
    if Saturation::find(totals, network).is_some() {
        return None;
    }
    Stream::lasting(totals, network)
        .filter(|it| !it.sees_other_traffic_start())
        .find_map(|it| it.at_a_limit())
}

fn misplaced_window(messages: &Messages, last_delivery: Time, network: &Network) -> Option<String> {
    let last = roughly(last_delivery.0 as f64);
    let advice = if network.recording.seeks_steady_state {
        "Make the traffic longer."
    } else if Window::steady(&network.traffic).to().is_some() {
        "Set `output.measure = \"steady\"`."
    } else {
        "Move `output.measure`, or leave it out."
    };
    if messages.latency.count() == 0 {
        return Some(format!(
            "No delivered message was created in the measuring window. The last was delivered at {last}. {advice}"
        ));
    }
    network.recording.window.to().filter(|&to| to > last_delivery).map(|_| {
        format!("The measuring window outlasts the traffic, which ends at {last}, so rates and utilisations are too low. {advice}")
    })
}

/// A stream that has messages in the window.
struct Stream<'a> {
    entry: EntryId,
    load: &'a OfferedLoad,
    messages: &'a Messages,
    totals: &'a Totals,
    network: &'a Network,
}

impl<'a> Stream<'a> {
    /// Those that offer all of their load throughout the window.
    fn lasting(totals: &'a Totals, network: &'a Network) -> impl Iterator<Item = Self> {
        let stream = move |(&entry, messages): (&EntryId, _)| {
            Some(Self {
                entry,
                load: network.traffic[entry.index()].offered_load()?,
                messages,
                totals,
                network,
            })
        };
        totals.entries.iter().filter_map(stream).filter(Self::lasts)
    }

    fn lasts(&self) -> bool {
        let (window, period) = (self.network.recording.window, &self.load.period);
        period.start <= window.from() && window.end() <= period.end && self.messages.latency.count() > 0
    }

    /// What is wrong with the window, if anything.
    fn flaw(&self) -> Option<String> {
        let &Self { entry, load: OfferedLoad { period, .. }, messages, totals, network } = self;
        if period.is_empty() {
            return Some(self.burst());
        }
        // A saturated network never settles, so all that can be asked is that the first messages have crossed it.
        let is_saturated = Saturation::of(entry, messages, totals, network).is_some();
        let grows = Growth::of(&messages.quarters, self.load).is_some();
        let crossing = match is_saturated {
            true => Time(totals.packet_latency.min().max(network.round_trip().0 / 2)),
            false if grows && is_filling_wires(entry, messages, totals, network) => {
                Time(messages.latency.max())
            }
            false => Time(messages.latency.quantile(0.5)),
        };
        let (window, warm) = (network.recording.window, period.start + crossing);
        let length = window.length(totals.last_delivery);
        let has_warm_up = warm.saturating_sub(window.from()).0 as f64 > NEGLIGIBLE * length.0 as f64;
        let flaw = match (has_warm_up, window.end() > period.end) {
            (true, true) => "both the warm-up and the drain",
            (true, false) => "the warm-up",
            (false, true) => "the drain",
            (false, false) if is_saturated || self.sees_other_traffic_start() => return None,
            (false, false) => {
                let trend = self.slow_growth().or_else(|| self.rising_latency(length));
                return trend.filter(|_| !self.waits_for_lost_packets()).or_else(|| self.at_a_limit());
            }
        };
        Some(format!(
            "The measuring window includes {flaw} of {entry:?}, so loads, utilisations and latencies are not those of its steady state. {}",
            self.advice(warm)
        ))
    }

    /// For a stream of so few messages that it never reaches its load.
    fn burst(&self) -> String {
        let &Self { entry, load, messages, .. } = self;
        format!(
            "The few messages of {entry:?} are created after random gaps, which its completion time and all rates include: \
             the last arrived at {}, and the slowest took {}. To start them at once, set `traffic.{number}.arrivals = \"together\"`. \
             For a steady state, raise `traffic.{number}.{}`.",
            roughly(messages.last_delivery.0 as f64),
            roughly(messages.latency.max() as f64),
            load.length_key,
            number = entry.0,
        )
    }

    /// Growth that a slight overload would cause, and so would a load that is only just carried.
    fn slow_growth(&self) -> Option<String> {
        let Growth { carried, .. } = Growth::of(&self.messages.quarters, self.load)?;
        Some(self.near_the_limit(&format!(
            "{:.0}% of the load of {:?} was carried",
            100.0 * carried,
            self.entry
        )))
    }

    /// A stream can be too short for an overload to show in any trend.
    fn at_a_limit(&self) -> Option<String> {
        let &Self { entry, load, messages, totals, network } = self;
        // Streams share hosts, of which the busiest has at least the mean of their work.
        let work = Self::lasting(totals, network).map(|it| it.host_load() * f64::from(it.load.sources));
        let shared = work.sum::<f64>() / f64::from(network.topology.shape().endpoints);
        // Adaptive routing fills a link on purpose before it takes another. There, a stream that is long enough for a trend must show one.
        let (edges, [first, .., last]) =
            (network.recording.quarters[entry.index()].edges, &messages.quarters);
        let may_grow = is_short(load)
            || last.exceeds(first, LEAST_GROWTH * (edges[3] - edges[0]).0 as f64, load.sources);
        let counts = |link: &LinkAtLimit| may_grow || link.has_overflowed && network.routing.is_oblivious();
        let sign = match LinkAtLimit::find(entry, totals, network).filter(counts) {
            Some(link) => {
                format!("{entry:?} may have offered {} more than it can carry", link.name.text(network))
            }
            None if self.host_load() >= 1.0 => format!("{entry:?} came faster than hosts can send it"),
            None if shared >= 1.0 => "the streams together came faster than hosts can send them".to_owned(),
            None => return None,
        };
        Some(self.near_the_limit(&sign))
    }

    /// The share of a source's time that its host needs for this stream.
    fn host_load(&self) -> f64 {
        self.network.host.sending(self.messages.mean_size()).0.0 as f64 / self.load.gap
    }

    fn near_the_limit(&self, sign: &str) -> String {
        let steady = if self.network.recording.seeks_steady_state {
            ""
        } else {
            ", and set `output.measure = \"steady\"`"
        };
        format!(
            "Queues may not have settled by the end of the measuring window, in which {sign}. That \
             load may be near the network's limit, and only a longer run can tell on which side: raise `traffic.{}.{}`{steady}.",
            self.entry.0, self.load.length_key,
        )
    }

    /// A warm-up that ends early in the window. In a stream that has long been running, such a step is chance.
    fn rising_latency(&self, window: Time) -> Option<String> {
        let edges = self.network.recording.quarters[self.entry.index()].edges;
        if edges[0] - self.load.period.start > edges[2] - edges[0] {
            return None;
        }
        let [first, later @ ..] = &self.messages.quarters;
        let margin = ((WARM_UP_RISE - 1.0) * first.mean()).max(LEAST_GROWTH * window.0 as f64 / 4.0);
        later.iter().all(|quarter| quarter.exceeds(first, margin, self.load.sources)).then(|| {
            format!(
                "Queues were still filling in the measuring window: the mean message latency of {:?} was {} in its \
                 first quarter and {} in its last. {}",
                self.entry,
                roughly(first.mean()),
                roughly(later[2].mean()),
                self.advice(edges[1]),
            )
        })
    }

    /// Whether the scenario itself raises latencies in the window, by starting other traffic.
    fn sees_other_traffic_start(&self) -> bool {
        self.network.traffic.iter().any(|pattern| self.is_amid(pattern.volume().start))
    }

    /// Whether a fault in the window has lost packets, whose messages are then late under any load. That explains a trend,
    /// unless a link is full too.
    fn waits_for_lost_packets(&self) -> bool {
        self.totals.series.sum.dropped > 0 && self.network.faults.due.iter().any(|&time| self.is_amid(time))
    }

    fn is_amid(&self, time: Time) -> bool {
        let period = self.network.recording.quarters[self.entry.index()].period();
        period.start < time && time < period.end
    }

    /// What would give a window that begins after the network is `warm`.
    fn advice(&self, warm: Time) -> String {
        let (number, key) = (self.entry.0, self.load.length_key);
        if self.network.recording.seeks_steady_state {
            format!("It is too short to settle: raise `traffic.{number}.{key}`.")
        } else if Window::steady(&self.network.traffic).from() >= warm {
            "Set `output.measure = \"steady\"`, so that each run finds its own window.".to_owned()
        } else {
            format!(
                "It is too short to settle: raise `traffic.{number}.{key}`, and set `output.measure = \"steady\"`."
            )
        }
    }
}
