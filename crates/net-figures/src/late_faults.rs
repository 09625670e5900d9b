//! Warnings about faults that tested nothing: `fault_after_end`, `fault_not_measured` and `bug_never_struck`.

use std::ops::{Range, RangeInclusive};

use warpsim_model::{Time, Warning};
use warpsim_net_base::rounding::roughly;
use warpsim_net_design::Network;

/// Nothing was sent or delivered after the `end`.
pub fn warning(end: Time, network: &Network) -> Option<Warning> {
    let mut late = network.faults.due.iter().enumerate().filter(|&(_, &due)| due > end);
    let (number, due) = late.next()?;
    Some(Warning {
        code: "fault_after_end",
        text: format!(
            "Fault {number} is due at {due}, after the traffic has ended at {}, and has no effect on these figures.{} \
             Make `faults.{number}.at` earlier, or the traffic longer.",
            roughly(end.0 as f64),
            others(late.count()),
        ),
    })
}

/// Links that failed outside the measuring window, while there was `traffic`. Circuits repeat, so one change of those will do.
pub fn unmeasured(traffic: RangeInclusive<Time>, network: &Network) -> Option<Warning> {
    let window = network.recording.window;
    let starts = |(.., outages): (_, _, &[Range<Time>])| Vec::from_iter(outages.iter().map(|it| it.start));
    let is_felt = |time: &Time| *time > Time::ZERO && traffic.contains(time);
    let mut circuits = Vec::from_iter(network.circuits.darkness().flat_map(starts).filter(is_felt));
    if circuits.iter().any(|&time| window.contains(time)) {
        circuits.clear();
    }
    let failures = network.faults.outages().flat_map(starts).filter(is_felt);
    let first = failures.chain(circuits).filter(|&time| !window.contains(time)).min()?;
    let side = match window.to().filter(|&to| to <= first) {
        Some(to) => format!("after the measuring window closes at {to}"),
        None => format!("before the measuring window opens at {}", window.from()),
    };
    Some(Warning {
        code: "fault_not_measured",
        text: format!(
            "A link goes down at {first}, {side}, so latencies and rates leave out the messages that it caught. \
             To take them in, set `output.measure = {{}}`."
        ),
    })
}

/// A planted bug that strikes halts the run, so in a run that has a result none did. Those after the `end` have their warning.
pub fn missed_bugs(end: Time, network: &Network) -> Option<Warning> {
    let mut missed = network.faults.bugs.iter().filter(|&&number| network.faults.due[number] <= end);
    let number = *missed.next()?;
    Some(Warning {
        code: "bug_never_struck",
        text: format!(
            "Fault {number} is a design bug that never struck, so this run does not show that the design survives it.{} Either \
             its device had nothing more of that kind to send, or what it sent was lost. Change `faults.{number}.at`, or the device.",
            others(missed.count()),
        ),
    })
}

fn others(count: usize) -> String {
    match count {
        0 => String::new(),
        1 => " So is one other fault.".to_owned(),
        others => format!(" So are {others} other faults."),
    }
}
