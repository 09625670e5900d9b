//! Each host's own dealings with the authority: it catches up, and has its disk remember the run's id.

use std::time::Duration;

use warpsim_catalog::RunId;
use warpsim_model::Time;

use crate::message::Orders;
use crate::outbox::Outbox;
use crate::past::{AuthorityKind, Knowledge, Note, Proposal};
use crate::{Action, Config, HostId, timeouts};

#[derive(Default)]
pub(crate) struct Voter {
    pub knowledge: Knowledge,
    /// This host and its machine, as the hosts file has that.
    machine: Option<(HostId, HostId)>,
    /// The last note that its disk was given.
    noted: Option<Note>,
    next_probe: Duration,
}

impl Config {
    /// What a host knows as it starts.
    pub(crate) fn knowledge(&self) -> Knowledge {
        let (memory, launchers) = (self.memory.clone().abridged(self.authority), self.launchers.clone());
        Knowledge { memory, launchers, ..Knowledge::default() }
    }
}

impl Voter {
    pub fn new(config: &Config) -> Self {
        let machine = config.locations[&config.me].machine;
        Self {
            knowledge: config.knowledge(),
            machine: config.is_voter(config.me).then_some((config.me, machine)),
            ..Self::default()
        }
    }

    /// Syncs the run's id once the leader has read the authority, and again at the first commit.
    pub fn obey(&mut self, orders: &Orders, config: &Config, out: &mut Outbox) {
        let Some(latest) = orders.latest else { return };
        self.knowledge.has_listened = true;
        // A run that has never left one machine has nothing to remember.
        if config.authority == AuthorityKind::Disk && self.knowledge.memory.is_empty() {
            return self.note_synced(latest.run);
        }
        let (run, commit) = (latest.run, orders.to_announce.as_ref().map(|commit| commit.time()));
        let is_due =
            match (self.noted.filter(|last| (last.run, last.lines) == (run, config.roster.lines)), commit) {
                (None, _) => true,
                (Some(last), Some(time)) => {
                    !last.is_committed || self.knowledge.memory.has_run_before(run, time)
                }
                (Some(_), None) => false,
            };
        if is_due {
            let (floor, is_committed) = (commit.unwrap_or(latest.time), commit.is_some());
            let note = Note {
                run,
                authority: config.authority,
                floor,
                lines: config.roster.lines,
                is_committed,
                generation: latest.generation,
                in_store: latest.in_store,
                machine: self.machine,
            };
            self.knowledge.memory.note(*self.noted.insert(note));
            out.act(Action::Remember(note));
        }
    }

    /// A launcher that has caught up itself knows every commit that this host's disk may have lost. Returns its last, if it is the authority.
    pub fn hear_launcher(&mut self, last_commit: Option<Time>, config: &Config) -> Option<Time> {
        self.knowledge.has_listened |= last_commit > Some(Time::ZERO);
        let (Some(time), AuthorityKind::Launcher(run)) = (last_commit, config.authority) else { return None };
        if self.knowledge.caught_up.insert(run) {
            self.knowledge.launchers_commit = time;
        }
        Some(time)
    }

    pub fn note_synced(&mut self, run: RunId) {
        self.knowledge.synced = Some(run);
    }

    /// Tries etcd now and then, while it does not answer the leader. The trouble may be the leader's alone.
    pub fn probe_etcd(&mut self, now: Duration, orders: &Orders, out: &mut Outbox) {
        self.knowledge.reaches_etcd &= orders.probe_etcd;
        if orders.probe_etcd && now >= self.next_probe {
            self.next_probe = now + timeouts::ETCD_PROBE;
            let request = out.unique();
            out.act(Action::Propose(request, Proposal::Read, timeouts::ETCD_PROBE));
        }
    }
}
