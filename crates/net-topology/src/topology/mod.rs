//! How routers are wired, and which ways between them are shortest.
//!
//! To add a topology, implement [`Topology`] in a file of its own, and list it with
//! [`Kinds::topology`](crate::Kinds::topology). `hyperx.rs` is the shortest example. Add a built-in one to
//! `every_design` in the tests too, which try its wiring, its paths, its clusters and its freedom from deadlock.

mod blueprint;
#[doc(hidden)]
pub mod cables;
#[doc(hidden)]
pub mod clos;
#[doc(hidden)]
pub mod compass;
#[doc(hidden)]
pub mod dragonfly;
#[doc(hidden)]
pub mod dragonfly_plus;
#[doc(hidden)]
pub mod fat_tree;
#[doc(hidden)]
pub mod fork;
mod global_links;
#[doc(hidden)]
pub mod graph;
#[doc(hidden)]
pub mod grid;
#[doc(hidden)]
pub mod hyperx;
mod import;
#[doc(hidden)]
pub mod lattice;
mod path_table;
mod planes;
#[doc(hidden)]
pub mod relinked;
mod shape;
#[doc(hidden)]
pub mod slicing;
#[doc(hidden)]
pub mod slow;
mod wiring;

pub use self::blueprint::{Blueprint, KEYS, Paths};
#[doc(hidden)]
pub use self::planes::{PlaneKeys, Planes};
pub use self::shape::{Shape, Size};
pub use self::wiring::{Previous, Topology, Trip, Wire, class_after_valleys, classes_by_valleys};
#[doc(hidden)]
pub use self::wiring::{far_end, wires};
pub use crate::link::{LinkKind, Tier};
