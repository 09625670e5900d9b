//! Where copies go when machines run several hosts. Each machine has one disk, however many hosts it runs.

use std::collections::BTreeSet;

use warpsim_recovery::{HostId, Location};

use crate::world::{Setup, World};
use crate::{SECOND, hosts};

/// A run under way, whose hosts are on these machines and in these racks.
fn placed(places: &[(u32, u32)]) -> World {
    let mut world = World::new(1, Setup::of(places.len()));
    let locate = |&(machine, rack)| Location { machine: HostId(machine), rack: Some(HostId(rack)) };
    world.promises.locations = places.iter().map(locate).collect();
    world.boot_all();
    assert!(world.commits_within(10 * SECOND));
    world
}

#[test]
fn a_file_that_three_hosts_of_fewer_machines_hold_is_copied_until_three_machines_have_it() {
    let world = placed(&[(0, 0), (0, 0), (0, 0), (3, 0), (3, 0), (5, 0)]);
    for (holders, lacking) in [([0, 1, 2], 2), ([0, 1, 3], 1), ([2, 3, 4], 1), ([0, 4, 5], 0)] {
        let further = world.last_plan().further_holders(&hosts(holders));
        let all = hosts(holders).into_iter().chain(further.clone());
        let machines = BTreeSet::from_iter(all.map(|host| world.promises.locations[host.index()].machine));
        assert_eq!((machines.len(), further.len()), (3, lacking), "{holders:?}");
    }
}

#[test]
fn commits_are_on_three_machines_though_the_only_host_of_a_rack_shares_its_machine() {
    let mut world = placed(&[(0, 0), (0, 1), (2, 0), (3, 0)]);
    assert!(world.commits_within(10 * SECOND));
}

#[test]
fn a_machine_keeps_its_rack_if_a_removed_line_turns_out_to_have_named_it_too() {
    let setup = Setup { racks: vec![0, 0, 0, 0, 1, 1], machines: vec![0, 1, 2, 3, 4, 4], ..Setup::of(6) };
    let mut world = World::new(1, setup.clone());
    world.listed_locations = Some(Setup { machines: Vec::new(), ..setup }.locations());
    world.list_only(0..5);
    assert!(world.commits_again_within(10 * SECOND));
    world.promises.before_edit();
    world.list_only([0, 1, 2, 3, 5]);
    assert!((0..10).all(|_| world.commits_within(10 * SECOND)) && world.has_said("are on one machine"));
}

#[test]
fn a_machine_that_is_listed_by_several_addresses_counts_once() {
    for machines in [vec![0, 1, 0, 3, 0, 1], vec![0, 0, 0, 3], vec![0, 1, 1, 1, 4, 4, 6]] {
        let mut world = World::new(1, Setup { machines: machines.clone(), ..Setup::of(machines.len()) });
        world.listed_locations = Some(Setup::of(machines.len()).locations());
        world.boot_all();
        assert!(world.commits_within(10 * SECOND) && world.has_said("are on one machine"));
        world.crash(HostId(0));
        world.run_for(20 * SECOND);
    }
}
