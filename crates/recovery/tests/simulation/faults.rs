//! The faults, and a random mix of them.
//!
//! Most rules of the protocol matter only when several faults meet: some hosts miss commits, the others then go
//! away, and a disk has lost its memory. So faults here strike groups of hosts, and last until they are mended.

use std::time::Duration;

use warpsim_recovery::{Failure, HostId, Input};

use crate::machine::{Disk, DiskTask};
use crate::world::{STEP, Starter, World};

#[derive(Default)]
struct Losses {
    count: usize,
    has_old_disk: bool,
}

impl World {
    /// The write in hand is torn, and those behind it are lost.
    pub fn crash(&mut self, host: HostId) {
        self.close_links(host);
        self.log(format_args!("{host} crashes"));
        self.end_printing(host);
        let machine = &mut self.machines[host.index()];
        (machine.disk.passed_over, machine.disk.passes_over_pieces) = Default::default();
        let in_hand = machine.process.take().and_then(|mut process| process.disk_queue.pop_front());
        if let Some(DiskTask::Write(file, false)) = in_hand {
            machine.disk.files.entry(file).or_insert(false);
        }
    }

    pub fn destroy(&mut self, host: HostId) {
        self.crash(host);
        self.log(format_args!("{host} loses its disk"));
        self.machines[host.index()].disk = Disk::default();
    }

    pub fn pause(&mut self, host: HostId, span: Duration) {
        self.log(format_args!("{host} is paused for {span:?}"));
        self.machines[host.index()].paused_until = self.now + span;
    }

    pub fn boot_all(&mut self) {
        self.hosts().for_each(|host| self.boot(host));
    }

    pub fn cut_power(&mut self) {
        self.hosts().for_each(|host| self.crash(host));
    }

    /// Cuts these hosts off from all others.
    pub fn cut_off(&mut self, side: &[HostId]) {
        self.log(format_args!("{side:?} are cut off"));
        let others = Vec::from_iter(self.hosts().filter(|host| !side.contains(host)));
        self.cuts.extend(side.iter().flat_map(|&a| others.iter().flat_map(move |&b| [(a, b), (b, a)])));
    }

    pub fn kill_worker(&mut self, host: HostId) {
        if let Some(epoch) = self.process(host).and_then(|process| Some(process.epoch.as_ref()?.plan.epoch)) {
            self.tell(host, Input::Failed(epoch, Failure::Killed("a worker was killed".into())));
        }
    }

    /// The authority forgets all that is not on a disk. That is the launcher, or with none, these hosts.
    pub fn restart_authority(&mut self, hosts: &[HostId]) {
        self.relaunch();
        for &host in hosts {
            if self.setup.starter == Starter::Hand && self.process(host).is_some() {
                self.crash(host);
                self.boot(host);
            }
        }
    }

    /// Damages the last this many records, on every disk.
    pub fn damage_records(&mut self, count: usize) {
        self.log(format_args!("the last {count} records are damaged"));
        for disk in self.machines.iter_mut().map(|machine| &mut machine.disk).chain([&mut self.store]) {
            disk.commits.values_mut().rev().take(count).for_each(|record| *record = None);
        }
    }

    /// Reads that have been failing work again.
    pub fn mend_reads(&mut self) {
        let has_store_changed = self.store.mend_reads();
        for host in self.hosts() {
            if self.machines[host.index()].disk.mend_reads() || has_store_changed {
                self.tell(host, Input::ListingOutdated);
            }
        }
    }

    /// Mends everything that is not lost for good.
    pub fn heal(&mut self) {
        self.log(format_args!("all is mended"));
        self.hosts().for_each(|host| self.log_in(host));
        (self.cuts, self.one_way_cuts, self.loss, self.is_etcd_down) = Default::default();
        for machine in &mut self.machines {
            (machine.paused_until, machine.is_starved, machine.disk_delay) = Default::default();
        }
        self.boot_all();
    }

    /// Strikes again and again. Each run meets only a few kinds of fault, so that rare sequences of them come
    /// often. Two disks are lost at most, and one comes back old; `floors.rs` loses more.
    pub fn suffer(&mut self, span: Duration) {
        let kinds = Vec::from_iter((0..3 + self.random.below(5)).map(|_| self.random.below(15)));
        let (end, mut losses) = (self.now + span, Losses::default());
        if self.now.is_zero() && self.random.chance(0.1) {
            let (never_started, others) = self.pick_halves();
            self.cut_power();
            others.iter().for_each(|&host| self.boot(host));
            self.commits_within(STEP * 400);
            self.restart_without_witnesses(never_started, others[0], &mut losses);
        }
        while self.now < end {
            let before = self.promises.announced;
            self.await_moment();
            // After a commit that five hosts have recorded, those lost disks no longer matter.
            if self.promises.announced > before
                && self.last_plan().members.len() >= self.machines.len().min(5)
            {
                losses = Losses::default();
            }
            let (group, host) = (self.pick_group(), self.pick_host());
            match kinds[self.random.below(kinds.len() as u64) as usize] {
                0 => {
                    self.lose_disk(host, &mut losses);
                    self.boot(host);
                }
                1 => group.into_iter().for_each(|host| self.crash(host)),
                2 => group.into_iter().for_each(|host| self.boot(host)),
                3 | 4 => self.cut_power_and_restart(&group, &mut losses),
                5 | 6 => {
                    self.cuts.clear();
                    self.cut_off(&group);
                }
                7 => self.heal(),
                8 => {
                    self.restart_authority(&Vec::from_iter(self.hosts()));
                    self.heal();
                }
                9 => {
                    let (behind, others) = self.leave_some_behind();
                    self.restart_without_witnesses(behind, others[0], &mut losses);
                }
                11 => self.restart_among_those_behind(&mut losses),
                10 => self.split_while_the_authority_is_read(),
                _ => self.strike_lightly(host, &group),
            }
        }
    }

    /// Waits for a random time, or for the next commit, epoch or record.
    fn await_moment(&mut self) {
        let kind = self.random.below(7) as usize;
        self.await_moment_of_kind(kind);
    }

    fn await_moment_of_kind(&mut self, kind: usize) {
        let marks = |world: &World| {
            [
                world.promises.announced.0,
                world.promises.plans.len() as u64,
                world.promises.records.len() as u64,
            ]
        };
        let before = marks(self);
        if kind < before.len() {
            self.run_until(STEP * 700, |world| marks(world)[kind] != before[kind]);
        }
        let steps = self.random.below([8, 8, 8, 30, 150, 700, 2000][kind]) + 1;
        self.run_for(STEP * steps as u32);
    }

    /// The host's disk is emptied, or goes back to what it held at some earlier commit.
    fn lose_disk(&mut self, host: HostId, losses: &mut Losses) {
        if losses.count + 1 < (self.machines.len() - self.guests.len()).min(3) {
            losses.count += 1;
            self.destroy(host);
            if self.random.chance(0.5) && !std::mem::replace(&mut losses.has_old_disk, true) {
                self.log(format_args!("{host} gets an old disk"));
                self.machines[host.index()].disk = self.machines[host.index()].backup.clone();
            }
        }
    }

    /// Some hosts miss commits. Returns them, and the others.
    fn leave_some_behind(&mut self) -> (Vec<HostId>, Vec<HostId>) {
        self.heal();
        self.commits_within(STEP * 300);
        let (behind, others) = self.pick_halves();
        self.cut_off(&behind);
        for _ in 0..2 {
            self.commits_within(STEP * 700);
        }
        (behind, others)
    }

    /// After a power cut, only the hosts that are `behind` come back, with one that has lost its disk.
    fn restart_without_witnesses(&mut self, behind: Vec<HostId>, witness: HostId, losses: &mut Losses) {
        self.cut_power();
        self.cuts.clear();
        let count = losses.count;
        self.lose_disk(witness, losses);
        behind.into_iter().chain((losses.count > count).then_some(witness)).for_each(|host| self.boot(host));
        self.commits_within(STEP * 400);
    }

    /// The power fails, and those that had missed commits are cut off again just as all hosts begin. One of them may lead.
    fn split_while_the_authority_is_read(&mut self) {
        let (behind, _) = self.leave_some_behind();
        if self.random.chance(0.7) {
            self.cut_power();
        }
        self.heal();
        self.await_moment_of_kind(1);
        self.cut_off(&behind);
        self.run_for(STEP * 650);
    }

    /// One host that has seen the last commits restarts, perhaps with a lost disk, among those that have not.
    fn restart_among_those_behind(&mut self, losses: &mut Losses) {
        let (mut side, others) = self.leave_some_behind();
        let witness = others[self.random.below(others.len() as u64) as usize];
        self.crash(witness);
        // A heartbeat that was still on its way would tell it what its disk has forgotten.
        self.run_for(STEP * 2);
        self.lose_disk(witness, losses);
        side.push(witness);
        self.cuts.clear();
        self.cut_off(&side);
        self.boot(witness);
        self.run_for(STEP * 650);
    }

    fn cut_power_and_restart(&mut self, group: &[HostId], losses: &mut Losses) {
        let last = self.promises.plans.last().cloned();
        let witnesses =
            group.iter().filter(|&&host| last.as_ref().is_some_and(|plan| plan.member(host).is_some()));
        self.cut_power();
        if self.random.chance(0.5) {
            witnesses.for_each(|&host| self.lose_disk(host, losses));
        }
        if self.random.chance(0.7) {
            self.cuts.clear();
        }
        let returning = if self.random.chance(0.7) { group.to_vec() } else { self.hosts().collect() };
        returning.into_iter().for_each(|host| self.boot(host));
    }

    fn strike_lightly(&mut self, host: HostId, group: &[HostId]) {
        let (coin, span) = (self.random.chance(0.5), STEP * self.random.below(300) as u32);
        match self.random.below(12) {
            0 => self.pause(host, span),
            1 => group.iter().for_each(|&host| self.pause(host, span)),
            2 => self.kill_worker(host),
            3 => self.loss = if coin { 0.2 } else { 0.02 },
            4 => self.cuts.extend(group.first().filter(|&&other| other != host).map(|&other| (host, other))),
            5 => self.restart_authority(group),
            6 => self.is_etcd_down = coin,
            7 => self.machines[host.index()].is_starved = coin,
            8 => self.machines[host.index()].disk_delay = span / 2,
            9 => self.hot_spot = coin.then(|| host.0 * 100..host.0 * 100 + 100),
            10 => self.damage_records(1 << host.0),
            _ => self.machines[host.index()].disk.files.values_mut().for_each(|is_intact| *is_intact = false),
        }
    }

    /// Half of the hosts at most, and the others, who are enough to commit.
    fn pick_halves(&mut self) -> (Vec<HostId>, Vec<HostId>) {
        let mut others = Vec::from_iter(self.hosts());
        let count = (others.len() / 2).min(others.len().saturating_sub(3));
        let picked = Vec::from_iter(
            (0..count).map(|_| others.swap_remove(self.random.below(others.len() as u64) as usize)),
        );
        (picked, others)
    }

    pub fn pick_host(&mut self) -> HostId {
        HostId(self.random.below(self.machines.len() as u64) as u32)
    }

    /// A rack, the hosts that the last epoch lacked with some others, or any hosts.
    fn pick_group(&mut self) -> Vec<HostId> {
        let (kind, one, last) = (self.random.below(5), self.pick_host(), self.promises.plans.last().cloned());
        let is_picked = |host: &HostId| match kind {
            0 => *host == one,
            1 if self.setup.racks.iter().any(|&rack| rack > 0) => {
                self.setup.racks[host.index()] == self.setup.racks[one.index()]
            }
            2 | 3 => *host == one || last.as_ref().is_some_and(|plan| plan.member(*host).is_none()),
            _ => self.random.chance(0.5),
        };
        Vec::from_iter((0..self.machines.len() as u32).map(HostId).filter(is_picked))
    }
}
