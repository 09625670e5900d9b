//! `warpsim run --from`: converts the latest safe checkpoint of an earlier run into one of the new scenario.
//!
//! It is stored in the new run's folder as if that run had taken it. The hosts then resume from it as from any other.

use std::path::Path;

use rayon::prelude::*;
use warpsim_catalog::{CheckpointFileId, Commit, PieceRange};
use warpsim_cluster::{Folder, Settings, job_mark, saved_name};
use warpsim_engine::what_if::Converter;
use warpsim_engine::worker::{Checkpoint, Shard};
use warpsim_model::{Divergence, Time};
use warpsim_recovery::HostId;
use warpsim_runtime::{Job, Simulation};
use warpsim_store::{DataFile, FileId, JobMark, Store};

use crate::claim;
use crate::display::Display;
use crate::failure::{Failure, While};
use crate::records::Stores;
use crate::scenario::{self, ModelKind, changed_keys};

/// So many hosts get copies of their own of the checkpoint to start from. Any others get links to those, to save room.
const COPIES: usize = 3;

/// The earlier run that a what-if starts from.
pub struct Parent<'a> {
    folder: &'a Path,
    job: Job,
    stores: Stores,
}

/// The record and the files of a checkpoint.
type Converted = (Commit, Vec<DataFile>);

/// A checkpoint of the new scenario.
pub struct Branch {
    pub commit: Commit,
    files: Vec<DataFile>,
    /// The parent's, which hold its rows.
    stores: Stores,
    tables: usize,
    job: JobMark,
}

/// The converter from the checkpoints of one job to those of another, unless they differ from time zero.
pub fn converter<'a>(
    (old_job, old): (&Job, &'a dyn Simulation),
    (new_job, new): (&Job, &'a dyn Simulation),
) -> Result<Box<dyn Converter + 'a>, Divergence> {
    // A file that only one job has counts too: no key shows how many files a trace has, or an optional one.
    let has_changed = |name: &&String| new_job.files.get(*name) != old_job.files.get(*name);
    match old_job.files.keys().chain(new_job.files.keys()).find(has_changed) {
        Some(name) => Err(Divergence { time: Time::ZERO, reason: format!("the file {name} has changed") }),
        None => new.converter(old, &changed_keys(old_job, new_job)),
    }
}

impl<'a> Parent<'a> {
    /// Its checkpoints are looked for in its folder, and in the `shared` store if there is one.
    pub fn open(folder: &'a Path, shared: Option<&str>) -> Result<Self, Failure> {
        let job = claim::require_job(folder)?;
        let stores = Stores::of_run(folder, &job, None)?.patient().with_shared(folder, &job, shared)?;
        Ok(Self { folder, job, stores })
    }

    /// Whether a run has yet to be given the checkpoint to start from, or was stopped before that had all its copies.
    pub fn is_needed(&self, settings: &Settings, hosts: usize) -> Result<bool, Failure> {
        let own = Stores::of_run(&settings.out, &settings.job, settings.own_store()?)?.patient();
        let Some(last) = own.last_commit().while_("looking for checkpoints")? else { return Ok(true) };
        let copies = if settings.store.is_some() { 1 } else { hosts.min(COPIES) };
        // Otherwise it would be said to branch earlier than it resumes.
        let can_give_it = || {
            let whole = self.stores.whole_checkpoints().unwrap_or_default();
            let is_sound = |(commit, files): &(Commit, Vec<CheckpointFileId>)| {
                let mut ids = files.iter().copied().map(FileId::Checkpoint).chain(pieces_of(commit));
                ids.all(|id| self.stores.get(id).is_ok())
            };
            settings.options.until.is_none_or(|until| last.time <= until)
                && whole.iter().find(|(commit, _)| commit.checkpoint == last).is_some_and(is_sound)
        };
        Ok(own.count_records(last).while_("looking for checkpoints")? < copies && can_give_it())
    }

    /// Converts its latest checkpoint up to `until` that the new job's differences can't have affected, and tells the user
    /// where the run starts.
    pub fn branch(
        self,
        new: (&Job, &dyn Simulation),
        until: Option<Time>,
        models: &[ModelKind],
        display: &Display,
    ) -> Option<Branch> {
        let (found, why_not_later) = self
            .convert_latest(new, until.unwrap_or(Time::MAX), models)
            .unwrap_or_else(|why| (None, Some(why)));
        let time = found.as_ref().map_or(Time::ZERO, |(commit, _)| commit.time());
        display.branched(self.folder, time, why_not_later.as_deref());
        let (commit, files) = found?;
        Some(Branch {
            commit,
            files,
            stores: self.stores,
            tables: new.1.tables().len(),
            job: job_mark(new.0),
        })
    }

    /// It comes with a clause that says why no later one will do. The error is such a clause for them all.
    fn convert_latest(
        &self,
        new: (&Job, &dyn Simulation),
        until: Time,
        models: &[ModelKind],
    ) -> Result<(Option<Converted>, Option<String>), String> {
        let folder = self.folder.display();
        if (&self.job.model, self.job.version) != (&new.0.model, new.0.version) {
            return Err(format!("{folder} is a run of another model, or of another version of it"));
        }
        claim::require_this_build(self.folder).map_err(|failure| failure.to_string())?;
        let old = scenario::rebuild(&self.job, models).map_err(|failure| failure.to_string())?;
        let converter = converter((&self.job, &*old), new).map_err(|divergence| divergence.reason)?;
        let Divergence { time: latest, reason } = converter.divergence();
        let checkpoints = self.stores.whole_checkpoints().map_err(|error| error.to_string())?;
        let Some((first, _)) = checkpoints.first().filter(|_| latest > Time::ZERO) else {
            let none = format!(
                "{folder} has no checkpoint that can be read from here: run it with --keep-checkpoints"
            );
            return Err(if latest == Time::ZERO { reason } else { none });
        };
        let mut why_not = None;
        for (commit, ids) in checkpoints.iter().rev() {
            let time = commit.time();
            let which = if time == first.time() { "the first" } else { "the next" };
            let place = format!("{which} checkpoint in {folder}");
            why_not = Some(if time > latest {
                format!("{reason}, and {place} is at {time}")
            } else if time > until {
                format!("{place} is at {time}, which is after --until")
            } else {
                match self.convert(commit, ids, (job_mark(new.0), &*converter)) {
                    Ok(files) => return Ok((Some((commit.clone(), files)), why_not)),
                    Err(why) => format!("by {time} ({place}), {why}"),
                }
            });
        }
        Ok((None, why_not))
    }

    fn convert(
        &self,
        commit: &Commit,
        ids: &[CheckpointFileId],
        (job, converter): (JobMark, &dyn Converter),
    ) -> Result<Vec<DataFile>, String> {
        let (mut files, mut goes_on) = (Vec::new(), false);
        for &id in ids {
            let file = self.stores.get(FileId::Checkpoint(id)).map_err(|error| error.to_string())?;
            let (owners, shards) = file
                .owners()
                .and_then(|owners| Ok((owners, all_shards(&file)?)))
                .map_err(|error| error.to_string())?;
            let convert = |shard: Shard| Ok((shard.lps.clone(), converter.convert(shard, commit.time())?));
            warpsim_runtime::start_rayon();
            // The error that is told is always the first LP's.
            let shards = Vec::from_par_iter(shards.into_par_iter().map(convert));
            let shards = shards.into_iter().collect::<Result<Vec<_>, String>>()?;
            goes_on = goes_on || shards.iter().any(|(_, shard)| converter.goes_on(shard, commit.time()));
            files.push(DataFile::of_shards(job, id, &owners, &shards));
        }
        // Damage that showed only once the run had been told where it starts would leave it with no way on.
        for piece in pieces_of(commit) {
            self.stores.get(piece).map_err(|error| error.to_string())?;
        }
        if goes_on { Ok(files) } else { Err("the new run has already ended".into()) }
    }
}

pub(crate) fn all_shards(file: &DataFile) -> Result<Vec<Shard>, warpsim_store::Damaged> {
    file.shards(std::slice::from_ref(&(0..u32::MAX)))
}

/// The checkpoint at `time`, of which these are all the files.
pub fn checkpoint_in(files: &[DataFile], time: Time) -> Result<Checkpoint, Failure> {
    let shards =
        files.iter().map(all_shards).collect::<Result<Vec<_>, _>>().while_("reading a checkpoint")?;
    Ok(Checkpoint { time, shards: shards.into_iter().flatten().collect() })
}

pub fn pieces_of(commit: &Commit) -> impl Iterator<Item = FileId> {
    commit.rows.iter().copied().flat_map(PieceRange::ids).map(FileId::Piece)
}

impl Branch {
    /// Gives it to the run's shared store, or else to each of its `hosts` whose folder is on this machine. A host whose
    /// disk fails is left out, like one that has lost its disk. The error is for when all have been.
    pub fn install(&self, settings: &Settings, hosts: usize) -> Result<(), Failure> {
        let folder = |host| Folder::of(&settings.out, host).join(saved_name(&settings.job));
        let (mut holders, mut outcome) = (Vec::new(), Ok(()));
        for host in (0..if settings.store.is_some() { 1 } else { hosts as u32 }).map(HostId) {
            let link = || {
                Folder::make(&settings.out, host).map_err(std::io::Error::other)?;
                Store::link_files(&folder(holders[host.index() % COPIES]), &folder(host))
            };
            if holders.len() < COPIES || link().is_err() {
                outcome = self.write_for(host, settings).inspect(|()| holders.push(host));
            }
        }
        if holders.is_empty() { outcome } else { Ok(()) }
    }

    /// The record is written last, so a crash leaves no checkpoint that is half there.
    fn write_for(&self, host: HostId, settings: &Settings) -> Result<(), Failure> {
        let doing = format!("storing the checkpoint to start from in {}", settings.out.display());
        let stores =
            Stores::for_writing(&settings.out, host, &settings.job, settings.own_store()?)?.patient();
        self.files.iter().try_for_each(|file| stores.put(file)).while_(&doing)?;
        self.pieces().try_for_each(|piece| stores.put(&piece?).while_(&doing))?;
        stores.record(&self.commit).while_(&doing)
    }

    /// All of its shards.
    pub fn checkpoint(&self) -> Result<Checkpoint, Failure> {
        checkpoint_in(&self.files, self.commit.time())
    }

    /// The rows of tables that were written before it.
    pub fn pieces(&self) -> impl Iterator<Item = Result<DataFile, Failure>> {
        const DOING: &str = "reading the rows of the run to start from";
        self.commit.rows.iter().copied().flat_map(PieceRange::ids).map(|id| {
            let piece = self.stores.get(FileId::Piece(id)).while_(DOING)?;
            Ok(DataFile::of_rows(
                self.job,
                id,
                warpsim_rows::with_tables(piece.rows().while_(DOING)?, self.tables).while_(DOING)?,
            ))
        })
    }
}
