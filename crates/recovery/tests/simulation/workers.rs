//! The workers, reduced to what the protocol can see of them: a virtual time, checkpoints and measurements.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use warpsim_catalog::{CheckpointFileId, CheckpointId, PieceRange};
use warpsim_model::Time;
use warpsim_partition::{Load, Profile};
use warpsim_recovery::{Failure, HostId, Input, Pids, Plan, Stored};

use crate::machine::{DiskTask, EpochTask, Sickness};
use crate::promises::totals;
use crate::world::{STEP, World};

/// A handler that never returns.
#[derive(Clone, Copy)]
pub struct Runaway {
    pub time: Time,
    /// Whether it does so without speculation too.
    pub is_real: bool,
}

/// How far the workers of one epoch have come.
pub struct Progress {
    pub time: Time,
    pub is_checkpoint_wanted: bool,
    pub has_halted: bool,
}

impl World {
    pub fn start_workers(&mut self, host: HostId, plan: Arc<Plan>, patience: Duration) {
        let epoch = plan.epoch;
        if host == plan.leader {
            self.promises.plans.push(plan.clone());
            self.progress.insert(
                epoch,
                Progress { time: plan.start(), is_checkpoint_wanted: false, has_halted: false },
            );
        }
        let is_loaded = plan.origin.iter().flat_map(|origin| &origin.files).all(|(file, holders)| {
            holders.iter().any(|&at| self.gets_answers(host, at) && self.machines[at.index()].disk.read(file))
                || self.store.read(file)
        });
        let holders = plan.origin.iter().flat_map(|origin| &origin.files).flat_map(|(_, holders)| holders);
        let unreachable = holders.copied().find(|&at| self.is_firewalled(host, at)).map(Failure::Unreachable);
        let has_workers = plan.working().any(|member| member.host == host);
        // A spare loads nothing, and the origin may be long gone by the time that it comes.
        let is_late = !plan.needs(host) && self.progress.get(&epoch).is_some_and(|it| it.time > plan.start());
        let machine = &mut self.machines[host.index()];
        machine.disk.has_joined = true;
        let (starved, to_store, awaited) = Default::default();
        machine.process.as_mut().unwrap().epoch =
            Some(EpochTask { plan, patience, is_linked: false, starved, to_store, awaited, pieces: 0 });
        let input = match machine.sickness.filter(|_| has_workers) {
            Some(Sickness::DiskHangs) => return,
            Some(Sickness::WorkersCrash) => Input::Failed(epoch, Failure::Crashed("no workers".into())),
            Some(Sickness::WorkersAreKilled) => Input::Failed(epoch, Failure::Killed("no memory".into())),
            Some(Sickness::WorkersCrashLate) => {
                let failed = Input::Failed(epoch, Failure::Crashed("no room".into()));
                return self.deliver_after(12 * crate::SECOND, host, failed);
            }
            _ if is_loaded || is_late => Input::Started(epoch, Pids { host: host.0, workers: vec![] }),
            _ => Input::Failed(epoch, unreachable.unwrap_or(Failure::Transient("a file is missing".into()))),
        };
        self.tell(host, input);
    }

    /// Whether a peer answers a host, at once or after a short pause.
    pub fn gets_answers(&self, host: HostId, peer: HostId) -> bool {
        self.reaches(host, peer) || self.now < self.machines[peer.index()].excused_until
    }

    pub fn work(&mut self, host: HostId) {
        let Some(plan) = self.process(host).unwrap().epoch.as_ref().map(|task| task.plan.clone()) else {
            return;
        };
        if plan.member(host).is_none_or(|member| member.workers == 0) {
            return;
        }
        self.measure(host, &plan);
        self.store_file(host, &plan);
        // No host has links to more than a hundred, but the work waits for all.
        let links = if host == plan.leader { usize::MAX } else { 100 };
        let members =
            plan.members.iter().filter(|member| member.is_needed).take(links).map(|member| member.host);
        let away = Vec::from_iter(members.filter(|&peer| {
            !self.gets_answers(host, peer) || self.machines[peer.index()].task_in(plan.epoch).is_none()
        }));
        let is_linked = self.machines[host.index()].task_in(plan.epoch).unwrap().is_linked;
        let is_lost = |&peer: &HostId| {
            !is_linked || !self.can_connect(host, peer) || self.machines[peer.index()].process.is_none()
        };
        let (is_held_up, lost) = (!away.is_empty(), away.into_iter().find(is_lost));
        let task = self.machines[host.index()].task_in(plan.epoch).unwrap();
        task.is_linked |= !is_held_up;
        if let Some(peer) = lost {
            task.patience = task.patience.saturating_sub(STEP);
            if task.patience.is_zero() {
                self.tell(host, Input::Failed(plan.epoch, Failure::Unreachable(peer)));
                self.report_broken_links(host, &plan);
            }
        } else if host == plan.leader && !is_held_up {
            self.simulate(&plan);
        }
    }

    fn report_broken_links(&mut self, host: HostId, plan: &Plan) {
        let Some(side) = self.grid_side else { return };
        let ranks = Vec::from_iter((0..).zip(plan.working().map(|member| member.host)));
        let mine = ranks.iter().find(|&&(_, other)| other == host).unwrap().0;
        for (rank, peer) in ranks {
            if (rank / side == mine / side || rank % side == mine % side) && !self.gets_answers(host, peer) {
                self.tell(host, Input::Failed(plan.epoch, Failure::Unreachable(peer)));
            }
        }
    }

    /// Takes the host's first unstored file a step further.
    fn store_file(&mut self, host: HostId, plan: &Plan) {
        let (replicas, is_shared) = (&plan.member(host).unwrap().replicas, self.setup.has_store);
        let task = self.machines[host.index()].task_in(plan.epoch).unwrap();
        let Some(&file) = task.to_store.front() else { return };
        let Some(mut awaited) = task.awaited.take() else {
            task.awaited = Some(BTreeSet::from_iter(replicas.iter().copied().chain([host])));
            for at in task.awaited.clone().unwrap() {
                match self.cuts.contains(&(host, at)) {
                    true => self.tell(host, Input::Failed(plan.epoch, Failure::Unreachable(at))),
                    false => self.queue(at, DiskTask::Write(file, is_shared)),
                }
            }
            return self.tell(host, Input::Storing(file.checkpoint, 1));
        };
        let synced = self.promises.files.get(&(file.checkpoint, file.rank)).cloned().unwrap_or_default();
        for at in Vec::from_iter(awaited.extract_if(.., |&at| synced.contains(&(!is_shared).then_some(at)))) {
            if at != host || replicas.is_empty() {
                self.tell(host, Input::Copied(file.checkpoint, at));
            }
        }
        let task = self.machines[host.index()].task_in(plan.epoch).unwrap();
        if !awaited.is_empty() {
            return task.awaited = Some(awaited);
        }
        task.to_store.pop_front();
        let mut rows = PieceRange { end: task.pieces, ..PieceRange::empty(plan.epoch, file.rank) };
        if self.has_tables {
            task.pieces += 1;
            for at in replicas.iter().chain([&host]) {
                self.machines[at.index()].disk.pieces.insert(rows.next());
            }
            self.store.pieces.extend(is_shared.then_some(rows.next()));
            rows.end += 1;
        }
        let totals = totals(file.checkpoint.time, file.rank, file.of);
        self.tell(host, Input::Stored(file.checkpoint, Stored { totals, rows, cost: self.checkpoint_cost }));
    }

    /// One step of all the workers of a plan.
    fn simulate(&mut self, plan: &Plan) {
        let is_held_up = plan.working().any(|member| self.machines[member.host.index()].is_starved);
        let progress = self.progress.get_mut(&plan.epoch).unwrap();
        if progress.has_halted || is_held_up && self.random.chance(0.75) {
            return;
        }
        let runaway = self
            .runaway
            .filter(|bug| bug.time == progress.time && (bug.is_real || plan.conservative_until.is_none()));
        if runaway.is_some() || progress.time >= self.setup.end {
            progress.has_halted = true;
            let failed = |bug: Runaway| {
                Input::Failed(plan.epoch, Failure::Runaway { time: bug.time, why: "it ran away".into() })
            };
            if runaway.is_none() && self.suffers(plan.leader, Sickness::DiskHangs) {
                return;
            }
            return self.tell(plan.leader, runaway.map_or(Input::Published(b"result".into()), failed));
        }
        let stop = plan.stop(self.setup.until);
        progress.time += Time((stop != Some(progress.time)).into());
        let time = progress.time;
        progress.has_halted = [plan.conservative_until, stop].contains(&Some(time));
        if std::mem::take(&mut progress.is_checkpoint_wanted)
            || progress.has_halted
            || plan.lost() == Some(time)
        {
            let (checkpoint, of) = (CheckpointId { time, epoch: plan.epoch }, plan.working().count() as u32);
            for (rank, member) in (0..).zip(plan.working()) {
                let file = CheckpointFileId { checkpoint, rank, of, first_lp: rank, end_lp: rank + 1 };
                self.machines[member.host.index()].task_in(plan.epoch).unwrap().to_store.push_back(file);
            }
        }
    }

    fn measure(&mut self, host: HostId, plan: &Plan) {
        let machine = &mut self.machines[host.index()];
        let (is_starved, task) = (machine.is_starved, machine.task_in(plan.epoch).unwrap());
        let lost = if is_starved { task.starved + STEP * 3 / 4 } else { Duration::ZERO };
        if std::mem::replace(&mut task.starved, lost) != lost {
            self.tell(host, Input::Starved(plan.epoch, is_starved.then_some(lost)));
        }
        if let Some(hot) = self.hot_spot.as_ref().filter(|_| self.now.as_millis().is_multiple_of(200)) {
            let rank = plan.working().position(|member| member.host == host).unwrap();
            let load_of = |lp| if hot.contains(&lp) { 100_000 + self.now.subsec_millis() } else { 1 };
            let profile = Profile::of_lps(
                &Vec::from_iter(
                    plan.partition(&self.layout).owners().lps_of(rank).into_iter().flatten().map(load_of),
                ),
                32,
            );
            let busy = Duration::from_millis(if self.has_thin_rounds { 10 } else { 1000 });
            let workers = plan.member(host).unwrap().workers;
            let load = Load {
                work: busy * workers,
                busy,
                stride: Time(1_000_000_000),
                rounds: 50,
                profile,
                traffic: Default::default(),
            };
            self.tell(host, Input::Load(plan.epoch, load.into()));
        }
    }
}
