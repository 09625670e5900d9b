//! Which host holds which LPs, in a form that outlasts the coming and going of hosts.
//!
//! A host that stays keeps what it holds, unless it gives some to a newcomer. The LPs of a host that has gone are
//! dealt out in *pieces*. They go back to it when it returns, or all to a newcomer that takes its place.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use warpsim_catalog::{HostId, Owners, count_lps};
use warpsim_model::Segment;
use warpsim_partition::Partition;

/// A host's share is cut into about this many pieces, where the seams allow.
const PIECES_FOR_A_HOST: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Holdings {
    /// The hosts, by rank, each with its number of workers.
    pub working: Vec<(HostId, usize)>,
    pub owners: Owners,
    /// The ranges of LPs whose hosts have gone: the first LP of each, its end, and that host.
    lent: BTreeMap<u32, (u32, HostId)>,
}

struct Piece {
    lps: [u32; 2],
    load: f64,
    /// The host that it goes back to, and the rank of the one that has it, if any has.
    home: HostId,
    rank: Option<usize>,
}

impl Holdings {
    pub fn new(working: &[(HostId, usize)], owners: Owners) -> Self {
        Self { working: working.to_vec(), owners, lent: BTreeMap::new() }
    }

    /// Whether they give each segment of the layout to one host that works. They may have come in a message.
    pub fn are_sound(&self, layout: &[Segment]) -> bool {
        let mut seams = layout.iter().scan(0, |end, segment| {
            *end += segment.lps;
            Some(*end)
        });
        self.owners.hosts() == self.working.len()
            && self.owners.all_lps() == count_lps(layout)
            && self
                .owners
                .iter()
                .all(|(lps, rank)| rank < self.working.len() && seams.any(|seam| seam == lps.end))
    }

    /// The most alike for other `working` hosts, which have these `capacities`. `partition` is that of these holdings.
    pub fn adapt(&self, partition: &Partition, working: &[(HostId, usize)], capacities: &[usize]) -> Self {
        let ranks = BTreeMap::from_iter(working.iter().map(|&(host, _)| host).zip(0..));
        let mut pieces = self.pieces(partition, working.len());
        let former = BTreeSet::from_iter(self.working.iter().map(|&(host, _)| host));
        let newcomers = Vec::from_iter(ranks.keys().copied().filter(|host| !former.contains(host)));
        let homes = BTreeSet::from_iter(pieces.iter().map(|piece| piece.home));
        let vacancies = homes.iter().filter(|home| !ranks.contains_key(home));
        let heirs = BTreeMap::from_iter(vacancies.zip(newcomers.iter().filter(|host| !homes.contains(host))));
        for piece in &mut pieces {
            piece.home = heirs.get(&piece.home).map_or(piece.home, |&&heir| heir);
            let holder = piece.rank.and_then(|rank| ranks.get(&self.working[rank].0));
            piece.rank = ranks.get(&piece.home).or(holder).copied();
        }
        let mut burdens = Burdens::new(&pieces, capacities);
        burdens.deal_orphans(&mut pieces);
        let is_lent = |piece: &Piece| !ranks.contains_key(&piece.home);
        newcomers.iter().for_each(|&host| burdens.fill((host, ranks[&host]), &mut pieces, is_lent));
        let lent = pieces.iter().filter(|piece| is_lent(piece));
        Self {
            working: working.to_vec(),
            owners: Owners::new(working.len(), pieces.iter().filter_map(|it| Some((it.lps[1], it.rank?)))),
            lent: lent.map(|&Piece { lps: [start, end], home, .. }| (start, (end, home))).collect(),
        }
    }

    /// Its LPs in pieces that suit so many `hosts`, with the ranks that they have now.
    fn pieces(&self, partition: &Partition, hosts: usize) -> Vec<Piece> {
        let cuts = BTreeSet::from_iter(self.lent.iter().flat_map(|(&start, &(end, _))| [start, end]));
        let piece = |(lps, rank, load): (std::ops::Range<u32>, usize, f64)| {
            let loan = self.lent.range(..=lps.start).next_back().filter(|(_, (end, _))| lps.start < *end);
            let home = loan.map_or(self.working[rank].0, |(_, &(_, home))| home);
            Piece { lps: [lps.start, lps.end], load, home, rank: Some(rank) }
        };
        partition.pieces(hosts * PIECES_FOR_A_HOST, &cuts).into_iter().map(piece).collect()
    }
}

/// The load of each host, by rank.
struct Burdens<'a> {
    loads: Vec<f64>,
    capacities: &'a [usize],
}

impl<'a> Burdens<'a> {
    fn new(pieces: &[Piece], capacities: &'a [usize]) -> Self {
        let mut loads = vec![0.0; capacities.len()];
        pieces.iter().filter_map(|it| Some((it.rank?, it.load))).for_each(|(rank, load)| loads[rank] += load);
        Self { loads, capacities }
    }

    /// How long a host would take with this much more.
    fn with(&self, rank: usize, load: f64) -> f64 {
        (self.loads[rank] + load) / self.capacities[rank] as f64
    }

    fn give(&mut self, piece: &mut Piece, rank: usize) {
        piece.rank.replace(rank).into_iter().for_each(|giver| self.loads[giver] -= piece.load);
        self.loads[rank] += piece.load;
    }

    /// They are dealt in their order, so that neighbours, which tend to be busy together, go to different hosts.
    fn deal_orphans(&mut self, pieces: &mut [Piece]) {
        for piece in pieces.iter_mut().filter(|piece| piece.rank.is_none()) {
            let times = (0..self.loads.len()).map(|rank| (self.with(rank, piece.load), rank));
            let (_, rank) = times.min_by(|a, b| a.0.total_cmp(&b.0)).expect("some host works");
            self.give(piece, rank);
        }
    }

    /// Gives a newcomer pieces of the busiest hosts, from all over the model, while it would still be quicker than they.
    /// Those that are only lent go first, and stay so.
    fn fill(
        &mut self,
        (host, rank): (HostId, usize),
        pieces: &mut [Piece],
        is_lent: impl Fn(&Piece) -> bool,
    ) {
        for turn in 0_u32.. {
            let times = (0..self.loads.len()).map(|rank| (self.with(rank, 0.0), rank));
            let (longest, giver) = times.max_by(|a, b| a.0.total_cmp(&b.0)).expect("some host works");
            let start = ((u64::from(turn.reverse_bits()) * pieces.len() as u64) >> u32::BITS) as usize;
            let helps = |piece: &Piece| {
                piece.rank == Some(giver)
                    && self.with(rank, piece.load) < longest * (1.0 - f64::from(f32::EPSILON))
            };
            let places = (start..pieces.len()).chain(0..start).filter(|&place| helps(&pieces[place]));
            let Some(place) = places.min_by_key(|&place| !is_lent(&pieces[place])) else { return };
            if !is_lent(&pieces[place]) {
                pieces[place].home = host;
            }
            self.give(&mut pieces[place], rank);
        }
    }
}
