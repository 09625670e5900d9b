//! How long a launched host lives on after a signal. It can't tell whether the whole job is ending
//! or only its own machine, so it asks its launcher.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use warpsim_cluster::Dismissal;

use super::audience::Audience;
use super::dispatch::Dispatch;
use crate::failure::Failure;
use crate::preemption::{Notices, PATIENCE};

/// How long the launcher gets to say that the whole run is stopping.
const ANSWER_TIME: Duration = Duration::from_secs(10);

pub(super) struct Reprieve {
    notices: Notices,
    since: OnceLock<Instant>,
    is_extended: AtomicBool,
}

impl Reprieve {
    pub fn new() -> Result<Self, Failure> {
        Ok(Self { notices: Notices::for_part()?, since: OnceLock::new(), is_extended: false.into() })
    }

    /// The launcher wants a last checkpoint, and will dismiss the host when it has it.
    pub fn extend(&self) {
        self.is_extended.store(true, Relaxed);
    }

    pub fn mind(&self, audience: &Audience, dismissal: &Dismissal) {
        let Some(notice) = self.notices.gravest() else { return };
        let since = self.since.get_or_init(|| {
            // The launcher may have been killed already.
            dismissal.foretell();
            audience.tell(&Dispatch::Noticed(notice));
            Instant::now()
        });
        if since.elapsed() > ANSWER_TIME + PATIENCE * u32::from(self.is_extended.load(Relaxed)) {
            // As if the signal had killed it: to others, this is a failure like any other.
            std::process::exit(1);
        }
    }
}
