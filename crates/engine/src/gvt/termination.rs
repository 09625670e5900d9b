//! What a round means for the run: go on, cut a checkpoint, halt at a real bug, or end.
//!
//! Every host sees the same reports and draws the same conclusions, so nobody has to announce them.

use warpsim_model::Time;
use warpsim_model::kernel::Key;

use super::report::Report;
use crate::wire::Malformed;

/// The conclusion from one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    /// Nothing new.
    Continue,
    /// A cut is planned at this time: undo whatever is not before it.
    Prepare(Time),
    /// Every event before this time has happened and nothing is in flight: save the state.
    Cut(Time),
    /// The suspension at this key is a real bug.
    Halt(Key),
    /// The run ended with the real event at this key.
    End(Key),
    /// The same, but the run is cautious. So it finishes one block in each round, and next the one that has this LP.
    Finish(Key, u32),
}

/// The conclusions so far.
pub(crate) struct Termination {
    gvt: Key,
    /// The times of the cuts to come, the next one last. Nothing runs at or after the next.
    cuts: Vec<Time>,
    /// The next cut has been taken. It stays in force for a round more, so that nobody
    /// sends anything to a host that has yet to save its state.
    cut_taken: bool,
    is_cautious: bool,
    /// The LP of the last [`Decision::Finish`].
    finishing: Option<u32>,
}

impl Termination {
    pub fn new(mut cuts: Vec<Time>, is_cautious: bool) -> Self {
        cuts.sort_by(|a, b| b.cmp(a));
        cuts.dedup();
        Self { gvt: Key::ZERO, cuts, cut_taken: false, is_cautious, finishing: None }
    }

    pub fn gvt(&self) -> Key {
        self.gvt
    }

    /// No event at or after this key may run.
    pub fn barrier(&self) -> Key {
        self.cuts.last().map_or(Key::MAX, |&time| Key::at(time))
    }

    /// Refuses the report of a round between hosts if it would take GVT back.
    pub fn check(&self, run: Report) -> Result<Report, Malformed> {
        if run.gvt() < self.gvt { Err(Malformed::Gvt(run.gvt())) } else { Ok(run) }
    }

    /// `span` bounds how far past GVT any worker may have run events for good.
    pub fn decide(&mut self, run: &Report, span: Time) -> Decision {
        let (gvt, previous) = (run.gvt(), self.gvt());
        assert!(gvt >= previous, "GVT went back from {previous:?} to {gvt:?}");
        self.gvt = gvt;

        // Workers learn of real events as they commit the events that sent them, so `last_real` accounts
        // for everything below the GVT that they all knew when they began the round, and not yet for this one.
        if run.last_real < previous {
            // A round gets no further if an LP has failed, or if none is left.
            if self.is_cautious && self.finishing.replace(run.finished) != Some(run.finished) {
                return Decision::Finish(run.last_real, run.finished);
            }
            return Decision::End(run.last_real);
        }
        if run.trigger < run.floor && run.trigger <= run.last_real {
            return Decision::Halt(run.trigger);
        }
        if std::mem::take(&mut self.cut_taken) {
            self.cuts.pop();
            return Decision::Continue;
        }
        let barrier = self.barrier();
        // No event has the key `ZERO`, so that stands for a run with no real events, which has no cuts.
        let goes_on = run.last_real >= barrier && run.last_real > Key::ZERO;
        if !self.cuts.is_empty() && gvt >= barrier && goes_on {
            self.cut_taken = true;
            return Decision::Cut(barrier.time());
        }
        let soonest = gvt.time().saturating_add(span.max(Time(1)));
        if run.wants_cut && soonest < barrier.time() {
            self.cuts.push(soonest);
            return Decision::Prepare(soonest);
        }
        Decision::Continue
    }
}
