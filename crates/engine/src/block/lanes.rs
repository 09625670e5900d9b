//! The order in which a [quantum](super::quantum) takes a block's LPs, where it is free to choose.
//!
//! LPs of one [lane](Model::lane) come together, so the processor sees one kind of handler at a time. Within a lane, an
//! LP's events come together as far as the sort's digit can tell LPs apart, so its state is fetched once.

use warpsim_model::Model;

use super::calendar::sorting::{RANK_BITS, Ticket};

/// The bits of an LP's position.
pub(super) const POSITION_BITS: u32 = RANK_BITS / 2;
/// A lane is busy if its LPs have so many events each in a turn.
const BUSY: usize = 12;

#[derive(Default)]
pub(super) struct Lanes {
    /// By LP. Each lane has an equal share of the positions.
    pub positions: Vec<u16>,
    pub lanes: Vec<Lane>,
}

pub(super) struct Lane {
    /// Its LPs, by their places in the block.
    members: Vec<u32>,
    /// The first position after its own.
    end: u32,
    /// How many events it has had in this turn.
    events: usize,
    /// Whether its LPs were all brought into the cache for this turn, so that its events need not fetch ahead.
    is_warm: bool,
}

impl Lanes {
    /// For LPs that are in these lanes. Beyond the first four, lanes are merged.
    pub fn new(of_lps: &[u8]) -> Self {
        let mut members = vec![Vec::new(); 4];
        (0..).zip(of_lps).for_each(|(lp, &lane)| members[usize::from(lane.min(3))].push(lp));
        members.retain(|members| !members.is_empty());
        let share = (1 << POSITION_BITS) / members.len().next_power_of_two();
        let (mut positions, mut lanes) = (vec![0; of_lps.len()], Vec::new());
        for (first, members) in (0..).step_by(share).zip(members) {
            for (nth, &lp) in members.iter().enumerate() {
                positions[lp as usize] = (first + nth * share / members.len()) as u16;
            }
            lanes.push(Lane { members, end: (first + share) as u32, events: 0, is_warm: false });
        }
        Self { positions, lanes }
    }

    pub fn is_any_warm(&self) -> bool {
        self.lanes.iter().any(|lane| lane.is_warm)
    }

    /// Begins a turn: warms up the LPs of each lane that was busy in the last.
    pub fn warm_up<'lp, M: Model>(&mut self, model: &M, state: impl Fn(usize) -> &'lp M::Lp) {
        for lane in &mut self.lanes {
            lane.is_warm = std::mem::take(&mut lane.events) >= BUSY * lane.members.len();
            if lane.is_warm {
                lane.members.iter().for_each(|&lp| model.warm_up(state(lp as usize)));
            }
        }
    }
}

/// Counts each lane's events among a quantum's `tickets`, whose digits have so many `bits`. Returns the tickets from
/// the first lane that is not warm on.
#[inline]
pub(super) fn from_first_cold_lane<'t>(lanes: &mut [Lane], tickets: &'t [Ticket], bits: u32) -> &'t [Ticket] {
    let (mut start, mut first_cold) = (0, tickets.len());
    for lane in lanes {
        let end = tickets.partition_point(|ticket| ticket.rank < lane.end >> (POSITION_BITS - bits) << bits);
        lane.events += end - start;
        if !lane.is_warm {
            first_cold = first_cold.min(start);
        }
        start = end;
    }
    &tickets[first_cold..]
}
