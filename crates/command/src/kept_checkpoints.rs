//! When `--keep-checkpoints` takes them, and how a sequential run stores checkpoints.

use std::iter::successors;
use std::path::Path;

use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, EpochId, PieceRange};
use warpsim_engine::worker::Checkpoint;
use warpsim_engine::{Owners, Totals, count_lps};
use warpsim_model::kernel::Rows;
use warpsim_model::{Table, Time};
use warpsim_rows::CELLS_IN_A_PIECE;
use warpsim_runtime::{Job, Simulation};
use warpsim_store::{DataFile, Error};

use crate::failure::Failure;
use crate::records::Stores;

/// This many checkpoints are spread evenly over the time for which a model expects to be busy.
const EVENLY_SPREAD: u64 = 10;
/// After that, or in a run that lasts longer than it expects to, each is later than the last by `1 / GROWTH` of its
/// time.
const GROWTH: u64 = 4;

/// The virtual times at which a run that is `busy` for this long takes checkpoints to keep, besides those that the wall
/// clock calls for.
pub fn spread_over(busy: Time) -> Vec<Time> {
    let Some(step) = round_step(busy, EVENLY_SPREAD) else { return Vec::new() };
    let next = |&steps: &u64| steps.checked_add(if steps < EVENLY_SPREAD { 1 } else { steps / GROWTH });
    successors(Some(1), next).map_while(|steps| steps.checked_mul(step).map(Time)).collect()
}

/// The picoseconds in about one of so many `parts` of a time, if there are any. People read the times of checkpoints, so it
/// has two significant digits.
pub fn round_step(Time(time): Time, parts: u64) -> Option<u64> {
    let unit = 10u64.pow((time / parts).checked_ilog10()?.saturating_sub(1));
    Some((time / parts + unit / 2) / unit * unit)
}

/// Stores a sequential run's checkpoints, and the rows before each, as the only host of a parallel run would.
pub struct CheckpointWriter {
    stores: Stores,
    job: warpsim_store::JobMark,
    /// Whether later commands must not prune them.
    keeps: bool,
    tables: Vec<Table>,
    lps: u32,
    /// The pieces so far: those that the run began with, and then its own.
    inherited: Vec<PieceRange>,
    own: PieceRange,
    unstored: Rows,
}

impl CheckpointWriter {
    pub fn new(out: &Path, job: &Job, simulation: &dyn Simulation, keeps: bool) -> Result<Self, Failure> {
        Ok(Self {
            stores: Stores::for_writing(out, warpsim_engine::HostId(0), job, None)?,
            job: warpsim_cluster::job_mark(job),
            keeps,
            tables: simulation.tables(),
            lps: count_lps(&simulation.layout()),
            inherited: Vec::new(),
            own: PieceRange::empty(EpochId(warpsim_transport::random()), 0),
            unstored: Rows::default(),
        })
    }

    /// Takes a piece of the checkpoint that the run starts from.
    pub fn inherit(&mut self, piece: &DataFile, origin: &Commit) -> Result<(), Error> {
        self.follow(origin);
        self.stores.put(piece)
    }

    /// Goes on from a checkpoint whose pieces are here already.
    pub fn follow(&mut self, origin: &Commit) {
        self.inherited.clone_from(&origin.rows);
    }

    /// Whether a piece that it would list is gone, as after the folder has been removed.
    pub fn has_lost_a_piece(&self) -> Result<bool, Error> {
        let present = self.stores.pieces()?;
        Ok(self.ranges().flat_map(PieceRange::ids).any(|piece| !present.contains(&piece)))
    }

    fn ranges(&self) -> impl Iterator<Item = PieceRange> {
        self.inherited.iter().copied().chain([self.own]).filter(|rows| !rows.is_empty())
    }

    pub fn add_piece(&mut self, piece: Vec<u8>) -> Result<(), Error> {
        self.stores.put(&DataFile::of_rows(self.job, self.own.next(), piece)).map(|()| self.own.end += 1)
    }

    pub fn add_rows(&mut self, rows: &Rows) -> Result<(), Error> {
        self.unstored.extend(rows);
        if self.unstored.cell_count() >= CELLS_IN_A_PIECE { self.store_rows() } else { Ok(()) }
    }

    pub fn keep(&mut self, Checkpoint { time, shards }: Checkpoint, totals: Totals) -> Result<(), Error> {
        self.store_rows()?;
        let checkpoint = CheckpointId { time, epoch: self.own.epoch };
        let id = CheckpointFileId { checkpoint, rank: 0, of: 1, first_lp: 0, end_lp: self.lps };
        let shards = Vec::from_iter(shards.into_iter().map(|shard| (shard.lps.clone(), shard)));
        self.stores.put(&DataFile::of_shards(self.job, id, &Owners::new(1, [(self.lps, 0)]), &shards))?;
        let commit = Commit { checkpoint, totals, rows: self.ranges().collect() };
        if self.keeps { self.stores.record_as_kept(&commit) } else { self.stores.record(&commit) }
    }

    /// Notes that a signal has stopped the run at its checkpoint of this time.
    pub fn note_interruption(&self, time: Time, is_what_if: bool) -> Result<CheckpointId, Error> {
        let checkpoint = CheckpointId { time, epoch: self.own.epoch };
        self.stores.note_interruption(checkpoint, is_what_if).map(|()| checkpoint)
    }

    fn store_rows(&mut self) -> Result<(), Error> {
        let rows = std::mem::take(&mut self.unstored);
        if rows.cell_count() > 0 { self.add_piece(warpsim_rows::pack(&self.tables, &rows)) } else { Ok(()) }
    }
}
