//! The transports that have connections. All run on one NIC, whatever the routers are.
//!
//! To add one, implement [`TransportProtocol`] in a file of its own, and list its value of `transport.kind` in [`of`].

mod protocol;
mod roce;
mod uet;

pub use self::protocol::{Retransmission, TransportProtocol};
use crate::scenario::TransportKind;

/// The transport of this `kind`, unless that has no connections.
pub fn of(kind: TransportKind) -> Option<&'static dyn TransportProtocol> {
    match kind {
        TransportKind::Reliable | TransportKind::None => None,
        TransportKind::Uet => Some(&uet::UltraEthernet),
        TransportKind::Roce => Some(&roce::Roce),
    }
}
