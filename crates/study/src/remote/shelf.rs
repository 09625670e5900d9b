//! A folder with copies of checkpoints, and with the files that scenarios name. The study has one, and so has each machine.
//!
//! Each run's part is an ordinary store. It keeps the two latest checkpoints, whoever has sent them and in whatever order.

use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use warpsim_command::records::{self, Stores};
use warpsim_files::{self as fs, File};
use warpsim_model::Time;
use warpsim_run_folder::{remove_cache, remove_if_empty};
use warpsim_store::{DataFile, FileId, Store, entries_of, own};

use super::copying::{Place, error, record_in, stock_of};
use super::lock;
use super::protocol::{Answer, Checkpoint, Key, Request, RunName, Stock};
use super::visit::{PART_BYTES, part_of};

const FOLDER: &str = "shelf";
const INPUTS: &str = "inputs";
/// The subfolder of a run's part in which large files wait for the rest of their bytes.
const ARRIVING: &str = "arriving";
/// Each time that it is asked what it has of a run, it reads about so many sound files, or bytes, again.
const REREAD: (usize, u64) = (256, 32 << 20);

pub(super) struct Shelf {
    pub folder: PathBuf,
    /// A run's part is changed in one of these. They also bound how many files are in memory at once.
    turns: [Mutex<()>; 8],
    audits: Mutex<HashMap<RunName, Audit>>,
}

/// How far the reading of a run's files has got, and which have failed.
#[derive(Clone, Default)]
struct Audit {
    last: Option<FileId>,
    failed: BTreeSet<FileId>,
}

/// One run's part.
pub(super) struct Part<'a> {
    shelf: &'a Shelf,
    run: &'a RunName,
    folder: PathBuf,
}

impl Shelf {
    pub fn inside(folder: &Path) -> Arc<Self> {
        Arc::new(Self { folder: folder.join(FOLDER), turns: Default::default(), audits: Mutex::default() })
    }

    pub fn part<'a>(&'a self, run: &'a RunName) -> Part<'a> {
        Part { shelf: self, run, folder: run.inside(&self.folder) }
    }

    pub fn answer(&self, request: Request) -> Answer {
        let read = |file: PathBuf, offset| fs::open(&file).and_then(|file| part_of(file, offset));
        let answer = match request {
            Request::Source(_) => Ok(Answer::Source(None)),
            Request::Input { key, offset } => read(self.input(key), offset),
            Request::Stock(run) => self.part(&run).stock().map(Answer::Stock),
            Request::Get { run, id, offset } => read(Store::path_in(&self.part(&run).folder, id), offset),
            Request::Put { run, id, upload, offset, bytes } => {
                self.part(&run).receive(id, (upload, offset), bytes.into_vec()).map(|()| Answer::Done)
            }
            Request::Record(run, checkpoint) => self.part(&run).record(&checkpoint).map(|()| Answer::Done),
        };
        answer.unwrap_or_else(|error| Answer::Refused(error.to_string()))
    }

    /// Makes a file afresh, in a subfolder of the shelf.
    pub fn begin(&self, file: &Path) -> io::Result<File> {
        self.make(file.parent().expect("it is on the shelf")).and_then(|()| fs::create(file))
    }

    /// Makes a subfolder, and those above it up to the one that the shelf is in.
    fn make(&self, folder: &Path) -> io::Result<()> {
        let steps = folder.ancestors().take_while(|step| step.starts_with(&self.folder));
        Vec::from_iter(steps.chain(self.folder.parent())).into_iter().rev().try_for_each(own::make)
    }

    /// Where a file that a scenario names is, once it has been fetched.
    pub fn input(&self, key: Key) -> PathBuf {
        key.inside(&self.folder.join(INPUTS))
    }

    pub fn runs(&self) -> Vec<RunName> {
        RunName::all_in(&self.folder)
    }

    /// Each run that it can list, with the time of its latest whole copy, or else zero.
    pub fn copies(&self) -> Vec<(RunName, Time)> {
        let time = |run: &RunName| self.part(run).listing().ok().map(|stock| stock.time());
        self.runs().into_iter().filter_map(|run| Some((run.clone(), time(&run)?))).collect()
    }

    /// Removes a run's part, if it is seen to have no copy as late as this.
    pub fn forget(&self, run: &RunName, before: Time) {
        let part = self.part(run);
        let _turn = part.turn();
        if before == Time::MAX || part.listing().is_ok_and(|stock| stock.time() < before) {
            _ = remove_cache(&part.folder);
            lock(&self.audits).remove(run);
        }
    }

    /// Removes the scenarios' files, and the shelf too unless it has copies.
    pub fn tidy(&self) {
        _ = remove_cache(&self.folder.join(INPUTS));
        remove_if_empty(&self.folder);
    }
}

impl<'a> Part<'a> {
    pub fn is_begun(&self) -> bool {
        Store::is_in(&self.folder)
    }

    fn turn(&self) -> MutexGuard<'a, ()> {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(self.run);
        lock(&self.shelf.turns[hash as usize % self.shelf.turns.len()])
    }

    fn stores(&self) -> io::Result<Stores> {
        self.shelf.make(&self.folder)?;
        Stores::in_folder(&self.folder).map_err(error)
    }

    fn listing(&self) -> io::Result<Stock> {
        if self.is_begun() { stock_of(&self.stores()?) } else { Ok(Stock::default()) }
    }

    fn audit(&self) -> Audit {
        lock(&self.shelf.audits).get(self.run).cloned().unwrap_or_default()
    }

    /// Takes some bytes of a file. Each upload has a draft of its own, which is named for its checkpoint's time if it has one.
    fn receive(&mut self, id: FileId, (upload, offset): (u64, u64), bytes: Vec<u8>) -> io::Result<()> {
        let time = if let FileId::Checkpoint(file) = id { file.checkpoint.time } else { Time::MAX };
        let draft = self.folder.join(ARRIVING).join(format!("{}-{upload}", time.0));
        let is_last = bytes.len() < PART_BYTES;
        if offset > 0 || !is_last {
            let mut open = if offset == 0 { self.shelf.begin(&draft)? } else { fs::append(&draft)? };
            let is_next = open.metadata()?.len() == offset;
            let written = if is_next { open.write_all(&bytes) } else { Err(error("a part is missing")) };
            // What a full disk has taken would only be in the way.
            written.inspect_err(|_| _ = fs::remove_file(&draft))?;
        }
        if !is_last {
            return Ok(());
        }
        let _turn = self.turn();
        let bytes = if offset == 0 { Ok(bytes) } else { fs::read(&draft) };
        _ = fs::remove_file(draft);
        self.put(&DataFile::check(id, bytes?.into()).map_err(error)?)
    }

    /// Removes the states, and their drafts, that are no later than the latest whole checkpoint and not of the last two.
    fn prune(&self, stock: &Stock) -> io::Result<()> {
        let (kept, time) =
            (Vec::from_iter(stock.whole().take(2).map(|it| it.commit.checkpoint)), stock.time());
        for draft in entries_of(&self.folder.join(ARRIVING))? {
            let of = draft.file_name().to_str().and_then(|name| name.split_once('-')?.0.parse().ok());
            if of.is_some_and(|of| Time(of) <= time) {
                _ = fs::remove_file(draft.path());
            }
        }
        let (store, runtime) = self.store()?;
        let states = runtime.block_on(store.checkpoint_files()).map_err(error)?.into_iter();
        let old = states.filter(|it| it.checkpoint.time <= time && !kept.contains(&it.checkpoint));
        runtime.block_on(store.remove(old.map(FileId::Checkpoint))).map_err(error)
    }

    fn store(&self) -> io::Result<(Store, records::Runtime)> {
        Ok((Store::existing(&self.folder).map_err(error)?, records::runtime().map_err(error)?))
    }
}

impl Place for Part<'_> {
    /// A file that fails is left out, so that it is sent again. It stays, and is tried again, since it may be the only copy.
    fn stock(&mut self) -> io::Result<Stock> {
        let mut stock = self.listing()?;
        if stock.files.is_empty() {
            return Ok(stock);
        }
        let ((store, runtime), mut audit) = (self.store()?, self.audit());
        let is_sound = |id: FileId| (0..2).any(|_| runtime.block_on(store.is_intact(id.into())));
        audit.failed.retain(|id| stock.files.contains(id) && !is_sound(*id));
        let rows = stock.files.iter().copied().filter(|id| id.piece().is_some());
        let (done, to_come): (Vec<_>, Vec<_>) = rows.partition(|&id| Some(id) <= audit.last);
        // The states are replaced by every copy, but the rows must last.
        let states =
            stock.checkpoints.iter().take(1).flat_map(|it| it.files()).filter(|id| id.piece().is_none());
        let (mut files, mut bytes) = (0, 0);
        for id in to_come.into_iter().chain(done).chain(Vec::from_iter(states)) {
            if files >= REREAD.0 || bytes >= REREAD.1 {
                break;
            } else if is_sound(id) {
                (files, bytes) = (files + 1, bytes + runtime.block_on(store.size_of(id)));
            } else {
                audit.failed.insert(id);
            }
            audit.last = id.piece().map(FileId::Piece);
        }
        stock.files = &stock.files - &audit.failed;
        lock(&self.shelf.audits).insert(self.run.clone(), audit);
        Ok(stock)
    }

    fn get(&mut self, id: FileId) -> io::Result<DataFile> {
        self.stores()?.get(id).map_err(error)
    }

    fn put(&mut self, file: &DataFile) -> io::Result<()> {
        self.stores()?.put(file).map_err(error)?;
        lock(&self.shelf.audits).entry(self.run.clone()).and_modify(|it| _ = it.failed.remove(&file.id()));
        Ok(())
    }

    fn record(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        let _turn = self.turn();
        record_in(&self.stores()?, checkpoint)?;
        let mut stock = self.listing()?;
        stock.files = &stock.files - &self.audit().failed;
        if stock.time() < checkpoint.commit.time() {
            return Err(error("a file is missing"));
        }
        // What stays only takes room.
        _ = self.prune(&stock);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
