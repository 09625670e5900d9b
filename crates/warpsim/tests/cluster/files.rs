//! What runs leave on their disks.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;
use warpsim_store::Store;

/// Every file under a folder.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

pub fn checkpoint_files_in(folder: &Path) -> Vec<PathBuf> {
    part_of_stores(folder, "checkpoints")
}

/// The files that hold rows of tables.
pub fn pieces_in(folder: &Path) -> Vec<PathBuf> {
    part_of_stores(folder, "rows")
}

/// The names of the pieces that the stores under a folder have, in files of their own or in packs.
pub fn pieces_listed_in(folder: &Path) -> BTreeSet<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let files = pieces_in(folder);
    let stores = BTreeSet::from_iter(files.iter().filter_map(|file| file.ancestors().nth(2)));
    let list = |store| runtime.block_on(Store::existing(store).ok()?.pieces()).ok();
    let pieces = stores.into_iter().filter_map(list).flatten();
    pieces.map(|id| format!("{}-{}-{}", id.epoch.0, id.rank, id.index)).collect()
}

/// The records of commits.
pub fn records_in(folder: &Path) -> Vec<PathBuf> {
    part_of_stores(folder, "commits")
}

fn part_of_stores(folder: &Path, part: &str) -> Vec<PathBuf> {
    files_in(folder).into_iter().filter(|file| file.parent().unwrap().ends_with(part)).collect()
}

/// The names of those that a store has finished writing. Its drafts have a `#` in theirs.
pub fn whole(files: Vec<PathBuf>) -> Vec<String> {
    let names = files.into_iter().map(|file| file.file_name().unwrap().display().to_string());
    names.filter(|name| !name.contains('#')).collect()
}

pub fn json_in(file: &Path) -> Option<Value> {
    Some(serde_json::from_slice(&fs::read(file).ok()?).unwrap())
}

pub fn flip_a_bit(file: &PathBuf) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes.get_mut(middle).into_iter().for_each(|byte| *byte ^= 4);
    fs::write(file, bytes).unwrap();
}
