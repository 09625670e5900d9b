//! Huge pages for a sequential run, whose memory is the system allocator's.
#![allow(unsafe_code)]

use warpsim_files::outside as fs;

use crate::shared::{COLLAPSE, GRANULE};

/// Asks for huge pages whenever a run has doubled its events. A short run never does, and so stays small.
pub(crate) struct HugePages {
    inherited: u64,
    next_at: u64,
}

impl HugePages {
    /// For a run that has `inherited` so many events from a checkpoint.
    pub fn new(inherited: u64) -> Self {
        Self { inherited, next_at: 1 << 20 }
    }

    /// Takes note that the run has so many events behind it.
    pub fn note(&mut self, events: u64) {
        let events = events - self.inherited;
        if events >= self.next_at {
            self.next_at = 2 * events;
            collapse_private_memory();
        }
    }
}

/// Where that fails, pages only stay small.
fn collapse_private_memory() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for line in maps.lines() {
        let fields = Vec::from_iter(line.split_whitespace());
        let ([range, "rw-p", _, _, "0"] | [range, "rw-p", _, _, "0", "[heap]"]) = fields[..] else {
            continue;
        };
        let bounds = Vec::from_iter(range.split('-').flat_map(|hex| usize::from_str_radix(hex, 16)));
        let [start, end] = bounds[..] else { continue };
        // The kernel gives up on a range at its first piece that has never been written to.
        for piece in (start.next_multiple_of(GRANULE)..end.saturating_sub(GRANULE - 1)).step_by(GRANULE) {
            // SAFETY: the advice changes no contents, whatever is mapped there by now.
            unsafe { libc::madvise(std::ptr::without_provenance_mut(piece), GRANULE, COLLAPSE) };
        }
    }
}
