//! Whether a lone host's blocks are merged, as they would be for one worker, who then does all rounds.
//!
//! Thin rounds are up to twice as quick so as on many blocks: they take fewer turns, and fewer events go by mail or end a
//! long window. Both ways are timed. Times are in nanoseconds.

use super::contest::Contest;
use crate::round::options::{Optimism, Options};

/// No lone worker takes less for an event.
const QUICKEST_EVENT: f64 = 20.0;
/// A round is part of a burst if it is so many times as dense as those before the blocks were merged.
const BURST: f64 = 4.0;
/// About how many rounds make up that density.
const RECENT: f64 = 64.0;
/// So many rounds take the time of moving the LPs and their events, and are not timed.
const ROUNDS_TO_MERGE: u8 = 2;
/// A burst is taken to lose this share of its time by running on one worker, and other rounds to gain that.
const LOST_IN_A_BURST: f64 = 0.75;
const GAINED_OTHERWISE: f64 = 0.25;

pub(in crate::worker) struct Merging {
    contest: Contest,
    /// The events in a lookahead, as they were when the blocks were last apart.
    density: f64,
    /// Blocks are merged only while that is less than `thin_round`, and a round of `solo_round` is no burst.
    thin_round: f64,
    solo_round: f64,
    /// What bursts have lately lost.
    loss: f64,
    untimed: u8,
}

impl Merging {
    /// It takes `switching` to merge the blocks and to cut them again.
    pub fn new(options: &Options, is_possible: bool, switching: u64) -> Self {
        // Whoever sets a window by hand wants blocks to run ahead of each other.
        let is_allowed = is_possible && matches!(options.optimism, Optimism::Auto | Optimism::None);
        Self {
            contest: Contest::new(switching as f64),
            density: 0.0,
            thin_round: if is_allowed { options.tuning.thin_round as f64 } else { 0.0 },
            solo_round: options.tuning.solo_round as f64,
            loss: 0.0,
            untimed: 0,
        }
    }

    #[inline]
    pub fn is_wanted(&self) -> bool {
        self.contest.is_serial
    }

    /// Takes a round that was run as wanted, and that stood for so many plain `rounds`.
    #[inline]
    pub fn note_round(&mut self, events: u64, rounds: u64, time: u64) {
        let density = events as f64 / rounds.max(1) as f64;
        if self.is_wanted() {
            return self.note_merged_round(events, density, time);
        }
        self.density += (density - self.density) / RECENT;
        if self.density.max(density) < self.thin_round {
            self.contest.note_round(events, time);
            self.contest.judge(QUICKEST_EVENT);
            (self.loss, self.untimed) = (0.0, ROUNDS_TO_MERGE);
        }
    }

    fn note_merged_round(&mut self, events: u64, density: f64, time: u64) {
        if let Some(left) = self.untimed.checked_sub(1) {
            self.untimed = left;
            return;
        }
        self.contest.note_round(events, time);
        let is_burst = density > (BURST * self.density.max(self.solo_round)).min(self.thin_round);
        let share = if is_burst { LOST_IN_A_BURST } else { -GAINED_OTHERWISE };
        self.loss = (self.loss + share * time as f64).max(0.0);
        match self.loss > self.contest.switching {
            true => self.contest.concede(self.loss),
            false => self.contest.judge(QUICKEST_EVENT),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time of phases with rounds of each size in turn on eight workers, beside the best that could be.
    fn slowdown(sizes: &[u64]) -> f64 {
        let (mut merging, mut time, mut best) = (Merging::new(&Options::default(), true, 2_000_000), 0, 0);
        for round in 0..2_000_000 {
            let events = sizes[round / 200_000 % sizes.len()];
            let (merged, apart) = (500 + events * 100, 8000 + events * 25);
            let taken = if merging.is_wanted() { merged } else { apart };
            merging.note_round(events, 1, taken);
            (time, best) = (time + taken, best + merged.min(apart));
        }
        time as f64 / best as f64
    }

    #[test]
    fn blocks_are_merged_just_while_that_is_quicker() {
        for sizes in [&[20][..], &[300], &[20, 400], &[20, 20, 20, 5000]] {
            assert!(slowdown(sizes) < 1.06, "{sizes:?}: {}", slowdown(sizes));
        }
    }
}
