//! The files that a study's scenarios name, as machines fetch them.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Cursor};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use warpsim_files::outside as fs;
use warpsim_runtime::Job;

use crate::remote::lock;
use crate::remote::protocol::{Answer, Assignment, Key};
use crate::remote::shelf::part_of;

/// The study sends anything smaller to all machines at once.
const WORTH_PASSING_ON: usize = 64 << 10;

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
            Some(Input::Large(file)) => fs::open(file).and_then(|file| part_of(file, offset)),
            None => Err(io::ErrorKind::NotFound.into()),
        };
        part.unwrap_or_else(|error| Answer::Refused(error.to_string()))
    }
}
