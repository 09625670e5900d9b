//! The tables of a replay.

use tempfile::TempDir;
use warpsim_model::kernel::Rows;
use warpsim_rows::Sorter;
use warpsim_runtime::{Conclusion, Simulation};
use warpsim_store::DataFile;

use crate::directory;
use crate::failure::{Failure, While};

const STORING: &str = "writing the replay's tables to a temporary folder, which TMPDIR chooses";

/// Their rows so far, in a private folder.
pub(super) struct ReplayedTables {
    rows: Sorter,
    scratch: TempDir,
}

impl ReplayedTables {
    pub fn new(simulation: &dyn Simulation) -> Result<Self, Failure> {
        let scratch = directory::scratch().while_(STORING)?;
        Ok(Self { rows: Sorter::new(simulation.tables(), scratch.path()).while_(STORING)?, scratch })
    }

    pub fn add_rows(&mut self, rows: &Rows) -> Result<(), Failure> {
        self.rows.add_rows(rows).while_(STORING)
    }

    /// Takes a piece of the checkpoint that the replay starts from.
    pub fn add_piece(&mut self, piece: &DataFile) -> Result<(), Failure> {
        self.rows.add_piece(piece.rows().while_("reading a checkpoint's rows")?).while_(STORING)
    }

    /// Writes them, and returns their folder.
    pub fn write(self, conclusion: &Conclusion) -> Result<TempDir, Failure> {
        crate::tables::write_into(self.scratch.path(), conclusion, self.rows).while_(STORING)?;
        Ok(self.scratch)
    }
}
