//! What the user has asked for, and the waits that several modules know.

use std::time::Duration;

use warpsim_model::Bytes;

/// A machine that is silent for this long is named.
pub(super) const WAIT_NOTICE: Duration = Duration::from_secs(5);
/// A study that none can join gives up once no host has answered for this long.
/// A run that has failed on the other machines waits for one that has been away for less.
pub(super) const LONGEST_OUTAGE: Duration = Duration::from_secs(120);

/// What the user has asked of all machines together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Limits {
    pub cores: Option<usize>,
    pub memory: Option<Bytes>,
    pub workers_per_run: Option<usize>,
    pub checkpoint_every: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Settings {
    /// For machines that join. The listed ones each have their share.
    pub limits: Limits,
    pub is_listening: bool,
    pub checkpoint_traffic: Bytes,
}
