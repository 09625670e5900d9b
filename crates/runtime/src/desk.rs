//! Where the workers' dispatches are put together into news.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use warpsim_engine::Load;
use warpsim_engine::worker::{Checkpoint, Shard};
use warpsim_model::Time;

use crate::control::Dispatch;
use crate::{Effort, Ending, News};

/// All of a crew's threads share one, and it tells one piece of news at a time.
pub(crate) struct Desk(Mutex<Tally>);

struct Tally {
    workers: usize,
    tell: Box<dyn FnMut(News) + Send>,
    loads: BTreeMap<usize, Load>,
    efforts: Vec<Effort>,
    /// What has come so far, and from how many workers.
    cuts: BTreeMap<Time, (usize, Vec<Shard>)>,
    done: Option<(usize, Ending)>,
}

impl Desk {
    pub fn new(workers: usize, tell: impl FnMut(News) + Send + 'static) -> Self {
        let (tell, efforts) = (Box::new(tell), vec![Effort::default(); workers]);
        Self(Mutex::new(Tally {
            workers,
            tell,
            loads: BTreeMap::new(),
            efforts,
            cuts: BTreeMap::new(),
            done: None,
        }))
    }

    pub fn tell(&self, news: News) {
        (self.tally().tell)(news);
    }

    pub fn take(&self, worker: usize, dispatch: Dispatch) {
        match dispatch {
            Dispatch::Progress(progress) => self.tell(News::Progress(progress)),
            Dispatch::Halted(diagnostic) => self.tell(News::Halted(diagnostic)),
            Dispatch::Load(load) => self.tally().add_load(worker, load),
            Dispatch::Effort(effort) => self.tally().efforts[worker] = effort,
            Dispatch::Cut(part) => self.tally().add_cut(part),
            Dispatch::Done(ending) => self.tally().add_ending(ending),
        }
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
    fn add_load(&mut self, worker: usize, load: Load) {
        self.loads.insert(worker, load);
        if self.loads.len() == self.workers {
            (self.tell)(News::Loads(std::mem::take(&mut self.loads).into_values().collect()));
        }
    }

    fn add_cut(&mut self, Checkpoint { time, shards: part }: Checkpoint) {
        let (heard, shards) = self.cuts.entry(time).or_default();
        *heard += 1;
        shards.extend(part);
        if *heard == self.workers {
            let mut shards = std::mem::take(shards);
            shards.sort_by_key(|shard| shard.lps.start);
            self.cuts.remove(&time);
            (self.tell)(News::Cut(Checkpoint { time, shards }));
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
