//! A worker's memory. It is measured as the worker goes, since an epoch may end by killing the worker.

use std::time::{Duration, Instant};

use crate::Usage;
use crate::shared::SharedHeap;

/// A measurement looks at every page of the worker's arena, so it is not made often.
const MEASURE_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct MemoryGauge {
    /// The most that has been measured.
    pub bytes: u64,
    heap: &'static SharedHeap,
    me: usize,
    workers: usize,
    /// The private memory that every worker has from the process that forked it.
    inherited: u64,
    due: Option<Instant>,
    has_stalled: bool,
}

impl MemoryGauge {
    pub fn new(heap: &'static SharedHeap, me: usize, workers: usize, inherited: u64) -> Self {
        Self { bytes: 0, heap, me, workers, inherited, due: None, has_stalled: false }
    }

    pub fn measure(&mut self) {
        let Self { heap, me, workers, inherited, .. } = *self;
        // What all workers have in common is counted once among them.
        let common = (inherited + heap.resident_bytes(workers)) / workers as u64;
        let own = heap.resident_bytes(me) + Usage::private_bytes().saturating_sub(inherited);
        self.bytes = self.bytes.max(own + common);
    }

    /// A measurement is also due when `--memory` first stops speculation, since the worker is then at its largest.
    pub fn measure_if_due(&mut self, now: Instant, has_stalled: bool) {
        if self.due.is_none_or(|due| now >= due) || has_stalled != self.has_stalled {
            (self.due, self.has_stalled) = (Some(now + MEASURE_EVERY), has_stalled);
            self.measure();
        }
    }
}
