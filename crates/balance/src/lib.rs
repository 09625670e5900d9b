//! Decides when sharing the work out afresh is worth a new epoch: because the load is uneven, or because another
//! number of hosts would be quicker. It has no bearing on what a run computes, or on what is durable.
//!
//! Nobody knows how long a load will last. So a [`Balancer`] keeps other ways of [`Sharing`] ready, tries
//! each new measurement on them, and adds up the time that each would have saved. Once that regret exceeds
//! the price of a move, it asks for a [`Migration`]. A hot spot that wanders too fast to be followed causes
//! no regret.

mod autoscaling;
mod graph;
mod history;
mod holdings;
mod islands;
mod measurement;
mod regret;
mod repartitioning;
mod sharing;
mod speeds;
mod units;

use std::time::Duration;

use autoscaling::Autoscaler;
use repartitioning::Repartitioner;
pub use sharing::{Placement, Sharing};
use warpsim_partition::Load;

/// What a checkpoint is taken to cost before one has been timed: in any case, and for each unit of a host's weight.
const CHECKPOINT_GUESS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_nanos(300));
/// The slowdown that is expected when work is repeated under a partition that was made for a different load.
const MISFIT: f64 = 3.0;
/// Each move doubles the price of the next, up to this many times. A load that has shifted once tends to go on.
const MOST_DOUBLINGS: u32 = 3;

/// A request for a new epoch.
pub struct Migration {
    /// How it is to share the work.
    pub sharing: Sharing,
    /// How long a fresh checkpoint is worth waiting for. After that it is quicker to go back to the last one.
    pub checkpoint_wait: Duration,
}

/// Another number of hosts that would be quicker, and the measurements that say so.
pub struct Resize {
    /// That number.
    pub hosts: usize,
    /// The wall time of a round between hosts, and how much of it the busiest host spends on events.
    pub round: (Duration, Duration),
    /// The move.
    pub migration: Migration,
}

/// Watches the load of one epoch.
pub struct Balancer {
    placement: Placement,
    repartitioner: Repartitioner,
    autoscaler: Autoscaler,
    began: Duration,
    earlier_moves: u32,
    /// When the workers were at the last recorded checkpoint, or at the origin.
    saved: Duration,
    /// How long a checkpoint takes.
    checkpoint_time: Duration,
    /// How long the workers took to be first measured.
    start_time: Duration,
    /// When the last review was, and the first host's measurement in it. That host sets the pace of reviews.
    reviewed: Option<(Duration, Load)>,
}

impl Balancer {
    /// For an epoch that begins `now`, in a run that could give work to this many `hosts`.
    pub fn new(now: Duration, placement: Placement, hosts: usize, earlier_moves: u32) -> Self {
        let weight: f64 = placement.layout.iter().map(|segment| f64::from(segment.weight)).sum();
        Self {
            repartitioner: Repartitioner::new(&placement),
            autoscaler: Autoscaler::new(&placement, hosts),
            began: now,
            earlier_moves,
            saved: now,
            checkpoint_time: CHECKPOINT_GUESS.0
                + CHECKPOINT_GUESS.1.mul_f64(weight / placement.working.len() as f64),
            start_time: Duration::ZERO,
            reviewed: None,
            placement,
        }
    }

    /// Notes that a checkpoint is recorded, and when it was asked for.
    pub fn note_checkpoint(&mut self, now: Duration, requested: Option<Duration>) {
        if let Some(requested) = requested.filter(|&requested| requested > self.saved) {
            (self.saved, self.checkpoint_time) = (requested, now - requested);
        }
    }

    /// Takes the latest measurement of each working host. Returns false if it has had those before.
    pub fn review(&mut self, now: Duration, loads: &[&Load]) -> bool {
        let span = match &self.reviewed {
            Some((_, last)) if last == loads[0] => return false,
            Some((then, _)) => now - *then,
            None => {
                self.start_time = now - self.began;
                Duration::ZERO
            }
        };
        self.reviewed = Some((now, loads[0].clone()));
        self.repartitioner.review(&self.placement, loads, span);
        self.autoscaler.review(&self.placement, loads, span);
        true
    }

    /// The move that evens the load out, if it is worth its price.
    pub fn even_out(&self, now: Duration) -> Option<Migration> {
        let (sharing, regret) = self.repartitioner.best()?;
        let pace =
            if self.repartitioner.has_load_changed() { MISFIT } else { (1.0 - regret.gain).clamp(0.0, 1.0) };
        let (price, checkpoint_wait) = self.price(now, pace, Duration::ZERO);
        regret
            .is_worth(price)
            .then(|| Migration { sharing: self.repartitioner.with_history(sharing), checkpoint_wait })
    }

    /// The best other number of hosts, up to `most`, if changing to it is worth its price.
    pub fn resize(&self, now: Duration, most: usize) -> Option<Resize> {
        let options = self.autoscaler.options.iter().filter(|&&(hosts, _)| hosts <= most);
        let priced = options.map(|&(hosts, regret)| {
            // A checkpoint sends each host's state twice, and each of the new hosts must fetch its share once.
            let loading =
                self.checkpoint_time.mul_f64(self.placement.working.len() as f64 / hosts as f64 / 2.0);
            (hosts, regret, self.price(now, MISFIT, loading))
        });
        // A number that is cheap to reach is no bargain if a much better one will soon be worth its price too.
        let (hosts, regret, (price, checkpoint_wait)) = priced.max_by_key(|(_, regret, _)| regret.total)?;
        let sharing = Sharing {
            most_working: Some(hosts),
            round_trip: self.autoscaler.round_trip,
            ..self.repartitioner.with_history(&self.placement.sharing)
        };
        regret.is_worth(price).then_some(Resize {
            hosts,
            round: self.autoscaler.round,
            migration: Migration { sharing, checkpoint_wait },
        })
    }

    /// What a move costs if the work since the last checkpoint could be done again at this `pace`, and how long
    /// it should wait for a fresh checkpoint.
    fn price(&self, now: Duration, pace: f64, loading: Duration) -> (Duration, Duration) {
        let redoing = (now - self.saved).mul_f64(pace);
        let price = self.start_time + self.checkpoint_time.min(redoing) + loading;
        let checkpoint_wait = if redoing > self.checkpoint_time { redoing * 2 } else { Duration::ZERO };
        (price * (1 << self.earlier_moves.min(MOST_DOUBLINGS)), checkpoint_wait)
    }
}
