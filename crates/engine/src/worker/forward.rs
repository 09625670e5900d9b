//! Running safe events, and sending what any event sends.

use warpsim_model::{Envelope, Event, Impossible, Model};

use super::{Place, Worker};
use crate::check::too_fast;

impl<M: Model> Worker<'_, M> {
    /// Runs and commits a stretch of a block's safe events. Returns true if there are no more.
    pub(super) fn run_safe_events(&mut self, block: usize) -> bool {
        for _ in 0..self.options.tuning.safe_stretch {
            let Some(envelope) = self.blocks[block].calendar.pop_before(self.horizon) else { return true };
            self.fetch_ahead(block);
            if envelope.key > self.last_real {
                if envelope.event.is_maintenance() {
                    // No straggler can undo it, but the end of the run still can.
                    self.blocks[block].calendar.push(envelope);
                    return true;
                }
                self.last_real = envelope.key;
            }
            self.pace.work += 1;
            self.window.note_safe();
            if self.lps[self.reach.index(envelope.to)].has_history() && !self.settle(block, envelope) {
                continue;
            }
            match self.execute(block, &envelope) {
                Ok(()) => {
                    self.ledger.totals.count(&envelope);
                    self.commit_effects(block);
                }
                Err(reason) => self.suspend(envelope, reason),
            }
        }
        false
    }

    /// Runs the handler, and holds it to the lookahead that safety rests on.
    #[inline]
    pub(super) fn execute(&mut self, block: usize, envelope: &Envelope<M::Event>) -> Result<(), Impossible> {
        self.activity.processed += 1;
        self.lps[self.reach.index(envelope.to)].process.handle(self.model, envelope, &mut self.effects)?;
        for sent in self.effects.sends.iter().filter(|sent| !self.blocks[block].lps.contains(&sent.to.0)) {
            let delay = sent.key.time() - envelope.key.time();
            let lookahead =
                if self.reach.host.contains(&sent.to.0) { self.reach.near } else { self.reach.far };
            if delay < lookahead {
                return Err(too_fast(self.model, sent, delay, lookahead));
            }
        }
        Ok(())
    }

    /// Sends and tallies what a committed event did.
    #[inline]
    pub(super) fn commit_effects(&mut self, block: usize) {
        for observation in self.effects.observations.drain(..) {
            self.model.tally(observation, &mut self.ledger.output);
        }
        for sent in self.effects.sends.iter().filter(|sent| !sent.event.is_maintenance()) {
            self.last_real = self.last_real.max(sent.key);
        }
        self.dispatch(block);
    }

    /// Puts what a handler in `block` sent on its way.
    #[inline]
    pub(super) fn dispatch(&mut self, block: usize) {
        for sent in &self.effects.sends {
            let home = &mut self.blocks[block];
            if home.lps.contains(&sent.to.0) {
                home.calendar.push(*sent);
                continue;
            }
            match self.directory.find(sent.to) {
                Place::Block(other) => self.blocks[other as usize].calendar.post(*sent),
                Place::Port(port) => {
                    self.outbox.push_event(port as usize, sent);
                    self.sent.note(sent.key, !self.reach.host.contains(&sent.to.0));
                }
            }
        }
        self.effects.sends.clear();
    }
}
