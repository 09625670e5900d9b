//! The warning `fault_after_end`: a fault that comes after the traffic tests nothing.

use warpsim_model::{Time, Warning};

use crate::Network;
use crate::rounding::roughly;

/// Nothing was sent or delivered after the `end`.
pub fn warning(end: Time, network: &Network) -> Option<Warning> {
    let mut late = network.faults.due.iter().enumerate().filter(|&(_, &due)| due > end);
    let (number, due) = late.next()?;
    let others = match late.count() {
        0 => String::new(),
        1 => " So is one other fault.".to_owned(),
        others => format!(" So are {others} other faults."),
    };
    Some(Warning {
        code: "fault_after_end",
        text: format!(
            "Fault {number} is due at {due}, after the traffic has ended at {}, and has no effect on these figures.{others} \
             Make `faults.{number}.at` earlier, or the traffic longer.",
            roughly(end.0 as f64),
        ),
    })
}
