//! Calls on one file that never return, on a disk that answers all else.

use std::fs;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use crate::files::{json_in, pieces_in, records_in};
use crate::launcher::launch;
use crate::membership::guest_of_launcher;
use crate::site::{SCENARIO, Site, WARPSIM, signal};
use crate::wiring::{Wiring, shell};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/hung_files.c");
/// The files that make the calls hang.
const ONCE: &str = "hang-once";
const ALWAYS: &str = "hang-always";

fn recording_site(hosts: usize) -> Site {
    let mut site = Site::new(Wiring::loopback(hosts));
    site.overrides.push(r#"output.records=["messages"]"#);
    shell(&format!("cc -shared -fPIC {SOURCE:?} -o {:?} -ldl", site.path("hung-files.so")));
    site
}

/// Has a command's `call` hang for the paths that contain `part`, when [`hang`] says so.
fn sick(site: &Site, mut command: Command, call: &str, part: &str) -> Command {
    command.env("LD_PRELOAD", site.path("hung-files.so")).env("HANGING_CALL", call).env("HANGING_PATH", part);
    command.env("HANGING_ONCE", site.path(ONCE)).env("HANGING_ALWAYS", site.path(ALWAYS));
    command
}

fn hang(site: &Site, how: &str) {
    fs::write(site.path(how), "").unwrap();
}

/// Starts all hosts, with the same fault on each of the `faulty` ones.
fn start(site: &mut Site, faulty: &[usize], call: &str, part: &str) {
    for host in 0..site.wiring.hosts() {
        match faulty.contains(&host) {
            true => site.spawn(sick(site, site.host_command(host), call, part), site.disk(host)),
            false => site.start(host),
        }
    }
}

#[test]
fn a_lone_host_gets_past_the_write_of_a_piece_that_hangs() {
    let (mut site, mut command) = (recording_site(1), Command::new(WARPSIM));
    command.args(["run", SCENARIO, "--workers", "2"]);
    site.spawn(sick(&site, command, "write", "/rows/"), site.disk(0));
    site.await_commit();
    site.survive(1, |site| hang(site, ONCE));
    site.finish();
}

#[test]
fn another_copy_is_used_if_the_read_of_a_checkpoint_hangs() {
    let mut site = recording_site(3);
    site.start_all();
    site.survive(3, |site| {
        site.cut_power();
        hang(site, ALWAYS);
        start(site, &[1], "read", "/checkpoints/");
    });
    site.wait_until("it says so", |site| site.stderr().contains("waiting for host 1 to read").then_some(()));
    assert!(!site.has_recomputed());
    site.finish();
}

#[test]
fn a_disk_is_listed_without_a_pack_that_hangs() {
    let mut site = recording_site(3);
    let usual = std::mem::replace(&mut site.checkpoint_every, "20ms");
    site.start_all();
    site.wait_until("there are many", |site| (pieces_in(&site.disk(0)).len() >= 150).then_some(()));
    site.survive(3, |site| {
        site.destroy(1);
        site.start(1);
    });
    let is_pack = |file: &String| file.contains("/pack-") && !file.contains('#');
    let pack = site.wait_until("it has a pack", |site| {
        pieces_in(&site.disk(1)).iter().map(|file| file.display().to_string()).find(is_pack)
    });
    // Each checkpoint takes the run further, and it must outlast the read's deadline.
    site.checkpoint_every = usual;
    site.survive(3, |site| {
        site.cut_power();
        hang(site, ALWAYS);
        start(site, &[1], "read", &pack);
    });
    let name = &pack[pack.find("/pack-").unwrap()..];
    site.wait_until("it is named", |site| site.stderr().contains(name).then_some(()));
    assert!(!site.has_recomputed());
    site.finish();
}

/// Its whole disk hangs here. It sits out, so that ends no epoch.
#[test]
fn the_rows_of_a_relieved_host_are_not_waited_for_once_its_disk_hangs() {
    let mut site = recording_site(5);
    let libraries = [site.own_cores(), site.path("hung-files.so")].map(|path| path.display().to_string());
    for host in 0..5 {
        let mut command =
            sick(&site, site.host_command(host), "read probe", site.disk(host).to_str().unwrap());
        command.env("LD_PRELOAD", libraries[..if host == 1 { 2 } else { 1 }].join(" "));
        site.spawn(command, site.disk(host));
    }
    (0..3).for_each(|_| site.await_commit());
    site.starve(1);
    // This time it lists its disk.
    site.survive(4, |site| site.kill_worker(0));
    hang(&site, ALWAYS);
    site.remove_pause_file();
    site.await_line("done", |_| true);
    site.kill(1);
    site.finish();
}

#[test]
fn another_host_publishes_if_the_leaders_tables_hang() {
    let mut site = recording_site(3);
    start(&mut site, &[0, 1, 2], "sync", ".parquet");
    site.await_commit();
    hang(&site, ONCE);
    site.finish();
    assert!(!site.path(ONCE).exists());
}

#[test]
fn another_host_publishes_if_the_leaders_tables_hang_and_a_new_epoch_has_begun() {
    let mut site = recording_site(4);
    start(&mut site, &[0, 1, 2, 3], "sync", ".parquet");
    site.await_commit();
    hang(&site, ONCE);
    site.remove_pause_file();
    site.wait_until("the leader hangs", |site| (!site.path(ONCE).exists()).then_some(()));
    site.kill((site.leader() + 1) % 4);
    site.finish();
}

#[test]
fn a_sequential_run_says_which_file_it_waits_for() {
    let (mut site, mut command) = (recording_site(1), Command::new(WARPSIM));
    command.args(["run", SCENARIO, "--sequential", "--until", "20us", "--out"]).arg(site.disk(0));
    hang(&site, ALWAYS);
    let errors = fs::File::create(site.path("stderr")).unwrap();
    let mut child = sick(&site, command, "sync", "/checkpoints/")
        .env("HOME", site.path("").components().as_path())
        .stderr(errors)
        .spawn()
        .unwrap();
    site.wait_until("it says so", |site| site.stderr().contains("/checkpoints/").then_some(()));
    child.kill().unwrap();
    child.wait().unwrap();
}

/// Nobody could take over from it, and to give up would only lose its work.
#[test]
fn a_run_goes_on_once_a_hung_file_answers_unless_it_is_interrupted() {
    for (call, is_interrupted) in [("write", false), ("sync", false), ("sync", true)] {
        let (mut site, mut command) = (recording_site(1), Command::new(WARPSIM));
        command.args(["run", SCENARIO, "--sequential", "--until", "20us", "--out"]).arg(site.disk(0));
        hang(&site, ALWAYS);
        let mut command = sick(&site, command, call, "/checkpoints/");
        command.env("HANGING_ENDS", "").env("HOME", site.path("").components().as_path());
        let mut child = command.stderr(fs::File::create(site.path("stderr")).unwrap()).spawn().unwrap();
        site.wait_until("it says so", |site| site.stderr().contains("/checkpoints/").then_some(()));
        match is_interrupted {
            true => kill_process(Pid::from_child(&child), Signal::INT).unwrap(),
            false => fs::remove_file(site.path(ALWAYS)).unwrap(),
        }
        let status = site.wait_until("it ends", |_| child.try_wait().unwrap());
        let partial = json_in(&site.disk(0).join("partial.json"));
        assert_eq!([status.success(), partial.is_some()], [!is_interrupted; 2], "{}", site.stderr());
    }
}

#[test]
fn a_commit_that_only_the_store_had_recorded_at_a_crash_is_still_the_runs_own() {
    for hosts in ["", "--hosts 1"] {
        let (mut site, mut command) = (recording_site(1), Command::new(WARPSIM));
        let store = site.path("store");
        site.flags = format!("--store {} --workers 2 {hosts}", store.display());
        site.checkpoint_every = "1h";
        site.run(&["--until", "10us"]);
        assert_eq!(site.await_exit(0), Some(0));

        let records = records_in(&site.disk(0))[0].parent().unwrap().to_owned();
        hang(&site, ONCE);
        command.args(["run", SCENARIO, "--until", "30us"]);
        site.spawn(sick(&site, command, "write", records.to_str().unwrap()), site.disk(0));
        site.wait_until("it writes the disk's record", |site| (!site.path(ONCE).exists()).then_some(()));
        site.cut_power();
        site.assert_no_process_is_left();

        site.run(&["--until", "20us"]);
        assert_eq!(site.await_exit(0), Some(0));
        assert_eq!(json_in(&site.disk(0).join("partial.json")).unwrap()["until_ps"], 30_000_000);
    }
}

#[test]
fn a_commit_that_only_the_store_recorded_is_the_runs_own_under_a_leader_from_outside_its_epoch() {
    let (mut site, mut command) = (recording_site(2), Command::new(WARPSIM));
    let flags = format!("--run-name ours --store {}", site.path("store").display());
    site.checkpoint_every = "1h";
    site.flags = format!("{flags} --workers 2");
    site.run(&["--until", "10us"]);
    assert_eq!(site.await_exit(0), Some(0));

    let records = records_in(&site.disk(0))[0].parent().unwrap().to_owned();
    hang(&site, ONCE);
    command.args(["run", SCENARIO, "--until", "30us"]);
    site.spawn(sick(&site, command, "write", records.to_str().unwrap()), site.disk(0));
    site.wait_until("it writes the disk's record", |site| (!site.path(ONCE).exists()).then_some(()));
    site.cut_power();
    site.assert_no_process_is_left();

    // That folder is now the second machine's, and a new machine leads.
    fs::rename(site.disk(0).join("hosts/0"), site.disk(0).join("hosts/1")).unwrap();
    fs::rename(site.disk(0), site.disk(1)).unwrap();
    site.flags = format!("{flags} --until 20us");
    site.start(0);
    site.wait_until("it leads", |site| site.stderr().contains("1 of 2").then_some(()));
    site.start(1);
    assert_eq!(site.await_exit(0), Some(0));
}

/// A launched run of three hosts that has printed `done`, while its guest has yet to ask for the files: it hangs in checking
/// that its folder is still the run's.
fn done_ahead_of_a_guest() -> Site {
    let mut site = recording_site(3);
    launch(&mut site, "6", "");
    site.await_commit();
    let mut guest = sick(&site, guest_of_launcher(&site), "read", "/job.json");
    guest.env("HANGING_ENDS", "");
    site.survive(4, |site| site.spawn(guest, site.disk(3)));
    hang(&site, ALWAYS);
    site.remove_pause_file();
    site.await_line("done", |_| true);
    site
}

#[test]
fn a_launched_host_that_is_told_to_stop_still_gives_a_guest_the_files() {
    let mut site = done_ahead_of_a_guest();
    // The launcher gets time to tell its hosts to stop, but none to kill them.
    std::thread::sleep(std::time::Duration::from_millis(500));
    signal(&site.pid(0), Signal::STOP);
    assert!(!site.disk(3).join("result.json").exists());
    fs::remove_file(site.path(ALWAYS)).unwrap();
    assert_eq!(site.await_exit(3), Some(0));
    crate::promises::check_files(&[site.disk(3)], &site.overrides);
    signal(&site.pid(0), Signal::CONT);
    site.finish();
}

#[test]
fn a_guest_that_is_too_late_for_the_files_of_a_launched_run_says_who_has_them() {
    let mut site = done_ahead_of_a_guest();
    assert_eq!(site.await_exit(0), Some(0));
    site.wait_until("only the guest is left", |site| (site.alive().len() == 1).then_some(()));
    fs::remove_file(site.path(ALWAYS)).unwrap();
    assert_eq!(site.await_exit(3), Some(0));
    assert!(site.await_line("done", |_| true)["result_hosts"][0].as_u64().unwrap() < 3);
    crate::promises::check_files(&[site.disk(0)], &site.overrides);
}

#[test]
fn a_host_whose_disk_hangs_as_it_reads_the_scenario_says_so() {
    let mut site = recording_site(1);
    hang(&site, ALWAYS);
    start(&mut site, &[0], "read", "scenario.toml");
    site.wait_until("it says so", |site| site.stderr().contains("to be read").then_some(()));
}

#[test]
fn a_lone_host_names_a_worker_that_waits_for_a_disk() {
    let (mut site, mut command) = (Site::new(Wiring::loopback(1)), Command::new(WARPSIM));
    let (source, [library, wait]) = (
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/disk_wait.c"),
        ["wait.so", "wait"].map(|name| site.path(name)),
    );
    crate::wiring::shell(&format!("cc -shared -fPIC {source:?} -o {library:?}; touch {wait:?}"));
    command.args(["run", SCENARIO, "--workers", "1"]).env("LD_PRELOAD", library).env("DISK_WAIT", &wait);
    site.spawn(command, site.disk(0));
    site.await_commit();
    site.await_notice("is waiting for a disk", |site| {
        crate::site::signal(&site.roster()["workers"][0]["pid"], Signal::USR2)
    });
    fs::remove_file(wait).unwrap();
    site.finish();
}
