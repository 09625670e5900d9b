//! The folder of a sweep's run has a name that ends with a hash of its job and its build.

use std::path::Path;

use warpsim_cluster::{saved_name, saved_name_by};
use warpsim_runtime::Job;

use crate::claim;

/// How much of the hash it has. Whoever runs the job compares that in full too.
const HASH_LENGTH: usize = 12;

pub fn short_hash(job: &Job) -> String {
    shorten(&saved_name(job))
}

fn shorten(saved_name: &str) -> String {
    blake3::hash(saved_name.as_bytes()).to_hex()[..HASH_LENGTH].to_owned()
}

fn hash_in(name: &str) -> Option<&str> {
    let (_, hash) = name.rsplit_once('-')?;
    (hash.len() == HASH_LENGTH && u64::from_str_radix(hash, 16).is_ok()).then_some(hash)
}

/// Whether a folder's name ends with a [`short_hash`].
pub fn is_name_of_a_run(name: &str) -> bool {
    hash_in(name).is_some()
}

/// Whether the folder of a sweep's run is seen to hold another job than it was named for.
pub fn holds_another_run(folder: &Path) -> bool {
    let named = folder.file_name().and_then(|name| hash_in(name.to_str()?));
    let found = claim::job_and_build_in(folder).map(|(job, build)| shorten(&saved_name_by(&build, &job)));
    named.zip(found).is_some_and(|(named, found)| named != found)
}
