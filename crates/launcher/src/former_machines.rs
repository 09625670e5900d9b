//! A start may leave out [places](super::place) that the run had at its last commit, and only those may have that commit, or a file of it.
//! So it first asks them: it stops the hosts that have outlived the last launcher, and gathers their latest checkpoint if it would lack that.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use warpsim_catalog::{Commit, RunId};
use warpsim_cluster::{Folder, LauncherId, Settings, admit_start, last_recorded, saved_name, say_if_slow};
use warpsim_model::Time;
use warpsim_recovery::{HostId, timeouts};
use warpsim_run_folder::{LOCK, Lock};
use warpsim_transport::Hosts;

use super::Fleet;
use super::collection::Collection;
use super::forwarding::ForwardingNote;
use super::gathered::Gathered;
use super::holdings::Transfer;
use super::logins::Logins;
use super::machine_list::{IN_STORE, MachineList};
use super::place::{Place, Places, machines_of};
use super::protocol::{HostConfig, encode};
use super::recall::{Asker, Route};
use super::recorder::Recorder;
use super::starts::StartNumber;
use crate::failure::{Failure, While};
use crate::launched_hosts::{LaunchedHosts, MACHINES_SHOWN};
use crate::preemption::StopSignals;
use crate::records::Stores;
use crate::{console, directory};

const LOGIN_PAUSE: Duration = Duration::from_secs(2);

/// What the hosts of a launch have shown of where its last commit may be.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Leads {
    /// The places that their [notes](ForwardingNote) name.
    pub moved_to: Places,
    /// Whether some can't start, so that a place's being listed does not bring its files into the run.
    pub has_failing_hosts: bool,
    /// The machines that did not answer for a former place, and have been reached since.
    pub came_back: BTreeSet<String>,
}

/// The start of the run that asks.
struct Start<'a> {
    out: &'a Path,
    settings: &'a Settings,
    /// The places in which it launches hosts.
    listed: &'a Places,
    has_failing_hosts: bool,
    asker: &'a Asker,
    signals: &'a StopSignals,
}

/// Tells `config` of the latest checkpoint that this machine has, or can get from the run's former places. Those are left alone
/// while another launcher lives, which the lock shows. The places that the run has `moved_to`, by its hosts' notes, count as
/// former ones. All are written down before any is asked.
pub(super) fn find_checkpoint(
    (asker, config): (&Asker, &mut HostConfig),
    (out, recorder): (&Path, &mut Recorder),
    floor: Time,
    (gathered, &Leads { ref moved_to, has_failing_hosts, .. }): (&mut Gathered, &Leads),
    signals: &StopSignals,
) -> Result<(Recalled, Option<Lock>), Failure> {
    let slow = console::warn_if_disk_is_slow(out);
    let own = MachineList::of(&asker.fleet, config);
    let start =
        Start { out, settings: &config.settings, listed: &own.places, has_failing_hosts, asker, signals };
    let (mut former, (lock, is_alone)) =
        (read_list(&start.records(), own.launcher)?, start.lock_as_launcher());
    let mut found = gathered.inherit();
    if let Some(former) = &mut former
        && config.launch.copy_of.is_some()
        && gathered.sound_time(found.as_ref()) >= floor
        && former.part_from_original(&config.settings.out, config.launch.copy_of)
    {
        recorder
            .machines
            .replace(MachineList { launcher: own.launcher, ..former.clone() })
            .while_("writing")?;
    }
    if !moved_to.is_empty() {
        former.get_or_insert_with(|| own.clone()).follow(moved_to);
    }
    recorder.write_down(own.clone(), former.as_ref())?;
    let lacks_places = former.as_ref().is_none_or(|former| !former.out_of_sight(&start, false).is_empty());
    // New places could do without all the former ones, whose hosts may be unable to start.
    let may_outgrow = former.as_ref().is_some_and(|former| {
        !lacks_places
            && former.copies != IN_STORE
            && own.places.iter().any(|place| !place.is_among(&former.places))
            && gathered.sound_time(found.as_ref()) < floor
    });
    let (lacks_places, mut recalled) =
        (lacks_places || may_outgrow || has_failing_hosts, Recalled::default());
    drop(slow);
    if let Some(former) = former.as_mut().filter(|_| lacks_places && is_alone) {
        recalled = former.recall(&start, (gathered, gathered.sound_time(found.as_ref())), floor);
        recorder.write_down(own.clone(), Some(former))?;
        recorder.note_told(std::mem::take(&mut recalled.told));
        found = gathered.inherit();
    }
    config.gathered = found.map(|found| (found, lacks_places));
    config.known_places = own.after(former).places.iter().map(Place::without_template).collect();
    Ok((recalled, lock))
}

/// Likewise for a run on this machine alone, unless that has the last commit's checkpoint and the folders of all hosts that made it.
pub fn fetch_last_checkpoint(out: &Path, settings: &Settings, signals: &StopSignals) -> Result<(), Failure> {
    let slow = console::warn_if_disk_is_slow(out);
    let (name, id) = (saved_name(&settings.job), LauncherId::read(out));
    let launcher = id.map(|id| id.run);
    let Some(mut former) = read_list(&directory::of_launcher(out).join(&name), launcher)? else {
        return Ok(());
    };
    let number = StartNumber { launcher: launcher.unwrap_or_default(), number: u64::MAX };
    let asker = Asker { fleet: Fleet::local(1)?, name, number, copy_of: id.and_then(|id| id.copy_of) };
    let start =
        Start { out, settings, listed: &Places::new(), has_failing_hosts: false, asker: &asker, signals };
    let floor = last_recorded(&directory::of_launcher(out), &saved_name(&settings.job))?;
    let mut gathered = Gathered::new(out, &settings.job);
    let found = gathered.inherit();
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

fn read_list(records: &Path, launcher: Option<RunId>) -> Result<Option<MachineList>, Failure> {
    MachineList::read(records, launcher, console::warn).while_("looking for the run's machines")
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
}

impl MachineList {
    /// The places that this start does not see. The hosts' folders on this disk count if it `has_last_checkpoint`,
    /// since only their records matter then.
    fn out_of_sight(&self, start: &Start, has_last_checkpoint: bool) -> Vec<&Place> {
        let folders = has_last_checkpoint.then(|| Folder::all(start.out).ok()).flatten().unwrap_or_default();
        let here = BTreeSet::from_iter(folders.iter().filter_map(|(_, folder)| Folder::last_machine(folder)));
        self.places.iter().filter(|it| !it.is_among(start.listed) && !here.contains(&it.machine)).collect()
    }

    /// A copy whose `original` is still where it was has not been moved. It goes its own way, and leaves that path to the original.
    /// Returns whether that is so.
    fn part_from_original(&mut self, out: &Path, original: Option<RunId>) -> bool {
        let mut paths = BTreeSet::from_iter(self.places.iter().map(|place| place.out.clone()));
        paths.retain(|path| LauncherId::read(path).map(|id| id.run) == original);
        let own = |it: &Place| Place {
            out: if paths.contains(&it.out) { out } else { &it.out }.into(),
            ..it.clone()
        };
        for places in [&mut self.places, &mut self.owed] {
            *places = places.iter().map(own).collect();
        }
        !paths.is_empty()
    }

    /// Whether so many of them could have all copies of a file.
    fn could_have_all_copies(&self, machines: usize) -> bool {
        machines >= self.copies
    }

    /// Adds the places that notes name, and says whether any is new. The run may have had a single one of those.
    fn follow(&mut self, moved_to: &Places) -> bool {
        let mut new = moved_to.clone();
        new.retain(|place| place.is_well_named() && !place.is_among(&self.places));
        if !new.is_empty() {
            self.copies = self.copies.min(machines_of(moved_to).len());
        }
        for places in [&mut self.places, &mut self.noted] {
            places.extend(new.iter().map(Place::without_template));
        }
        !new.is_empty()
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
            let dropped = machines_of(self.out_of_sight(start, here >= floor)).len();
            let mut recalled = self.ask(start, dropped, (gathered, here), floor).unwrap_or_default();
            recalled.moved_to.retain(|place| !place.is_among(start.listed));
            if !self.follow(&recalled.moved_to) {
                break recalled;
            }
        };
        let silent = Vec::from_iter(
            machines_of(self.noted.difference(&recalled.answered)).into_iter().take(MACHINES_SHOWN),
        );
        if !silent.is_empty() {
            let silent = silent.join(", ");
            console::warn(&format!(
                "the run went on on {silent}, which never answered, so a commit that only they know of is given up"
            ));
        }
        let mut dropped = self.out_of_sight(start, here >= floor);
        let may_have_only_copies = self.could_have_all_copies(machines_of(dropped.iter().copied()).len());
        dropped.retain(|&place| !recalled.answered.contains(place));
        let mut dropped = Vec::from_iter(machines_of(dropped));
        let unheard = dropped.iter().map(|&machine| machine.into()).collect();
        if here.max(recalled.whole) < floor && self.could_have_all_copies(dropped.len()) {
            let more = if dropped.len() > MACHINES_SHOWN { " and others" } else { "" };
            dropped.truncate(MACHINES_SHOWN);
            console::warn(&format!(
                "the commit at {floor} has files on {}{more}, which this run can't reach. If only they have one, that \
                 work is done again. To keep it, stop and go on with those machines; a --store lets a run go on anywhere",
                dropped.join(", ")
            ));
        }
        Recalled { may_have_only_copies, unheard, ..recalled }
    }

    /// Gathers their latest checkpoint, unless one as late is `here`, or only the places that are still listed have any.
    fn ask(
        &self,
        start: &Start,
        dropped: usize,
        (gathered, here): (&Gathered, Time),
        floor: Time,
    ) -> Option<Recalled> {
        let routes = start.asker.routes(&self.places, &self.places);
        if routes.is_empty() {
            return None;
        } else if start.listed.is_empty() {
            console::warn("logging in to the machines of the run's last commit, as its last launch did");
        }
        let mut logins = start.asker.log_in(&routes, ForwardingNote::to(start.listed, floor));
        let lacked = if here < floor && self.copies != IN_STORE { floor } else { Time::ZERO };
        let (mut collection, mut recalled) =
            self.await_offers((&mut logins, &routes), dropped, lacked, start.signals);
        // Machines that stay may have a single copy, which nobody has read. So whatever is left behind is fetched first,
        // as is whatever lies on a disk that could not take its note, since no host may start there.
        let stays = |route: HostId| {
            let Route { to, places } = &routes[route.index()];
            to.is_among(start.listed) && places.is_subset(&recalled.told) && !start.has_failing_hosts
        };
        let leaves_files = collection.has_files_on(|route| !stays(route));
        let at_hand = if leaves_files { here } else { here.max(collection.latest_on(stays)) };
        // Its files may be lost, and the next start may not reach these machines.
        if let Some(last) = collection.last_commit().filter(|last| last.time() > floor)
            && let Err(why) = start.record(last)
        {
            console::warn(&format!("the former machines' last commit was not recorded here ({why})"));
        }
        recalled.whole = collection.latest_on(|_| true);
        let began = Instant::now();
        loop {
            if let Err(why) =
                self.await_files(&mut logins, &mut collection, (gathered, at_hand), start.signals)
            {
                console::warn(&format!("the former machines' checkpoint was not copied here ({why})"));
                break;
            } else if at_hand >= lacked
                || collection.complete().is_some()
                || began.elapsed() > timeouts::LISTENING
                || !renew_offers(&mut logins, &mut collection, start.signals)
            {
                break;
            }
            recalled.whole = recalled.whole.max(collection.latest_on(|_| true));
        }
        Some(recalled)
    }

    /// A machine may be booting, so logins that fail are tried again until the offers make up the checkpoint that is `lacked`,
    /// and all that notes have named have answered.
    fn await_offers(
        &self,
        (logins, routes): (&mut Logins, &[Route]),
        dropped: usize,
        lacked: Time,
        signals: &StopSignals,
    ) -> (Collection, Recalled) {
        let (mut collection, mut recalled) = (Collection::default(), Recalled::default());
        let mut awaited = BTreeSet::from_iter((0..routes.len() as u32).map(HostId));
        let machines = machines_of(&self.places).len();
        let limit = |recalled: &Recalled| {
            let unheard = machines - recalled.stopped.len();
            if self.could_have_all_copies(unheard.min(dropped)) || !self.noted.is_subset(&recalled.answered) {
                timeouts::LISTENING
            } else {
                timeouts::START
            }
        };
        let (began, mut failed, mut next_try) = (Instant::now(), BTreeSet::new(), LOGIN_PAUSE);
        let mut is_lacking = lacked > Time::ZERO;
        while (!awaited.is_empty() || is_lacking && !failed.is_empty())
            && began.elapsed() < limit(&recalled)
            && signals.strongest().is_none()
        {
            if is_lacking && began.elapsed() >= next_try {
                next_try = began.elapsed() + LOGIN_PAUSE;
                failed.iter().for_each(|&route| logins.add(route));
                awaited.append(&mut failed);
            }
            let Some((route, answer)) = logins.poll().filter(|(route, _)| awaited.remove(route)) else {
                continue;
            };
            if let Ok(Transfer::Offer(offer)) = answer {
                let Route { to, places } = &routes[route.index()];
                recalled.answered.extend(places.iter().cloned());
                recalled.told.extend(places.iter().filter(|_| offer.has_note).cloned());
                recalled.stopped.extend((offer.recorded > Time::ZERO).then(|| to.machine.clone()));
                recalled.floor = recalled.floor.max(offer.recorded);
                recalled.moved_to.extend(offer.moved_to.iter().cloned());
                collection.note_offer(route, offer);
            } else {
                failed.insert(route);
            }
            if awaited.is_empty() {
                is_lacking =
                    collection.latest_on(|_| true) < lacked || !self.noted.is_subset(&recalled.answered);
            }
        }
        (collection, recalled)
    }

    fn await_files(
        &self,
        logins: &mut Logins,
        collection: &mut Collection,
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
                    intake.take(host, transfer, collection)?;
                    heard = Instant::now();
                }
                Some((host, Err(_))) => collection.note_lost(|other| other == host),
                None => {}
            }
        }
    }
}

/// Hosts that were left running prune what they have offered. Returns whether any has committed since.
fn renew_offers(logins: &mut Logins, collection: &mut Collection, signals: &StopSignals) -> bool {
    let last = |collection: &Collection| collection.last_commit().map(Commit::time);
    let (before, mut awaited, began) = (last(collection), collection.offerers(), Instant::now());
    *collection = Collection::default();
    awaited.iter().for_each(|&route| logins.send(route, encode(&Transfer::Want(Vec::new()))));
    while !awaited.is_empty() && began.elapsed() < timeouts::START && signals.strongest().is_none() {
        match logins.poll() {
            Some((route, Ok(Transfer::Offer(offer)))) => {
                awaited.remove(&route);
                collection.note_offer(route, offer);
            }
            Some((route, Err(_))) => _ = awaited.remove(&route),
            _ => {}
        }
    }
    last(collection) > before
}

/// What the former machines have said.
#[derive(Default)]
pub(super) struct Recalled {
    /// Whether the places that this launch leaves out may have every copy of a file.
    pub may_have_only_copies: bool,
    /// The machines with a place that is out of sight, and has not answered.
    pub unheard: BTreeSet<String>,
    /// The last commit that any has recorded.
    pub floor: Time,
    /// The latest checkpoint of which they have every file.
    whole: Time,
    answered: Places,
    /// Those of them that have synced a note of this move.
    told: Places,
    /// The places that their earlier [notes](ForwardingNote) name.
    moved_to: Places,
    /// The machines on which no host of the run is left.
    pub stopped: BTreeSet<String>,
}
