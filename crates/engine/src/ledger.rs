//! The record of committed events: their count, their digest, and the model's output.

use std::fmt;
use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use warpsim_model::{Envelope, Event, LpId, Model, Output, Statistics, Summary, Time};

use crate::Diagnostic;
use crate::panics::{catch, silence_model_panics};

/// Everything that some set of committed events has produced. Ledgers merge in any order.
#[derive(Default, Serialize, Deserialize)]
pub struct Ledger<S> {
    /// What the engine counts.
    pub totals: Totals,
    /// What the model counts.
    pub output: Output<S>,
    /// The first LP for which [`Model::finish`] panicked.
    pub(crate) failure: Option<(LpId, Box<Diagnostic>)>,
}

impl<S: Statistics> Ledger<S> {
    /// Adds the ledger of other events.
    pub fn merge(&mut self, other: Self) {
        self.totals.merge(other.totals);
        self.output.merge(other.output);
        self.failure = self.failure.take().into_iter().chain(other.failure).min_by_key(|&(lp, _)| lp);
    }

    /// Adds what some LPs know, once the run has ended at `end`. They come in ascending order.
    pub(crate) fn finish<'a, M: Model<Statistics = S>>(
        &mut self,
        model: &M,
        lps: impl Iterator<Item = (u32, &'a M::Lp)>,
        end: Time,
    ) {
        for (id, state) in lps.map(|(id, state)| (LpId(id), state)) {
            if let Err(reason) = catch("`finish`", || model.finish(id, state, end, &mut self.output)) {
                self.failure = Some((id, Box::new(Diagnostic::of_finish(model, id, state, end, &reason))));
                return;
            }
        }
    }

    /// Draws the conclusions from the ledger of a whole run, unless the model panics in finishing it.
    pub fn conclude<M: Model<Statistics = S>>(
        self,
        model: &M,
    ) -> Result<(Summary, Output<S::Total>), Box<Diagnostic>> {
        if let Some((_, diagnostic)) = self.failure {
            return Err(diagnostic);
        }
        silence_model_panics();
        let (end, mut output) = (self.totals.end, self.output.totalled());
        match catch("`conclude`", || model.conclude(end, &mut output)) {
            Ok(summary) => Ok((summary, output)),
            Err(reason) => Err(Box::new(Diagnostic::of_conclusion(end, &reason))),
        }
    }
}

/// The count and the fingerprint of a set of events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// How many were real.
    pub real: u64,
    /// How many were maintenance events.
    pub maintenance: u64,
    /// The time of the last real one.
    pub end: Time,
    /// Their fingerprint.
    pub digest: Digest,
}

impl Totals {
    /// How many events there were.
    pub fn events(&self) -> u64 {
        self.real.wrapping_add(self.maintenance)
    }

    /// Adds the totals of other events.
    pub fn merge(&mut self, other: Self) {
        self.real = self.real.wrapping_add(other.real);
        self.maintenance = self.maintenance.wrapping_add(other.maintenance);
        self.end = self.end.max(other.end);
        self.digest.0 = self.digest.0.wrapping_add(other.digest.0);
    }

    #[inline(always)]
    pub(crate) fn count<E: Event>(&mut self, envelope: &Envelope<E>) {
        self.count_without_end(envelope);
        self.note_end([envelope].into_iter());
    }

    /// For a caller that [notes the end](Self::note_end) once for many events.
    #[inline(always)]
    pub(crate) fn count_without_end<E: Event>(&mut self, envelope: &Envelope<E>) {
        if envelope.event.is_maintenance() {
            self.maintenance += 1;
        } else {
            self.real = self.real.wrapping_add(1);
        }
        self.digest.0 = self.digest.0.wrapping_add(hash(envelope));
    }

    /// Takes the time of the first real event among `latest_first`.
    #[inline(always)]
    pub(crate) fn note_end<'a, E: Event>(&mut self, mut latest_first: impl Iterator<Item = &'a Envelope<E>>) {
        if let Some(last) = latest_first.find(|envelope| !envelope.event.is_maintenance()) {
            self.end = self.end.max(last.key.time());
        }
    }

    #[inline(always)]
    pub(crate) fn count_passive<E: Event>(&mut self, envelope: &Envelope<u32>) {
        self.real = self.real.wrapping_add(1);
        self.end = self.end.max(envelope.key.time());
        self.digest.0 = self.digest.0.wrapping_add(hash(&envelope.map(E::from_passive)));
    }

    pub(crate) fn uncount_passive<E: Event>(&mut self, envelope: &Envelope<u32>) {
        self.real = self.real.wrapping_sub(1);
        self.digest.0 = self.digest.0.wrapping_sub(hash(&envelope.map(E::from_passive)));
    }
}

/// The sum of a 128-bit hash of each event's key (time and sender), receiver and payload. Being a
/// sum, it does not depend on who committed what, or when. It detects accidents, not forgery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub u128);

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

#[inline(always)]
fn hash<E: Event>(envelope: &Envelope<E>) -> u128 {
    let key = envelope.key.to_bits();
    let mut hasher = WideHasher { left: (key >> 64) as u64, right: key as u64 };
    hasher.write_u32(envelope.to.0);
    envelope.event.hash(&mut hasher);
    // Three more rounds, so that the last word affects every bit of both halves.
    (0..3).for_each(|_| hasher.write_u64(0));
    u128::from(hasher.left) << 64 | u128::from(hasher.right)
}

/// A Feistel network with one round for each word. Rounds are one to one, so two events that differ
/// in a single field never collide.
struct WideHasher {
    left: u64,
    right: u64,
}

impl Hasher for WideHasher {
    #[inline]
    fn write_u64(&mut self, word: u64) {
        let product = u128::from(self.right ^ 0xa076_1d64_78bd_642f) * 0xe703_7ed1_a0b4_28db;
        (self.left, self.right) = (self.right, self.left ^ word ^ product as u64 ^ (product >> 64) as u64);
    }

    #[inline]
    fn write_u8(&mut self, value: u8) {
        self.write_u64(value.into());
    }

    #[inline]
    fn write_u16(&mut self, value: u16) {
        self.write_u64(value.into());
    }

    #[inline]
    fn write_u32(&mut self, value: u32) {
        self.write_u64(value.into());
    }

    #[inline]
    fn write_usize(&mut self, value: usize) {
        self.write_u64(value as u64);
    }

    fn write(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(8) {
            self.write_u64(chunk.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        }
    }

    fn finish(&self) -> u64 {
        self.left ^ self.right
    }
}
