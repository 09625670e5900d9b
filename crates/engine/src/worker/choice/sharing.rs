//! Whether a lone host's workers share a round, or leave it to one of them.
//!
//! Sharing costs microseconds on idle cores, and a time slice now and then on busy ones. So both ways are timed, for
//! each size of round by itself, and the quicker is used. Times are in nanoseconds.

use warpsim_model::kernel::prefetch_all_to_write;

use super::contest::Contest;
use crate::round::options::Tuning;
use crate::worker::balancer::EVENT_TIME;

/// A shared round costs about as much as so many solo ones, besides its events.
pub(in crate::worker) const SOLO_ROUNDS: u64 = 16;
/// One worker might make up for so much, if it had fewer blocks.
const LITTLE_GAIN: f64 = 1.5;
/// About what a switch costs, since the first rounds after it wake workers and move blocks between caches.
const SWITCHING: f64 = 0.25e6;
/// About how many rounds make up the moving average of their size.
const RECENT: f64 = 4.0;
/// A solo round is shared after all once it is so many times as large as expected.
const SURPRISE: f64 = 16.0;

pub(in crate::worker) struct Sharing {
    solo_round: f64,
    /// The expected work, in events, of a plain round and of one that covers many lookaheads.
    expected: [f64; 2],
    /// Which of those the open round is.
    kind: usize,
    /// By kind, and by half the number of bits in the expected work.
    sizes: Box<[[Contest; 33]; 2]>,
}

impl Sharing {
    pub fn new(tuning: &Tuning) -> Self {
        let solo_round = tuning.solo_round as f64;
        let sizes = Box::new([[Contest::new(SWITCHING); _]; _]);
        Self { solo_round, expected: [0.0; 2], kind: 0, sizes }
    }

    /// Takes the work of the round that has closed, and its time if that is known and typical.
    pub fn note_round(&mut self, work: u64, time: Option<u64>) {
        if let Some(time) = time.filter(|_| !self.is_tiny()) {
            let size = self.size();
            size.note_round(work, time);
            size.judge(EVENT_TIME as f64);
        }
        self.expected[self.kind] += (work as f64 - self.expected[self.kind]) / RECENT;
    }

    /// Plans a round that may be a long one. Returns how much work its opener is to do alone, if any.
    pub fn plan_round(&mut self, is_long: bool) -> Option<usize> {
        self.kind = is_long.into();
        let most = SURPRISE * self.expected[self.kind].max(self.solo_round);
        (self.is_tiny() || self.size().is_serial).then_some(most as usize)
    }

    /// Whether rounds like the open one are known to be hardly quicker for being shared.
    pub fn gains_little(&mut self) -> bool {
        self.size().lead().is_some_and(|lead| lead < LITTLE_GAIN)
    }

    /// Starts to fetch the record that the open round will be noted in.
    pub fn prefetch(&mut self) {
        prefetch_all_to_write(self.size());
    }

    fn is_tiny(&self) -> bool {
        self.expected[self.kind] <= self.solo_round
    }

    fn size(&mut self) -> &mut Contest {
        let bits = u64::BITS - (self.expected[self.kind] as u64).leading_zeros();
        &mut self.sizes[self.kind][bits as usize / 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time of rounds of each size in turn on eight workers, beside the best that could be. One shared round in a
    /// hundred is `stalled` for so long.
    fn slowdown(sizes: &[u64], stalled: u64) -> f64 {
        let (mut sharing, mut time, mut best) = (Sharing::new(&Tuning::default()), 0, 0);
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
