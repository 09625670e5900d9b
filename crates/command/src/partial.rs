//! Partial results: what a run has measured before some time, in the form of `result.json`.
//!
//! A checkpoint holds every LP's state at one time, so a partial result needs no workers. Each of the checkpoint's
//! files is boiled down to a small [`Part`] by whoever can read it, and the parts are then added up.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_catalog::{CheckpointId, Commit, PieceId, PieceRange};
use warpsim_cluster::Settings;
use warpsim_model::Time;
use warpsim_rows::Sorter;
use warpsim_run_folder::{Draft, Publication, withdraw_output, withdraw_partial_result_before};
use warpsim_runtime::{Conclusion, FailedFinish, Finished, FinisherProcess, Job, Simulation, Verdict};
use warpsim_store::{DataFile, FileId};

use crate::directory::{self, PARTIAL};
use crate::display::Display;
use crate::failure::{Failure, While};
use crate::received_pieces::ReceivedPieces;
use crate::records::Stores;
use crate::{claim, publish, tables};

const READING: &str = "making partial.json from the last checkpoint";

/// The ledger of one of a checkpoint's files, with what its LPs know.
#[derive(Serialize, Deserialize)]
pub struct Part {
    checkpoint: CheckpointId,
    rank: u32,
    /// How many files the checkpoint has.
    of: u32,
    finished: Result<Finished, FailedFinish>,
}

/// What a host sends its launcher towards a partial result.
#[derive(Serialize, Deserialize)]
pub enum Contribution {
    Part(Part),
    /// The checkpoint's record, which lists its pieces.
    Record(Commit),
    Piece(PieceId, ByteBuf),
}

impl Part {
    fn new(file: &DataFile, finisher: &mut FinisherProcess) -> io::Result<Self> {
        let FileId::Checkpoint(id) = file.id() else { return Err(io::Error::other("it is no checkpoint")) };
        let shards = crate::what_if::all_shards(file).map_err(io::Error::other)?;
        Ok(Self { checkpoint: id.checkpoint, rank: id.rank, of: id.of, finished: finisher.finish(shards)? })
    }

    /// The parts of a checkpoint whose files are in these stores, and have a rank that `is_wanted`.
    pub fn all_in(
        stores: &Stores,
        checkpoint: CheckpointId,
        is_wanted: impl Fn(u32) -> bool,
        settings: &Settings,
    ) -> Result<Vec<Result<Self, Failure>>, Failure> {
        let mut ids = stores.listing().while_(READING)?;
        ids.retain(|id| id.checkpoint == checkpoint && is_wanted(id.rank));
        let files = ids.into_iter().map(|id| stores.get(FileId::Checkpoint(id)).while_(READING));
        let finisher = &mut FinisherProcess::new(&settings.job, settings.limits.handler, checkpoint.time);
        Ok(files.map(|file| Self::new(&file?, finisher).while_(READING)).collect())
    }
}

/// What has arrived so far. Anything that arrives from several hosts is kept once.
#[derive(Default)]
pub struct Parts {
    parts: BTreeMap<(CheckpointId, u32), Part>,
    listed_pieces: BTreeMap<CheckpointId, Vec<PieceRange>>,
    pieces: ReceivedPieces,
}

impl Extend<Part> for Parts {
    fn extend<I: IntoIterator<Item = Part>>(&mut self, parts: I) {
        self.parts.extend(parts.into_iter().map(|part| ((part.checkpoint, part.rank), part)));
    }
}

impl Parts {
    /// Pieces are kept on the disk of the `scratch` folder.
    pub fn add(&mut self, contribution: Contribution, scratch: &Path) -> Result<(), Failure> {
        match contribution {
            Contribution::Part(part) => self.extend([part]),
            Contribution::Record(commit) => _ = self.listed_pieces.insert(commit.checkpoint, commit.rows),
            Contribution::Piece(id, rows) => self.pieces.add(id, &rows, scratch).while_(READING)?,
        }
        Ok(())
    }

    fn of(&self, checkpoint: CheckpointId) -> impl Iterator<Item = &Part> {
        self.parts.values().filter(move |part| part.checkpoint == checkpoint)
    }

    fn finished(&self, checkpoint: CheckpointId) -> impl Iterator<Item = &Finished> {
        self.of(checkpoint).flat_map(|part| &part.finished)
    }

    /// The pieces of a checkpoint, if all have come.
    pub fn pieces(&self, checkpoint: CheckpointId) -> Option<Vec<PieceId>> {
        let ids = self.listed_pieces.get(&checkpoint)?.iter().flat_map(|pieces| pieces.ids());
        ids.map(|id| self.pieces.contains(id).then_some(id)).collect()
    }

    /// A sorter that has the rows of a checkpoint's parts, and is yet to be given its pieces.
    fn sorter(
        &self,
        checkpoint: CheckpointId,
        simulation: &dyn Simulation,
        scratch: &Path,
    ) -> io::Result<Sorter> {
        let mut rows = Sorter::new(simulation.tables(), scratch)?;
        self.finished(checkpoint).try_for_each(|part| rows.add_piece(&part.rows)).map(|()| rows)
    }

    /// Whether all parts of a checkpoint have come.
    pub fn has_all(&self, checkpoint: CheckpointId) -> bool {
        self.of(checkpoint).next().is_some_and(|part| part.of as usize == self.of(checkpoint).count())
    }

    /// What they add up to, or why that can't be said. A `finish` that did not return is an error.
    fn conclude(
        &self,
        checkpoint: CheckpointId,
        simulation: &dyn Simulation,
    ) -> io::Result<Result<Conclusion, String>> {
        if !self.has_all(checkpoint) {
            return Ok(Err("not all of its checkpoint can be read from this machine".into()));
        }
        let failures = self.of(checkpoint).filter_map(|part| part.finished.as_ref().err());
        if let Some(FailedFinish { is_panic, why, .. }) = failures.min_by_key(|failure| failure.lp) {
            return if *is_panic { Ok(Err(explain_panic(why))) } else { Err(io::Error::other(why.clone())) };
        }
        let ledgers = Vec::from_iter(self.finished(checkpoint).map(|part| &part.ledger[..]));
        let verdict = simulation.conclude_partial(&ledgers, checkpoint.time);
        Ok(verdict.map_err(|error| error.to_string()).and_then(unless_panicked))
    }
}

/// A model's `finish` or `conclude` may assume that the run has ended, and panic on a partial one. That is reported as
/// a missing partial result, and not as a bug in the design.
pub fn unless_panicked(verdict: Verdict) -> Result<Conclusion, String> {
    verdict.map_err(|panic| explain_panic(&panic.reason))
}

fn explain_panic(reason: &str) -> String {
    format!("the model can't sum up a run that has not ended: {reason}")
}

/// Publishes the partial result of a checkpoint, from the `parts` at hand or else the files that are in reach. That
/// some are out of reach is a failure, unless they `may_be_elsewhere`.
pub fn publish_checkpoint(
    checkpoint: CheckpointId,
    (mut parts, may_be_elsewhere): (Parts, bool),
    settings: &Settings,
    simulation: &dyn Simulation,
    display: &Display,
) -> Result<(), Failure> {
    let (out, job, until) = (&settings.out, &settings.job, checkpoint.time);
    let stores = Stores::for_reading(out, job, settings.store.as_deref());
    match stores.map(|stores| with_rows(checkpoint, &stores, (job, simulation), settings.limits.handler, out))
    {
        Ok(Ok((conclusion, rows))) => return publish(out, job, until, Ok(conclusion), Some(rows), display),
        Ok(Err(error)) if error.is::<io::Error>() => return Err(error).while_(READING),
        // What the stores lack, the hosts may have sent.
        _ => {}
    }
    if !parts.has_all(checkpoint) {
        let stores = Stores::of_run(out, job, settings.own_store()?)?;
        let found = Part::all_in(&stores, checkpoint, |_| true, settings)?;
        parts.extend(Result::<Vec<_>, _>::from_iter(found)?);
    }
    if !parts.has_all(checkpoint) && !may_be_elsewhere {
        return Err("not all of its files have reached this machine").while_(READING);
    }
    let sort = |pieces: Vec<PieceId>| {
        let mut rows = parts.sorter(checkpoint, simulation, out)?;
        pieces.into_iter().try_for_each(|id| rows.add_piece(&parts.pieces.read(id)?)).map(|()| rows)
    };
    let rows = parts.pieces(checkpoint).map(sort).transpose().while_(READING)?;
    let conclusion = parts.conclude(checkpoint, simulation).while_(READING)?;
    if rows.is_none() && !may_be_elsewhere && conclusion.as_ref().is_ok_and(|it| !it.table_sizes.is_empty()) {
        return Err("not all of its rows have reached this machine").while_(READING);
    }
    publish(out, job, until, conclusion, rows, display)
}

/// What a run would publish if it ended at a checkpoint whose files and rows are all in these stores. The rows are
/// sorted in a `scratch` folder.
pub fn with_rows(
    checkpoint: CheckpointId,
    stores: &Stores,
    (job, simulation): (&Job, &dyn Simulation),
    handler_limit: Duration,
    scratch: &Path,
) -> Result<(Conclusion, Sorter), Box<dyn Error>> {
    let files: Vec<_> = stores.files_of(checkpoint).and_then(Iterator::collect)?;
    let mut parts = Parts::default();
    let mut finisher = FinisherProcess::new(job, handler_limit, checkpoint.time);
    for file in files {
        parts.extend([Part::new(&file, &mut finisher)?]);
    }
    drop(finisher);
    let (conclusion, mut rows) =
        (parts.conclude(checkpoint, simulation)??, parts.sorter(checkpoint, simulation, scratch)?);
    for piece in stores.commit(checkpoint)?.rows.into_iter().flat_map(|pieces| pieces.ids()) {
        rows.add_piece(stores.get(FileId::Piece(piece))?.rows()?)?;
    }
    Ok((conclusion, rows))
}

/// Writes the tables, if their `rows` are at hand, and then `partial.json`. Or it says why there can be none.
pub fn publish(
    out: &Path,
    job: &Job,
    until: Time,
    conclusion: Result<Conclusion, String>,
    rows: Option<Sorter>,
    display: &Display,
) -> Result<(), Failure> {
    let doing = format!("writing {PARTIAL} and its tables in {}", out.display());
    let conclusion = match conclusion {
        Ok(conclusion) => conclusion,
        Err(why) => {
            display.warn(&format!("there is no {PARTIAL}, because {why}"));
            return withdraw_if_earlier(out, until);
        }
    };
    let mut draft = Draft::for_partial_result(out, until).while_(&doing)?;
    match rows {
        _ if conclusion.table_sizes.is_empty() => {}
        Some(rows) => tables::draft(&mut draft, &conclusion, rows).while_(&doing)?,
        None => display.warn("there are no tables so far, since not all rows can be read from this machine"),
    }
    if !claim::has_job(out, job) {
        return Err("job.json has been removed").while_(&doing);
    }
    directory::publishing(out, PARTIAL, || {
        draft.write(PARTIAL, json(&conclusion, job, until).as_bytes()).and_then(|()| draft.publish())
    })?;
    display.partial_result(&publish::summary_text(&conclusion, job), &out.join(PARTIAL));
    Ok(())
}

/// Removes `partial.json` from a folder to which another machine has sent the verdict.
pub fn withdraw_if_over(out: &Path) {
    if Publication::is_in(out) {
        _ = withdraw_output(out, PARTIAL);
    }
}

/// Removes a partial result that is of a time before `until`.
pub(crate) fn withdraw_if_earlier(out: &Path, until: Time) -> Result<(), Failure> {
    withdraw_partial_result_before(out, until)
        .while_(format_args!("removing {}", out.join(PARTIAL).display()))
}

/// The text of `partial.json`.
pub fn json(conclusion: &Conclusion, job: &Job, until: Time) -> String {
    let mut result = publish::result_value(conclusion, job);
    result["until_ps"] = until.0.into();
    directory::pretty(&result)
}
