//! Partial results: what a run has measured before some time, in the form of `result.json`.
//!
//! A checkpoint holds every LP's state at one time, so a partial result needs no workers. Each of the checkpoint's
//! files is boiled down to a small [`Part`] by whoever can read it, and the parts are then added up.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_catalog::{CheckpointId, Commit, PieceId, PieceRange};
use warpsim_cluster::{
    DraftFolder, PARTIAL_TABLES, Publication, Settings, draft_of, is_written, reveal_partial_tables,
};
use warpsim_model::Time;
use warpsim_rows::Sorter;
use warpsim_runtime::{Conclusion, Job, Simulation, Verdict};
use warpsim_store::{DataFile, FileId, is_absent, unless_absent};

use crate::directory::{self, JOB, PARTIAL};
use crate::display::Display;
use crate::failure::{Failure, While};
use crate::received_pieces::ReceivedPieces;
use crate::records::Stores;
use crate::{claim, publish, tables};

const READING: &str = "making partial.json from the last checkpoint";

/// The ledger of one of a checkpoint's files, with what its LPs know.
#[derive(Serialize, Deserialize)]
pub(crate) struct Part {
    checkpoint: CheckpointId,
    rank: u32,
    /// How many files the checkpoint has.
    of: u32,
    ledger: ByteBuf,
    /// The rows that those LPs add to the tables, packed.
    rows: ByteBuf,
}

/// What a host sends its launcher towards a partial result.
#[derive(Serialize, Deserialize)]
pub(crate) enum Contribution {
    Part(Part),
    /// The checkpoint's record, which lists its pieces.
    Record(Commit),
    Piece(PieceId, ByteBuf),
}

impl Part {
    pub fn new(file: &DataFile, simulation: &dyn Simulation) -> io::Result<Self> {
        let FileId::Checkpoint(id) = file.id() else { return Err(io::Error::other("it is no checkpoint")) };
        let shards = crate::what_if::all_shards(file).map_err(io::Error::other)?;
        let (ledger, rows) = simulation.partial_ledger(&shards, id.checkpoint.time)?;
        let rows = warpsim_rows::pack(&simulation.tables(), &rows).into();
        Ok(Self { checkpoint: id.checkpoint, rank: id.rank, of: id.of, ledger: ledger.into(), rows })
    }

    /// The parts of a checkpoint whose files are in these stores, and have a rank that `is_wanted`.
    pub fn all_in(
        stores: &Stores,
        checkpoint: CheckpointId,
        is_wanted: impl Fn(u32) -> bool,
        simulation: &dyn Simulation,
    ) -> Result<Vec<Result<Self, Failure>>, Failure> {
        let mut ids = stores.listing().while_(READING)?;
        ids.retain(|id| id.checkpoint == checkpoint && is_wanted(id.rank));
        let files = ids.into_iter().map(|id| stores.get(FileId::Checkpoint(id)).while_(READING));
        Ok(files.map(|file| Self::new(&file?, simulation).while_(READING)).collect())
    }
}

/// What has arrived so far. Anything that arrives from several hosts is kept once.
#[derive(Default)]
pub(crate) struct Parts {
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
        self.of(checkpoint).try_for_each(|part| rows.add_piece(&part.rows)).map(|()| rows)
    }

    /// The ledgers of a checkpoint, if all have come.
    pub fn ledgers(&self, checkpoint: CheckpointId) -> Option<Vec<&[u8]>> {
        let parts = Vec::from_iter(self.of(checkpoint));
        (parts.first()?.of as usize == parts.len())
            .then(|| parts.iter().map(|part| &part.ledger[..]).collect())
    }

    /// What they add up to, or why that can't be said.
    pub fn conclude(
        &self,
        checkpoint: CheckpointId,
        simulation: &dyn Simulation,
    ) -> Result<Conclusion, String> {
        let ledgers =
            self.ledgers(checkpoint).ok_or("not all of its checkpoint can be read from this machine")?;
        unless_panicked(
            simulation.conclude_partial(&ledgers, checkpoint.time).map_err(|error| error.to_string())?,
        )
    }
}

/// A model's `finish` or `conclude` may assume that the run has ended, and panic on a partial one. That is reported as
/// a missing partial result, and not as a bug in the design.
pub(crate) fn unless_panicked(verdict: Verdict) -> Result<Conclusion, String> {
    verdict.map_err(|panic| format!("the model can't sum up a run that has not ended: {}", panic.reason))
}

/// Publishes the partial result of a checkpoint, from the `parts` at hand or else the files that are in reach. That
/// some are out of reach is a failure, unless they `may_be_elsewhere`.
pub(crate) fn publish_checkpoint(
    checkpoint: CheckpointId,
    (mut parts, may_be_elsewhere): (Parts, bool),
    settings: &Settings,
    simulation: &dyn Simulation,
    display: &Display,
) -> Result<(), Failure> {
    let (out, job, until) = (&settings.out, &settings.job, checkpoint.time);
    let stores = Stores::for_reading(out, job, settings.store.as_deref());
    match stores.map(|stores| with_rows(checkpoint, &stores, simulation, out)) {
        Ok(Ok((conclusion, rows))) => return publish(out, job, until, Ok(conclusion), Some(rows), display),
        Ok(Err(error)) if error.is::<io::Error>() => return Err(error).while_(READING),
        // What the stores lack, the hosts may have sent.
        _ => {}
    }
    if parts.ledgers(checkpoint).is_none() {
        let stores = Stores::of_run(out, job, settings.own_store()?)?;
        let found = Part::all_in(&stores, checkpoint, |_| true, simulation)?;
        parts.extend(Result::<Vec<_>, _>::from_iter(found)?);
    }
    if parts.ledgers(checkpoint).is_none() && !may_be_elsewhere {
        return Err("not all of its files have reached this machine").while_(READING);
    }
    let sort = |pieces: Vec<PieceId>| {
        let mut rows = parts.sorter(checkpoint, simulation, out)?;
        pieces.into_iter().try_for_each(|id| rows.add_piece(&parts.pieces.read(id)?)).map(|()| rows)
    };
    let rows = parts.pieces(checkpoint).map(sort).transpose().while_(READING)?;
    publish(out, job, until, parts.conclude(checkpoint, simulation), rows, display)
}

/// What a run would publish if it ended at a checkpoint whose files and rows are all in these stores. The rows are
/// sorted in a `scratch` folder.
pub(crate) fn with_rows(
    checkpoint: CheckpointId,
    stores: &Stores,
    simulation: &dyn Simulation,
    scratch: &Path,
) -> Result<(Conclusion, Sorter), Box<dyn Error>> {
    let files: Vec<_> = stores.files_of(checkpoint).and_then(Iterator::collect)?;
    let mut parts = Parts::default();
    for file in files {
        parts.extend([Part::new(&file, simulation)?]);
    }
    let (conclusion, mut rows) =
        (parts.conclude(checkpoint, simulation)?, parts.sorter(checkpoint, simulation, scratch)?);
    for piece in stores.commit(checkpoint)?.rows.into_iter().flat_map(|pieces| pieces.ids()) {
        rows.add_piece(stores.get(FileId::Piece(piece))?.rows()?)?;
    }
    Ok((conclusion, rows))
}

/// Writes the tables, if their `rows` are at hand, and then `partial.json`. Or it says why there can be none.
pub(crate) fn publish(
    out: &Path,
    job: &Job,
    until: Time,
    conclusion: Result<Conclusion, String>,
    rows: Option<Sorter>,
    display: &Display,
) -> Result<(), Failure> {
    withdraw_if_earlier(out, until)?;
    let doing = format!("writing tables in {}", out.display());
    let draft = DraftFolder::new(out, PARTIAL_TABLES).while_(&doing)?;
    match (conclusion.as_ref().ok().filter(|conclusion| !conclusion.table_sizes.is_empty()), rows) {
        (Some(conclusion), Some(rows)) => {
            drop(tables::write_into(draft.path(), conclusion, rows).while_(&doing)?)
        }
        (Some(_), None) => {
            display.warn("there are no tables so far, since not all rows can be read from this machine")
        }
        (None, _) => {}
    }
    // If the folder has become another run's meanwhile, writing `partial.json` says so.
    if claim::has_job(out, job) {
        reveal_partial_tables(draft, out).while_(&doing)?;
    }
    match conclusion {
        Ok(conclusion) => {
            write(out, &json(&conclusion, job, until))?;
            display.partial_result(&publish::summary_text(&conclusion, job), &out.join(PARTIAL));
        }
        Err(why) => {
            publish::withdraw(out, &[PARTIAL])?;
            display.warn(&format!("there is no {PARTIAL}, because {why}"));
        }
    }
    Ok(())
}

/// Removes `partial.json` from a folder to which another machine has sent the verdict.
pub(crate) fn withdraw_if_over(out: &Path) {
    if Publication::is_in(out) {
        _ = publish::withdraw(out, &[PARTIAL]);
    }
}

/// Writes the file so that no host which has seen an earlier one can still [take it away](withdraw_if_earlier).
fn write(out: &Path, text: &str) -> Result<(), Failure> {
    directory::publish_after(&[JOB], out, PARTIAL, text)?;
    directory::remove_draft_folders(out, PARTIAL);
    if is_absent(&out.join(PARTIAL)) && !is_absent(&out.join(JOB)) && !Publication::is_in(out) {
        directory::publish_after(&[JOB], out, PARTIAL, text)?;
    }
    Ok(())
}

/// Removes a `partial.json` that is of a time before `until`, so that it is not taken for that time's.
///
/// A host that shares the folder may replace it between the look and the removal. So the file is moved into a bin that was
/// made before the look, and that host [removes all bins](write) before it makes sure that its file is there.
pub(crate) fn withdraw_if_earlier(out: &Path, until: Time) -> Result<(), Failure> {
    let is_earlier = || {
        let partial: serde_json::Value = directory::read_json(&out.join(PARTIAL)).unwrap_or_default();
        partial["until_ps"].as_u64().is_some_and(|time| Time(time) < until)
    };
    if !is_earlier() {
        return Ok(());
    }
    let (file, bin) = (out.join(PARTIAL), draft_of(out, PARTIAL));
    let withdraw = || {
        fs::create_dir(&bin)?;
        if is_earlier() && is_written(out, PARTIAL)? {
            unless_absent(fs::rename(&file, bin.join(PARTIAL)))?;
        }
        io::Result::Ok(())
    };
    let withdrawn = withdraw();
    _ = fs::remove_dir_all(&bin);
    withdrawn.while_(format_args!("removing {}", file.display()))
}

/// The text of `partial.json`.
pub(crate) fn json(conclusion: &Conclusion, job: &Job, until: Time) -> String {
    let mut result = publish::result_value(conclusion, job);
    result["until_ps"] = until.0.into();
    directory::pretty(&result)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_was_paused_as_it_withdrew_an_earlier_partial_result_cannot_take_the_new_one() {
        let out = tempfile::tempdir().unwrap();
        let (out, job) = (out.path(), r#"{"model": "a", "version": 1, "scenario": "", "files": {}}"#);
        fs::write(out.join(JOB), job).unwrap();
        let bin = draft_of(out, PARTIAL);
        fs::create_dir(&bin).unwrap();
        write(out, r#"{"until_ps": 2}"#).unwrap();
        assert!(fs::rename(out.join(PARTIAL), bin.join(PARTIAL)).is_err());
        for (until, stays) in [(2, true), (3, false)] {
            withdraw_if_earlier(out, Time(until)).unwrap();
            assert_eq!(out.join(PARTIAL).exists(), stays);
        }
    }
}
