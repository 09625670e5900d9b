//! What a run of a network measures, and how that becomes `result.json`, the tables and the terminal's summary.

#![allow(missing_docs, reason = "only what `warpsim-network` exports is for users")]

pub mod arrival;
mod awaited;
mod backlog;
pub mod bottleneck;
mod credits;
mod deadlock;
pub mod event_estimate;
pub mod inventory;
mod late_faults;
mod loss_causes;
pub mod losses;
pub mod means;
pub mod observation;
pub mod occupancy;
mod open_end;
pub mod overload;
pub mod readings;
pub mod records;
mod retransmissions;
mod saturation;
pub mod series;
pub mod stall;
mod steadiness;
pub mod summary;
pub mod tables;
pub mod totals;
pub mod traced;
mod warnings;
mod window_stalls;
