//! What follows from where a job's ranks are: the rings and the trees of its groups, and who may send to whom.

use foldhash::{HashMap, HashSet};

use super::program::{Group, Program, Task};
use crate::ids::EndpointId;
use crate::reduction::TreeId;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::{Algorithm, Collective};
use crate::traffic::collectives::in_network::InNetwork;
use crate::traffic::collectives::rings::{Rings, Seat};
use crate::traffic::members::Members;
use crate::traffic::workload::Partners;

pub struct Groups {
    /// The groups that have several rings, each with its number of ranks.
    rings: HashMap<(Group, u32), Option<Rings>>,
    /// Those that reduce in the network, with their numbers of ranks and of rails. Each rail has a tree.
    trees: HashMap<(Group, u32, u32), Vec<TreeId>>,
}

impl Groups {
    pub fn new(program: &impl Program, entry: &Blueprint) -> Self {
        let (members, servers) = (&entry.members, entry.servers());
        let (mut rings, mut trees) = (HashMap::default(), HashMap::default());
        for (_, task) in program.communications() {
            let Task::Collective { collective, group, .. } = task else { continue };
            let all = || endpoints(program, members, group, collective.ranks);
            if collective.algorithm == Algorithm::MultiRing && collective.rings() > 1 {
                rings.entry((group, collective.ranks)).or_insert_with(|| Rings::new(&all(), servers));
            } else if let Some(InNetwork { rails, .. }) = collective.in_network().filter(InNetwork::has_trees)
            {
                let tree =
                    |rail| entry.ask_for_tree(all().into_iter().skip(rail).step_by(rails as usize).collect());
                trees
                    .entry((group, collective.ranks, rails))
                    .or_insert_with(|| (0..rails as usize).map(tree).collect());
            }
        }
        Self { rings, trees }
    }

    /// The tree of a rank's rail, and its rank there.
    pub fn tree(&self, collective: &Collective, group: Group, place: u32) -> Option<(TreeId, u32)> {
        let rails = collective.in_network()?.rails;
        Some((self.trees.get(&(group, collective.ranks, rails))?[(place % rails) as usize], place / rails))
    }

    /// A rank's seat in each of the rings of a collective, unless that simply goes by the order of the ranks. The lanes of
    /// a box have none.
    pub fn seats(
        &self,
        collective: &Collective,
        group: Group,
        place: u32,
    ) -> Option<impl ExactSizeIterator<Item = Option<Seat>>> {
        let most = Some(collective.rings()).filter(|&rings| rings > 1)?;
        let rings = match collective.algorithm {
            Algorithm::Axes => None,
            _ => Some(self.rings.get(&(group, collective.ranks))?.as_ref()?),
        };
        let count = rings.map_or(most, |rings| most.min(rings.count));
        Some((0..count).map(move |ring| rings.map(|rings| rings.seat(ring, place))))
    }

    pub fn partners(&self, program: &impl Program, members: &Members) -> Vec<Partners> {
        let (mut pairs, mut meshes) = (HashSet::default(), HashSet::default());
        let mut seated = HashSet::default();
        for (rank, task) in program.communications() {
            match task {
                Task::Send { to, .. } | Task::Transfer { to, .. } => _ = pairs.insert((rank, to)),
                Task::Collective { collective: Collective { ranks: 1, .. }, .. } => {}
                Task::Collective { collective, group, place, .. } => {
                    let pair = |next| (rank, program.member(group, next));
                    if collective.algorithm == Algorithm::MultiRing
                        && let Some(seats) = self.seats(&collective, group, place)
                    {
                        // Seats are costly, and are the same in each of a group's collectives.
                        if seated.insert((rank, group, collective.ranks, place, seats.len())) {
                            pairs.extend(seats.flatten().map(|seat| pair(seat.successor)));
                        }
                    } else if matches!(collective.algorithm, Algorithm::Ring | Algorithm::MultiRing) {
                        pairs.insert(pair((place + 1) % collective.ranks));
                    } else {
                        meshes.insert((group, collective.ranks));
                    }
                }
                _ => {}
            }
        }
        let pairs = pairs.into_iter().map(|(from, to)| Partners::Pair(members.at(from), members.at(to)));
        let among = |(group, ranks)| Partners::Among(endpoints(program, members, group, ranks));
        pairs.chain(meshes.into_iter().map(among)).collect()
    }
}

fn endpoints(program: &impl Program, members: &Members, group: Group, ranks: u32) -> Vec<EndpointId> {
    (0..ranks).map(|place| members.at(program.member(group, place))).collect()
}
