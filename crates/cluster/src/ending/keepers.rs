//! Which hosts have the files of a run that is over, and when the others may leave.
//!
//! The hosts that are not given the files hold the last checkpoint. They stay until the files are as far apart as
//! that checkpoint's copies are, or losing the one disk with the result would lose the whole run.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use warpsim_recovery::{Config, HostId, timeouts};

/// What this host knows of the copies of the run's files.
#[derive(Default)]
pub(crate) struct Keepers(Mutex<Copies>);

#[derive(Default)]
struct Copies {
    /// The hosts that have said that their copies are synced.
    synced: BTreeSet<HostId>,
    /// The hosts that are to make one, each with when it last got any further.
    under_way: BTreeMap<HostId, Instant>,
}

/// What a host that is not given the files is to do.
#[derive(Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// Fetch them after all, in place of a host that has failed to.
    StandIn,
    /// Leave, since these hosts have them.
    Leave(Vec<HostId>),
}

impl Keepers {
    fn copies(&self) -> MutexGuard<'_, Copies> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note_progress(&self, host: HostId) {
        self.copies().under_way.insert(host, Instant::now());
    }

    pub fn note_failure(&self, host: HostId) {
        self.copies().under_way.remove(&host);
    }

    pub fn note_synced(&self, hosts: impl IntoIterator<Item = HostId>) {
        self.copies().synced.extend(hosts);
    }

    /// What a host is to do, or nothing while it must wait. It fails if this host neither has the files nor is fetching them.
    pub fn verdict(&self, host: HostId, config: &Config) -> io::Result<Option<Verdict>> {
        let Copies { synced, under_way } = &mut *self.copies();
        if !synced.contains(&config.me) {
            return under_way.contains_key(&config.me).then_some(None).ok_or(io::ErrorKind::NotFound.into());
        }
        under_way.retain(|other, moved| !synced.contains(other) && moved.elapsed() < timeouts::KEEPER);
        let others = synced.iter().chain(under_way.keys()).copied().filter(|&other| other != host);
        Ok(
            if !synced.contains(&host) && config.spread(others.clone().chain([host])) != config.spread(others)
            {
                under_way.insert(host, Instant::now());
                Some(Verdict::StandIn)
            } else {
                let is_settled = under_way.keys().all(|&other| other == host)
                    || config.is_spread_out(synced.iter().copied());
                is_settled.then(|| Verdict::Leave(synced.iter().copied().collect()))
            },
        )
    }
}
