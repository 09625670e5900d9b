//! A run's *authority* holds the one thing that hosts must agree on: the time of the last commit, which only grows.
//!
//! An epoch prints no line until it has read the latest commit there, and has seen that no disk remembers another authority which
//! may know better (`take_over.rs`). All five have one `interface.rs`.

mod etcd;
mod hosts;
mod interface;
mod notice;
mod session;
mod store;
mod take_over;
mod witnesses;

use interface::Authority;
pub(crate) use notice::HoldupNotice;
pub(crate) use session::{Session, Step};
use witnesses::{Heard, Holdup};
