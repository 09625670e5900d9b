//! A server's scale-up switch. `docs/jobs.md` gives its rules, and `journal/scale-up-switch.md` their reasons.
//!
//! It blocks nothing but at its ports, has room for all that waits, and carries messages without cutting them up.
//!
//! ```text
//!  sender ── head, tail ──▶ receiver      each shares its port: fair_share
//!         ────── whole ───▶               where no other flow can use either port: contention
//! ```

mod contention;
mod fair_share;
mod receiver;
mod sender;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Time};

pub use self::contention::Contention;
pub use self::receiver::Receiver;
pub use self::sender::Sender;
use crate::ids::{EndpointId, EntryId};

/// A message on its way through the switch.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(2))]
pub struct Transfer {
    pub source: EndpointId,
    /// It is in another server if the message is to be forwarded.
    pub destination: EndpointId,
    pub size: Bytes,
    pub created: Time,
    pub entry: EntryId,
    pub tag: u32,
}

/// The messages that one port has for another, or from it, in one class. They keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Portable)]
pub struct Flow {
    class: u8,
    peer: EndpointId,
}

/// One direction of a port.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
pub enum Side {
    Sending,
    Receiving,
}
