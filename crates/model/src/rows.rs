//! Rows of tables that have been recorded, and have not yet left memory.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Cell, TableId};

/// Some rows of each of a model's tables, in no order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    tables: Vec<Vec<Cell>>,
    /// Packed intervals of [series](crate::SeriesTable), each with the position of its table.
    chunks: Vec<(usize, Bytes)>,
}

impl Rows {
    /// Adds whole rows to a table.
    pub fn push(&mut self, table: TableId, cells: &[Cell]) {
        if self.tables.len() <= table.0 {
            self.tables.resize_with(table.0 + 1, Vec::new);
        }
        self.tables[table.0].extend_from_slice(cells);
    }

    /// Adds a copy of other rows.
    pub fn extend(&mut self, other: &Self) {
        other.tables().for_each(|(table, cells)| self.push(table, cells));
        self.chunks.extend_from_slice(&other.chunks);
    }

    pub(crate) fn push_chunk(&mut self, table: TableId, chunk: Bytes) {
        self.chunks.push((table.0, chunk));
    }

    /// The packed intervals of series, each with the position of its table.
    pub fn chunks(&self) -> &[(usize, Bytes)] {
        &self.chunks
    }

    /// Takes those out.
    pub fn take_chunks(&mut self) -> Vec<(usize, Bytes)> {
        std::mem::take(&mut self.chunks)
    }

    /// A table's cells, row after row.
    pub fn cells(&self, table: TableId) -> &[Cell] {
        self.tables.get(table.0).map_or(&[], Vec::as_slice)
    }

    /// How many cells there are in all tables. A byte of a packed interval holds about one.
    pub fn cell_count(&self) -> usize {
        self.tables.iter().map(Vec::len).chain(self.chunks.iter().map(|(_, chunk)| chunk.len())).sum()
    }

    pub(crate) fn tables(&self) -> impl Iterator<Item = (TableId, &[Cell])> {
        self.tables.iter().enumerate().map(|(table, cells)| (TableId(table), cells.as_slice()))
    }
}

/// How many rows a table has been given, and of what widths. The published table is checked against it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSize {
    /// How many rows.
    pub rows: u64,
    narrowest: usize,
    widest: usize,
}

impl Default for TableSize {
    fn default() -> Self {
        Self { rows: 0, narrowest: usize::MAX, widest: 0 }
    }
}

impl TableSize {
    pub(crate) fn of_row(row: &[Cell]) -> Self {
        Self { rows: 1, narrowest: row.len(), widest: row.len() }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.rows = self.rows.wrapping_add(other.rows);
        self.narrowest = self.narrowest.min(other.narrowest);
        self.widest = self.widest.max(other.widest);
    }

    /// The width of a row that does not fit a table of this many columns, if there was one.
    pub fn wrong_width(&self, columns: usize) -> Option<usize> {
        [self.narrowest, self.widest].into_iter().find(|&width| self.rows > 0 && width != columns)
    }
}
