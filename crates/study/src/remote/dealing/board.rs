//! Which machine has which run. All threads of the study's side change this under one lock, and none waits while it has that.
//!
//! Its clock is a count of ticks, so a pause of the study is no machine's silence.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use warpsim_model::Time;

use super::member::{Link, Member};
use super::settings::{Limits, Settings, WAIT_NOTICE};
use super::sources::Sources;
use super::task::{Attempt, Failures, Losses, Task, Work};
use crate::child::ChildProgress;
use crate::console::warn;
use crate::point::Demand;
use crate::remote::protocol::{Ending, Hello, Keeper, Key, Order, RunName, Ticket};
use crate::remote::wire::Wire;
use crate::scheduler::Resources;

/// Each machine is asked for news this often, or less often where that would make more than 500 pings in a second.
const PING_EVERY: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(4)];
const PING_COST: Duration = Duration::from_millis(2);
/// A run that a machine has gone on with by itself is ended unless the study takes it up within this time.
const OFFER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Board {
    pub settings: Settings,
    pub now: Duration,
    /// The listed ones first. A machine's place is its number.
    pub members: Vec<Member>,
    /// The numbers of those that have joined, by their ids.
    pub joined: HashMap<u64, usize>,
    pub tasks: HashMap<RunName, Task>,
    /// The runs that machines have gone on with by themselves: where, and since when that is known.
    offers: HashMap<RunName, Vec<(usize, Duration)>>,
    /// The runs that a machine has been found to have, since the study last asked.
    pub found: HashSet<RunName>,
    /// The same, since it began.
    ever_found: HashSet<RunName>,
    /// Which shelves have a copy of each run's checkpoint, the latest first.
    pub copies: HashMap<RunName, Vec<(Time, Keeper)>>,
    /// The machine that has been asked to send the study its copy of a run, until it has reported.
    pub called_in: HashMap<RunName, usize>,
    pub failures: HashMap<RunName, Failures>,
    pub losses: HashMap<RunName, Losses>,
    /// Those of a search that are going on.
    pub trials: HashSet<RunName>,
    pub sources: Sources,
    /// For how long no machine has answered.
    pub outage: Duration,
    /// Once the study is ending: whether it is over.
    pub farewell: Option<bool>,
    tickets: u64,
}

impl Board {
    pub fn new(settings: Settings, members: Vec<Member>) -> Self {
        Self { settings, members, ..Self::default() }
    }

    pub fn links(&self) -> impl DoubleEndedIterator<Item = (usize, &Link)> {
        self.members.iter().enumerate().filter_map(|(host, member)| Some((host, member.link.as_ref()?)))
    }

    /// The machine's link, if it is still the one with this wire.
    pub fn link(&mut self, host: usize, wire: &Arc<Wire>) -> Option<&mut Link> {
        self.members[host].link.as_mut().filter(|link| Arc::ptr_eq(&link.wire, wire))
    }

    pub fn tick(&mut self, tick: Duration) {
        let answering = self.links().count();
        let every = (PING_COST * answering as u32).clamp(PING_EVERY[0], PING_EVERY[1]).div_duration_f64(tick)
            as usize;
        self.now += tick;
        let ticks = self.now.div_duration_f64(tick).round() as usize;
        for host in 0..self.members.len() {
            let member = &mut self.members[host];
            let Some(link) = &member.link else { continue };
            if link.awaits_disk {
                member.heard = self.now;
            }
            if (ticks + host).is_multiple_of(every) {
                member.send(&Order::Ping);
            }
            if self.now - member.heard > member.longest_silence() {
                member.note_silence();
                self.lose(host, "does not answer");
            } else if self.now - member.heard > WAIT_NOTICE + tick * every as u32 {
                member.tell(format!("waiting for {}", member.name));
            }
        }
        self.outage = if answering > 0 { Duration::ZERO } else { self.outage + tick };
        if self.outage == WAIT_NOTICE {
            warn(if self.settings.is_listening {
                "waiting for a machine to join"
            } else {
                "waiting for a host to answer"
            });
        }
        let now = self.now;
        for (run, offers) in Vec::from_iter(self.offers.extract_if(|_, offers| now - offers[0].1 > OFFER)) {
            offers.into_iter().for_each(|(host, _)| self.vacate(host, &run));
        }
        self.catch_up();
        self.order_copies();
        self.judge_races();
    }

    /// Takes a machine on. Of what it has, the study no longer needs the runs that are `over`.
    pub fn greet(&mut self, host: usize, mut link: Link, hello: Hello, over: &HashSet<RunName>) {
        self.lose(host, "has called again");
        self.note_return(host, &hello.computing);
        link.folders = hello.folders.into_iter().collect();
        self.found.extend(link.folders.iter().cloned());
        self.ever_found.extend(link.folders.iter().cloned());
        let (member, shelf) = (&mut self.members[host], link.shelf.clone());
        (member.link, member.heard) = (Some(link), self.now);
        member.note_answer();
        let is_its = |copy: &(Time, Keeper)| matches!(copy.1, Keeper::Machine(keeper, ..) if keeper == host);
        self.copies.values_mut().for_each(|copies| copies.retain(|copy| !is_its(copy)));
        for (run, time) in hello.copies {
            shelf.iter().for_each(|shelf| self.note_copy(&run, time, shelf));
        }
        for run in over {
            self.members[host].link.iter_mut().for_each(|link| _ = link.folders.remove(run));
            self.members[host].send(&Order::Discard(run.clone()));
            self.forget_copies(run, Time::MAX);
        }
        for (run, resources) in hello.under_way.into_iter().filter(|(run, _)| !over.contains(run)) {
            let has_room = |task: &Task| task.work.is_some() && task.may_be_challenged();
            if self.tasks.get(&run).is_some_and(has_room) {
                self.race(&run, host, resources);
            } else {
                self.members[host]
                    .link
                    .iter_mut()
                    .for_each(|link| _ = link.runs.insert(run.clone(), resources));
                self.offers.entry(run).or_default().push((host, self.now));
            }
        }
        self.take_leave(host);
    }

    /// If the study is ending, it tells a machine so. It only hangs up on one that is still at work for another study.
    pub fn take_leave(&mut self, host: usize) {
        let (Some(is_over), Some(link)) = (self.farewell, &self.members[host].link) else { return };
        let is_left_to_it = |run| self.offers.get(run).is_some_and(|all| all.iter().any(|it| it.0 == host));
        if link.foreign.iter().any(is_left_to_it) {
            self.lose(host, "works for another sweep");
        } else {
            self.members[host].send(&Order::Leave { is_over });
        }
    }

    /// Ends a machine's link, if it has one.
    pub fn lose(&mut self, host: usize, why: &str) {
        let member = &mut self.members[host];
        let Some(link) = member.link.take() else { return };
        link.wire.close();
        if self.farewell.is_none() {
            member.tell(format!("{} {}", member.name, if link.is_leaving { "has left" } else { why }));
        }
        let ending = || if link.is_leaving { Ending::Stopped } else { Ending::Lost };
        link.runs.keys().for_each(|run| self.end_attempt(run, host, ending()));
        self.offers.retain(|_, offers| {
            offers.retain(|offer| offer.0 != host);
            !offers.is_empty()
        });
        self.called_in.retain(|_, keeper| *keeper != host);
        self.sources.forget(host);
    }

    /// The same, but it says `why` even if there is no link.
    pub fn give_up(&mut self, host: usize, why: &str) {
        match &mut self.members[host] {
            member @ Member { link: None, .. } => member.tell(format!("{} {why}", member.name)),
            _ => self.lose(host, why),
        }
    }

    /// Whom a machine is to fetch a file from, unless all who have it are busy.
    pub fn source_for(&mut self, host: usize, key: Key) -> Option<Keeper> {
        self.sources.choose(host, key, |holder| self.members[holder].link.as_ref()?.shelf.clone())
    }

    pub fn has_been_found(&self, run: &RunName) -> bool {
        self.ever_found.contains(run)
    }

    pub fn offered(&self) -> impl Iterator<Item = &RunName> {
        self.offers.keys()
    }

    /// The best machine that has room for a run and is `allowed`: one that has its folder, then one that is not suspect, and
    /// then the one with most free cores. A run goes beyond a machine's limits only if it is within no other's.
    pub fn place(
        &self,
        run: &RunName,
        (demand, share): (Demand, usize),
        allowed: impl Fn(usize, &Link) -> bool,
    ) -> Option<(usize, Resources)> {
        let is_within_any = self.links().any(|(host, link)| {
            !link.is_leaving
                && link.can_hold(demand)
                && self.failures.get(run).is_none_or(|it| !it.hosts.contains(&host))
        });
        let has_company = |link: &Link| {
            link.runs.keys().any(|other| self.is_under_suspicion(other) || self.is_under_suspicion(run))
        };
        let offer = |(host, link): (usize, &Link)| {
            let (member, resources) = (&self.members[host], link.fit(demand, share)?);
            if is_within_any && !link.can_hold(demand) || has_company(link) || self.is_too_unsteady(link, run)
            {
                return None;
            }
            let merit = (link.folders.contains(run), !member.is_suspect(), link.free_cores());
            (!member.is_resting(self.now) && allowed(host, link)).then_some((merit, host, resources))
        };
        let (_, host, resources) = self.links().rev().filter_map(offer).max_by_key(|(merit, ..)| *merit)?;
        self.is_within_limits(resources).then_some((host, resources))
    }

    fn is_within_limits(&self, more: Resources) -> bool {
        let Limits { cores, memory, .. } = self.settings.limits;
        let all = || self.tasks.values().flat_map(|task| &task.attempts).map(|it| it.resources).chain([more]);
        self.tasks.is_empty()
            || cores.is_none_or(|most| all().map(|it| it.cores).sum::<usize>() <= most)
                && memory.is_none_or(|most| all().map(|it| it.memory.0).sum::<u64>() <= most.0)
    }

    /// Finds room for a run, which is one of so many that are `waiting`.
    pub fn book(
        &mut self,
        run: &RunName,
        index: usize,
        demand: Demand,
        waiting: usize,
    ) -> Option<(usize, Resources)> {
        let offered = self.offers.get(run).map(|offers| offers[0].0);
        let offered =
            offered.and_then(|host| Some((host, *self.members[host].link.as_ref()?.runs.get(run)?)));
        let (host, resources) = offered.or_else(|| {
            let failures = self.failures.get(run).filter(|failures| self.has_untried(failures));
            let share = waiting.div_ceil(self.links().count().max(1));
            self.place(run, (demand, share), |host, _| failures.is_none_or(|it| !it.hosts.contains(&host)))
        })?;
        let others = self.offers.remove(run).into_iter().flatten().filter(|offer| offer.0 != host);
        others.for_each(|(other, _)| self.vacate(other, run));
        let (work, attempts, ending, is_preempted, copying, racing) = Default::default();
        let task = Task {
            index,
            demand,
            work,
            attempts,
            ending,
            is_preempted,
            starter: thread::current(),
            copying,
            racing,
        };
        // Nobody knows how old the copy is of a run that has gone on by itself.
        self.tasks.entry(run.clone()).insert_entry(task).get_mut().copying.is_urgent = offered.is_some();
        self.add_attempt(run, host, resources);
        Some((host, resources))
    }

    /// Sends a run that is booked to its machine.
    pub fn start(&mut self, run: &RunName, work: Work) {
        self.tasks.get_mut(run).into_iter().zip([work]).for_each(|(task, work)| task.work = Some(work));
        self.send_last_attempt(run);
    }

    pub fn add_attempt(&mut self, run: &RunName, host: usize, resources: Resources) {
        let (Some(task), Some(link)) = (self.tasks.get_mut(run), &mut self.members[host].link) else {
            return;
        };
        self.tickets += 1;
        task.attempts.push(Attempt::new(self.tickets, host, resources, self.now));
        link.runs.insert(run.clone(), resources);
        self.send_last_attempt(run);
    }

    fn send_last_attempt(&mut self, run: &RunName) {
        let copies = self.copies_of(run);
        let Some(Task { work: Some(work), attempts, .. }) = self.tasks.get_mut(run) else { return };
        let Some(last) = attempts.last_mut() else { return };
        let Attempt { number, host, resources, .. } = *last;
        last.given = copies.clone();
        let (ticket, assignment) = (Ticket { run: run.clone(), number }, work.assignment.clone().into());
        self.members[host].send(&Order::Start { ticket, assignment, resources, copies });
        self.members[host].link.iter_mut().for_each(|link| _ = link.folders.insert(run.clone()));
    }

    /// Has a run take a checkpoint and stop.
    pub fn preempt(&mut self, run: &RunName) {
        let Some(task) = self.tasks.get_mut(run) else { return };
        task.is_preempted = true;
        let Some(host) = task.leader().map(|leader| leader.host) else { return };
        self.abandon(run, |attempt| attempt.host != host);
        self.members[host].send(&Order::Preempt(run.clone()));
    }

    /// The task, if this ticket of the machine still counts.
    pub fn task_of(&mut self, host: usize, ticket: &Ticket) -> Option<&mut Task> {
        let is_it = |attempt: &Attempt| (attempt.host, attempt.number) == (host, ticket.number);
        self.tasks.get_mut(&ticket.run).filter(|task| task.attempts.iter().any(is_it))
    }

    pub fn note_progress(&mut self, host: usize, ticket: &Ticket, progress: ChildProgress) {
        let now = self.now;
        let attempts = self.task_of(host, ticket).into_iter().flat_map(|task| &mut task.attempts);
        attempts.filter(|attempt| attempt.host == host).for_each(|attempt| attempt.note(progress, now));
        if self.task_of(host, ticket).is_some() {
            let losses = self.losses.entry(ticket.run.clone()).or_default();
            if progress.committed > losses.furthest {
                *losses = Losses { furthest: progress.committed, ..Losses::default() };
            }
        }
    }

    /// The run has this ending, unless it has another attempt that may yet do better.
    pub fn end_attempt(&mut self, run: &RunName, host: usize, ending: Ending) {
        let Some(task) =
            self.tasks.get_mut(run).filter(|task| task.attempts.iter().any(|it| it.host == host))
        else {
            return;
        };
        task.attempts.retain(|attempt| attempt.host != host);
        task.copying.forget(host);
        self.members[host].link.iter_mut().for_each(|link| _ = link.runs.remove(run));
        let has_succeeded = matches!(ending, Ending::Published | Ending::Reached(_) | Ending::Estimated(_));
        if has_succeeded {
            self.members[host].note_success();
        }
        if has_succeeded || task.attempts.is_empty() {
            let is_lost = matches!(ending, Ending::Lost);
            task.ending = Some((host, ending));
            task.starter.unpark();
            if is_lost {
                self.note_loss(run, host);
            }
            self.abandon(run, |_| true);
        } else if matches!(ending, Ending::Failed(_)) {
            self.members[host].note_failure(self.now, true);
        }
    }

    /// Ends some of a run's attempts at once.
    pub fn abandon(&mut self, run: &RunName, is_to_end: impl Fn(&Attempt) -> bool) {
        let Some(task) = self.tasks.get_mut(run) else { return };
        let ended = Vec::from_iter(task.attempts.extract_if(.., |attempt| is_to_end(attempt)));
        ended.iter().for_each(|attempt| task.copying.forget(attempt.host));
        ended.into_iter().for_each(|attempt| self.vacate(attempt.host, run));
    }

    fn vacate(&mut self, host: usize, run: &RunName) {
        self.members[host].link.iter_mut().for_each(|link| _ = link.runs.remove(run));
        self.members[host].send(&Order::Abandon(run.clone()));
    }

    /// Removes whatever the machines have of a run.
    pub fn discard(&mut self, run: &RunName) {
        self.forget_copies(run, Time::MAX);
        self.failures.remove(run);
        self.losses.remove(run);
        for (host, _) in self.offers.remove(run).into_iter().flatten() {
            self.vacate(host, run);
        }
        for member in &mut self.members {
            if member.link.as_mut().is_some_and(|link| link.folders.remove(run)) {
                member.send(&Order::Discard(run.clone()));
            }
        }
    }
}
