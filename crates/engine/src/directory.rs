//! Finding who has an LP.

use warpsim_model::LpId;

/// Finds which of many consecutive ranges holds an LP, in a step or two.
pub(crate) struct Directory<T> {
    /// Each range's end, and its value.
    ranges: Vec<(u32, T)>,
    /// For each stretch of `1 << shift` LPs, the range that holds the first.
    index: Vec<u32>,
    shift: u32,
}

impl<T: Copy> Directory<T> {
    /// From the end and the value of each range, ascending.
    pub fn new(ranges: Vec<(u32, T)>) -> Self {
        let lps = ranges.last().map_or(0, |&(end, _)| end);
        let shift = (lps / 1024).max(1).ilog2();
        let holder = |lp| ranges.partition_point(|&(end, _)| end <= lp) as u32;
        Self { index: (0..lps).step_by(1 << shift).map(holder).collect(), ranges, shift }
    }

    #[inline]
    pub fn find(&self, lp: LpId) -> T {
        let mut range = self.index[lp.index() >> self.shift] as usize;
        // The first step is common and hard to predict, so it takes no branch.
        range += usize::from(self.ranges[range].0 <= lp.0);
        while self.ranges[range].0 <= lp.0 {
            range += 1;
        }
        self.ranges[range].1
    }
}
