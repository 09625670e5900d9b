//! The network model's behaviour, on the sequential engine.

mod booksim;
mod bugs;
mod chakra;
mod chakra_writer;
mod collectives;
mod deadlock;
mod ethernet;
mod failures;
mod graphs;
mod measuring;
mod memory;
mod outcomes;
mod physics;
mod priorities;
mod refusals;
mod routing;
mod servers;
mod sizes;
mod study;
mod traces;
mod traffic;
mod training;
mod transport;
mod trees;
mod utilisation;
mod warnings;
