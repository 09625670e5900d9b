//! `warpsim explain`: where messages waited, and which links are to blame. `docs/explain.md` gives the rules.
//!
//! A [`Tracer`] watches the events of a replay from outside, so no handler knows of it and no run pays for it.

mod back_pressure;
mod blame;
mod crossing;
mod findings;
mod perfetto;
mod text;
mod tracer;

pub use findings::Findings;
pub use tracer::Tracer;
