//! The parts of a network that every handler may read. `model.rs` gives each event to its handler.

use warpsim_model::Time;

use crate::endpoint::transport::Transport;
use crate::faults::Faults;
use crate::link::Links;
use crate::placement::Placement;
use crate::report::Recording;
use crate::router::design::{Hello, RouterDesign};
use crate::routing::Routing;
use crate::topology::Topology;
use crate::traffic::AnyPattern;

/// A network's design and its workload: all that stays the same during a run.
pub struct Network {
    pub(crate) seed: u64,
    pub(crate) topology: Box<dyn Topology>,
    pub(crate) placement: Placement,
    pub(crate) links: Links,
    pub(crate) router: RouterDesign,
    pub(crate) routing: Routing,
    pub(crate) transport: Transport,
    pub(crate) hello: Option<Hello>,
    pub(crate) faults: Faults,
    pub(crate) traffic: Vec<Box<dyn AnyPattern>>,
    /// Whether any of the patterns wants to hear of acknowledgements.
    pub(crate) traffic_awaits_acks: bool,
    pub(crate) recording: Recording,
    /// No event takes less from one router or endpoint to another.
    pub(crate) least_delay: Time,
}
