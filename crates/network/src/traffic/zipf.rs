//! Zipf's law: the `k`-th most popular is chosen in proportion to `1 / k^exponent`.

use std::sync::OnceLock;

use warpsim_model::{Invalid, Random};

use crate::keys::Keys;

pub struct Zipf {
    count: u32,
    exponent: f64,
    /// The weight of each place and all later ones. Summing from the light end keeps them all exact.
    tails: OnceLock<Vec<f64>>,
}

impl Zipf {
    pub fn new(count: u32, exponent: f64, keys: Keys) -> Result<Self, Invalid> {
        let exponent = keys.within("exponent", exponent, 0.0..=100.0)?;
        Ok(Self { count, exponent, tails: OnceLock::new() })
    }

    /// A place, from 0. It is never `except`, which there must be another place besides.
    pub fn draw(&self, except: Option<u32>, random: &mut Random) -> u32 {
        let tails = self.tails.get_or_init(|| {
            let mut tails = vec![0.0; self.count as usize + 1];
            for place in (0..self.count as usize).rev() {
                tails[place] = tails[place + 1] + libm::pow(place as f64 + 1.0, -self.exponent);
            }
            tails
        });
        let skipped = except.unwrap_or(self.count) as usize;
        let (before, after) = (tails[0] - tails[skipped], tails.get(skipped + 1).copied().unwrap_or(0.0));
        let point = random.fraction() * (before + after);
        let (places, point) = match point < after || skipped == 0 {
            true => (skipped + 1..self.count as usize, point),
            false => (0..skipped, point - after + tails[skipped]),
        };
        (places.start + tails[places].partition_point(|&tail| tail > point).saturating_sub(1)) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_are_drawn_by_their_weights() {
        let zipf = Zipf { count: 4, exponent: 1.0, tails: OnceLock::new() };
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
