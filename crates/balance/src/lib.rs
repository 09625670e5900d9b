//! Decides when the load is so uneven that dividing the LPs afresh among the hosts is worth a new epoch.
//! It has no bearing on what a run computes, or on what is durable.
//!
//! Nobody knows how long an uneven load will last. So a [`Balancer`] keeps a better partition ready, tries
//! each new measurement on it, and adds up the time that it would have saved. Once that regret exceeds
//! the price of a move, it asks for a [`Migration`]. A hot spot that wanders too fast to be followed causes
//! no regret.

mod regret;

use std::sync::Arc;
use std::time::Duration;

use regret::Regret;
use warpsim_engine::partition::{Partition, Shape};
use warpsim_engine::{Load, Profile};
use warpsim_model::Segment;

/// What a checkpoint is taken to cost before one has been timed: in any case, and for each unit of a host's weight.
const CHECKPOINT_GUESS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_nanos(300));
/// How much longer work takes when it is done again with a partition that was made for another load.
const MISFIT: f64 = 3.0;
/// Each move doubles the price of the next, up to so many times. A load that has shifted once tends to go on.
const MOST_DOUBLINGS: u32 = 3;

/// Divides the LPs by a measured load, or else by the model's own weights.
pub fn partition(layout: &[Segment], shape: &Shape, profile: Option<&Profile>) -> Partition {
    match profile {
        Some(profile) => Partition::by_load(layout, shape, profile),
        None => Partition::new(layout, shape),
    }
}

/// A request for a new epoch.
pub struct Migration {
    /// The load to divide the LPs by.
    pub profile: Profile,
    /// How long a fresh checkpoint is worth waiting for. After that it is quicker to go back to the last one.
    pub patience: Duration,
}

/// Watches the load of one epoch.
pub struct Balancer {
    regret: Regret,
    began: Duration,
    earlier_moves: u32,
    /// When the workers were at the last recorded checkpoint, or at the origin.
    saved: Duration,
    /// How long a checkpoint takes.
    checkpoint_time: Duration,
    /// How long the workers took to be first measured.
    start_time: Option<Duration>,
    /// The last measurement of the first host, which sets the pace of reviews.
    reviewed: Option<Arc<[Load]>>,
}

impl Balancer {
    /// For an epoch that begins `now`, with the [`partition`] of these arguments.
    pub fn new(
        now: Duration,
        layout: Arc<[Segment]>,
        shape: Shape,
        profile: Option<Arc<Profile>>,
        earlier_moves: u32,
    ) -> Self {
        let weight: f64 = layout.iter().map(|segment| f64::from(segment.weight)).sum();
        let checkpoint_time = CHECKPOINT_GUESS.0 + CHECKPOINT_GUESS.1.mul_f64(weight / shape.hosts() as f64);
        let regret = Regret::new(layout, shape, profile);
        Self {
            regret,
            began: now,
            earlier_moves,
            saved: now,
            checkpoint_time,
            start_time: None,
            reviewed: None,
        }
    }

    /// Notes that a checkpoint is recorded, and when it was asked for.
    pub fn note_checkpoint(&mut self, now: Duration, requested: Option<Duration>) {
        if let Some(requested) = requested.filter(|&requested| requested > self.saved) {
            (self.saved, self.checkpoint_time) = (requested, now - requested);
        }
    }

    /// Takes the latest measurements of each working host. It may be called again with the same ones.
    pub fn review(&mut self, now: Duration, hosts: &[&Arc<[Load]>]) -> Option<Migration> {
        if hosts.len() < 2 || self.reviewed.replace(hosts[0].clone()).as_ref() == Some(hosts[0]) {
            return None;
        }
        self.regret.review(now, hosts);
        let start_time = *self.start_time.get_or_insert(now - self.began);
        let pace =
            if self.regret.has_load_changed() { MISFIT } else { (1.0 - self.regret.gain).clamp(0.0, 1.0) };
        let redoing = (now - self.saved).mul_f64(pace);
        // Half of what was measured is the wait for a first measurement, or work that is not lost.
        let price = (start_time + self.checkpoint_time.min(redoing)) / 2;
        let profile =
            self.regret.profile_if_worth(price * (1 << self.earlier_moves.min(MOST_DOUBLINGS)))?.clone();
        let patience = if redoing > self.checkpoint_time { redoing * 2 } else { Duration::ZERO };
        Some(Migration { profile, patience })
    }
}
