//! Which workers are on duty. One that has next to nothing to do would only spin, so it sleeps, and its blocks wait in
//! the queues of the *crew*. They remain its own: it has their memory, and takes them back when they grow busy.

/// A worker is worth its core if it has this share of what the busiest has.
const WORTH_A_CORE: f64 = 0.5;
/// Work that would fill no more than this share of such a worker is left to the others.
const ODDS_AND_ENDS: f64 = 0.25;

/// Takes each block's cost and worker, and gives the blocks of the workers that are off duty to those of the crew that have
/// least. Returns the size of the crew.
pub(super) fn gather(blocks: &mut [(f64, usize)], workers: usize) -> usize {
    let mut loads = vec![0.0; workers];
    blocks.iter().for_each(|&(cost, worker)| loads[worker] += cost);
    let busiest = loads.iter().copied().fold(0.0, f64::max);
    let enough = (WORTH_A_CORE * busiest).max(f64::MIN_POSITIVE);
    let needed: f64 = loads.iter().map(|load| (load / enough).min(1.0)).sum();
    let size = ((needed - ODDS_AND_ENDS).ceil() as usize).clamp(1, workers);
    if size == workers {
        return size;
    }
    // Of those that have too little, the first are chosen, so that the crew does not change by chance.
    let mut ranking = Vec::from_iter(0..workers);
    ranking.sort_by_key(|&worker| loads[worker] < enough);
    let crew = &ranking[..size];
    let mut is_on_duty = vec![false; workers];
    crew.iter().for_each(|&worker| is_on_duty[worker] = true);
    for (cost, worker) in blocks.iter_mut().filter(|(_, worker)| !is_on_duty[*worker]) {
        *worker = crew.iter().copied().min_by(|&a, &b| loads[a].total_cmp(&loads[b])).unwrap_or(*worker);
        loads[*worker] += *cost;
    }
    size
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The crew of eight workers that have a block each.
    fn crew(costs: [f64; 8]) -> Vec<usize> {
        let mut blocks = Vec::from_iter(costs.into_iter().zip(0..));
        let size = gather(&mut blocks, 8);
        let mut crew = Vec::from_iter(blocks.iter().map(|&(_, worker)| worker));
        crew.sort_unstable();
        crew.dedup();
        assert_eq!(crew.len(), size);
        crew
    }

    #[test]
    fn only_workers_that_are_worth_their_cores_are_on_duty() {
        assert_eq!(crew([90., 80., 100., 60., 70., 90., 95., 85.]).len(), 8);
        assert_eq!(crew([1., 100., 1., 1., 90., 1., 1., 70.]), [1, 4, 7]);
        assert_eq!(crew([10., 10., 10., 100., 10., 10., 10., 10.]), [0, 1, 3]);
    }
}
