//! Meeting a failure: finding the hosts that are to blame, and leaving them out.

use std::collections::BTreeSet;
use std::mem::discriminant;

use super::{Leader, Phase};
use crate::context::Context;
use crate::epoch::Epoch;
use crate::followers::Followers;
use crate::sickness::eviction::Offender;
use crate::sickness::suspects::Suspects;
use crate::{Config, Ending, Failure, HostId, timeouts};

/// After this many epochs in a row have been blamed on hosts, all suspects are left out even if commits then stop.
const MOST_TRIES: u32 = 4;

impl Leader {
    /// Quarantines the hosts whose disks hang, this one included, for as long as they do. If most listed hosts' disks are silent,
    /// they are probably one, and the run can only wait for it.
    pub(super) fn leave_out_hung_disks(&mut self, cx: &mut Context) {
        let silent_for = |span| self.followers.iter().filter(move |(_, it)| it.status.disk_silence >= span);
        if silent_for(timeouts::DISK_HANG).next().is_none()
            || cx.config.votes(silent_for(timeouts::DISK_HANG / 2).map(|(&host, _)| host)) * 2
                > cx.config.votes(self.followers.keys().copied())
        {
            return;
        }
        // A disk that commits can't do without may be merely slow, and is given longer each time.
        let answering = self.followers.iter().filter(|(_, it)| it.status.disk_silence < timeouts::DISK_HANG);
        let stretch =
            if cx.config.can_commit(answering.map(|(&host, _)| host)) { 1 } else { cx.me.stretch() };
        let hung = silent_for(timeouts::DISK_HANG * stretch).map(|(&host, it)| (host, it.incarnation));
        let hung = Vec::from_iter(hung);
        for (host, incarnation) in hung {
            self.evictions.quarantine((host, incarnation), cx.out.age);
            if let Phase::Epoch(epoch) = &mut self.phase
                && epoch.attendance.counts(host)
                && !epoch.drop_spares(&[host], cx)
            {
                cx.out.notice(format!("recovering, because of {host}: its disk does not answer"));
                self.change_view(false, cx);
            }
        }
    }

    /// Ends the long quarantines if commits have come to need those hosts. A new leader first lets the others find it.
    pub(super) fn release_needed_hosts(&mut self, cx: &Context) {
        let has_led_for = self.followers.get(&cx.config.me).map(|me| cx.now - me.arrived);
        if !matches!(&self.phase, Phase::Epoch(epoch) if !epoch.is_durable())
            || has_led_for < Some(timeouts::suspicion(cx.config.size) * 2)
        {
            return;
        }
        let hosts = || self.followers.keys().copied();
        let free =
            || hosts().filter(|&it| !self.evictions.is_quarantined(it) && !self.evictions.is_leaving(it));
        let dispensable = Vec::from_iter(hosts().filter(|&host| self.evictions.is_dispensable(host)));
        if !cx.config.can_commit(free()) && cx.config.can_commit(free().chain(dispensable.iter().copied())) {
            dispensable.into_iter().for_each(|host| self.evictions.release(host, cx.out.age));
        }
    }

    /// Ends an epoch that has failed, once the other members have had time to report.
    pub(super) fn recover(&mut self, cx: &mut Context) -> Result<(), Ending> {
        let Phase::Epoch(epoch) = &self.phase else { return Ok(()) };
        let has_lost_one = epoch.attendance.hosts().any(|host| !self.followers.contains_key(&host));
        let Some((host, failure, _)) =
            epoch.failure.clone().filter(|&(.., due)| cx.now >= due || has_lost_one)
        else {
            return Ok(());
        };
        let (id, hosts) = (epoch.plan.epoch, cx.config.host_count());
        let excused = cx.config.hosts().filter(|&host| self.evictions.is_quarantined(host)).count();
        let sick_guests =
            cx.config.guests.keys().filter(|&&host| self.evictions.is_quarantined(host)).count();
        let excused = (excused.min((hosts - 1) / 2) + sick_guests) as u32;
        let (why, first) =
            self.policy.examine(&epoch.plan, host, failure.clone(), excused).map_err(Ending::Failed)?;
        // Nobody is blamed if this host is alone, or if a suspect has fallen silent, since that already explains the
        // failure.
        let are_present = |suspects: &Vec<HostId>| suspects.iter().all(|it| self.followers.contains_key(it));
        if self.followers.len() > 1 && !first.is_empty() && are_present(&first) {
            let named = [first].into_iter().chain(like_failures(epoch, &failure, &self.followers, cx.config));
            let pairs = Vec::from_iter(named.filter(are_present).filter_map(|suspects| {
                let mut ends = suspects.into_iter().map(|host| (host, self.followers[&host].incarnation));
                ends.next().map(|reporter| [reporter, ends.next().unwrap_or(reporter)])
            }));
            self.policy.failure_counts.blamed = self.policy.failure_counts.blamed.saturating_add(1);
            let blamed = BTreeSet::from_iter(pairs.iter().flatten().copied());
            self.evictions.blame(blamed.iter().copied(), id, cx.out.age);
            if let Failure::Hung(_, waited, _) = failure {
                blamed.iter().for_each(|it| self.evictions.quarantine_after_hang(it.0, waited, cx.out.age));
            } else {
                self.leave_out_suspects(&pairs, cx);
            }
            // If nobody is left, the search begins again, since some may have been mended meanwhile.
            if self.followers.keys().all(|&host| self.evictions.is_quarantined(host)) {
                let others = self.followers.keys().filter(|&&host| host != cx.config.me);
                others.for_each(|&host| self.evictions.release(host, cx.out.age));
            }
        }
        cx.out.notice(format!("recovering, because of {host}: {why}"));
        self.change_view(false, cx);
        Ok(())
    }

    /// Quarantines the hosts that best explain this epoch's failures, of which the first ended it, and the earlier ones.
    pub(super) fn leave_out_suspects(&mut self, pairs: &[[Offender; 2]], cx: &Context) {
        let Self { followers, evictions, suspects, policy, .. } = self;
        let (in_a_row, age) = (policy.failure_counts.blamed, cx.out.age);
        pairs.iter().for_each(|&pair| suspects.note(pair, cx.now));
        suspects.retain(|(host, its), _| followers.get(&host).is_some_and(|it| it.incarnation == its));
        let find_cover = |suspects: &Suspects| {
            let known = suspects.hosts();
            let is_free = |host: &HostId| known.contains(host) || !evictions.is_quarantined(*host);
            // If half of the hosts seem sick, the cause is more likely common to all.
            let can_spare = |cover: &BTreeSet<HostId>| {
                let rest = followers.keys().copied().filter(|host| is_free(host) && !cover.contains(host));
                cx.config.votes(cover.iter().copied()) * 2 < cx.config.host_count()
                    && cx.config.can_commit(rest)
            };
            let out = known.iter().copied().filter(|&host| evictions.is_quarantined(host)).collect();
            suspects.cover(out, |host| evictions.leadership_penalty(host).1, can_spare)
        };
        let cover = find_cover(suspects).or_else(|_| {
            suspects.retain(|_, at| cx.now - at < timeouts::EVIDENCE);
            find_cover(suspects)
        });
        let (is_spared, Ok(mut cover) | Err(mut cover)) = (cover.is_ok(), cover);
        let mut do_commits_need_them = !is_spared;
        if is_spared || in_a_row > MOST_TRIES {
            suspects.hosts().difference(&cover).for_each(|&host| evictions.release(host, age));
            // One earlier failure may have been chance.
            let latest = BTreeSet::from_iter(pairs.iter().flatten().map(|&(host, _)| host));
            cover.retain(|host| in_a_row > 2 || latest.contains(host));
        } else {
            cover.retain(|&host| pairs.iter().take(1).flatten().any(|end| end.0 == host));
            let rest =
                followers.keys().copied().filter(|it| !cover.contains(it) && !evictions.is_quarantined(*it));
            do_commits_need_them = !cx.config.can_commit(rest);
        }
        for host in cover {
            let offender = (host, followers[&host].incarnation);
            evictions.consider_quarantine(offender, in_a_row, do_commits_need_them, age);
        }
    }
}

/// The hosts that may be to blame for each of the epoch's failures that is of the same kind as its `first`.
fn like_failures(epoch: &Epoch, first: &Failure, followers: &Followers, config: &Config) -> Vec<Vec<HostId>> {
    let mut named = Vec::new();
    for (host, failure, work) in epoch.failures(followers) {
        match *failure {
            _ if discriminant(failure) != discriminant(first) => {}
            Failure::Unreachable(_) | Failure::Unshared(_) => {
                named.extend(work.failed_peers.iter().map(|&peer| vec![host, peer]))
            }
            Failure::Hung(culprit, ..) => named.push(vec![culprit]),
            Failure::Crashed(_) | Failure::Killed(_) => named.push(vec![host]),
            _ => {}
        }
    }
    // What most listed hosts suffer from is not cured by leaving them out.
    let alone = BTreeSet::from_iter(named.iter().filter(|suspects| suspects.len() == 1));
    if config.are_most(alone.iter().map(|suspects| suspects[0])) { Vec::new() } else { named }
}
