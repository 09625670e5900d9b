//! The one way in which a study's checkpoints travel: from a run's folder to a [shelf](super::shelf), or back.
//!
//! Both ends are stores. Each file is checked and synced as it arrives, and the record is written last, so a failure does no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use warpsim_command::records::Stores;
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_runtime::Job;
use warpsim_store::{DataFile, FileId};

use super::protocol::{Checkpoint, Stock};
use crate::claim::Claim;
use crate::directory;

/// Somewhere that holds one run's checkpoints.
pub(super) trait Place {
    fn stock(&mut self) -> io::Result<Stock>;
    fn get(&mut self, id: FileId) -> io::Result<DataFile>;
    fn put(&mut self, file: &DataFile) -> io::Result<()>;
    fn record(&mut self, checkpoint: &Checkpoint) -> io::Result<()>;
}

pub(super) fn error(why: impl ToString) -> io::Error {
    io::Error::other(why.to_string())
}

/// Gives a place what it lacks of the latest checkpoint that can be read in another, unless it has one as late.
/// Returns the time of its latest, and how many bytes that took.
pub(super) fn copy(from: &mut dyn Place, to: &mut dyn Place) -> io::Result<(Time, u64)> {
    let (mut there, mut bytes) = (to.stock()?, 0);
    let (time, here) = (there.time(), from.stock()?);
    let mut outcome = Ok(time);
    for checkpoint in here.whole().take_while(|it| it.commit.time() > time) {
        let mut send = |id| {
            if !there.files.contains(&id) {
                let file = from.get(id)?;
                to.put(&file)?;
                bytes += file.bytes().len() as u64;
                there.files.insert(id);
            }
            Ok(())
        };
        outcome = checkpoint.files().try_for_each(&mut send).map(|()| checkpoint.commit.time());
        if outcome.is_ok() {
            to.record(checkpoint)?;
            break;
        }
    }
    outcome.map(|time| (time, bytes))
}

/// What some stores list.
pub(super) fn stock_of(stores: &Stores) -> io::Result<Stock> {
    let found = stores.whole_checkpoints().map_err(error)?.into_iter().rev();
    let interruptions = stores.interruptions(false).map_err(error)?;
    let checkpoints = Vec::from_iter(found.map(|(commit, states)| {
        let is_interruption = interruptions.contains(&commit.checkpoint);
        Checkpoint { commit, states, is_interruption }
    }));
    let states = stores.listing().map_err(error)?.into_iter().map(FileId::Checkpoint);
    let files = states.chain(stores.pieces().map_err(error)?.into_iter().map(FileId::Piece)).collect();
    Ok(Stock { checkpoints, files })
}

pub(super) fn record_in(
    stores: &Stores,
    Checkpoint { commit, is_interruption, .. }: &Checkpoint,
) -> io::Result<()> {
    if *is_interruption {
        stores.note_interruption(commit.checkpoint, false).map_err(error)?;
    }
    stores.record(commit).map_err(error)
}

/// The checkpoints that a run finds in its folder.
pub(super) struct RunFolder<'a> {
    folder: &'a Path,
    job: &'a Job,
    /// If its files count only once they have been read: whether each was sound.
    checked: Option<BTreeMap<FileId, bool>>,
    /// They are opened when they are first needed.
    reading: Option<Stores>,
    writing: Option<Stores>,
}

impl<'a> RunFolder<'a> {
    /// One to copy from.
    pub fn new(folder: &'a Path, job: &'a Job) -> Self {
        Self { folder, job, checked: None, reading: None, writing: None }
    }

    /// One whose run is about to start. What is damaged there must not keep a sound copy out.
    pub fn to_start_from(folder: &'a Path, job: &'a Job) -> Self {
        Self { checked: Some(BTreeMap::new()), ..Self::new(folder, job) }
    }

    fn writing(&mut self) -> io::Result<&Stores> {
        if self.writing.is_none() {
            Claim::new(self.folder, self.job).map_err(error)?;
            directory::remove_drafts(self.folder);
            self.writing = Some(Stores::for_writing(self.folder, HostId(0), self.job, None).map_err(error)?);
        }
        Ok(self.writing.as_ref().expect("it has been opened"))
    }
}

impl Place for RunFolder<'_> {
    fn stock(&mut self) -> io::Result<Stock> {
        let stores = self.reading.insert(Stores::of_run(self.folder, self.job, None).map_err(error)?);
        let mut stock = stock_of(stores)?;
        if let Some(checked) = &mut self.checked {
            let is_sound = |id: &FileId| *checked.entry(*id).or_insert_with(|| stores.get(*id).is_ok());
            stock.files = BTreeSet::from_iter(stock.files.into_iter().filter(is_sound));
        }
        Ok(stock)
    }

    fn get(&mut self, id: FileId) -> io::Result<DataFile> {
        self.reading.as_ref().ok_or(io::ErrorKind::NotFound)?.get(id).map_err(error)
    }

    fn put(&mut self, file: &DataFile) -> io::Result<()> {
        self.writing()?.put(file).map_err(error)?;
        self.checked.iter_mut().for_each(|checked| _ = checked.insert(file.id(), true));
        Ok(())
    }

    fn record(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        record_in(self.writing()?, checkpoint)
    }
}
