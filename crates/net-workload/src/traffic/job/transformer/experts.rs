//! How unevenly tokens go to the ranks that hold experts.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::Transformer;
use super::grid::{Grid, Kind};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::shuffle::Shuffle;

/// The way that tokens take in an all-to-all.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub enum Way {
    ToExperts,
    Back,
}

impl Way {
    /// Of a message's sender and receiver: the one whose tokens it has, and the one whose experts serve them.
    pub fn owner_and_server(self, [from, to]: [u32; 2]) -> [usize; 2] {
        match self {
            Self::ToExperts => [from as usize, to as usize],
            Self::Back => [to as usize, from as usize],
        }
    }
}

/// The tokens that each place in an expert group serves, over the mean. Experts are dealt to them at random.
pub fn loads(model: &Transformer, grid: &Grid, entry: &mut Blueprint) -> Vec<f64> {
    let ranks = grid.degree(Kind::Expert);
    if model.skew > 0.0 && ranks == 1 {
        entry.ignore("expert_skew", "`parallel.expert` is 1, so every rank has all experts");
    }
    if model.skew == 0.0 {
        return vec![1.0; ranks as usize];
    }
    let (order, mut loads) = (Shuffle::new(model.experts, &mut entry.random), vec![0.0; ranks as usize]);
    let weight = |nth: u32| libm::pow(f64::from(nth + 1), -model.skew);
    let mut tails = vec![0.0; model.experts as usize + 1];
    (0..model.experts).rev().for_each(|nth| tails[nth as usize] = tails[nth as usize + 1] + weight(nth));
    let mut left = 1.0;
    for nth in 0..model.experts {
        // No token goes to an expert twice, so what the most popular can't take goes to the rest.
        let share = (left * weight(nth) / tails[nth as usize]).min(1.0 / model.experts_per_token);
        left -= share;
        loads[(order.at(nth) % ranks) as usize] += share * f64::from(ranks);
    }
    loads
}
