//! Members of the run's own etcd that run but do not answer, and those that are only slow.

use warpsim_model::Time;
use warpsim_recovery::{EtcdCluster, HostId};

use crate::etcd::Request;
use crate::machine::Sickness;
use crate::random::{for_each_seed, keep_running};
use crate::world::{Setup, World};
use crate::{SECOND, under_way};

/// A long run, with three hosts in each rack.
fn run_on(hosts: u32) -> World {
    let racks = (0..hosts).map(|host| host / 3).collect();
    under_way(Setup { racks, end: Time(1 << 40), ..Setup::of(0) })
}

fn etcd(world: &World) -> EtcdCluster {
    let known = world.machines.iter().filter_map(|machine| machine.disk.memory.etcd(world.hosts_file().id));
    known.max_by_key(|etcd| (etcd.generation, etcd.version)).unwrap()
}

fn voters(world: &World) -> Vec<HostId> {
    etcd(world).voters.iter().map(|voter| voter.host).collect()
}

fn firewall(world: &mut World, host: HostId) {
    world.machines[host.index()].sickness = Some(Sickness::EtcdIsFirewalled);
}

#[test]
fn a_silent_member_is_replaced_so_that_commits_outlive_the_loss_of_any_rack() {
    for silence in [firewall, World::pause_etcd_member] {
        for (voter, rack) in (0..5).flat_map(|voter| (0..3).map(move |rack| (voter, rack))) {
            let mut world = run_on(9);
            let silent = voters(&world)[voter];
            silence(&mut world, silent);
            world.run_for(30 * SECOND);
            (0..3).for_each(|index| world.destroy(HostId(rack * 3 + index)));
            world.run_for(SECOND);
            assert!(world.commits_within(15 * SECOND), "{silent}, rack {rack}");
            assert!(world.has_said(&format!("the etcd member on {silent} does not answer")));
        }
    }
}

#[test]
fn no_faults_take_a_commit_back_while_silent_members_are_replaced() {
    for_each_seed(|world| {
        world.boot_all();
        world.run_for(3 * SECOND);
        for host in world.hosts() {
            match world.random.below(8) {
                0 => firewall(world, host),
                1 => world.pause_etcd_member(host),
                _ => {}
            }
        }
        // The faults begin about when the first members are removed.
        let calm = SECOND * 12 + SECOND * world.random.below(50) as u32 / 10;
        world.run_for(calm);
        world.suffer(15 * SECOND);
        world.machines.iter_mut().for_each(|machine| machine.sickness = None);
        world.heal();
        let before = world.promises.announced;
        assert!(keep_running(world, |world| world.promises.announced > before), "commits never resume");
    });
}

#[test]
fn a_paused_member_is_replaced_on_its_own_host_if_there_is_no_other() {
    let mut world = run_on(3);
    let before = etcd(&world);
    world.pause_etcd_member(before.voters[0].host);
    world.run_for(20 * SECOND);
    let after = etcd(&world);
    assert!(after.id == before.id && after.voters.len() == 3 && !after.voters.contains(&before.voters[0]));
}

#[test]
fn a_learner_that_never_catches_up_gives_way_to_another() {
    for good in 0..4 {
        let mut world = run_on(9);
        let members = voters(&world);
        let mut spare = Vec::from_iter(world.hosts().filter(|host| !members.contains(host)));
        let good = spare.remove(good);
        spare.into_iter().for_each(|host| firewall(&mut world, host));
        world.destroy(members[0]);
        // The three get 20, 40 and 80 s, once the lead has passed to a host that reaches etcd.
        assert!(world.run_until(180 * SECOND, |world| voters(world).contains(&good)), "{good}");
    }
}

/// Firewalls etcd's ports in a rack that has this many voters. Returns the voters that are elsewhere, 30 s later.
fn firewall_rack(voters_there: usize) -> (World, [HostId; 3], Vec<HostId>) {
    let (mut world, rack) = run_in_groups(false, voters_there);
    rack.into_iter().for_each(|host| firewall(&mut world, host));
    world.run_for(30 * SECOND);
    let sound = voters(&world).into_iter().filter(|host| !rack.contains(host)).collect();
    (world, rack, sound)
}

#[test]
fn a_firewalled_rack_costs_no_voter_and_gets_members_again_when_it_is_mended() {
    for voters_there in [1, 2] {
        for (one, other) in (0..6).flat_map(|one| (0..one).map(move |other| (one, other))) {
            let (mut world, _, sound) = firewall_rack(voters_there);
            assert!(sound.len() >= voters(&world).len() / 2 + 3, "a voter that does not vote is missed");
            [one, other].into_iter().for_each(|lost| world.destroy(sound[lost]));
            world.run_for(SECOND);
            assert!(world.commits_within(15 * SECOND), "{voters_there}, {one}, {other}");
        }
        let (mut world, rack, _) = firewall_rack(voters_there);
        world.machines.iter_mut().for_each(|machine| machine.sickness = None);
        assert!(world.run_until(130 * SECOND, |world| voters(world).len() == 5));
        assert!(rack.iter().any(|host| voters(&world).contains(host)) && !is_badly_spread(&world));
    }
}

#[test]
fn a_firewalled_rack_sets_off_no_churn_and_holds_up_no_replacement() {
    let mut world = run_on(9);
    let rack = [6, 7, 8].map(HostId);
    rack.into_iter().for_each(|host| firewall(&mut world, host));
    world.run_for(30 * SECOND);
    let before = etcd(&world);
    let in_rack = |rack| before.voters.iter().filter(|voter| voter.host.0 / 3 == rack).count();
    assert_eq!([0, 1, 2].map(in_rack), [3, 3, 1]);
    assert!(!world.run_until(600 * SECOND, |world| etcd(world).voters != before.voters));
    assert!(etcd(&world).version < before.version + 12);

    // The learner that is being tried there does not hold up a replacement.
    let lost = before.voters.iter().find(|voter| !rack.contains(&voter.host)).unwrap();
    world.destroy(lost.host);
    world.run_for(30 * SECOND);
    assert!(voters(&world).len() == 5 && !etcd(&world).voters.contains(lost) && !is_badly_spread(&world));
}

/// On nine hosts, no machine is left for a lost voter's successor once the stand-ins have joined.
#[test]
fn nor_does_it_where_there_are_machines_to_keep_seven_voters() {
    let racks = (0..12).map(|host| host / 4).collect();
    let mut world = under_way(Setup { racks, end: Time(1 << 40), ..Setup::of(0) });
    let rack = [8, 9, 10, 11].map(HostId);
    rack.into_iter().for_each(|host| firewall(&mut world, host));
    world.run_for(30 * SECOND);
    let before = etcd(&world);
    let in_rack = |rack| before.voters.iter().filter(|voter| voter.host.0 / 4 == rack).count();
    assert_eq!([0, 1, 2].map(in_rack), [3, 3, 1]);
    assert!(!world.run_until(600 * SECOND, |world| etcd(world).voters != before.voters));
    assert!(etcd(&world).version < before.version + 12);

    // The learner that is being tried there does not hold up a replacement.
    let lost = before.voters.iter().find(|voter| !rack.contains(&voter.host)).unwrap();
    world.destroy(lost.host);
    world.run_for(30 * SECOND);
    assert!(voters(&world).len() == 7 && !etcd(&world).voters.contains(lost));
}

/// Voters join one at a time, and one rack has three of the six.
#[test]
#[should_panic(expected = "the rack takes the quorum with it")]
fn commits_outlive_the_loss_of_a_rack_while_only_one_stand_in_has_joined() {
    let (mut world, rack) = run_in_groups(false, 1);
    world.etcd_start = 3 * SECOND;
    rack.into_iter().for_each(|host| firewall(&mut world, host));
    assert!(world.run_until(60 * SECOND, |world| voters(world).len() == 6));
    world.machines.iter_mut().for_each(|machine| machine.sickness = None);
    let lost = voters(&world).last().unwrap().0 / 3;
    (0..3).for_each(|index| world.destroy(HostId(lost * 3 + index)));
    world.run_for(SECOND);
    assert!(world.commits_within(15 * SECOND), "the rack takes the quorum with it");
}

/// There are too few for stand-ins. Without the silent voter, one rack would have most of the others.
#[test]
#[should_panic(expected = "a voter that does not vote is kept")]
fn a_firewalled_rack_costs_no_voter_though_only_five_machines_are_outside_it() {
    let mut world = run_on(8);
    (0..3).for_each(|host| firewall(&mut world, HostId(host)));
    world.run_for(120 * SECOND);
    assert!(voters(&world).iter().all(|host| host.0 >= 3), "a voter that does not vote is kept");
}

#[test]
fn a_stand_in_that_cannot_join_leaves_five_voters_well_spread() {
    let (mut world, rack) = run_in_groups(false, 1);
    let spare = world.hosts().find(|host| !voters(&world).contains(host)).unwrap();
    rack.into_iter().chain([spare]).for_each(|host| firewall(&mut world, host));
    world.run_for(120 * SECOND);
    assert!(!world.run_until(600 * SECOND, |world| voters(world).len() != 5 || is_badly_spread(world)));
}

#[test]
fn no_faults_take_a_commit_back_or_keep_stand_ins_for_ever() {
    for_each_seed(|world| {
        // These runs are long, so they are fewer.
        if !world.random.chance(0.15) {
            return;
        }
        let setup = Setup { racks: (0..9).map(|host| host / 3).collect(), end: Time::MAX, ..Setup::of(0) };
        *world = World::new(world.random.bits(), setup);
        world.boot_all();
        world.run_for(3 * SECOND);
        let rack = world.random.below(3) as u32;
        (0..3).for_each(|index| firewall(world, HostId(rack * 3 + index)));
        let calm = SECOND * 30 + SECOND * world.random.below(150) as u32 / 10;
        world.run_for(calm);
        world.suffer(15 * SECOND);
        world.machines.iter_mut().for_each(|machine| machine.sickness = None);
        world.heal();
        let before = world.promises.announced;
        let is_well = |world: &World| world.promises.announced > before && voters(world).len() == 5;
        assert!(keep_running(world, is_well), "commits never resume, or stand-ins stay");
    });
}

#[test]
fn a_removal_whose_answer_is_lost_does_not_hold_up_the_next() {
    let mut world = run_on(9);
    let mut wanted = etcd(&world);
    let (removed, lost) = (wanted.voters.remove(0), wanted.voters[0]);
    world.serve_etcd(HostId(0), Request::Reconfigure(0, wanted));
    world.destroy(lost.host);
    world.run_for(30 * SECOND);
    let after = etcd(&world).voters;
    assert!(after.len() == 5 && !after.contains(&removed) && !after.contains(&lost));
}

#[test]
fn no_member_is_replaced_while_all_are_slow() {
    // Some answer just in time, and some just too late.
    for seconds in [[1, 2, 3, 5, 7], [3, 3, 3, 20, 20], [0, 0, 9, 9, 9], [9, 9, 9, 40, 40]] {
        let mut world = run_on(9);
        let before = etcd(&world);
        for (voter, seconds) in before.voters.iter().zip(seconds) {
            world.machines[voter.host.index()].etcd_delay = seconds * SECOND;
        }
        world.run_for(120 * SECOND);
        assert_eq!(etcd(&world), before, "{seconds:?}");
    }
}

#[test]
fn a_silent_member_is_found_among_slow_ones() {
    let mut world = run_on(9);
    world.machines.iter_mut().for_each(|machine| machine.etcd_delay = 2 * SECOND);
    let silent = voters(&world)[0];
    world.pause_etcd_member(silent);
    assert!(world.run_until(70 * SECOND, |world| !voters(world).contains(&silent)));
}

#[test]
fn members_that_stall_in_turn_are_not_replaced_for_ever() {
    let mut world = run_on(3);
    let stall_each = |world: &mut World| {
        for host in (0..3).cycle().take(9) {
            world.machines[host].etcd_delay = 60 * SECOND;
            world.run_for(30 * SECOND);
            world.machines[host].etcd_delay = SECOND / 10;
        }
        etcd(world)
    };
    assert_eq!(stall_each(&mut world), stall_each(&mut world));
    assert!(etcd(&world).generation == 1 && voters(&world).len() == 3);
}

#[test]
fn a_learner_that_is_slow_to_start_is_promoted_in_the_end() {
    let mut world = run_on(12);
    world.etcd_start = 100 * SECOND;
    let lost = voters(&world)[0];
    world.destroy(lost);
    world.run_for(10 * SECOND);
    assert!(world.run_until(300 * SECOND, |world| voters(world).len() == 5));
}

/// Nine hosts in three racks, or on three machines. Returns the three of a group that has this many voters.
fn run_in_groups(of_machines: bool, voters_there: usize) -> (World, [HostId; 3]) {
    let mut setup = Setup { end: Time(1 << 40), ..Setup::of(9) };
    let groups = Vec::from_iter((0..9).map(|host| host / 3 * 3));
    *(if of_machines { &mut setup.machines } else { &mut setup.racks }) = groups;
    let world = under_way(setup);
    let mut groups = [6, 3, 0].map(|first| [first, first + 1, first + 2].map(HostId)).into_iter();
    let group =
        groups.find(|it| voters(&world).iter().filter(|host| it.contains(host)).count() == voters_there);
    (world, group.unwrap())
}

fn is_badly_spread(world: &World) -> bool {
    let voters = voters(world);
    (0..3).any(|group| {
        voters.iter().filter(|host| host.0 / 3 == group).count() * 2 >= voters.len() && voters.len() <= 5
    })
}

#[test]
fn a_rack_or_machine_that_is_all_silent_keeps_a_voter() {
    for (of_machines, voters_there) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let (mut world, group) = run_in_groups(of_machines, voters_there);
        // The leader can't read through its members, which vote all the same.
        group.iter().for_each(|host| world.machines[host.index()].etcd_delay = 60 * SECOND);
        assert!(
            !world.run_until(300 * SECOND, |world| is_badly_spread(world)),
            "{of_machines}, {voters_there}"
        );
    }
}

#[test]
fn commits_outlive_the_loss_of_a_rack_just_after_another_was_silent() {
    for (voters_there, lost) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
        let (mut world, rack) = run_in_groups(false, voters_there);
        rack.into_iter().for_each(|host| firewall(&mut world, host));
        world.run_for(100 * SECOND);
        world.machines.iter_mut().for_each(|machine| machine.sickness = None);
        rack.into_iter().for_each(|host| world.destroy(HostId((host.0 + 3 * lost) % 9)));
        world.run_for(SECOND);
        assert!(world.commits_within(15 * SECOND), "{voters_there}, {lost}");
    }
}

#[test]
fn a_paused_member_on_the_only_host_of_a_third_rack_is_replaced() {
    let mut world = run_on(7);
    let before = etcd(&world);
    let paused = before.voters.iter().find(|voter| voter.host == HostId(6)).unwrap();
    world.pause_etcd_member(paused.host);
    world.run_for(60 * SECOND);
    assert!(!etcd(&world).voters.contains(paused), "the paused member is kept");
}

#[test]
fn commits_outlive_the_loss_of_either_rack_once_the_member_of_a_third_has_been_paused() {
    for rack in [0, 3] {
        let mut world = run_on(7);
        world.pause_etcd_member(HostId(6));
        world.run_for(20 * SECOND);
        (rack..rack + 3).for_each(|host| world.destroy(HostId(host)));
        world.run_for(SECOND);
        assert!(world.commits_within(15 * SECOND), "{rack}");
    }
}

/// A real learner waits for each paused member as it joins.
#[test]
fn paused_members_leave_before_their_successors_join() {
    let mut world = run_on(9);
    let paused = voters(&world)[..2].to_vec();
    paused.iter().for_each(|&host| world.pause_etcd_member(host));
    world.etcd_start = 10 * SECOND;
    assert!(world.run_until(20 * SECOND, |world| paused.iter().all(|host| !voters(world).contains(host))));
    assert!(world.run_until(40 * SECOND, |world| voters(world).len() == 5) && !is_badly_spread(&world));
}

#[test]
fn a_host_whose_members_keep_hanging_gets_new_ones_ever_more_rarely() {
    let mut world = run_on(7);
    let before = etcd(&world).version;
    for _ in 0..60 {
        if voters(&world).contains(&HostId(6)) {
            world.pause_etcd_member(HostId(6));
        }
        assert!(world.commits_within(10 * SECOND));
        world.run_for(10 * SECOND);
    }
    // Each replacement is three changes.
    assert!(etcd(&world).version <= before + 3 * 6 && etcd(&world).generation == 1);
}
