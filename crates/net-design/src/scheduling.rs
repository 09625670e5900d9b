//! Scheduling at an Ethernet switch: which priority class an output serves next.
//!
//! To add a scheduler, implement [`Scheduler`], and list it with
//! [`Kinds::scheduler`](crate::scenario::kinds::Kinds::scheduler).

use warpsim_model::Time;
use warpsim_net_base::containers::port_set::bits;
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_base::state::{AnyState, State};

/// For checking the values of a scheduler's keys.
pub const KEYS: Keys = Keys("router.scheduler");

/// Picks among the classes whose data waits at one output.
///
/// It is asked once for each packet that has had to wait, as that begins to leave. It never sees control packets, nor data
/// that finds its output idle. It is not used if all traffic is in class 0.
pub trait Scheduler: Send + Sync {
    /// What a switch remembers for each output.
    type State: State + Default;

    /// One of the [ready](Waiting::ready) classes. Any other halts the run with a diagnostic.
    fn choose(&self, state: &mut Self::State, waiting: &Waiting) -> u8;
}

/// What waits at an output whose link has come free.
pub struct Waiting<'a> {
    /// The virtual time.
    pub now: Time,
    ready: u8,
    backlog_of: &'a dyn Fn(u8) -> Backlog,
}

/// The data that waits in one class. Its sizes include headers.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// The bytes of all its packets.
    pub bytes: u32,
    /// Those of the one that is first in line.
    pub first_bytes: u32,
}

impl<'a> Waiting<'a> {
    #[doc(hidden)]
    pub fn new(now: Time, ready: u8, backlog_of: &'a dyn Fn(u8) -> Backlog) -> Self {
        Self { now, ready, backlog_of }
    }

    /// The classes that have a packet and are not paused, the lowest first. There is at least one.
    pub fn ready(&self) -> impl Iterator<Item = (u8, Backlog)> {
        bits(self.ready.into()).map(|class| (class as u8, (self.backlog_of)(class as u8)))
    }
}

/// A [`Scheduler`] with any type of state.
#[doc(hidden)]
pub trait AnyScheduler: Send + Sync {
    fn start(&self) -> AnyState;
    fn choose(&self, state: &mut AnyState, waiting: &Waiting) -> u8;
}

impl<S: Scheduler> AnyScheduler for S {
    fn start(&self) -> AnyState {
        AnyState::new(S::State::default())
    }

    fn choose(&self, state: &mut AnyState, waiting: &Waiting) -> u8 {
        let class = Scheduler::choose(self, state.get_mut(), waiting);
        let is_ready = waiting.ready.checked_shr(class.into()).is_some_and(|bits| bits & 1 == 1);
        assert!(is_ready, "the scheduler chose class {class}, which has no packet that may leave");
        class
    }
}
