//! Putting a run's last checkpoint on a shelf, and taking one down to go on from.
//!
//! A copy's first file is the checkpoint's record, with the names of the others. Rows that a shelf has are not sent again.

use std::io;
use std::path::Path;

use warpsim_command::records::Stores;
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_runtime::Job;
use warpsim_store::DataFile;

use crate::claim::Claim;
use crate::directory;
use crate::launch::Holdings;
use crate::remote::protocol::{Answer, Contents, Key, Request, RunName};
use crate::remote::shelf::{self, Ask};

fn error(why: impl ToString) -> io::Error {
    io::Error::other(why.to_string())
}

fn contents(ask: &mut Ask, run: &RunName) -> io::Result<Option<Contents>> {
    match ask(Request::Contents(run.clone()))? {
        Answer::Contents(contents) => Ok(contents),
        other => Err(other.into_error()),
    }
}

/// The last whole checkpoint in a run's folder.
fn latest(folder: &Path, job: &Job) -> Option<(Holdings, Stores)> {
    let stores = Stores::of_run(folder, job, None).ok()?;
    Some((Holdings::latest_in(&stores)?, stores))
}

pub(super) fn time_in(folder: &Path, job: &Job) -> Time {
    latest(folder, job).map_or(Time::ZERO, |(holdings, _)| holdings.commit.time())
}

/// Returns the time of the copy that the shelf then has, and how many bytes that took.
pub(super) fn put(ask: &mut Ask, run: &RunName, (folder, job): (&Path, &Job)) -> io::Result<(Time, u64)> {
    let there = contents(ask, run)?.unwrap_or(Contents { time: Time::ZERO, files: Vec::new() });
    let (holdings, stores) = latest(folder, job).ok_or(io::ErrorKind::NotFound)?;
    let (time, record) = (holdings.commit.time(), postcard::to_stdvec(&holdings).map_err(error)?);
    if there.time >= time {
        return Ok((there.time, 0));
    }
    let (mut files, mut bytes, has) =
        (vec![Key::of(&record)], 0, std::collections::BTreeSet::from_iter(there.files));
    // The states come first, since the run may soon prune them.
    for &id in &holdings.files {
        let key = Key::of(&id);
        if !has.contains(&key) {
            let file = stores.get(id).map_err(error)?;
            shelf::put(ask, run, key, file.bytes())?;
            bytes += file.bytes().len() as u64;
        }
        files.push(key);
    }
    shelf::put(ask, run, files[0], &record)?;
    ask(Request::Complete(run.clone(), Contents { time, files }))?.done().map(|()| (time, bytes))
}

/// Puts a shelf's copy in a run's folder, where the run will find it. Its record is written last, so a failure does no harm.
pub(super) fn take(ask: &mut Ask, run: &RunName, (folder, job): (&Path, &Job)) -> io::Result<()> {
    let contents = contents(ask, run)?.ok_or(io::ErrorKind::NotFound)?;
    let mut get = |key| {
        let mut bytes = Vec::new();
        shelf::get(ask, Some(run), key, &mut bytes).map(|()| bytes)
    };
    let key = *contents.files.first().ok_or(io::ErrorKind::NotFound)?;
    let record = Some(get(key)?).filter(|record| Key::of(record) == key).ok_or(io::ErrorKind::InvalidData)?;
    let Holdings { commit, files } = postcard::from_bytes(&record).map_err(error)?;
    Claim::new(folder, job).map_err(error)?;
    directory::remove_drafts(folder);
    let stores = Stores::for_writing(folder, HostId(0), job, None).map_err(error)?;
    for id in files {
        stores.put(&DataFile::check(id, get(Key::of(&id))?.into()).map_err(error)?).map_err(error)?;
    }
    stores.record(&commit).map_err(error)
}
