//! Combines the messages of a host's workers, such as their parts of a checkpoint, into events for the host.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};

use warpsim_engine::worker::{Checkpoint, Shard};
use warpsim_model::{Rows, Time};

use crate::control::WorkerMessage;
use crate::{Effort, Ending, News, RowBatch};

/// All of a crew's threads share one, and it tells one piece of news at a time.
pub(crate) struct Aggregator(Mutex<State>);

struct State {
    workers: usize,
    tell: Box<dyn FnMut(News) + Send>,
    efforts: Vec<Effort>,
    /// What has come so far, and from how many workers.
    cuts: BTreeMap<Time, (usize, Vec<Shard>)>,
    done: Option<(usize, Ending)>,
    /// Which workers have handed in their part of a cut that others have yet to.
    is_past_cut: Vec<bool>,
    /// Their later rows, which must not be taken for that cut's.
    held_rows: Vec<RowBatch>,
}

impl Aggregator {
    pub fn new(workers: usize, tell: impl FnMut(News) + Send + 'static) -> Self {
        let (tell, efforts) = (Box::new(tell), vec![Effort::default(); workers]);
        Self(Mutex::new(State {
            workers,
            tell,
            efforts,
            cuts: BTreeMap::new(),
            done: None,
            is_past_cut: vec![false; workers],
            held_rows: Vec::new(),
        }))
    }

    pub fn tell(&self, news: News) {
        (self.lock().tell)(news);
    }

    pub fn take(&self, worker: usize, message: WorkerMessage) {
        match message {
            WorkerMessage::Progress(progress) => self.tell(News::Progress(progress)),
            WorkerMessage::Halted(diagnostic) => self.tell(News::Halted(diagnostic)),
            WorkerMessage::Load(load) => self.tell(News::Loads(vec![load])),
            WorkerMessage::Failed(reason) => self.tell(News::Failed { worker: None, reason }),
            WorkerMessage::Effort(effort) => self.lock().efforts[worker] = effort,
            WorkerMessage::Rows(rows) => self.pass_rows_on(worker, rows),
            WorkerMessage::Cut(part) => self.lock().add_cut(worker, part),
            WorkerMessage::Done(ending) => self.lock().add_ending(ending),
        }
    }

    /// Returns once the host has taken the rows, so that a worker can't outrun the disk.
    fn pass_rows_on(&self, worker: usize, rows: Rows) {
        let (release, released) = mpsc::channel();
        self.lock().add_rows(worker, RowBatch { rows, _release: release });
        _ = released.recv();
    }

    /// Tells no more news, and releases the threads that wait with rows.
    pub fn close(&self) {
        let mut state = self.lock();
        state.tell = Box::new(drop);
        state.is_past_cut.clear();
        state.held_rows.clear();
    }

    pub fn effort(&self) -> Effort {
        let mut all = Effort::default();
        self.lock().efforts.iter().for_each(|&effort| all.merge(effort));
        all
    }

    pub fn is_anyone_done(&self) -> bool {
        self.lock().done.is_some()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn add_rows(&mut self, worker: usize, batch: RowBatch) {
        if self.is_past_cut.get(worker) == Some(&true) {
            self.held_rows.push(batch);
        } else {
            (self.tell)(News::Rows(batch));
        }
    }

    fn add_cut(&mut self, worker: usize, Checkpoint { time, shards: part }: Checkpoint) {
        self.is_past_cut.get_mut(worker).into_iter().for_each(|is_past| *is_past = true);
        let (parts, shards) = self.cuts.entry(time).or_default();
        *parts += 1;
        shards.extend(part);
        if *parts == self.workers {
            let mut shards = std::mem::take(shards);
            shards.sort_by_key(|shard| shard.lps.start);
            self.cuts.remove(&time);
            (self.tell)(News::Cut(Checkpoint { time, shards }));
            self.is_past_cut.fill(false);
            self.held_rows.drain(..).for_each(|batch| (self.tell)(News::Rows(batch)));
        }
    }

    fn add_ending(&mut self, part: Ending) {
        let (parts, ending) = self.done.get_or_insert_default();
        *parts += 1;
        ending.merge(part);
        if *parts == self.workers {
            (self.tell)(News::Done(std::mem::take(ending)));
        }
    }
}
