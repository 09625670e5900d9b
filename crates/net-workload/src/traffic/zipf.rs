//! Zipf's law: the `k`-th most popular is chosen in proportion to `1 / k^exponent`.

use std::sync::OnceLock;

use warpsim_model::{Inputs, Invalid, Random, prefetch_at};

use crate::scenario::keys::Keys;

/// So few bands stay in the cache.
const BANDS: u32 = 256;
/// A guess is seldom further off than this.
const NEAR: usize = 3;

pub struct Zipf {
    count: u32,
    exponent: f64,
    weights: OnceLock<Weights>,
}

struct Weights {
    /// The weight of each place and all later ones. Summing from the light end keeps them all exact.
    tails: Vec<f64>,
    /// The whole weight is cut into equal *bands*. For each band, and one more: how many tails are in it or above it.
    /// A search interpolates in this and reads a few tails, where bisecting them all would miss the cache a dozen times.
    guide: Vec<u32>,
    bands_per_weight: f64,
}

impl Weights {
    fn new(count: u32, exponent: f64) -> Self {
        let mut tails = vec![0.0; count as usize + 1];
        for place in (0..count as usize).rev() {
            tails[place] = tails[place + 1] + libm::pow(place as f64 + 1.0, -exponent);
        }
        let bands = count.min(BANDS) as usize;
        let guide = vec![0; bands + 1];
        let mut weights = Self { bands_per_weight: bands as f64 / tails[0], tails, guide };
        let from = |band| weights.tails.partition_point(|&tail| weights.band(tail) >= band) as u32;
        weights.guide = (0..=bands).map(from).collect();
        weights
    }

    #[inline]
    fn band(&self, weight: f64) -> usize {
        ((weight * self.bands_per_weight) as u32 as usize).min(self.guide.len() - 2)
    }

    /// About how many tails are more than `point`.
    #[inline]
    fn guess(&self, point: f64) -> usize {
        let band = self.band(point);
        let (from, to) = (f64::from(self.guide[band + 1]), f64::from(self.guide[band]));
        (to + 0.5 - (to - from) * (point * self.bands_per_weight - band as f64)) as u32 as usize
    }

    /// Just how many are.
    #[inline]
    fn above(&self, point: f64) -> usize {
        let start = self.guess(point).saturating_sub(NEAR);
        let near = self.tails.get(start..start + 2 * NEAR).unwrap_or_default();
        let more = near.iter().filter(|&&tail| tail > point).count();
        if (1..2 * NEAR).contains(&more) {
            return start + more;
        }
        let band = self.band(point);
        let (from, to) = (self.guide[band + 1] as usize, self.guide[band] as usize);
        from + self.tails[from..to].partition_point(|&tail| tail > point)
    }
}

impl Zipf {
    pub fn new(count: u32, exponent: f64, keys: Keys, inputs: &dyn Inputs) -> Result<Self, Invalid> {
        let exponent = keys.within("exponent", exponent, 0.0..=100.0)?;
        let ahead = inputs.is_for_witness().then(|| Weights::new(count, exponent));
        Ok(Self { count, exponent, weights: ahead.map(OnceLock::from).unwrap_or_default() })
    }

    /// A place, from 0. It is never `except`, which there must be another place besides.
    pub fn draw(&self, except: Option<u32>, random: &mut Random) -> u32 {
        let weights = self.weights.get_or_init(|| Weights::new(self.count, self.exponent));
        let tails = &weights.tails;
        let fraction = random.fraction();
        // Both reads of the tails miss the cache, so the second is begun before the first has come.
        prefetch_at(tails.as_ptr().wrapping_add(weights.guess(fraction * tails[0])));
        let skipped = except.unwrap_or(self.count) as usize;
        let (before, after) = (tails[0] - tails[skipped], tails.get(skipped + 1).copied().unwrap_or(0.0));
        let point = fraction * (before + after);
        let (places, point) = match point < after || skipped == 0 {
            true => (skipped + 1..self.count as usize, point),
            false => (0..skipped, point - after + tails[skipped]),
        };
        weights.above(point).min(places.end).saturating_sub(1).max(places.start) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_guide_finds_what_a_search_of_all_tails_does() {
        let mut random = Random::new(1, 0);
        for (count, exponent) in [(1, 1.0), (2, 0.0), (64, 0.0), (1000, 0.6), (1000, 3.0), (3000, 100.0)] {
            let weights = Weights::new(count, exponent);
            let drawn = (0..1000).map(|_| random.fraction() * weights.tails[0]);
            for point in
                weights.tails.iter().flat_map(|tail| [tail.next_down(), *tail, tail.next_up()]).chain(drawn)
            {
                assert_eq!(weights.above(point), weights.tails.partition_point(|&tail| tail > point));
            }
        }
    }

    #[test]
    fn places_are_drawn_by_their_weights() {
        let zipf = Zipf { count: 4, exponent: 1.0, weights: OnceLock::new() };
        let mut random = Random::new(1, 0);
        for except in [None, Some(0), Some(2), Some(3)] {
            let weight = |place| if Some(place) == except { 0.0 } else { 1.0 / f64::from(place + 1) };
            let mut counts = [0.0; 4];
            (0..100_000).for_each(|_| counts[zipf.draw(except, &mut random) as usize] += 1e-5);
            for place in 0..4 {
                let share = weight(place) / (0..4).map(weight).sum::<f64>();
                assert!((counts[place as usize] - share).abs() <= 0.03 * share, "{except:?}: {counts:?}");
            }
        }
    }
}
