//! Founding a run's etcd, at its start and whenever the last one has lost its quorum, as in a power cut.
//!
//! Raft trusts its disks, and a run must not, so a member that has stopped never starts again. A new etcd takes
//! over from the hosts' own records. An old disk looks like a good one, so hosts that were started by hand must all be
//! [`Founders`]: any one may be the last to know of a commit. A launcher has a record of its own, so its hosts need
//! only be enough to know of the last commit if that record is old, and two machines' disks are lost as well.
//!
//! The leader proposes the new etcd. Each host agrees by syncing its name, which also ends that host's member of
//! the old one. Once the founders have agreed, their latest record is the new etcd's floor, and its members start.

use warpsim_model::Time;

use super::former_hosts;
use super::membership::first_members;
use super::witnesses::Witnesses;
use crate::context::Context;
use crate::followers::{Followers, latest_floor};
use crate::message::Status;
use crate::{Config, EtcdCluster, EtcdMode, Founders, HostId, Plan, RunState};

/// How many disks may come back old or empty without taking a commit back, if the launcher's record is old too.
const LOST_DISKS: usize = 2;

impl Founders {
    fn succeeding(last: Option<&EtcdCluster>, followers: &Followers, config: &Config) -> Self {
        let all = config.host_count();
        // Nothing outlives the disk of a run on one machine, so only its hosts' folders can be lost one by one.
        let lost = if config.most_hosts_on(1) == all { LOST_DISKS } else { config.most_hosts_on(LOST_DISKS) };
        let is_same_hosts_file = former_hosts::generation_after(last, followers).is_none();
        let (count, last_voters) = match last {
            // The launcher is known to lack the record, so its hosts are no better off than those started by hand.
            _ if former_hosts::open(last, followers)
                .iter()
                .any(|it| it.had_other_launcher && !it.is_covered) =>
            {
                (all, &[][..])
            }
            // Any two such groups share three machines, so one of them would remember an earlier etcd.
            None if latest_floor(followers) <= config.launcher_floor.unwrap_or_default() => {
                ((all + lost) / 2 + 1, &[][..])
            }
            // A group of this size shares three machines with any majority, so one of them has the last commit.
            Some(last) if last.is_founded() && is_same_hosts_file => {
                (all.div_ceil(2) + lost, &last.voters[..])
            }
            // Records that were made under another hosts file may be on any host. And an etcd that was only
            // proposed, as far as these hosts know, may be running among the others.
            _ => (all, &[][..]),
        };
        let count = if config.launcher_floor.is_some() { count.min(all) } else { all };
        Self { count, last_voters: last_voters.iter().map(|voter| voter.host).collect() }
    }

    /// Checks that enough followers have listed their disks and pass the test. The error says what is missing.
    fn check(
        &self,
        followers: &Followers,
        config: &Config,
        test: impl Fn(&Status) -> bool,
    ) -> Result<(), String> {
        let counts = |status: &Status| status.floor.is_some() && test(status);
        let present = followers.values().filter(|follower| counts(&follower.status)).count();
        let is_present = |host: &&HostId| followers.get(host).is_some_and(|it| counts(&it.status));
        let why = match (self.last_voters.iter().filter(is_present).count(), self.last_voters.len()) {
            (0, voters @ 1..) => format!("none of its {voters} members is in reach"),
            (some, voters) if some * 2 < voters => {
                format!("only {some} of its {voters} members are in reach")
            }
            _ if present < self.count => format!(
                "it is not running, and starting it takes the disks of {} hosts, of which {present} answer",
                self.count
            ),
            _ => return Ok(()),
        };
        let absent = config.hosts().find(|host| !is_present(&host)).unwrap_or(config.me);
        Err(format!(
            "{why}; if one such as {absent} is gone for good, remove its line from the hosts file, and start the run \
             again"
        ))
    }
}

/// Takes a step towards a new etcd, unless the run has one that works. It fails with what etcd is waiting for.
pub(crate) fn advance(
    etcd: &mut Option<EtcdCluster>,
    is_stuck: bool,
    followers: &Followers,
    witnesses: &mut Witnesses,
    cx: &mut Context,
) -> Result<(), String> {
    let Some(last) = etcd.as_mut() else { return propose(etcd, followers, witnesses, cx) };
    let is_lost = is_stuck || !last.has_quorum(followers);
    if last.is_founded() {
        if !is_lost && !former_hosts::have_replaced(last, followers) {
            *witnesses = Witnesses::default();
            return Ok(());
        }
        return propose(etcd, followers, witnesses, cx);
    }
    let are_all_needed = last.founders.count == cx.config.host_count();
    let heard = if are_all_needed { witnesses.hear(followers, cx.config) } else { followers };
    // Any leader may finish what another has proposed. The members are the same, and each starts only once.
    let id_on_disk =
        |status: &Status| status.etcd.remembered.as_ref().map(|known| (known.generation, known.id));
    let has_agreed = |status: &Status| id_on_disk(status) == Some((last.generation, last.id));
    let agreement = last.founders.check(heard, cx.config, has_agreed).and_then(|()| {
        former_hosts::check((Some(last), Time::ZERO), heard, cx.config, |_, status| has_agreed(status))
    });
    if agreement.is_ok() && !is_lost {
        (last.version, last.floor) = (1, last.floor.max(latest_floor(heard)));
        last.predecessors = former_hosts::predecessors(heard);
        tracing::info!(etcd = ?last, "founding etcd");
        return Ok(());
    }
    let mut remembered = heard.values().filter_map(|follower| id_on_disk(&follower.status));
    let has_rival = remembered.any(|(generation, id)| generation == last.generation && id != last.id)
        || former_hosts::generation_after(Some(last), heard).is_some();
    if is_lost || has_rival { propose(etcd, followers, witnesses, cx) } else { agreement }
}

fn propose(
    etcd: &mut Option<EtcdCluster>,
    followers: &Followers,
    witnesses: &mut Witnesses,
    cx: &mut Context,
) -> Result<(), String> {
    let founders = Founders::succeeding(etcd.as_ref(), followers, cx.config);
    // A proposal ends the last etcd, and its successor needs every host. So it is made for hosts that have left, perhaps
    // for good, only if neither costs anything.
    let heard = witnesses.hear(followers, cx.config);
    let may_recover = etcd.as_ref().is_some_and(|last| last.is_founded() && last.has_quorum(heard));
    let heard = if founders.count == cx.config.host_count() && !may_recover { heard } else { followers };
    founders.check(heard, cx.config, |_| true)?;
    former_hosts::check((etcd.as_ref(), Time::ZERO), heard, cx.config, |_, _| true)?;
    let voters =
        first_members(followers, cx.config).ok_or("its members keep stopping; their hosts say why")?;
    let (former, last) =
        (former_hosts::generation_after(etcd.as_ref(), heard), etcd.take().unwrap_or_default());
    let (id, generation, floor) =
        (cx.out.unique(), former.unwrap_or(last.generation) + 1, last.floor.max(latest_floor(heard)));
    *etcd =
        Some(EtcdCluster { id, generation, version: 0, founders, floor, voters, ..EtcdCluster::default() });
    Err("it is starting".into())
}

/// Takes a step towards making the site's etcd, or a lone host's disk, the run's latest etcd. `state` is what it
/// holds. The hosts agree to it in the same two steps, but only the former hosts are needed as founders.
pub(crate) fn take_over(
    etcd: &mut Option<EtcdCluster>,
    state: &RunState,
    plan: &Plan,
    followers: &Followers,
    config: &Config,
) -> Result<(), String> {
    let open = former_hosts::open(etcd.as_ref(), followers);
    let former = former_hosts::generation_after(etcd.as_ref(), followers);
    // A lone host that takes over from nobody has nothing to record.
    if etcd.is_none() && open.is_empty() && config.etcd == EtcdMode::None {
        return Ok(());
    }
    // Only the members' records are in the plan's floor.
    let is_member = |host, _: &Status| plan.member(host).is_some();
    let committed = state.commit.as_ref().map(|commit| commit.checkpoint);
    let time = committed.map_or(Time::ZERO, |commit| commit.time);
    // An earlier epoch's commit may be from before a former etcd, though it is above that one's floor.
    let own = committed.filter(|commit| commit.epoch == plan.epoch).map(|commit| commit.time);
    former_hosts::check((etcd.as_ref(), own.unwrap_or_default()), followers, config, is_member)?;
    let is_due = etcd.as_ref().is_none_or(|last| last.is_founded() && !open.is_empty()) || former.is_some();
    let etcd = etcd.get_or_insert_default();
    if is_due {
        (etcd.generation, etcd.version) = (former.unwrap_or(etcd.generation) + 1, 0);
    }
    if !etcd.is_founded() {
        let read = followers.values().map(|follower| follower.status.etcd.floor).fold(plan.floor, Time::max);
        let floors = open.iter().map(|former| former.last.floor.max(read).max(time));
        etcd.floor = floors.fold(etcd.floor, Time::max);
        let has_agreed = |host, status: &Status| {
            let known = status.etcd.remembered.as_ref();
            is_member(host, status) && known.is_some_and(|known| known.generation == etcd.generation)
        };
        former_hosts::check((Some(etcd), own.unwrap_or_default()), followers, config, has_agreed)
            .map_err(|_| "the former machines have yet to record that the hosts file has changed")?;
        (etcd.version, etcd.predecessors) = (1, former_hosts::predecessors(followers));
    }
    if config.etcd == EtcdMode::Site && etcd.epoch < state.number {
        (etcd.version, etcd.epoch) = (etcd.version + 1, state.number);
    }
    // What a new folder finds in the site's etcd may be another run's. It is this one's floor once it has committed there.
    if own.is_some() && etcd.floor < plan.floor {
        (etcd.version, etcd.floor) = (etcd.version + 1, plan.floor);
    }
    Ok(())
}
