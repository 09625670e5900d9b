//! How many hosts a model can use.
//!
//! Each host that is added takes a share of a round's events from the others, and gives them one more peer to
//! exchange frames with. The cost of an exchange is counted in round trips of the network, which a run measures.

use std::time::Duration;

use warpsim_model::{Segment, Time};

use crate::Grid;

/// Each step of an exchange waits anew for the slowest host, and takes this many round trips.
const STEP: f64 = 3.0;
/// The cost, in round trips, of one worker exchanging a frame with one peer, and of sending one event.
const FRAME: f64 = 0.1;
const EVENT: f64 = 1.2e-5;
/// About how long a worker takes over an event, before that has been measured.
const EVENT_TIME: Duration = Duration::from_nanos(70);
/// The round trip between the VMs on which these figures were measured.
const BETWEEN_VMS: Duration = Duration::from_micros(1400);
/// The events in a round for each unit of weight, which is assumed if a model can't say how many events it has.
const EVENTS_BY_WEIGHT: f64 = 1.0;

/// How many round trips of the network it takes `hosts` hosts to exchange the frames of a round with `events` events.
///
/// It counts on one sender in each host. Counting on four took twice the machines, for no gain: see journal/trials-on-vms.md.
pub fn round_trips_in_a_round(events: f64, hosts: usize) -> f64 {
    let (grid, share) = (Grid::for_load(hosts, 1, events), 1.0 / hosts as f64);
    let step = if hosts == 1 { 0.0 } else { STEP + EVENT * events * share * (1.0 - share) };
    step * grid.steps() as f64 + FRAME * grid.most_peers() as f64
}

/// What a model's rounds are expected to hold.
#[derive(Clone, Copy, Debug)]
pub struct Scaling {
    /// The lookahead between hosts, if there is a limit to it.
    pub lookahead: Option<Time>,
    /// Into how many parts the model can be cut at about that lookahead.
    pub pieces: usize,
    /// About how many events one lookahead holds.
    pub events_in_a_round: f64,
}

impl Scaling {
    /// `expected` is the model's number of events and its end, if those are known.
    pub fn new(layout: &[Segment], expected: Option<(u64, Time)>) -> Self {
        let seams = layout.iter().rev().skip(1).map(|segment| segment.lookahead);
        let Some(lookahead) = seams.clone().filter(|&lookahead| lookahead < Time::MAX).max() else {
            return Self { lookahead: None, pieces: layout.len().max(1), events_in_a_round: 0.0 };
        };
        let events = match expected {
            Some((events, end)) => events as f64 * lookahead.0 as f64 / end.max(lookahead).0.max(1) as f64,
            None => layout.iter().map(|segment| f64::from(segment.weight) * EVENTS_BY_WEIGHT).sum(),
        };
        Self {
            lookahead: Some(lookahead),
            pieces: 1 + seams.filter(|&seam| seam.0 >= lookahead.0 / 2).count(),
            events_in_a_round: events,
        }
    }

    /// On how many eight-core VMs with a slow network the run should be quickest. `warpsim check` prints this, since it
    /// has no network to measure.
    pub fn useful_vms(&self) -> usize {
        self.useful_hosts(1024, 8, BETWEEN_VMS)
    }

    /// The number of hosts, up to `hosts`, on which the run should be quickest if each has this many `workers`.
    pub fn useful_hosts(&self, hosts: usize, workers: usize, round_trip: Duration) -> usize {
        let round = |&hosts: &usize| {
            EVENT_TIME.as_secs_f64() * self.events_in_a_round / (hosts * workers) as f64
                + round_trip.as_secs_f64() * round_trips_in_a_round(self.events_in_a_round, hosts)
        };
        let most = self.pieces.min(hosts);
        let best = (1..=most).min_by(|a, b| round(a).total_cmp(&round(b)));
        best.filter(|_| self.lookahead.is_some()).unwrap_or(most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For this many groups, which together have this many events in a lookahead, on a hundred hosts.
    fn hosts(groups: usize, events: u64, round_trip: Duration) -> usize {
        let layout = vec![Segment { lps: 500, weight: 8000, lookahead: Time::from_ns(500) }; groups];
        Scaling::new(&layout, Some((400 * events, Time::from_ns(200_000)))).useful_hosts(100, 8, round_trip)
    }

    #[test]
    fn more_events_in_a_round_can_use_more_hosts() {
        assert_eq!(hosts(9, 20_000, BETWEEN_VMS), 1);
        assert!((20..=32).contains(&hosts(460, 4_000_000, BETWEEN_VMS)));
        assert!(hosts(1184, 40_000_000, BETWEEN_VMS) >= 80);
    }

    #[test]
    fn a_fast_network_can_use_all_of_its_hosts() {
        assert_eq!(hosts(460, 4_000_000, Duration::from_micros(30)), 100);
    }

    #[test]
    fn there_are_never_more_than_the_model_has_pieces() {
        assert_eq!(hosts(5, 40_000_000, BETWEEN_VMS), 5);
    }
}
