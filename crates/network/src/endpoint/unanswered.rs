//! The overdue transmissions that may still be acknowledged, each of them once, however late.
//!
//! A sender can't tell a lost transmission from a slow one, so it would have to remember every lost one for
//! ever. Instead, once their packets are settled, it remembers only the latest few, and counts the others.
//! A lawful acknowledgement is never refused. A duplicate for a forgotten transmission is caught if it comes
//! soon after its twin, or if it makes more acknowledgements than there were transmissions.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::Time;

/// How many transmissions of settled packets are remembered, and how many very late acknowledgements.
const REMEMBERED: usize = 16;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Unanswered {
    /// The sequence number that each transmission carried.
    sequences: BTreeMap<Time, u32>,
    /// How many of those were left when some were last forgotten.
    kept: usize,
    /// How many were forgotten and are still unanswered. All of them left before `forgotten_before`.
    forgotten: u64,
    forgotten_before: Time,
    /// The transmissions from before then that were acknowledged last.
    answered: VecDeque<Time>,
}

/// What an acknowledgement answers.
#[derive(Debug, PartialEq, Eq)]
pub enum Answer {
    Packet {
        sequence: u32,
    },
    /// A packet that was settled long ago.
    Forgotten,
}

impl Unanswered {
    pub fn insert(&mut self, transmission: Time, sequence: u32) {
        self.sequences.insert(transmission, sequence);
    }

    /// Takes an acknowledgement. Returns `None` if no transmission can be waiting for it.
    pub fn answer(&mut self, transmission: Time) -> Option<Answer> {
        let is_old = transmission < self.forgotten_before;
        let answer = match self.sequences.remove(&transmission) {
            Some(sequence) => Answer::Packet { sequence },
            None if is_old && !self.answered.contains(&transmission) => {
                self.forgotten = self.forgotten.checked_sub(1)?;
                Answer::Forgotten
            }
            None => return None,
        };
        self.kept = self.kept.min(self.sequences.len());
        if is_old {
            if self.answered.len() == REMEMBERED {
                self.answered.pop_front();
            }
            self.answered.push_back(transmission);
        }
        Some(answer)
    }

    /// Forgets the older transmissions of settled packets, if enough have come in to pay for the search.
    pub fn forget_settled(&mut self, unsettled: usize, is_settled: impl Fn(u32) -> bool) {
        if self.sequences.len() <= REMEMBERED + 2 * if unsettled == 0 { 0 } else { self.kept } {
            return;
        }
        let settled = self.sequences.iter().rev().filter(|&(_, &sequence)| is_settled(sequence));
        for transmission in settled.skip(REMEMBERED).map(|(&time, _)| time).collect::<Vec<_>>() {
            self.sequences.remove(&transmission);
            self.forgotten += 1;
            self.forgotten_before = self.forgotten_before.max(transmission + Time(1));
        }
        self.kept = self.sequences.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A thousand transmissions, one a picosecond, of which only packet 3 is unsettled.
    fn after_many_losses() -> Unanswered {
        let mut unanswered = Unanswered::default();
        for sequence in 0..1000 {
            unanswered.insert(Time(sequence.into()), sequence);
            unanswered.forget_settled(1, |sequence| sequence != 3);
        }
        unanswered
    }

    #[test]
    fn every_transmission_may_be_acknowledged_once_although_few_are_remembered() {
        let mut unanswered = after_many_losses();
        assert!(unanswered.sequences.len() < 4 * REMEMBERED);
        for time in (0..1000).map(Time) {
            let answer = unanswered.answer(time).unwrap();
            assert!(time != Time(3) || answer == Answer::Packet { sequence: 3 });
            assert_eq!(unanswered.answer(time), None);
        }
    }

    #[test]
    fn more_acknowledgements_than_transmissions_are_refused() {
        let mut unanswered = after_many_losses();
        (0..1000).for_each(|time| _ = unanswered.answer(Time(time)));
        assert_eq!(unanswered.answer(Time(7)), None);
    }
}
