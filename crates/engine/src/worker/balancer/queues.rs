//! Dealing blocks out to the workers' queues, so that all workers finish a round at about the same time.

/// A block stays with its worker, and so in its cache, unless that would have this much more than its share.
const TOLERANCE: f64 = 1.05;

/// Takes each block's cost and worker, and moves blocks from workers that have too much to those that have least.
/// The costliest blocks are placed first. Returns them in that order, and the most work that a worker has.
pub(super) fn deal(blocks: &mut [(f64, usize)], workers: usize) -> (Vec<usize>, f64) {
    let most = TOLERANCE * blocks.iter().map(|&(cost, _)| cost).sum::<f64>() / workers as f64;
    let mut order = Vec::from_iter(0..blocks.len());
    order.sort_unstable_by(|&a, &b| blocks[b].0.total_cmp(&blocks[a].0));
    // What each worker has been dealt, and what it would have if the rest of its blocks stayed.
    let (mut dealt, mut expected) = (vec![0.0; workers], vec![0.0; workers]);
    blocks.iter().for_each(|&(cost, worker)| expected[worker] += cost);
    for &block in &order {
        let (cost, worker) = &mut blocks[block];
        let fits = |worker: &usize| dealt[*worker] == 0.0 || dealt[*worker] + *cost <= most;
        if !fits(worker) {
            expected[*worker] -= *cost;
            let roomiest =
                (0..workers).filter(fits).min_by(|&a, &b| f64::total_cmp(&expected[a], &expected[b]));
            let lightest = || (0..workers).min_by(|&a, &b| f64::total_cmp(&dealt[a], &dealt[b]));
            *worker = roomiest.or_else(lightest).unwrap_or(*worker);
            expected[*worker] += *cost;
        }
        dealt[*worker] += *cost;
    }
    (order, dealt.into_iter().fold(0.0, f64::max))
}
