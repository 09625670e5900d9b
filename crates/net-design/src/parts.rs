//! What the design of an Ethernet fabric is worked out from.

use warpsim_net_base::link::Links;
use warpsim_net_topology::layout::placement::Placement;
use warpsim_net_topology::routing::Routing;
use warpsim_net_topology::topology::Topology;

use crate::router::RouterDesign;
use crate::transport::Transport;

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
