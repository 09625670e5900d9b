//! Whether a lone host's workers share a round, or leave it to one of them.
//!
//! Sharing costs microseconds on idle cores, and a time slice now and then on busy ones. So both ways are timed, for
//! each size of round by itself, and the quicker is used. Times are in nanoseconds.

use super::balancer::EVENT_TIME;
use crate::round::options::Tuning;

/// The slower way is tried again after so many times the time that its last trial lost.
const BACKOFF: f64 = 64.0;
/// A way is kept for at least this long, since its first rounds wake workers and move blocks between caches.
const SHORTEST_TRIAL: f64 = 1e6;
/// Sharing is kept for so many rounds too, or one stall would end it for long.
const FEWEST_SHARED: u64 = 16;
/// About how far back a record goes. That must be several time slices.
const MEMORY: f64 = 32e6;
/// The other way must promise to be so many times as quick.
const MARGIN: f64 = 1.05;
/// About how many rounds make up the moving average of their size.
const RECENT: f64 = 4.0;
/// A solo round is shared after all once it is so many times as large as expected.
const SURPRISE: f64 = 16.0;

pub(super) struct Sharing {
    workers: f64,
    solo_round: f64,
    /// The expected work, in events, of a plain round and of one that covers many lookaheads.
    expected: [f64; 2],
    /// Which of those the open round is.
    kind: usize,
    /// By kind, and by half the number of bits in the expected work.
    sizes: Box<[[Size; 33]; 2]>,
}

#[derive(Clone, Copy, Default)]
struct Size {
    is_solo: bool,
    /// How long that has been so, and for how many rounds.
    age: f64,
    rounds: u64,
    /// Those of the way in use, and of the other.
    own: Record,
    rival: Record,
}

/// The sums of some rounds, in which older ones count for less.
#[derive(Clone, Copy, Default)]
struct Record {
    time: f64,
    work: f64,
}

impl Sharing {
    pub fn new(workers: usize, tuning: &Tuning) -> Self {
        let (workers, solo_round) = (workers as f64, tuning.solo_round as f64);
        Self { workers, solo_round, expected: [0.0; 2], kind: 0, sizes: Box::new([[Size::default(); _]; _]) }
    }

    /// Takes the work of the round that has closed, and its time if that is known and typical.
    pub fn note_round(&mut self, work: u64, time: Option<u64>) {
        if let Some(time) = time.filter(|_| !self.is_tiny()) {
            let workers = self.workers;
            self.size().note_round(Record { time: time as f64, work: work as f64 }, workers);
        }
        self.expected[self.kind] += (work as f64 - self.expected[self.kind]) / RECENT;
    }

    /// Plans a round that may be a long one. Returns how much work its opener is to do alone, if any.
    pub fn plan_round(&mut self, is_long: bool) -> Option<usize> {
        self.kind = is_long.into();
        let most = SURPRISE * self.expected[self.kind].max(self.solo_round);
        (self.is_tiny() || self.size().is_solo).then_some(most as usize)
    }

    fn is_tiny(&self) -> bool {
        self.expected[self.kind] <= self.solo_round
    }

    fn size(&mut self) -> &mut Size {
        let bits = u64::BITS - (self.expected[self.kind] as u64).leading_zeros();
        &mut self.sizes[self.kind][bits as usize / 2]
    }
}

impl Size {
    fn note_round(&mut self, round: Record, workers: f64) {
        let kept = (MEMORY / self.own.time).min(1.0);
        self.own =
            Record { time: kept * self.own.time + round.time, work: kept * self.own.work + round.work };
        (self.age, self.rounds) = (self.age + round.time, self.rounds + 1);
        let is_known = self.age >= SHORTEST_TRIAL && (self.is_solo || self.rounds >= FEWEST_SHARED);
        let event_time = self.own.time / self.own.work.max(1.0);
        let loss = self.rival.time * MARGIN - self.rival.work * event_time;
        let best_case = EVENT_TIME as f64 / if self.is_solo { workers } else { 1.0 };
        if is_known && (loss < 0.0 || self.age >= BACKOFF * loss && best_case < event_time) {
            // The way that won keeps its record, so that one lost time slice does not end its turn.
            let own = if loss < 0.0 { self.rival } else { Record::default() };
            *self = Self { is_solo: !self.is_solo, age: 0.0, rounds: 0, own, rival: self.own };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time of rounds of each size in turn on eight workers, beside the best that could be. One shared round in a
    /// hundred is `stalled` for so long.
    fn slowdown(sizes: &[u64], stalled: u64) -> f64 {
        let (mut sharing, mut time, mut best) = (Sharing::new(8, &Tuning::default()), 0, 0);
        for round in 0..400_000 {
            let work = sizes[round / 500 % sizes.len()];
            let (solo, shared) = (work * 120, 10_000 + work * 20);
            let taken = match sharing.plan_round(false) {
                Some(_) => solo,
                None => shared + if round % 100 == 0 { stalled } else { 0 },
            };
            sharing.note_round(work, Some(taken));
            (time, best) = (time + taken, best + solo.min(shared + stalled / 100));
        }
        time as f64 / best as f64
    }

    #[test]
    fn thin_rounds_are_left_to_one_worker_and_dense_ones_between_them_are_shared() {
        assert!(slowdown(&[60], 0) < 1.05);
        assert!(slowdown(&[60, 60, 60, 1000], 0) < 1.05);
    }

    #[test]
    fn dense_rounds_are_left_to_one_worker_if_the_others_keep_losing_their_cores() {
        assert!(slowdown(&[300], 6_000_000) < 1.1);
    }
}
