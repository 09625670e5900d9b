//! Statistics that can't depend on the order of events, or on how a run was split among workers.
//!
//! Two rules see to that. Statistics are built only from the accumulators here, whose additions are exact
//! and commute. And an accumulator can't be read: while a run goes on it is only added to, and
//! [`Model::conclude`](crate::Model::conclude) gets its [total](Statistics::Total).

mod collections;
mod histogram;
mod numbers;
mod series;
mod series_table;
mod ties;
mod upcoming;

use std::fmt::Debug;

pub use collections::{Keyed, Set};
pub use histogram::{Distribution, Histogram};
pub use numbers::{Max, Min, RealSum, Sum};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use series::{Intervals, Series, first_start};
pub use series_table::{Convert, DeferredRows, SeriesTable, SeriesTotal};
pub use upcoming::Upcoming;

use crate::Rows;

/// What observations add up to: an accumulator, or a struct of them from [`statistics!`](crate::statistics!).
///
/// | accumulator | to add | its total |
/// | --- | --- | --- |
/// | [`Sum`], [`RealSum`] | `+=` | an integer, an `f64` |
/// | [`Max`], [`Min`] | `record` | the greatest, the least |
/// | [`Distribution`] | `record` | a [`Histogram`] |
/// | [`Set`] | `insert`, `extend` | a `BTreeSet` |
/// | [`Keyed`] | `at(key)`, and then any of these | a `BTreeMap` |
/// | [`Series`] | `at(time)`, and then any of these | [`Intervals`] |
/// | [`SeriesTable`] | `containing(time, length)`, and then any of these | [`SeriesTotal`] |
/// | [`Upcoming`] | `record(now, due)` | a `BTreeMap` |
/// | an array of any of these | indexing | an array |
///
/// It can't be implemented by hand, so a plain number, whose sum may depend on order, is refused:
///
/// ```compile_fail,E0277
/// warpsim_model::statistics! {
///     struct Tally => Totals { joules: f64 }
/// }
/// ```
#[diagnostic::on_unimplemented(
    message = "`{Self}` might come out differently for another order of events",
    note = "use `Sum`, `RealSum`, `Max`, `Min`, `Distribution`, `Set`, `Keyed`, `Series`, or a struct of them from `statistics!`"
)]
pub trait Statistics: Sealed + Default + Serialize + DeserializeOwned + Send {
    /// The plain value that can be read once the run has ended.
    type Total: Clone + Debug + Default;

    /// Adds another part of the run.
    fn merge(&mut self, other: Self);

    /// What it has added up to.
    fn total(self) -> Self::Total;

    /// For engines only: moves what can go to disk into the `rows`.
    #[doc(hidden)]
    #[inline]
    fn spill(&mut self, _rows: &mut Rows) {}
}

/// Only this module and its macro may implement [`Statistics`].
#[doc(hidden)]
#[diagnostic::on_unimplemented(
    message = "declare `{Self}` with `statistics!`, which implements `Statistics`"
)]
pub trait Sealed {}

/// The [total](Statistics::Total) of some statistics.
pub type Total<S> = <S as Statistics>::Total;

impl Sealed for () {}

impl Statistics for () {
    type Total = ();

    fn merge(&mut self, (): ()) {}

    fn total(self) {}
}

/// Declares a struct of [`Statistics`], and after the arrow its total: a struct with the same fields, as
/// plain values. The crate must depend on `serde`.
///
/// ```
/// use warpsim_model::{Max, RealSum, Statistics, Sum, Time, statistics};
///
/// statistics! {
///     /// What the meters have seen.
///     pub struct Tally => Totals {
///         pub readings: Sum,
///         pub joules: RealSum,
///         pub latest: Max<Time>,
///     }
/// }
///
/// let mut tally = Tally::default();
/// tally.readings += 1;
/// tally.joules += 0.25;
/// tally.latest.record(Time(7));
/// let Totals { readings, joules, latest } = tally.total();
/// assert_eq!((readings, joules, latest), (1, 0.25, Time(7)));
/// ```
#[macro_export]
macro_rules! statistics {
    (
        $(#[$meta:meta])*
        $visibility:vis struct $name:ident => $total:ident {
            $($(#[$field_meta:meta])* $field_visibility:vis $field:ident: $accumulator:ty),* $(,)?
        }
    ) => {
        $(#[$meta])*
        #[derive(Default, ::serde::Serialize, ::serde::Deserialize)]
        $visibility struct $name {
            $($(#[$field_meta])* $field_visibility $field: $accumulator,)*
        }

        #[doc = concat!("What a [`", stringify!($name), "`] has added up to.")]
        #[derive(Clone, Debug, Default)]
        $visibility struct $total {
            $($(#[$field_meta])* $field_visibility $field: $crate::Total<$accumulator>,)*
        }

        impl $crate::kernel::Sealed for $name {}

        impl $crate::Statistics for $name {
            type Total = $total;

            fn merge(&mut self, other: Self) {
                $($crate::Statistics::merge(&mut self.$field, other.$field);)*
            }

            fn total(self) -> $total {
                $total { $($field: $crate::Statistics::total(self.$field),)* }
            }

            #[inline]
            fn spill(&mut self, _rows: &mut $crate::kernel::Rows) {
                $($crate::Statistics::spill(&mut self.$field, _rows);)*
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Random;

    statistics! {
        struct Tally => Totals {
            count: Sum,
            real: RealSum,
            most: Max<i64>,
            least: Min<i64>,
            spread: Distribution,
            seen: Set<u8>,
            by_digit: Keyed<u8, RealSum>,
        }
    }

    impl Tally {
        fn add(&mut self, bits: u64) {
            let real = bits as i32 as f64 * 10f64.powi((bits % 60) as i32 - 30);
            self.count += bits;
            self.real += real;
            self.most.record(-(bits as i64 >> 1).abs());
            self.least.record(bits as i64);
            self.spread.record(bits >> (bits % 64));
            self.seen.insert(bits as u8);
            *self.by_digit.at((bits % 10) as u8) += real;
        }
    }

    #[test]
    fn totals_do_not_depend_on_order_or_partition() {
        let mut random = Random::new(1, 0);
        let mut values = Vec::from_iter((0..500).map(|_| random.bits()));
        let mut total_in = |parts: u64| {
            values.sort_by_cached_key(|_| random.bits());
            let mut tallies = Vec::from_iter((0..parts).map(|_| Tally::default()));
            values.iter().for_each(|&bits| tallies[random.below(parts) as usize].add(bits));
            let mut whole = Tally::default();
            for part in tallies {
                whole.merge(postcard::from_bytes(&postcard::to_stdvec(&part).unwrap()).unwrap());
            }
            let Totals { count, real, most, least, spread, seen, by_digit } = whole.total();
            (count, real, most, least, spread, seen, by_digit)
        };
        let expected = total_in(1);
        assert!(expected.2 < 0);
        for parts in [1, 2, 7, 1000] {
            assert_eq!(total_in(parts), expected);
        }
    }
}
