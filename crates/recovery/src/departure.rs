//! Leaving an epoch in which nothing has failed, to move work: what that costs, and when to go.

use std::sync::Arc;
use std::time::Duration;

use warpsim_engine::{Load, Profile};

use crate::balance::Balance;
use crate::message::Work;
use crate::{Config, Plan};

/// It is quicker to do this much work again than to take a checkpoint with a slow host.
const SLOW_CHECKPOINT: Duration = Duration::from_millis(2500);
/// What a checkpoint is taken to cost before one has been timed: in any case, and for each unit of a host's weight.
const CHECKPOINT_GUESS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_nanos(300));
/// How much longer work takes when it is done again with a partition that was made for another load.
const MISFIT: f64 = 3.0;
/// Each move doubles the price of the next, up to so many times. A load that has shifted once tends to go on.
const MOST_DOUBLINGS: u32 = 3;
/// Only so many moves may give up all of an epoch's work. With slow checkpoints, a run might else move for ever.
const FRUITLESS_MOVES: u32 = 3;

pub(crate) struct Departure {
    began: Duration,
    /// When the workers were at the last checkpoint that was settled, or at the origin.
    durable: Duration,
    /// Whether the epoch must settle a checkpoint before it may be left.
    owes_progress: bool,
    /// How long a checkpoint takes to settle.
    checkpoint: Duration,
    /// How long the workers took to be first measured.
    start_took: Option<Duration>,
    /// The last measurement of the first crew, which sets the pace of reviews.
    measured: Option<Arc<[Load]>>,
    balance: Balance,
    /// Set once work is to be moved: the epoch ends with its next checkpoint, or else at this time.
    deadline: Option<Duration>,
}

impl Departure {
    pub fn new(now: Duration, plan: &Plan, config: &Config) -> Self {
        let weight: f64 = config.layout.iter().map(|segment| f64::from(segment.weight)).sum();
        let checkpoint =
            CHECKPOINT_GUESS.0 + CHECKPOINT_GUESS.1.mul_f64(weight / plan.crews().count() as f64);
        let owes_progress = plan.moves >= FRUITLESS_MOVES;
        let (start_took, measured, balance, deadline) = Default::default();
        Self { began: now, durable: now, owes_progress, checkpoint, start_took, measured, balance, deadline }
    }

    pub fn is_planned(&self) -> bool {
        self.deadline.is_some()
    }

    pub fn is_due(&self, now: Duration) -> bool {
        !self.owes_progress && self.deadline.is_some_and(|deadline| now >= deadline)
    }

    /// Whether it waits for a checkpoint that nobody has asked for, given when one last was.
    pub fn needs_cut(&self, asked: Option<Duration>) -> bool {
        self.is_planned() && asked <= Some(self.durable)
    }

    pub fn note_checkpoint(&mut self, now: Duration, asked: Option<Duration>) {
        self.owes_progress = false;
        if let Some(asked) = asked.filter(|&asked| asked > self.durable) {
            (self.durable, self.checkpoint) = (asked, now - asked);
        }
    }

    pub fn leave_slow_hosts(&mut self, now: Duration) {
        self.leave(now, now - self.durable, SLOW_CHECKPOINT);
    }

    /// Returns the load to divide the LPs by, if that has come to be worth a new epoch.
    pub fn leave_if_uneven(
        &mut self,
        now: Duration,
        crews: &[&Work],
        plan: &Plan,
        config: &Config,
    ) -> Option<Profile> {
        let first = crews[0].loads.as_ref()?;
        if self.measured.replace(first.clone()).as_ref() == Some(first) {
            return None;
        }
        let loads: Vec<_> = crews.iter().map(|work| work.loads.as_deref()).collect::<Option<_>>()?;
        self.balance.review(now, &Vec::from_iter(loads.into_iter().flatten()), plan, &config.layout);

        self.start_took.get_or_insert(now - self.began);
        let pace = if self.balance.is_new() { MISFIT } else { (1.0 - self.balance.gain).clamp(0.0, 1.0) };
        let redoing = (now - self.durable).mul_f64(pace);
        let profile = self.balance.verdict(self.price(redoing, plan)?)?.clone();
        self.leave(now, redoing, self.checkpoint);
        Some(profile)
    }

    /// The time that a move would lose. Half of what was measured is the wait for a first measurement, or
    /// work that is not lost.
    fn price(&self, redoing: Duration, plan: &Plan) -> Option<Duration> {
        Some((self.start_took? + self.checkpoint.min(redoing)) / 2 * (1 << plan.moves.min(MOST_DOUBLINGS)))
    }

    /// Goes at once or at a fresh checkpoint, whichever is cheaper.
    fn leave(&mut self, now: Duration, redoing: Duration, checkpoint: Duration) {
        self.deadline = Some(if redoing > checkpoint { now + redoing * 2 } else { now });
    }
}
