//! A view change: the leader asks every host what its disk holds, and plans an epoch for those that answer.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use warpsim_catalog::{EpochId, Inventory};
use warpsim_model::Time;

use crate::authority::Session;
use crate::context::Context;
use crate::followers::Followers;
use crate::message::{Activity, Report};
use crate::plan::History;
use crate::sickness::eviction::Evictions;
use crate::{Action, HostId, Member, Origin, Plan, Token, timeouts};

#[derive(Default)]
pub(crate) struct ViewChange {
    pub epoch: EpochId,
    began: Duration,
    /// Whether it is made to move work, and not because of a failure.
    is_move: bool,
    /// What the shared store holds, once that is known.
    pub store: Option<Inventory>,
    /// The last commit for which the store has been listed again.
    sought: Time,
    has_complained: bool,
    has_doubted: bool,
    /// The hosts that have followed at any time since it began. One that leaves and returns is not waited for afresh.
    seen: BTreeMap<HostId, Seen>,
    advanced_at: Duration,
    /// The hosts whose listings are waited for if they are needed. Each has longer, the longer its last one took.
    pub unlisted: Vec<HostId>,
}

struct Seen {
    first: Duration,
    /// For how long in all it has followed without having listed its disk, or since more of its report last came.
    unlisted_for: Duration,
    /// The most bytes of its report that have come. One that keeps beginning again gains no time by that.
    received: usize,
}

type Reports<'a> = BTreeMap<HostId, &'a Report>;

impl ViewChange {
    pub fn new(is_move: bool, Context { now, config, out, .. }: &mut Context) -> Self {
        let epoch = EpochId(out.unique());
        if config.shared_store {
            out.act(Action::ListStore(epoch, None));
        }
        let store = (!config.shared_store).then(Inventory::default);
        Self { epoch, began: *now, is_move, store, advanced_at: *now, ..Self::default() }
    }

    /// Returns a plan once no more hosts are worth waiting for, or why the run must end.
    pub fn advance(
        &mut self,
        followers: &Followers,
        evictions: &Evictions,
        authority: &Session,
        cx: &mut Context,
    ) -> Result<Option<Plan>, String> {
        let Context { now, config, .. } = *cx;
        let (mut reports, mut awaited) = (Reports::new(), Vec::new());
        let bytes = followers.values().map(|follower| follower.report.receipt().bytes).sum();
        let limit =
            timeouts::INVENTORY + timeouts::for_crowding(cx.me.crowding.own()) + timeouts::to_receive(bytes);
        self.unlisted.clear();
        let elapsed = now - std::mem::replace(&mut self.advanced_at, now);
        for (&host, follower) in followers {
            let seen = self.seen.entry(host).or_insert(Seen {
                first: follower.arrived,
                unlisted_for: Duration::ZERO,
                received: 0,
            });
            match (&follower.status.activity, follower.report.value()) {
                _ if evictions.is_quarantined(host) => {}
                (Activity::Listed(epoch, ..), Some(report)) if *epoch == self.epoch => {
                    _ = reports.insert(host, report)
                }
                (activity, _) => {
                    // A long report takes a round trip for each part, and would begin again in the next view change.
                    let received = follower.report.receipt().bytes;
                    if matches!(activity, Activity::Listed(epoch, ..) if *epoch == self.epoch)
                        && received > seen.received
                    {
                        (seen.unlisted_for, seen.received) = (Duration::ZERO, received);
                    }
                    // It sends heartbeats, but its disk may hang for ever.
                    let overdue = if host == config.me { Duration::ZERO } else { seen.unlisted_for };
                    let overdue = overdue.saturating_sub(limit);
                    let grace = follower
                        .status
                        .listing_time
                        .saturating_mul(2)
                        .saturating_add(cx.me.suspicion(config));
                    awaited.extend(overdue.is_zero().then_some(host));
                    self.unlisted.extend((overdue <= grace).then_some(host));
                    seen.unlisted_for += elapsed;
                }
            }
        }
        let is_due = awaited.iter().all(|&host| evictions.contains(host) && !evictions.is_leaving(host))
            && self.store.is_some();
        if !is_due || !self.has_waited_enough(followers, &reports, cx)? {
            return Ok(None);
        }
        let plan = self.plan(followers, &reports, evictions, authority, cx);
        // Other hosts may have committed since the store was listed, as when this one was cut off.
        if let Some(lost) = plan.lost().filter(|&lost| config.shared_store && lost > self.sought) {
            (self.sought, self.store) = (lost, None);
            cx.out.act(Action::ListStore(self.epoch, None));
            return Ok(None);
        }
        // Evicted and slow hosts are waited for only if they are needed, and an absent one may be about to return.
        let is_short = plan.lost().is_some() || !config.can_commit(reports.keys().copied());
        let may_return = followers.len() < config.size
            && now - self.began < timeouts::suspicion(config.size) * 2
            || self.awaits_former_hosts(followers, cx);
        // Slow ones are also waited for if they are too many to evict.
        let slow = self.unlisted.iter().filter(|&&host| !evictions.contains(host)).count();
        let are_many = slow > 0 && !evictions.has_room_for(slow, followers.len());
        let should_wait =
            are_many || is_short && !self.unlisted.is_empty() || plan.lost().is_some() && may_return;
        Ok((!should_wait).then_some(plan))
    }

    /// Whether hosts whose lines were removed may still bring their files. A leader that has been in no epoch can't tell
    /// which of them run.
    fn awaits_former_hosts(&self, followers: &Followers, cx: &Context) -> bool {
        let Context { now, me, config, .. } = *cx;
        me.plan.is_none()
            && config.locations.keys().any(|host| !config.is_voter(*host) && !followers.contains_key(host))
            && (now - self.began).max(self.earlier_waits(followers, cx)) < timeouts::START
    }

    /// A run that is past `--until` stops at its last commit. But if only the store or the site's etcd knows of a commit
    /// that late, it may be another run's of the same name, and its figures are not the ones that were asked for.
    /// Returns whether it may go on. A few hosts must wait for more, which may know of the commit.
    pub fn check_until(
        &mut self,
        followers: &Followers,
        authority: &Session,
        cx: &mut Context,
    ) -> Result<bool, String> {
        let config = cx.config;
        let known = followers.values().map(|follower| follower.status.floor).max();
        let Some(until) = config.until.filter(|&until| known <= Some(until)) else { return Ok(true) };
        let in_etcd = authority.own.last_commit().map(|commit| commit.time());
        let in_store = self.store.as_ref().map(|store| store.recorded);
        let are_enough =
            config.are_most(followers.keys().copied()) && config.can_commit(followers.keys().copied());
        match [(in_etcd, "the site's etcd"), (in_store, "--store")].into_iter().max() {
            Some((Some(time), place)) if time > until && !are_enough => {
                if !std::mem::replace(&mut self.has_doubted, true) {
                    cx.out.notice(format!(
                        "waiting for more hosts, to learn whether the commit at {time} in {place} is this run's"
                    ));
                }
                Ok(false)
            }
            Some((Some(time), place)) if time > until => Err(format!(
                "{place} has a commit at {time} under this run's name, which is past --until, and --out knows nothing \
                 of it: give --run-name to make this another run, or a later --until to go on with that one"
            )),
            _ => Ok(true),
        }
    }

    /// Any group of hosts may work, so these waits only save effort: the authority decides who may commit.
    fn has_waited_enough(
        &mut self,
        followers: &Followers,
        reports: &Reports,
        cx: &mut Context,
    ) -> Result<bool, String> {
        let (now, present, all) =
            (cx.now, cx.config.votes(followers.keys().copied()), cx.config.host_count());
        let last_arrival = self.seen.values().map(|seen| seen.first).max().unwrap_or(now);
        let earlier = self.earlier_waits(followers, cx);
        let quiet = (now - last_arrival).max(earlier);
        let took_part = |Report { inventory, .. }: &Report| {
            inventory.has_joined || !inventory.files.is_empty() || inventory.recorded > Time::ZERO
        };
        let (waited, wait) = match (history(reports), present * 2 > all) {
            _ if present == all && followers.len() >= cx.config.size => return Ok(true),
            (Some(last), true) if followers.len() + 1 >= last.members => return Ok(true),
            (Some(_), true) => (quiet, timeouts::ANSWER.min(timeouts::heartbeat(cx.config.size) * 2)),
            (None, true) => (quiet, timeouts::START),
            (Some(_), false) => (quiet.min(earlier.max(now - self.began)), timeouts::MINORITY),
            (None, false)
                if reports.values().any(|report| took_part(report))
                    || cx.config.can_commit(reports.keys().copied()) =>
            {
                (quiet, timeouts::RESTARTED_MINORITY)
            }
            // Giving up is final, so a new leader first lets the others find it.
            (None, false) if quiet < timeouts::GIVE_UP || now - self.began < timeouts::START => {
                (quiet, Duration::MAX)
            }
            (None, false) => {
                return Err(format!(
                    "only {present} of the {all} hosts could be reached in {} s; if the others have finished, \
                     the result is with them, and if not, see that they run and that their ports are open",
                    timeouts::GIVE_UP.as_secs()
                ));
            }
        };
        if (timeouts::START..wait).contains(&waited) && !std::mem::replace(&mut self.has_complained, true) {
            cx.out.notice(format!("waiting for more hosts: {present} of {all} are here"));
        }
        Ok(waited >= wait)
    }

    /// A share of the time for which most hosts have been without an epoch. It counts as time waited, since each new
    /// leader begins to wait afresh, and a host that keeps restarting may take the lead each time.
    fn earlier_waits(&self, followers: &Followers, &Context { now, config, .. }: &Context) -> Duration {
        if now - self.began < timeouts::heartbeat(config.size) * 2 {
            return Duration::ZERO;
        }
        let mut waits = Vec::from_iter(followers.values().map(|it| Reverse(it.status.without_epoch)));
        waits.sort_unstable();
        let median = waits.get(config.host_count() / 2).or(waits.get(waits.len().saturating_sub(1) / 2));
        median.map_or(Duration::ZERO, |wait| wait.0 / timeouts::NEW_LEADERS_FACTOR)
    }

    fn plan(
        &self,
        followers: &Followers,
        reports: &Reports,
        evictions: &Evictions,
        authority: &Session,
        &Context { now, me, config, .. }: &Context,
    ) -> Plan {
        let disks = reports.iter().map(|(&host, report)| (Some(host), &report.inventory));
        let inventories = Vec::from_iter(disks.chain(self.store.iter().map(|store| (None, store))));
        let commits = inventories.iter().flat_map(|(_, inventory)| &inventory.commits);
        let latest = commits.max_by_key(|commit| commit.checkpoint).cloned();
        let in_etcd = authority.own.last_commit().map(|commit| (commit.time(), commit.totals));
        let latest_totals = latest
            .iter()
            .map(|commit| (commit.time(), commit.totals))
            .chain(in_etcd)
            .max_by_key(|&(time, _)| time);
        let recorded =
            inventories.iter().map(|(_, inventory)| inventory.recorded).fold(authority.floor, Time::max);

        let is_fit = |host: &HostId| !evictions.contains(*host);
        let needs_all = !config.can_commit(reports.keys().copied().filter(is_fit));
        // Hosts that keep restarting might end every epoch before its commit. So once many have ended, any that has
        // only just come waits to be admitted. A long plan takes long to send, so the longer this leader has tried in
        // vain, the longer that is. One that has only just begun to lead can't tell who is steady.
        let is_steady = |host: &HostId, span| is_fit(host) && now - followers[host].arrived >= span;
        let in_vain = now - me.recorded_at.max(followers[&config.me].arrived);
        let steady_for =
            [me.suspicion(config).max(in_vain / 2), me.suspicion(config)].into_iter().find(|&span| {
                me.is_most_stretched()
                    && is_steady(&config.me, span)
                    && config.can_commit(reports.keys().copied().filter(|host| is_steady(host, span)))
            });
        let takes_part =
            |host: &HostId| steady_for.map_or(needs_all || is_fit(host), |span| is_steady(host, span));
        let members = reports
            .iter()
            .filter(|(host, _)| takes_part(host) && !evictions.is_leaving(**host))
            .map(|(&host, report)| Member {
                host,
                incarnation: followers[&host].incarnation,
                location: config.locations[&host],
                is_listed: config.is_voter(host),
                workers: if is_fit(&host) { report.workers.max(1) } else { 0 },
                stolen: report.stolen,
                replicas: Vec::new(),
                is_needed: true,
            });
        let last = history(reports);
        let is_move = self.is_move || last.is_some_and(|last| !is_fit(&last.leader));
        let mut plan = Plan {
            epoch: self.epoch,
            leader: config.me,
            roster: config.roster.version,
            members: members.collect(),
            guests: reports
                .keys()
                .filter_map(|&host| Some((host, config.guests.get(&host)?.clone())))
                .collect(),
            origin: Origin::latest_whole(&inventories),
            token: Token::default(),
            floor: latest_totals.map_or(recorded, |(time, _)| time.max(recorded)),
            recoveries: last.map_or(latest_totals.is_some().into(), |last| {
                last.recoveries.saturating_add((!is_move).into())
            }),
            moves: last.map_or(0, |last| last.moves.saturating_add(is_move.into())),
            latest,
            latest_totals,
            conservative_until: None,
            evicted: evictions.evicted(),
            sharing: Default::default(),
        };
        if let Some(store) = self.store.as_ref().filter(|_| config.shared_store) {
            let earlier = reports.values().filter_map(|report| report.token.as_ref());
            let origin = plan.origin.as_ref().map(|origin| origin.commit.checkpoint);
            plan.token = Token::renewed(plan.epoch, origin, plan.stop(config.until), earlier, store);
        }
        for (_, holders) in plan.origin.iter_mut().flat_map(|origin| &mut origin.files) {
            holders.sort_by_key(|holder| !is_fit(holder));
        }
        plan
    }
}

fn history(reports: &Reports) -> Option<History> {
    let histories = reports.values().filter_map(|report| report.history);
    histories.max_by_key(|history| u64::from(history.recoveries) + u64::from(history.moves))
}
