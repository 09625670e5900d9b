//! For engines: the copies of an LP's state that rollbacks go back to, and that checkpoints hold.
//!
//! Only the build that wrote them reads them, so they are made for speed. Numbers have a fixed width, and a snapshot copies a
//! list that the model marks with [`in_bulk`] as it lies in memory.

mod error;
mod reader;
mod writer;

use std::cell::Cell;

pub use error::Error;
use reader::Reader;
use serde::Serialize;
use serde::de::DeserializeOwned;
use writer::Writer;

thread_local! {
    /// Whether serde is at work on a snapshot. It has no way to tell one binary format from another.
    static IS_SNAPSHOT: Cell<bool> = const { Cell::new(false) };
}

/// Appends a snapshot of `state` to `bytes`.
#[inline]
pub fn take(state: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), Error> {
    let _scope = Scope::enter();
    state.serialize(Writer(bytes))
}

/// The state of which `bytes` begin with a snapshot.
#[inline]
pub fn restore<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let _scope = Scope::enter();
    T::deserialize(&mut Reader(bytes))
}

/// Like [`take`], for a checkpoint. No list is taken in bulk, since an item's `Serialize` may leave out what means nothing to
/// another process, as that of [`Credits`](crate::Credits) does.
#[inline]
pub fn save(state: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), Error> {
    state.serialize(Writer(bytes))
}

/// Takes a state that was [saved](save) off the front of `bytes`.
#[inline]
pub fn load<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Error> {
    let mut reader = Reader(bytes);
    let state = T::deserialize(&mut reader);
    *bytes = reader.0;
    state
}

/// Sets [`IS_SNAPSHOT`] until it is dropped, also by a panic.
struct Scope;

impl Scope {
    #[inline]
    fn enter() -> Self {
        IS_SNAPSHOT.set(true);
        Self
    }
}

impl Drop for Scope {
    #[inline]
    fn drop(&mut self) {
        IS_SNAPSHOT.set(false);
    }
}

/// For speed only: `#[serde(with = "warpsim_model::in_bulk")]` on a `Vec` in an LP's state has snapshots take it by
/// one copy of memory, and not field by field. Checkpoints hold it as they would anyway.
///
/// Its items must be plain data with no padding, which they show by deriving `zerocopy`'s `IntoBytes`,
/// `TryFromBytes` and `Immutable`.
pub mod in_bulk {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use zerocopy::{Immutable, IntoBytes, TryFromBytes};

    use super::IS_SNAPSHOT;

    /// For serde.
    #[inline]
    pub fn serialize<T, S>(list: &[T], serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + IntoBytes + Immutable,
        S: Serializer,
    {
        if IS_SNAPSHOT.get() {
            serializer.serialize_bytes(list.as_bytes())
        } else {
            list.serialize(serializer)
        }
    }

    /// For serde.
    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<Vec<T>, D::Error>
    where
        T: Deserialize<'de> + TryFromBytes,
        D: Deserializer<'de>,
    {
        if !IS_SNAPSHOT.get() {
            return Vec::deserialize(deserializer);
        }
        let items = <&[u8]>::deserialize(deserializer)?.chunks_exact(size_of::<T>());
        let mut list = Vec::with_capacity(items.len());
        for item in items {
            list.push(T::try_read_from_bytes(item).map_err(|_| D::Error::custom("a snapshot is damaged"))?);
        }
        Ok(list)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Deserialize;
    use zerocopy::{FromBytes, IntoBytes};

    use super::*;
    use crate::{Credits, Time};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Timers(#[serde(with = "in_bulk")] Vec<Time>, u8);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Unit;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Shape {
        Empty,
        Nested(Option<Box<Shape>>),
        Numbers(u8, u16, u32, u64, u128, i8, i16, i32, i64, i128, f32, f64),
        Named {
            flags: [bool; 2],
            letter: char,
            text: String,
            map: BTreeMap<Time, Timers>,
            nothing: ((), Unit),
        },
    }

    #[test]
    fn every_shape_of_data_comes_back_and_a_snapshot_that_is_cut_short_does_not() {
        let map = BTreeMap::from([(Time(3), Timers(vec![Time(4)], 5)), (Time(6), Timers(Vec::new(), 7))]);
        let shapes = vec![
            Shape::Nested(Some(Box::new(Shape::Nested(None)))),
            Shape::Numbers(1, 2, 3, 4, 5 << 100, -1, -2, -3, -4, -5 << 100, 0.5, -0.25),
            Shape::Named {
                flags: [true, false], letter: 'µ', text: "5 µs".into(), map, nothing: ((), Unit)
            },
            Shape::Empty,
        ];
        let mut bytes = Vec::new();
        take(&shapes, &mut bytes).unwrap();
        assert_eq!(restore::<Vec<Shape>>(&bytes).unwrap(), shapes);
        assert!((0..bytes.len()).all(|length| restore::<Vec<Shape>>(&bytes[..length]).is_err()));
    }

    #[test]
    fn a_list_in_bulk_comes_back_from_a_snapshot_and_is_an_ordinary_list_elsewhere() {
        let (times, mut bytes) = (vec![Time(1), Time(1 << 40)], Vec::new());
        let timers = Timers(times.clone(), 7);
        take(&timers, &mut bytes).unwrap();
        bytes.push(0);
        assert_eq!(restore::<Timers>(&bytes).unwrap(), timers);

        let plain = postcard::to_stdvec(&timers).unwrap();
        assert_eq!(plain, postcard::to_stdvec(&(times, 7_u8)).unwrap());
        assert_eq!(postcard::from_bytes::<Timers>(&plain).unwrap(), timers);
    }

    #[test]
    fn a_checkpoint_keeps_no_mark_of_credits_that_were_counted_early() {
        #[derive(Serialize, Deserialize)]
        struct Ports(#[serde(with = "in_bulk")] Vec<Credits>);

        let (marked, mut bytes) = (Credits::read_from_bytes(&[1; size_of::<Credits>()]).unwrap(), Vec::new());
        save(&Ports(vec![marked]), &mut bytes).unwrap();
        let Ports(loaded) = load(&mut &bytes[..]).unwrap();
        assert!(loaded.as_bytes().starts_with(&[1; 16]) && loaded.as_bytes().ends_with(&[0; 8]));
    }
}
