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
        /// For each kind of collective in a job: its counts and sums, and the longest that a rank took on average.
        #[doc(hidden)]
        pub collectives: Keyed<u64, Sum>,
        #[doc(hidden)]
        pub collective_times: Keyed<u64, Max<u64>>,
    }
}
