//! Shares out each round's tasks among a host's workers, by work stealing.
//!
//! In a *round*, every task is run exactly once. A worker first claims the tasks in its own queue, and may
//! then steal from the others'. The round ends when the last task is finished, whether or not every worker
//! took part, so a worker that is asleep or has lost its core holds nobody up. Whoever finishes the last
//! task *closes* the round: it alone may change the control data, and it opens the next round.
//!
//! There are two exceptions. In a *full* round nothing is stolen, and it waits for every worker. A *solo* round
//! is never announced, and the worker that opens it does all of it.
//!
//! Nothing here takes a lock or makes a system call, so it works between processes that share memory.
//! These rules make the unsynchronised accesses sound:
//!
//! | data | written by | read by |
//! | --- | --- | --- |
//! | a task | whoever claimed it in this round | the same, and the closer |
//! | the control data, and the order of the queues | the closer | whoever has unfinished work in this round |
//! | a worker's output of round `r` | that worker, in round `r` | the closer of `r`, and whoever works in `r + 1` |
#![allow(unsafe_code)]

use std::cmp::Reverse;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use crossbeam_utils::CachePadded;
use sync::{AtomicBool, AtomicU64, UnsafeCell};
use warpsim_model::prefetch_one;

/// The state that a host's workers share.
pub(crate) struct Scheduler<Control, Task, Output> {
    /// Twice the number of the open round, plus one if it is a full round.
    open: CachePadded<AtomicU64>,
    /// How many of its tasks are finished. In a full round, each worker counts as one more.
    finished: CachePadded<AtomicU64>,
    control: CachePadded<UnsafeCell<Control>>,
    tasks: Box<[CachePadded<UnsafeCell<Task>>]>,
    workers: Box<[WorkerSlot<Output>]>,
}

// SAFETY: the rules above give each writer exclusive access, and order it against all readers.
unsafe impl<C: Send + Sync, T: Send, O: Send + Sync> Sync for Scheduler<C, T, O> {}

struct WorkerSlot<Output> {
    has_joined: AtomicBool,
    /// The tasks that it runs unless they are stolen, in the order in which they are claimed.
    queue: UnsafeCell<Vec<usize>>,
    queue_length: u64,
    /// How many claims were ever made on the queue. Each round adds the queue's length.
    claims: CachePadded<AtomicU64>,
    /// Its outputs of the last even and the last odd round that it worked in.
    outputs: [CachePadded<OutputCell<Output>>; 2],
}

/// An output, with the number of the round that it is of.
type OutputCell<Output> = UnsafeCell<(Option<u64>, Output)>;

impl<Control, Task, Output: Default> Scheduler<Control, Task, Output> {
    /// Opens the first round, which is a full one. Each task comes with the worker that is to queue it.
    pub fn new(control: Control, workers: usize, tasks: Vec<(usize, Task)>) -> Self {
        assert!(!tasks.is_empty(), "a round with no tasks would never close");
        let mut queues = vec![Vec::new(); workers];
        tasks.iter().enumerate().for_each(|(task, &(worker, _))| queues[worker].push(task));
        let slot = |queue: Vec<usize>| WorkerSlot {
            has_joined: AtomicBool::new(false),
            queue_length: queue.len() as u64,
            queue: UnsafeCell::new(queue),
            claims: AtomicU64::new(0).into(),
            outputs: [(); 2].map(|()| UnsafeCell::new((None, Output::default())).into()),
        };
        Self {
            open: AtomicU64::new(Round::FIRST.0).into(),
            finished: AtomicU64::new(0).into(),
            control: UnsafeCell::new(control).into(),
            tasks: tasks.into_iter().map(|(_, task)| UnsafeCell::new(task).into()).collect(),
            workers: queues.into_iter().map(slot).collect(),
        }
    }
}

impl<Control, Task, Output> Scheduler<Control, Task, Output> {
    /// The handle of worker `me`. There is only one.
    pub fn join(&self, me: usize) -> Participant<'_, Control, Task, Output> {
        assert!(!self.workers[me].has_joined.swap(true, Relaxed), "worker {me} joined twice");
        Participant {
            scheduler: self,
            me,
            round: Round::NONE,
            exhausted: 0,
            is_solo: false,
            state: State::Idle,
        }
    }

    fn open_round(&self) -> Round {
        Round(self.open.load(Acquire))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Round(u64);

impl Round {
    /// Rounds are numbered from 1.
    const NONE: Self = Self(0);
    const FIRST: Self = Self(3);

    fn number(self) -> u64 {
        self.0 >> 1
    }

    fn is_full(self) -> bool {
        self.0 & 1 == 1
    }

    fn parity(self) -> usize {
        (self.number() % 2) as usize
    }
}

/// Who is to work in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    /// Only the worker that opens it, because sharing so little work would take longer than doing it.
    Solo,
    /// Any workers, and the more the better.
    Many,
    /// Every worker.
    Everyone,
}

/// One worker's part in the rounds.
pub(crate) struct Participant<'s, Control, Task, Output> {
    scheduler: &'s Scheduler<Control, Task, Output>,
    me: usize,
    /// The last round that it saw open.
    round: Round,
    /// How many queues it has found empty in that round, counting from its own.
    exhausted: usize,
    /// Whether it has that round to itself.
    is_solo: bool,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Idle,
    /// It has claimed so much that it has not yet counted as finished, so the round can't close.
    Working {
        claimed: u64,
        task: Option<usize>,
    },
    Closing,
}

/// What a worker may touch while it has unfinished work in a round.
pub(crate) struct Access<'a, Control, Task, Output> {
    pub control: &'a Control,
    /// The task that it claimed last, if the last attempt succeeded.
    pub task: Option<&'a mut Task>,
    pub output: &'a mut Output,
    /// All workers' outputs of the round before.
    pub previous: Outputs<'a, Output>,
}

/// All workers' outputs of one round.
pub(crate) struct Outputs<'a, Output> {
    workers: &'a [WorkerSlot<Output>],
    round: Round,
}

impl<'a, Output> Outputs<'a, Output> {
    /// The output of `worker`, if it worked in that round.
    #[inline]
    pub fn get(&self, worker: usize) -> Option<&'a Output> {
        let (round, output) = self.cell(worker);
        (*round == Some(self.round.number())).then_some(output)
    }

    /// The same for a worker that is known to have worked in it. Not checking saves a cache miss.
    #[inline]
    pub fn of(&self, worker: usize) -> &'a Output {
        debug_assert!(self.get(worker).is_some());
        &self.cell(worker).1
    }

    /// Asks for all of them at once, from the caches of the workers that wrote them.
    #[inline]
    pub fn prefetch(&self) {
        (0..self.workers.len()).for_each(|worker| prefetch_one(self.cell(worker)));
    }

    #[inline]
    fn cell(&self, worker: usize) -> &'a (Option<u64>, Output) {
        // SAFETY: that round has closed, and its outputs are next written two rounds later. `self` borrows
        // from a participant that keeps the round in between from closing, or from being opened.
        unsafe { self.workers[worker].outputs[self.round.parity()].get() }
    }

    /// Those that there are, each with its worker.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &'a Output)> {
        (0..self.workers.len()).filter_map(|worker| Some((worker, self.get(worker)?)))
    }
}

/// An output is used again two rounds later, with the memory that it has.
pub(crate) trait Reset {
    fn reset(&mut self);
}

impl<Control, Task, Output: Reset> Participant<'_, Control, Task, Output> {
    /// Claims another task, from its own queue or, if it `may_steal`, from any. Returns false if there is none.
    pub fn claim(&mut self, may_steal: bool) -> bool {
        assert!(self.state != State::Closing, "a worker claimed a task between rounds");
        if self.state == State::Idle && self.is_new_round() {
            (self.round, self.exhausted) = (self.scheduler.open_round(), 0);
            if self.round.is_full() {
                self.begin_work(1);
            }
        }
        let workers = self.scheduler.workers.len();
        let queues = if (may_steal || self.is_solo) && !self.round.is_full() { workers } else { 1 };
        let mut task = None;
        while task.is_none() && self.exhausted < queues {
            task = self.claim_from((self.me + self.exhausted) % workers);
            self.exhausted += usize::from(task.is_none());
        }
        if task.is_some() && self.state == State::Idle {
            self.begin_work(0);
        }
        if let State::Working { claimed, .. } = self.state {
            self.state = State::Working { claimed: claimed + u64::from(task.is_some()), task };
        }
        task.is_some()
    }

    fn claim_from(&self, worker: usize) -> Option<usize> {
        let WorkerSlot { queue, queue_length, claims, .. } = &self.scheduler.workers[worker];
        // If `self.round` has closed meanwhile, all its claims were made, and this one fails.
        let first = (self.round.number() - 1) * queue_length;
        let next = |claim| (claim < first + queue_length).then_some(claim + 1);
        let claim = claims.fetch_update(Relaxed, Relaxed, next).ok()?;
        // SAFETY: the claim keeps the round from closing, and only a closer writes to a queue.
        Some(unsafe { queue.get() }[(claim - first) as usize])
    }

    fn begin_work(&mut self, claimed: u64) {
        self.state = State::Working { claimed, task: None };
        // SAFETY: the round can't close before this worker finishes, and the last round in which others
        // could read this output has closed.
        let (round, output) = unsafe { self.own_output().get_mut() };
        if round.replace(self.round.number()) != Some(self.round.number()) {
            output.reset();
        }
    }

    fn own_output(&self) -> &OutputCell<Output> {
        &self.scheduler.workers[self.me].outputs[self.round.parity()]
    }

    /// What it may touch, if it has unfinished work.
    #[inline]
    pub fn access(&mut self) -> Option<Access<'_, Control, Task, Output>> {
        let State::Working { task, .. } = self.state else { return None };
        let Scheduler { control, tasks, workers, .. } = self.scheduler;
        // SAFETY: the round can't close while this borrows `self`, and nobody else has claimed the task.
        Some(unsafe {
            Access {
                control: control.get(),
                task: task.map(|task| tasks[task].get_mut()),
                output: &mut self.own_output().get_mut().1,
                previous: Outputs { workers, round: Round(self.round.0 - 2) },
            }
        })
    }

    /// Counts all that it has claimed as finished. Returns true if that makes it the closer.
    pub fn finish(&mut self) -> bool {
        let State::Working { claimed, .. } = self.state else { return false };
        let Scheduler { finished, tasks, workers, .. } = self.scheduler;
        let all = tasks.len() + if self.round.is_full() { workers.len() } else { 0 };
        let is_last = finished.fetch_add(claimed, AcqRel) + claimed == all as u64;
        self.state = if is_last { State::Closing } else { State::Idle };
        is_last
    }

    /// For the closer: the control data, and the outputs of the round that has ended.
    pub fn closing(&mut self) -> Option<(&mut Control, Outputs<'_, Output>)> {
        let Scheduler { control, workers, .. } = self.scheduler;
        // SAFETY: every task is finished, and none can be claimed until this worker opens the next round.
        let parts = || (unsafe { control.get_mut() }, Outputs { workers, round: self.round });
        (self.state == State::Closing).then(parts)
    }

    /// For the closer: every task.
    pub fn tasks(&mut self) -> impl Iterator<Item = &mut Task> {
        assert!(self.state == State::Closing, "only the closer may touch every task");
        // SAFETY: as in `closing`.
        self.scheduler.tasks.iter().map(|task| unsafe { task.get_mut() })
    }

    /// For the closer: puts the costliest tasks first in each queue, so that the round ends with cheap ones.
    pub fn sort_queues(&mut self, cost: impl Fn(&Task) -> u64) {
        assert!(self.state == State::Closing, "only the closer may sort the queues");
        for worker in &self.scheduler.workers {
            // SAFETY: as in `closing`.
            let (queue, task) =
                (unsafe { worker.queue.get_mut() }, |task: usize| &self.scheduler.tasks[task]);
            // SAFETY: likewise.
            queue.sort_by_key(|&index| Reverse(cost(unsafe { task(index).get() })));
        }
    }

    /// For the closer: opens the next round.
    pub fn open(&mut self, demand: Demand) {
        assert!(self.state == State::Closing, "only the closer may open a round");
        self.state = State::Idle;
        self.scheduler.finished.store(0, Relaxed);
        let next = Round((self.round.number() + 1) << 1 | u64::from(demand == Demand::Everyone));
        if demand == Demand::Solo {
            (self.round, self.exhausted, self.is_solo) = (next, 0, true);
        } else {
            self.is_solo = false;
            self.scheduler.open.store(next.0, Release);
        }
    }

    /// Whether a round has opened that it has not looked at.
    #[inline]
    pub fn is_new_round(&self) -> bool {
        self.scheduler.open_round().number() > self.round.number()
    }

    /// Whether a round has opened that can't close without it.
    pub fn is_needed(&self) -> bool {
        self.is_new_round() && self.scheduler.open_round().is_full()
    }

    /// Whether its last claim was from another worker's queue, in a round that is not a solo one.
    pub fn is_stealing(&self) -> bool {
        self.exhausted > 0 && !self.is_solo
    }

    /// The worker from whose queue it has just claimed a task.
    pub fn owner(&self) -> usize {
        (self.me + self.exhausted) % self.scheduler.workers.len()
    }

    /// Whether it has yet to look into others' queues in the round that it last saw.
    pub fn has_queues_to_try(&self) -> bool {
        self.exhausted < self.scheduler.workers.len() && !self.round.is_full()
    }
}

/// The standard library's primitives, or those of `loom` in this crate's unit tests.
mod sync {
    #[cfg(not(test))]
    pub use std::sync::atomic::{AtomicBool, AtomicU64};

    #[cfg(test)]
    pub use loom::sync::atomic::{AtomicBool, AtomicU64};

    #[cfg(not(test))]
    pub struct UnsafeCell<T>(std::cell::UnsafeCell<T>);
    #[cfg(test)]
    pub struct UnsafeCell<T>(loom::cell::UnsafeCell<T>);

    impl<T> UnsafeCell<T> {
        pub fn new(value: T) -> Self {
            Self(value.into())
        }

        /// # Safety
        /// Nobody may write to the value while the reference lives.
        #[inline]
        pub unsafe fn get(&self) -> &T {
            #[cfg(not(test))]
            let pointer = self.0.get();
            #[cfg(test)]
            let pointer = self.0.with(|pointer| pointer);
            // SAFETY: the caller vouches for it.
            unsafe { &*pointer }
        }

        /// # Safety
        /// Nobody else may read or write the value while the reference lives.
        #[inline]
        #[expect(clippy::mut_from_ref, reason = "that is what the cell is for")]
        pub unsafe fn get_mut(&self) -> &mut T {
            #[cfg(not(test))]
            let pointer = self.0.get();
            #[cfg(test)]
            let pointer = self.0.with_mut(|pointer| pointer);
            // SAFETY: the caller vouches for it.
            unsafe { &mut *pointer }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const TASKS: u64 = 2;
    const ROUNDS: u64 = 5;

    /// How many tasks a worker ran in a round.
    #[derive(Default)]
    struct Count(u64);

    impl Reset for Count {
        fn reset(&mut self) {
            self.0 = 0;
        }
    }

    /// The control data is the round's number, and a task is how often it has run. The first and the last
    /// rounds are full ones.
    fn work(scheduler: &Scheduler<u64, u64, Count>, me: usize) {
        let mut participant = scheduler.join(me);
        loop {
            while participant.claim(true) {
                let Access { control, task, output, previous } = participant.access().unwrap();
                let runs = task.unwrap();
                assert_eq!(std::mem::replace(runs, *control + 1), *control);
                assert_eq!(previous.iter().map(|(_, count)| count.0).sum::<u64>(), TASKS * (*control).min(1));
                output.0 += 1;
            }
            if participant.access().is_some_and(|access| *access.control == ROUNDS - 1) {
                return;
            }
            if participant.finish() {
                participant.sort_queues(|&runs| runs);
                let (round, outputs) = participant.closing().unwrap();
                assert_eq!(outputs.iter().map(|(_, count)| count.0).sum::<u64>(), TASKS);
                *round += 1;
                let demand =
                    [Demand::Many, Demand::Solo, Demand::Many, Demand::Everyone][*round as usize - 1];
                participant.open(demand);
                continue;
            }
            while !participant.is_new_round() {
                loom::thread::yield_now();
            }
        }
    }

    #[test]
    fn each_task_runs_once_a_round_and_no_access_races_in_any_interleaving() {
        let mut model = loom::model::Builder::new();
        model.preemption_bound = Some(3);
        model.check(|| {
            let scheduler =
                Arc::new(Scheduler::new(0, 2, (0..TASKS).map(|task| (task as usize, 0)).collect()));
            let other = loom::thread::spawn({
                let scheduler = scheduler.clone();
                move || work(&scheduler, 1)
            });
            work(&scheduler, 0);
            other.join().unwrap();
        });
    }
}
