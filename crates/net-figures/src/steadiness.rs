//! Finding out whether the measuring window saw a steady state: the warning `not_steady`.
//!
//! The window may be in the wrong place, the [test of overload](crate::overload) may be undecided, or a stream may be too short
//! for that test. A collective or a trace is a finite job, and its whole course is what counts.

use warpsim_model::{Time, Warning};
use warpsim_net_base::ids::EntryId;
use warpsim_net_base::rounding::roughly;
use warpsim_net_design::Network;
use warpsim_net_design::recording::window::{Choice, Window};
use warpsim_net_workload::traffic::OfferedLoad;

use crate::bottleneck::FULL;
use crate::overload::Verdict;
use crate::saturation::{Growth, TOLERANCE};
use crate::totals::{Messages, Totals};

/// In the time that a link takes for fewer messages than this, chance can hide an overload of a tenth.
const TOO_FEW_TO_TELL: f64 = 300.0;
/// A link's load may be so many standard deviations from what it would be in a long run.
const DEVIATIONS: f64 = 2.0;
const UNSETTLED: &str = "Queues may not have settled by the end of the measuring window";

/// The window is judged by the entry that it mostly measures, since a burst amid steady traffic is deliberate.
/// But any entry may be the one that asks too much. `cause` is a sentence on what held the network back, if it was not the load.
pub fn warning(
    growth: Option<&Growth>,
    cause: Option<&str>,
    totals: &Totals,
    network: &Network,
) -> Option<Warning> {
    let (&entry, messages) =
        totals.entries.iter().max_by_key(|(_, messages)| (messages.measured_bytes, messages.delivered))?;
    let flaw = match network.traffic[entry.index()].offered_load() {
        _ if messages.delivered == 0 => None,
        Some(load) if messages.latency.count() > 0 => {
            Stream { entry, load, messages, totals, network }.flaw(growth.is_some())
        }
        _ => misplaced_window(messages, totals.last_delivery, network),
    };
    let doubt = || match growth {
        Some(Growth { verdict: Verdict::Overloaded, .. }) => None,
        Some(Growth { entry, sign, .. }) => Some(match cause {
            Some(cause) => format!("{UNSETTLED}: {sign}. {cause}"),
            None => near_the_limit(*entry, sign, network),
        }),
        None => Stream::lasting(totals, network).find_map(|it| it.too_short_to_tell()),
    };
    Some(Warning { code: "not_steady", text: flaw.or_else(doubt)? })
}

fn near_the_limit(entry: EntryId, sign: &str, network: &Network) -> String {
    let pattern = &network.traffic[entry.index()];
    let key = pattern.offered_load().map(|load| load.length_key).or(pattern.requests().map(|_| "requests"));
    let advice = key.map_or(String::new(), |key| format!(": raise `traffic.{}.{key}`", entry.0));
    let window = match network.recording.choice {
        Choice::Given if pattern.offered_load().is_some() => ", and set `output.measure = \"steady\"`",
        _ => "",
    };
    format!(
        "{UNSETTLED}: {sign}. That load may be near the network's limit, \
         and only a longer run can tell on which side{advice}{window}."
    )
}

fn misplaced_window(messages: &Messages, last_delivery: Time, network: &Network) -> Option<String> {
    let last = roughly(last_delivery.0 as f64);
    let advice = if network.recording.choice == Choice::Steady {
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
        totals.entries.iter().filter_map(move |(&entry, messages)| {
            let (load, window) = (network.traffic[entry.index()].offered_load()?, network.recording.window);
            let lasts = load.period.start <= window.from() && window.end() <= load.period.end;
            (lasts && messages.latency.count() > 0).then_some(Self { entry, load, messages, totals, network })
        })
    }

    /// What is wrong with the window, if anything.
    fn flaw(&self, has_grown: bool) -> Option<String> {
        let &Self { entry, load: OfferedLoad { period, .. }, messages, totals, network } = self;
        if period.is_empty() {
            return Some(self.burst());
        }
        // Waits that grow, or that are for lost packets, are no warm-up. Then the first messages need only have crossed the network.
        let crossing = match has_grown || totals.series.sum.dropped > 0 {
            true => totals.packet_latency.min().max(network.round_trip().0 / 2),
            false => messages.latency.quantile(0.5),
        };
        let (window, warm) = (network.recording.window, period.start + Time(crossing));
        let length = window.length(totals.last_delivery);
        let warm_up = warm.saturating_sub(window.from()).0 as f64;
        let flaw = match window.end() > period.end {
            true if warm_up > 0.0 => "both the warm-up and the drain",
            true => "the drain",
            false if warm_up > TOLERANCE * length.0 as f64 => "the warm-up",
            false => return None,
        };
        let longer =
            format!("It is too short to settle: raise `traffic.{}.{}`", entry.0, self.load.length_key);
        let steady = "`output.measure = \"steady\"`";
        let advice = match network.recording.choice {
            Choice::Steady => format!("{longer}."),
            Choice::Widened => format!(
                "It was widened to take in every fault and change of circuits. To leave them out, set {steady}."
            ),
            _ if Window::steady(&network.traffic).from() >= warm => {
                format!("Set {steady}, so that each run finds its own window.")
            }
            _ => format!("{longer}, and set {steady}."),
        };
        Some(format!(
            "The measuring window includes {flaw} of {entry:?}, so loads, utilisations and latencies are not those of its steady state. {advice}"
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

    /// A stream can be too short for an overload to show in its waits. Then it counts whether it asks for all that there is.
    fn too_short_to_tell(&self) -> Option<String> {
        let &Self { entry, totals, network, .. } = self;
        // Streams share hosts, of which the busiest has at least the mean of their work.
        let work = Self::lasting(totals, network).map(|it| it.host_load() * f64::from(it.load.sources));
        let sign = if self.host_load() >= 1.0 {
            format!("{entry:?} came faster than hosts can send it")
        } else if work.sum::<f64>() >= f64::from(network.topology.shape().endpoints) {
            "the streams together came faster than hosts can send them".to_owned()
        } else {
            format!("{entry:?} may have offered {} more than it can carry", self.link_at_its_limit()?)
        };
        Some(near_the_limit(entry, &sign, network))
    }

    /// The busiest link, if it was full to within chance, and this stream is short and could fill it alone. Beside other traffic, which
    /// may be what filled it, the stream must have queued too.
    fn link_at_its_limit(&self) -> Option<String> {
        let &Self { load, messages, totals, network, .. } = self;
        let link = totals.bottleneck.busiest?;
        let wire_time = load.bit_picoseconds / link.bandwidth.0 as f64;
        let (step, window) =
            (wire_time * load.burstiness, network.recording.window.length(totals.last_delivery));
        let is_full = |sending: Time, time: f64| sending.0 as f64 > time - DEVIATIONS * (time * step).sqrt();
        let wait = (messages.latency.max() - messages.latency.min().min(network.round_trip().0 / 2)) as f64;
        (load.length < TOO_FEW_TO_TELL * step
            && is_full(link.in_window, FULL * window.0 as f64)
            && is_full(link.in_all, load.length)
            && f64::from(load.sources) * wire_time >= load.gap
            && (totals.entries.len() == 1 || DEVIATIONS * wait > (load.length * step).sqrt()))
        .then(|| link.name.text(network))
    }

    /// The share of a source's time that its host needs for this stream.
    fn host_load(&self) -> f64 {
        self.network.host.sending(self.messages.mean_size()).0.0 as f64 / self.load.gap
    }
}
