//! How tokens get to their experts and back.
//!
//! A token crosses the fabric once for each other server that has any of its experts, on its own rail, and spreads inside
//! that server. So an expert group does two all-to-alls at once: along each rail, and within each server.

use crate::traffic::job::layout::Layout;
use crate::traffic::job::transformer::Transformer;

pub struct Dispatch {
    /// Each run of so many of an expert group's ranks is in one server.
    pub per_server: u32,
    /// Along a rail by server, and within servers by rank: what a message to there has of its sender's tokens.
    shares: [Vec<f64>; 2],
    pub mean_shares: [f64; 2],
}

impl Dispatch {
    /// `loads` are those of the group's ranks, over their mean.
    pub fn by_servers(
        model: &Transformer,
        loads: &[f64],
        layout: &Layout,
        has_scale_up: bool,
        servers_per_token: Option<u32>,
    ) -> Self {
        let per_server = if has_scale_up { layout.spread.per_server } else { 1 };
        let (experts, runs) = (f64::from(model.experts), f64::from(layout.ranks / per_server));
        // The share of all experts among which a token chooses.
        let within_reach = match servers_per_token.filter(|_| has_scale_up) {
            Some(servers) => f64::from(servers) / f64::from(layout.spread.servers),
            None => 1.0,
        };
        let pool = (experts * within_reach).clamp(model.experts_per_token, experts);
        let chance = |load: f64, own: f64| {
            let is_in_reach = (load * pool / experts).min(1.0);
            let load = if is_in_reach < 1.0 { 1.0 } else { load * pool / experts };
            is_in_reach * chance_of_any(own, model.experts_per_token, pool, load)
        };
        let mut shares = [Vec::new(), Vec::new()];
        for server in loads.chunks(per_server as usize) {
            let load = server.iter().sum::<f64>() / f64::from(per_server);
            shares[0].push(chance(load, experts / runs));
            let of_rank = |&load| runs * chance(load, experts / f64::from(layout.ranks));
            shares[1].extend(server.iter().map(of_rank));
        }
        Self::new(per_server, shares)
    }

    /// One all-to-all of the whole group, which has a copy of a token for each of its experts.
    pub fn by_experts(model: &Transformer, loads: &[f64]) -> Self {
        let share = |load| load * model.experts_per_token / loads.len() as f64;
        Self::new(1, [loads.iter().map(share).collect(), vec![1.0]])
    }

    fn new(per_server: u32, shares: [Vec<f64>; 2]) -> Self {
        let mean_shares = shares.each_ref().map(|shares| shares.iter().sum::<f64>() / shares.len() as f64);
        Self { per_server, shares, mean_shares }
    }

    /// A message's size over the mean, if the experts that it is for are at a `place` in its all-to-all. `own` is the place
    /// in the whole expert group of either end.
    pub fn weight(&self, level: usize, own: u32, place: usize) -> f64 {
        let first = if level == 0 { 0 } else { (own - own % self.per_server) as usize };
        self.shares[level][first + place] / self.mean_shares[level]
    }
}

/// The chance that so many `draws` from a `pool` of experts take any of some `own` ones, each `load` times as popular as the mean.
fn chance_of_any(own: f64, draws: f64, pool: f64, load: f64) -> f64 {
    let (fewer, more) = (own.min(draws), own.max(draws));
    let missed = |nth| (1.0 - load * more / (pool - f64::from(nth))).max(0.0);
    1.0 - (0..fewer as u32).map(missed).product::<f64>()
}
