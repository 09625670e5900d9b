//! Which of a rank's operations goes next: what waits for which, who has a cpu or a nic, and which receive takes a message.
//!
//! It remembers only the operations that are under way: nothing of those that have finished, nor of those
//! that have had no input. So its state does not grow with the trace's length.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Bytes, Portable, Time};

use super::matching::{Matching, Posted};
use super::operation::{Action, Milestone, OpId};
use super::remains::{Unsettled, note, note_end};
use super::replay::{Notice, Replay};
use super::resources::{Needs, Precedence, Resource, Resources, Ticket};
use super::schedule::Schedule;
use super::starts::Starts;
pub use crate::containers::capacity::ReleaseSpare;
use crate::traffic::host::Host;
use crate::traffic::job::{News, Task};
use crate::traffic::tally::Tally;

/// A task with which an operation finishes has that one's number. This is the wait for the next root's time.
const DUE: u32 = 1 << OpId::BITS;
/// The wait until what an operation needs may be free.
const FREE: u32 = DUE + 1;
/// The wait for all else that is due at this moment, after which the computations that became ready in it may start.
const SETTLED: u32 = DUE + 2;
/// Nothing follows from the end of such a task.
const UNHEEDED: u32 = DUE + 3;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Progress {
    /// How many of its roots it has started.
    roots: u32,
    /// How many of all its operations, besides triggers.
    started: u32,
    /// How many inputs each operation has had, if some but not all.
    inputs: BTreeMap<OpId, u32>,
    resources: Resources,
    /// When the next wait for one of those ends.
    wake_at: Option<Time>,
    /// The computations that wait for their moment to be [`SETTLED`].
    settling: BTreeSet<(Ticket, Needs)>,
    matching: Matching,
    /// When an operation last finished here, or a message arrived.
    latest: Time,
    turn: Turn,
}

/// What has yet to follow from the latest event. Its lists are empty between events.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Turn {
    now: Time,
    /// Of the rank's endpoint.
    bandwidth: Bandwidth,
    /// Whether no other event of this moment is waited for. Computations go last, so that the order of events does not
    /// decide what they hold up.
    is_settled: bool,
    ready: VecDeque<OpId>,
    /// The waiting operations that may be able to start.
    candidates: BTreeSet<(Ticket, Needs)>,
    starts: Starts,
    tasks: VecDeque<(u32, Task)>,
}

impl Progress {
    pub fn begin_turn(&mut self, host: &dyn Host) {
        let turn = &mut self.turn;
        (turn.now, turn.bandwidth, turn.is_settled) = (host.now(), host.bandwidth(), false);
        turn.candidates = self.resources.release(turn.now);
        if host.must_let_time_pass() {
            self.settle();
        }
    }

    fn settle(&mut self) {
        self.turn.is_settled = true;
        self.turn.candidates.append(&mut self.settling);
    }

    /// Adds what it still waits for when nothing more can happen.
    pub fn leave(&self, tally: &mut Tally) {
        note_end(tally, self.latest, self.started);
        note(tally, Unsettled::Waiting, self.matching.posted.values().map(|&(receive, _)| receive));
        note(tally, Unsettled::Unreceived, self.matching.unexpected.values().copied());
        note(tally, Unsettled::HeldBack, self.matching.early.iter().copied());
    }
}

pub struct Order<'a> {
    replay: &'a Replay,
    schedule: &'a Schedule,
    rank: u32,
    progress: &'a mut Progress,
    now: Time,
}

impl<'a> Order<'a> {
    pub fn new(replay: &'a Replay, rank: u32, progress: &'a mut Progress) -> Self {
        Self { replay, schedule: &replay.schedule, rank, now: progress.turn.now, progress }
    }

    pub fn next_task(&mut self) -> Option<(u32, Task)> {
        while self.progress.turn.tasks.is_empty() {
            let turn = &mut self.progress.turn;
            if let Some(op) = turn.ready.pop_front() {
                self.request(op);
            } else if let Some((ticket, needs)) = turn.candidates.pop_first() {
                self.serve(ticket, needs);
            } else {
                turn.starts = Starts::default();
                turn.ready.release_spare();
                turn.tasks.release_spare();
                self.set_wake();
                break;
            }
        }
        self.progress.turn.tasks.pop_front()
    }

    pub fn finish(&mut self, task: u32) {
        match task {
            DUE => self.start_roots(),
            FREE => _ = self.progress.wake_at.take_if(|at| *at <= self.now),
            SETTLED => self.progress.settle(),
            UNHEEDED => {}
            op => self.reach(OpId(op), Milestone::Finished),
        }
    }

    pub fn hear(&mut self, news: News) {
        match news {
            News::Begun => self.start_roots(),
            News::Message(op) => self.on_message(OpId(op)),
            News::Notice(number) => match Notice::of(number) {
                (Notice::Taken, op) => self.reach(op, Milestone::Finished),
                (Notice::Input, send) if self.schedule.is_send(send) => self.on_message(send),
                (Notice::Input, op) => self.give_input(op),
                (Notice::Sent, send) => {
                    for (send, receive) in self.progress.matching.expect(send, self.schedule) {
                        self.pair(send, receive);
                    }
                }
            },
        }
    }

    fn hand_out(&mut self, number: u32, task: Task) {
        self.progress.turn.tasks.push_back((number, task));
    }

    fn notify(&mut self, notice: Notice, op: OpId) {
        let to = self.replay.rank_for(notice, op);
        self.hand_out(
            UNHEEDED,
            Task::Notify { to, notice: notice.number(op), ahead: matches!(notice, Notice::Sent) },
        );
    }

    /// The time of the next root has come, and so of all that have the same.
    fn start_roots(&mut self) {
        let mut first = None;
        while let Some((op, due)) = self.schedule.root(self.rank, self.progress.roots) {
            let wait = due - *first.get_or_insert(due);
            if wait > Time::ZERO {
                return self.hand_out(DUE, Task::Wait(wait));
            }
            self.progress.roots += 1;
            self.progress.turn.ready.push_back(op);
        }
    }

    fn on_message(&mut self, op: OpId) {
        self.reach(op, Milestone::Arrived);
        if self.schedule.is_send(op) {
            for (send, receive) in self.progress.matching.arrive(op, self.schedule) {
                self.pair(send, receive);
            }
        } else if self.schedule.is_awaited(op) && !self.replay.acknowledges(self.rank, self.schedule.rank(op))
        {
            self.notify(Notice::Taken, op);
        }
    }

    fn reach(&mut self, op: OpId, milestone: Milestone) {
        self.progress.latest = self.now;
        for waiter in self.schedule.waiters(op, milestone) {
            self.progress.turn.starts.note_input(waiter, op);
            self.give_input(waiter);
        }
    }

    fn give_input(&mut self, op: OpId) {
        if !self.schedule.belongs_to(op, self.rank) {
            return self.notify(Notice::Input, op);
        }
        let nth = self.progress.inputs.remove(&op).unwrap_or(0) + 1;
        if nth < self.schedule.inputs(op) {
            self.progress.inputs.insert(op, nth);
        }
        match self.schedule.released_by(op, nth) {
            Some(other) if other != op => self.give_input(other),
            Some(_) => self.progress.turn.ready.push_back(op),
            None => {}
        }
    }

    /// Starts an operation that is ready, or puts it in its line.
    fn request(&mut self, op: OpId) {
        let action = self.schedule.action(op);
        let (cpu, port, precedence) = match action {
            Action::Send { cpu, nic, to, size, .. } => {
                let scale_up = Resource::ScaleUp((u32::from(nic) % self.replay.nics) as u16);
                let port = self.time_within_server(to, nic, size).map_or(Resource::Nic(nic), |_| scale_up);
                (cpu, Some(port), Precedence::Communication)
            }
            Action::Receive { cpu, .. } => (cpu, None, Precedence::Communication),
            Action::Compute { cpu, time: Time::ZERO } => (cpu, None, Precedence::EmptyComputation),
            Action::Compute { cpu, .. } => (cpu, None, Precedence::Computation),
            _ => return self.start(op, action),
        };
        let (needs, now, Progress { resources, turn, .. }) =
            (Needs { cpu, port }, self.now, &mut *self.progress);
        if precedence == Precedence::Communication
            && !resources.has_waiting()
            && resources.obstacle(needs, now).is_none()
        {
            return self.grant(op, action, needs);
        }
        if precedence != Precedence::Computation
            && port.is_none_or(|port| resources.is_free(port, now))
            && turn.starts.lets_pass(op, cpu)
        {
            return self.grant(op, action, needs);
        }
        turn.candidates.insert((resources.join(op, needs, now, precedence), needs));
    }

    /// Gives a waiting operation its turn, and then the next that its resources have blocked.
    fn serve(&mut self, ticket: Ticket, needs: Needs) {
        let (now, Progress { resources, settling, turn, .. }) = (self.now, &mut *self.progress);
        if let Some((_, op)) = resources.head(needs).filter(|&(first, _)| first == ticket) {
            let is_fresh = ticket.precedence == Precedence::Computation && ticket.ready_at == now;
            if let Some(obstacle) = resources.obstacle(needs, now) {
                resources.block(obstacle, ticket, needs);
            } else if is_fresh && !turn.is_settled {
                turn.tasks.extend(settling.is_empty().then_some((SETTLED, Task::Wait(Time::ZERO))));
                settling.insert((ticket, needs));
            } else {
                if is_fresh {
                    turn.starts.note_computation(op, needs.cpu);
                }
                turn.candidates.extend(resources.advance(needs).map(|next| (next, needs)));
                self.grant(op, self.schedule.action(op), needs);
            }
        }
        let Progress { resources, turn, .. } = &mut *self.progress;
        turn.candidates.extend(needs.resources().filter_map(|resource| resources.unblock(resource, now)));
    }

    /// Arranges to be woken when the next resource that blocks an operation comes free.
    fn set_wake(&mut self) {
        let Progress { resources, wake_at, .. } = &mut *self.progress;
        if let Some(next) = resources.next_release().filter(|&next| wake_at.is_none_or(|at| next < at)) {
            *wake_at = Some(next);
            self.hand_out(FREE, Task::Wait(next - self.now));
        }
    }

    fn time_within_server(&self, to: u32, nic: u16, size: Bytes) -> Option<Time> {
        let [from, to] = [self.rank, to].map(|rank| self.replay.place_of(rank, nic));
        self.replay.time_within_server(from, to, size)
    }

    fn grant(&mut self, op: OpId, action: Action, needs: Needs) {
        let held_for = match action {
            Action::Send { to, size, nic, .. } => {
                let in_server = self.time_within_server(to, nic, size);
                in_server.unwrap_or_else(|| self.replay.wire_time(size, self.progress.turn.bandwidth))
            }
            Action::Compute { time, .. } => time,
            _ => return self.start(op, action),
        };
        self.progress.resources.hold(needs.port.unwrap_or(Resource::Cpu(needs.cpu)), self.now + held_for);
        self.start(op, action)
    }

    fn start(&mut self, op @ OpId(tag): OpId, action: Action) {
        self.progress.started += u32::from(!action.is_trigger());
        self.reach(op, Milestone::Started);
        match action {
            Action::Flow { to, size, .. } => {
                match self.schedule.is_awaited(op) && self.replay.acknowledges(self.rank, to) {
                    true => self.hand_out(op.0, Task::Transfer { to, size, tag }),
                    false => self.hand_out(UNHEEDED, Task::Send { to, size, tag }),
                }
            }
            Action::Send { to, size, eager, nic, .. } => {
                self.notify(Notice::Sent, op);
                let task = match self.replay.place_of(self.rank, nic) {
                    own if own == self.rank => Task::Send { to, size, tag },
                    further => Task::Notify { to: further, notice: Notice::Sent.number(op), ahead: false },
                };
                self.hand_out(if eager { op.0 } else { UNHEEDED }, task);
            }
            Action::Receive { selector, .. } => {
                if let Some(send) = self.progress.matching.post((op, self.now), selector, self.schedule) {
                    self.pair(send, (op, self.now));
                }
            }
            Action::Compute { time, .. } if time > Time::ZERO => {
                self.hand_out(op.0, Task::ComputeAtOnce(time))
            }
            Action::Compute { .. } | Action::Barrier { .. } | Action::Multishot => {
                self.reach(op, Milestone::Finished)
            }
        }
    }

    fn pair(&mut self, send: OpId, (receive, since): Posted) {
        self.hand_out(UNHEEDED, Task::Received { since });
        self.reach(receive, Milestone::Finished);
        if self.schedule.is_rendezvous(send) {
            self.notify(Notice::Taken, send);
        }
    }
}
