//! A distribution that merges exactly.

use serde::{Deserialize, Serialize};

use super::{Sealed, Statistics};
use crate::Portable;

/// Each power of two is split into 2⁷ bins, so a bin's middle is within 0.4% of all its values.
const PRECISION: u32 = 7;

/// How many of a value's bits its bin ignores.
#[inline(always)]
fn shift_of(value: u64) -> u32 {
    (value | 1 << PRECISION).ilog2() - PRECISION
}

#[inline(always)]
fn bin_of(value: u64) -> usize {
    ((shift_of(value) as usize) << PRECISION) + (value >> shift_of(value)) as usize
}

/// The values of some quantity, such as a latency. Its total is their [`Histogram`].
#[derive(Default, Serialize, Deserialize, Portable)]
pub struct Distribution(Histogram);

impl Distribution {
    /// Counts one value.
    #[inline(always)]
    pub fn record(&mut self, value: u64) {
        self.0.record(value);
    }

    /// Counts some `values`, which is quicker.
    #[inline(always)]
    pub fn record_all(&mut self, values: &[u32]) {
        let add = |(least, most, sum): (u32, u32, u64), &it: &u32| {
            (least.min(it), most.max(it), sum + u64::from(it))
        };
        let ((least, most, sum), all) = (values.iter().fold((u32::MAX, 0, 0), add), &mut self.0);
        if all.count == 0 || u64::from(least) < all.min || u64::from(most) > all.max {
            return values.iter().for_each(|&value| all.record(value.into()));
        }
        let bins = &mut all.bins[..];
        values.iter().for_each(|&value| bins[bin_of(value.into())] += 1);
        (all.count, all.sum) = (all.count + values.len() as u64, all.sum + u128::from(sum));
    }

    /// Whether two values have the same bin.
    #[inline(always)]
    pub fn are_alike(one: u64, other: u64) -> bool {
        let shift = shift_of(one);
        one >> shift == other >> shift
    }

    /// Counts so many values with this `sum`, of which the least and the greatest [are alike](Self::are_alike).
    #[inline(always)]
    pub fn record_alike(&mut self, extremes: [u64; 2], count: u64, sum: u128) {
        self.0.record_alike(extremes, count, sum);
    }
}

impl Sealed for Distribution {}

impl Statistics for Distribution {
    type Total = Histogram;

    fn merge(&mut self, other: Self) {
        self.0.merge(&other.0);
    }

    fn total(self) -> Histogram {
        self.0
    }
}

/// Counts values in logarithmic bins. The minimum, mean and maximum are exact.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Portable)]
pub struct Histogram {
    count: u64,
    sum: u128,
    min: u64,
    max: u64,
    bins: Vec<u64>,
}

impl Histogram {
    /// Counts one value.
    #[inline(always)]
    pub fn record(&mut self, value: u64) {
        self.record_alike([value; 2], 1, value.into());
    }

    #[inline(always)]
    fn record_alike(&mut self, [least, most]: [u64; 2], count: u64, sum: u128) {
        let bin = bin_of(least);
        match self.bins.get_mut(bin) {
            Some(bin) if self.min <= least && most <= self.max => *bin += count,
            _ => self.record_extremes([least, most], count, bin),
        }
        self.count += count;
        self.sum += sum;
    }

    /// Puts the first values into their bin, or some with the least or the greatest so far.
    #[cold]
    #[inline(never)]
    fn record_extremes(&mut self, [least, most]: [u64; 2], count: u64, bin: usize) {
        self.bins.resize(self.bins.len().max(bin + 1), 0);
        self.bins[bin] += count;
        self.min = if self.count == 0 { least } else { self.min.min(least) };
        self.max = self.max.max(most);
    }

    /// How many values were counted.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// The least value, or 0 if there is none.
    pub fn min(&self) -> u64 {
        self.min
    }

    /// The greatest value, or 0 if there is none.
    pub fn max(&self) -> u64 {
        self.max
    }

    /// The mean, or 0 if there are no values.
    pub fn mean(&self) -> f64 {
        self.sum as f64 / self.count.max(1) as f64
    }

    /// The least value that `share` of all values do not exceed, or 0 if there is none.
    pub fn quantile(&self, share: f64) -> u64 {
        let rank = (share * self.count as f64).ceil() as u64;
        let mut seen = 0;
        let reaches_rank = |&(_, count): &(u64, u64)| {
            seen += count;
            seen >= rank
        };
        self.bins().find(reaches_rank).map_or(self.max, |(value, _)| value)
    }

    /// How many values may be above this one. All that share its bin count, unless it is the largest.
    pub fn most_above(&self, value: u64) -> u64 {
        self.bins.iter().skip(bin_of(value)).filter(|_| value < self.max).sum()
    }

    /// The middle and the count of each bin that is not empty, ascending.
    pub fn bins(&self) -> impl Iterator<Item = (u64, u64)> {
        self.bins.iter().enumerate().filter(|(_, count)| **count > 0).map(|(bin, &count)| {
            let shift = (bin >> PRECISION).saturating_sub(1);
            let start = ((bin - (shift << PRECISION)) as u64) << shift;
            ((start + (1 << shift) / 2).clamp(self.min, self.max), count)
        })
    }

    /// Adds the values of another.
    pub fn merge(&mut self, other: &Self) {
        if other.count == 0 {
            return;
        }
        self.min = if self.count == 0 { other.min } else { self.min.min(other.min) };
        self.max = self.max.max(other.max);
        self.count = self.count.strict_add(other.count);
        self.sum += other.sum;
        self.bins.resize(self.bins.len().max(other.bins.len()), 0);
        for (mine, theirs) in self.bins.iter_mut().zip(&other.bins) {
            *mine += theirs;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(values: impl Iterator<Item = u64>) -> Histogram {
        let mut histogram = Histogram::default();
        values.for_each(|value| histogram.record(value));
        histogram
    }

    #[test]
    fn quantiles_are_within_half_a_percent() {
        let histogram = of((1..=10_000).map(|i| i * i));
        for (share, rank) in [(0.001, 10.0), (0.5, 5000.0), (0.99, 9900.0), (1.0, 10_000.0)] {
            let error = histogram.quantile(share) as f64 / (rank * rank) - 1.0;
            assert!(error.abs() < 0.005, "{share}: {error}");
        }
    }

    #[test]
    fn parts_merge_into_the_whole() {
        let mut merged = Histogram::default();
        for part in [500..9000, 0..0, 3..500] {
            merged.merge(&of(part));
        }
        assert_eq!(merged, of(3..9000));
    }
}
