//! What can happen in a run. Endpoints are known by their positions, and messages and gatherings by their numbers.

use warpsim_net_base::ids::EntryId;

#[derive(Clone, Copy)]
pub enum Event {
    Timer {
        at: u32,
        entry: EntryId,
        tag: u32,
    },
    /// A message can set out on its next leg.
    Ready(usize),
    /// All of it has come to the end of one.
    Arrived(usize),
    Acknowledged {
        at: u32,
        sequence: u32,
    },
    /// A gathering's next stage begins, or it has ended if it has no more.
    Stage(usize),
}

/// Whose a flow is.
#[derive(Clone, Copy)]
pub enum Cargo {
    Message(usize),
    Gathering(usize),
}
