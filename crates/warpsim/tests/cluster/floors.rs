//! No commit is taken back by old disks, by another hosts file, or by another way to start the run; and commits resume.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;

use crate::files::{json_in, records_in, whole};
use crate::launcher::{launch, launch_on_own_disks, own_disk};
use crate::site::{SCENARIO, Site, WARPSIM, has_root, signal};
use crate::wiring::{Wiring, shell};

const LACKS_LAUNCHER: &str =
    "the launcher's folder that keeps this run's last commit is found again, or --take-over";

/// Waits until the run has said these words and has taken more checkpoints, none of which it may announce.
pub fn assert_commits_wait(site: &mut Site, words: &str, disk: usize) {
    site.wait_until("the run says why", |site| site.stderr().contains(words).then_some(()));
    site.skip_lines();
    let records = |site: &Site| records_in(&site.disk(disk)).len();
    let commits = |site: &Site| site.lines().iter().filter(|(_, line)| line["type"] == "commit").count();
    let (recorded, announced) = (records(site), commits(site));
    site.wait_until("checkpoints go on", |site| (records(site) >= recorded + 6).then_some(()));
    assert_eq!(commits(site), announced);
}

pub fn go_on(site: &mut Site, change: impl FnOnce(&mut Site)) {
    site.cut_power();
    assert_no_line_goes_back(site, change);
}

/// Does something, and demands a new commit before which no host prints a line below the last.
fn assert_no_line_goes_back(site: &mut Site, change: impl FnOnce(&mut Site)) {
    site.skip_lines();
    let (floor, earlier) = (site.committed(), site.lines().len());
    change(site);
    site.await_commit();
    for (_, line) in site.lines().split_off(earlier) {
        let is_claim = line["type"] == "commit" || line["type"] == "resumed";
        assert!(!is_claim || line["time_ps"].as_u64() >= Some(floor), "{line} after a commit at {floor}");
    }
}

/// A machine is off while there is a file of its name.
fn launch_unless_off(site: &mut Site) {
    launch(site, "6", &format!("[ -e {:?}/$machine ] && exit 255;", site.path("")));
}

/// Ends a launcher, and then the hosts that outlive it.
fn kill_launch(site: &mut Site) {
    site.kill(0);
    site.wait_until("no process is left", |site| {
        let alive = site.alive();
        alive.iter().for_each(|(pid, _)| shell(&format!("kill -9 {pid} || true")));
        alive.is_empty().then_some(())
    });
}

#[test]
fn hosts_started_by_hand_wait_for_the_one_disk_that_knows_the_last_commit() {
    let mut site = Site::under_way(Wiring::loopback(6));
    go_on(&mut site, |site| {
        (0..5).for_each(|host| fs::remove_dir_all(site.disk(host)).unwrap());
        (0..5).for_each(|host| site.start(host));
        assert_commits_wait(site, "such as host 5 is gone for good, remove its line", 0);
        site.start(5);
    });
}

#[test]
fn machines_find_their_checkpoints_under_other_numbers_and_addresses() {
    let mut site = Site::under_way(Wiring::loopback(4));
    for disks in [&[1, 2, 3, 0][..], &[2, 3, 1]] {
        go_on(&mut site, |site| {
            site.list_hosts(disks.len());
            for (host, &disk) in disks.iter().enumerate() {
                site.spawn(site.host_command(host), site.disk(disk));
            }
        });
    }
    assert!(!site.has_recomputed());
}

#[test]
fn under_another_hosts_file_commits_wait_for_half_of_the_former_machines() {
    let mut site = Site::under_way(Wiring::loopback(5));
    let start = |site: &mut Site, disks: [usize; 3]| {
        (0..3).for_each(|host| site.spawn(site.host_command(host), site.disk(disks[host])))
    };
    // So that the two disks which are kept have synced the run's id.
    site.wait_until("all hosts print it", |site| {
        (0..5).all(|host| site.lines_by(host).iter().any(|line| line["type"] == "commit")).then_some(())
    });
    go_on(&mut site, |site| {
        site.list_hosts(3);
        start(site, [5, 3, 4]);
        assert_commits_wait(site, "only 2 of the former 5 machines", 3);
        site.cut_power();
        start(site, [2, 3, 4]);
    });
}

/// Puts copies of the other hosts' folders beside the last one's, over any earlier copies.
fn gather_on_the_last_machine(site: &Site, hosts: usize) {
    let into = site.disk(hosts - 1).join("hosts");
    for host in 0..hosts - 1 {
        // A host that runs may rename or prune a file meanwhile.
        shell(&format!("cp -a {:?} {into:?} || true", site.disk(host).join(format!("hosts/{host}"))));
    }
}

fn run_on_one_machine(site: &mut Site, machine: usize) {
    let mut command = Command::new(WARPSIM);
    command.args(["run", SCENARIO, "--workers", "2"]);
    site.spawn(command, site.disk(machine));
}

fn assert_old_copies_are_no_witnesses(go_past_them: impl FnOnce(&mut Site)) {
    let mut site = Site::under_way(Wiring::loopback(4));
    let await_own_commits = |site: &mut Site| {
        let commits = |site: &Site| site.lines_by(3).iter().filter(|line| line["type"] == "commit").count();
        let before = commits(site);
        site.wait_until("the last host prints commits", |site| (commits(site) >= before + 4).then_some(()));
    };
    await_own_commits(&mut site);
    go_past_them(&mut site);
    await_own_commits(&mut site);
    site.kill(3);
    (0..3).for_each(|_| site.await_commit());
    go_on(&mut site, |site| {
        // The first start takes the copies over as its own, so the second must remember what they were.
        for _ in 0..2 {
            run_on_one_machine(site, 3);
            assert_commits_wait(site, "only 1 of the former 4 machines", 3);
            site.cut_power();
        }
        gather_on_the_last_machine(site, 4);
        site.flags = "--take-over".into();
        run_on_one_machine(site, 3);
    });
}

#[test]
fn old_copies_of_other_hosts_folders_do_not_stand_in_for_their_machines() {
    assert_old_copies_are_no_witnesses(|site| {
        site.cut_power();
        gather_on_the_last_machine(site, 4);
        site.start_all();
    });
}

#[test]
fn copies_that_were_made_while_the_run_went_on_do_not_stand_in_for_their_machines() {
    assert_old_copies_are_no_witnesses(|site| gather_on_the_last_machine(site, 4));
}

#[test]
fn copies_that_were_made_just_before_an_epoch_ended_do_not_stand_in_for_their_machines() {
    assert_old_copies_are_no_witnesses(|site| {
        site.skip_lines();
        signal(&site.pid(0), Signal::STOP);
        gather_on_the_last_machine(site, 4);
        site.await_line("started", |_| true);
        signal(&site.pid(0), Signal::CONT);
    });
}

#[test]
fn copies_do_not_stand_in_for_their_machines_after_a_start_with_a_wrong_hosts_file() {
    assert_old_copies_are_no_witnesses(|site| {
        site.cut_power();
        site.list_racks(&["rack=a", "rack=a", "rack=b", "rack=b"]);
        let said = site.stderr().len();
        site.start(3);
        site.wait_until("it waits", |site| site.stderr()[said..].contains(" of 4 ").then_some(()));
        site.cut_power();
        site.list_hosts(4);
        site.start_all();
        site.wait_until("all print a commit", |site| {
            let last = |host| site.lines_by(host).into_iter().rfind(|line| line["type"] == "commit");
            (0..4).all(|host| last(host).is_some_and(|it| it["time_ps"] == site.committed())).then_some(())
        });
        gather_on_the_last_machine(site, 4);
    });
}

#[test]
fn copies_do_not_stand_in_for_their_machines_once_a_host_has_come_back_from_a_wrong_hosts_file() {
    assert_old_copies_are_no_witnesses(|site| {
        site.kill(3);
        site.await_epoch(3, |_| true);
        site.list_racks(&["rack=a", "rack=a", "rack=b", "rack=b"]);
        let said = site.stderr().len();
        site.start(3);
        site.wait_until("it waits", |site| site.stderr()[said..].contains(" of 4 ").then_some(()));
        site.kill(3);
        site.list_hosts(4);
        site.start(3);
        site.await_epoch(4, |_| true);
        (0..5).for_each(|_| site.await_commit());
        gather_on_the_last_machine(site, 4);
    });
}

#[test]
fn copies_that_a_run_has_once_taken_over_do_not_stand_in_for_their_machines() {
    assert_old_copies_are_no_witnesses(|site| {
        site.cut_power();
        gather_on_the_last_machine(site, 4);
        site.flags = "--take-over".into();
        go_on(site, |site| run_on_one_machine(site, 3));
        site.cut_power();
        site.flags.clear();
        site.start_all();
    });
}

#[test]
fn a_run_takes_over_on_one_machine_from_copies_of_the_others_folders() {
    let mut site = Site::new(Wiring::loopback(4));
    site.flags = "--until 20us".into();
    (0..4).for_each(|host| site.start(host));
    (0..4).for_each(|host| assert_eq!(site.await_exit(host), Some(0)));
    for host in 1..4 {
        shell(&format!("cp -a {:?}/hosts/{host} {:?}/hosts", site.disk(host), site.disk(0)));
    }
    for until in [30_000_000, 40_000_000, 50_000_000] {
        site.flags = format!("--until {until}ps --take-over");
        site.run(&["--sequential"]);
        assert_eq!((site.await_exit(0), site.committed()), (Some(0), until));
    }
    site.flags.clear();
    site.start(0);
    site.wait_until("it waits", |site| {
        site.stderr().contains("waiting for more hosts: 1 of 4").then_some(())
    });
    site.flags = "--take-over".into();
    go_on(&mut site, |site| run_on_one_machine(site, 0));
    assert!(!site.has_recomputed());
}

#[test]
fn a_store_that_is_not_mounted_does_not_stand_in_for_the_former_machines_until_it_is() {
    let mut site = Site::new(Wiring::loopback(4));
    let (store, away) = (site.path("store"), site.path("away"));
    site.flags = format!("--store {} --run-name day1", store.display());
    // The last machine lacks the mount at its first start too.
    site.start(3);
    site.wait_until("it waits", |site| site.stderr().contains("waiting for more hosts").then_some(()));
    site.cut_power();
    let bare = site.path("bare");
    fs::rename(&store, &bare).unwrap();
    site.start_all();
    site.wait_until("the last host prints a commit", |site| {
        site.lines_by(3).iter().any(|line| line["type"] == "commit").then_some(())
    });
    site.kill(3);
    (0..3).for_each(|_| site.await_commit());
    go_on(&mut site, |site| {
        fs::rename(&store, &away).and_then(|()| fs::rename(&bare, &store)).unwrap();
        for _ in 0..2 {
            run_on_one_machine(site, 3);
            assert_commits_wait(site, "the store that keeps this run's last commit is found again", 3);
            site.cut_power();
        }
        shell(&format!("rm -r {store:?}; mv {away:?} {store:?}"));
        run_on_one_machine(site, 3);
    });
}

#[test]
fn a_mounted_store_stands_in_for_machines_that_recorded_nothing_in_it() {
    let mut site = Site::new(Wiring::loopback(4));
    site.flags = format!("--store {} --run-name day1", site.path("store").display());
    site.start_all();
    site.wait_until("the last host has a record", |site| whole(records_in(&site.disk(3))).pop());
    site.cut_power();
    site.list_racks(&["rack=a", "rack=a", "rack=b", "rack=b"]);
    let interval = std::mem::replace(&mut site.checkpoint_every, "1h");
    site.skip_lines();
    (0..4).for_each(|host| site.start(host));
    site.await_line("resumed", |_| true);
    site.checkpoint_every = interval;
    go_on(&mut site, |site| run_on_one_machine(site, 3));
}

#[test]
fn a_launchers_record_outlives_every_hosts_disk_and_binds_a_plain_run_too() {
    let mut site = Site::new(Wiring::loopback(3));
    launch(&mut site, "3", "");
    (0..3).for_each(|_| site.await_commit());
    kill_launch(&mut site);
    go_on(&mut site, |site| {
        fs::remove_dir_all(site.disk(0).join("hosts")).unwrap();
        launch(site, "3", "");
        site.await_line("recomputing", |_| true);
    });
    kill_launch(&mut site);
    go_on(&mut site, |site| {
        fs::remove_dir_all(site.disk(0).join("hosts")).unwrap();
        site.run(&["--workers", "2"]);
        site.await_line("recomputing", |_| true);
    });
    site.finish();
}

#[test]
fn a_launcher_that_has_lost_its_folder_waits_until_it_takes_over() {
    let mut site = Site::new(Wiring::loopback(6));
    launch_unless_off(&mut site);
    site.await_commit();
    kill_launch(&mut site);
    go_on(&mut site, |site| {
        fs::remove_dir_all(site.disk(0).join("launcher")).unwrap();
        let switch = site.path(&site.wiring.address(5));
        fs::write(&switch, "").unwrap();
        launch_unless_off(site);
        assert_commits_wait(site, LACKS_LAUNCHER, 0);
        kill_launch(site);
        site.flags = "--take-over".into();
        launch_unless_off(site);
        assert_commits_wait(site, "--take-over has waited 30 s", 0);
        fs::remove_file(&switch).unwrap();
    });
}

/// The only former machine that is still listed has missed the same commits as the copy.
#[test]
fn an_old_copy_of_a_launchers_folder_does_not_stand_in_for_its_hosts() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(8));
    site.list_hosts(6);
    let prelude = format!("[ -e {:?}/$machine ] && exit 255; {}", site.path(""), own_disk(&site));
    launch(&mut site, "6", &prelude);
    let last_disk = site.path(&format!("disk-of-{}", site.wiring.address(5)));
    site.await_commit();
    site.wait_until("the last machine has recorded commits", |_| records_in(&last_disk).get(1).map(drop));
    kill_launch(&mut site);
    let (folder, backup) = (site.disk(0).join("launcher"), site.path("backup"));
    shell(&format!("cp -a {folder:?} {backup:?}"));
    fs::write(site.path(&site.wiring.address(5)), "").unwrap();
    go_on(&mut site, |site| launch(site, "6", &prelude));
    (0..3).for_each(|_| site.await_commit());
    kill_launch(&mut site);

    shell(&format!("rm -r {folder:?} {:?}; cp -a {backup:?} {folder:?}", site.path(&site.wiring.address(5))));
    let list = |site: &Site, machines: &[usize]| {
        let lines = machines.iter().map(|&machine| site.wiring.address(machine) + "\n");
        fs::write(site.path("hosts"), String::from_iter(lines)).unwrap();
    };
    go_on(&mut site, |site| {
        let earlier = site.lines().len();
        list(site, &[5, 6, 7]);
        launch(site, "6", &prelude);
        site.wait_until("the run says why it waits", |site| {
            assert!(site.lines()[earlier..].iter().all(|(_, it)| it["type"] != "commit"), "it has committed");
            site.stderr().contains(LACKS_LAUNCHER).then_some(())
        });
        kill_launch(site);
        list(site, &[5, 0, 1, 2]);
        site.flags = "--take-over".into();
        launch(site, "6", &prelude);
    });
}

#[test]
fn a_copy_of_a_launchers_folder_that_lacks_its_secret_does_not_stand_in_for_its_hosts() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(4));
    launch_on_own_disks(&mut site);
    let last_disk = site.path(&format!("disk-of-{}", site.wiring.address(3)));
    site.await_commit();
    site.wait_until("the last machine has recorded commits", |_| records_in(&last_disk).get(2).map(drop));
    kill_launch(&mut site);
    let (launcher, out) = (site.disk(0).join("launcher"), site.disk(3));
    shell(&format!("cp -a {last_disk:?} {out:?}; cp -a {launcher:?} {out:?}; rm {out:?}/launcher/secret"));
    run_on_one_machine(&mut site, 3);
    assert_commits_wait(&mut site, LACKS_LAUNCHER, 3);
}

/// As when a job is queued again, and its new nodes include the one on which it was launched before.
#[test]
fn a_former_launchers_record_on_a_listed_machine_stands_in_for_its_hosts() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(7));
    site.list_hosts(5);
    launch_on_own_disks(&mut site);
    site.await_commit();
    kill_launch(&mut site);
    go_on(&mut site, |site| {
        let kept = site.path(&format!("disk-of-{}", site.wiring.address(0)));
        fs::rename(site.disk(0).join("launcher"), kept.join("launcher")).unwrap();
        let lines = [5, 0, 6].map(|host| site.wiring.address(host) + "\n");
        fs::write(site.path("hosts"), lines.concat()).unwrap();
        launch_on_own_disks(site);
    });
}

#[test]
fn a_run_that_began_on_the_launchers_machine_goes_on_from_its_last_commit_on_others() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(2));
    site.run(&["--workers", "2"]);
    site.await_commit();
    go_on(&mut site, |site| {
        launch_on_own_disks(site);
        site.await_line("recomputing", |_| true);
    });
}

#[test]
fn a_launcher_holds_back_the_commits_that_it_cannot_record() {
    let mut site = Site::new(Wiring::loopback(2));
    launch(&mut site, "2", "");
    site.await_commit();
    let folder = records_in(&site.disk(0).join("launcher"))[0].parent().unwrap().to_owned();
    // A write makes its folder again if that is missing.
    site.wait_until("a file is in its place", |_| {
        _ = fs::remove_dir_all(&folder);
        fs::write(&folder, "").ok()
    });
    assert_commits_wait(&mut site, "until the launcher can record them", 0);
    fs::remove_file(&folder).unwrap();
    site.await_commit();
    site.finish();
}

#[test]
fn a_launch_commits_though_a_machine_never_starts_and_again_after_a_power_cut() {
    let mut site = Site::new(Wiring::loopback(6));
    fs::write(site.path(&site.wiring.address(5).to_string()), "").unwrap();
    launch_unless_off(&mut site);
    site.await_commit();
    kill_launch(&mut site);
    go_on(&mut site, launch_unless_off);
    site.finish();
}

#[test]
fn a_launch_with_fewer_lines_stops_every_host_of_the_last() {
    let mut site = Site::new(Wiring::loopback(3));
    launch(&mut site, "3", "");
    site.await_commit();
    site.wait_until("all hosts have started", |site| {
        (site.disk(0).join("hosts/2/control/socket").exists()).then_some(())
    });
    go_on(&mut site, |site| {
        site.list_hosts(2);
        launch(site, "3", "");
    });
    let is_third =
        |pid| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|words| words.ends_with(b"--index\x002\0"));
    site.wait_until("the third host is gone", |site| {
        site.alive().into_iter().all(|(pid, _)| !is_third(pid)).then_some(())
    });
    let log = fs::read_to_string(site.disk(0).join("hosts/2/log")).unwrap();
    assert!(log.contains("taken over by another launch"), "it went on to the end");
    signal(&site.pid(0), Signal::INT);
    site.assert_no_process_is_left();
}

#[test]
fn fewer_hosts_find_the_checkpoint_on_a_file_system_without_locks() {
    let mut site = Site::new(Wiring::loopback(1));
    let (source, library) = (site.path("no-locks.c"), site.path("no-locks.so"));
    let no_locks = "#define _GNU_SOURCE
        #include <errno.h>
        #include <linux/fcntl.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int flock(int file, int how) { errno = ENOSYS; return -1; }
        int fcntl(int file, int command, long argument) {
            if (command == F_OFD_SETLK || command == F_OFD_GETLK) return flock(file, 0);
            return syscall(SYS_fcntl, file, command, argument);
        }";
    fs::write(&source, no_locks).unwrap();
    shell(&format!("cc -shared -fPIC -o {library:?} {source:?}"));
    site.run(&["--hosts", "5", "--workers", "5", "--until", "50us"]);
    assert_eq!(site.await_exit(0), Some(0));
    go_on(&mut site, |site| {
        let mut command = Command::new(WARPSIM);
        command.args(["run", SCENARIO, "--workers", "2"]).env("LD_PRELOAD", &library);
        site.spawn(command, site.disk(0));
    });
    assert!(!site.has_recomputed());
}

#[test]
fn a_flipped_bit_in_any_field_of_authority_json_is_named_and_moves_no_stop() {
    let run_until = |site: &mut Site, until: u64| {
        site.flags = format!("--until {until}us");
        (0..3).for_each(|host| site.start(host));
        assert_eq!([0, 1, 2].map(|host| site.await_exit(host)), [Some(0); 3]);
        assert_eq!(site.committed(), until * 1_000_000);
    };
    // The last `machines` names this host. Each flip leaves a digit, so that the file can still be parsed.
    for (host, key, digit, bit) in
        [(0, "floor", 0, 4), (0, "committed", 0, 4), (1, "machines", 0, 8), (1, "id", 9, 1)]
    {
        let mut site = Site::new(Wiring::loopback(3));
        [10, 11].into_iter().for_each(|until| run_until(&mut site, until));
        let file = site.disk(host).join(format!("hosts/{host}/authority.json"));
        let text = fs::read_to_string(&file).unwrap();
        let (field, mut bytes) = (text.rfind(&format!("\"{key}\":")).unwrap(), text.into_bytes());
        *bytes[field..].iter_mut().filter(|byte| byte.is_ascii_digit()).nth(digit).unwrap() ^= bit;
        fs::write(&file, bytes).unwrap();
        run_until(&mut site, 20);
        assert!(site.stderr().contains("authority.json is damaged"), "{key}: {}", site.stderr());
    }
}

#[test]
fn a_folder_that_cannot_be_listed_stops_neither_a_launcher_nor_the_other_hosts() {
    let mut site = Site::new(Wiring::loopback(6));
    launch(&mut site, "6", "");
    site.await_commit();
    let folder = site.disk(0).join("hosts/5");
    let records =
        site.wait_until("it has a record", |_| Some(records_in(&folder).pop()?.parent()?.to_owned()));
    kill_launch(&mut site);
    fs::remove_dir_all(&records).unwrap();
    fs::write(&records, "").unwrap();
    go_on(&mut site, |site| launch(site, "6", ""));
    assert!(site.stderr().contains("it is passed over"), "{}", site.stderr());
}

#[test]
fn a_file_that_is_named_like_a_hosts_folder_stops_no_run() {
    let mut site = Site::new(Wiring::loopback(1));
    for until in ["10us", "20us"] {
        site.run(&["--workers", "2", "--until", until]);
        assert_eq!(site.await_exit(0), Some(0));
        fs::write(site.disk(0).join("hosts/7"), "").unwrap();
    }
}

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
