//! TCP links between hosts, each mutually authenticated and encrypted with the run's [`Secret`].
//!
//! A host listens on one port of the address that the [`Hosts`] file gives it. Each link serves one
//! [`Channel`], so that a large file in transit never delays a heartbeat or a batch of events:
//!
//! - the [`Messenger`] carries small control messages, and may lose them;
//! - a [`Mesh`] gives an epoch's workers sockets and keys for their events, and reports any loss as a failure;
//! - a bulk [`PeerConnection`] carries one request and its response.
//!
//! A sweep and its machines are no hosts of a run, and use a plain [`Line`].
//!
//! This crate does not know what the messages mean.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod aliases;
mod credentials;
mod dial;
mod gate;
mod gate_thread;
mod guest;
mod handshake;
pub mod host_ranges;
mod hosts;
mod interface;
mod line;
mod link;
mod listen;
mod mesh;
mod messenger;
mod network;
mod peer_address;
mod place_once;
mod round_trip;
mod secret;
mod spare_ports;
mod tcp_info;
mod udp_sockets;

pub use credentials::Credentials;
pub use dial::DialError;
pub use gate::PassKey;
pub use guest::Guest;
pub use handshake::{Channel, Identity, Mismatch};
pub use hosts::{ALIAS_ADVICE, Host, HostName, Hosts};
pub use interface::{Interface, may_pass};
pub use line::Line;
pub use link::PeerConnection;
pub use listen::{BindError, Port};
pub use mesh::{EventLink, KeptLinks, Keys, LinkFailure, LinkId, Mesh};
pub use messenger::{Delivery, Messenger};
pub use network::Network;
pub use place_once::place_once;
pub use secret::{Secret, random};
