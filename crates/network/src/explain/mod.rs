//! `warpsim explain`: where messages waited, and which links are to blame. `journal/explain.md` gives the rules.
//!
//! A [`Tracer`] watches the events of a replay from outside, with the few observations that only it needs.
//! Each part of the network has one. A packet's record travels with it from tracer to tracer, and back to its source.

mod back_pressure;
mod blame;
mod crossing;
mod findings;
mod flight;
mod flit_records;
mod flits;
mod perfetto;
mod reductions;
mod root;
mod text;
mod tracer;
mod trails;

pub use self::findings::Findings;
pub use self::tracer::{Note, Tracer};
