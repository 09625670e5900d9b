//! The audit of credits when a run ends. What a sender is still owed must be just what its far buffer still holds.
//!
//! A credit too many is otherwise noticed only when that buffer drains or overflows, and in a deadlock it does neither.

use warpsim_model::{Keyed, LpId, Sum, statistics};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_topology::layout::placement::Node;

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
    /// Adds what the sender to an `input` is still owed.
    pub fn add_owed(&mut self, input: (LpId, PortId), bytes: u32) {
        if bytes > 0 {
            self.inputs.at(input).owed += bytes.into();
        }
    }

    /// Adds a packet that an `input` still holds.
    pub fn add_held(&mut self, input: (LpId, PortId), bytes: u32) {
        self.inputs.at(input).held += bytes.into();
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
