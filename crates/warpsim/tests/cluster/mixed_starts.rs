//! No commit is taken back when launchers, plain runs and sequential runs take turns in one folder.

use std::fs;
use std::path::PathBuf;

use crate::files::{json_in, records_in, whole};
use crate::floors::{assert_no_line_goes_back, kill_launch};
use crate::launcher::{launch, launch_on_own_disks, own_disk};
use crate::site::{Site, has_root};
use crate::wiring::Wiring;

/// Holds back the hosts of a launcher that has these flags, while another takes the run to 290 µs on other machines.
/// They start once the files that are returned have been removed.
fn overtake_a_launcher(site: &mut Site, flags: &str) -> [PathBuf; 2] {
    let (gates, waiting) = ([0, 1].map(|host| site.path(&site.wiring.address(host))), site.path("waiting"));
    gates.iter().for_each(|gate| fs::write(gate, "").unwrap());
    site.list_hosts(2);
    let prelude =
        format!("while [ -e {:?}/$machine ]; do touch {waiting:?}; sleep 0.1; done;", site.path(""));
    let prelude = prelude + &own_disk(site);
    site.flags = flags.into();
    launch(site, "2", &prelude);
    site.wait_until("the first launcher has read its record", |_| waiting.exists().then_some(()));

    fs::write(site.path("hosts"), [2, 3].map(|host| site.wiring.address(host) + "\n").concat()).unwrap();
    site.flags = "--until 290us".into();
    launch(site, "2", &prelude);
    assert_eq!(site.await_exit(0), Some(0));
    gates
}

#[test]
fn a_launcher_prints_no_line_below_those_of_another_that_came_after_it() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(4));
    let gates = overtake_a_launcher(&mut site, "");
    assert_no_line_goes_back(&mut site, |_| gates.iter().for_each(|gate| fs::remove_file(gate).unwrap()));
}

#[test]
fn an_overtaken_launcher_does_not_write_its_partial_result_over_a_later_one() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(4));
    let gates = overtake_a_launcher(&mut site, "--until 50us");
    let later = fs::read_to_string(site.disk(0).join("partial.json")).unwrap();
    gates.iter().for_each(|gate| fs::remove_file(gate).unwrap());
    site.assert_no_process_is_left();
    assert!(fs::read_to_string(site.disk(0).join("partial.json")).unwrap() == later, "it was written over");
    assert!(site.stderr().contains("another launcher has taken the run on"), "{}", site.stderr());
}

#[test]
fn a_launcher_that_attaches_keeps_to_the_commit_of_a_plain_run_in_between() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(2));
    site.flags = "--until 600us".into();
    launch_on_own_disks(&mut site);
    site.await_commit();
    site.kill(0);
    (site.flags, site.is_paced) = ("--until 700us".into(), false);
    site.run(&["--workers", "2"]);
    assert_eq!(site.await_exit(0), Some(0));

    let earlier = site.lines().len();
    site.skip_lines();
    (site.flags, site.is_paced) = ("--until 600us".into(), true);
    launch_on_own_disks(&mut site);
    site.await_line("started", |_| true);
    site.remove_pause_file();
    assert_eq!(site.await_exit(0), Some(0));
    let mut claims = site.lines().split_off(earlier);
    claims.retain(|(_, line)| line["type"] == "commit" || line["type"] == "resumed");
    assert!(
        !claims.is_empty() && claims.iter().all(|(_, line)| line["time_ps"] == 700_000_000),
        "{claims:?}"
    );
}

#[test]
fn a_folder_that_was_removed_only_at_the_launcher_does_not_answer_with_the_hosts_later_commit() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(2));
    let launch_until = |site: &mut Site, until: &str| {
        site.flags = format!("--until {until}");
        launch_on_own_disks(site);
        let status = site.await_exit(0);
        site.assert_no_process_is_left();
        status
    };
    assert_eq!(launch_until(&mut site, "100us"), Some(0));
    fs::remove_dir_all(site.disk(0)).unwrap();
    for _ in 0..2 {
        assert_eq!(launch_until(&mut site, "50us"), Some(2));
        assert!(!site.disk(0).join("partial.json").exists());
    }
    // It may have been lost instead.
    assert_eq!(["100us --take-over", "50us"].map(|until| launch_until(&mut site, until)), [Some(0); 2]);
}

#[test]
fn a_sequential_run_announces_nothing_on_a_machine_that_may_have_missed_commits() {
    let mut site = Site::new(Wiring::loopback(5));
    site.flags = "--until 20us".into();
    (0..5).for_each(|host| site.start(host));
    (0..5).for_each(|host| assert_eq!(site.await_exit(host), Some(0)));
    let run_alone = |site: &mut Site, until: u64| {
        site.flags = format!("--until {until}ps");
        site.run(&["--sequential"]);
        assert_eq!(site.await_exit(0), Some(0));
        assert_eq!(json_in(&site.disk(0).join("partial.json")).unwrap()["until_ps"], until);
        site.committed() == until
    };
    assert!(!run_alone(&mut site, 30_000_000) && !run_alone(&mut site, 40_000_000));
    // The rest could not have committed by themselves.
    for host in [1, 2] {
        let folder = format!("hosts/{host}");
        fs::rename(site.disk(host).join(&folder), site.disk(0).join(folder)).unwrap();
    }
    assert!(run_alone(&mut site, 50_000_000));
}

/// Launches from the first host's machine. The others have disks of their own. Nothing comes back while there is a file `mute`.
fn launch_from_first_host(site: &mut Site, until: &str) {
    site.flags = format!("--until {until}");
    let (first, mute, others) = (site.wiring.address(0).to_string(), site.path("mute"), own_disk(site));
    let first = first.split(':').next().unwrap();
    let link = format!("[ -e {mute:?} ] && exec 3>&1 >/dev/null");
    launch(site, "6", &format!("{link}; [ $machine = {first} ] && exec sh -c \"$*\"; {others}"));
}

fn status_from_first_host(site: &mut Site, until: &str) -> Option<i32> {
    launch_from_first_host(site, until);
    let status = site.await_exit(0);
    site.assert_no_process_is_left();
    status
}

fn removed_on_first_host() -> Site {
    let mut site = Site::new(Wiring::loopback(2));
    assert_eq!(status_from_first_host(&mut site, "100us"), Some(0));
    assert!(site.disk(0).join("hosts/0").exists());
    fs::remove_dir_all(site.disk(0)).unwrap();
    site
}

#[test]
fn a_sequential_run_announces_nothing_at_a_second_try_on_a_launchers_machine_that_is_a_host() {
    if !has_root() {
        return;
    }
    let mut site = removed_on_first_host();
    for _ in 0..2 {
        assert_eq!(status_from_first_host(&mut site, "50us"), Some(2));
        assert!(!site.disk(0).join("partial.json").exists());
    }
    assert_eq!(status_from_first_host(&mut site, "100us --take-over"), Some(0));
}

#[test]
fn a_sequential_run_announces_nothing_after_a_launch_that_was_killed_before_it_heard_of_a_commit() {
    if !has_root() {
        return;
    }
    let mut site = removed_on_first_host();
    fs::write(site.path("mute"), "").unwrap();
    launch_from_first_host(&mut site, "50us");
    site.wait_until("the first host records it", |site| whole(records_in(&site.disk(0))).pop());
    kill_launch(&mut site);
    fs::remove_file(site.path("mute")).unwrap();
    assert_eq!(
        status_from_first_host(&mut site, "50us"),
        Some(2),
        "it answered with the removed run's commit"
    );
}
