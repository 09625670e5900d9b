//! Getting events to their LPs: into the block's own calendar, or by mail to another task.

use warpsim_model::{Key, LpId, Model};

use super::Turn;
use crate::Malformed;
use crate::lookahead::holds;
use crate::worker::{AntiMessage, Mailbox};

impl<M: Model> Turn<'_, M> {
    /// Takes the events and anti-messages that were sent to the block in the round before.
    pub fn read_mail<'m>(
        &mut self,
        mail: impl Iterator<Item = &'m Mailbox<M::Event>>,
    ) -> Result<(), Malformed> {
        for (events, anti_message) in mail.flat_map(Mailbox::runs) {
            self.block.calendar.extend(events.iter());
            self.worker.work += events.len() / 4;
            anti_message.map_or(Ok(()), |anti_message| self.handle_anti_message(anti_message))?;
        }
        Ok(())
    }

    /// Puts what handlers have sent on its way.
    #[inline(never)]
    pub(super) fn dispatch(&mut self) {
        let (ids, sends) = (self.block.ids.clone(), &self.worker.effects.sends);
        let (staying, leaving) = self.worker.sieve.split(sends, |sent| holds(&ids, sent.to));
        self.block.calendar.extend(staying.iter().map(|&place| &sends[place as usize]));
        if !leaving.is_empty() {
            let (routes, mail) = (&self.pool.routes, &mut self.output.mail[..]);
            // The earliest keys for this host, and for the others.
            let mut earliest = [Key::MAX; 2];
            for sent in leaving.iter().map(|&place| &sends[place as usize]) {
                mail[routes.task_of(sent.to)].push_event(sent);
                let earliest = &mut earliest[usize::from(!holds(&routes.host, sent.to))];
                *earliest = sent.key.min(*earliest);
            }
            self.note_mail(earliest[0].min(earliest[1]), earliest[1]);
        }
        self.worker.effects.sends.clear();
    }

    /// Cancels an event that was sent to another block.
    pub(super) fn send_anti_message(&mut self, to: LpId, key: Key) {
        let routes = &self.pool.routes;
        self.output.mail[routes.task_of(to)].push_anti_message(AntiMessage { to, key });
        self.note_mail(key, if holds(&routes.host, to) { Key::MAX } else { key });
    }

    /// GVT must not pass what is in the mail.
    fn note_mail(&mut self, earliest: Key, earliest_exported: Key) {
        self.output.has_mail = true;
        self.output.report.floor = self.output.report.floor.min(earliest);
        self.output.exported = self.output.exported.min(earliest_exported);
    }
}

/// Splits a list in two without a branch, since a mispredicted one costs as much as filing an event.
#[derive(Default)]
pub(super) struct Sieve {
    places: Vec<u32>,
}

impl Sieve {
    /// The places of the items that pass, and of the rest. Both are in order.
    #[inline]
    fn split<T>(&mut self, items: &[T], passes: impl Fn(&T) -> bool) -> (&[u32], &[u32]) {
        if self.places.len() < 2 * items.len() {
            self.places.resize(2 * items.len(), 0);
        }
        let (passed, rest) = self.places.split_at_mut(items.len());
        let mut count = 0;
        for (place, item) in items.iter().enumerate() {
            (passed[count], rest[place - count]) = (place as u32, place as u32);
            count += usize::from(passes(item));
        }
        (&passed[..count], &rest[..items.len() - count])
    }
}
