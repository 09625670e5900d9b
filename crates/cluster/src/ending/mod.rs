//! How a run has ended, and which hosts have its result.

pub(crate) mod completion;
pub(crate) mod keepers;
pub(crate) mod outcome;
