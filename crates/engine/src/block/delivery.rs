//! Getting events to their LPs: into the block's own queues, or by mail to another task.

use smallvec::SmallVec;
use warpsim_model::kernel::{Envelope, Item, Key, LpSpan, Narrow, REACH, copy_fresh};
use warpsim_model::{Event, Model, Time, touch};

use super::{Turn, Workspace};
use crate::Malformed;
use crate::round::mail::Letters;
use crate::round::mailbox::{AntiMessage, Bundle, Mailbox, Mailed, NarrowPages};
use crate::round::paged_mail::{Page, read_pages};
use crate::round::plan::{RoundOutput, RoundPlan};

/// Sends are put in the mail once there are so many, so that few are held twice.
const MOST_OUTGOING: usize = 1024;

impl<M: Model> Turn<'_, M> {
    /// Takes the events and anti-messages that were sent to the block in the round before.
    #[inline(never)]
    pub fn read_mail<'m>(
        &mut self,
        mail: impl Iterator<Item = Letters<'m, M::Event>>,
    ) -> Result<(), Malformed> {
        let letters = &mut SmallVec::<[_; 64]>::new();
        mail.for_each(|own| letters.push(own));
        if letters.is_empty() {
            return Ok(());
        }
        let bundles = letters.iter().flat_map(|letters| letters.bundles());
        bundles.clone().for_each(|bundle| touch(bundle.events));
        for (events, anti_message) in bundles.flat_map(Bundle::runs) {
            self.block.calendar.extend(events);
            self.worker.work += events.len() / 4;
            anti_message.map_or(Ok(()), |anti_message| self.handle_anti_message(anti_message))?;
        }
        self.worker.work += self.read_narrow(letters.iter().filter_map(|letters| letters.arrivals())) / 4;
        self.read_narrow(letters.iter().filter_map(|letters| letters.refunds()));
        Ok(())
    }

    /// Files the lists that have these `last` pages, and says how many events they have.
    #[inline(always)]
    fn read_narrow<'m, T: Narrow + Item<M::Event> + 'm>(
        &mut self,
        last: impl Iterator<Item = Page<'m, T>>,
    ) -> usize {
        let (calendar, base, mut count) = (&mut self.block.calendar, self.plan.mail_base, 0);
        read_pages(last, |page| {
            calendar.extend_narrow(base, page);
            count += page.len();
        });
        count
    }

    /// Ends a quantum: takes the calendar's buckets back, and puts on its way all that the quantum sent and did not file.
    /// Each send that stays in the block stands for `weight` of them in the calendar's census.
    #[inline(always)]
    pub(super) fn dispatch_quantum(&mut self, weight: u32) {
        let quantum = &mut self.worker.effects.quantum;
        self.block.calendar.swap_buckets(quantum);
        if self.block.calendar.has_unfiled() || !quantum.outgoing.is_empty() {
            self.post_unfiled(weight);
        }
        if !self.worker.quantum_room.staying.is_empty() {
            self.file_staying(weight);
        }
        if !self.worker.quantum_room.unusual.is_empty() {
            self.commit_unusual();
        }
    }

    #[inline(never)]
    fn post_unfiled(&mut self, weight: u32) {
        let Workspace { effects, quantum_room, last_real, .. } = self.worker;
        let (base, buckets) = (self.block.calendar.base(), self.block.calendar.buckets_mut());
        let (staying, firsts) = (&mut quantum_room.staying, Firsts { sent: Time::MAX, exported: Time::MAX });
        let ((mail, pages), own) =
            (self.output.mail.boxes_and_pages(&self.plan.routes), self.block.ids.clone().into());
        let mut post = Post { plan: self.plan, mail, pages, own, firsts, last_real };
        buckets.events.take_unfiled(|page| post.envelopes(page, &mut staying.events));
        buckets.arrivals.take_unfiled(|page| post.narrow(page, base, |_| false, &mut staying.arrivals));
        buckets.refunds.take_unfiled(|page| post.narrow(page, base, |_| false, &mut staying.refunds));
        if !effects.quantum.outgoing.is_empty() {
            let mut file = self.block.calendar.narrow_filer(base);
            post.narrow(
                effects.quantum.outgoing.take(),
                base,
                #[inline(always)]
                move |item| weight == 0 && file(item),
                &mut staying.arrivals,
            );
        }
        let Firsts { sent, exported } = post.firsts;
        // All were sent with some delay, so these keys are above those of their causes.
        for (first, is_exported) in [(sent, false), (exported, true)] {
            if first < Time::MAX {
                note_mail(self.output, Key::at(first), is_exported);
            }
        }
        self.sort_mail_if_full();
    }

    #[inline]
    fn sort_mail_if_full(&mut self) {
        let RoundPlan { tasks, routes, .. } = self.plan;
        self.output.mail.sort(self.setup.tuning.full_mailbox * tasks, *tasks, routes);
    }

    #[inline(never)]
    fn file_staying(&mut self, weight: u32) {
        let (calendar, staying) = (&mut self.block.calendar, &mut self.worker.quantum_room.staying);
        let base = calendar.base();
        if weight > 0 {
            let arrivals = staying.arrivals.iter().map(Narrow::address);
            let narrow = arrivals.chain(staying.refunds.iter().map(Narrow::address));
            narrow.for_each(|sent| calendar.count_delay(sent.time(base), true, weight));
            staying.events.iter().for_each(|sent| {
                calendar.count_delay(sent.key.time(), sent.event.as_alarm().is_some(), weight)
            });
        }
        calendar.file_all(base, staying);
    }

    #[inline(never)]
    fn commit_unusual(&mut self) {
        self.worker.effects.sends.append(&mut self.worker.quantum_room.unusual);
        self.commit_sends();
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
        if self.worker.outgoing.is_empty() {
            return;
        }
        let routes = &self.plan.routes;
        for sent in self.worker.outgoing.drain(..).as_slice() {
            let task = routes.task_of(sent.to);
            self.output.mail.to(task, routes).push_event(sent);
            note_mail(self.output, sent.key, routes.is_link(task));
        }
        self.sort_mail_if_full();
    }

    /// Cancels an event that was sent to another block.
    pub(super) fn send_anti_message(&mut self, anti_message @ AntiMessage { to, key, .. }: AntiMessage) {
        self.post_outgoing();
        let task = self.plan.routes.task_of(to);
        self.output.mail.to(task, &self.plan.routes).push_anti_message(anti_message);
        self.output.has_remote_anti_messages |= self.plan.routes.is_link(task);
        note_mail(self.output, key, self.plan.routes.is_link(task));
    }
}

/// GVT must not pass what is in the mail.
#[inline(always)]
fn note_mail<M: Model>(output: &mut RoundOutput<M>, key: Key, is_exported: bool) {
    output.has_mail = true;
    output.first_mailed = output.first_mailed.min(key);
    output.report.floor = output.report.floor.min(key);
    if is_exported {
        output.report.exported = output.report.exported.min(key);
    }
}

/// Puts a quantum's sends in the mail, but for those that stay with the sender's `own` LPs.
struct Post<'a, E> {
    plan: &'a RoundPlan,
    mail: &'a mut [Mailbox<E>],
    pages: &'a mut NarrowPages,
    own: LpSpan,
    firsts: Firsts,
    last_real: &'a mut Key,
}

/// When the first event that is mailed is due, and the first that leaves the host.
#[derive(Clone, Copy)]
struct Firsts {
    sent: Time,
    exported: Time,
}

impl Firsts {
    #[inline(always)]
    fn note(&mut self, time: Time, is_exported: bool) {
        self.sent = self.sent.min(time);
        // The time itself goes through a mask, or the compiler would branch on where the event goes.
        self.exported = self.exported.min(Time(time.0 | u64::from(is_exported).wrapping_sub(1)));
    }
}

impl<E: Event> Post<'_, E> {
    #[inline(always)]
    fn envelopes(&mut self, sends: &[Envelope<E>], staying: &mut Vec<Envelope<E>>) {
        let mailbox_of = self.plan.routes.mailboxes();
        for sent in sends {
            if sent.key > *self.last_real && !sent.event.is_maintenance() {
                *self.last_real = sent.key;
            }
            if self.own.holds(sent.to) {
                staying.push(*sent);
            } else {
                let mailbox = mailbox_of(sent.to);
                self.firsts.note(sent.key.time(), self.plan.routes.is_link(mailbox));
                self.mail[mailbox].push_event(sent);
            }
        }
    }

    /// Those that stay are offered to `file` first.
    #[inline(never)]
    fn narrow<T: Mailed>(
        &mut self,
        sends: &[T],
        base: Time,
        mut file: impl FnMut(&T) -> bool,
        staying: &mut Vec<T>,
    ) {
        let (mail, own, plan, mut firsts) = (&mut *self.mail, self.own, self.plan, self.firsts);
        let (task_of, links, pages) = (plan.routes.finder(), plan.routes.links(), T::pages(self.pages));
        // Before this, an event neither prolongs the run nor is out of the mail's reach. None is before the mail's base.
        let usual = self.last_real.time().min(plan.base.saturating_add(REACH));
        for sent in sends {
            let (to, time) = (sent.address().to(), sent.address().time(base));
            debug_assert!(time >= plan.base);
            if time >= usual {
                std::hint::cold_path();
                *self.last_real = sent.key(base).max(*self.last_real);
            }
            if own.holds(to) {
                if !file(sent) {
                    std::hint::cold_path();
                    staying.push(*sent);
                }
                continue;
            }
            let task = task_of(to);
            if time < usual && task >= links {
                firsts.note(time, false);
                pages.push(task, sent);
            } else {
                firsts.note(time, task < links);
                mail[task.min(links)].push_narrow(sent, time, plan.base);
            }
        }
        self.firsts = firsts;
    }
}
