//! Load balancing for `uet` and `roce`: which *entropy* each packet of a connection gets. Switches hash that to pick its path.
//!
//! To add a rule, implement [`Balancer`] in a file of its own, and list it with
//! [`Kinds::load_balancing`](crate::scenario::kinds::Kinds::load_balancing).

use warpsim_model::{Random, Time};
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_base::state::{AnyState, State};

/// For checking the values of a balancer's keys.
pub const KEYS: Keys = Keys("transport.load_balancing");

/// Picks a connection's entropies. The connection sprays over all planes, and has a state for each.
///
/// There are no timers. The states last while the connection is busy, and for as long afterwards as its congestion state does.
pub trait Balancer: Send + Sync {
    /// What the sender remembers for each connection and plane.
    type State: State;

    /// The state of a connection that begins `now`.
    fn start(&self, now: Time) -> Self::State;

    /// The entropy of a packet or a request that leaves `now`. It is taken modulo the `count` of the connection's entropies.
    fn choose(&self, state: &mut Self::State, count: u32, now: Time, random: &mut Random) -> u16;

    /// A data packet has been answered.
    fn on_echo(&self, _state: &mut Self::State, _echo: Echo) {}

    /// Some of the connection's packets have gone unanswered, in this plane or in another.
    fn on_timeout(&self, _state: &mut Self::State, _now: Time) {}
}

/// What an answer says of a packet's path. Under `uet` only some packets draw one, but all that are marked or trimmed do.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct Echo {
    /// The virtual time.
    pub now: Time,
    /// The one that was [chosen](Balancer::choose) for the packet.
    pub entropy: u16,
    /// Whether a switch marked it, or trimmed it before the last hop; or under go-back-N, whether it came out of order.
    pub is_congested: bool,
    /// From its first bit leaving, unless it was trimmed or it is in doubt which copy arrived.
    pub round_trip: Option<Time>,
}

impl Echo {
    #[doc(hidden)]
    #[inline(always)]
    pub fn new(now: Time, entropy: u16, is_congested: bool, round_trip: Option<Time>) -> Self {
        Self { now, entropy, is_congested, round_trip }
    }
}

/// A [`Balancer`] with any type of state.
pub trait AnyBalancer: Send + Sync {
    fn start(&self, now: Time) -> AnyState;
    fn choose(&self, state: &mut AnyState, count: u32, now: Time, random: &mut Random) -> u16;
    fn on_echo(&self, state: &mut AnyState, echo: Echo);
    fn on_timeout(&self, state: &mut AnyState, now: Time);
}

impl<B: Balancer> AnyBalancer for B {
    fn start(&self, now: Time) -> AnyState {
        AnyState::new(Balancer::start(self, now))
    }

    fn choose(&self, state: &mut AnyState, count: u32, now: Time, random: &mut Random) -> u16 {
        (u32::from(Balancer::choose(self, state.get_mut(), count, now, random)) % count) as u16
    }

    fn on_echo(&self, state: &mut AnyState, echo: Echo) {
        Balancer::on_echo(self, state.get_mut(), echo);
    }

    fn on_timeout(&self, state: &mut AnyState, now: Time) {
        Balancer::on_timeout(self, state.get_mut(), now);
    }
}

/// A value of `transport.load_balancing`. Those that come with warpsim are compiled into the NIC.
pub enum LoadBalancing {
    Ecmp,
    Oblivious,
    Reps,
    Own(Box<dyn AnyBalancer>),
}
