//! Choosing a packet's next link, and its virtual channel on that link.
//!
//! A topology knows the shortest ways on. A [`Rule`] decides which router to make for, and chooses among those
//! ways by what its [`RouteContext`] shows. To add a rule, implement the trait in a file of its own, and list it
//! with [`Kinds::routing`](crate::Kinds::routing).

mod channels;
mod context;
mod detour;
mod load_cache;
mod route;
mod rule;
#[doc(hidden)]
pub mod rules;
mod tie_break;

#[doc(hidden)]
pub use self::channels::{ChannelKeys, FOR_DETOURS};
pub use self::context::RouteContext;
#[doc(hidden)]
pub use self::context::Switch;
#[doc(hidden)]
pub use self::detour::Detours;
#[doc(hidden)]
pub use self::load_cache::LoadCache;
#[doc(hidden)]
pub use self::route::{Origin, Routing, Way};
#[doc(hidden)]
pub use self::rule::AnyRule;
#[doc(hidden)]
pub use self::rule::Traits;
pub use self::rule::{Blueprint, Choice, Departure, Rule};
