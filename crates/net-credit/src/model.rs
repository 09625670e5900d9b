//! The types by which the devices of a fabric with credits name their model.

use warpsim_net_device::network_model::NetworkModel;

/// The kind of fabric whose routers have credits.
pub enum CreditFabric {}

/// The model of routers with credits.
pub type CreditModel = NetworkModel<CreditFabric>;

/// What a device's handlers are given.
pub type Context<'a> = warpsim_model::Context<'a, CreditModel>;
/// The part of it that is enough for most hops.
pub type Wires<'a> = warpsim_model::Wires<'a, CreditModel>;
