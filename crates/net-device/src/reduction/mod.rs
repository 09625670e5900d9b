//! Reduction and multicast in switches, for either kind of fabric. `journal/in-network.md` has its rules.
//!
//! ```text
//!                     root: sums          A rank's `member` sends its packets up a `tree`.
//!                    ╱╱        ╲╲         Each switch waits for a packet from every child, and sends one on.
//!             sums ─╯╯          ╰╰─ sums  The result comes down the same way, and frees its place in the buffers.
//!            ╱╱  ╲╲             ╱╱  ╲╲    Every hop is on a `lane`, which shares its link with all other traffic.
//!       member    member   member    member
//! ```

pub(crate) mod aggregator;
pub(crate) mod lanes;
mod member;
mod sums;

pub use self::aggregator::Aggregator;
pub use crate::reducing::handle;
