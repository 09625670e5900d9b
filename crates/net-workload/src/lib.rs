//! What endpoints send: synthetic traffic, jobs and traces. It sees the network only through [`traffic::Host`].
//!
//! A model's author uses these through `warpsim-network`.

#[doc(hidden)]
pub mod reduction;
pub mod traffic;

use warpsim_net_base::{
    containers, host_costs, ids, latency_figures, link, rounding, scenario, state, table_file, text_file,
};
use warpsim_net_topology::{layout, topology};
