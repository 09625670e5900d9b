//! A NIC for Ultra Ethernet or RoCE.
//!
//! ```text
//!  traffic ─▶ sender ─▶ flow ─▶ port ══▶ … ══▶ incoming ─▶ traffic
//!                        │ ▲                    │      │
//!   congestion control, ─┘ └─ Ack, Nack ◀───────┘      ▼
//!   recovery, entropy         Grant ◀───────────────  pacer
//! ```

pub mod design;
pub mod endpoint;
mod entropy;
mod feedback;
mod flow;
mod flow_table;
mod go_back_n;
mod incoming;
mod pacer;
mod receive_bitmap;
mod scoreboard;
mod segmentation;
mod sender;
