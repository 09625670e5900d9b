//! Sorting rows in memory, on all cores.

use rayon::prelude::*;
use warpsim_model::Cell;

/// Fewer rows than this are not worth handing to another thread.
const LEAST_SHARE: usize = 8192;

/// Sorts rows of `width` cells by their first cell, then their second, and so on.
pub(crate) fn sorted(cells: &[Cell], width: usize) -> Vec<&[Cell]> {
    // The first cell decides most comparisons. A copy beside the pointer saves them a cache miss each.
    let mut keyed: Vec<_> =
        cells.par_chunks_exact(width).with_min_len(LEAST_SHARE).map(|row| (row[0].0, row)).collect();
    // Most rows come in long runs that are sorted already, which a merge sort makes use of.
    keyed.par_sort_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.cmp(b.1)));
    keyed.into_iter().map(|(_, row)| row).collect()
}
