//! Whether a lone host's blocks are merged, as they would be for one worker, who then does all rounds.
//!
//! Thin rounds are up to twice as quick so as on many blocks: they take fewer turns, and fewer events go by mail or end a
//! long window. So that is tried once most of the time goes on thin or solo rounds, and both ways are timed.
//! Times are in nanoseconds.

use super::Backoff;
use super::contest::Contest;
use crate::round::options::{Optimism, Options};

/// No lone worker takes less for an event.
const QUICKEST_EVENT: f64 = 20.0;
/// A merged round is part of a burst if it is so many times as dense as those before the merge, and as a thin one.
const BURST: f64 = 4.0;
/// About how many rounds make up that density.
const RECENT: f64 = 64.0;
/// Merging is taken to save this share of a thin round's time, and to lose that of any other's.
const SAVED: f64 = 0.5;
const LOST: f64 = 0.75;

pub(in crate::worker) struct Merging {
    contest: Contest,
    /// See [`Tuning`](crate::worker::Tuning). It is zero if blocks are never merged.
    thin_round: f64,
    /// The events in a lookahead, as they were when the blocks were last apart.
    density: f64,
    /// What the other way is taken to have saved lately. Timings can't tell that when the traffic changes.
    regret: f64,
    /// What bursts have lost by meeting merged blocks.
    bursts: Backoff,
    /// Whether the round that moves the LPs is yet to be noted. It is not timed.
    is_moving: bool,
}

impl Merging {
    /// It takes `switching` to merge the blocks and to cut them again.
    pub fn new(options: &Options, is_possible: bool, switching: u64) -> Self {
        // Whoever sets a window by hand wants blocks to run ahead of each other.
        let is_allowed = is_possible && matches!(options.optimism, Optimism::Auto | Optimism::None);
        Self {
            contest: Contest::new(switching as f64),
            thin_round: if is_allowed { options.tuning.thin_round as f64 } else { 0.0 },
            density: 0.0,
            regret: 0.0,
            bursts: Backoff::default(),
            is_moving: false,
        }
    }

    #[inline]
    pub fn is_wanted(&self) -> bool {
        self.contest.is_serial
    }

    /// Takes a round that was run as wanted, and that stood for so many plain `rounds`. It `is_serial` if sharing gains
    /// little or nothing.
    #[inline]
    pub fn note_round(&mut self, events: u64, rounds: u64, time: u64, is_serial: bool) {
        if self.thin_round == 0.0 || std::mem::take(&mut self.is_moving) {
            return;
        }
        let (was_wanted, density) = (self.is_wanted(), events as f64 / rounds.max(1) as f64);
        self.contest.note_round(events, time);
        let saved = if was_wanted {
            if density > BURST * self.density.max(self.thin_round) { LOST } else { -SAVED }
        } else {
            self.density += (density - self.density) / RECENT;
            self.bursts.wait(time as f64);
            if is_serial || density < self.thin_round { SAVED } else { -LOST }
        };
        // One round proves little, however long it takes: it may be a trial of going solo.
        let most = if was_wanted { f64::MAX } else { self.contest.switching / BURST + 1.0 };
        self.regret = (self.regret + most.min(saved * time as f64)).max(0.0);
        match (was_wanted, self.regret > self.contest.switching) {
            (true, true) => {
                self.bursts = Backoff::after(self.regret + self.contest.switching);
                self.contest.concede(self.regret);
            }
            (true, false) => self.contest.judge(QUICKEST_EVENT),
            (false, true) if self.bursts.is_over() => self.contest.judge(QUICKEST_EVENT),
            (false, _) => {}
        }
        self.regret =
            if self.is_wanted() == was_wanted { self.regret.min(self.contest.switching) } else { 0.0 };
        self.is_moving = self.is_wanted() && !was_wanted;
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
            merging.note_round(events, 1, taken, merging.is_wanted());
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
