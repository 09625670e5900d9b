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

#[cfg(test)]
mod tests {
    use warpsim_model::Statistics;

    use super::*;

    fn audit(missing: &[[u32; 2]], held: &[[u32; 2]]) {
        let mut tally = AwaitedTally::default();
        missing.iter().for_each(|ends| tally.add_missing(ends.map(EndpointId)));
        held.iter().for_each(|ends| tally.add_held(ends.map(EndpointId)));
        tally.total().check();
    }

    #[test]
    fn a_sender_may_hold_what_has_arrived_and_what_has_not() {
        audit(&[[1, 2]], &[[1, 2], [3, 4]]);
    }

    #[test]
    #[should_panic(expected = "of which some has not arrived")]
    fn a_part_that_is_missing_must_be_held_by_its_own_sender() {
        audit(&[[1, 2]], &[[3, 4]]);
    }
}
