//! Getting events to their LPs: into the block's own queues, or by mail to another task.

use warpsim_model::kernel::LpSpan;
use warpsim_model::{Envelope, Event, Key, LpId, Model, Time};

use super::quantum::CENSUS_EVERY;
use super::{Turn, Workspace};
use crate::Malformed;
use crate::round::mail::{AntiMessage, Mailbox};
use crate::round::routes::Routes;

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
            self.block.calendar.file_credits(mailbox.credits());
        }
        Ok(())
    }

    /// Ends a quantum: takes the calendar's buckets back, and puts on its way all that the quantum sent and did not file.
    #[inline(never)]
    pub(super) fn dispatch_quantum(&mut self, takes_census: bool) {
        let Workspace { effects, quantum_room, last_real, .. } = self.worker;
        let (routes, mail, own) = (&self.plan.routes, &mut self.output.mail[..], self.block.task);
        let (quantum, staying) = (&mut effects.quantum, &mut quantum_room.staying);
        let mut extremes = Extremes { sent: Time::MAX, exported: Time::MAX, last_real: *last_real };
        quantum.events.take_unfiled(|page| {
            for sent in page {
                match extremes.note(sent, sent.event.is_maintenance(), routes, own) {
                    Some(task) => mail[task].push_event(sent),
                    None => staying.0.push(*sent),
                }
            }
        });
        quantum.credits.take_unfiled(|page| {
            for sent in page {
                match extremes.note(sent, false, routes, own) {
                    Some(task) => mail[task].push_credit(sent),
                    None => staying.1.push(*sent),
                }
            }
        });
        let calendar = &mut self.block.calendar;
        calendar.swap_buckets(quantum);
        if takes_census {
            let keys = staying.0.iter().map(|sent| sent.key).chain(staying.1.iter().map(|sent| sent.key));
            keys.for_each(|key| calendar.count_delay(key, CENSUS_EVERY));
        }
        calendar.file(staying.0.drain(..).as_slice());
        calendar.file_credits(staying.1.drain(..).as_slice());
        *last_real = extremes.last_real;
        effects.sends.append(&mut quantum_room.unusual);
        if !effects.sends.is_empty() {
            self.commit_sends();
        }
        if extremes.sent < Time::MAX {
            // All were sent with some delay, so these keys are above those of their causes.
            let exported = if extremes.exported < Time::MAX { Key::at(extremes.exported) } else { Key::MAX };
            self.note_mail(Key::at(extremes.sent), exported);
        }
    }

    /// Puts what an event has sent outside a quantum on its way.
    #[inline]
    pub(super) fn dispatch(&mut self) {
        let (block, routes) = (LpSpan::from(self.block.ids.clone()), &self.plan.routes);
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
        self.output.mail[self.plan.routes.task_of(to)].push_anti_message(AntiMessage { to, key });
        self.note_mail_for(to, key);
    }

    #[inline]
    fn note_mail_for(&mut self, to: LpId, key: Key) {
        self.note_mail(key, if self.plan.routes.is_here(to) { Key::MAX } else { key });
    }

    /// GVT must not pass what is in the mail.
    #[inline]
    fn note_mail(&mut self, earliest: Key, earliest_exported: Key) {
        self.output.has_mail = true;
        self.output.report.floor = self.output.report.floor.min(earliest);
        self.output.report.exported = self.output.report.exported.min(earliest_exported);
    }
}

/// Of some sends: when the first that is mailed is due, and the first that leaves the host; and the last real one.
struct Extremes {
    sent: Time,
    exported: Time,
    last_real: Key,
}

impl Extremes {
    /// Returns the task that is to have the event, unless that is the sender's `own`.
    #[inline(always)]
    fn note<E>(
        &mut self,
        sent: &Envelope<E>,
        is_maintenance: bool,
        routes: &Routes,
        own: usize,
    ) -> Option<usize> {
        let (time, task) = (sent.key.time(), routes.task_of(sent.to));
        if time >= self.last_real.time() && !is_maintenance {
            self.last_real = self.last_real.max(sent.key);
        }
        (task != own).then(|| {
            self.sent = self.sent.min(time);
            let exported = std::hint::select_unpredictable(routes.is_link(task), time, Time::MAX);
            self.exported = self.exported.min(exported);
            task
        })
    }
}
