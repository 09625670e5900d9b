//! How a host asks its workers for a checkpoint.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const NONE: u64 = 0;
const ASKED: u64 = 1;
const PASSED_ON: u64 = 2;

#[derive(Clone, Copy)]
pub(crate) struct CheckpointRequest<'a>(pub &'a AtomicU64);

impl CheckpointRequest<'_> {
    /// For the host: asks for a checkpoint.
    pub fn ask(self) {
        self.0.store(ASKED, Relaxed);
    }

    /// Returns true once for each request, to the worker that is to pass it on.
    pub fn take(self) -> bool {
        self.change(ASKED, PASSED_ON)
    }

    /// Notes that a checkpoint has been cut.
    pub fn settle(self) {
        self.change(PASSED_ON, NONE);
    }

    /// Whether a checkpoint is wanted and is yet to be cut.
    pub fn is_open(self) -> bool {
        self.0.load(Relaxed) != NONE
    }

    fn change(self, from: u64, to: u64) -> bool {
        self.0.load(Relaxed) == from && self.0.compare_exchange(from, to, Relaxed, Relaxed).is_ok()
    }
}
