//! How a network is wired, where its endpoints lie, and which way a packet goes.
//!
//! A model's author uses these through `warpsim-network`.

#[doc(hidden)]
pub mod divisor;
#[doc(hidden)]
pub mod layout;
#[doc(hidden)]
pub mod names;
#[doc(hidden)]
pub mod packet;
pub mod routing;
#[doc(hidden)]
pub mod shortest_path;
pub mod topology;

use warpsim_net_base::{containers, ids, link, priority, scenario, spans, state, table_file, text_file};
