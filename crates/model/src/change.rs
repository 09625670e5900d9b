//! What-ifs: starting the run of one design from a checkpoint of another.

use crate::{LpId, Time};

/// How a new design differs from an old one that has the same layout, seed and statistics.
///
/// An engine turns a checkpoint of the old design into the one that the new design would have reached. It starts each LP
/// under both, and itself exchanges the events that they [plan](crate::Context::plan) differently. It refuses the checkpoint
/// if such an event is past, or if the two starts would have given the LP other random numbers or event keys since.
/// The rest is up to this trait.
///
/// The two starts must observe the same things, and no maintenance event may send a real one.
pub trait Change<Lp>: Sync {
    /// The time of the latest checkpoint that may be of use.
    fn divergence(&self) -> Divergence;

    /// For speed only: whether an LP may start otherwise, or need [`Self::apply`].
    fn may_affect(&self, _lp: LpId) -> bool {
        true
    }

    /// What a user can do about an LP that draws more or fewer random numbers as it starts.
    fn advice_on_random_numbers(&self) -> Option<String> {
        None
    }

    /// Turns the state that an LP has at `time` in the old design into the one that it has in the new design, which
    /// starts it as `fresh`. If the change has made a difference to it by then, the error says so in a clause.
    ///
    /// As a check, it is also given the LP as the old design starts it, and must turn that into `fresh`.
    fn apply(&self, lp: &mut Lp, fresh: Lp, time: Time) -> Result<(), String>;
}

/// The point from which the runs of two designs may differ.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Divergence {
    /// Events at this time may differ, and no earlier ones unless [`Change::apply`] finds so.
    pub time: Time,
    /// A clause that can follow "because".
    pub reason: String,
}

impl Divergence {
    /// That of designs which may never differ.
    pub const NEVER: Self = Self { time: Time::MAX, reason: String::new() };

    /// That of a scenario's key that takes effect at once.
    pub fn at_zero(key: &str) -> Self {
        Self { time: Time::ZERO, reason: format!("`{key}` has changed, which acts from the very start") }
    }
}
