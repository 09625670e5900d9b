//! For testing: keeps a run from ending before a test has done with it, however slow the test is.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_model::Time;

use crate::shared::{CutRequest, Sleep};
use crate::waiting::Waiter;

const LOOK_EVERY: Duration = Duration::from_millis(2);

/// A file that holds a virtual time. Past that time, and for as long as the file is there, the run
/// goes only as far as it must to cut each checkpoint that it is asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leash(pub PathBuf);

impl Leash {
    /// Where it grows taut, unless it has been taken off.
    pub fn length(&self) -> Option<Time> {
        std::fs::read_to_string(&self.0).ok()?.trim().parse().ok()
    }

    /// Holds up the worker that is to open the next round, and so every other.
    pub(crate) fn hold(&self, gvt: Time, request: CutRequest, waiter: &mut Waiter) {
        while !request.is_open() && self.length().is_some_and(|length| gvt >= length) {
            // On its futex, or it would seem to starve.
            waiter.sleep(Sleep::Deep, LOOK_EVERY, || false);
        }
    }
}
