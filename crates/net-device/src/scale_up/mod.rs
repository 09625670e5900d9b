//! A server's scale-up switch. `journal/scale-up-switch.md` gives its rules, and their reasons.
//!
//! It blocks nothing but at its ports, has room for all that waits, and carries messages without cutting them up.
//!
//! ```text
//!  sender ── head, tail ──▶ receiver      each shares its port: fair_share
//!         ────── whole ───▶               where no other flow can use either port: contention
//! ```

mod fair_share;
mod receiver;
mod sender;

pub use self::receiver::Receiver;
pub use self::sender::Sender;
