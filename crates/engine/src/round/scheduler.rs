//! Shares out each round's tasks among a host's workers, by work stealing.
//!
//! In a *round*, every task that is in a queue is run exactly once. A worker first claims the tasks in its own queue, and may
//! then steal from the others'. The round ends when the last task is finished, whether or not every worker
//! took part, so a worker that is asleep or has lost its core holds nobody up. Whoever finishes the last
//! task *closes* the round: it alone may change the control data, and it opens the next round.
//!
//! There are two exceptions. A *full* round waits for every worker, and in the first nothing is stolen. A *solo*
//! round is not announced, and the worker that opens it does all of it, unless it finds that there is much to do.
//! That worker may also leave out the tasks that it knows to be idle.
//!
//! Nothing here takes a lock or makes a system call, so it works between processes that share memory.
//! These rules make the unsynchronised accesses sound:
//!
//! | data | written by | read by |
//! | --- | --- | --- |
//! | a task | whoever claimed it in this round | the same, and the closer |
//! | the control data, the list of tasks, and the queues | the closer | whoever has unfinished work in this round |
//! | a worker's output of round `r` | that worker, in round `r` | the closer of `r`, and whoever works in `r + 1` |
#![allow(unsafe_code)]

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use crossbeam_utils::CachePadded;
use sync::{AtomicBool, AtomicU64, UnsafeCell};

use super::summary::Summary;

/// No queue has more tasks than this.
const LONGEST_QUEUE: u64 = 1 << 20;

/// The state that a host's workers share.
pub(crate) struct Scheduler<Control, Task, Output> {
    /// Twice the number of the open round, plus one if it is a full round.
    open: CachePadded<AtomicU64>,
    /// How many of its tasks are finished. In a full round, each worker counts as one more.
    finished: CachePadded<AtomicU64>,
    control: CachePadded<UnsafeCell<Control>>,
    tasks: UnsafeCell<TaskList<Task>>,
    workers: Box<[WorkerSlot<Output>]>,
}

// SAFETY: the rules above give each writer exclusive access, and order it against all readers.
unsafe impl<C: Send + Sync, T: Send, O: Send + Sync> Sync for Scheduler<C, T, O> {}

struct TaskList<Task> {
    all: Vec<CachePadded<UnsafeCell<Task>>>,
    /// How many of them are in queues.
    queued: usize,
}

struct WorkerSlot<Output> {
    has_joined: AtomicBool,
    /// The tasks that it runs unless they are stolen, in the order in which they are claimed.
    queue: UnsafeCell<Vec<usize>>,
    queue_length: AtomicU64,
    /// How many claims were made on the queue in a round, plus that round's [first](Round::first_claim).
    claims: CachePadded<AtomicU64>,
    /// Its outputs of the last even and the last odd round that it worked in.
    outputs: [CachePadded<OutputCell<Output>>; 2],
}

type OutputCell<Output> = UnsafeCell<Posted<Output>>;

/// An output. The first cache line has the number of the round that it is of, and its summary.
#[derive(Default)]
#[repr(C)]
struct Posted<Output> {
    round: u64,
    summary: Summary,
    output: Output,
}

impl<Control, Task, Output: Default> Scheduler<Control, Task, Output> {
    /// Opens the first round, which is a full one. Each task comes with the worker that is to queue it.
    pub fn new(control: Control, workers: usize, tasks: Vec<(usize, Task)>) -> Self {
        assert!(!tasks.is_empty(), "a round with no tasks would never close");
        let mut queues = vec![Vec::new(); workers];
        tasks.iter().enumerate().for_each(|(task, &(worker, _))| queues[worker].push(task));
        let slot = |queue: Vec<usize>| WorkerSlot {
            has_joined: AtomicBool::new(false),
            queue_length: AtomicU64::new(queue.len() as u64),
            queue: UnsafeCell::new(queue),
            claims: AtomicU64::new(0).into(),
            outputs: [(); 2]
                .map(|()| UnsafeCell::new(Posted { round: u64::MAX, ..Posted::default() }).into()),
        };
        Self {
            open: AtomicU64::new(Round::FIRST.0).into(),
            finished: AtomicU64::new(0).into(),
            control: UnsafeCell::new(control).into(),
            tasks: UnsafeCell::new(TaskList {
                queued: tasks.len(),
                all: tasks.into_iter().map(|(_, task)| UnsafeCell::new(task).into()).collect(),
            }),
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
            is_sparse: false,
            chosen: Vec::new(),
            kept: Vec::new(),
            never_steals: false,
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

    fn first_claim(self) -> u64 {
        self.number() * LONGEST_QUEUE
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
    /// If that is a [sparse](Self::open_sparse) round: the tasks that are left.
    is_sparse: bool,
    chosen: Vec<usize>,
    /// The tasks that it may resume.
    kept: Vec<usize>,
    /// It holds only in full rounds, since no other is sure to have a worker for each queue.
    pub never_steals: bool,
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

/// What the closer may touch between two rounds.
pub(crate) struct Closing<'a, Control, Task, Output> {
    pub control: &'a mut Control,
    pub tasks: Tasks<'a, Task, Output>,
    /// Those of the round that has ended.
    pub outputs: Outputs<'a, Output>,
}

/// Every task and every queue, for the closer.
pub(crate) struct Tasks<'a, Task, Output> {
    list: &'a mut TaskList<Task>,
    workers: &'a [WorkerSlot<Output>],
    next_round: Round,
}

impl<Task, Output> Tasks<'_, Task, Output> {
    pub fn len(&self) -> usize {
        self.list.all.len()
    }

    pub fn get(&mut self, task: usize) -> &mut Task {
        // SAFETY: the list is borrowed exclusively.
        unsafe { self.list.all[task].get_mut() }
    }

    /// Adds a task that is in no queue, and returns its number.
    pub fn push(&mut self, task: Task) -> usize {
        self.list.all.push(UnsafeCell::new(task).into());
        self.len() - 1
    }

    /// Refills the queues from pairs of a worker and a task, in order.
    pub fn set_queues(&mut self, pairs: impl Iterator<Item = (usize, usize)>) {
        let (mut queues, mut is_queued) = (vec![Vec::new(); self.workers.len()], vec![false; self.len()]);
        for (worker, task) in pairs {
            assert!(!std::mem::replace(&mut is_queued[task], true), "task {task} was queued twice");
            queues[worker].push(task);
        }
        self.list.queued = queues.iter().map(Vec::len).sum();
        assert!((1..LONGEST_QUEUE).contains(&(self.list.queued as u64)), "too few tasks or too many");
        for (worker, queue) in self.workers.iter().zip(queues) {
            // SAFETY: there is no `Tasks` but the closer's, and nothing can be claimed until it opens a round.
            let old = unsafe { worker.queue.get_mut() };
            if *old != queue {
                worker.claims.store(self.next_round.first_claim(), Relaxed);
                worker.queue_length.store(queue.len() as u64, Release);
                old.clone_from(&queue);
            }
        }
    }
}

/// All workers' outputs of one round.
pub(crate) struct Outputs<'a, Output> {
    workers: &'a [WorkerSlot<Output>],
    round: Round,
}

impl<'a, Output> Outputs<'a, Output> {
    /// The output of a worker that is known to have worked in that round. Not checking saves a cache miss.
    #[inline]
    pub fn of(&self, worker: usize) -> &'a Output {
        debug_assert_eq!(self.cell(worker).round, self.round.number());
        &self.cell(worker).output
    }

    /// Brings all the summaries at once from the caches of the workers that wrote them. It reads them, since most of so many
    /// prefetches would be dropped.
    #[inline]
    pub fn touch(&self) {
        std::hint::black_box((0..self.workers.len()).fold(0, |all, worker| all ^ self.cell(worker).round));
    }

    #[inline]
    fn cell(&self, worker: usize) -> &'a Posted<Output> {
        // SAFETY: that round has closed, and its outputs are next written two rounds later. `self` borrows
        // from a participant that keeps the round in between from closing, or from being opened.
        unsafe { self.workers[worker].outputs[self.round.parity()].get() }
    }

    /// Those that there are, each with its worker and its summary.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (usize, &'a Summary, &'a Output)> {
        let cells = (0..self.workers.len()).map(|worker| (worker, self.cell(worker)));
        let current = cells.filter(|(_, cell)| cell.round == self.round.number());
        current.map(|(worker, cell)| (worker, &cell.summary, &cell.output))
    }
}

/// What a worker produces in a round.
pub(crate) trait WorkerOutput {
    /// It is used again two rounds later, with the memory that it has.
    fn reset(&mut self);
    fn summary(&self) -> Summary;
}

impl<Control, Task, Output: WorkerOutput> Participant<'_, Control, Task, Output> {
    /// Claims another task, from its own queue or, if it `may_steal`, from any. Returns false if there is none.
    pub fn claim(&mut self, may_steal: bool) -> bool {
        assert!(self.state != State::Closing, "a worker claimed a task between rounds");
        if self.is_sparse {
            return self.claim_chosen();
        }
        if self.state == State::Idle && self.is_new_round() {
            (self.round, self.exhausted) = (self.scheduler.open_round(), 0);
            if self.round.is_full() {
                self.begin_work(1);
            }
        }
        let workers = self.scheduler.workers.len();
        let queues = match may_steal || self.is_solo || self.round.is_full() {
            true if self.round != Round::FIRST && !(self.never_steals && self.round.is_full()) => workers,
            _ => 1,
        };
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

    /// Takes up again a task that it has [kept](Self::keep).
    pub fn resume(&mut self, task: usize) {
        let State::Working { claimed, .. } = self.state else { panic!("it has no unfinished work") };
        assert!(self.kept.contains(&task), "task {task} is not its own");
        self.state = State::Working { claimed, task: Some(task) };
    }

    /// Lets it [resume](Self::resume) the task in hand, until it finishes.
    pub fn keep(&mut self) {
        let State::Working { task: Some(task), .. } = self.state else { panic!("it has no task in hand") };
        self.kept.push(task);
    }

    fn claim_chosen(&mut self) -> bool {
        let task = self.chosen.pop();
        (self.exhausted, self.state) = (self.scheduler.workers.len(), State::Working { claimed: 0, task });
        task.is_some()
    }

    fn claim_from(&self, worker: usize) -> Option<usize> {
        let WorkerSlot { queue, queue_length, claims, .. } = &self.scheduler.workers[worker];
        // If `self.round` has closed meanwhile, this fails: either all its claims were made, or the queue has changed
        // length since, and then its claims were moved on to a later round first.
        let (first, length) = (self.round.first_claim(), queue_length.load(Acquire));
        if length == 0 {
            return None;
        }
        let next = |claim: u64| Some(claim.max(first) + 1).filter(|&next| next <= first + length);
        let claim = claims.fetch_update(Relaxed, Relaxed, next).ok()?;
        // SAFETY: the claim keeps the round from closing, and only a closer writes to a queue.
        Some(unsafe { queue.get() }[claim.saturating_sub(first) as usize])
    }

    fn begin_work(&mut self, claimed: u64) {
        self.state = State::Working { claimed, task: None };
        // SAFETY: the round can't close before this worker finishes, and the last round in which others
        // could read this output has closed.
        let Posted { round, output, .. } = unsafe { self.own_output().get_mut() };
        if std::mem::replace(round, self.round.number()) != self.round.number() {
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
                task: task.map(|task| tasks.get().all[task].get_mut()),
                output: &mut self.own_output().get_mut().output,
                previous: Outputs { workers, round: Round(self.round.0 - 2) },
            }
        })
    }

    /// Counts all that it has claimed as finished. Returns true if that makes it the closer.
    pub fn finish(&mut self) -> bool {
        let State::Working { claimed, .. } = self.state else { return false };
        let Scheduler { finished, tasks, workers, .. } = self.scheduler;
        // SAFETY: the round can't close before this worker finishes.
        let (tasks, posted) = unsafe { (tasks.get(), self.own_output().get_mut()) };
        posted.summary = posted.output.summary();
        self.kept.clear();
        let all = tasks.queued + if self.round.is_full() { workers.len() } else { 0 };
        let is_last = std::mem::take(&mut self.is_sparse)
            || finished.fetch_add(claimed, AcqRel) + claimed == all as u64;
        self.state = if is_last { State::Closing } else { State::Idle };
        is_last
    }

    /// What it may touch, if it is the closer.
    pub fn closing(&mut self) -> Option<Closing<'_, Control, Task, Output>> {
        let Scheduler { control, tasks, workers, .. } = self.scheduler;
        let outputs = Outputs { workers, round: self.round };
        // SAFETY: every task is finished, and none can be claimed until this worker opens the next round.
        (self.state == State::Closing).then(|| unsafe {
            let tasks = Tasks { list: tasks.get_mut(), workers, next_round: Round(self.round.0 + 2) };
            Closing { control: control.get_mut(), tasks, outputs }
        })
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

    /// Opens a solo round in which only these tasks are run.
    pub fn open_sparse(&mut self, tasks: &[usize]) {
        self.open(Demand::Solo);
        self.is_sparse = true;
        self.chosen.extend(tasks);
        self.begin_work(0);
    }

    /// Announces the solo round that it is working in, unless that is a sparse one. Returns whether it did.
    pub fn share(&mut self) -> bool {
        let was_solo = matches!(self.state, State::Working { .. })
            && !self.is_sparse
            && std::mem::take(&mut self.is_solo);
        if was_solo {
            self.scheduler.open.store(self.round.0, Release);
        }
        was_solo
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

    /// Whether a worker has any tasks in its queue. The answer may be out of date.
    #[inline]
    pub fn has_queue(&self, worker: usize) -> bool {
        self.scheduler.workers[worker].queue_length.load(Relaxed) > 0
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
mod tests;
