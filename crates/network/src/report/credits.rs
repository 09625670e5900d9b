//! The audit of credits when a run ends. What a sender is still owed must be just what its far buffer still holds.
//!
//! A credit too many is otherwise noticed only when that buffer drains or overflows, and in a deadlock it does neither.

use warpsim_model::{Keyed, LpId, Sum, statistics};

use crate::Network;
use crate::ids::PortId;
use crate::layout::placement::Node;
use crate::link_layer::port::Port;
use crate::router::Router;

statistics! {
    /// The bytes of one input, as its sender and its router count them.
    struct InputTally => Input {
        owed: Sum,
        held: Sum,
    }
}

statistics! {
    /// The inputs for which either is not zero.
    pub struct AuditTally => Audit {
        inputs: Keyed<(LpId, PortId), InputTally>,
    }
}

impl AuditTally {
    pub fn add_sender(&mut self, port: &Port, owed: u32) {
        if owed > 0 {
            self.inputs.at((port.peer.lp(), port.peer_port)).owed += owed.into();
        }
    }

    pub fn add_router(&mut self, router: &Router, network: &Network) {
        for stuck in router.held() {
            self.inputs.at((network.placement.router_lp(router.id), stuck.packet.input)).held +=
                stuck.hop.bytes.into();
        }
    }
}

impl Audit {
    /// Halts the run, as any impossible state does, if the counts differ at any input.
    pub fn check(&self, network: &Network) {
        for (&(lp, port), &Input { owed, held }) in &self.inputs {
            let Node::Router(router) = network.placement.node(lp) else { continue };
            // A port's count wraps round.
            assert!(
                owed as u32 == held as u32,
                "{} has not returned each credit just once: {port:?} still holds {held}B, and its sender is owed {owed}B",
                network.placement.names.router(router)
            );
        }
    }
}
