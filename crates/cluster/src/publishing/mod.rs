//! The end of a run: adding up the hosts' results, and spreading the files among the hosts.

pub(crate) mod distribution;
pub(crate) mod results;
pub(crate) mod transfer;
