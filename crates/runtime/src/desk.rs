//! Where the workers' dispatches are put together into news.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};

use warpsim_engine::worker::{Checkpoint, Shard};
use warpsim_model::{Rows, Time};

use crate::control::Dispatch;
use crate::{Effort, Ending, News, RowBatch};

/// All of a crew's threads share one, and it tells one piece of news at a time.
pub(crate) struct Desk(Mutex<Tally>);

struct Tally {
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

impl Desk {
    pub fn new(workers: usize, tell: impl FnMut(News) + Send + 'static) -> Self {
        let (tell, efforts) = (Box::new(tell), vec![Effort::default(); workers]);
        Self(Mutex::new(Tally {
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
        (self.tally().tell)(news);
    }

    pub fn take(&self, worker: usize, dispatch: Dispatch) {
        match dispatch {
            Dispatch::Progress(progress) => self.tell(News::Progress(progress)),
            Dispatch::Halted(diagnostic) => self.tell(News::Halted(diagnostic)),
            Dispatch::Load(load) => self.tell(News::Loads(vec![load])),
            Dispatch::Failed(reason) => self.tell(News::Failed { worker: None, reason }),
            Dispatch::Effort(effort) => self.tally().efforts[worker] = effort,
            Dispatch::Rows(rows) => self.pass_rows_on(worker, rows),
            Dispatch::Cut(part) => self.tally().add_cut(worker, part),
            Dispatch::Done(ending) => self.tally().add_ending(ending),
        }
    }

    /// Returns once the host has taken the rows, so that a worker can't outrun the disk.
    fn pass_rows_on(&self, worker: usize, rows: Rows) {
        let (release, released) = mpsc::channel();
        self.tally().add_rows(worker, RowBatch { rows, _release: release });
        _ = released.recv();
    }

    /// Tells no more news, and releases the threads that wait with rows.
    pub fn close(&self) {
        let mut tally = self.tally();
        tally.tell = Box::new(drop);
        tally.is_past_cut.clear();
        tally.held_rows.clear();
    }

    pub fn effort(&self) -> Effort {
        let mut all = Effort::default();
        self.tally().efforts.iter().for_each(|&effort| all.merge(effort));
        all
    }

    pub fn is_anyone_done(&self) -> bool {
        self.tally().done.is_some()
    }

    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Tally {
    fn add_rows(&mut self, worker: usize, batch: RowBatch) {
        if self.is_past_cut.get(worker) == Some(&true) {
            self.held_rows.push(batch);
        } else {
            (self.tell)(News::Rows(batch));
        }
    }

    fn add_cut(&mut self, worker: usize, Checkpoint { time, shards: part }: Checkpoint) {
        self.is_past_cut.get_mut(worker).into_iter().for_each(|is_past| *is_past = true);
        let (heard, shards) = self.cuts.entry(time).or_default();
        *heard += 1;
        shards.extend(part);
        if *heard == self.workers {
            let mut shards = std::mem::take(shards);
            shards.sort_by_key(|shard| shard.lps.start);
            self.cuts.remove(&time);
            (self.tell)(News::Cut(Checkpoint { time, shards }));
            self.is_past_cut.fill(false);
            self.held_rows.drain(..).for_each(|batch| (self.tell)(News::Rows(batch)));
        }
    }

    fn add_ending(&mut self, part: Ending) {
        let (heard, ending) = self.done.get_or_insert_default();
        *heard += 1;
        ending.merge(part);
        if *heard == self.workers {
            (self.tell)(News::Done(std::mem::take(ending)));
        }
    }
}
