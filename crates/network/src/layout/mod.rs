//! Where each router and endpoint is: its number, its name, its server and its LP.

pub(crate) mod addresses;
pub(crate) mod divisor;
pub(crate) mod names;
pub(crate) mod numbering;
pub(crate) mod placement;
pub(crate) mod servers;
