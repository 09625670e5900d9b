//! What the leader tells its followers in each heartbeat.

use std::time::Duration;

use warpsim_catalog::CommitDelta;

use super::{Leader, Phase};
use crate::message::{Activity, Claim, Heartbeat, Orders, Participation};
use crate::{Config, HostId};

impl Leader {
    pub fn claim(&self, config: &Config) -> Claim {
        Claim { term: self.authority.own.term(self.term, config), is_experienced: self.is_experienced }
    }

    pub fn orders(&self, now: Duration, config: &Config) -> Orders {
        let common = Orders {
            claim: self.claim(config),
            reach: self.answers.reach,
            needs_paused_hosts: self.needs_paused_hosts,
            probe_etcd: self.authority.own.has_long_failed(now),
            evictions: self.evictions.digest(),
            penalty: self.evictions.penalty(config.me),
            failure_counts: self.policy.failure_counts.clone(),
            most_working: self.sharing.as_ref().and_then(|sharing| sharing.most_working),
            untold_limit: self.untold_limit,
            ..Orders::default()
        };
        match &self.phase {
            Phase::ViewChange(view) => Orders { epoch: view.epoch, ..common },
            Phase::Epoch(epoch) => Orders {
                epoch: epoch.plan.epoch,
                stage: epoch.stage,
                is_relayed: epoch.is_relayed(now),
                latest: epoch.standing.latest(),
                may_print: epoch.standing.latest().is_some() && epoch.lacks_lease.is_none(),
                is_durable: epoch.is_durable(),
                lease_requests: epoch.lease_requests.0,
                to_record: epoch.recording.as_ref().map(|commit| commit.checkpoint),
                to_announce: epoch
                    .committed
                    .as_ref()
                    .map(|commit| CommitDelta { pieces: Vec::new(), ..*commit }),
                ..common
            },
        }
    }

    pub fn heartbeat(&self, orders: Orders, to: HostId, config: &Config) -> Heartbeat {
        let report = self.followers.get(&to).map(|follower| follower.report.receipt()).unwrap_or_default();
        let hears_receiver = self.answers.contains(to);
        let lacks_evictions =
            self.followers.get(&to).is_some_and(|it| it.status.evictions != orders.evictions);
        let evictions = (lacks_evictions || self.evictions.are_few()).then(|| self.evictions.clone());
        let mut heartbeat = Heartbeat {
            used: self.followers.get(&config.me).map_or(Duration::ZERO, |me| me.status.used),
            orders,
            evictions,
            to_record: None,
            size: config.size,
            hears_receiver,
            participation: Participation::None,
            report,
            plan: None,
            processes: None,
            batches: Vec::new(),
            retention: None,
        };
        if let (Phase::Epoch(epoch), Some(follower)) = (&self.phase, self.followers.get(&to)) {
            (heartbeat.retention, heartbeat.participation) =
                (Some(epoch.keeper.retention()), epoch.attendance.participation(to));
            let is_relayed = heartbeat.orders.is_relayed && epoch.plan.has_relay_for(to);
            match &follower.status.activity {
                Activity::Listed(.., receipt) if heartbeat.participation != Participation::None => {
                    // The keeper is to have the listing of a spare that comes late.
                    heartbeat.plan =
                        (!is_relayed && follower.report.value().is_some()).then(|| epoch.part_after(*receipt))
                }
                Activity::Working(_, work) => {
                    heartbeat.batches = epoch.keeper.batches_for(to, work);
                    heartbeat.processes =
                        epoch.processes.clone().filter(|_| !work.has_processes && !is_relayed);
                    heartbeat.to_record =
                        epoch.recording.as_ref().filter(|it| work.recorded != Some(it.checkpoint)).cloned();
                }
                _ => {}
            }
        }
        heartbeat
    }
}
