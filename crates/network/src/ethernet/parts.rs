//! What the design of an Ethernet fabric is worked out from.

use crate::endpoint::transport::Transport;
use crate::layout::placement::Placement;
use crate::link_layer::link::Links;
use crate::router::design::RouterDesign;
use crate::routing::Routing;
use crate::topology::Topology;

/// The parts that every network has.
#[derive(Clone, Copy)]
pub struct Parts<'a> {
    pub topology: &'a dyn Topology,
    pub placement: &'a Placement,
    pub links: &'a Links,
    pub router: &'a RouterDesign,
    pub routing: &'a Routing,
    pub transport: &'a Transport,
    pub planes: u16,
    /// The priority class of each traffic entry.
    pub classes: &'a [u8],
}
