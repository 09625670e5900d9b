//! Choosing a packet's next link, and its virtual channel on that link.
//!
//! A topology knows the shortest ways on. A [`Rule`] decides which router to make for, and chooses among those
//! ways by what its [`RouteContext`] shows. To add a rule, implement the trait in a file of its own, and list it
//! with [`Kinds::routing`](crate::Kinds::routing).

mod channels;
mod context;
mod deadlock;
mod detour;
mod load_cache;
mod route;
mod rule;
pub(crate) mod rules;
mod tie_break;

pub use self::context::RouteContext;
pub(crate) use self::context::Switch;
pub(crate) use self::deadlock::Deadlock;
pub(crate) use self::detour::Detours;
pub(crate) use self::load_cache::LoadCache;
pub(crate) use self::route::{Origin, Routing};
pub(crate) use self::rule::AnyRule;
pub(crate) use self::rule::Traits;
pub use self::rule::{Blueprint, Choice, Departure, Rule};
