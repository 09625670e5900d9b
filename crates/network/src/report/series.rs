//! The time series: totals for each interval of `sample_every`.

use warpsim_model::{Max, Sum, statistics};

statistics! {
    /// The data packets of one interval.
    pub struct SampleTally => Sample {
        pub sent: Sum,
        pub retransmitted: Sum,
        pub dropped: Sum,
        pub delivered: Sum,
        pub payload: Sum,
        /// What came over endpoints' links in it, of the packets whose first or last bit did. See [`Arrival`](super::arrival::Arrival).
        pub arrived: Sum<u128>,
        /// The bits a second of the packets that take more than one interval to arrive: those that begin to, and those that end.
        pub rate_begun: Sum<u128>,
        pub rate_ended: Sum<u128>,
        pub latency_sum: Sum<u128>,
        pub latency_max: Max<u64>,
        /// In an Ethernet fabric.
        pub marked: Sum,
        pub trimmed: Sum,
        pub pauses: Sum,
        pub longest_queue: Max<u32>,
    }
}

impl Sample {
    pub fn add(&mut self, other: &Self) {
        self.sent += other.sent;
        self.retransmitted += other.retransmitted;
        self.dropped += other.dropped;
        self.delivered += other.delivered;
        self.payload += other.payload;
        self.arrived += other.arrived;
        self.rate_begun += other.rate_begun;
        self.rate_ended += other.rate_ended;
        self.latency_sum += other.latency_sum;
        self.latency_max = self.latency_max.max(other.latency_max);
        self.marked += other.marked;
        self.trimmed += other.trimmed;
        self.pauses += other.pauses;
        self.longest_queue = self.longest_queue.max(other.longest_queue);
    }
}
