//! The engines, compiled for networks of Ethernet switches. They are generic, and are most of a build. In a crate of their
//! own they are built beside the rest, and not again when a program that uses them is edited.

use std::sync::Arc;

use warpsim_net_ethernet::EthernetModel;
use warpsim_runtime::Simulation;

/// The model, with all that can run it.
#[inline(never)]
pub fn simulation(model: Arc<EthernetModel>) -> Arc<dyn Simulation> {
    model
}
