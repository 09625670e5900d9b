//! When a worker reports in a round of [GVT](crate::gvt), and how it acts on the round's result.

use warpsim_model::{Key, Model};

use super::{Outcome, Pace, Worker};
use crate::gvt::{Decision, Report, Round};

impl<M: Model> Worker<'_, M> {
    /// Hands over the batches that are ready, each with its port, and then the worker's report for
    /// the round, if that is due.
    pub fn poll_output(&mut self, send: impl FnMut(usize, &[u8])) -> Option<Report> {
        let pace = &mut self.pace;
        let is_due = !pace.reported
            && !pace.sweeping
            && (pace.idle || pace.work >= self.window.ration(self.options.tuning.round));
        // Safe events can wait for a full batch. Others are racing their receivers' speculation.
        if std::mem::take(&mut pace.should_flush) || is_due {
            self.outbox.flush(send);
        } else {
            self.outbox.flush_full(send);
        }
        is_due.then(|| self.report())
    }

    fn report(&mut self) -> Report {
        self.pace.reported = true;
        self.member.report(Report {
            floor: self.earliest_pending(),
            trigger: self.first_trigger(),
            last_real: self.last_real,
            wants_cut: self.wants_cut,
            committed: self.ledger.totals.events(),
            processed: self.activity.processed,
            rolled_back: self.activity.rolled_back,
            ..Report::EMPTY
        })
    }

    /// Asks all workers to cut a checkpoint soon.
    pub fn request_cut(&mut self) {
        self.wants_cut = true;
    }

    /// Takes the result of the round that this worker last reported in.
    pub fn handle_round(&mut self, round: &Round) -> Option<Outcome<M::Statistics>> {
        assert!(self.pace.reported, "a round closed without this worker");
        self.pace = Pace { sweeping: true, turn: self.pace.turn, ..Pace::default() };
        self.last_real = self.last_real.max(round.host.last_real);
        let outcome = round.run.and_then(|run| self.follow_course(&run));

        let allowed = self.course.barrier().min(self.window.ceiling(self.course.gvt()));
        self.horizon = self.horizon.max(self.member.handle_round(round).min(allowed));
        outcome
    }

    fn follow_course(&mut self, run: &Report) -> Option<Outcome<M::Statistics>> {
        self.activity.gvt_rounds += 1;
        self.last_real = self.last_real.max(run.last_real);
        let further = run.gvt().time().saturating_sub(self.course.gvt().time());
        self.window.adapt(run, further, self.history.open_steps(), self.is_short_of_memory());
        match self.course.decide(run) {
            Decision::Continue => None,
            Decision::Prepare(time) => {
                self.roll_all_back(Key::at(time));
                self.cancel_doubts();
                None
            }
            Decision::Cut(time) => {
                self.wants_cut = false;
                Some(Outcome::Cut(self.cut(time)))
            }
            Decision::Halt(trigger) => Some(Outcome::Halted(self.diagnose(trigger))),
            Decision::End(last) => Some(Outcome::Ended(self.finish(last))),
        }
    }
}
