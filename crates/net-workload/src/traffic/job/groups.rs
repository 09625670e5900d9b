//! What follows from where a job's ranks are: the rings and the trees of its groups, and who may send to whom.

use foldhash::{HashMap, HashSet};

use super::program::{Group, Program, Task};
use crate::ids::EndpointId;
use crate::reduction::TreeId;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::{Algorithm, Collective};
use crate::traffic::collectives::in_network::InNetwork;
use crate::traffic::collectives::rings::{Rings, Seat};
use crate::traffic::collectives::seating::{Seating, place_at, seat_of};
use crate::traffic::members::Members;
use crate::traffic::workload::Partners;

pub struct Groups {
    /// The groups that have several rings, each with its number of ranks.
    rings: HashMap<(Group, u32), Option<Rings>>,
    /// Those whose ranks are taken in another order than their own, likewise.
    seatings: HashMap<(Group, u32), Option<Seating>>,
    /// Those that reduce in the network, with their numbers of ranks and of rails. Each rail has a tree.
    trees: HashMap<(Group, u32, u32), Vec<TreeId>>,
}

impl Groups {
    pub fn new(program: &impl Program, entry: &Blueprint) -> Self {
        let (members, servers) = (&entry.members, entry.servers());
        let (mut rings, mut seatings, mut trees) =
            (HashMap::default(), HashMap::default(), HashMap::default());
        for (_, task) in program.communications() {
            let Task::Collective { collective, group, .. } = task else { continue };
            let all = || endpoints(program, members, group, collective.ranks);
            let seating = collective.spread.is_seated.then(|| {
                seatings
                    .entry((group, collective.ranks))
                    .or_insert_with(|| Seating::new(&all(), servers))
                    .as_ref()
            });
            if collective.algorithm == Algorithm::MultiRing && collective.rings() > 1 {
                rings.entry((group, collective.ranks)).or_insert_with(|| Rings::new(&all(), servers));
            } else if let Some(InNetwork { rails, .. }) = collective.in_network().filter(InNetwork::has_trees)
            {
                let at = |seat| members.at(program.member(group, place_at(seating.flatten(), seat)));
                let tree = |rail| {
                    entry.ask_for_tree((rail..collective.ranks).step_by(rails as usize).map(at).collect())
                };
                trees
                    .entry((group, collective.ranks, rails))
                    .or_insert_with(|| (0..rails).map(tree).collect());
            }
        }
        Self { rings, seatings, trees }
    }

    #[inline]
    pub fn seating(&self, collective: &Collective, group: Group) -> Option<&Seating> {
        collective.spread.is_seated.then(|| self.seatings.get(&(group, collective.ranks))?.as_ref())?
    }

    /// The tree of a rank's rail, and its rank there.
    pub fn tree(&self, collective: &Collective, group: Group, seat: u32) -> Option<(TreeId, u32)> {
        let rails = collective.in_network()?.rails;
        Some((self.trees.get(&(group, collective.ranks, rails))?[(seat % rails) as usize], seat / rails))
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
                        let seating = self.seating(&collective, group);
                        pairs.insert(pair(place_at(
                            seating,
                            (seat_of(seating, place) + 1) % collective.ranks,
                        )));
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
