//! Faults that never stop. None of them may put a wait off for ever, so commits must come while they go on.

use std::collections::BTreeSet;
use std::time::Duration;

use warpsim_catalog::{EpochId, PieceRange};
use warpsim_model::Time;
use warpsim_recovery::timeouts::LISTENING;
use warpsim_recovery::{HostId, Location};

use crate::random::for_each_seed;
use crate::world::{STEP, Setup, Starter, World};
use crate::{SECOND, hosts, under_way};

/// A host that is up for the first span, and then is silent for the second, again and again.
#[derive(Clone, Copy, Debug)]
struct Habit {
    host: HostId,
    spans: [Duration; 2],
    /// How far into its first turn it is at time zero.
    phase: Duration,
    /// Whether it is down meanwhile, and not just paused.
    restarts: bool,
}

impl Habit {
    /// Hosts that take turns to be up for this long.
    fn turns(hosts: impl ExactSizeIterator<Item = u32>, turn: Duration) -> Vec<Self> {
        let spans = [turn, turn * (hosts.len() as u32 - 1)];
        let habit = |(place, host)| Self { host: HostId(host), spans, phase: turn * place, restarts: false };
        (0..).zip(hosts).map(habit).collect()
    }

    fn indulge(&self, world: &mut World) {
        let turn = (self.spans[0] + self.spans[1]).as_millis();
        if (world.now + self.phase).as_millis() % turn < self.spans[0].as_millis() {
            world.boot(self.host);
            let machine = &mut world.machines[self.host.index()];
            let task = machine.process.as_ref().and_then(|process| process.epoch.as_ref());
            machine.excused_until = world.now + task.map_or(2 * SECOND, |task| task.patience);
        } else if !self.restarts {
            world.machines[self.host.index()].paused_until = world.now + 2 * STEP;
        } else if world.process(self.host).is_some() {
            world.crash(self.host);
            world.machines[self.host.index()].excused_until = Duration::ZERO;
        }
    }
}

impl World {
    fn despite(&mut self, habits: &[Habit], limit: Duration, is_met: impl Fn(&Self) -> bool) -> bool {
        self.run_until(limit, |world| {
            habits.iter().for_each(|habit| habit.indulge(world));
            is_met(world)
        })
    }

    /// For a run that starts without some hosts. Its first checkpoint is due within the limit, though it must then listen.
    fn begins_and_keeps_committing(&mut self, habits: &[Habit], limit: Duration) -> bool {
        self.despite(habits, limit, |world| !world.promises.records.is_empty())
            && self.despite(habits, LISTENING, |world| world.now >= LISTENING)
            && self.despite(habits, 2 * SECOND, |world| world.has_said("never answered"))
            // Each step of the commit may meet a member that is paused.
            && self.despite(habits, 5 * SECOND, |world| world.promises.announced > Time::ZERO)
            && self.keeps_committing(habits, limit)
    }

    /// Whether three commits come, each within the limit.
    fn keeps_committing(&mut self, habits: &[Habit], limit: Duration) -> bool {
        (0..3).all(|_| {
            let before = self.promises.announced;
            self.despite(habits, limit, |world| world.promises.announced > before)
        })
    }
}

fn endless(hosts: usize) -> Setup {
    Setup { end: Time::MAX, ..Setup::of(hosts) }
}

#[test]
fn hosts_that_keep_pausing_do_not_keep_a_sound_majority_waiting_for_one_that_is_down() {
    let mut world = World::new(1, Setup { has_site_etcd: true, ..endless(7) });
    (0..6).for_each(|host| world.boot(HostId(host)));
    assert!(world.begins_and_keeps_committing(&Habit::turns(4..6, SECOND), 20 * SECOND));
}

#[test]
fn a_host_that_keeps_restarting_does_not_keep_the_others_waiting_even_if_it_is_the_first_to_lead() {
    for host in hosts([0, 3]) {
        let mut world = World::new(1, Setup { has_site_etcd: true, ..endless(7) });
        (0..6).for_each(|host| world.boot(HostId(host)));
        let habit = Habit { host, spans: [2 * SECOND, SECOND], phase: Duration::ZERO, restarts: true };
        assert!(world.begins_and_keeps_committing(&[habit], 30 * SECOND), "{host}");
    }
}

/// No listed host is missing at these starts, so their first commits wait for no listening.
#[test]
fn hosts_that_keep_pausing_or_restarting_delay_neither_a_full_start_nor_the_recovery_from_a_crash() {
    let restarting =
        |host| vec![Habit { host, spans: [2 * SECOND, SECOND], phase: Duration::ZERO, restarts: true }];
    for (habits, limit) in
        [(Habit::turns(4..6, SECOND), 20), (restarting(HostId(0)), 30), (restarting(HostId(3)), 30)]
    {
        let mut world = World::new(1, Setup { has_site_etcd: true, ..endless(7) });
        world.boot_all();
        assert!(world.keeps_committing(&habits, limit * SECOND), "{habits:?}");
        world.crash(HostId(6));
        assert!(world.keeps_committing(&habits, limit * SECOND), "{habits:?}");
    }
}

/// With both a store and the site's etcd, any hosts can commit, however few.
#[test]
fn a_new_leader_after_many_view_changes_in_vain_does_not_leave_every_host_out() {
    let mut world = under_way(Setup { has_site_etcd: true, has_store: true, ..endless(5) });
    for _ in 0..30 {
        world.crash(HostId(0));
        world.boot(HostId(0));
        world.run_for(STEP);
    }
    world.crash(HostId(0));
    assert!(world.keeps_committing(&[], 60 * SECOND));
}

#[test]
fn hosts_that_are_never_up_together_all_have_their_disks_read() {
    for restarts in [true, false] {
        let mut world = under_way(Setup { starter: Starter::Hand, ..endless(7) });
        world.cut_power();
        world.boot_all();
        let habit = |(place, host)| Habit {
            host,
            spans: [3 * SECOND, 27 * SECOND],
            phase: 15 * SECOND * place,
            restarts,
        };
        let habits = Vec::from_iter((0..).zip(hosts([5, 6])).map(habit));
        assert!(world.keeps_committing(&habits, 200 * SECOND), "{restarts}");
    }
}

/// Six of these seven are needed, and no more than five are ever up together.
#[test]
fn launched_hosts_that_are_never_up_together_let_their_launcher_catch_up() {
    let mut world = under_way(Setup { starter: Starter::Launcher, ..endless(7) });
    world.cut_power();
    world.boot_all();
    let spans = [3 * SECOND, 27 * SECOND];
    let habit = |(place, host)| Habit { host, spans, phase: 10 * SECOND * place, restarts: true };
    let habits = Vec::from_iter((0..).zip(hosts([4, 5, 6])).map(habit));
    assert!(world.keeps_committing(&habits, 200 * SECOND));
}

#[test]
fn every_hosts_disk_is_waited_for_though_it_need_not_stay() {
    let mut world = under_way(Setup { starter: Starter::Hand, ..endless(7) });
    world.cut_power();
    (0..5).for_each(|host| world.boot(HostId(host)));
    world.run_for(60 * SECOND);
    world.boot(HostId(6));
    world.run_for(3 * SECOND);
    world.crash(HostId(6));
    assert!(!world.commits_within(60 * SECOND));
    world.boot(HostId(5));
    assert!(world.commits_within(60 * SECOND));
}

#[test]
fn hosts_that_share_one_core_commit_all_the_same() {
    let mut world = under_way(Setup { has_site_etcd: true, ..endless(8) });
    assert!(world.keeps_committing(&Habit::turns(1..8, 8 * STEP), 100 * SECOND));
}

#[test]
fn a_timeout_that_has_stretched_stays_so_until_etcd_has_taken_a_commit() {
    let mut world = under_way(Setup { has_site_etcd: true, ..endless(5) });
    let habits = Habit::turns(1..5, 20 * STEP);
    world.is_etcd_down = true;
    world.despite(&habits, 100 * SECOND, |_| false);
    let (epochs, records) = (world.promises.plans.len(), world.promises.records.len());
    world.despite(&habits, 30 * SECOND, |_| false);
    assert!(world.promises.plans.len() <= epochs + 1 && world.promises.records.len() > records);
    world.is_etcd_down = false;
    assert!(world.keeps_committing(&habits, 60 * SECOND));
}

#[test]
fn a_stop_that_cannot_be_committed_is_given_up_though_a_host_keeps_coming_and_going() {
    let mut world = World::new(1, Setup { has_site_etcd: true, until: Some(Time(50)), ..endless(4) });
    world.is_etcd_down = true;
    world.boot_all();
    let habit = Habit { host: HostId(3), spans: [10 * SECOND; 2], phase: Duration::ZERO, restarts: true };
    assert!(world.despite(&[habit], 400 * SECOND, |world| world.has_said("can't commit it")));
}

#[test]
fn workers_that_are_killed_more_often_than_once_a_second_do_not_keep_a_checkpoint_from_being_taken() {
    let mut world = under_way(Setup { checkpoint_every: Some(2 * SECOND), ..endless(1) });
    let before = world.promises.announced;
    for _ in 0..20 {
        world.kill_worker(HostId(0));
        world.run_for(SECOND * 4 / 5);
    }
    assert!(world.promises.announced > before);
}

#[test]
fn hosts_that_list_their_disks_slowly_are_waited_for_if_commits_need_them() {
    for delay in [SECOND * 18 / 5, 20 * SECOND] {
        let mut world = World::new(1, Setup { until: Some(Time(50)), ..endless(5) });
        world.machines[2..].iter_mut().for_each(|machine| machine.listing_delay = delay);
        world.boot_all();
        assert!(world.run_until(100 * SECOND, |world| world.promises.has_stopped), "{delay:?}");
        assert!(world.has_said("waiting for host 2, host 3, host 4 to list") || delay < 5 * SECOND);
    }
}

#[test]
fn a_listing_that_never_ends_does_not_keep_the_others_from_the_result() {
    for (stuck, seconds) in [(2, 30), (0, 100)] {
        let mut world = World::new(1, Setup { end: Time(1000), ..Setup::of(3) });
        world.machines[stuck].listing_delay = 1000 * SECOND;
        world.boot_all();
        assert!(world.publishes_within(seconds * SECOND, HostId(1)), "host {stuck}");
    }
}

#[test]
fn listings_that_take_every_leader_over_a_minute_are_put_up_with() {
    for has_store in [true, false] {
        let mut world = World::new(1, Setup { has_store, has_site_etcd: true, ..endless(5) });
        world.machines.iter_mut().for_each(|machine| machine.listing_delay = 70 * SECOND);
        world.boot_all();
        assert!(world.commits_within(1500 * SECOND), "{has_store}");
    }
}

#[test]
fn a_record_that_is_never_written_does_not_stop_the_commits_of_the_others() {
    for stuck in [3, 0] {
        let mut world = under_way(Setup { has_site_etcd: true, ..endless(5) });
        world.machines[stuck].hangs_on_records = true;
        assert!(world.keeps_committing(&[], 100 * SECOND), "host {stuck}");
        for _ in 0..20 {
            world.run_for(10 * SECOND);
            assert!(world.commits_within(20 * SECOND), "host {stuck}");
        }
    }
}

#[test]
fn a_disk_that_takes_seconds_over_every_sync_is_put_up_with_if_commits_need_it() {
    let mut world = under_way(Setup { has_site_etcd: true, ..endless(3) });
    world.machines[2].disk_delay = 6 * SECOND;
    assert!(world.keeps_committing(&[], 400 * SECOND));
}

/// The reports and the plan then take some 16 s together, which is longer than any timeout stretches to.
#[test]
fn hosts_that_come_and_go_do_not_stop_a_recovery_after_thousands_of_epochs() {
    let log = |index: u32| PieceRange {
        epoch: EpochId(u64::MAX - u64::from(index / 5)),
        rank: index % 5,
        first: 0,
        end: 1,
    };
    let rows = Vec::from_iter((0..20_000).map(log));
    for (restless, restarts) in
        [(&[4][..], false), (&[4], true), (&[0], true), (&[0, 1], true), (&[3, 4], true)]
    {
        let mut world = under_way(Setup { has_site_etcd: true, ..endless(5) });
        world.cut_power();
        for machine in &mut world.machines {
            machine.disk.commits.values_mut().flatten().for_each(|commit| commit.rows.clone_from(&rows));
            machine.disk.pieces.extend(rows.iter().flat_map(|log| log.ids()));
        }
        world.boot_all();
        let spans = [12 * SECOND, 7 * SECOND];
        let habit = |(place, &host)| Habit {
            host: HostId(host),
            spans,
            phase: (spans[0] + spans[1]) / 2 * place,
            restarts,
        };
        let habits = Vec::from_iter((0..).zip(restless).map(habit));
        assert!(world.keeps_committing(&habits, 1500 * SECOND), "{habits:?}");
    }
}

/// Lost packets make a connection stall, until they have been sent again.
#[test]
fn a_leader_that_loses_packets_hands_the_lead_over_and_leaves_no_sound_host_out() {
    for (seed, is_deaf) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut world, lossy) = (World::new(seed, endless(9)), HostId(0));
        world.boot_all();
        assert!(world.commits_within(10 * SECOND));
        for _ in 0..25 {
            let stalled = Vec::from_iter((1..9).map(HostId).filter(|_| world.random.chance(0.15)));
            let link = |other| if is_deaf { (other, lossy) } else { (lossy, other) };
            world.one_way_cuts = stalled.into_iter().map(link).collect();
            world.run_for(SECOND * 4 / 5);
            world.one_way_cuts.clear();
            world.run_for(SECOND / 5);
        }
        let plan = world.last_plan();
        assert!(plan.leader != lossy && plan.evicted.iter().all(|&host| host == lossy), "{seed} {is_deaf}");
        assert!(world.commits_within(10 * SECOND));
    }
}

/// Any hosts may pause for a few seconds at a time, or list their disks slowly.
#[test]
fn no_short_pauses_or_slow_listings_stop_the_commits() {
    for_each_seed(pause_briefly);
}

/// With these seeds, hosts that commits need are seldom awake together.
#[test]
fn launched_hosts_commit_though_they_are_mostly_paused() {
    [169, 699, 727, 1841]
        .into_iter()
        .for_each(|seed| pause_briefly(&mut crate::random::draw_world(seed, false)));
}

fn pause_briefly(world: &mut World) {
    world.boot_all();
    let mut habits = Vec::new();
    let share = [0.2, 0.5, 1.0][world.random.below(3) as usize];
    for host in world.hosts() {
        if world.random.chance(share) {
            habits.push(draw_habit(world, host, [100, 150]));
        } else if world.random.chance(0.3) {
            world.machines[host.index()].listing_delay = STEP * world.random.below(750) as u32;
        }
    }
    world.log(format_args!("{habits:?}"));
    assert!(world.keeps_committing(&habits, 300 * SECOND), "commits stop");
}

/// Seed 4469 of the test of short pauses draws these hosts. The first is awake for a twenty-fourth of the time.
#[test]
fn two_hosts_commit_though_both_are_mostly_paused() {
    let setup = Setup { racks: vec![0, 1], starter: Starter::Launcher, has_site_etcd: true, ..endless(2) };
    let mut world = World::new(4469, Setup { checkpoint_every: None, ..setup });
    let habits = [(0, [6, 137], 1839), (1, [28, 80], 1375)].map(|(host, spans, phase)| Habit {
        host: HostId(host),
        spans: spans.map(|steps| STEP * steps),
        phase: STEP * phase,
        restarts: false,
    });
    world.boot_all();
    assert!(world.keeps_committing(&habits, 300 * SECOND), "commits stop");
}

#[test]
fn timeouts_stretch_for_paused_hosts_within_a_few_epochs_and_not_for_long_after_the_pauses() {
    let mut world = under_way(Setup { starter: Starter::Hand, ..endless(3) });
    let habits = [(0, [30, 190]), (1, [40, 140]), (2, [35, 160])].map(|(host, spans)| Habit {
        host: HostId(host),
        spans: spans.map(|steps| STEP * steps),
        phase: Duration::ZERO,
        restarts: false,
    });
    assert!(world.keeps_committing(&habits, 60 * SECOND));
    assert!(world.promises.plans.len() <= 4, "{} epochs", world.promises.plans.len());
    world.run_for(30 * SECOND);
    let (silent, epochs) = (HostId((world.last_plan().leader.0 + 1) % 3), world.promises.plans.len());
    world.pause(silent, 60 * SECOND);
    assert!(world.run_until(2 * SECOND, |world| world.promises.plans.len() > epochs));
}

/// Hosts that commits can do without may be away for any time, and may restart.
#[test]
fn no_hosts_that_come_and_go_stop_the_commits_of_enough_sound_ones() {
    for_each_seed(|world| {
        world.boot_all();
        assert!(world.commits_within(20 * SECOND));
        let (mut habits, mut sound) = (Vec::new(), Vec::from_iter(world.hosts()));
        for _ in 0..4 {
            let host = world.pick_host();
            let rest = Vec::from_iter(sound.iter().copied().filter(|&other| other != host));
            if rest.len() < sound.len() && world.is_enough_to_commit(&rest) {
                let longest = [50, 200, 1000][world.random.below(3) as usize];
                habits.push(Habit {
                    restarts: world.random.chance(0.3),
                    ..draw_habit(world, host, [longest; 2])
                });
                sound = rest;
            }
        }
        world.log(format_args!("{habits:?}"));
        world.despite(&habits, 10 * SECOND, |_| false);
        assert!(world.keeps_committing(&habits, 200 * SECOND), "commits stop");
    });
}

/// A leader that no etcd has answered has only its experience to keep the lead by.
#[test]
fn no_first_host_that_keeps_restarting_takes_the_lead_while_etcd_is_down() {
    for_each_seed(|world| {
        if !world.is_enough_to_commit(&Vec::from_iter(world.hosts().skip(1))) {
            return;
        }
        *world = World::new(world.random.bits(), Setup { has_site_etcd: true, ..world.setup.clone() });
        world.is_etcd_down = true;
        world.boot_all();
        world.run_for(5 * SECOND);
        world.crash(HostId(0));
        world.run_for(2 * SECOND);
        let spans = [5, 15].map(|least| SECOND * least + STEP * world.random.below(250) as u32);
        let habit = Habit { host: HostId(0), spans, phase: Duration::ZERO, restarts: true };
        assert!(!world.despite(&[habit], 80 * SECOND, |world| world.last_plan().leader == HostId(0)));
        world.is_etcd_down = false;
        assert!(world.keeps_committing(&[habit], 20 * SECOND), "commits stop");
    });
}

/// Each span is of so many steps at most.
fn draw_habit(world: &mut World, host: HostId, longest: [u64; 2]) -> Habit {
    let spans = longest.map(|steps| STEP * (5 + world.random.below(steps) as u32));
    Habit { host, spans, phase: STEP * world.random.below(2000) as u32, restarts: false }
}

impl World {
    /// Whether these hosts are on most machines, and have room for a commit's copies.
    pub fn is_enough_to_commit(&self, hosts: &[HostId]) -> bool {
        let count = |hosts: &[HostId], part: fn(&Location) -> Option<HostId>| {
            BTreeSet::from_iter(hosts.iter().map(|host| part(&self.promises.locations[host.index()]))).len()
        };
        let all = Vec::from_iter(self.hosts());
        let [machines, all_machines] = [hosts, &all].map(|hosts| count(hosts, |at| Some(at.machine)));
        hosts.len() >= 3
            && hosts.len() * 2 > all.len()
            && machines * 2 > all_machines
            && machines >= all_machines.min(3)
            && count(hosts, |at| at.rack) >= count(&all, |at| at.rack).min(2)
    }
}

#[test]
fn a_launched_host_that_has_left_for_good_is_not_needed_after_the_next_power_cut() {
    let mut world = under_way(Setup { starter: Starter::Launcher, ..endless(7) });
    world.cut_power();
    (0..4).for_each(|host| world.boot(HostId(host)));
    world.run_for(60 * SECOND);
    for host in hosts([6, 5]) {
        world.boot(host);
        world.run_for(3 * SECOND);
        if host == HostId(6) {
            world.crash(host);
            world.run_for(20 * SECOND);
        }
    }
    world.cut_power();
    (0..6).for_each(|host| world.boot(HostId(host)));
    assert!(world.commits_within(120 * SECOND));
}

/// Each epoch is over before the absent host's lease would have run out, if that were counted from the epoch's start.
#[test]
fn workers_that_keep_being_killed_do_not_stop_the_commits_while_a_host_is_away() {
    for (has_site_etcd, has_store) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut world = under_way(Setup { starter: Starter::Hand, has_site_etcd, has_store, ..endless(5) });
        world.crash(HostId(4));
        for _ in 0..6 {
            let before = world.promises.announced;
            for kill in 0..20 {
                world.kill_worker(HostId(kill % 4));
                world.run_for(SECOND * 3 / 5);
            }
            assert!(world.promises.announced > before, "{has_site_etcd}, {has_store}");
        }
    }
}
