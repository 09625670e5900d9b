//! Getting events to their LPs: into the block's own queues, or by mail to another task.

use warpsim_model::kernel::{Envelope, Key, LpSpan, copy_fresh};
use warpsim_model::{Event, LpId, Model, Time};

use super::quantum::CENSUS_EVERY;
use super::{Turn, Workspace};
use crate::Malformed;
use crate::round::mail::{AntiMessage, Mailbox};
use crate::round::plan::RoundOutput;
use crate::round::routes::Routes;

/// Sends are put in the mail once there are so many, so that few are held twice.
const MOST_OUTGOING: usize = 1024;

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
        // All were sent with some delay, so these keys are above those of their causes.
        for (first, is_exported) in [(extremes.sent, false), (extremes.exported, true)] {
            if first < Time::MAX {
                note_mail(self.output, Key::at(first), is_exported);
            }
        }
    }

    /// Puts what an event has sent outside a quantum on its way.
    #[inline(always)]
    pub(super) fn dispatch(&mut self) {
        if self.worker.effects.sends.capacity() > MOST_OUTGOING {
            return self.dispatch_flood();
        }
        let (block, Workspace { effects, outgoing, .. }) =
            (LpSpan::from(self.block.ids.clone()), &mut *self.worker);
        for sent in &effects.sends {
            if block.holds(sent.to) {
                self.block.calendar.push(sent);
            } else {
                outgoing.push(copy_fresh(sent));
            }
        }
        effects.sends.clear();
        if outgoing.len() >= MOST_OUTGOING {
            self.post_outgoing();
        }
    }

    /// The same for a long list of sends, which is not copied whole, and whose room is freed.
    #[cold]
    fn dispatch_flood(&mut self) {
        for part in std::mem::take(&mut self.worker.effects.sends).chunks(MOST_OUTGOING) {
            self.worker.effects.sends = part.to_vec();
            self.dispatch();
        }
    }

    /// Puts those sends in the mail. A write to a mailbox must take its line from the core that last read it, so one
    /// after each event would stall the next. Made together, they overlap.
    #[inline]
    pub(super) fn post_outgoing(&mut self) {
        let routes = &self.plan.routes;
        for sent in self.worker.outgoing.drain(..).as_slice() {
            let task = routes.task_of(sent.to);
            self.output.mail[task].push_event(sent);
            note_mail(self.output, sent.key, routes.is_link(task));
        }
    }

    /// Cancels an event that was sent to another block.
    pub(super) fn send_anti_message(&mut self, to: LpId, key: Key) {
        self.post_outgoing();
        let task = self.plan.routes.task_of(to);
        self.output.mail[task].push_anti_message(AntiMessage { to, key });
        note_mail(self.output, key, self.plan.routes.is_link(task));
    }
}

/// GVT must not pass what is in the mail.
#[inline(always)]
fn note_mail<M: Model>(output: &mut RoundOutput<M>, key: Key, is_exported: bool) {
    output.has_mail = true;
    output.report.floor = output.report.floor.min(key);
    if is_exported {
        output.report.exported = output.report.exported.min(key);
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
