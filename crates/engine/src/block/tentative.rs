//! What a block has done in the open [long window](super::long_window), and the way back.

use warpsim_model::Model;
use warpsim_model::kernel::{Envelope, Key};

use super::calendar::Calendar;
use crate::Ledger;

pub(super) struct Tentative<M: Model> {
    pub saved: Saved<M::Event>,
    pub ledger: Ledger<M::Statistics>,
    pub last_real: Key,
    /// How many quanta and single events it has run.
    pub steps: u64,
    /// How many events it has run, and after how many it next weighs what it holds.
    pub processed: u64,
    pub next_weighing: u64,
    /// The bytes of its copy, and all that it has allocated since.
    pub held: i64,
    /// None of the events that it has yet to finish is before this.
    pub reached: Key,
    /// Whether it runs no more events in this window.
    pub has_stopped: bool,
}

pub(super) enum Saved<E: Copy> {
    /// The snapshots of its LPs, where each of them begins, and its pending events.
    Copy { states: Vec<u8>, starts: Vec<usize>, pending: Vec<Envelope<E>> },
    /// A copy would not fit in its quota. So it runs nothing, and an empty calendar takes the window's mail.
    SetAside { calendar: Box<Calendar<E>>, earliest: Key },
}

impl<M: Model> Tentative<M> {
    /// The earliest pending event that is not in the block's calendar.
    #[inline]
    pub fn set_aside(&self) -> Key {
        if let Saved::SetAside { earliest, .. } = self.saved { earliest } else { Key::MAX }
    }
}
