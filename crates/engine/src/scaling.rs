//! How many machines a model can use.
//!
//! Each machine that is added takes a share of a round's events from the others, and gives them one more peer to
//! exchange frames with. The costs here are those of eight-core VMs with a slow network, and are all counted in
//! frames. A faster network can use more machines.

use warpsim_model::{Segment, Time};

use crate::gvt::Grid;

/// A machine runs so many events, and sends its share of them, in the time that it takes to exchange one frame.
const EVENTS_IN_A_FRAME: f64 = 6_000.0;
/// Each step of a round waits anew for the slowest host.
const FRAMES_IN_A_STEP: f64 = 30.0;
/// For a model that can't say how many events it has: so many in a round for each unit of its weight.
const EVENTS_BY_WEIGHT: f64 = 1.0;
const MOST_MACHINES: usize = 1024;

/// How many machines a run can use, and what that follows from.
#[derive(Clone, Copy, Debug)]
pub struct Scaling {
    /// The number on which it should be quickest.
    pub machines: usize,
    /// The virtual time that a round between hosts covers. There is none if the model's pieces never meet.
    pub lookahead: Option<Time>,
    /// About how many events a round holds.
    pub events_in_a_round: f64,
    /// How many pieces the model can be cut into without losing much of that lookahead.
    pub pieces: usize,
}

impl Scaling {
    /// For a run that is `expected` to have so many events in so much virtual time, if that is known.
    pub fn new(layout: &[Segment], expected: Option<(u64, Time)>) -> Self {
        let seams = layout.iter().rev().skip(1).map(|segment| segment.lookahead);
        let Some(lookahead) = seams.clone().filter(|&lookahead| lookahead < Time::MAX).max() else {
            let pieces = layout.len().max(1);
            return Self {
                machines: pieces.min(MOST_MACHINES),
                lookahead: None,
                events_in_a_round: 0.0,
                pieces,
            };
        };
        let pieces = 1 + seams.filter(|&seam| seam.0 >= lookahead.0 / 2).count();
        let events = match expected {
            Some((events, end)) => events as f64 * lookahead.0 as f64 / end.max(lookahead).0.max(1) as f64,
            None => layout.iter().map(|segment| f64::from(segment.weight) * EVENTS_BY_WEIGHT).sum(),
        };
        let costs = (1..=pieces.min(MOST_MACHINES)).map(|machines| (round_cost(events, machines), machines));
        let machines = costs.min_by(|a, b| a.0.total_cmp(&b.0)).map_or(1, |(_, machines)| machines);
        Self { machines, lookahead: Some(lookahead), events_in_a_round: events, pieces }
    }
}

fn round_cost(events: f64, machines: usize) -> f64 {
    let grid = Grid::new(machines);
    let waiting = if machines == 1 { 0.0 } else { FRAMES_IN_A_STEP * grid.steps() as f64 };
    events / machines as f64 / EVENTS_IN_A_FRAME + grid.most_peers() as f64 + waiting
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For so many groups, which together have so many events in a lookahead.
    fn machines(groups: usize, events: u64) -> usize {
        let layout = vec![Segment { lps: 500, weight: 8000, lookahead: Time::from_ns(500) }; groups];
        Scaling::new(&layout, Some((400 * events, Time::from_ns(200_000)))).machines
    }

    #[test]
    fn more_events_in_a_round_can_use_more_machines() {
        assert_eq!(machines(9, 20_000), 1);
        assert!((20..=32).contains(&machines(460, 4_000_000)));
        assert!(machines(1184, 40_000_000) >= 100);
    }

    #[test]
    fn there_are_never_more_than_the_model_has_pieces() {
        assert_eq!(machines(5, 40_000_000), 5);
    }
}
