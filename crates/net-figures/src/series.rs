//! The time series: totals for each interval of `sample_every`.

use warpsim_model::{Max, Sum, statistics};

/// The position of its table.
pub const TABLE: usize = 2;
/// Intervals in which nothing happened get a row too, unless there would be more rows than this.
pub(crate) const MOST_SAMPLES: u64 = 100_000;

statistics! {
    /// The data packets of one interval.
    pub struct SampleTally => Sample {
        pub sent: Sum,
        pub retransmitted: Sum,
        pub dropped: Sum,
        pub delivered: Sum,
        pub payload: Sum,
        /// The bytes of packets that came over endpoints' links wholly in it, unless they are counted in the next.
        pub arrived_whole: Sum,
        /// What came over endpoints' links in it, of the other packets whose first or last bit did.
        /// See [`Arrival`](crate::arrival::Arrival).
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
