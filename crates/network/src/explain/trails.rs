//! What a tracer remembers of reductions.

use foldhash::HashMap;
use smallvec::SmallVec;
use warpsim_model::{Bytes, LpId, Time};
use warpsim_net_design::wire::reduction::PieceId;
use warpsim_net_workload::reduction::TreeId;

use super::blame::Evidence;
use super::crossing::Hop;
use super::root::Root;

#[derive(Default)]
pub struct Reductions {
    /// The ranks that wait for a result.
    pub open: HashMap<RankId, OpenReduction>,
    /// The packets that are on their way to a port, and those that wait to leave by one.
    pub coming: HashMap<(LpId, PieceId), Box<Trail>>,
    pub waiting: HashMap<(LpId, PieceId), Box<Trail>>,
    pub completed: u32,
}

/// A tree, the tag of one of its reductions, and a rank.
pub type RankId = (TreeId, u32, u32);

pub struct OpenReduction {
    pub created: Time,
    pub vector: Bytes,
    pub evidence: Evidence,
}

#[derive(Clone, Default)]
pub struct Trail {
    /// When the rank that it began at joined the reduction.
    pub began: Time,
    pub ready: Time,
    /// The time that it has spent on links and in switches' delays.
    pub transit: Time,
    pub hops: SmallVec<[Hop; 8]>,
    /// If its rank had to wait for room in the switches: the way down of the result that made some.
    pub awaited: Vec<Hop>,
    pub losses: Vec<(Root, Time)>,
}

impl Reductions {
    pub fn expect(&mut self, place: (LpId, PieceId), trail: Box<Trail>) {
        self.coming.insert(place, trail);
    }

    pub fn fail(&mut self, rank: RankId, root: Root, time: Time) {
        self.open.entry(rank).and_modify(|open| open.evidence.note_loss(root, time));
    }

    pub fn join(&mut self, other: Self) {
        self.open.extend(other.open);
    }

    /// Takes out those that never got their result, each with the time when it was created.
    pub fn close(&mut self) -> impl Iterator<Item = (Time, Evidence)> {
        self.open.drain().map(|(_, open)| (open.created, open.evidence))
    }
}
