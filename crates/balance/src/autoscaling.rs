//! How many hosts should work.
//!
//! A round between hosts has two parts: the events, which take less time with more hosts, and the exchange of frames,
//! which takes longer. Both are measured, and scaled to each other number of hosts that the run could have.

use std::time::Duration;

use warpsim_partition::{Load, Scaling, round_trips_in_a_round};

use crate::Placement;
use crate::regret::Regret;

/// The share of the wall time that another number of hosts must save, since the estimate is rough.
const MARGIN: f64 = 0.1;
/// Workers are never all busy, so work takes this many times as long as it would if they were.
const UNEVENNESS: f64 = 1.3;

pub(crate) struct Autoscaler {
    scaling: Scaling,
    /// Each other number of hosts that the run could use, with the time that it would have saved.
    pub options: Vec<(usize, Regret)>,
    /// See [`Sharing::round_trip`](crate::Sharing).
    pub round_trip: Duration,
    /// The wall time of the latest rounds, and how much of it went on events.
    pub round: (Duration, Duration),
}

impl Autoscaler {
    /// For a run that could give work to this many `hosts`.
    pub fn new(Placement { layout, working, sharing }: &Placement, hosts: usize) -> Self {
        let scaling = Scaling::new(layout, None);
        let most = hosts.min(scaling.pieces).max(1);
        let counts =
            std::iter::successors(Some(1), |&count| (count < most).then(|| most.min(count + count / 4 + 1)));
        let options = counts.filter(|&count| count != working.len()).map(|count| (count, Regret::default()));
        Self {
            scaling,
            options: options.collect(),
            round_trip: sharing.round_trip,
            round: Default::default(),
        }
    }

    /// Takes each working host's load in the `span` since the last review. All times here are shares of that span.
    pub fn review(&mut self, placement: &Placement, loads: &[&Load], span: Duration) {
        let (hosts, workers) =
            (loads.len(), placement.working.iter().map(|&(_, workers)| workers).sum::<usize>());
        let busy = loads.iter().map(|load| load.busy).max().unwrap_or_default().as_secs_f64().min(1.0);
        let even_work = loads.iter().map(|load| load.work.as_secs_f64()).sum::<f64>() / workers as f64;
        let mut rounds = f64::from(loads[0].rounds.max(1));
        if let Some(lookahead) = self.scaling.lookahead.filter(|_| hosts == 1) {
            // A lone host's own rounds may be much shorter than those between hosts would be.
            rounds = rounds.min(1.0 + loads[0].stride.0 as f64 / lookahead.0 as f64);
        }
        let events = loads.iter().map(|load| load.profile.total()).sum::<u64>() as f64 / rounds;
        let round_trips = |count| rounds * round_trips_in_a_round(events, count);
        if hosts > 1 {
            self.round_trip = Duration::from_secs_f64((1.0 - busy) / round_trips(hosts));
        }
        self.round = (Duration::from_secs_f64(1.0 / rounds), Duration::from_secs_f64(busy / rounds));
        for (count, regret) in &mut self.options {
            let shared = even_work * UNEVENNESS * hosts as f64 / *count as f64;
            // What the busiest host does beyond its share may be one hot block, which no other host can help with.
            let work = shared + (busy - even_work * UNEVENNESS).max(0.0);
            let exchanges = if hosts == 1 { 1.0 - busy } else { 0.0 }
                + self.round_trip.as_secs_f64() * round_trips(*count);
            regret.add(1.0 - work - exchanges - MARGIN, span);
        }
    }
}
