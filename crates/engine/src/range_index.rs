//! Finding the range that holds an LP, and so the block or the link that its events go to.

use warpsim_model::LpId;

/// An entry of the index is as long as the shortest range, so that it spans two at most. But there are no more entries than
/// this, or than two for each range.
const INDEX_ENTRIES: u32 = 1 << 15;

/// Finds which of many consecutive ranges holds an LP, nearly always with one look.
pub(crate) struct RangeIndex {
    /// Each range's end, and its value.
    ranges: Vec<(u32, u32)>,
    /// For each stretch of `1 << shift` LPs.
    index: Vec<Stretch>,
    shift: u32,
}

#[derive(Clone, Copy)]
struct Stretch {
    /// The ends of the range that holds its first LP and of the next, and their values.
    ends: [u32; 2],
    values: [u32; 2],
}

impl RangeIndex {
    /// From the end and the value of each range, ascending.
    pub fn new(mut ranges: Vec<(u32, u32)>) -> Self {
        ranges.dedup_by_key(|&mut (end, _)| end);
        let lps = ranges.last().map_or(0, |&(end, _)| end);
        let shift = (lps / INDEX_ENTRIES.max(2 * ranges.len() as u32)).max(1).next_power_of_two().ilog2();
        let shortest = ranges.array_windows().map(|[(start, _), (end, _)]| end - start).min().unwrap_or(lps);
        let shift = shift.max(shortest.max(1).ilog2());
        let mut place = 0;
        let stretch = |first_lp| {
            place += ranges[place..].iter().take_while(|&&(end, _)| end <= first_lp).count();
            let both = [place, (place + 1).min(ranges.len() - 1)].map(|place| ranges[place]);
            Stretch { ends: both.map(|(end, _)| end), values: both.map(|(_, value)| value) }
        };
        Self { index: (0..lps).step_by(1 << shift).map(stretch).collect(), ranges, shift }
    }

    #[inline(always)]
    pub fn find(&self, lp: LpId) -> u32 {
        self.finder()(lp)
    }

    #[inline(always)]
    pub fn finder(&self) -> impl Fn(LpId) -> u32 {
        let (index, shift) = (&self.index[..], self.shift);
        move |LpId(lp)| {
            let Stretch { ends, values } = &index[(lp >> shift) as usize];
            if lp < ends[1] { values[usize::from(lp >= ends[0])] } else { self.search(lp) }
        }
    }

    #[cold]
    fn search(&self, lp: u32) -> u32 {
        self.ranges[self.ranges.partition_point(|&(end, _)| end <= lp)].1
    }
}
