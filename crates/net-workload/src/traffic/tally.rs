//! The figures that a pattern gathers for itself, from all endpoints.

use warpsim_model::{Distribution, Keyed, Max, Set, Sum, statistics};

statistics! {
    /// One entry's own statistics. The pattern numbers those of each type as it likes.
    pub struct Tally => Totals {
        /// Counts and sums.
        pub sums: Keyed<u8, Sum>,
        /// The greatest of some values.
        pub maxima: Keyed<u8, Max<u64>>,
        /// Histograms of values.
        pub distributions: Keyed<u8, Distribution>,
        /// The distinct values that were seen.
        pub sets: Keyed<u8, Set<u32>>,
        /// For each kind of collective in a job: its counts and sums, and its times in each group of ranks.
        #[doc(hidden)]
        pub collectives: Keyed<u64, Sum>,
        #[doc(hidden)]
        pub collective_spans: Keyed<(u64, [u32; 2]), SpanTally>,
    }
}

statistics! {
    /// When the ranks of one group were in their collectives of one kind. Starts are complements, so the earliest is kept.
    #[doc(hidden)]
    pub struct SpanTally => Spans {
        pub(crate) count: Max<u64>,
        /// Of the ranks' own means.
        pub(crate) longest_wait: Max<u64>,
        pub(crate) mean_start: Max<u64>,
        pub(crate) mean_end: Max<u64>,
        pub(crate) first_start: Max<u64>,
        pub(crate) last_end: Max<u64>,
    }
}
