//! The audit of messages when a run ends. A receiver may wait only for what its sender has not seen acknowledged.
//!
//! Senders tell receivers nothing of what is acknowledged, unless messages are recorded. So a wrong acknowledgement would
//! otherwise pass for a message that has failed.

use warpsim_model::{Sum, mix, statistics};
use warpsim_net_base::ids::EndpointId;

statistics! {
    /// The parts of messages that have not ended.
    pub struct AwaitedTally => Awaited {
        /// Those that receivers still wait for, and those that senders still hold. Each is counted in one of several sums,
        /// by its ends, so that a part that is stuck for good reason seldom hides another.
        missing: [Sum; SUMS],
        held: [Sum; SUMS],
    }
}

const SUMS: usize = 16;

fn sum_for([source, destination]: [EndpointId; 2]) -> usize {
    mix(u64::from(source.0) << u32::BITS | u64::from(destination.0)) as usize % SUMS
}

impl AwaitedTally {
    pub fn add_missing(&mut self, ends: [EndpointId; 2]) {
        self.missing[sum_for(ends)] += 1;
    }

    pub fn add_held(&mut self, ends: [EndpointId; 2]) {
        self.held[sum_for(ends)] += 1;
    }
}

impl Awaited {
    /// Halts the run, as any impossible state does, if more are missing than are held.
    pub fn check(&self) {
        assert!(
            self.missing.iter().zip(&self.held).all(|(missing, held)| missing <= held),
            "a sender takes a message for acknowledged, of which some has not arrived"
        );
    }
}
