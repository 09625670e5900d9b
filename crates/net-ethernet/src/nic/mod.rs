//! A NIC for any of the [transports](warpsim_net_design::transports), on any [link layer](link_layer).
//!
//! ```text
//!  traffic ─▶ sender ─▶ connection ─▶ port ══▶ … ══▶ receiver ─▶ traffic
//!                          │ ▲                       │     │
//!     congestion control, ─┘ └─ Ack, Nack ◀──── incoming   ▼
//!     recovery, entropy         Grant ◀───────────────── pacer
//! ```
//!
//! A message is cut into [parts](part), one for each connection that it is spread over. A frame names its packet by a
//! *sequence number*, which counts all that its source has been given. A connection has *packet numbers* of its own, from
//! 0 each time that it gets busy. At each end a [table] leads from a peer to its connection, whose [parts](part_queue) lead
//! from the one number to the other.
//!
//! A connection that waits for its first packet is only a *seed* in that table, and a [lone] packet's may never be more.
//!
//! A NIC has no events of its own. It keeps its [timers], says when it next has work, and is [advanced](advance) to then.
//! `journal/flat-connections.md` has the reasons.

mod advance;
mod connection;
pub mod counter;
pub mod endpoint;
mod feedback;
pub mod finish;
mod go_back_n;
mod handle;
mod held_telemetry;
mod idle;
mod incoming;
mod intake;
pub mod lanes;
pub mod link_layer;
mod lone;
mod pacer;
mod packet_set;
mod part_queue;
mod plane_watch;
mod prefetch;
mod ready;
mod receiver;
mod reception;
mod scheduler;
mod scoreboard;
mod send_queue;
mod sender;
mod steady;
mod table;
mod terms_cache;
mod timers;
