//! `warpsim run --hosts`: one command for all hosts.

use std::fs;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;

use crate::files::files_in;
use crate::site::{SCENARIO, Site, WARPSIM, has_root, signal};
use crate::wiring::Wiring;

/// Launches through a script that, like `ssh`, takes a name, talks, and has a shell read the rest.
/// `prelude` runs on the machine first.
pub fn launch(site: &mut Site, workers: &str, prelude: &str) {
    let (script, hosts) = (site.path("ssh"), site.path("hosts"));
    if !script.exists() {
        fs::write(
            &script,
            format!("machine=$1; shift; echo \"Welcome to $machine\"; {prelude} sh -c \"$*\""),
        )
        .unwrap();
    }
    let template = format!("sh {} {{host}}", script.display());
    site.run(&["--hosts", hosts.to_str().unwrap(), "--launch", &template, "--workers", workers]);
}

pub fn launch_on_own_disks(site: &mut Site) {
    launch(site, "6", &own_disk(site));
}

/// A prelude by which each machine sees a disk of its own where the launcher has its folder.
pub fn own_disk(site: &Site) -> String {
    let (out, disks) = (site.disk(0), site.path("disk-of-"));
    format!(
        "mkdir -p {disks:?}$machine; unshare --mount sh -c 'mount --bind $0 {out:?}; exec \"$@\"' {disks:?}$machine"
    )
}

/// The pid of a launched host, by the latest `started` line that lists it. A busy machine may keep it out of some.
pub fn pid_of(site: &mut Site, host: usize) -> Value {
    site.wait_until("the host takes part", |site| {
        let starts = site.lines().into_iter().rev().filter(|(_, line)| line["type"] == "started");
        let mut hosts = starts.flat_map(|(_, line)| line["hosts"].as_array().unwrap().clone());
        hosts.find(|listed| listed["host"] == host).map(|listed| listed["pid"].clone())
    })
}

pub fn launched(hosts: usize) -> Site {
    let mut site = Site::new(Wiring::loopback(hosts));
    launch(&mut site, "6", "");
    site.await_commit();
    site
}

#[test]
fn a_host_that_dies_is_started_again() {
    let mut site = Site::new(Wiring::loopback(1));
    site.run(&["--hosts", "4", "--workers", "6"]);
    site.await_commit();
    for victim in [site.leader(), 3] {
        site.survive(4, |site| {
            signal(&site.roster()["hosts"][victim]["pid"], Signal::KILL);
            _ = fs::remove_dir_all(site.disk(0).join(format!("hosts/{victim}")));
        });
    }
    site.survive(3, |site| signal(&site.roster()["hosts"][1]["pid"], Signal::STOP));
    site.finish();
}

#[test]
fn the_run_outlives_its_launcher_and_the_next_attaches() {
    let mut site = launched(3);
    let roster = site.roster();
    site.kill(0);
    site.skip_lines();
    launch(&mut site, "6", "");
    assert_eq!(site.await_line("started", |_| true), roster);
    site.await_commit();
    site.survive(3, |_| signal(&roster["hosts"][1]["pid"], Signal::KILL));
    site.finish();
}

#[test]
fn a_launch_with_other_flags_takes_the_run_over() {
    let mut site = launched(3);
    site.survive(3, |site| {
        site.kill(0);
        launch(site, "4", "");
    });
    assert_eq!(site.roster()["workers"].as_array().unwrap().len(), 4);
    site.finish();
}

#[test]
fn ctrl_c_stops_every_host_and_the_secret_stays_private() {
    let mut site = launched(3);
    let file = site.disk(0).join("launcher/secret");
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o077, 0);
    let command_line =
        fs::read_to_string(format!("/proc/{}/cmdline", site.roster()["hosts"][0]["pid"])).unwrap();
    assert!(command_line.replace('\0', " ").ends_with(" host - --hosts - --index 0 "), "{command_line:?}");
    signal(&site.pid(0), Signal::INT);
    assert_eq!(site.await_exit(0), Some(1));
    site.assert_no_process_is_left();
    site.survive(3, |site| launch(site, "6", ""));
    site.finish();
}

/// One whose disk hangs can't die. Here a debugger keeps its death from the launcher.
#[test]
fn a_launcher_names_a_host_that_does_not_die_and_leaves_it() {
    const HOLD: &str = "import ctypes, sys; assert ctypes.CDLL(None).ptrace(0x4206, int(sys.argv[1]), 0, 0) == 0; \
                        print(flush=True); sys.stdin.read()";
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.run(&["--hosts", "3", "--workers", "3"]);
    site.await_commit();
    let mut debugger = Command::new("python3");
    debugger.args(["-c", HOLD, &pid_of(&mut site, 2).to_string()]);
    let mut debugger = debugger.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    debugger.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    signal(&site.pid(0), Signal::INT);
    assert_eq!(site.await_exit(0), Some(1));
    assert!(site.stderr().contains("host 2 was killed, but has not ended"), "{}", site.stderr());
    debugger.wait().unwrap();
}

#[test]
fn the_result_and_the_tables_come_back_from_machines_that_share_no_disk() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    launch_on_own_disks(&mut site);
    site.finish();
    assert!(!site.disk(0).join("hosts").exists());
}

#[test]
fn a_partial_result_and_its_tables_come_back_though_no_machine_has_the_whole_checkpoint() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(5));
    site.flags = "--until 50us".into();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    let mut sequential = Command::new(WARPSIM);
    sequential.args(["run", SCENARIO, "--sequential", "--until=50us", "--out"]).arg(site.path("alone"));
    assert!(sequential.output().unwrap().status.success());
    let [sent, expected] =
        [site.disk(0), site.path("alone")].map(|out| fs::read(out.join("partial.json")).ok());
    assert!(expected.is_some() && sent == expected, "{}", site.stderr());
    let tables = Vec::from_iter(fs::read_dir(site.path("alone/tables")).unwrap().flatten());
    assert!(tables.len() > 1);
    for table in tables {
        let sent = fs::read(site.disk(0).join("tables").join(table.file_name())).ok();
        assert!(sent == fs::read(table.path()).ok(), "{table:?}: {}", site.stderr());
    }
}

#[test]
fn a_launch_command_that_cannot_work_is_an_error_and_no_hang() {
    let mut site = Site::new(Wiring::loopback(3));
    launch(&mut site, "3", "echo no route to $machine >&2; exit 255;");
    assert_eq!(site.await_exit(0), Some(1));
    assert!(site.stderr().contains("no route to"));
}

/// Only the machine knows its second name, so the launcher can't tell from the hosts file.
#[test]
fn a_new_run_is_refused_if_its_hosts_find_one_machine_under_two_names() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::namespaces(1));
    let (address, names) = (site.wiring.address(0), site.path("etc-hosts"));
    fs::write(&names, format!("{address} alias.invalid\n")).unwrap();
    fs::write(site.path("hosts"), format!("{address}\n").repeat(3) + "alias.invalid:7500\n").unwrap();
    let machine = site.wiring.command(0, "sh");
    launch(&mut site, "4", &format!("{machine:?} -c 'mount --bind {names:?} /etc/hosts; exec \"$@\"' -"));
    assert_eq!(site.await_exit(0), Some(2), "{}", site.stderr());
    assert!(site.stderr().contains("both stand for"), "{}", site.stderr());
}

#[test]
fn overwriting_also_clears_the_disks_of_launched_hosts() {
    overwrite_on_own_disks_after("true");
}

#[test]
fn overwriting_clears_a_disk_whose_files_are_dated_in_the_future() {
    overwrite_on_own_disks_after("touch -d tomorrow disk-of-*/job.json");
}

fn overwrite_on_own_disks_after(script: &str) {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    for flags in ["--set seed=77", "--overwrite"] {
        site.flags = flags.into();
        launch_on_own_disks(&mut site);
        site.remove_pause_file();
        assert_eq!(site.await_exit(0), Some(0), "{}", site.stderr());
        assert!(
            Command::new("sh").args(["-c", script]).current_dir(site.path("")).status().unwrap().success()
        );
    }
    let job = |folder: std::path::PathBuf| fs::read(folder.join("job.json")).unwrap();
    let disks = fs::read_dir(site.path("")).unwrap().map(Result::unwrap);
    let mut disks =
        disks.filter(|disk| disk.file_name().to_string_lossy().starts_with("disk-of-")).peekable();
    assert!(disks.peek().is_some() && disks.all(|disk| job(disk.path()) == job(site.disk(0))));
}

#[test]
fn overwriting_spares_hosts_that_a_relaunch_has_not_reached_whatever_else_the_folder_holds() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    launch_on_own_disks(&mut site);
    site.await_commit();
    site.kill(0);
    fs::write(site.path("ssh"), "exit 255").unwrap();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(1));
    fs::remove_file(site.path("ssh")).unwrap();
    // As is left by a first try on the launcher's machine.
    fs::create_dir_all(site.disk(0).join("hosts/0")).unwrap();
    let before = files_in(&site.disk(0));
    site.flags = "--set seed=77 --overwrite".into();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(2));
    assert_eq!(files_in(&site.disk(0)), before);

    site.flags.clear();
    launch_on_own_disks(&mut site);
    site.remove_pause_file();
    assert_eq!(site.await_exit(0), Some(0), "{}", site.stderr());
}

#[test]
fn overwriting_spares_a_run_whose_hosts_have_outlived_their_launcher_until_it_is_stopped() {
    const OTHER_RUN: &str = "--set seed=77 --overwrite";
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    let launch_with = |site: &mut Site, flags: &str| {
        site.flags = flags.into();
        launch_on_own_disks(site);
    };
    launch_with(&mut site, "");
    site.await_commit();
    site.kill(0);
    let before = files_in(&site.disk(0));
    launch_with(&mut site, OTHER_RUN);
    assert_eq!(site.await_exit(0), Some(2));
    assert_eq!(files_in(&site.disk(0)), before);

    launch_with(&mut site, "");
    site.await_commit();
    signal(&site.pid(0), Signal::INT);
    assert_eq!(site.await_exit(0), Some(1));
    site.assert_no_process_is_left();
    site.remove_pause_file();
    launch_with(&mut site, OTHER_RUN);
    assert_eq!(site.await_exit(0), Some(0));
}
