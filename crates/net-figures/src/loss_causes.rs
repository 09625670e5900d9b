//! Counting each lost packet, of any kind, by what lost it and where.

use serde::{Deserialize, Serialize};
use warpsim_model::{Keyed, LpId, Max, Sum, Time, statistics};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;

use crate::observation::{DropSite, Rival};

/// A link is named by its far end. Those that corrupt or overflow may be all that there are, and the `links` table tells them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    Outage(LpId, PortId),
    NoPath,
    Corruption,
    FullQueue,
    /// Under go-back-N.
    OutOfOrder,
}

statistics! {
    pub struct LossTally => Losses {
        pub by_cause: Keyed<Cause, CauseTally>,
        /// Acknowledgements, requests and grants that found a switch's control queue full.
        pub control_dropped: Sum,
        /// By the class of the packet, and what had its link.
        pub trims: Keyed<(u8, Rival), Sum>,
    }
}

statistics! {
    pub struct CauseTally => Lost {
        pub packets: Sum,
        /// From the first to the end of time.
        since_first: Max<Time>,
        last: Max<Time>,
    }
}

impl LossTally {
    #[cold]
    pub fn add(&mut self, site: DropSite, time: Time, network: &Network) {
        let lost = self.by_cause.at(match site {
            DropSite::Link(lp, port) if network.is_out((lp, port), time) => Cause::Outage(lp, port),
            // A link that goes down while it replays a packet has still corrupted that.
            DropSite::Link(..) => Cause::Corruption,
            DropSite::Queue(..) => Cause::FullQueue,
            DropSite::NoPath => Cause::NoPath,
        });
        lost.packets += 1;
        lost.since_first.record(Time::MAX - time);
        lost.last.record(time);
    }

    pub fn add_discarded(&mut self) {
        self.by_cause.at(Cause::OutOfOrder).packets += 1;
    }
}

impl Lost {
    /// When the first was lost, and the last.
    pub fn times(&self) -> [Time; 2] {
        [Time::MAX - self.since_first, self.last]
    }
}
