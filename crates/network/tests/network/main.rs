//! The network model's behaviour, on the sequential engine.

mod booksim;
mod bugs;
mod deadlock;
mod ethernet;
mod failures;
mod graphs;
mod measuring;
mod memory;
mod outcomes;
mod physics;
mod refusals;
mod routing;
mod sizes;
mod study;
mod traces;
mod traffic;
mod transport;
mod trees;
mod utilisation;
mod warnings;
