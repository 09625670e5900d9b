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
        self.latency_sum += other.latency_sum;
        self.latency_max = self.latency_max.max(other.latency_max);
        self.marked += other.marked;
        self.trimmed += other.trimmed;
        self.pauses += other.pauses;
        self.longest_queue = self.longest_queue.max(other.longest_queue);
    }
}
