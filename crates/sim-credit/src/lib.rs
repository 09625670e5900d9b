//! The engines, compiled for networks of routers with credits. They are generic, and are most of a build. In a crate of their
//! own they are built beside the rest, and not again when a program that uses them is edited.

use std::sync::Arc;

use warpsim_net_credit::CreditModel;
use warpsim_runtime::Simulation;

/// The model, with all that can run it.
#[inline(never)]
pub fn simulation(model: Arc<CreditModel>) -> Arc<dyn Simulation> {
    model
}
