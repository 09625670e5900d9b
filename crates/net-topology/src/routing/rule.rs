//! The trait that a routing rule implements.

use warpsim_model::Bytes;

use super::context::RouteContext;
use crate::ids::{PortId, RouterId};
use crate::layout::numbering::Numbering;
use crate::state::{AnyState, State};
use crate::topology::{Paths, Topology, Trip};

/// Which router a packet makes for, and which of the shortest ways there it takes. Virtual channels,
/// and detours round dead links, are seen to for every rule.
pub trait Rule: Send + Sync {
    /// What each router remembers for it, or `()`.
    type State: State + Default;

    /// The shortest paths that it chooses among. Any order may need more virtual channels.
    fn paths(&self) -> Paths {
        Paths::DimensionOrder
    }

    /// Whether [`Trip::salt`] is the same for a whole flow, and not drawn anew for each transmission.
    fn keeps_flows_together(&self) -> bool {
        false
    }

    /// Whether it takes no notice of load. Otherwise it may fill a link on purpose, so that a full one is no sign of an overload.
    fn is_oblivious(&self) -> bool {
        false
    }

    /// Works out what it needs to know of the wiring, once, before the run.
    #[doc(hidden)]
    fn prepare(&mut self, _topology: &dyn Topology, _numbering: &Numbering) {}

    /// One of the live ports that [begin a shortest path](RouteContext::next_hops), if there are any. Where the
    /// topology has [only one way on](crate::topology::Topology::sole_hop), the rule may not be asked.
    fn choose(&self, _state: &mut Self::State, trip: Trip, cx: &mut RouteContext) -> Option<PortId> {
        cx.pick(&cx.next_hops(trip), trip.salt)
    }

    /// For speed only: what [`Self::choose`] does, if it is one of these. The rule may then not be asked, and nor need it
    /// be asked to [`depart`](Self::depart) below its [load](Self::waypoints_from).
    fn choice(&self) -> Option<Choice> {
        None
    }

    /// For a rule that uses waypoints: the least load on the direct link at which it may.
    fn waypoints_from(&self) -> Option<u64> {
        None
    }

    /// For such a rule: whether each waypoint is the [entrance](crate::topology::Topology::entrance) of a group, as seen
    /// from the packet's first router. That may save a virtual channel.
    fn goes_by_entrances(&self) -> bool {
        false
    }

    /// For such a rule, on a dragonfly: whether a packet that has set out directly is asked to [`depart`](Self::depart) again
    /// at the next router of its first group. That takes one more virtual channel.
    fn reconsiders(&self) -> bool {
        false
    }

    /// For such a rule, at a packet's first router: how the packet sets out.
    fn depart(&self, _state: &mut Self::State, _trip: Trip, _cx: &mut RouteContext) -> Departure {
        Departure::default()
    }
}

/// A way of choosing among all the [next hops](RouteContext::next_hops) with the trip's own salt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    /// [`RouteContext::pick`].
    Pick,
    /// [`RouteContext::least_loaded`].
    LeastLoaded,
}

/// What a rule that uses waypoints decides at a packet's first router.
#[derive(Clone, Copy, Debug, Default)]
pub struct Departure {
    /// The intermediate router that the packet is to visit, if any.
    pub waypoint: Option<RouterId>,
    /// The port by which it leaves, if the rule has come to that already. Otherwise it is asked to [`Rule::choose`].
    pub port: Option<PortId>,
}

/// What a rule is built from, besides its own keys.
#[non_exhaustive]
pub struct Blueprint {
    /// The size on the wire of a full packet.
    pub largest_packet: Bytes,
    /// The smallest `router.buffer` between routers.
    pub buffer: Bytes,
    /// Whether senders slow down before such a buffer is full, as `uet` and `roce` do among routers with credits.
    pub has_short_queues: bool,
}

impl Blueprint {
    #[doc(hidden)]
    pub fn new(largest_packet: Bytes, buffer: Bytes, has_short_queues: bool) -> Self {
        Self { largest_packet, buffer, has_short_queues }
    }
}

/// What a rule says once and for all.
#[doc(hidden)]
pub struct Traits {
    pub paths: Paths,
    pub keeps_flows_together: bool,
    pub is_oblivious: bool,
    pub choice: Option<Choice>,
    pub waypoints_from: Option<u64>,
    pub goes_by_entrances: bool,
    pub reconsiders: bool,
}

/// A [`Rule`] with any type of state. A trip comes as its end and its salt, which are passed in registers.
#[doc(hidden)]
pub trait AnyRule: Send + Sync {
    fn traits(&self) -> Traits;
    fn prepare(&mut self, topology: &dyn Topology, numbering: &Numbering);
    fn start(&self) -> AnyState;
    fn choose(&self, state: &mut AnyState, to: RouterId, salt: u64, cx: &mut RouteContext) -> Option<PortId>;
    fn depart(&self, state: &mut AnyState, to: RouterId, salt: u64, cx: &mut RouteContext) -> Departure;
}

impl<R: Rule> AnyRule for R {
    fn traits(&self) -> Traits {
        Traits {
            paths: self.paths(),
            keeps_flows_together: self.keeps_flows_together(),
            is_oblivious: self.is_oblivious(),
            choice: self.choice().filter(|_| !self.reconsiders()),
            waypoints_from: self.waypoints_from(),
            goes_by_entrances: self.goes_by_entrances(),
            reconsiders: self.reconsiders() && self.waypoints_from().is_some(),
        }
    }

    fn prepare(&mut self, topology: &dyn Topology, numbering: &Numbering) {
        Rule::prepare(self, topology, numbering);
    }

    fn start(&self) -> AnyState {
        AnyState::new(R::State::default())
    }

    fn choose(&self, state: &mut AnyState, to: RouterId, salt: u64, cx: &mut RouteContext) -> Option<PortId> {
        with_state(state, |state| Rule::choose(self, state, Trip { at: cx.at, to, salt }, cx))
    }

    fn depart(&self, state: &mut AnyState, to: RouterId, salt: u64, cx: &mut RouteContext) -> Departure {
        with_state(state, |state| Rule::depart(self, state, Trip { at: cx.at, to, salt }, cx))
    }
}

/// A rule that remembers nothing does not touch the router's memory for it.
#[inline(always)]
fn with_state<S: State + Default, T>(state: &mut AnyState, work: impl FnOnce(&mut S) -> T) -> T {
    if size_of::<S>() == 0 { work(&mut S::default()) } else { work(state.get_mut()) }
}
