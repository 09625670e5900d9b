//! The overdue transmissions that may still be acknowledged, each of them once, however late.
//!
//! A sender can't tell a lost transmission from a slow one, so it would have to remember every lost one for
//! ever. Instead, once their packets are settled, it remembers only the latest few, and counts the others.
//! A lawful acknowledgement is never refused. One too many for a forgotten transmission is noticed only if
//! it makes more acknowledgements than transmissions, so a run with a planted duplicate forgets nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

/// How many transmissions of settled packets are remembered.
const REMEMBERED: usize = 8;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Unanswered {
    /// The sequence number that each transmission carried.
    sequences: BTreeMap<Time, u32>,
    /// The fewest that those have been since some were last forgotten.
    fewest: usize,
    /// How many were forgotten and are still unanswered. All of them left before `forgotten_before`.
    forgotten: u64,
    forgotten_before: Time,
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
        if let Some(sequence) = self.sequences.remove(&transmission) {
            self.fewest = self.fewest.min(self.sequences.len());
            return Some(Answer::Packet { sequence });
        }
        self.forgotten = self.forgotten.checked_sub(1).filter(|_| transmission < self.forgotten_before)?;
        Some(Answer::Forgotten)
    }

    /// Forgets the older transmissions of settled packets, if enough have come in to pay for the search.
    pub fn forget_settled(&mut self, is_settled: impl Fn(u32) -> bool) {
        if self.sequences.len() <= REMEMBERED + 2 * self.fewest {
            return;
        }
        let settled = self.sequences.iter().rev().filter(|&(_, &sequence)| is_settled(sequence));
        for transmission in settled.skip(REMEMBERED).map(|(&time, _)| time).collect::<Vec<_>>() {
            self.sequences.remove(&transmission);
            self.forgotten += 1;
            self.forgotten_before = self.forgotten_before.max(transmission + Time(1));
        }
        self.fewest = self.sequences.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_transmission_may_be_acknowledged_although_few_are_remembered_but_no_more_than_that() {
        let mut unanswered = Unanswered::default();
        for sequence in 0..1000 {
            unanswered.insert(Time(sequence.into()), sequence);
            unanswered.forget_settled(|sequence| sequence != 3);
        }
        assert!(unanswered.sequences.len() < 4 * REMEMBERED);
        assert_eq!(unanswered.answer(Time(1000)), None);
        for time in (0..1000).map(Time) {
            let answer = unanswered.answer(time).unwrap();
            assert!(time != Time(3) || answer == Answer::Packet { sequence: 3 });
        }
        assert_eq!(unanswered.answer(Time(7)), None);
    }
}
