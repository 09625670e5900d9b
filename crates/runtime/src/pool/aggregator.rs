//! Combines the messages of a host's workers, such as their parts of a checkpoint, into events for the host.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};

use warpsim_engine::worker::{Checkpoint, Shard};
use warpsim_model::Time;
use warpsim_model::kernel::Rows;

use crate::pool::control::WorkerMessage;
use crate::{PoolEvent, RowBatch, WorkerResult, WorkerStats};

/// All of a pool's threads share one, and it emits one event at a time.
pub(crate) struct Aggregator(Mutex<State>);

struct State {
    workers: usize,
    emit: Box<dyn FnMut(PoolEvent) + Send>,
    stats: Vec<WorkerStats>,
    /// The shards that each worker has sent of its next checkpoint.
    shards: Vec<Vec<Shard>>,
    /// The parts of checkpoints and of the result that have come so far, each with their count.
    checkpoints: BTreeMap<Time, (usize, Vec<Shard>)>,
    done: Option<(usize, WorkerResult)>,
    /// For each worker, how many checkpoints it is ahead: it has sent its part of them, and some other worker has not.
    checkpoints_ahead: Vec<usize>,
    /// Rows from workers that are ahead, each with the number of checkpoints that must be emitted first. A checkpoint
    /// includes all rows that are emitted before it, so later rows have to wait.
    held_rows: Vec<(usize, RowBatch)>,
}

impl Aggregator {
    pub fn new(workers: usize, emit: impl FnMut(PoolEvent) + Send + 'static) -> Self {
        let (emit, stats) = (Box::new(emit), vec![WorkerStats::default(); workers]);
        Self(Mutex::new(State {
            workers,
            emit,
            stats,
            shards: vec![Vec::new(); workers],
            checkpoints: BTreeMap::new(),
            done: None,
            checkpoints_ahead: vec![0; workers],
            held_rows: Vec::new(),
        }))
    }

    pub fn emit(&self, event: PoolEvent) {
        (self.lock().emit)(event);
    }

    pub fn handle(&self, worker: usize, message: WorkerMessage) {
        match message {
            WorkerMessage::Progress(progress) => self.emit(PoolEvent::Progress(progress)),
            WorkerMessage::Halted(diagnostic) => self.emit(PoolEvent::Halted(diagnostic)),
            WorkerMessage::Load(load) => self.emit(PoolEvent::Load(load)),
            WorkerMessage::Failed(reason) => self.emit(PoolEvent::Failed { worker: None, reason }),
            WorkerMessage::Panicked(why) => self.emit(PoolEvent::Panicked(why)),
            WorkerMessage::FastPathFailed(time) => self.emit(PoolEvent::FastPathFailed(time)),
            WorkerMessage::WorkerStats(stats) => self.lock().stats[worker] = stats,
            WorkerMessage::Rows(rows) => self.pass_rows_on(worker, rows),
            WorkerMessage::Shard(shard) => self.lock().shards[worker].push(shard),
            WorkerMessage::Checkpoint(time) => self.lock().add_checkpoint(worker, time),
            WorkerMessage::ShiftOver => {}
            WorkerMessage::Done(result) => self.lock().add_result(result),
        }
    }

    /// Returns once the host has taken the rows, so that a worker can't outrun the disk.
    fn pass_rows_on(&self, worker: usize, rows: Rows) {
        let (release, released) = mpsc::channel();
        self.lock().add_rows(worker, RowBatch { rows, _release: release });
        _ = released.recv();
    }

    /// Emits no more events, and releases the threads that wait with rows.
    pub fn close(&self) {
        let mut state = self.lock();
        state.emit = Box::new(drop);
        state.checkpoints_ahead.clear();
        state.held_rows.clear();
    }

    pub fn stats(&self) -> WorkerStats {
        let mut all = WorkerStats::default();
        self.lock().stats.iter().for_each(|&stats| all.merge(stats));
        all
    }

    pub fn is_anyone_done(&self) -> bool {
        self.lock().done.is_some()
    }

    /// Whether some workers have sent their results, and others have yet to.
    pub fn is_partly_done(&self) -> bool {
        let state = self.lock();
        state.done.as_ref().is_some_and(|&(parts, _)| parts < state.workers)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn add_rows(&mut self, worker: usize, batch: RowBatch) {
        match self.checkpoints_ahead.get(worker) {
            Some(&ahead) if ahead > 0 => self.held_rows.push((ahead, batch)),
            _ => (self.emit)(PoolEvent::Rows(batch)),
        }
    }

    fn add_checkpoint(&mut self, worker: usize, time: Time) {
        self.checkpoints_ahead.get_mut(worker).into_iter().for_each(|ahead| *ahead += 1);
        let (parts, shards) = self.checkpoints.entry(time).or_default();
        *parts += 1;
        shards.append(&mut self.shards[worker]);
        if *parts == self.workers {
            let mut shards = std::mem::take(shards);
            shards.sort_by_key(|shard| shard.lps.start);
            self.checkpoints.remove(&time);
            (self.emit)(PoolEvent::Checkpoint(Checkpoint { time, shards }));
            self.checkpoints_ahead.iter_mut().for_each(|ahead| *ahead -= 1);
            self.held_rows.iter_mut().for_each(|(ahead, _)| *ahead -= 1);
            let due = self.held_rows.extract_if(.., |(ahead, _)| *ahead == 0);
            due.for_each(|(_, batch)| (self.emit)(PoolEvent::Rows(batch)));
        }
    }

    fn add_result(&mut self, part: WorkerResult) {
        let (parts, result) = self.done.get_or_insert_default();
        *parts += 1;
        result.merge(part);
        if *parts == self.workers {
            (self.emit)(PoolEvent::Done(std::mem::take(result)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rows_of_a_worker_that_is_two_checkpoints_ahead_come_after_both() {
        let (sender, events) = mpsc::channel();
        let aggregator =
            Aggregator::new(2, move |event| _ = sender.send(matches!(event, PoolEvent::Rows(_))));
        let hand_in_both = |worker| {
            for time in [Time(1), Time(2)] {
                aggregator.lock().add_checkpoint(worker, time);
            }
        };
        hand_in_both(0);
        aggregator.lock().add_rows(0, RowBatch { rows: Rows::default(), _release: mpsc::channel().0 });
        hand_in_both(1);
        assert_eq!(Vec::from_iter(events.try_iter()), [false, false, true]);
    }
}
