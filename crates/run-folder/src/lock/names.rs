//! The names of a lock's further files, and the random numbers that keep its holders apart.

use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

pub(super) fn random() -> u32 {
    RandomState::new().hash_one(()) as u32
}

pub(super) fn numbered(path: &Path, number: u32) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    if number > 0 {
        name.push(format!(".{number}"));
    }
    name.into()
}

pub(super) fn lock_of(file: &str) -> &str {
    file.rsplit_once('.').filter(|(_, number)| number.parse::<u32>().is_ok()).map_or(file, |(name, _)| name)
}
