//! How routers are wired, and which ways between them are shortest.
//!
//! To add a topology, implement [`Topology`] in a file of its own, and list it with
//! [`Kinds::topology`](crate::Kinds::topology). `hyperx.rs` is the shortest example. Add a built-in one to
//! `every_design` in the tests too, which try its wiring, its paths, its clusters and its freedom from deadlock.

mod blueprint;
pub(crate) mod cables;
pub(crate) mod clos;
pub(crate) mod compass;
pub(crate) mod dragonfly;
pub(crate) mod dragonfly_plus;
pub(crate) mod fat_tree;
pub(crate) mod fork;
mod global_links;
pub(crate) mod graph;
pub(crate) mod grid;
pub(crate) mod hyperx;
mod import;
pub(crate) mod lattice;
mod path_table;
mod planes;
pub(crate) mod relinked;
mod shape;
pub(crate) mod slicing;
pub(crate) mod slow;
#[cfg(test)]
mod tests;
mod wiring;

pub use self::blueprint::{Blueprint, KEYS, Paths};
pub(crate) use self::planes::{PlaneKeys, Planes};
pub use self::shape::{Shape, Size};
pub use self::wiring::{Previous, Topology, Trip, Wire, class_after_valleys, classes_by_valleys};
pub(crate) use self::wiring::{far_end, wires};
pub use crate::link_layer::link::{LinkKind, Tier};
