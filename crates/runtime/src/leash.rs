//! For testing: keeps a run from ending before a test has done with it, however slow the test is.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_model::Time;

use crate::shared::Region;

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

    /// Holds up worker 0, which calls it, and so the round of GVT and every other worker.
    pub(crate) fn hold(&self, gvt: Time, region: &Region) {
        while region.cut_request().load(Relaxed) == 0 && self.length().is_some_and(|length| gvt >= length) {
            // On its bell, or it would seem to starve.
            region.bell(0).sleep(LOOK_EVERY, || false);
        }
    }
}
