//! Ultra Ethernet: packets are sprayed, may arrive in any order, and are acknowledged selectively, several at a time.

use warpsim_model::Bytes;

use super::protocol::{Retransmission, TransportProtocol};
use crate::congestion::Protocol;
use crate::scenario::{self, RouterKind};

const DEFAULT_ACK_EVERY: Bytes = Bytes(16_384);

pub struct UltraEthernet;

impl TransportProtocol for UltraEthernet {
    fn family(&self) -> Protocol {
        Protocol::Uet
    }

    fn congestion_control(&self, _: RouterKind) -> &'static str {
        "nscc"
    }

    fn load_balancing(&self) -> &'static str {
        "reps"
    }

    fn retransmission(&self, _: &scenario::Transport) -> Retransmission {
        Retransmission::Selective
    }

    fn ack_every(&self, given: &scenario::Transport) -> Bytes {
        given.ack_every.unwrap_or(DEFAULT_ACK_EVERY)
    }

    fn expects_lossless_fabric(&self) -> bool {
        false
    }
}
