//! The numbers of routers, endpoints, ports and virtual channels.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

macro_rules! identity {
    ($(#[$doc:meta])* $name:ident($number:ty), $word:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Portable)]
        #[derive(zerocopy::IntoBytes, zerocopy::FromBytes, zerocopy::Immutable)]
        #[repr(transparent)]
        pub struct $name(#[doc = "The number."] pub $number);

        impl $name {
            /// The number, for indexing a list.
            #[inline]
            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, concat!($word, " {}"), self.0)
            }
        }
    };
}

identity! {
    /// A router, counted from 0. A designer's numbers are the same, unless a topology's file has gaps in them.
    RouterId(u32), "router index"
}

identity! {
    /// An endpoint, as a designer numbers it.
    EndpointId(u32), "endpoint"
}

identity! {
    /// One of a router's ports: first those to other routers, then those to its endpoints.
    PortId(u16), "port"
}

identity! {
    /// One of a link's virtual channels.
    Channel(u8), "channel"
}

identity! {
    /// A position among the scenario's `[[traffic]]` entries.
    EntryId(u16), "traffic"
}
