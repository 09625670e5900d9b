//! An external merge sort for the rows of tables, so that memory does not grow with a run's length.
//!
//! ```text
//! rows as they      pack     pieces: one sorted       Sorter      each table's rows in order,
//! are committed   ───────►   run for each table     ──────────►   a batch at a time
//! ```
//!
//! A host [`pack`]s its workers' rows into pieces, which it stores as it does its checkpoints. Whoever
//! publishes gives all the pieces to a [`Sorter`]. A sequential run gives its rows to one directly.
//!
//! The packed intervals of a [series](warpsim_model::SeriesTable) travel in the same pieces, as *chunks*.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod block;
mod merge;
mod order;
mod series;
mod sorter;

use rayon::prelude::*;
use serde_bytes::ByteBuf;
use warpsim_model::kernel::Rows;
use warpsim_model::{SharedBytes, Table, TableId};

pub use sorter::{SortedTable, Sorter};

/// Rows are packed into a piece once they have this many cells, which take 32 MiB.
pub const CELLS_IN_A_PIECE: usize = 4 << 20;

/// A sorted run for each table, and the chunks of series with the positions of their tables.
type Piece<Run> = (Vec<Run>, Vec<(usize, SharedBytes)>);

/// The same piece for a model that has so many tables. Those that it gains or loses, at the end, have no rows.
pub fn with_tables(piece: &[u8], tables: usize) -> std::io::Result<Vec<u8>> {
    let (mut runs, chunks): Piece<ByteBuf> = postcard::from_bytes(piece).map_err(|_| block::damaged())?;
    runs.resize(tables, ByteBuf::new());
    Ok(postcard::to_stdvec(&(runs, chunks)).expect("bytes can be serialised"))
}

/// Sorts and compresses some rows of these tables into a piece.
pub fn pack(tables: &[Table], rows: &Rows) -> Vec<u8> {
    let sorted_run = |(id, table): (_, &Table)| {
        block::encode_all(&order::sorted(rows.cells(TableId(id)), table.columns.len())).into()
    };
    piece(tables.par_iter().enumerate().map(sorted_run).collect(), rows)
}

/// The same on the calling thread alone.
pub fn pack_alone(tables: &[Table], rows: &Rows) -> Vec<u8> {
    let sorted_run = |(id, table): (_, &Table)| {
        let mut sorted = Vec::from_iter(rows.cells(TableId(id)).chunks_exact(table.columns.len()));
        sorted.sort();
        Vec::from_iter(sorted.chunks(block::ROWS_IN_A_BLOCK).map(block::encode)).concat().into()
    };
    piece(tables.iter().enumerate().map(sorted_run).collect(), rows)
}

fn piece(runs: Vec<ByteBuf>, rows: &Rows) -> Vec<u8> {
    postcard::to_stdvec(&(runs, rows.chunks())).expect("bytes can be serialised")
}

#[cfg(test)]
mod tests {
    use warpsim_model::{Cell, Column, Random};

    use super::*;

    #[test]
    fn one_thread_packs_the_same_piece_as_many() {
        let tables = [Table { name: "pairs", columns: vec![Column::integer("a"), Column::integer("b")] }];
        let (mut rows, mut random) = (Rows::default(), Random::new(1, 0));
        for _ in 0..5 * block::ROWS_IN_A_BLOCK / 2 {
            rows.push(TableId(0), &[random.below(100), random.bits()].map(Cell));
        }
        assert!(pack_alone(&tables, &rows) == pack(&tables, &rows));
    }
}
