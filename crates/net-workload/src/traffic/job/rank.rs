//! One rank's way through the tasks of its program. It remembers only those that are under way.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Impossible, Portable, Time, ensure, impossible};

use super::account::Account;
use super::exchange::Exchange;
use super::groups::Groups;
use super::library;
use super::library::gpu::{Gpu, Load};
use super::program::{Bookings, CONFIRMED, News, Planned, Program, Task};
use super::slices::Slices;
use super::small_map::SmallMap;
use crate::containers::portable_map::PortableMap;
use crate::host_costs::HostCosts;
use crate::ids::EndpointId;
use crate::reduction::Contribution;
use crate::traffic::collectives::in_network::InNetwork;
use crate::traffic::collectives::outline::{Gathering, Meeting};
use crate::traffic::collectives::rings::Seat;
use crate::traffic::collectives::seating::seat_of;
use crate::traffic::collectives::step::Step;
use crate::traffic::host::Host;
use crate::traffic::members::Members;
use crate::traffic::slots::{LOCAL, Slots};

/// After so many tasks in one event, even a computation that takes no time sets a timer, so that the event stays short.
const MOST_AT_ONCE: u64 = 1 << 21;

/// The step of a collective that the host has taken whole.
const GATHERED: u32 = u32::MAX;

/// The tags of its timers are below this.
pub const TIMER_TAGS: u32 = 1 << 31;
/// From this one on, they are notices.
pub const NOTICE_TAGS: u32 = 1 << 29;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Rank<Progress> {
    number: u32,
    has_begun: bool,
    /// Whether it acts for its whole team.
    pub is_leader: bool,
    progress: Progress,
    /// How many tasks are under way.
    unfinished: u32,
    /// By their keys: those that wait for a timer, or for acknowledgements.
    tasks: SmallMap<Running>,
    keys_drawn: u64,
    /// By the number of a task that has several rings: how many of them it has yet to finish.
    open_rings: PortableMap<u32, u32>,
    /// By tag: those that have messages, or that a task waits at.
    mailboxes: SmallMap<Mailbox>,
    /// By the sequence number after that of their last packet.
    transfers: BTreeMap<u32, Unacknowledged>,
    bookings: Bookings,
    /// Rings take turns to reduce what they have received.
    reducing_until: Time,
    pub account: Account,
}

/// A task, or one of its rings.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
struct Running {
    /// It is also the tag of its timers.
    key: u32,
    /// The program's number for the task.
    id: u32,
    task: Task,
    since: Time,
    /// Of a collective: the step that it waits in, or is about to take.
    step: u32,
    /// The rank's place in the order that its algorithm goes by.
    seat: u32,
    /// That step can't end before the rank has had the time to send and to receive its messages.
    sent_at: Time,
    ring: Option<Ring>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
struct Ring {
    number: u32,
    /// How many share the vector.
    of: u32,
    seat: Option<Seat>,
}

impl Running {
    /// The step that it is at and the tag of that step's messages, if it is a collective that has not ended.
    fn step(&self) -> Option<(Step, u32)> {
        let Task::Collective { collective, first_tag, .. } = self.task else { return None };
        let Some(Ring { number, of, seat }) = self.ring else {
            return Some((collective.step(self.seat, self.step)?, first_tag.wrapping_add(self.step)));
        };
        let step =
            collective.shared_among(of, number).step(seat.map_or(self.seat, |it| it.position), self.step)?;
        Some((step, first_tag.wrapping_add(self.step * of + number)))
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct Mailbox {
    arrived: u32,
    /// The task that waits, and for how many messages.
    awaited: Option<(Running, u32)>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Unacknowledged {
    key: u32,
    first: u32,
    missing: u32,
}

impl<Progress> Rank<Progress> {
    pub fn new(number: u32, progress: Progress) -> Self {
        Self {
            number,
            has_begun: false,
            is_leader: false,
            progress,
            unfinished: 0,
            tasks: SmallMap::default(),
            keys_drawn: 0,
            open_rings: PortableMap::default(),
            mailboxes: SmallMap::default(),
            transfers: BTreeMap::new(),
            bookings: Bookings::default(),
            reducing_until: Time::ZERO,
            account: Account::default(),
        }
    }

    pub fn number(&self) -> u32 {
        self.number
    }

    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    pub fn progress_mut(&mut self) -> &mut Progress {
        &mut self.progress
    }

    /// The numbers of the tasks that wait for acknowledgements.
    pub fn transfers(&self) -> impl Iterator<Item = u32> {
        self.transfers.values().filter_map(|transfer| Some(self.tasks.get(transfer.key)?.id))
    }

    /// Counts the first acknowledgement of one of the endpoint's packets, and returns the key of any transfer that this ends.
    pub fn acknowledge(&mut self, sequence: u32) -> Option<u32> {
        let (&end, transfer) = self.transfers.range_mut(sequence + 1..).next()?;
        transfer.missing -= u32::from(transfer.first <= sequence);
        (transfer.missing == 0).then(|| self.transfers.remove(&end))?.map(|transfer| transfer.key)
    }

    /// Keys are used in turn, and a task may outlast a whole round of them.
    fn new_key(&mut self, slots: Slots) -> u32 {
        let (keys, _) = slots.split(NOTICE_TAGS);
        loop {
            self.keys_drawn += 1;
            let key = self.keys_drawn as u32 & (keys - 1);
            if self.keys_drawn < keys.into() || self.tasks.get(key).is_none() {
                return key;
            }
        }
    }

    /// No program has a cycle, so one with nothing under way has ended.
    pub fn has_finished(&self) -> bool {
        self.has_begun && self.unfinished == 0
    }
}

/// All that follows at a rank from one timer or message.
pub struct Turn<'a, P: Program> {
    pub program: &'a P,
    pub members: &'a Members,
    pub groups: &'a Groups,
    pub costs: &'a HostCosts,
    pub library: Option<&'a Gpu>,
    pub slices: Slices,
    /// Whether the timeline shows this rank.
    pub is_shown: bool,
    pub rank: &'a mut Rank<P::Progress>,
    pub host: &'a mut dyn Host,
}

impl<P: Program> Turn<'_, P> {
    /// A rank's first timer is the job's start. Each later one ends a task's local work.
    pub fn on_timer(&mut self, key: u32) -> Result<(), Impossible> {
        if std::mem::replace(&mut self.rank.has_begun, true) {
            return self.end_wait(key);
        }
        self.rank.account.began = Some(self.host.now());
        self.on_news(News::Begun)
    }

    /// The task with this key has had its time, or its acknowledgements.
    pub fn end_wait(&mut self, key: u32) -> Result<(), Impossible> {
        let running =
            self.rank.tasks.remove(key).ok_or_else(|| impossible!("its job has no task {key} under way"))?;
        self.proceed(running)?;
        self.start_ready_tasks()
    }

    pub fn on_news(&mut self, news: News) -> Result<(), Impossible> {
        self.program.hear(self.rank.number, &mut self.rank.progress, news);
        self.start_ready_tasks()
    }

    pub fn on_message(&mut self, source: EndpointId, tag: u32) -> Result<(), Impossible> {
        if tag >= CONFIRMED && self.program.confirms() {
            self.host.tell(source, tag);
        }
        let mailbox = self.rank.mailboxes.entry(tag, Mailbox::default);
        mailbox.arrived += 1;
        let Some((ref running, count)) = mailbox.awaited else { return Ok(()) };
        ensure!(mailbox.arrived <= count, "{source:?} sent one message too many with the tag {tag}");
        if mailbox.arrived == count {
            let mut running = *running;
            self.rank.mailboxes.remove(tag);
            if self.end_step(&mut running) {
                self.proceed(running)?;
            }
            self.start_ready_tasks()?;
        }
        Ok(())
    }

    pub fn start_ready_tasks(&mut self) -> Result<(), Impossible> {
        let (now, mut started) = (self.host.now(), 0_u64);
        while let Some((id, task)) = self.program.next(self.rank.number, &mut self.rank.progress) {
            started += 1;
            self.rank.unfinished += 1;
            let mut running = Running {
                key: self.rank.new_key(self.members.slots()),
                id,
                task,
                since: now,
                step: 0,
                seat: 0,
                sent_at: now,
                ring: None,
            };
            let goes_on = match task {
                Task::Compute(time) | Task::Occupy(_, time) => {
                    running.since = self.rank.bookings.book(task.resource(), now, time);
                    let is_done = running.since + time == now && started < MOST_AT_ONCE;
                    if !is_done {
                        self.work_for(running.since + time - now, running);
                    }
                    is_done
                }
                Task::ComputeAtOnce(time) | Task::Wait(time) => {
                    self.work_for(time, running);
                    false
                }
                Task::Collective { .. } if self.host.gathers() && self.hand_to_host(running) => false,
                Task::Collective { collective, group, place, .. } => {
                    running.seat = seat_of(self.groups.seating(&collective, group), place);
                    self.is_done_at_once(library::lead(&collective, self.costs, self.library), running)
                }
                Task::Send { to, size, tag } if self.rank.is_leader => {
                    let convoy = Gathering::convoy([self.rank.number, to], size);
                    self.host.send_convoy(&convoy, self.members.at(to), tag);
                    true
                }
                Task::Send { to, size, tag } => {
                    self.send(to, size, tag)?;
                    true
                }
                Task::Transfer { to, size, tag } => {
                    let (key, Range { start: first, end }) = (running.key, self.send(to, size, tag)?);
                    self.rank.transfers.insert(end, Unacknowledged { key, first, missing: end - first });
                    self.rank.tasks.entry(key, || running);
                    false
                }
                Task::Receive { tag } => self.receive(tag, 1, running)?,
                Task::Confirmation { tag } => self.receive(tag - CONFIRMED, 1, running)?,
                Task::Received { since } => {
                    running.since = since;
                    true
                }
                Task::Notify { to, notice, ahead } => {
                    match self.members.at(to) {
                        endpoint if self.is_local(endpoint) => {
                            self.host.set_timer(Time(1), NOTICE_TAGS + notice)
                        }
                        endpoint if ahead => self.host.tell_ahead(endpoint, NOTICE_TAGS + notice),
                        endpoint => self.host.tell(endpoint, NOTICE_TAGS + notice),
                    }
                    true
                }
            };
            if goes_on {
                self.proceed(running)?;
            }
        }
        Ok(())
    }

    /// Has the host take a whole collective, if it is one that can be.
    fn hand_to_host(&mut self, running: Running) -> bool {
        let Task::Collective { collective, group, first_tag, place } = running.task else { return false };
        let (teams, sizing) = (
            self.program.teams().filter(|_| self.rank.is_leader),
            self.program.sizing(running.id, &self.rank.progress),
        );
        let Some(gathering) = sizing.and_then(|it| Gathering::of(collective, group, it, teams.is_some()))
        else {
            return false;
        };
        let ranks = teams.map_or(collective.ranks, |teams| teams.leaders_in(group));
        if let Some(teams) = teams.filter(|_| place == 0) {
            self.rank.account.add_groups(teams.team_size() * ranks / collective.ranks - 1);
        }
        self.rank.tasks.entry(running.key, || Running { step: GATHERED, ..running });
        let meeting = Meeting { key: [group.first, group.stride, collective.ranks, first_tag], ranks };
        self.host.gather(&gathering, meeting, self.tag_for(self.rank.number, running.key));
        true
    }

    /// Takes a task that waits for nothing as far as it can go.
    fn proceed(&mut self, mut running: Running) -> Result<(), Impossible> {
        if running.step == GATHERED {
            self.finish(running);
            return Ok(());
        }
        if let Running { task: Task::Collective { collective, group, place, .. }, ring: None, .. } = running
            && let Some(seats) = self.groups.seats(&collective, group, place)
        {
            return self.start_rings(running, seats);
        }
        while self.take_step(&mut running)? {}
        Ok(())
    }

    /// Each ring goes at its own pace. Those that need not wait take turns, so that none has its first message queued
    /// behind all of another's.
    fn start_rings(
        &mut self,
        whole: Running,
        seats: impl ExactSizeIterator<Item = Option<Seat>>,
    ) -> Result<(), Impossible> {
        let of = seats.len() as u32;
        self.rank.open_rings.entry(whole.id, || of);
        let start = |(number, seat)| Running {
            key: self.rank.new_key(self.members.slots()),
            ring: Some(Ring { number, of, seat }),
            ..whole
        };
        let mut rings = VecDeque::from_iter((0..).zip(seats).map(start));
        while let Some(mut ring) = rings.pop_front() {
            if self.take_step(&mut ring)? {
                rings.push_back(ring);
            }
        }
        Ok(())
    }

    /// Takes a task's next step, or finishes it if it has none. It says whether it can go straight on.
    fn take_step(&mut self, running: &mut Running) -> Result<bool, Impossible> {
        let (Task::Collective { collective, group, place, .. }, Some((step, tag))) =
            (running.task, running.step())
        else {
            self.finish(*running);
            return Ok(false);
        };
        let (seating, in_ring) =
            (self.groups.seating(&collective, group), running.ring.and_then(|ring| ring.seat));
        let exchange = Exchange { collective: &collective, step: &step, group, place, seating, in_ring };
        let (mut sent, sizing) = (Load::default(), self.program.sizing(running.id, &self.rank.progress));
        for (peer, size) in exchange.messages() {
            let planned = Planned { task: running.id, places: [place, peer], size };
            let size = match sizing {
                _ if collective.is_sliced() => size,
                Some(sizing) => self.program.size_by(sizing, self.rank.number, planned),
                None => self.program.message_size(planned, &self.rank.progress, self.host.random()),
            };
            let to = self.program.member(group, peer);
            if !collective.is_sliced() {
                self.send(to, size, tag)?;
            }
            if self.library.is_some() {
                sent.add(size, self.host.shares_server_with(self.members.at(to)));
            }
        }
        let is_near = |rank| self.host.shares_server_with(self.members.at(rank));
        let mut least = self
            .library
            .map_or(Time::ZERO, |it| exchange.least_time(it, sent, (self.program, sizing), is_near));
        let mut awaited = step.receives();
        if collective.is_sliced() {
            awaited = self.send_in_slices(&exchange, tag)?;
            let spread = [collective.ranks, collective.spread.per_server];
            least = least.max(self.slices.pace(spread, step.size, self.host.bandwidth()));
        }
        running.sent_at = self.host.now().saturating_add(least);
        if let Some(InNetwork { portions, size: vector, .. }) = step.in_network() {
            let tree = self.groups.tree(&collective, group, running.seat);
            let (tree, rank) = tree.ok_or_else(|| impossible!("{group:?} has no tree"))?;
            let result_tag = self.tag_for(self.rank.number, tag);
            self.host.contribute(Contribution { tree, tag, rank, vector, portions, result_tag })?;
        }
        Ok(self.receive(tag, awaited, *running)? && self.end_step(running))
    }

    /// Returns how many slices the rank gets in that step.
    fn send_in_slices(&mut self, exchange: &Exchange, tag: u32) -> Result<u32, Impossible> {
        let &Exchange { step, group, .. } = exchange;
        let (me, count) = (self.host.me(), self.slices.count(step.size));
        for nth in 0..count {
            let [start, end] = [nth, nth + 1].map(|first| self.slices.bytes_in(first, step.size));
            for to in exchange.messages().map(|(peer, _)| self.program.member(group, peer)) {
                let endpoint = self.members.at(to);
                if self.host.takes_own_nic(me, endpoint) {
                    self.host.send_slice(endpoint, step.size, start..end, self.tag_for(to, tag))?;
                } else if nth == 0 {
                    self.send(to, step.size, tag)?;
                }
            }
        }
        let senders = exchange.senders().map(|place| self.members.at(self.program.member(group, place)));
        Ok(senders.map(|sender| if self.host.takes_own_nic(sender, me) { count } else { 1 }).sum())
    }

    /// Works on the messages that a task has waited for, and says whether it can go straight on.
    fn end_step(&mut self, running: &mut Running) -> bool {
        let Some((step, _)) = running.step() else { return true };
        let mut work = step.work(self.costs);
        if step.is_paced {
            work = self.host.bandwidth().time_for(step.size);
        } else if running.ring.is_some() && work > Time::ZERO {
            self.rank.reducing_until = self.rank.reducing_until.max(self.host.now()) + work;
            work = self.rank.reducing_until - self.host.now();
        }
        work = work.max(running.sent_at.max(self.host.now()) - self.host.now());
        running.step += 1;
        if let (Some(library), Task::Collective { collective, .. }) = (self.library, &running.task)
            && running.step().is_some()
        {
            work = work.saturating_add(library.hop(collective));
        }
        self.is_done_at_once(work, *running)
    }

    /// Takes so many messages if they are there, and otherwise has the task wait for them.
    fn receive(&mut self, tag: u32, count: u32, running: Running) -> Result<bool, Impossible> {
        let tag = self.members.slots().wrap(tag);
        let mailbox = self.rank.mailboxes.entry(tag, Mailbox::default);
        ensure!(mailbox.arrived <= count, "too many messages have come with the tag {tag}");
        let are_there = mailbox.arrived == count;
        if are_there {
            self.rank.mailboxes.remove(tag);
        } else {
            mailbox.awaited = Some((running, count));
        }
        Ok(are_there)
    }

    fn is_done_at_once(&mut self, work: Time, running: Running) -> bool {
        if work > Time::ZERO {
            self.work_for(work, running);
        }
        work == Time::ZERO
    }

    fn work_for(&mut self, time: Time, running: Running) {
        self.rank.tasks.entry(running.key, || running);
        self.host.set_timer(time, self.tag_for(self.rank.number, running.key));
    }

    /// Returns the sequence numbers of its packets.
    fn send(&mut self, to: u32, size: Bytes, tag: u32) -> Result<Range<u32>, Impossible> {
        let is_addressed = self.program.addressee(News::Message(tag)).is_some();
        let (endpoint, tag) = (self.members.at(to), if is_addressed { tag } else { self.tag_for(to, tag) });
        if self.is_local(endpoint) {
            self.host.set_timer(self.costs.between_ranks(size), LOCAL | tag);
            return Ok(0..0);
        }
        self.host.send(endpoint, size.max(Bytes(1)), tag)
    }

    /// Whether what goes there does without the network.
    fn is_local(&self, endpoint: EndpointId) -> bool {
        self.members.slots().are_several() && endpoint == self.host.me()
    }

    fn tag_for(&self, rank: u32, tag: u32) -> u32 {
        self.members.slots().join(tag, self.members.slot_of(rank))
    }

    fn finish(&mut self, Running { id, task, since, ring, .. }: Running) {
        let now = self.host.now();
        if ring.is_some()
            && let Some(open @ 2..) = self.rank.open_rings.remove(id)
        {
            self.rank.open_rings.entry(id, || open - 1);
            return;
        }
        self.rank.unfinished -= 1;
        self.rank.account.add(&task, self.program.largest_vector(&task), since, now);
        if self.is_shown
            && since < now
            && let Some(activity) = self.program.activity(&self.rank.progress, id, &task)
        {
            self.host.record_activity(self.rank.number, activity, since);
        }
        self.program.finish(self.rank.number, &mut self.rank.progress, id);
    }
}
