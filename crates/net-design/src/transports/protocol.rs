//! The trait that a transport implements.

use warpsim_model::Bytes;
use warpsim_net_base::scenario::registry::{KindChoice, KindTable};

use crate::congestion::Protocol;
use crate::scenario::{self, RouterKind, Scenario};

/// Which of the NIC's mechanisms a transport uses. It is asked only while a network is built, so it costs a packet nothing.
pub trait TransportProtocol: Sync {
    /// The congestion controls that are made for this suit it too.
    fn family(&self) -> Protocol;

    /// The default of `transport.congestion_control` among these `routers`.
    fn congestion_control(&self, routers: RouterKind) -> &'static str;

    /// That key's table, or else its default's.
    fn chosen_control(&self, given: &Scenario) -> KindTable {
        let default = KindChoice::named(self.congestion_control(given.router.kind));
        given.transport.congestion_control.clone().unwrap_or(default).table
    }

    /// The default of `transport.load_balancing`.
    fn load_balancing(&self) -> &'static str;

    fn retransmission(&self, given: &scenario::Transport) -> Retransmission;

    /// A receiver acknowledges when so much has come, at the latest.
    fn ack_every(&self, given: &scenario::Transport) -> Bytes;

    /// Whether it is made for fabrics that drop nothing. Ethernet switches then default to PFC in a shared buffer.
    fn expects_lossless_fabric(&self) -> bool;
}

/// How lost packets are found and sent again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Retransmission {
    /// A receiver takes packets only in order, and all from the lost one on are sent again.
    GoBackN,
    /// Only those that are trimmed or overdue are.
    Selective,
    /// So are those that a later one has overtaken, on a path that keeps order. No packet is sent more than a window past
    /// the first that is missing.
    SelectiveWithinWindow,
}
