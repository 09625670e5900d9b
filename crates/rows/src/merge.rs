//! Merging one table's sorted runs, on all cores and in bounded memory.
//!
//! A heap of single rows would keep one core busy. So the heap holds blocks, by their first rows. A batch of
//! blocks is read and sorted in parallel, and the rows that no unread block can precede are passed on. What
//! is left over, which is at most one block of each run, joins the next batch.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::fs::File;
use std::io::{self, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rayon::prelude::*;
use warpsim_model::Cell;

use crate::block::{self, Block, ROWS_IN_A_BLOCK};
use crate::order;

/// What bounds a merge's memory.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// How many runs are merged at once. More take several passes.
    pub fan_in: usize,
    /// How many cells are read for one batch.
    pub batch_cells: usize,
}

impl Limits {
    pub const DEFAULT: Self = Self { fan_in: 512, batch_cells: 8 << 20 };
}

/// One table's sorted runs, in a scratch file.
pub(crate) struct Runs {
    file: File,
    width: usize,
    /// Where in the file each run is.
    runs: VecDeque<Range<u64>>,
    /// Rows that have been [read ahead](Self::read_ahead), and are in no run any more.
    ahead: Vec<Cell>,
}

impl Runs {
    pub fn new(file: File, width: usize) -> Self {
        Self { file, width, runs: VecDeque::new(), ahead: Vec::new() }
    }

    pub fn add(&mut self, run: &[u8]) -> io::Result<()> {
        self.write_run(|runs| (&runs.file).write_all(run))
    }

    pub fn count(&self) -> usize {
        self.runs.len()
    }

    /// A run as it was added. Those past the last are empty.
    pub fn get(&self, index: usize) -> io::Result<Vec<u8>> {
        let Range { start, end } = self.runs.get(index).cloned().unwrap_or_default();
        let mut offset = start;
        while offset < end {
            let block = Block::at(&self.file, offset, self.width)?;
            offset = block.body(&self.file).map(|_| block.end())?;
        }
        let mut run = vec![0; (end - start) as usize];
        self.file.read_exact_at(&mut run, start).map(|()| run)
    }

    /// Reads the first batch of its merge. More runs may yet be added.
    pub fn read_ahead(&mut self, limits: Limits) -> io::Result<()> {
        let mut cells = std::mem::take(&mut self.ahead);
        let mut unread = Unread::new(self, self.runs.iter())?;
        self.append_blocks(&unread.take(limits.batch_cells)?, &mut cells)?;
        self.runs = unread.heap.into_iter().map(|Reverse((block, end))| block.start()..end).collect();
        self.ahead = cells;
        Ok(())
    }

    /// Passes on all the rows in order, in batches. Each batch but the last is a multiple of `unit` rows.
    pub fn merge(
        mut self,
        limits: Limits,
        unit: usize,
        emit: impl FnMut(&[&[Cell]]) -> io::Result<()>,
    ) -> io::Result<()> {
        while self.runs.len() > limits.fan_in {
            let excess = self.runs.len() - limits.fan_in;
            let oldest = Vec::from_iter(self.runs.drain(..limits.fan_in.min(excess + 1)));
            self.write_run(|runs| {
                let write = |rows: &[&[Cell]]| (&runs.file).write_all(&block::encode_all(rows));
                runs.merge_once((&oldest, Vec::new()), limits, ROWS_IN_A_BLOCK, write)
            })?;
        }
        let (all, ahead) = (Vec::from(std::mem::take(&mut self.runs)), std::mem::take(&mut self.ahead));
        self.merge_once((&all, ahead), limits, unit, emit)
    }

    /// Takes what `write` appends to the file for one more run.
    fn write_run(&mut self, write: impl FnOnce(&Self) -> io::Result<()>) -> io::Result<()> {
        let start = self.file.stream_position()?;
        write(self)?;
        let run = start..self.file.stream_position()?;
        self.runs.extend((!run.is_empty()).then_some(run));
        Ok(())
    }

    /// Merges some runs, and the `cells` of a first batch that has been read already.
    fn merge_once(
        &self,
        (runs, mut cells): (&[Range<u64>], Vec<Cell>),
        limits: Limits,
        unit: usize,
        mut emit: impl FnMut(&[&[Cell]]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut unread, mut wanted) =
            (Unread::new(self, runs.iter())?, limits.batch_cells.saturating_sub(cells.len()));
        while unread.first_row().is_some() || !cells.is_empty() {
            self.append_blocks(
                &unread.take(std::mem::replace(&mut wanted, limits.batch_cells))?,
                &mut cells,
            )?;
            let rows = order::sorted(&cells, self.width);
            let ready = match unread.first_row() {
                Some(next) => rows.partition_point(|&row| row <= next) / unit * unit,
                None => rows.len(),
            };
            emit(&rows[..ready])?;
            let left_over = rows[ready..].concat();
            cells.clone_from(&left_over);
        }
        Ok(())
    }

    /// Reads blocks onto the end of `cells`. With a list for each, a host's threads would queue for its one heap.
    fn append_blocks(&self, blocks: &[Block], cells: &mut Vec<Cell>) -> io::Result<()> {
        let (start, count) = (cells.len(), blocks.iter().map(Block::cell_count).sum());
        cells.reserve_exact(count);
        cells.par_extend(rayon::iter::repeat_n(Cell(0), count).with_min_len(ROWS_IN_A_BLOCK * self.width));
        let mut room = &mut cells[start..];
        let parts = blocks
            .iter()
            .map(|block| room.split_off_mut(..block.cell_count()).expect("there is room for all"));
        Vec::from_iter(parts)
            .into_par_iter()
            .zip(blocks)
            .try_for_each_init(Vec::new, |varints, (part, block)| block.read(&self.file, part, varints))
    }
}

/// The blocks that a merge has yet to read.
struct Unread<'r> {
    runs: &'r Runs,
    /// The next block of each run, and where that run ends.
    heap: BinaryHeap<Reverse<(Block, u64)>>,
}

impl<'r> Unread<'r> {
    fn new<'a>(runs: &'r Runs, mut some: impl Iterator<Item = &'a Range<u64>>) -> io::Result<Self> {
        let mut unread = Self { runs, heap: BinaryHeap::new() };
        some.try_for_each(|run| unread.push(run.clone())).map(|()| unread)
    }

    fn push(&mut self, rest_of_run: Range<u64>) -> io::Result<()> {
        if !rest_of_run.is_empty() {
            let block = Block::at(&self.runs.file, rest_of_run.start, self.runs.width)?;
            self.heap.push(Reverse((block, rest_of_run.end)));
        }
        Ok(())
    }

    fn first_row(&self) -> Option<&[Cell]> {
        self.heap.peek().map(|Reverse((block, _))| block.first_row.as_slice())
    }

    /// Takes the blocks that begin first, until they have this many cells.
    fn take(&mut self, mut cells: usize) -> io::Result<Vec<Block>> {
        let mut blocks = Vec::new();
        while cells > 0
            && let Some(Reverse((block, end_of_run))) = self.heap.pop()
        {
            self.push(block.end()..end_of_run)?;
            cells = cells.saturating_sub(block.cell_count());
            blocks.push(block);
        }
        Ok(blocks)
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::Random;

    use super::*;

    const SMALL: Limits = Limits { fan_in: 4, batch_cells: 5000 };
    const UNIT: usize = 700;

    /// Merges runs of up to 5,000 rows, checks the result, and returns the size of the largest batch.
    fn check_merge(count: u64, mut make_row: impl FnMut(&mut Random) -> [u64; 2]) -> usize {
        [None, Some(1), Some(3), count.checked_sub(1)]
            .map(|ahead| check_merge_reading_ahead((count, ahead), &mut make_row))
            .into_iter()
            .fold(0, usize::max)
    }

    /// The same, reading `ahead` once the run of that number has been added.
    fn check_merge_reading_ahead(
        (count, ahead): (u64, Option<u64>),
        mut make_row: impl FnMut(&mut Random) -> [u64; 2],
    ) -> usize {
        let (mut random, mut expected) = (Random::new(count, 0), Vec::new());
        let mut runs = Runs::new(tempfile::tempfile().unwrap(), 2);
        for nth in 0..count {
            let mut rows = Vec::from_iter((0..random.below(5000)).map(|_| make_row(&mut random).map(Cell)));
            rows.sort();
            runs.add(&block::encode_all(&Vec::from_iter(rows.iter().map(|row| &row[..])))).unwrap();
            expected.extend(rows);
            if ahead == Some(nth) {
                runs.read_ahead(SMALL).unwrap();
            }
        }
        expected.sort();
        let (mut merged, mut batches) = (Vec::new(), Vec::new());
        let collect = |rows: &[&[Cell]]| {
            merged.extend(rows.concat());
            batches.push(rows.len());
            Ok(())
        };
        runs.merge(SMALL, UNIT, collect).unwrap();
        assert!(merged == expected.concat(), "{count} runs were merged wrongly");
        assert!(batches.iter().rev().skip(1).all(|rows| rows % UNIT == 0));
        batches.into_iter().max().unwrap_or(0)
    }

    #[test]
    fn any_number_of_overlapping_runs_is_merged_in_batches_of_bounded_size() {
        let bound = SMALL.batch_cells / 2 + (SMALL.fan_in + 1) * ROWS_IN_A_BLOCK + UNIT;
        for count in [0, 1, 4, 5, 7, 8, 60] {
            assert!(check_merge(count, |random| [random.below(u64::MAX), random.below(9)]) <= bound);
        }
    }

    #[test]
    fn equal_rows_and_missing_values_are_all_kept() {
        check_merge(20, |random| [random.below(2), [0, Cell::NULL.0][random.below(2) as usize]]);
    }

    #[test]
    fn any_flipped_bit_is_an_error() {
        let run = block::encode_all(&[&[Cell(1), Cell(2)], &[Cell(3), Cell(4)]]);
        for bit in 0..8 * run.len() {
            let (mut runs, mut damaged) = (Runs::new(tempfile::tempfile().unwrap(), 2), run.clone());
            damaged[bit / 8] ^= 1 << (bit % 8);
            runs.add(&damaged).unwrap();
            assert!(runs.merge(SMALL, UNIT, |_| Ok(())).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn a_run_that_is_cut_short_or_garbled_is_an_error() {
        let run = block::encode_all(&[&[Cell(1), Cell(2)], &[Cell(3), Cell(4)]]);
        for damaged in [&run[..run.len() - 1], &run[1..], &[0xff; 64]] {
            let mut runs = Runs::new(tempfile::tempfile().unwrap(), 2);
            runs.add(damaged).unwrap();
            assert!(runs.merge(SMALL, UNIT, |_| Ok(())).is_err());
        }
    }
}
