//! What a host's folder remembers: the run's id and its authority.
//!
//! While one authority takes over from another, it remembers both. Each comes with a time that is no earlier than any commit
//! before it, so a later commit shows that it has been taken over from, and it is forgotten. A start may only repeat the last commit,
//! so among equal times the later *generation* counts as later. That is one more at each change of authority.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use warpsim_catalog::RunId;
use warpsim_model::Time;

use super::AuthorityKind;
use crate::HostId;

/// What one folder remembers, or several together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    /// A commit that has been made, under any authority, and that one's generation.
    committed: (Time, u32),
    runs: Vec<Run>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub id: RunId,
    pub authority: AuthorityKind,
    floor: Time,
    generation: u32,
    /// Its id in its store, which is another if it has an etcd too.
    in_store: Option<RunId>,
    /// The hash of the hosts file that it had by then.
    pub lines: u64,
    /// The machine of each host of its hosts file whose own folder is among these. Hosts on one machine need not share a disk.
    pub machines: BTreeMap<HostId, HostId>,
}

impl Run {
    fn order(&self) -> (Time, u32) {
        (self.floor, self.generation)
    }
}

/// What a host is to add to its folder's [`Memory`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Note {
    /// The run's id.
    pub run: RunId,
    pub(crate) authority: AuthorityKind,
    pub(crate) floor: Time,
    pub(crate) generation: u32,
    pub(crate) in_store: Option<RunId>,
    pub(crate) lines: u64,
    /// Whether a commit has been made at that time.
    pub(crate) is_committed: bool,
    /// The host and its machine, if it is listed.
    pub(crate) machine: Option<(HostId, HostId)>,
}

impl Memory {
    /// The time of a commit that has been made.
    pub fn committed(&self) -> Time {
        self.committed.0
    }

    /// Whether it knows of no run.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether it knows of a run under this authority.
    pub fn has(&self, authority: AuthorityKind) -> bool {
        self.run_under(authority).is_some()
    }

    /// Adds a note.
    pub fn note(&mut self, note: Note) {
        let Note { run, authority, floor, generation, in_store, lines, is_committed, machine } = note;
        let machines = machine.into_iter().collect();
        let run = Run { id: run, authority, floor, generation, in_store, lines, machines };
        let committed = if is_committed { run.order() } else { Default::default() };
        self.merge(&Self { committed, runs: vec![run] });
    }

    /// Adds what another folder remembers.
    pub fn merge(&mut self, other: &Self) {
        *self = Self::of_all([&*self, other]);
    }

    /// What a launcher's hosts are told: this, and what the hosts' `folders` on its disk remember of runs that it has not taken over
    /// from by its `last_commit`. Those folders will not learn the next id, so they do not answer for their machine.
    pub fn with_folders(&self, folders: &[Self], last_commit: Time) -> Self {
        let mut all = Self::of_all(folders.iter().chain([self]));
        all.runs.retain(|run| run.floor >= last_commit || self.runs.iter().any(|own| own.id == run.id));
        all.forget_machines();
        all
    }

    /// A folder that is a copy, or a launcher's, answers for no host's machine.
    pub fn forget_machines(&mut self) {
        self.runs.iter_mut().for_each(|run| run.machines.clear());
    }

    /// What these remember together.
    pub(crate) fn of_all<'m>(memories: impl IntoIterator<Item = &'m Self>) -> Self {
        let mut all = Self::default();
        for memory in memories {
            all.committed = all.committed.max(memory.committed);
            for run in &memory.runs {
                match all.runs.iter_mut().find(|known| known.id == run.id) {
                    Some(known) => {
                        if run.order() >= known.order() || known.in_store.is_none() {
                            known.in_store = run.in_store.or(known.in_store);
                        }
                        if run.order() >= known.order() {
                            (known.floor, known.generation, known.lines) =
                                (run.floor, run.generation, run.lines);
                        }
                        known.machines.extend(&run.machines);
                    }
                    None => all.runs.push(run.clone()),
                }
            }
        }
        all.runs.retain(|run| run.order() >= all.committed);
        all
    }

    /// Takes note of a commit that has been made in this run.
    pub(crate) fn note_commit(&mut self, own: RunId, commit: Time) {
        self.runs.retain(|run| run.id == own || run.floor >= commit);
    }

    /// The runs from which none is known to have taken over.
    pub(crate) fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// The id that the run has under this authority, if it has one.
    pub fn run_under(&self, authority: AuthorityKind) -> Option<RunId> {
        let runs = self.runs.iter().filter(|run| run.authority == authority);
        runs.max_by_key(|run| (run.floor, run.id)).map(|run| run.id)
    }

    /// The generation of a run that has read all these.
    pub(crate) fn generation_of(&self, own: RunId) -> u32 {
        let least = self.runs.iter().map(|run| run.generation.saturating_add((run.id != own).into()));
        least.fold(self.committed.1, u32::max)
    }

    /// The ids that the run has had in stores.
    pub fn ids_in_stores(&self) -> BTreeSet<RunId> {
        self.runs.iter().filter_map(|run| run.in_store).collect()
    }

    /// Likewise in etcds.
    pub fn ids_in_etcds(&self) -> BTreeSet<RunId> {
        self.runs.iter().filter(|run| run.authority == AuthorityKind::Etcd).map(|run| run.id).collect()
    }

    /// Whether a commit at this time ends any other run than this one.
    pub(crate) fn has_run_before(&self, own: RunId, commit: Time) -> bool {
        self.runs.iter().any(|run| run.id != own && run.floor < commit)
    }

    /// Leaves out the machines of the authority that the run has now. Where all hosts share a folder, those are all.
    pub(crate) fn abridged(mut self, own: AuthorityKind) -> Self {
        let is_counted = |run: &Run| run.authority != own && matches!(run.authority, AuthorityKind::Hosts(_));
        self.runs.iter_mut().filter(|run| !is_counted(run)).for_each(|run| run.machines.clear());
        self
    }
}
