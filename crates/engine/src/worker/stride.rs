//! How far past GVT a round may commit events.
//!
//! Lookahead alone would allow a round of billions of events where links are long. No checkpoint can be cut before an
//! event that has been committed, so a run could then save nothing for minutes. The *stride* bounds a round's work.
//!
//! It goes by the model and by the reports of the whole run alone, so all hosts agree on it, and on where to cut.

use warpsim_model::{Segment, Time};

use crate::gvt::Report;
use crate::round::options::Tuning;

/// The stride is at most so many times the model's shortest delay. Nothing warns of a burst after a quiet spell, and a
/// quiet block that has committed a long stride can't go back to let a busy one be saved.
const MOST_DELAYS: u64 = 1024;

/// What stands in for a least delay that the model does not declare.
const ASSUMED_DELAY: Time = Time::from_ns(10);

pub(super) struct Stride {
    length: Time,
    first_length: Time,
    round_work: u64,
    /// The least lookahead of any seam, other than zero.
    shortest_seam: Time,
    /// The time of the last GVT, and the [span](Self::span) that was allowed from there.
    gvt: Time,
    span: Time,
}

impl Stride {
    pub fn new(layout: &[Segment], tuning: &Tuning) -> Self {
        let seams = layout.iter().map(|segment| segment.lookahead);
        Self {
            length: tuning.first_stride,
            first_length: tuning.first_stride,
            round_work: tuning.round_work,
            shortest_seam: seams.filter(|&lookahead| lookahead > Time::ZERO).min().unwrap_or(Time::MAX),
            gvt: Time::ZERO,
            span: Time::ZERO,
        }
    }

    /// How far past the last GVT events may be committed. It is within the lookahead, and never takes back what an
    /// earlier round allowed.
    pub fn span(&self) -> Time {
        self.span
    }

    /// Takes the report of a round of GVT.
    #[inline]
    pub fn adapt(&mut self, run: &Report, lookahead: Time, least_delay: Time) {
        let (gvt, work) = (run.gvt().time(), run.pace.busiest);
        // The first round has no span, and its count includes the events of earlier epochs.
        if self.span > Time::ZERO && work > self.round_work {
            self.length = Time(self.span.0 / work.div_ceil(self.round_work));
        } else if self.span > Time::ZERO && work <= self.round_work / 2 && gvt > self.gvt {
            self.length = self.length.saturating_add(self.length).min(self.longest(least_delay));
        }
        self.length = self.length.max(Time(1));
        let allowed = self.gvt.saturating_add(self.span).saturating_sub(gvt);
        (self.gvt, self.span) = (gvt, self.length.max(allowed).min(lookahead));
    }

    fn longest(&self, least_delay: Time) -> Time {
        let shortest = match least_delay {
            // The rest of a quiet spell is run ahead, with a history, so that a cut can undo it.
            Time::ZERO => self.shortest_seam.min(ASSUMED_DELAY),
            declared => declared,
        };
        Time(shortest.0.saturating_mul(MOST_DELAYS)).max(self.first_length)
    }
}
