//! Continuous batching: between two passes, finished requests leave a batch and waiting ones join it.
//!
//! An instance's first rank, its *leader*, decides that and measures the tokens. It tells the other ranks by
//! [notices](Notice), which take no bandwidth.
//!
//! A request has [room](super::caches) at an instance before its cache is made there or sent there, and until it has left.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Impossible, Portable, Time};

use super::caches::Caches;
use super::instances::Role;
use super::passes::{Batch, CACHE_TAGS, Member, Passes, State};
use crate::containers::portable_map::PortableMap;
use crate::traffic::host::Host;
use crate::traffic::job::rank::TIMER_TAGS;
use crate::traffic::job::transformer::grid::Kind::Expert;
use crate::traffic::members::Members;

/// The numbers of the tally's distributions.
pub const FIRST_TOKEN: u8 = 0;
pub const LATER_TOKEN: u8 = 1;

/// A timer that is not for a task. Those from one rank to another keep their order.
#[derive(Clone, Copy)]
pub enum Notice {
    /// For a leader: this request has arrived, or one rank has got its part of this request's cache.
    Arrived(u32),
    Cached(u32),
    /// From a leader: this request joins its batch, or this batch has its next pass.
    Joins(u32),
    Goes(u32),
    /// For a decoding leader, where memory is limited: this request's prompt is being read, and its cache will need room.
    Asks(u32),
    /// From that leader: this request's cache has room, or all of it has come.
    HasRoom(u32),
    Moved(u32),
}

impl Notice {
    pub fn tag(self) -> u32 {
        let (kind, number) = match self {
            Self::Arrived(request) => (0, request),
            Self::Cached(request) => (1, request),
            Self::Joins(request) => (2, request),
            Self::Goes(batch) => (3, batch),
            Self::Asks(request) => (4, request),
            Self::HasRoom(request) => (5, request),
            Self::Moved(request) => (6, request),
        };
        TIMER_TAGS + 7 * number + kind
    }

    pub fn from_tag(tag: u32) -> Option<Self> {
        let code = tag.checked_sub(TIMER_TAGS)?;
        let kinds =
            [Self::Arrived, Self::Cached, Self::Joins, Self::Goes, Self::Asks, Self::HasRoom, Self::Moved];
        Some(kinds[code as usize % 7](code / 7))
    }
}

/// The most that a batch may have.
#[derive(Clone, Copy)]
pub struct Limits {
    pub requests: u64,
    /// Of prompts, in one pass. One longer prompt goes by itself.
    pub tokens: u64,
}

/// The requests that a rank knows of, outside its batches.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Queues {
    by_batch: Vec<Queue>,
    /// By request: how many parts of its cache have come, until all have.
    parts: PortableMap<u32, u32>,
    /// At a leader, by owner.
    caches: Vec<Caches>,
    /// At a leader: the requests that it has answered in full, and when it did so last.
    pub answered: u64,
    pub latest: Time,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Queue {
    waiting: VecDeque<Member>,
    /// For each pass that the leader has begun and this rank has not: how many of those join it.
    passes: VecDeque<u32>,
}

impl Queues {
    pub fn new(batches: usize) -> Self {
        Self { by_batch: (0..batches).map(|_| Queue::default()).collect(), ..Self::default() }
    }
}

/// One rank, in one event.
pub struct Scheduler<'a> {
    pub passes: &'a Passes,
    pub members: &'a Members,
    pub limits: Limits,
    pub rank: u32,
    pub queues: &'a mut Queues,
    pub host: &'a mut dyn Host,
}

impl Scheduler<'_> {
    fn is_leader(&self) -> bool {
        self.rank.is_multiple_of(self.passes.instances.grid.ranks)
    }

    fn role(&self) -> Role {
        self.passes.instances.role(self.rank)
    }

    pub fn start(&mut self) {
        if self.is_leader() && self.role() != Role::Decode {
            self.expect(self.rank / self.passes.instances.grid.ranks);
        }
    }

    fn expect(&mut self, request: u32) {
        if let Some(next) = self.passes.requests.get(request as usize) {
            self.host.set_timer(next.arrival - self.host.now(), Notice::Arrived(request).tag());
        }
    }

    pub fn hear(&mut self, notice: Notice, batches: &mut [Batch]) -> Result<(), Impossible> {
        let instances = &self.passes.instances;
        match notice {
            Notice::Arrived(request) => {
                self.ask(request);
                self.expect(request + instances.prefills);
            }
            Notice::Cached(request) if self.is_leader() => {
                let parts = self.queues.parts.remove(request).unwrap_or(0) + 1;
                if parts < instances.grid.ranks / instances.grid.degree(Expert) {
                    self.queues.parts.entry(request, || parts);
                    return Ok(());
                }
                self.tell_of_room(Role::Prefill, request, Notice::Moved);
                let mut member = self.member(request);
                if self.add_token(&mut member) {
                    self.enqueue(member);
                }
            }
            Notice::Cached(request) => {
                self.host.tell(self.members.at(instances.seat(request, Role::Decode).leader), notice.tag())
            }
            Notice::Joins(request) => {
                self.enqueue(Member { made: (self.role() == Role::Decode).into(), ..self.member(request) })
            }
            Notice::Goes(batch) => {
                let Queue { waiting, passes } = &mut self.queues.by_batch[batch as usize];
                passes.push_back(waiting.len() as u32 - passes.iter().sum::<u32>());
            }
            Notice::Asks(request) => self.ask(request),
            Notice::HasRoom(request) => {
                let batch = &mut batches[instances.seat(request, Role::Prefill).batch as usize];
                if let Some((to, size)) = self.passes.cache_to_send(self.rank, request, batch) {
                    self.host.send(self.members.at(to), size.max(Bytes(1)), CACHE_TAGS + request)?;
                }
            }
            Notice::Moved(request) => self.free(request),
        }
        Ok(())
    }

    fn member(&self, request: u32) -> Member {
        Member { request, made: 0, since: self.passes.requests[request as usize].arrival }
    }

    /// Tells the leader that has a request in a role, if memory is limited.
    fn tell_of_room(&mut self, role: Role, request: u32, notice: fn(u32) -> Notice) {
        if self.passes.room.is_some() {
            let leader = self.passes.instances.seat(request, role).leader;
            self.host.tell(self.members.at(leader), notice(request).tag());
        }
    }

    /// The account that has a request's cache, and the tokens that this takes there.
    fn account(&mut self, request: u32) -> (&mut Caches, u64) {
        let (instances, role) = (&self.passes.instances, self.role());
        self.queues.caches.resize_with(instances.grid.degree(Expert) as usize, Caches::default);
        let tokens = self.passes.requests[request as usize].cached(role != Role::Prefill);
        (&mut self.queues.caches[instances.seat(request, role).owner as usize], tokens)
    }

    fn ask(&mut self, request: u32) {
        let (caches, tokens) = self.account(request);
        caches.ask(request, tokens);
        self.admit_beside(request);
    }

    fn free(&mut self, request: u32) {
        if self.passes.room.is_some() {
            let (caches, tokens) = self.account(request);
            caches.free(tokens);
            self.admit_beside(request);
        }
    }

    /// Lets in all that have room in the same account as a request.
    fn admit_beside(&mut self, other: u32) {
        let (instances, room) = (&self.passes.instances, self.passes.room.unwrap_or(u64::MAX));
        while let Some(request) = self.account(other).0.admit(room) {
            if self.role() != Role::Decode {
                self.enqueue(self.member(request));
                continue;
            }
            let first = instances.seat(request, Role::Prefill).leader;
            for rank in first..first + instances.grid.ranks {
                if instances.cache_receiver(rank, request).is_some() {
                    self.host.tell(self.members.at(rank), Notice::HasRoom(request).tag());
                }
            }
        }
    }

    fn enqueue(&mut self, member: Member) {
        let batch = self.passes.instances.seat(member.request, self.role()).batch;
        self.queues.by_batch[batch as usize].waiting.push_back(member);
    }

    /// Gives a request its next token, and says whether it wants more.
    fn add_token(&mut self, member: &mut Member) -> bool {
        let (request, now) = (self.passes.requests[member.request as usize], self.host.now());
        member.made += 1;
        if self.is_leader() {
            let figure = if member.made == 1 { FIRST_TOKEN } else { LATER_TOKEN };
            self.host.record_wait(figure, std::mem::replace(&mut member.since, now));
            self.queues.latest = now;
            if member.made == request.output {
                self.queues.answered += 1;
                self.free(member.request);
            }
        }
        member.made < request.output
    }

    /// Winds up the passes that have ended and begins those that are due. It says whether it began any.
    pub fn turn_over(&mut self, batches: &mut [Batch]) -> bool {
        let mut has_begun = false;
        // One batch may leave room for another's requests, so all wind up first.
        for batch in batches.iter_mut().filter(|batch| batch.state == State::Ended) {
            batch.members.retain_mut(|member| self.role() != Role::Prefill && self.add_token(member));
            batch.state = State::Idle;
        }
        for (number, batch) in batches.iter_mut().enumerate().filter(|it| it.1.state == State::Idle) {
            let joining = match self.is_leader() {
                true => self.decide(number, batch),
                false => self.queues.by_batch[number].passes.pop_front(),
            };
            if let Some(joining) = joining {
                batch.members.extend(self.queues.by_batch[number].waiting.drain(..joining as usize));
                self.passes.begin_pass(self.rank, batch);
                has_begun = true;
            }
        }
        has_begun
    }

    /// How many requests join an idle batch, if it is to have a pass. They are taken in the order in which they came.
    fn decide(&mut self, number: usize, batch: &Batch) -> Option<u32> {
        let (mut notices, mut tokens) = (Vec::new(), 0);
        let room = self.limits.requests as usize - batch.members.len();
        let waiting = &self.queues.by_batch[number].waiting;
        for &Member { request, made, .. } in waiting.iter().take(room) {
            tokens += if made == 0 { self.passes.requests[request as usize].prompt.into() } else { 0 };
            if tokens > self.limits.tokens && !notices.is_empty() {
                break;
            }
            notices.push(Notice::Joins(request));
        }
        let joining = Some(notices.len() as u32).filter(|&count| count > 0 || !batch.members.is_empty())?;
        for &notice in &notices {
            if let (Notice::Joins(request), Role::Prefill) = (notice, self.role()) {
                self.tell_of_room(Role::Decode, request, Notice::Asks);
            }
        }
        notices.push(Notice::Goes(number as u32));
        for other in self.rank + 1..self.rank + self.passes.instances.grid.ranks {
            notices.iter().for_each(|notice| self.host.tell(self.members.at(other), notice.tag()));
        }
        Some(joining)
    }
}
