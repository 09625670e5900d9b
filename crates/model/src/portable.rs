//! Data that means the same in every worker process.
#![allow(unsafe_code)]

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, LinkedList, VecDeque};
use std::marker::PhantomData;
use std::num::{NonZero, Saturating, Wrapping};
use std::ops::{Range, RangeInclusive};

/// Plain data that owns all of its parts. LPs' states, events and observations must be, and show it with
/// `#[derive(Portable)]`.
///
/// A machine's worker processes hand LPs to each other as they lie in memory. But each process has its own copy of the
/// model and of every `static`, with its own reference counts, locks and hash seeds. So these are refused:
///
/// | in place of | use |
/// | --- | --- |
/// | `HashMap`, `HashSet` | `BTreeMap`, `BTreeSet`, or a `Vec` |
/// | `Rc`, `Arc`, a reference | an index into a table of the model's, or a copy of the data |
/// | `Cell`, `RefCell`, `Mutex`, an atomic | the value itself, since a handler gets its LP by `&mut` |
/// | a function pointer, a closure | an enum |
///
/// ```
/// use std::collections::{BTreeMap, VecDeque};
/// use warpsim_model::{LpId, Portable, Time};
///
/// #[derive(Portable)]
/// struct Switch<P> {
///     queues: BTreeMap<LpId, VecDeque<(Time, P)>>,
///     spare: Option<Box<Switch<P>>>,
/// }
/// ```
///
/// ```compile_fail,E0277
/// #[derive(warpsim_model::Portable)]
/// struct Switch {
///     routes: std::collections::HashMap<u32, u16>,
/// }
/// ```
///
/// ```compile_fail,E0277
/// #[derive(warpsim_model::Portable)]
/// enum Routes {
///     Shared(Option<std::sync::Arc<Vec<u16>>>),
/// }
/// ```
///
/// ```compile_fail,E0277
/// #[derive(Default, serde::Serialize, warpsim_model::Portable)]
/// struct Switch {
///     #[serde(skip)]
///     name: &'static str,
/// }
/// ```
///
/// A trait object is portable if its trait requires that, since all workers have their code at the same addresses:
///
/// ```
/// use warpsim_model::Portable;
///
/// trait RuleState: Portable {}
///
/// #[derive(Portable)]
/// struct Switch {
///     rule: Box<dyn RuleState>,
/// }
/// ```
///
/// # Safety
///
/// Implement it by hand only for a type of another crate's, by way of a wrapper. Every pointer in a value must lead
/// to memory that the value alone owns, from the global allocator, and its meaning must not depend on any `static` or
/// thread-local.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not known to be plain data that can move between worker processes",
    label = "not `Portable`",
    note = "for a type of your own, add `#[derive(warpsim_model::Portable)]`",
    note = "in place of a hash map or set, use `BTreeMap` or `BTreeSet`",
    note = "in place of `Rc`, `Arc` or a reference, keep the data in the model and an index in the LP",
    note = "in place of `Cell`, `RefCell` or `Mutex`, hold the value itself"
)]
pub unsafe trait Portable {
    /// Where the derive names its fields' types. It is never called.
    #[doc(hidden)]
    fn check_fields()
    where
        Self: Sized,
    {
    }
}

macro_rules! portable {
    ($([$($parameter:ident)*] $type:ty,)*) => {$(
        // SAFETY: it owns its parts, which are portable, and depends on nothing else.
        unsafe impl<$($parameter: Portable),*> Portable for $type {}
    )*};
    ($($integer:ty)*) => {
        portable!($([] $integer, [] NonZero<$integer>,)*);
    };
}

portable! {
    [] (), [] bool, [] char, [] f32, [] f64, [] str, [] String, [] Ordering,
    [T] Option<T>, [T E] Result<T, E>, [T] Reverse<T>, [T] Wrapping<T>, [T] Saturating<T>,
    [T] Range<T>, [T] RangeInclusive<T>,
    [T] [T], [T] Vec<T>, [T] VecDeque<T>, [T] LinkedList<T>, [T] BinaryHeap<T>, [T] BTreeSet<T>, [K V] BTreeMap<K, V>,
    [A] (A,), [A B] (A, B), [A B C] (A, B, C), [A B C D] (A, B, C, D), [A B C D E] (A, B, C, D, E),
    [A B C D E F] (A, B, C, D, E, F),
}
portable!(u8 u16 u32 u64 u128 usize i8 i16 i32 i64 i128 isize);

// SAFETY: it owns its items, which are portable.
unsafe impl<T: Portable, const N: usize> Portable for [T; N] {}
// SAFETY: it owns its contents, which are portable. A table of methods has the same address in every worker.
unsafe impl<T: Portable + ?Sized> Portable for Box<T> {}
// SAFETY: it holds nothing.
unsafe impl<T: ?Sized> Portable for PhantomData<T> {}
