//! The leader's dealings with the run's authority, whichever that is.

use std::collections::BTreeSet;
use std::time::Duration;

use warpsim_catalog::RunId;
use warpsim_model::Time;

use super::etcd::Etcd;
use super::hosts::{Disks, Launcher};
use super::store::{Store, StoreAlone};
use super::witnesses::Witnesses;
use super::{Authority, Heard, Holdup, hosts, take_over};
use crate::context::Context;
use crate::epoch::{Epoch, Lessor, Standing};
use crate::followers::Followers;
use crate::host_names::name_some;
use crate::message::{Latest, Status};
use crate::past::AuthorityKind;
use crate::{HostId, timeouts};

pub(crate) struct Session {
    pub own: Box<dyn Authority + Send>,
    /// A run that has a store needs its leases, even if its authority is an etcd.
    pub store: Store,
    /// The id that the run gets if only its hosts keep one, and no disk has it.
    new_run: RunId,
    witnesses: Witnesses,
    /// The latest commit that an epoch has turned out to lack.
    pub floor: Time,
    /// What the authority is waiting for, in words for the user.
    holdup: Option<String>,
    /// The time from which its last epoch began, and since when it has known that.
    found: (Time, Duration),
    /// Since when its hosts have been enough to read the authority, and have yet to.
    reading_since: Option<Duration>,
}

/// What has come of consulting the authority.
#[derive(PartialEq)]
pub(crate) enum Step {
    Nothing,
    Committed,
    /// Other hosts have committed this time, in this place, so the epoch must begin again.
    Overtaken(Time, &'static str),
}

impl Session {
    pub fn new(cx: &mut Context) -> Self {
        let name = Some(cx.out.unique());
        let (own, name): (Box<dyn Authority + Send>, _) = match cx.config.authority {
            AuthorityKind::Etcd => (Box::new(Etcd::default()), None),
            AuthorityKind::Store => (Box::new(StoreAlone), name),
            AuthorityKind::Launcher(run) => (Box::new(Launcher(run)), name),
            AuthorityKind::Hosts(_) => (Box::new(Disks { must_be_read: true }), name),
            AuthorityKind::Disk => (Box::new(Disks { must_be_read: false }), name),
        };
        Self {
            own,
            store: Store::new(name),
            new_run: RunId(cx.out.unique()),
            witnesses: Witnesses::default(),
            floor: Time::ZERO,
            found: Default::default(),
            holdup: None,
            reading_since: None,
        }
    }

    pub fn note_status(&mut self, now: Duration, host: HostId, status: &Status) {
        self.witnesses.note(now, host, status);
    }

    /// What commits are waiting for, if it is the authority.
    pub fn holdup(&self) -> Option<String> {
        self.own.failure().map(|(why, _)| format!("etcd answers ({why})")).or(self.holdup.clone())
    }

    /// Takes the epoch as far towards its next line as the authority allows.
    pub fn consult(&mut self, epoch: &mut Epoch, followers: &Followers, cx: &mut Context) -> Step {
        let outcome = self.commit(epoch, followers, cx);
        self.holdup = if let Err(Holdup::Until(what)) = &outcome { Some(what.clone()) } else { None };
        let step = outcome.unwrap_or(Step::Nothing);
        epoch.lacks_lease = (!self.own.grants_lease(epoch, cx)).then_some(Lessor::Etcd);
        if self.awaits_other_launchers(epoch, cx) {
            epoch.lacks_lease.get_or_insert(if cx.config.shared_store {
                Lessor::Store
            } else {
                Lessor::Etcd
            });
        }
        self.renew_store_lease(epoch, cx)
            .map_or_else(|later| Step::Overtaken(later, " in --store"), |()| step)
    }

    /// Hosts commit without waiting for their launcher, which may show a line a lease after it was sent. So a start that finds
    /// another's commit in a store or an etcd waits that long before it names that time.
    fn awaits_other_launchers(&mut self, epoch: &Epoch, cx: &Context) -> bool {
        if self.found.0 != epoch.floor {
            self.found = (epoch.floor, cx.now);
        }
        (self.store.has_other_marks || cx.config.authority == AuthorityKind::Etcd)
            && epoch.committed.is_none()
            && cx.me.last_commit.map_or(Time::ZERO, |last| last.time) < epoch.floor
            && cx.now < self.found.1 + timeouts::LEASE
    }

    fn commit(&mut self, epoch: &mut Epoch, followers: &Followers, cx: &mut Context) -> Result<Step, Holdup> {
        // A minority that can't commit anyway must not shut out the hosts that can.
        if !epoch.may_print() {
            self.reading_since = None;
            return Err(Holdup::Pending);
        }
        let knowledge = &cx.me.voter.knowledge;
        let is_first_reading = knowledge.caught_up.is_empty() || knowledge.synced.is_none();
        let latest = match epoch.standing {
            Standing::MayCommit(known) => self.own.confirm(known, epoch, cx)?,
            _ if is_first_reading => self.read(epoch, true, followers, cx)?,
            // From then on, hosts outside the epoch count only if they must. Their records may be of work that it would have to redo.
            _ => self.read(epoch, false, followers, cx).or_else(|_| self.read(epoch, true, followers, cx))?,
        };
        self.reading_since = None;
        if epoch.is_behind(latest.time) {
            self.floor = self.floor.max(latest.time);
            return Ok(Step::Overtaken(latest.time, ""));
        }
        epoch.floor = epoch.floor.max(latest.time);
        if !matches!(epoch.standing, Standing::MayCommit(known) if known.run == latest.run) {
            let heard = self.witnesses.heard(&epoch.attendance, true, followers, cx);
            let latest = Latest {
                time: epoch.floor,
                generation: heard.memory.generation_of(latest.run),
                in_store: cx.config.shared_store.then_some(self.store.run),
                ..latest
            };
            epoch.standing = Standing::MayResume(latest);
            self.check_synced(epoch, latest.run, &heard, cx)?;
            epoch.standing = Standing::MayCommit(latest);
        }
        // The store is asked alongside etcd, so that the line need not wait for one after the other.
        if let Some(next) =
            epoch.next_commit(cx.config).filter(|_| cx.config.shared_store && self.own.is_ready(epoch, cx))
        {
            self.store.ask(epoch.plan.epoch, next.time(), true, cx);
        }
        let Some(commit) = self.own.take(epoch, cx) else { return Ok(Step::Nothing) };
        epoch.note_committed(commit, cx.config);
        Ok(Step::Committed)
    }

    /// Reads the run's authority, and any other that a disk remembers.
    fn read(
        &mut self,
        epoch: &mut Epoch,
        outsiders: bool,
        followers: &Followers,
        cx: &mut Context,
    ) -> Result<Latest, Holdup> {
        let began = *self.reading_since.get_or_insert(cx.now);
        let in_store = &self.store.found;
        let heard = self.witnesses.heard(&epoch.attendance, outsiders, followers, cx);
        heard.unless_taken_over(hosts::check(&heard, self.own.disks_to_read(cx.config), cx.config), cx)?;
        let on_disks = || heard.memory.run_under(cx.config.authority).unwrap_or(self.new_run);
        let otherwise = if cx.config.shared_store { self.store.run } else { on_disks() };
        let latest = self.own.read(otherwise, epoch, &heard, cx)?;
        // Once all members have begun, none of them can have worked elsewhere since it listed its disk.
        epoch.processes.as_ref().ok_or(Holdup::Pending)?;
        let found = in_store.keys().copied().chain([latest.run]).collect();
        heard.unless_taken_over(take_over::check(&heard.memory, &heard, &found, cx.config), cx)?;
        let unheard = heard.unheard_at_start(self.own.listeners(&heard, cx.config), cx.config);
        // A host outside the epoch may be the one that knows better.
        if !outsiders && !unheard.is_empty() {
            return Err(Holdup::Pending);
        }
        heard.check_listened(&unheard, began, cx)?;
        if !unheard.is_empty() && epoch.standing.latest().is_none() {
            let names = name_some(&unheard);
            cx.out.notice(format!(
                "{names} never answered, so a commit that no other host knows of is given up"
            ));
        }
        let former = heard.memory.ids_in_stores().iter().filter_map(|id| in_store.get(id).copied()).max();
        self.store.under_former_names = self.store.under_former_names.max(former.unwrap_or_default());
        Ok(Latest { time: latest.time.max(heard.floor).max(self.store.under_former_names), ..latest })
    }

    /// Checks that the run's id is on the members' disks, and on enough of any former hosts file's.
    fn check_synced(&self, epoch: &Epoch, run: RunId, heard: &Heard, cx: &Context) -> Result<(), Holdup> {
        let (synced, mut found) =
            (heard.that_have_synced(run), BTreeSet::from_iter(self.store.found.keys().copied()));
        // Only hosts can be told. Any other authority has been read, and that is all that can be done about it.
        let others = heard.memory.runs().iter().filter(|it| !matches!(it.authority, AuthorityKind::Hosts(_)));
        found.extend(others.map(|it| it.id));
        let are_enough = synced.hosts.len() == heard.hosts.len()
            || epoch
                .attendance
                .hosts()
                .all(|host| !cx.config.is_voter(host) || synced.hosts.contains_key(&host))
                && synced
                    .unless_taken_over(take_over::check(&heard.memory, &synced, &found, cx.config), cx)
                    .is_ok();
        are_enough.then_some(()).ok_or(Holdup::Until("the hosts' disks have synced the run's id".into()))
    }

    /// Gets the store's lease for the epoch's next line. It fails with a later time that others have announced.
    fn renew_store_lease(&mut self, epoch: &mut Epoch, cx: &mut Context) -> Result<(), Time> {
        if !cx.config.shared_store {
            return Ok(());
        }
        let (id, is_commit) = (epoch.plan.epoch, epoch.committed.is_some());
        let time = epoch.committed.as_ref().map_or(epoch.plan.floor, |commit| commit.time());
        let is_lacking = !self.store.allows(id, time, is_commit, cx)?;
        let needs_next = is_lacking || epoch.lacks_lease.is_some() && self.store.is_running_out(cx);
        epoch.lacks_lease = epoch.lacks_lease.or(is_lacking.then_some(Lessor::Store));
        if needs_next && epoch.standing.latest().is_some() && !epoch.have_all_printed() {
            self.store.ask(id, time, is_commit, cx);
        }
        Ok(())
    }
}
