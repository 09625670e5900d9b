//! Global virtual time: the key below which nothing can be rolled back any more.
//!
//! On one host, GVT is the least of what each block has pending and of all that is in the mail, at the end
//! of a [round](crate::worker). Mail is always read in the next round, so nothing else is in flight.
//!
//! Between hosts, GVT is found in slower rounds, during which each host's own rounds go on. Every host sends a
//! [`Report`] down the same first-in, first-out routes as its events. It has the least of the host's pending
//! events, and the least of all that it has sent since its last report. A host that has finished a round has
//! taken in everything that was sent before the others' reports in it. So every message is counted by its sender in
//! one round and by its receiver in the next, and what is sent later can only come from an event at or above the
//! least of those. One exchange a round is enough: there are no acknowledgements and no message counts.
//!
//! # Replacing the algorithm
//!
//! The rounds between hosts are in `exchange`, and who talks to whom in `partition::Grid`. `termination` says what GVT
//! means for the run, however it was found. The rest of the engine reads a report only for [`Report::gvt`],
//! `last_real` and the counts, so it can be given more to carry.

mod exchange;
mod report;
mod termination;

pub(crate) use exchange::Exchange;
pub(crate) use report::horizon;
pub use report::{Pace, Report, WindowReport};
pub(crate) use termination::{Decision, Termination};
pub use warpsim_partition::Grid;
