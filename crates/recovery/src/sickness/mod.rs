//! Finding the hosts that answer and yet hold the run up, and leaving them out.

pub(crate) mod eviction;
pub(crate) mod failure_policy;
pub(crate) mod lapses;
pub(crate) mod suspects;
