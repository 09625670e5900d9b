//! The types by which Ethernet devices name their model.

use warpsim_net_device::network_model::NetworkModel;

/// The kind of fabric whose routers are Ethernet switches.
pub enum EthernetFabric {}

/// The model of Ethernet switches.
pub type EthernetModel = NetworkModel<EthernetFabric>;

pub type Event = warpsim_net_design::wire::event::Event<warpsim_net_design::wire::frame::Frame>;

pub type Context<'a> = warpsim_model::Context<'a, EthernetModel>;
