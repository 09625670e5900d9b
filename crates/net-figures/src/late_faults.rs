//! Warnings about faults that tested nothing: `fault_after_end`, and `bug_never_struck`.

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
