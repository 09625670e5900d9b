//! A launch may leave out so many of the run's machines that only those have its last commit, or a file of it. The launcher then
//! asks them first: it stops the hosts that have outlived the last launcher, and gathers their latest checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use warpsim_catalog::RunId;
use warpsim_cluster::{Folder, LOCK, saved_name, say_if_slow};
use warpsim_model::Time;
use warpsim_recovery::{AuthorityKind, COPIES, HostId, timeouts};
use warpsim_store::Lock;

use super::Fleet;
use super::collection::Collection;
use super::gathered::Gathered;
use super::holdings::Transfer;
use super::logins::Logins;
use super::protocol::{HostConfig, Query, encode};
use crate::failure::Failure;
use crate::preemption::StopSignals;
use crate::{directory, display};

/// Beside the launcher's records.
pub(super) const FILE: &str = "machines.json";

/// The machines that were listed at the launcher's last commit.
#[derive(Serialize, Deserialize)]
pub(super) struct FormerMachines {
    /// That launcher's id. A copy of its folder has another, and must leave the original's hosts alone.
    launcher: Option<RunId>,
    /// Whether that commit went to a store, so that they have none of its files.
    had_store: bool,
    /// Each with the number of one of its hosts.
    machines: BTreeMap<String, HostId>,
}

/// Tells `config` of the latest checkpoint that this machine has, or can get from the run's former machines. Those are left alone
/// while another launcher lives, which the lock shows. The `floor` comes with whether a run on this machine has made it.
pub(super) fn find_checkpoint(
    (fleet, config): (&Fleet, &mut HostConfig),
    out: &Path,
    (floor, has_run_here): (Time, bool),
    gathered: &mut Gathered,
    signals: &StopSignals,
) -> (Recalled, Option<Lock>) {
    let slow = display::warn_if_disk_is_slow(out);
    let (former, (lock, is_alone)) = (FormerMachines::read(out, config), lock_as_launcher(out, config));
    let lacks_machines = former.as_ref().is_none_or(|former| former.unlisted(config).next().is_some());
    let may_lack_folders = floor > Time::ZERO && (has_run_here || lacks_machines);
    let (mut found, mut recalled) = (gathered.inherit(may_lack_folders), Recalled::default());
    let here = found.as_ref().map_or(Time::ZERO, |found| found.commit.time());
    let may_ask = lacks_machines && is_alone && fleet.reaches_any_machine();
    let needed = former.filter(|former| may_ask && former.are_needed(out, config, here >= floor));
    drop(slow);
    if let Some(former) = needed {
        recalled = former.recall((fleet, config), (gathered, here), signals);
        found = gathered.inherit(may_lack_folders);
    }
    config.gathered = found.map(|found| (found, lacks_machines));
    (recalled, lock)
}

fn records_in(out: &Path, config: &HostConfig) -> PathBuf {
    directory::of_launcher(out).join(saved_name(&config.settings.job))
}

/// Takes the lock that each launcher of a folder shares while it lives. Returns it with whether no other does.
fn lock_as_launcher(out: &Path, config: &HostConfig) -> (Option<Lock>, bool) {
    let take = |exclusive| Lock::try_take(&records_in(out, config).join(LOCK), exclusive);
    let is_alone = !matches!(take(true), Ok(None));
    (take(false).ok().flatten(), is_alone)
}

impl FormerMachines {
    /// The text of the [`FILE`] for the hosts that are listed now.
    pub fn describe(config: &HostConfig) -> Vec<u8> {
        let hosts = config.hosts.0.iter().map(|host| host.name.as_str().to_owned()).zip((0..).map(HostId));
        let machines = hosts.filter(|(_, host)| !config.edits.removed.contains(host)).collect();
        serde_json::to_vec(&Self {
            launcher: config.launch.run,
            had_store: config.settings.store.is_some(),
            machines,
        })
        .expect("it is plain data")
    }

    fn read(out: &Path, config: &HostConfig) -> Option<Self> {
        directory::read_json(&records_in(out, config).join(FILE)).ok()
    }

    /// Those that this launch does not list.
    fn unlisted(&self, config: &HostConfig) -> impl Iterator<Item = &String> {
        let listed = BTreeSet::from_iter(config.hosts.0.iter().map(|host| host.name.as_str()));
        self.machines.keys().filter(move |machine| !listed.contains(machine.as_str()))
    }

    /// Whether a commit could have had all its copies on disks that this launch does not see. The hosts' folders on this disk
    /// count if the launcher `has_last_checkpoint`, since only their records matter then.
    fn are_needed(&self, out: &Path, config: &HostConfig, has_last_checkpoint: bool) -> bool {
        let folders = Folder::all(out).into_iter().flatten().filter(|_| has_last_checkpoint);
        let here = BTreeSet::from_iter(folders.filter_map(|(_, folder)| Folder::last_machine(&folder)));
        self.could_commit(self.unlisted(config).filter(|&machine| !here.contains(machine)).count())
            && !self.had_store
            && self.launcher == config.launch.run
    }

    fn could_commit(&self, machines: usize) -> bool {
        machines >= self.machines.len().clamp(1, COPIES)
    }

    /// Gathers their latest checkpoint, if that is later than the one that is `here`.
    fn recall(
        &self,
        (fleet, config): (&Fleet, &HostConfig),
        (gathered, here): (&Gathered, Time),
        signals: &StopSignals,
    ) -> Recalled {
        let run = match config.memory.run_under(AuthorityKind::Etcd) {
            Some(run) => (AuthorityKind::Etcd, run),
            None => (
                AuthorityKind::Launcher(self.launcher.unwrap_or_default()),
                self.launcher.unwrap_or_default(),
            ),
        };
        let query =
            Query::Recall { out: config.settings.out.clone(), name: saved_name(&config.settings.job), run };
        let _notice =
            say_if_slow("the machines of the run's last commit".into(), |text| display::warn(&text));
        let mut logins =
            Logins::open(fleet, self.machines.iter().map(|(name, &host)| (host, &**name)), &query);
        let (collection, recalled) = self.await_offers(&mut logins, signals);
        if let Err(why) = self.await_files(&mut logins, collection, (gathered, here), signals) {
            display::warn(&format!("the former machines' checkpoint was not copied here ({why})"));
        }
        recalled
    }

    fn await_offers(&self, logins: &mut Logins, signals: &StopSignals) -> (Collection, Recalled) {
        let (mut collection, mut recalled) = (Collection::default(), Recalled::default());
        let mut awaited = BTreeMap::from_iter(self.machines.iter().map(|(machine, &host)| (host, machine)));
        let (began, mut unheard) = (Instant::now(), awaited.len());
        let limit = |unheard| if self.could_commit(unheard) { timeouts::LISTENING } else { timeouts::START };
        while !awaited.is_empty() && began.elapsed() < limit(unheard) && signals.strongest().is_none() {
            if let Some((host, answer)) = logins.poll()
                && let (Some(machine), Ok(Transfer::Offer(offer))) = (awaited.remove(&host), answer)
            {
                unheard -= usize::from(offer.recorded > Time::ZERO);
                recalled.stopped.extend((offer.recorded > Time::ZERO).then(|| machine.clone()));
                recalled.floor = recalled.floor.max(offer.recorded);
                collection.note_offer(host, offer);
            }
        }
        (collection, recalled)
    }

    fn await_files(
        &self,
        logins: &mut Logins,
        mut collection: Collection,
        (gathered, here): (&Gathered, Time),
        signals: &StopSignals,
    ) -> Result<(), Failure> {
        let (intake, mut heard) = (gathered.intake()?, Instant::now());
        loop {
            if heard.elapsed() > timeouts::TABLE_CHUNK {
                collection.give_up_on_senders();
                heard = Instant::now();
            }
            for (host, files) in collection.requests(here.saturating_add(Time(1))) {
                logins.send(host, encode(&Transfer::Want(files)));
            }
            if let Some(commit) = collection.complete() {
                return intake.record(commit);
            } else if !collection.has_target() || signals.strongest().is_some() {
                return Ok(());
            }
            match logins.poll() {
                Some((host, Ok(transfer))) => {
                    intake.take(host, transfer, &mut collection)?;
                    heard = Instant::now();
                }
                Some((host, Err(_))) => collection.note_lost(|other| other == host),
                None => {}
            }
        }
    }
}

/// What the former machines have said.
#[derive(Default)]
pub(super) struct Recalled {
    /// The last commit that any has recorded.
    pub floor: Time,
    /// Those on which no host of the run is left.
    pub stopped: Vec<String>,
}
