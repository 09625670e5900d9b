//! Links of the leader that fail for good, one way or both. The other hosts are sound, and must commit without it.

use warpsim_model::Time;
use warpsim_recovery::HostId;

use crate::random::for_each_seed;
use crate::world::{STEP, Setup, World};
use crate::{SECOND, hosts, under_way};

impl World {
    /// A commit that was under way may come all the same, so it takes three.
    fn commits_go_on(&mut self) -> bool {
        (0..3).all(|_| self.commits_within(100 * SECOND))
    }

    fn deafen(&mut self, deaf: HostId) {
        self.one_way_cuts.extend(self.hosts().filter(|&host| host != deaf).map(|host| (host, deaf)));
    }
}

#[test]
fn a_leader_that_is_heard_but_hears_nobody_is_replaced() {
    for has_site_etcd in [false, true] {
        let mut world = under_way(Setup { has_site_etcd, end: Time::MAX, ..Setup::of(5) });
        world.deafen(world.last_plan().leader);
        world.run_for(SECOND);
        assert!(world.commits_within(15 * SECOND) && world.commits_go_on());
        world.heal();
        assert!(world.run_until(100 * SECOND, |world| world.working().len() == 5) && world.commits_go_on());
    }
}

#[test]
fn a_leader_that_is_deaf_from_the_start_is_replaced() {
    let mut world = World::new(1, Setup { has_site_etcd: true, end: Time::MAX, ..Setup::of(5) });
    world.deafen(HostId(0));
    world.boot_all();
    assert!(world.commits_go_on());
}

/// Hosts 1 and 2 hear two leaders, and neither has most of the hosts without them.
#[test]
fn a_leader_that_is_cut_off_from_half_of_the_hosts_is_replaced() {
    let mut world = under_way(Setup { end: Time::MAX, ..Setup::of(6) });
    world.cuts.extend(hosts([3, 4, 5]).map(|host| (HostId(0), host)));
    assert!(world.commits_go_on());
}

#[test]
fn no_lasting_loss_on_the_leaders_links_stops_the_commits_of_the_others() {
    for_each_seed(|world| {
        world.boot_all();
        for _ in 0..2 {
            assert!(world.commits_go_on());
            let (leader, wait) = (world.last_plan().leader, STEP * world.random.below(50) as u32);
            let mut sound = Vec::from_iter(world.hosts().filter(|&host| host != leader));
            if !world.is_enough_to_commit(&sound) {
                return;
            }
            world.run_for(wait);
            let [deafness, muteness] = [(); 2].map(|()| [0.0, 0.3, 0.6, 1.0][world.random.below(4) as usize]);
            for &other in &sound {
                world.one_way_cuts.extend(world.random.chance(deafness).then_some((other, leader)));
                world.one_way_cuts.extend(world.random.chance(muteness).then_some((leader, other)));
            }
            world.log(format_args!("nothing gets through {:?}", world.one_way_cuts));
            let dead = sound.swap_remove(world.random.below(sound.len() as u64) as usize);
            if world.random.chance(0.3) && world.is_enough_to_commit(&sound) {
                world.crash(dead);
            }
            assert!(world.commits_go_on(), "commits stop");
            world.heal();
            world.run_for(10 * SECOND);
        }
    });
}

/// Each has seen so many view changes that it would lead in the place of a host that has only just started.
#[test]
fn two_hosts_that_have_each_led_in_vain_from_the_start_commit_once_they_meet() {
    let mut world = under_way(Setup { end: Time::MAX, ..Setup::of(2) });
    world.cut_power();
    world.cut_off(&[HostId(0)]);
    world.run_for(3 * SECOND);
    world.boot_all();
    world.run_for(30 * SECOND);
    for _ in 0..40 {
        world.run_for(4 * SECOND);
        world.hosts().for_each(|host| world.kill_worker(host));
    }
    world.heal();
    assert!(world.commits_go_on(), "{:?}", world.failures);
}
