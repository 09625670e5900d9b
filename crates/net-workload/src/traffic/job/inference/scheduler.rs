//! Continuous batching: between two passes, finished requests leave a batch and waiting ones join it.
//!
//! An instance's first rank, its *leader*, decides that and measures the tokens. It tells the other ranks by
//! [notices](Notice), which take no bandwidth.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::instances::Role;
use super::passes::{Batch, Member, Passes, State};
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
}

impl Notice {
    pub fn tag(self) -> u32 {
        TIMER_TAGS
            + match self {
                Self::Arrived(request) => 4 * request,
                Self::Cached(request) => 4 * request + 1,
                Self::Joins(request) => 4 * request + 2,
                Self::Goes(batch) => 4 * batch + 3,
            }
    }

    pub fn from_tag(tag: u32) -> Option<Self> {
        let code = tag.checked_sub(TIMER_TAGS)?;
        Some([Self::Arrived, Self::Cached, Self::Joins, Self::Goes][code as usize % 4](code / 4))
    }
}

/// The most that a batch may have.
#[derive(Clone, Copy)]
pub struct Limits {
    pub requests: u64,
    /// Of prompts, in one pass. One longer prompt goes by itself.
    pub tokens: u64,
    /// Of the caches of one owner's requests, once those are whole. One that is larger goes by itself too.
    pub cached: u64,
}

/// The requests that a rank knows of, outside its batches.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Queues {
    by_batch: Vec<Queue>,
    /// By request: how many parts of its cache have come, until all have.
    parts: PortableMap<u32, u32>,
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

    pub fn hear(&mut self, notice: Notice) {
        let instances = &self.passes.instances;
        let new =
            |request: u32| Member { request, made: 0, since: self.passes.requests[request as usize].arrival };
        match notice {
            Notice::Arrived(request) => {
                self.enqueue(new(request));
                self.expect(request + instances.prefills);
            }
            Notice::Cached(request) if self.is_leader() => {
                let (mut member, parts) = (new(request), self.queues.parts.remove(request).unwrap_or(0) + 1);
                if parts < instances.grid.ranks / instances.grid.degree(Expert) {
                    self.queues.parts.entry(request, || parts);
                } else if self.add_token(&mut member) {
                    self.enqueue(member);
                }
            }
            Notice::Cached(request) => {
                self.host.tell(self.members.at(instances.seat(request, Role::Decode).leader), notice.tag())
            }
            Notice::Joins(request) => {
                self.enqueue(Member { made: (self.role() == Role::Decode).into(), ..new(request) })
            }
            Notice::Goes(batch) => {
                let Queue { waiting, passes } = &mut self.queues.by_batch[batch as usize];
                passes.push_back(waiting.len() as u32 - passes.iter().sum::<u32>());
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
            self.queues.answered += u64::from(member.made == request.output);
            self.queues.latest = now;
        }
        member.made < request.output
    }

    /// Winds up the passes that have ended and begins those that are due. It says whether it began any.
    pub fn turn_over(&mut self, batches: &mut [Batch]) -> bool {
        let mut has_begun = false;
        for (number, batch) in batches.iter_mut().enumerate() {
            if batch.state == State::Ended {
                batch.members.retain_mut(|member| self.role() != Role::Prefill && self.add_token(member));
                batch.state = State::Idle;
            }
            if batch.state != State::Idle {
                continue;
            }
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
        let (instances, role) = (&self.passes.instances, self.role());
        let mut caches = vec![0; instances.grid.degree(Expert) as usize];
        let mut has_room_for = |request: u32| {
            let own = &mut caches[instances.seat(request, role).owner as usize];
            let before = *own;
            *own += self.passes.requests[request as usize].cached(role != Role::Prefill);
            before == 0 || *own <= self.limits.cached
        };
        batch
            .members
            .iter()
            .filter(|_| !waiting.is_empty())
            .for_each(|member| _ = has_room_for(member.request));
        for &Member { request, made, .. } in waiting.iter().take(room) {
            tokens += if made == 0 { self.passes.requests[request as usize].prompt.into() } else { 0 };
            if tokens > self.limits.tokens && !notices.is_empty() || !has_room_for(request) {
                break;
            }
            notices.push(Notice::Joins(request));
        }
        let joining = Some(notices.len() as u32).filter(|&count| count > 0 || !batch.members.is_empty())?;
        notices.push(Notice::Goes(number as u32));
        for other in self.rank + 1..self.rank + self.passes.instances.grid.ranks {
            notices.iter().for_each(|notice| self.host.tell(self.members.at(other), notice.tag()));
        }
        Some(joining)
    }
}
