//! Sorting rows in memory, on all cores.

use rayon::prelude::*;
use warpsim_model::Cell;

/// Sorts rows by their first cell, then their second, and so on.
pub(crate) fn sorted<'r>(rows: impl Iterator<Item = &'r [Cell]>) -> Vec<&'r [Cell]> {
    // The first cell decides most comparisons. A copy beside the pointer saves them a cache miss each.
    let mut keyed = Vec::from_iter(rows.map(|row| (row[0].0, row)));
    // Most rows come in long runs that are sorted already, which a merge sort makes use of.
    keyed.par_sort_by(|a, b| a.0.cmp(&b.0).then_with(|| a.1.cmp(b.1)));
    keyed.into_iter().map(|(_, row)| row).collect()
}
