//! What a routing rule remembers at a router, or a traffic pattern at an endpoint.
//!
//! Each kind has a type of its own for that, and an LP must hold any of them. A small state lies in the LP itself.
//! A saved one begins with the position of its type in a list, which is the same in every process of a program.

use std::any::{Any, TypeId};
use std::borrow::Cow;
use std::fmt::{self, Debug};
use std::sync::OnceLock;

use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};
use smallbox::{SmallBox, smallbox};
use warpsim_model::{Portable, prefetch_at};

/// A kind's state: plain Rust, with any collections that keep their order. The engine saves it, restores it and
/// moves it between machines. Its `Debug` form is what a designer reads in a diagnostic.
pub trait State: Debug + Serialize + DeserializeOwned + Portable + Send + 'static {}

impl<T: Debug + Serialize + DeserializeOwned + Portable + Send + 'static> State for T {}

/// The part of [`State`] that can be used without knowing the type.
trait Erased: Any + Debug + Portable + Send {
    /// Returns its `position` among the types, and then itself. That is in the `room` if it fits.
    fn encode<'a>(&self, position: u8, room: &'a mut [u8]) -> postcard::Result<Cow<'a, [u8]>>;
}

/// States of up to so many bytes are saved without an allocation.
const ENCODED: usize = 160;

impl<T: State> Erased for T {
    fn encode<'a>(&self, position: u8, room: &'a mut [u8]) -> postcard::Result<Cow<'a, [u8]>> {
        match postcard::to_slice(&(position, self), room) {
            Ok(bytes) => Ok(Cow::Borrowed(bytes)),
            Err(_) => postcard::to_stdvec(&(position, self)).map(Cow::Owned),
        }
    }
}

/// A [`State`] of any [declared](declare) type. It takes no allocation if it fits in the `Room`.
pub struct AnyState<Room = Narrow>(SmallBox<dyn Erased, Room>);

type Narrow = [u64; 4];
/// Enough for the state of any built-in congestion control.
pub type Wide = [u64; 11];

/// A size of [`AnyState`].
pub trait Room: Sized {
    fn decoder(known: &StateType) -> Decoder<Self>;
}

type Decoder<R> = fn(&[u8]) -> postcard::Result<AnyState<R>>;

impl Room for Narrow {
    fn decoder(known: &StateType) -> Decoder<Self> {
        known.decode_narrow
    }
}

impl Room for Wide {
    fn decoder(known: &StateType) -> Decoder<Self> {
        known.decode_wide
    }
}

#[allow(unsafe_code, reason = "`SmallBox` is another crate's")]
// SAFETY: like a `Box`, it owns its contents, which are portable, and points to their table of methods.
unsafe impl<R> Portable for AnyState<R> {}

impl<R> AnyState<R> {
    pub fn new(state: impl State) -> Self {
        Self(smallbox!(state))
    }

    /// Starts to bring it into the cache.
    #[inline]
    pub fn prefetch(&self) {
        let start = std::ptr::from_ref(&*self.0).cast::<u8>();
        (0..size_of_val(&*self.0) + 63)
            .step_by(64)
            .for_each(|offset| prefetch_at(start.wrapping_add(offset)));
    }

    /// It panics if the state has another type, which takes a checkpoint of another scenario.
    pub fn get<T: State>(&self) -> &T {
        (&*self.0 as &dyn Any).downcast_ref().expect("a kind is given only the state that it made")
    }

    #[inline]
    pub fn get_mut<T: State>(&mut self) -> &mut T {
        (&mut *self.0 as &mut dyn Any).downcast_mut().expect("a kind is given only the state that it made")
    }
}

/// How to restore the states of one type.
pub struct StateType {
    id: TypeId,
    decode_narrow: Decoder<Narrow>,
    decode_wide: Decoder<Wide>,
}

impl StateType {
    pub fn of<T: State>() -> Self {
        fn decode<T: State, R>(bytes: &[u8]) -> postcard::Result<AnyState<R>> {
            postcard::from_bytes::<T>(bytes).map(AnyState::new)
        }
        Self { id: TypeId::of::<T>(), decode_narrow: decode::<T, _>, decode_wide: decode::<T, _> }
    }
}

static TYPES: OnceLock<Vec<StateType>> = OnceLock::new();

/// Says which types of state this program has. It is done once, when its kinds are installed.
pub fn declare(types: Vec<StateType>) {
    TYPES.get_or_init(|| types);
}

fn types() -> &'static [StateType] {
    TYPES.get().map_or(&[], Vec::as_slice)
}

impl<R> Serialize for AnyState<R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (id, mut room) = ((&*self.0 as &dyn Any).type_id(), [0; ENCODED]);
        let position = types().iter().position(|known| known.id == id);
        let position =
            position.and_then(|at| at.try_into().ok()).ok_or_else(|| ser::Error::custom(UNKNOWN))?;
        serializer.serialize_bytes(&self.0.encode(position, &mut room).map_err(ser::Error::custom)?)
    }
}

const UNKNOWN: &str = "the state is not that of any of this program's kinds";

impl<'de, R: Room> Deserialize<'de> for AnyState<R> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Cow<[u8]> = serde_bytes::deserialize(deserializer)?;
        let (&position, state) = bytes.split_first().ok_or_else(|| de::Error::custom(UNKNOWN))?;
        let known = types().get(usize::from(position)).ok_or_else(|| de::Error::custom(UNKNOWN))?;
        R::decoder(known)(state).map_err(de::Error::custom)
    }
}

impl<R> Debug for AnyState<R> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
