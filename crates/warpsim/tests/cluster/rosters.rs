//! All hosts go by one roster, whoever has told them of it.

use std::fs;

use rustix::process::Signal;

use crate::launcher::{launch, launched, pid_of};
use crate::membership::{guest_command, guest_of_launcher, list};
use crate::site::{Site, signal};
use crate::wiring::Wiring;

#[test]
fn hosts_whose_lines_get_another_name_and_a_rack_stay_as_they_are() {
    let mut site = launched(3);
    let pids = [0, 1, 2].map(|host| pid_of(&mut site, host));
    // The same addresses, with their first number in hexadecimal.
    let line = |host| format!("{} rack=r{host}\n", site.wiring.address(host).replacen("127", "0x7f", 1));
    fs::write(site.path("hosts"), String::from_iter((0..3).map(line))).unwrap();
    site.await_notice("now lists 3 hosts", |site| signal(&site.pid(0), Signal::HUP));
    (0..5).for_each(|_| site.await_commit());
    site.survive(3, |site| site.kill_worker(0));
    assert!(site.roster()["hosts"].as_array().unwrap().iter().all(|host| pids.contains(&host["pid"])));
    site.survive(3, |_| signal(&pids[1], Signal::KILL));
    site.finish();
}

/// A run that was launched on three of four machines.
fn with_room_to_grow() -> Site {
    let mut site = Site::new(Wiring::loopback(4));
    list(&site, 0..3);
    launch(&mut site, "6", "");
    site.await_commit();
    site
}

fn grow(site: &mut Site) {
    list(site, 0..4);
    signal(&site.pid(0), Signal::HUP);
}

#[test]
fn a_guest_works_with_a_machine_that_is_listed_after_it_has_joined() {
    let mut site = with_room_to_grow();
    site.survive(4, |site| site.spawn(guest_of_launcher(site), site.disk(4)));
    site.survive(5, grow);
    site.finish();
}

#[test]
fn a_launch_with_the_first_hosts_file_has_a_host_that_was_added_since_hand_over() {
    let mut site = with_room_to_grow();
    site.survive(4, grow);
    let added = pid_of(&mut site, 3);
    site.kill(0);
    list(&site, 0..3);
    launch(&mut site, "6", "");
    site.wait_until("it has left", |site| site.alive().iter().all(|(pid, _)| *pid != added).then_some(()));
    site.await_commit();
    site.survive(3, |site| signal(&pid_of(site, 2), Signal::KILL));
    site.finish();
}

#[test]
fn a_guest_whose_flags_name_another_run_is_refused() {
    let mut site = Site::under_way(Wiring::loopback(3));
    for (flag, value) in [("--until", "1s"), ("--store", site.path("store").to_str().unwrap())] {
        let mut command = guest_command(&site);
        command.args([flag, value]);
        site.spawn(command, site.disk(3));
        assert_eq!(site.await_exit(3), Some(2));
        assert!(site.stderr().contains(flag), "{}", site.stderr());
    }
    site.finish();
}
