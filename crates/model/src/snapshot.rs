//! For engines: the copies of an LP's state that rollbacks go back to.
//!
//! A snapshot never leaves its machine, so it is made for speed. Numbers have a fixed width, and a list that the
//! model marks with [`in_bulk`] is copied as it lies in memory.

use std::cell::Cell;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Why a state can't be saved, or does not come back.
pub type Error = bincode::Error;

thread_local! {
    /// Whether serde is at work on a snapshot. It has no way to tell one binary format from another.
    static IS_SNAPSHOT: Cell<bool> = const { Cell::new(false) };
}

/// Appends a snapshot of `state` to `bytes`.
#[inline]
pub fn take(state: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), Error> {
    let _scope = Scope::enter();
    bincode::serialize_into(bytes, state)
}

/// The state of which `bytes` begin with a snapshot.
#[inline]
pub fn restore<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let _scope = Scope::enter();
    bincode::deserialize(bytes)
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
    use serde::Deserialize;

    use super::*;
    use crate::Time;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Timers(#[serde(with = "in_bulk")] Vec<Time>, u8);

    #[test]
    fn a_list_in_bulk_comes_back_from_a_snapshot_and_is_an_ordinary_list_elsewhere() {
        let (times, mut bytes) = (vec![Time(1), Time(1 << 40)], Vec::new());
        let timers = Timers(times.clone(), 7);
        take(&timers, &mut bytes).unwrap();
        bytes.push(0);
        assert_eq!(restore::<Timers>(&bytes).unwrap(), timers);

        let checkpoint = postcard::to_stdvec(&timers).unwrap();
        assert_eq!(checkpoint, postcard::to_stdvec(&(times, 7_u8)).unwrap());
        assert_eq!(postcard::from_bytes::<Timers>(&checkpoint).unwrap(), timers);
    }
}
