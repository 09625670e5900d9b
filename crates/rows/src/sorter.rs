//! Collecting all of a run's rows in scratch files, to read each table's back in order.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use serde_bytes::{ByteBuf, Bytes};
use warpsim_files as fs;
use warpsim_model::kernel::{DeferredRows, Rows};
use warpsim_model::{Cell, Table};

use crate::block::damaged;
use crate::merge::{Limits, Runs};
use crate::series::Chunks;
use crate::{CELLS_IN_A_PIECE, Piece, pack};

/// Takes any number of rows, in any order. Its files have no names, so a crash leaves nothing behind.
pub struct Sorter {
    tables: Vec<Table>,
    runs: Vec<Runs>,
    chunks: Chunks,
    /// Rows that are too few for a piece.
    unpacked: Rows,
    packed_bytes: u64,
}

/// All the rows of one table.
pub struct SortedTable {
    /// The table's name and columns.
    pub table: Table,
    runs: Runs,
    chunks: Arc<Chunks>,
}

impl Sorter {
    /// A sorter for these tables, whose scratch files take room on the disk of `folder`.
    pub fn new(tables: Vec<Table>, folder: &Path) -> io::Result<Self> {
        Self::with_files(tables, || fs::unnamed_file_in(folder))
    }

    /// Likewise, in files that are made in some other way.
    pub fn with_files(tables: Vec<Table>, new_file: impl Fn() -> io::Result<File>) -> io::Result<Self> {
        let empty = |table: &Table| Ok(Runs::new(new_file()?, table.columns.len()));
        let runs = tables.iter().map(empty).collect::<io::Result<_>>()?;
        let chunks = Chunks::new(new_file()?);
        Ok(Self { tables, runs, chunks, unpacked: Rows::default(), packed_bytes: 0 })
    }

    /// Adds rows.
    pub fn add_rows(&mut self, rows: &Rows) -> io::Result<()> {
        self.unpacked.extend(rows);
        self.unpacked.take_chunks().iter().try_for_each(|(table, chunk)| self.chunks.add(*table, chunk))?;
        if self.unpacked.cell_count() >= CELLS_IN_A_PIECE { self.flush() } else { Ok(()) }
    }

    /// Adds the rows of a piece that [`pack`] has made.
    pub fn add_piece(&mut self, piece: &[u8]) -> io::Result<()> {
        let (parts, chunks): Piece<&Bytes> = postcard::from_bytes(piece).map_err(|_| damaged())?;
        if parts.len() != self.runs.len() {
            return Err(damaged());
        }
        self.packed_bytes += piece.len() as u64;
        chunks.iter().try_for_each(|(table, chunk)| self.chunks.add(*table, chunk))?;
        self.runs.iter_mut().zip(parts).try_for_each(|(runs, run)| runs.add(run))
    }

    /// Passes on all the rows so far as pieces, and keeps them too.
    pub fn copy_pieces(&mut self, mut emit: impl FnMut(Vec<u8>) -> io::Result<()>) -> io::Result<()> {
        self.flush()?;
        let (mut chunks, mut index) = (self.chunks.all().peekable(), 0);
        while chunks.peek().is_some() || self.runs.iter().any(|runs| index < runs.count()) {
            let runs = self.runs.iter().map(|runs| runs.get(index).map(ByteBuf::from));
            let (mut piece, mut bytes): (Piece<_>, _) = ((runs.collect::<io::Result<_>>()?, Vec::new()), 0);
            while bytes < CELLS_IN_A_PIECE * size_of::<Cell>()
                && let Some((table, chunk)) = chunks.next().transpose()?
            {
                bytes += chunk.len();
                piece.1.push((table, chunk));
            }
            emit(postcard::to_stdvec(&piece).expect("bytes can be serialised"))?;
            index += 1;
        }
        Ok(())
    }

    /// The size of the pieces that have been added.
    pub fn packed_bytes(&self) -> u64 {
        self.packed_bytes
    }

    /// Begins to read the rows back, while the last are still being worked out. No pieces may be copied after that.
    pub fn read_ahead(&mut self) -> io::Result<()> {
        self.runs.par_iter_mut().try_for_each(|runs| runs.read_ahead(Limits::DEFAULT))
    }

    /// The tables, in the order in which they were given.
    pub fn finish(mut self) -> io::Result<Vec<SortedTable>> {
        self.flush()?;
        let (tables, chunks) = (self.tables.into_iter().zip(self.runs), Arc::new(self.chunks));
        Ok(tables.map(|(table, runs)| SortedTable { table, runs, chunks: chunks.clone() }).collect())
    }

    fn flush(&mut self) -> io::Result<()> {
        let piece = pack(&self.tables, &std::mem::take(&mut self.unpacked));
        self.add_piece(&piece)
    }
}

impl SortedTable {
    /// Passes on all the rows in order, in batches. Each batch but the last is a multiple of `unit` rows.
    pub fn read(self, unit: usize, emit: impl FnMut(&[&[Cell]]) -> io::Result<()>) -> io::Result<()> {
        self.runs.merge(Limits::DEFAULT, unit, emit)
    }

    /// The same for the table of a series whose intervals were stored. Returns how many rows they have made.
    pub fn read_series(
        &self,
        series: &DeferredRows,
        unit: usize,
        emit: impl FnMut(&[&[Cell]]) -> io::Result<()>,
    ) -> io::Result<u64> {
        self.chunks.read(series, (self.table.columns.len(), unit), emit)
    }
}
