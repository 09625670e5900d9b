//! Names in a store or in an etcd that share an id are one run, and have one last commit.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_catalog::RunId;
use warpsim_model::Time;

/// For each id, the last commit under any name that it leads to. Each of the `names` is its ids and its own last commit.
pub(crate) fn last_commits(names: &[(BTreeSet<RunId>, Time)]) -> BTreeMap<RunId, Time> {
    let (mut times, mut has_changed) = (BTreeMap::new(), true);
    while std::mem::take(&mut has_changed) {
        for (ids, last) in names {
            let latest = ids.iter().filter_map(|id| times.get(id).copied()).fold(*last, Time::max);
            ids.iter().for_each(|&id| has_changed |= times.insert(id, latest) != Some(latest));
        }
    }
    times
}
