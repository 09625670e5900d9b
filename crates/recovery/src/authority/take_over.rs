//! Going on under another authority than the disks remember. Only that one may know of the last commit, so nothing is
//! announced until it has been read.
//!
//! A store, an etcd or a launcher's folder must be in sight, and show the id. Of a former hosts file, most hosts' machines must be
//! here, so that the rest can neither have committed nor take over by themselves. Those sync the new id before the first commit, so that file can't
//! be used again without meeting one of them. A machine is known by its disk, since its address and its line may have changed.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_catalog::RunId;
use warpsim_model::Time;

use super::Heard;
use crate::config::COPIES;
use crate::past::{AuthorityKind, HostsFile, Memory, Note, Run};
use crate::{Config, HostId};

/// Checks that these hosts have read every authority that is `remembered`. `found` are the ids in those that the leader has.
pub(super) fn check(
    remembered: &Memory,
    heard: &Heard,
    found: &BTreeSet<RunId>,
    config: &Config,
) -> Result<(), String> {
    let is_in_sight = |run: &Run| {
        // A launcher that has no record of the run's commits knows no more than the hosts that it had.
        let may_be_old = matches!(run.authority, AuthorityKind::Launcher(_))
            && run.lines != config.roster.lines
            && remembered.committed() > Time::ZERO;
        found.contains(&run.id) && !may_be_old
            || heard.hosts.values().any(|it| it.launchers.contains(&run.id))
            // A copy of its folder, or of one that it was copied from, may be old, so all its hosts must be asked.
            || config.copy_of.is_some_and(|original| original.is_related_to(run.id)) && run.lines == config.roster.lines && heard.are_all(config)
            // The authority has lost the id while they were running.
            || heard.have_most_caught_up(run.id, config)
    };
    for run in remembered.runs().iter().filter(|run| !is_in_sight(run)) {
        let place = match run.authority {
            AuthorityKind::Disk => continue,
            AuthorityKind::Hosts(_) if run.authority == config.authority => continue,
            AuthorityKind::Hosts(file) => {
                let runs = heard.hosts.values().flat_map(|it| it.memory.runs()).filter(|it| it.id == run.id);
                let here = runs.flat_map(|it| it.machines.clone()).collect();
                check_machines(file, &here, heard.are_all(config), config)?;
                continue;
            }
            AuthorityKind::Etcd => "the etcd",
            AuthorityKind::Store => "the store",
            AuthorityKind::Launcher(_) => "the launcher's folder",
        };
        return Err(format!("{place} that keeps this run's last commit is found again"));
    }
    Ok(())
}

/// `here` are the hosts of the former `file` whose folders have been read, each with its machine.
fn check_machines(
    file: HostsFile,
    here: &BTreeMap<HostId, HostId>,
    are_all_heard: bool,
    config: &Config,
) -> Result<(), String> {
    let could_commit = |machines, hosts| machines >= file.machines.min(COPIES) && hosts * 2 > file.hosts;
    let (machines, hosts) = (BTreeSet::from_iter(here.values()).len(), here.len());
    // Any two groups that take over must share a machine, so of two halves only the one with the first line may.
    let are_most = hosts * 2 + usize::from(here.contains_key(&HostId(0))) > file.hosts;
    // If those that are here could not have committed, another that is listed may know better, and be slow to start.
    let are_enough = are_most && (are_all_heard || could_commit(machines, hosts));
    // Under the same lines, a disk that knows nothing is not another machine's, so there is no more to wait for.
    if are_enough || are_all_heard && file.lines == config.roster.lines {
        return Ok(());
    }
    let folders = match file.hosts > file.machines {
        true => format!(", with the folders of {hosts} of the {} hosts", file.hosts),
        false => String::new(),
    };
    Err(format!(
        "more of the machines that keep this run's last commit are listed and running (only {machines} of the former {} machines \
         are here{folders})",
        file.machines
    ))
}

impl Config {
    /// Whether a process that has no peers must announce nothing, because its disk remembers an authority that is out of sight.
    /// It has `found` these ids in its store and its etcd.
    pub fn may_lack_a_commit(&self, found: &BTreeSet<RunId>) -> bool {
        let knowledge = self.knowledge();
        let heard = Heard { hosts: [(self.me, &knowledge)].into(), ..Heard::default() };
        !self.takes_over && check(&self.memory, &heard, found, self).is_err()
    }

    /// What such a process is to remember of a commit before it announces it, unless the run has never left its disk.
    pub fn note_of_commit(&self, run: RunId, in_store: Option<RunId>, floor: Time) -> Option<Note> {
        let (authority, lines, generation) =
            (self.authority, self.roster.lines, self.memory.generation_of(run));
        let note =
            Note { run, authority, floor, generation, in_store, lines, is_committed: true, machine: None };
        (authority != AuthorityKind::Disk || !self.memory.is_empty()).then_some(note)
    }
}
