//! A packet-level model of an interconnection network. `docs/network-model.md` says what it does.
//!
//! Each router and each endpoint is one LP. A message's way through the modules is:
//!
//! ```text
//!  traffic ─▶ endpoint ─▶ port ══▶ router ─▶ port ══▶ … ══▶ endpoint ─▶ traffic
//!             (outbox)      ◀─credit─┤                       (inbox)
//!                                 routing ─▶ topology           └─▶ report
//! ```

mod capacity;
mod design;
mod divisor;
mod endpoint;
mod event;
mod express;
mod faults;
mod footprint;
mod ids;
mod inventory;
mod keys;
mod link;
mod loss;
mod meter;
mod network;
mod numbering;
mod packet;
mod placement;
mod port;
mod report;
mod round_trip;
mod router;
mod routing;
mod scenario;
mod small_map;
mod text_file;
mod topology;
mod traffic;
mod workload;

pub use network::Network;
pub use scenario::Scenario;

/// What every handler of this model is given.
type Context<'a> = warpsim_model::Context<'a, Network>;
