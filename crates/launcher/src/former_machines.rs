//! A start may leave out machines that the run had at its last commit, and only those may have that commit, or a file of it. So it
//! first asks them: it stops the hosts that have outlived the last launcher, and gathers their latest checkpoint if it would lack that.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use warpsim_catalog::{Commit, RunId};
use warpsim_cluster::{
    Folder, LauncherId, LaunchersMemory, Settings, admit_start, last_recorded, saved_name, say_if_slow,
};
use warpsim_model::Time;
use warpsim_recovery::{AuthorityKind, HostId, timeouts};
use warpsim_run_folder::{LOCK, Lock};
use warpsim_transport::Hosts;

use super::Fleet;
use super::collection::Collection;
use super::forwarding::ForwardingNote;
use super::gathered::Gathered;
use super::holdings::Transfer;
use super::logins::Logins;
use super::machine_list::{IN_STORE, MachineList};
use super::protocol::{HostConfig, Query, encode};
use super::recorder::Recorder;
use crate::failure::{Failure, While};
use crate::launched_hosts::{LaunchedHosts, MACHINES_SHOWN};
use crate::preemption::StopSignals;
use crate::records::Stores;
use crate::{console, directory};

const LOGIN_PAUSE: Duration = Duration::from_secs(2);

/// The start of the run that asks.
struct Start<'a> {
    out: &'a Path,
    settings: &'a Settings,
    /// The machines on which it launches hosts, and its `--launch`.
    listed: BTreeSet<&'a str>,
    template: Option<&'a [String]>,
    signals: &'a StopSignals,
}

/// Tells `config` of the latest checkpoint that this machine has, or can get from the run's former machines. Those are left alone
/// while another launcher lives, which the lock shows. The `floor` comes with whether a run on this machine has made it.
/// The machines that the run has `moved_to`, by its hosts' notes, count as former ones. All are written down before any is asked.
pub(super) fn find_checkpoint(
    (fleet, config): (&Fleet, &mut HostConfig),
    (out, recorder): (&Path, &mut Recorder),
    (floor, has_run_here): (Time, bool),
    (gathered, moved_to): (&mut Gathered, &BTreeSet<String>),
    signals: &StopSignals,
) -> Result<(Recalled, Option<Lock>), Failure> {
    let slow = console::warn_if_disk_is_slow(out);
    let (own, listed) =
        (MachineList::of(fleet, config), config.hosts.0.iter().map(|host| host.name.as_str()));
    let start = Start {
        out,
        settings: &config.settings,
        listed: listed.collect(),
        template: fleet.template(),
        signals,
    };
    let (mut former, (lock, is_alone)) = (MachineList::read(&start.records()), start.lock_as_launcher());
    if !moved_to.is_empty() {
        former.get_or_insert_with(|| own.clone()).follow(moved_to);
    }
    recorder.write_down(own.clone(), former.as_ref())?;
    let lacks_machines = former.as_ref().is_none_or(|former| !former.out_of_sight(&start, false).is_empty());
    let may_lack_folders = floor > Time::ZERO && (has_run_here || lacks_machines);
    let (mut found, mut recalled) = (gathered.inherit(may_lack_folders), Recalled::default());
    drop(slow);
    if let Some(former) = former.as_mut().filter(|_| lacks_machines && is_alone) {
        recalled = former.recall(&start, (gathered, gathered.sound_time(found.as_ref())), floor);
        recorder.write_down(own, Some(former))?;
        found = gathered.inherit(may_lack_folders);
    }
    config.gathered = found.map(|found| (found, lacks_machines));
    config.former_machines = former.into_iter().flat_map(|former| former.machines.into_keys()).collect();
    Ok((recalled, lock))
}

/// Likewise for a run on this machine alone, unless that has the last commit's checkpoint and the folders of all hosts that made it.
pub fn fetch_last_checkpoint(out: &Path, settings: &Settings, signals: &StopSignals) -> Result<(), Failure> {
    let slow = console::warn_if_disk_is_slow(out);
    let start = Start { out, settings, listed: BTreeSet::new(), template: None, signals };
    let Some(mut former) = MachineList::read(&start.records()) else { return Ok(()) };
    let floor = last_recorded(&directory::of_launcher(out), &saved_name(&settings.job))?;
    let mut gathered = Gathered::new(out, &settings.job);
    let found = gathered.inherit(true);
    let sees_all_hosts = Folder::has_all_hosts_of(out, &settings.job, floor);
    let is_in_store = Folder::any_has_store(out, &settings.job, floor);
    drop(slow);
    let here = gathered.sound_time(found.as_ref());
    let has_files = here >= floor || is_in_store;
    if !has_files || !sees_all_hosts {
        // Their later commit must not pass for a sign that this folder was removed.
        let last = Stores::of_run(out, &settings.job, None).ok().and_then(|all| all.last_commit().ok()?);
        admit_start(out, settings.options.until, last.map_or(floor, |last| last.time.max(floor)))?;
        signals.catch_interrupt()?;
        let recalled = former.recall(&start, (&gathered, here), floor);
        let stopped = recalled.stopped.iter().map(String::as_str).collect();
        _ = LaunchedHosts::open(out, &Hosts(Vec::new()))
            .and_then(|all| all.close(&stopped, &BTreeSet::new()));
    }
    Ok(())
}

impl Start<'_> {
    fn records(&self) -> PathBuf {
        directory::of_launcher(self.out).join(saved_name(&self.settings.job))
    }

    fn record(&self, commit: &Commit) -> Result<(), Failure> {
        let abridged = Commit::abridged(commit.checkpoint, commit.totals);
        Stores::in_folder(&self.records())?.record(&abridged).while_("writing")
    }

    /// Takes the lock that each launcher of a folder shares while it lives. Returns it with whether no other does.
    fn lock_as_launcher(&self) -> (Option<Lock>, bool) {
        let take = |exclusive| Lock::try_take(&self.records().join(LOCK), exclusive);
        let is_alone = !matches!(take(true), Ok(None));
        (take(false).ok().flatten(), is_alone)
    }

    /// What the machines are asked. Hosts that have the id of this `launcher` are to stop, and so are those under its etcd, if it
    /// `has_started_all`.
    fn query(&self, launcher: RunId, has_started_all: bool, floor: Time) -> Query {
        let name = saved_name(&self.settings.job);
        let in_etcd = LaunchersMemory::read(self.out, &name, drop).memory().run_under(AuthorityKind::Etcd);
        let run = match in_etcd.filter(|_| has_started_all) {
            Some(run) => (AuthorityKind::Etcd, run),
            None => (AuthorityKind::Launcher(launcher), launcher),
        };
        let note =
            ForwardingNote { after: floor, machines: self.listed.iter().map(|&it| it.to_owned()).collect() };
        Query::Recall { out: self.settings.out.clone(), name, run, note }
    }
}

impl MachineList {
    /// Those whose disks this start does not see. The hosts' folders on this disk count if it `has_last_checkpoint`, since
    /// only their records matter then.
    fn out_of_sight(&self, start: &Start, has_last_checkpoint: bool) -> Vec<&str> {
        let folders = has_last_checkpoint.then(|| Folder::all(start.out).ok()).flatten().unwrap_or_default();
        let here = BTreeSet::from_iter(folders.iter().filter_map(|(_, folder)| Folder::last_machine(folder)));
        let machines = self.machines.keys().map(String::as_str);
        machines.filter(|&machine| !start.listed.contains(machine) && !here.contains(machine)).collect()
    }

    /// Whether so many of them could have all copies of a file.
    fn could_have_all_copies(&self, machines: usize) -> bool {
        machines >= self.copies
    }

    /// Adds the machines that notes name, and says whether any is new. The run may have had a single one of those.
    fn follow(&mut self, moved_to: &BTreeSet<String>) -> bool {
        let known = self.machines.len();
        self.noted.extend(moved_to.iter().filter(|it| !self.machines.contains_key(*it)).cloned());
        self.add(moved_to.iter().cloned().zip((0..).map(HostId)));
        let is_news = self.machines.len() > known;
        if is_news {
            self.copies = self.copies.min(moved_to.len());
        }
        is_news
    }

    /// Asks them, even if their folders are on this disk, since a host that still runs keeps its own locked. The user is told if
    /// the last commit, at `floor`, may stay out of sight.
    fn recall(&mut self, start: &Start, (gathered, here): (&Gathered, Time), floor: Time) -> Recalled {
        let _notice =
            say_if_slow("the machines of the run's last commit".into(), |text| console::warn(&text));
        if Folder::any_has_store(start.out, &start.settings.job, floor) {
            self.copies = IN_STORE;
        }
        let recalled = loop {
            let dropped = self.out_of_sight(start, here >= floor).len();
            let mut recalled = self.ask(start, dropped, (gathered, here), floor).unwrap_or_default();
            recalled.moved_to.retain(|machine| !start.listed.contains(machine.as_str()));
            if !self.follow(&recalled.moved_to) {
                break recalled;
            }
        };
        let silent = Vec::from_iter(
            self.noted.difference(&recalled.answered).take(MACHINES_SHOWN).map(String::as_str),
        );
        if !silent.is_empty() {
            let silent = silent.join(", ");
            console::warn(&format!(
                "the run went on on {silent}, which never answered, so a commit that only they know of is given up"
            ));
        }
        let mut dropped = self.out_of_sight(start, here >= floor);
        dropped.retain(|&machine| !recalled.answered.contains(machine));
        if here.max(recalled.whole) < floor && self.could_have_all_copies(dropped.len()) {
            let more = if dropped.len() > MACHINES_SHOWN { " and others" } else { "" };
            dropped.truncate(MACHINES_SHOWN);
            console::warn(&format!(
                "the commit at {floor} has files on {}{more}, which this run can't reach. If only they have one, that \
                 work is done again. To keep it, stop and go on with those machines; a --store lets a run go on anywhere",
                dropped.join(", ")
            ));
        }
        recalled
    }

    /// Gathers their latest checkpoint, unless one as late is `here`, or on the machines that are still listed.
    fn ask(
        &self,
        start: &Start,
        dropped: usize,
        (gathered, here): (&Gathered, Time),
        floor: Time,
    ) -> Option<Recalled> {
        let launcher = LauncherId::read(start.out)?.run;
        // No command is run from a list that has come from elsewhere.
        let is_own = self.launcher == Some(launcher);
        let template = start.template.or(self.template.as_deref().filter(|_| is_own))?;
        if start.template.is_none() {
            console::warn("logging in to the machines of the run's last commit, as its last launch did");
        }
        let fleet = Fleet::by_template(Hosts(Vec::new()), template.into()).ok()?;
        let machines = self.machines.iter().map(|(name, &host)| (host, &**name));
        let mut logins = Logins::open(&fleet, machines, &start.query(launcher, is_own, floor));
        let lacked = if here < floor && self.copies != IN_STORE { floor } else { Time::ZERO };
        let (collection, mut recalled) = self.await_offers(&mut logins, dropped, lacked, start.signals);
        let listed = start.listed.iter().filter_map(|&machine| self.machines.get(machine));
        let at_hand = here.max(collection.latest_on(listed));
        // Its files may be lost, and the next start may not reach these machines.
        if let Some(last) = collection.last_commit().filter(|last| last.time() > floor)
            && let Err(why) = start.record(last)
        {
            console::warn(&format!("the former machines' last commit was not recorded here ({why})"));
        }
        recalled.whole = collection.latest_on(self.machines.values());
        if let Err(why) = self.await_files(&mut logins, collection, (gathered, at_hand), start.signals) {
            console::warn(&format!("the former machines' checkpoint was not copied here ({why})"));
        }
        Some(recalled)
    }

    /// A machine may be booting, so logins that fail are tried again until the offers make up the checkpoint that is `lacked`,
    /// and all that notes have named have answered.
    fn await_offers(
        &self,
        logins: &mut Logins,
        dropped: usize,
        lacked: Time,
        signals: &StopSignals,
    ) -> (Collection, Recalled) {
        let (mut collection, mut recalled) = (Collection::default(), Recalled::default());
        let mut awaited = BTreeMap::from_iter(self.machines.iter().map(|(machine, &host)| (host, machine)));
        let limit = |recalled: &Recalled| {
            let unheard = self.machines.len() - recalled.stopped.len();
            if self.could_have_all_copies(unheard.min(dropped)) || !self.noted.is_subset(&recalled.answered) {
                timeouts::LISTENING
            } else {
                timeouts::START
            }
        };
        let (began, mut failed, mut next_try) = (Instant::now(), BTreeMap::<_, &String>::new(), LOGIN_PAUSE);
        let mut is_lacking = lacked > Time::ZERO;
        while (!awaited.is_empty() || is_lacking && !failed.is_empty())
            && began.elapsed() < limit(&recalled)
            && signals.strongest().is_none()
        {
            if is_lacking && began.elapsed() >= next_try {
                next_try = began.elapsed() + LOGIN_PAUSE;
                failed.iter().for_each(|(&host, machine)| logins.add(host, machine));
                awaited.append(&mut failed);
            }
            let Some((host, answer)) = logins.poll() else { continue };
            let Some(machine) = awaited.remove(&host) else { continue };
            if let Ok(Transfer::Offer(offer)) = answer {
                recalled.answered.insert(machine.clone());
                recalled.stopped.extend((offer.recorded > Time::ZERO).then(|| machine.clone()));
                recalled.floor = recalled.floor.max(offer.recorded);
                recalled.moved_to.extend(offer.moved_to.iter().cloned());
                collection.note_offer(host, offer);
            } else {
                failed.insert(host, machine);
            }
            if awaited.is_empty() {
                is_lacking = collection.latest_on(self.machines.values()) < lacked
                    || !self.noted.is_subset(&recalled.answered);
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
            if logins.is_any_sending_file() {
                heard = Instant::now();
            } else if heard.elapsed() > timeouts::TABLE_CHUNK {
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
    /// The latest checkpoint of which they have every file.
    whole: Time,
    answered: BTreeSet<String>,
    /// The machines that their [notes](ForwardingNote) name.
    moved_to: BTreeSet<String>,
    /// Those on which no host of the run is left.
    pub stopped: Vec<String>,
}
