//! Where an epoch's copies go. Hosts that work keep them as far as they can, so that the spares may come and go.
//! Listed hosts keep all that they have room for, since only they are sure to be there at the next start.

use std::collections::BTreeMap;

use crate::config::COPIES;
use crate::{HostId, Location, Member, Plan, Spread};

/// The members that may be given a copy.
struct Candidates {
    /// Whether only copies on listed members count.
    must_be_listed: bool,
    /// The places in the plan of those that work, and of the others.
    rings: [Vec<usize>; 2],
    /// How far apart all members are that count. That is the test by which an epoch may commit.
    wanted: Spread,
    copies_kept: BTreeMap<HostId, usize>,
}

impl Candidates {
    /// The listed members that `may_hold` a copy, and then all that may.
    fn in_turn(members: &[Member], may_hold: fn(&Member) -> bool) -> [Self; 2] {
        [true, false].map(|must_be_listed| Self::among(members, must_be_listed, may_hold))
    }

    fn among(members: &[Member], must_be_listed: bool, may_hold: fn(&Member) -> bool) -> Self {
        let all = (0..members.len()).filter(|&place| members[place].is_listed || !must_be_listed);
        let places = all.clone().filter(|&place| may_hold(&members[place]));
        Self {
            must_be_listed,
            rings: places.partition(|&place| members[place].workers > 0).into(),
            wanted: Spread::of(all.map(|place| members[place].location)),
            copies_kept: BTreeMap::new(),
        }
    }

    /// Where those of the holders are that count.
    fn locations(&self, members: &[Member], holders: &[usize]) -> impl Iterator<Item = Location> {
        let members = holders.iter().map(|&place| &members[place]);
        members.filter(|member| member.is_listed || !self.must_be_listed).map(|member| member.location)
    }

    fn are_enough(&self, members: &[Member], holders: &[usize]) -> bool {
        Spread::of(self.locations(members, holders)).covers(self.wanted)
    }

    /// Prefers a second rack, then another machine, then a member that is needed anyway and has room, then one with few
    /// copies. Of those it takes the one a third of the way round from the last holder, since neighbours in a hosts file
    /// often fail together. The search ends at one that has no flaw, and the `fewest` copies that can be expected.
    fn next_holder(&self, members: &[Member], holders: &[usize], fewest: usize) -> Option<usize> {
        let taken = || self.locations(members, holders);
        let lacks_rack = Spread::of(taken()).racks() < self.wanted.racks();
        let in_turn = self.rings.iter().flat_map(|ring| {
            let first = ring.partition_point(|place| Some(place) < holders.first());
            let ideal = first + (holders.len() * ring.len() + 1) / COPIES;
            (ideal..ideal + ring.len()).map(|turn| ring[turn % ring.len()])
        });
        let mut best = None;
        for place in in_turn.filter(|place| !holders.contains(place)) {
            let Member { host, location, is_needed, .. } = &members[place];
            let same_rack =
                lacks_rack && (location.rack.is_none() || taken().any(|at| at.rack == location.rack));
            let same_machine = taken().any(|at| at.machine == location.machine);
            let copies = self.copies_kept.get(host).copied().unwrap_or(0);
            let flaws = (same_rack, same_machine, copies / (COPIES - 1), !is_needed, copies);
            if flaws <= (false, false, 0, false, fewest) {
                return Some(place);
            }
            best = best.filter(|&(least, _)| least <= flaws).or(Some((flaws, place)));
        }
        best.map(|(_, place)| place)
    }
}

/// Chooses further holders for files that exist already.
pub(crate) struct Placement<'m> {
    members: &'m [Member],
    candidates: [Candidates; 2],
}

impl<'m> Placement<'m> {
    /// The members must be in order.
    pub fn among(members: &'m [Member]) -> Self {
        Self { members, candidates: Candidates::in_turn(members, |_| true) }
    }

    /// The members that must get a copy of a file which only these hosts hold.
    pub fn further_holders(&self, holders: &[HostId]) -> Vec<HostId> {
        let place = |host| self.members.binary_search_by_key(host, |member| member.host).ok();
        let mut all = Vec::from_iter(holders.iter().filter_map(place));
        let given = all.len();
        for candidates in &self.candidates {
            while !candidates.are_enough(self.members, &all)
                && let Some(next) = candidates.next_holder(self.members, &all, 0)
            {
                all.push(next);
            }
        }
        all[given..].iter().map(|&place| self.members[place].host).collect()
    }
}

impl Plan {
    /// Gives each working member its replicas, unless there is a shared store, and marks the members that are needed.
    pub(crate) fn assign_replicas(&mut self, shared_store: bool) {
        let witness = self.witness().filter(|_| shared_store);
        self.members.iter_mut().for_each(|it| it.is_needed = it.workers > 0 || Some(it.host) == witness);
        if shared_store {
            return;
        }
        let writers = (0..self.members.len()).filter(|&place| self.members[place].workers > 0);
        let mut files = Vec::from_iter(writers.map(|writer| vec![writer]));
        for candidates in Candidates::in_turn(&self.members, |_| true) {
            self.deal_copies(&mut files, candidates);
        }
    }

    /// Adds to the holders of each file, of which the first is its writer, until they are as far apart as the candidates.
    fn deal_copies(&mut self, files: &mut [Vec<usize>], mut candidates: Candidates) {
        // Three copies may not be enough, if the hosts file puts one machine in several racks.
        for round in 0..=COPIES {
            for holders in &mut *files {
                if !candidates.are_enough(&self.members, holders)
                    && let Some(next) = candidates.next_holder(&self.members, holders, round)
                {
                    let replica = self.members[next].host;
                    *candidates.copies_kept.entry(replica).or_default() += 1;
                    self.members[next].is_needed = true;
                    self.members[holders[0]].replicas.push(replica);
                    holders.push(next);
                }
            }
        }
    }

    /// The needed members that must get a copy of a file, if only these hosts hold it and no others are to be relied on.
    pub fn further_holders(&self, holders: &[HostId]) -> Vec<HostId> {
        let needed = Vec::from_iter(holders.iter().copied().filter(|&host| self.needs(host)));
        let candidates = Candidates::in_turn(&self.members, |member| member.is_needed);
        Placement { members: &self.members, candidates }.further_holders(&needed)
    }

    /// The member that checks, beside the leader, that a shared store has each checkpoint. It is on another machine, if any is.
    pub fn witness(&self) -> Option<HostId> {
        let machine = self.member(self.leader)?.location.machine;
        let others = self.members.iter().filter(|member| member.host != self.leader);
        others
            .min_by_key(|member| (member.location.machine == machine, member.workers == 0))
            .map(|it| it.host)
    }
}
