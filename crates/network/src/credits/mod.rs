//! What routers and endpoints have in common in a fabric with credits.

pub(crate) mod device;
pub(crate) mod priority;
pub(crate) mod signal;
