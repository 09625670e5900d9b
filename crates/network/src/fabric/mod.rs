//! What a kind of fabric brings to the model: its devices, its packets, and the other events that only it has.
//!
//! There are two: [routers with credits](crate::credits::device), and [Ethernet](crate::ethernet). Each is a model of its own to the
//! engines. Topologies, routing, links, faults, hellos, hosts and traffic are common to them.

mod any_network;
mod cargo;
mod device;
mod events;
mod kinds;

pub use self::any_network::AnyNetwork;
pub use self::cargo::{Cargo, Carrier};
pub use self::device::AnyDevice;
pub use self::events::{AnyPacket, AnySignal, SIGNAL_FORM};
pub use self::kinds::{CreditFabric, CreditModel, EthernetFabric, EthernetModel, NetworkModel};
