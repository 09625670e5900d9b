//! Where each router and endpoint is: its number, its name, its server and its LP.

pub(crate) mod addresses;
pub(crate) mod islands;
pub mod numbering;
pub mod placement;
pub mod servers;
