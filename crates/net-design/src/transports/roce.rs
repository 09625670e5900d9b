//! RoCE: a connection keeps to one path, and each packet is acknowledged.

use warpsim_model::Bytes;

use super::protocol::{Retransmission, TransportProtocol};
use crate::congestion::Protocol;
use crate::scenario::{self, Recovery, RouterKind};

pub struct Roce;

impl TransportProtocol for Roce {
    fn family(&self) -> Protocol {
        Protocol::Roce
    }

    /// Among credit routers `dcqcn` cuts so far that a flood leaves its link idle.
    fn congestion_control(&self, routers: RouterKind) -> &'static str {
        match routers {
            RouterKind::Ethernet => "dcqcn",
            RouterKind::Credit => "dctcp",
        }
    }

    fn load_balancing(&self) -> &'static str {
        "ecmp"
    }

    fn retransmission(&self, given: &scenario::Transport) -> Retransmission {
        match given.recovery {
            None | Some(Recovery::GoBackN) => Retransmission::GoBackN,
            Some(Recovery::Selective) => Retransmission::SelectiveWithinWindow,
        }
    }

    fn ack_every(&self, _: &scenario::Transport) -> Bytes {
        Bytes(1)
    }

    fn expects_lossless_fabric(&self) -> bool {
        true
    }
}
