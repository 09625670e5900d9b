//! When a run's checkpoint is copied off its machine, and where to.
//!
//! The study takes the copies itself while they are few, since that needs no link between machines, and outlasts them all.
//! But a thousand checkpoints of 9 MB would take its network two minutes. So beyond `--checkpoint-traffic` each goes to two
//! other machines. See journal/study-machines.md.

use std::cmp::Reverse;
use std::time::Duration;

use warpsim_model::Time;

use super::board::Board;
use super::member::Link;
use super::settings::WAIT_NOTICE;
use super::task::Task;
use crate::remote::protocol::{Keeper, Order, RunName, Ticket};

/// A run's copy is renewed once it is this old, or as old as `--checkpoint-every` if that is less. Up to a quarter is taken off, so that
/// runs which began together do not stay in step.
pub(super) const OLDEST_COPY: Duration = Duration::from_secs(40);
/// The pause after a copy that has reached no shelf.
const RETRY: Duration = Duration::from_secs(5);
const KEEPERS: usize = 2;
/// A run waits this long for a machine that has been lost with its latest copy. Other runs go first.
const KEEPERS_RETURN: Duration = Duration::from_secs(60);

impl Board {
    /// Those that can be reached, the latest first.
    pub fn copies_of(&self, run: &RunName) -> Vec<(Time, Keeper)> {
        let copies = self.copies.get(run).into_iter().flatten();
        copies.filter(|(time, keeper)| *time > Time::ZERO && self.can_reach(keeper)).cloned().collect()
    }

    fn can_reach(&self, keeper: &Keeper) -> bool {
        let Keeper::Machine(host, ..) = keeper else { return true };
        self.members[*host].link.as_ref().is_some_and(|link| link.shelf.as_ref() == Some(keeper))
    }

    pub fn note_copy(&mut self, run: &RunName, time: Time, keeper: &Keeper) {
        let copies = self.copies.entry(run.clone()).or_default();
        copies.retain(|(_, other)| other != keeper);
        copies.push((time, keeper.clone()));
        copies.sort_by_key(|(time, _)| Reverse(*time));
    }

    /// Has the machines remove a run's copies from before a time. The study's own stays until the run is over.
    pub fn forget_copies(&mut self, run: &RunName, before: Time) {
        let Some(copies) = self.copies.get_mut(run) else { return };
        let goes =
            |(time, keeper): &mut _| *time < before && (*keeper != Keeper::Study || before == Time::MAX);
        for (_, keeper) in copies.extract_if(.., goes) {
            if let Keeper::Machine(host, ..) = keeper {
                self.members[host].send(&Order::Forget(run.clone(), before));
            }
        }
        if copies.is_empty() {
            self.copies.remove(run);
        }
    }

    pub fn note_copied(
        &mut self,
        host: usize,
        ticket: &Ticket,
        (time, bytes): (Time, u64),
        keepers: &[Keeper],
    ) {
        let (now, listed) = (self.now, self.members.len());
        let keepers = Vec::from_iter(
            keepers.iter().filter(|it| !matches!(it, Keeper::Machine(host, ..) if *host >= listed)),
        );
        keepers.iter().for_each(|keeper| self.note_copy(&ticket.run, time, keeper));
        if ticket.number == Ticket::OF_A_KEEPER && self.called_in.get(&ticket.run) == Some(&host) {
            self.called_in.remove(&ticket.run);
        }
        let Some(Task { copying, attempts, .. }) = self.task_of(host, ticket) else { return };
        for attempt in attempts.iter_mut().filter(|it| it.host == host && !keepers.is_empty()) {
            // Its own report of that time may be yet to come. A later copy than its own is another attempt's.
            attempt.progress.time = attempt.progress.time.max(if bytes > 0 { time } else { Time::ZERO });
        }
        let taken_at = copying.under_way.take().map(|(_, taken_at)| taken_at);
        if keepers.is_empty() {
            copying.not_before = now + RETRY;
        } else {
            (copying.taken_at, copying.ended_at, copying.is_urgent) = (taken_at, Some(now), false);
            copying.bytes = Some(bytes).filter(|&bytes| bytes > 0).or(copying.bytes);
            self.forget_copies(&ticket.run, time);
        }
    }

    pub fn order_copies(&mut self) {
        let every = self.settings.limits.checkpoint_every.map_or(OLDEST_COPY, |every| every.min(OLDEST_COPY));
        // Until a run's first copy, its memory is the best guess.
        let bytes = |task: &Task| task.copying.bytes.unwrap_or(task.demand.footprint.0);
        let traffic = self.tasks.values().map(bytes).sum::<u64>() as f64 / every.as_secs_f64();
        let is_heavy = traffic > self.settings.checkpoint_traffic.0 as f64;
        let due = |(run, task): (&RunName, &Task)| {
            let (leader, copying) = (task.leader()?, &task.copying);
            let age = self.now - copying.taken_at.unwrap_or(leader.dealt_at);
            let is_old = || age >= every.mul_f64(1.0 - (leader.number % 16) as f64 / 64.0);
            let is_wanted =
                copying.under_way.is_none() && !copying.has_failed(self.now) && !task.is_preempted;
            // A machine that is lost may have been a keeper, and then the same checkpoint is copied again.
            let has_no_copy = || self.copies_of(run).is_empty();
            let is_due = (is_old() || copying.is_urgent) && self.has_news(run, task)
                || copying.taken_at.is_some() && leader.progress.committed > Time::ZERO && has_no_copy();
            (is_wanted && is_due).then(|| {
                (Ticket { run: run.clone(), number: leader.number }, leader.host, leader.committed_at)
            })
        };
        for (ticket, host, taken_at) in Vec::from_iter(self.tasks.iter().filter_map(due)) {
            let keepers = if is_heavy { self.keepers_for(&ticket, host) } else { Vec::new() };
            // They must be told to forget it even if its sender is lost before it has reported.
            let known = self.copies.entry(ticket.run.clone()).or_default();
            let new = Vec::from_iter(keepers.iter().filter(|keeper| known.iter().all(|it| it.1 != **keeper)));
            known.extend(new.into_iter().map(|keeper| (Time::ZERO, keeper.clone())));
            self.tasks
                .entry(ticket.run.clone())
                .and_modify(|task| task.copying.under_way = Some((host, taken_at)));
            self.members[host].send(&Order::Copy(ticket, keepers));
        }
    }

    /// Whether a run's latest copy is only on machines that have just been lost.
    pub fn awaits_a_keeper(&self, run: &RunName) -> bool {
        let at_hand = self.copies_of(run).first().map_or(Time::ZERO, |copy| copy.0);
        self.copies.get(run).into_iter().flatten().any(|(time, keeper)| {
            let Keeper::Machine(host, ..) = keeper else { return false };
            let member = &self.members[*host];
            *time > at_hand && member.link.is_none() && self.now - member.heard < KEEPERS_RETURN
        })
    }

    /// Whether no machine that answers has the run, so that a keeper's copy may be all that is left of it.
    pub fn may_be_stranded(&self, run: &RunName) -> bool {
        let mut attempts = self.tasks.get(run).into_iter().flat_map(|task| &task.attempts);
        attempts.all(|attempt| self.now - self.members[attempt.host].heard > WAIT_NOTICE)
    }

    /// Has a machine send the study a run's latest copy, unless the study has that.
    pub fn call_in(&mut self, run: &RunName) {
        let copies = self.copies_of(run);
        if let Some((time, Keeper::Machine(host, ..))) = copies.first()
            && !copies.contains(&(*time, Keeper::Study))
        {
            self.called_in.insert(run.clone(), *host);
            self.members[*host].send(&Order::Return(run.clone()));
        }
    }

    /// No run goes on from before a copy that is at hand. If that has only turned up since, the run starts again from it. If
    /// its machine could not fetch it, it is first called in.
    pub fn catch_up(&mut self) {
        let is_behind = |(run, task): (&RunName, &Task)| {
            let [only] = &task.attempts[..] else { return None };
            let (time, is_free) =
                (only.progress.time, task.copying.under_way.is_none() && !task.is_preempted);
            let ahead = Vec::from_iter(self.copies_of(run).into_iter().filter(|copy| copy.0 > time));
            (is_free && time > Time::ZERO && !only.is_arriving && !ahead.is_empty())
                .then(|| (run.clone(), ahead.iter().any(|copy| !only.given.contains(copy))))
        };
        for (run, is_news) in Vec::from_iter(self.tasks.iter().filter_map(is_behind)) {
            let only = &mut self.tasks.get_mut(&run).expect("it was just found").attempts[0];
            let (host, resources) = (only.host, only.resources);
            if is_news {
                self.abandon(&run, |_| true);
                self.add_attempt(&run, host, resources);
            } else if !std::mem::replace(&mut only.has_called_in, true) {
                self.call_in(&run);
            }
        }
    }

    /// Whether a run has a later checkpoint than any copy.
    pub fn has_news(&self, run: &RunName, task: &Task) -> bool {
        let mut copies = self.copies.get(run).into_iter().flatten();
        let copied = copies.find(|(_, keeper)| self.can_reach(keeper)).map_or(Time::ZERO, |(time, _)| *time);
        task.leader().is_some_and(|leader| leader.progress.committed > copied)
    }

    /// Those that have the last copy, since they have its rows. Others come from places in the list that are far apart, since
    /// neighbours tend to fail together.
    fn keepers_for(&self, ticket: &Ticket, host: usize) -> Vec<Keeper> {
        const GOLDEN: f64 = 0.618_033_988_749_895;
        let former = self.copies_of(&ticket.run).into_iter().filter_map(|(_, keeper)| match keeper {
            Keeper::Machine(keeper, ..) => Some(keeper),
            Keeper::Study => None,
        });
        let count = self.members.len();
        let spread =
            (1..=16).map(|nth| (host + ((f64::from(nth) * GOLDEN).fract() * count as f64) as usize) % count);
        let mut chosen = Vec::<&Link>::from_iter(&self.members[host].link);
        for member in former.chain(spread).chain(0..count).map(|other| &self.members[other]) {
            let is_fit = |link: &&Link| link.shelf.is_some() && !link.is_leaving && !member.is_suspect();
            let link = member.link.as_ref().filter(is_fit);
            chosen.extend(link.filter(|link| chosen.iter().all(|other| other.machine != link.machine)));
            if chosen.len() > KEEPERS {
                break;
            }
        }
        chosen.iter().skip(1).filter_map(|link| link.shelf.clone()).collect()
    }
}
