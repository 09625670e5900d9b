//! Which of a job's ranks take part in a collective.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

/// Evenly spaced ranks, or whatever else [`Program::member`](crate::traffic::job::program::Program::member) makes of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub struct Group {
    pub first: u32,
    pub stride: u32,
}
