//! Getting events to their LPs: into the block's own queues, or by mail to another task.

use warpsim_model::{Envelope, Event, Key, LpId, LpSpan, Model, Time};

use super::{Block, Turn};
use crate::Malformed;
use crate::worker::{AntiMessage, Mailbox};

impl<M: Model> Block<M> {
    #[inline(always)]
    fn add_passive(&mut self, events: &[Envelope<u32>]) {
        if !events.is_empty() {
            self.passive.extend(events, |envelope| self.calendar.push(envelope.map(M::Event::from_passive)));
        }
    }
}

impl<M: Model> Turn<'_, M> {
    /// Takes the events and anti-messages that were sent to the block in the round before.
    #[inline(never)]
    pub fn read_mail<'m>(
        &mut self,
        mail: impl Iterator<Item = &'m Mailbox<M::Event>> + Clone,
    ) -> Result<(), Malformed> {
        mail.clone().for_each(Mailbox::touch);
        for mailbox in mail {
            for (events, anti_message) in mailbox.runs() {
                self.block.calendar.extend(events);
                self.worker.work += events.len() / 4;
                anti_message.map_or(Ok(()), |anti_message| self.handle_anti_message(anti_message))?;
            }
            self.block.add_passive(mailbox.passive_events());
        }
        Ok(())
    }

    /// Puts what events have sent by the fast path on its way.
    #[inline(never)]
    pub(super) fn dispatch_fast_path(&mut self) {
        let fast_path = &mut self.worker.effects.fast_path;
        let ([leaving, staying], [passive_leaving, passive_staying]) =
            (&mut fast_path.events, &mut fast_path.passive);
        self.block.calendar.extend(staying);
        self.block.add_passive(passive_staying);

        let (routes, mail) = (&self.pool.routes, &mut self.output.mail[..]);
        let mut earliest = Earliest { sent: Time::MAX, exported: Time::MAX };
        for sent in leaving.iter() {
            let task = routes.task_of(sent.to);
            mail[task].push_event(sent);
            earliest.note(sent, routes.is_link(task));
        }
        for sent in passive_leaving.iter() {
            let task = routes.task_of(sent.to);
            mail[task].push_passive(sent);
            earliest.note(sent, routes.is_link(task));
        }
        [leaving, staying].into_iter().for_each(Vec::clear);
        [passive_leaving, passive_staying].into_iter().for_each(Vec::clear);
        if earliest.sent < Time::MAX {
            // All were sent with some delay, so these keys are above those of their causes.
            let exported = if earliest.exported < Time::MAX { Key::at(earliest.exported) } else { Key::MAX };
            self.note_mail(Key::at(earliest.sent), exported);
        }
    }

    /// Puts the other sends on their way.
    #[inline]
    pub(super) fn dispatch(&mut self) {
        let (block, routes) = (LpSpan::from(self.block.ids.clone()), &self.pool.routes);
        let mut sends = std::mem::take(&mut self.worker.effects.sends);
        for sent in &sends {
            if block.holds(sent.to) {
                self.block.calendar.push(*sent);
            } else {
                self.output.mail[routes.task_of(sent.to)].push_event(sent);
                self.note_mail_for(sent.to, sent.key);
            }
        }
        sends.clear();
        self.worker.effects.sends = sends;
    }

    /// Cancels an event that was sent to another block.
    pub(super) fn send_anti_message(&mut self, to: LpId, key: Key) {
        self.output.mail[self.pool.routes.task_of(to)].push_anti_message(AntiMessage { to, key });
        self.note_mail_for(to, key);
    }

    #[inline]
    fn note_mail_for(&mut self, to: LpId, key: Key) {
        self.note_mail(key, if self.pool.routes.is_here(to) { Key::MAX } else { key });
    }

    /// GVT must not pass what is in the mail.
    #[inline]
    fn note_mail(&mut self, earliest: Key, earliest_exported: Key) {
        self.output.has_mail = true;
        self.output.report.floor = self.output.report.floor.min(earliest);
        self.output.report.exported = self.output.report.exported.min(earliest_exported);
    }
}

/// When the first of some events is due, and the first of those that leave the host.
struct Earliest {
    sent: Time,
    exported: Time,
}

impl Earliest {
    #[inline(always)]
    fn note<E>(&mut self, sent: &Envelope<E>, is_exported: bool) {
        let time = sent.key.time();
        self.sent = self.sent.min(time);
        self.exported = self.exported.min(std::hint::select_unpredictable(is_exported, time, Time::MAX));
    }
}
