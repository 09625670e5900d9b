//! What routers and endpoints have in common in a fabric with credits.

mod cargo;
pub(crate) mod device;
pub(crate) mod signal;

pub(crate) use warpsim_net_base::priority;
