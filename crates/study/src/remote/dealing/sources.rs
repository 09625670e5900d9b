//! The files that scenarios name, and who sends them to a machine that lacks them.
//!
//! The study could not send a large trace to a thousand machines in an hour. So each machine that has one passes it on.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, Cursor};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use warpsim_runtime::Job;

use super::board::Board;
use crate::remote::lock;
use crate::remote::protocol::{Assignment, Keeper};
use crate::remote::shelf::{Answer, Key, part_of};

/// The study sends anything smaller to all machines at once.
const WORTH_PASSING_ON: usize = 64 << 10;
/// How many machines each sender serves at a time.
const FAN_OUT: usize = 3;

type Files = Arc<BTreeMap<String, String>>;

/// What the study can send.
#[derive(Default)]
pub(super) struct Catalogue {
    /// Runs that read the same files share one copy of them.
    sets: Mutex<Vec<(Files, Key)>>,
    inputs: Mutex<HashMap<Key, Input>>,
}

#[derive(Clone)]
enum Input {
    /// All the files that a job holds, compressed.
    Held(Arc<[u8]>),
    Large(PathBuf),
}

impl Catalogue {
    /// Takes in a job's files.
    pub fn assign(&self, job: &Job, flags: Vec<std::ffi::OsString>) -> Assignment {
        let mut sets = lock(&self.sets);
        let known = sets.iter().find(|(files, _)| Arc::ptr_eq(files, &job.files)).map(|(_, key)| *key);
        let files = known.or_else(|| {
            let plain = postcard::to_stdvec(Some(&job.files).filter(|files| !files.is_empty())?);
            let packed = lz4_flex::block::compress_prepend_size(&plain.expect("it is plain data"));
            let key = Key::of(&serde_bytes::Bytes::new(&packed));
            lock(&self.inputs).insert(key, Input::Held(packed.into()));
            sets.push((job.files.clone(), key));
            Some(key)
        });
        let large = |(name, place): (&String, &String)| {
            // A job has a large file's hash in place of its text.
            let key = Key::of(&(name, job.files.get(name)));
            lock(&self.inputs).insert(key, Input::Large(place.into()));
            (name.clone(), key)
        };
        let large_files = job.large_files.iter().map(large).collect();
        Assignment { job: Job { files: Arc::default(), ..job.clone() }, files, large_files, flags }
    }

    pub fn is_small(&self, key: Key) -> bool {
        matches!(lock(&self.inputs).get(&key), Some(Input::Held(bytes)) if bytes.len() < WORTH_PASSING_ON)
    }

    pub fn part(&self, key: Key, offset: u64) -> Answer {
        let input = lock(&self.inputs).get(&key).cloned();
        let part = match input {
            Some(Input::Held(bytes)) => part_of(Cursor::new(bytes), offset),
            Some(Input::Large(file)) => File::open(file).and_then(|file| part_of(file, offset)),
            None => Err(io::ErrorKind::NotFound.into()),
        };
        part.unwrap_or_else(|error| Answer::Refused(error.to_string()))
    }
}

#[derive(Default)]
pub(super) struct Sources {
    holders: HashMap<Key, Vec<usize>>,
    /// Whom each machine is fetching from, which is one at a time. The study has no number.
    fetches: HashMap<usize, Option<usize>>,
}

impl Sources {
    /// Takes note that a machine fetches no more, and of what it now has.
    pub fn note_fetched(&mut self, host: usize, key: Option<Key>) {
        self.fetches.remove(&host);
        key.into_iter().for_each(|key| self.holders.entry(key).or_default().push(host));
    }

    pub fn forget(&mut self, host: usize) {
        self.fetches.remove(&host);
        self.holders.values_mut().for_each(|holders| holders.retain(|&holder| holder != host));
    }
}

impl Board {
    /// Whom a machine is to fetch a file from, unless all who have it are busy.
    pub fn source_for(&mut self, host: usize, key: Key) -> Option<Keeper> {
        let (Sources { holders, fetches }, mut load) = (&mut self.sources, HashMap::<_, usize>::new());
        fetches.remove(&host);
        fetches.values().for_each(|&source| *load.entry(source).or_default() += 1);
        let shelf =
            |&holder: &usize| Some((Some(holder), self.members[holder].link.as_ref()?.shelf.clone()?));
        let all = holders.get(&key).into_iter().flatten().filter_map(shelf).chain([(None, Keeper::Study)]);
        let load_of = |source: &Option<usize>| load.get(source).copied().unwrap_or(0);
        let (source, keeper) =
            all.min_by_key(|(source, _)| load_of(source)).filter(|it| load_of(&it.0) < FAN_OUT)?;
        fetches.insert(host, source);
        Some(keeper)
    }
}
