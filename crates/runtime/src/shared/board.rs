//! Where a host's GVT rounds are held. Each port pins up its report, and the last to do so adds them up.
//!
//! One set of slots serves for all rounds: a port reports again only after it has read the result, and
//! the result is replaced only after all have reported again.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use warpsim_engine::gvt::{Report, Round};

use super::{LINE, Word};

/// A round is a word that says whether it has the run's report, and then its reports.
const SLOT: usize = (1 + 2 * Report::WORDS).next_multiple_of(LINE);

/// One port's view of the board.
pub(crate) struct Board<'a, W = AtomicU64> {
    /// How many reports were ever pinned up, and how many rounds were ever closed.
    reports: &'a W,
    closed: &'a W,
    result: &'a [W],
    slots: &'a [W],
    workers: usize,
    ports: usize,
    /// How many results this port has read.
    seen: u64,
}

impl Board<'_> {
    pub const fn words(ports: usize) -> usize {
        2 * LINE + (1 + ports) * SLOT
    }
}

impl<'a, W: Word> Board<'a, W> {
    /// A port beyond the `workers` is the gateway.
    pub fn new(words: &'a [W], workers: usize, ports: usize) -> Self {
        let (result, slots) = words[2 * LINE..].split_at(SLOT);
        Self { reports: &words[0], closed: &words[LINE], result, slots, workers, ports, seen: 0 }
    }

    /// Pins up a port's part in the round. Returns true if that closed it.
    pub fn submit(&self, port: usize, part: &Round) -> bool {
        let slot = |port: usize| &self.slots[port * SLOT..][..SLOT];
        write_round(slot(port), part);
        if self.reports.fetch_add(1, AcqRel) + 1 < (self.seen + 1) * self.ports as u64 {
            return false;
        }
        let gateway = (self.ports > self.workers).then(|| read_round(slot(self.workers)));
        write_round(
            self.result,
            &Round::close((0..self.workers).map(|port| read_round(slot(port)).host), gateway),
        );
        self.closed.store(self.seen + 1, Release);
        true
    }

    /// Whether there is a result that this port has not read.
    #[inline]
    pub fn has_result(&self) -> bool {
        self.closed.load(Acquire) > self.seen
    }

    /// The result of the round, once it has closed.
    #[inline]
    pub fn poll(&mut self) -> Option<Round> {
        self.has_result().then(|| {
            self.seen += 1;
            read_round(self.result)
        })
    }
}

fn write_round<W: Word>(slot: &[W], round: &Round) {
    slot[0].store(round.run.is_some().into(), Relaxed);
    let reports = [round.host].into_iter().chain(round.run);
    slot[1..]
        .iter()
        .zip(reports.flat_map(Report::to_words))
        .for_each(|(word, value)| word.store(value, Relaxed));
}

fn read_round<W: Word>(slot: &[W]) -> Round {
    let report = |start: usize| Report::from_words(std::array::from_fn(|i| slot[start + i].load(Relaxed)));
    Round { host: report(1), run: (slot[0].load(Relaxed) != 0).then(|| report(1 + Report::WORDS)) }
}

#[cfg(test)]
mod tests {
    use warpsim_model::Key;

    use super::super::loom_words;
    use super::*;

    #[test]
    fn both_workers_read_the_sum_of_each_round_in_any_interleaving() {
        let mut model = loom::model::Builder::new();
        model.preemption_bound = Some(2);
        model.check(|| {
            let words = loom_words(Board::words(2));
            let workers = [0, 1].map(|port| {
                let words = words.clone();
                loom::thread::spawn(move || {
                    let mut board = Board::new(&words, 2, 2);
                    for round in 1..=2 {
                        let report =
                            Report { floor: Key::from_bits(round.into()), committed: round, ..Report::EMPTY };
                        board.submit(port, &Round { host: report, run: None });
                        while !board.has_result() {
                            loom::thread::yield_now();
                        }
                        assert_eq!(board.poll().unwrap().run, Some(report.merge(report)));
                    }
                })
            });
            workers.into_iter().for_each(|worker| worker.join().unwrap());
        });
    }
}
