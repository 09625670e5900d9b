//! How tokens get to their experts and back.
//!
//! A token crosses the fabric once for each other server that has any of its experts, on its own rail, and spreads inside
//! that server. So an expert group does two all-to-alls at once: along each rail, and within each server.
//! Where groups lie in servers in unequal parts, those are cut into equal *runs*, which share what crosses to their server.
//! What spreads from one of those to another goes with the all-to-all along the rails.

use crate::traffic::blueprint::Blueprint;
use crate::traffic::job::layout::Layout;
use crate::traffic::job::transformer::Transformer;
use crate::traffic::job::transformer::grid::Grid;
use crate::traffic::job::transformer::grid::Kind::Expert;

pub struct Dispatch {
    /// Each run of so many of an expert group's ranks is in one server.
    pub per_server: u32,
    /// Along a rail by server, and within servers by rank: what a message to there has of its sender's tokens.
    shares: [Vec<f64>; 2],
    pub mean_shares: [f64; 2],
    /// By rank, if any server has several runs of a group.
    parts: Vec<Part>,
}

/// The ranks of a group that are in one server.
#[derive(Clone, Copy, Default)]
struct Part {
    server: u32,
    /// The share of another server's tokens that crosses to it.
    crossing: f64,
    runs: f64,
}

impl Dispatch {
    /// `loads` are those of the group's ranks, over their mean.
    pub fn by_servers(
        model: &Transformer,
        loads: &[f64],
        grid: &Grid,
        servers_per_token: Option<u32>,
        entry: &Blueprint,
    ) -> Self {
        let groups = || grid.groups(grid.axis(&[Expert]), grid.ranks);
        let (layout, has_scale_up) = (Layout::new(groups(), entry), entry.servers().scale_up.is_some());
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
        let server_of = |rank: u32| entry.servers().server_of(entry.members.at(rank));
        let (mut parts, mut has_several) = (vec![Part::default(); grid.ranks as usize], false);
        let load_of =
            |ranks: &[u32]| ranks.iter().map(|&it| loads[grid.place(Expert, it) as usize]).sum::<f64>();
        for mut group in groups().map(Vec::from_iter).filter(|_| has_scale_up) {
            group.sort_by_key(|&rank| server_of(rank));
            for part in group.chunk_by(|&one, &other| server_of(one) == server_of(other)) {
                let (load, size) = (load_of(part), part.len() as f64);
                let crossing = chance(load / size, experts * size / f64::from(layout.ranks));
                has_several |= part.len() > per_server as usize;
                let whole = Part { server: server_of(part[0]), crossing, runs: size / f64::from(per_server) };
                part.iter().for_each(|&rank| parts[rank as usize] = whole);
            }
        }
        Self { parts: if has_several { parts } else { Vec::new() }, ..Self::new(per_server, shares) }
    }

    /// One all-to-all of the whole group, which has a copy of a token for each of its experts.
    pub fn by_experts(model: &Transformer, loads: &[f64]) -> Self {
        let share = |load| load * model.experts_per_token / loads.len() as f64;
        Self::new(1, [loads.iter().map(share).collect(), vec![1.0]])
    }

    fn new(per_server: u32, shares: [Vec<f64>; 2]) -> Self {
        let mean_shares = shares.each_ref().map(|shares| shares.iter().sum::<f64>() / shares.len() as f64);
        Self { per_server, shares, mean_shares, parts: Vec::new() }
    }

    pub fn has_unequal_parts(&self) -> bool {
        !self.parts.is_empty()
    }

    /// The size of a rank's message over the mean, given the places in its all-to-all of the tokens' owner and of their experts.
    pub fn weight(&self, level: usize, grid: &Grid, rank: u32, [owner, place]: [usize; 2]) -> f64 {
        let (own, run) = (grid.place(Expert, rank) as usize, self.per_server as usize);
        let part = |place: usize| self.parts.get(grid.moved(Expert, rank, place as u32) as usize).copied();
        let share = match (level, part(own)) {
            (0, None) => self.shares[0][place],
            (0, Some(_)) => {
                let [from, to] = [owner, place].map(|nth| part(nth * run).unwrap_or_default());
                let spreading = || self.shares[1][place * run..][..run].iter().sum();
                (if from.server == to.server { spreading() } else { to.crossing }) / to.runs
            }
            (_, part) => self.shares[1][own - own % run + place] / part.map_or(1.0, |it| it.runs),
        };
        share / self.mean_shares[level]
    }
}

/// The chance that so many `draws` from a `pool` of experts take any of some `own` ones, each `load` times as popular as the mean.
fn chance_of_any(own: f64, draws: f64, pool: f64, load: f64) -> f64 {
    let (fewer, more) = (own.min(draws), own.max(draws));
    let missed = |nth| (1.0 - load * more / (pool - f64::from(nth))).max(0.0);
    1.0 - (0..fewer as u32).map(missed).product::<f64>()
}
