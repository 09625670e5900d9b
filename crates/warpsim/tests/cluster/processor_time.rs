//! `cpu_s` in `run.json`, held against what the kernel has counted for all of a run's processes.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Signal, getpid, set_child_subreaper};

use crate::files::json_in;
use crate::site::{SCENARIO, Site, WARPSIM, signal};
use crate::wiring::Wiring;

/// Keeps a shell busy for two seconds of processor time, however long that takes.
const SPIN: &str = "while read -a stat </proc/self/stat; ((stat[13] + stat[14] < 200)); do :; done";
/// More than processes use to exit, once `run.json` is written, and less than any one that spins.
const LEFT_OUT: f64 = 1.8;

/// The seconds that a process's past children have used, by its `stat` file.
fn of_children(stat: &str) -> f64 {
    stat.split(' ').skip(15).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / 100.0
}

#[test]
fn cpu_s_counts_the_launcher_and_its_hosts_once() {
    check_cpu_s(|_| ["--hosts", "3"].map(String::from).into(), |site| site.kill_worker(0));
}

#[test]
fn cpu_s_counts_a_leader_that_was_killed_though_no_other_host_outlives_it() {
    let hosts = |site: &Site| {
        site.list_hosts(1);
        let (script, spun) = (site.path("ssh"), site.path("spun"));
        fs::write(&script, format!("[ -e {spun:?} ] || {{ touch {spun:?}; {SPIN}; }}; exec \"$@\"")).unwrap();
        vec![
            format!("--hosts={}", site.path("hosts").display()),
            format!("--launch=bash {}", script.display()),
        ]
    };
    check_cpu_s(hosts, |site| signal(&site.roster()["hosts"][0]["pid"], Signal::KILL));
}

fn check_cpu_s(hosts: fn(&Site) -> Vec<String>, fault: fn(&Site)) {
    let mut site = Site::new(Wiring::loopback(3));
    let total = site.path("total");
    let mut command = Command::new("bash");
    // The shell waits for every process that has its pipe, and adopts those whose host has been killed.
    let script =
        format!("exec 4>&1; _=$({SPIN}; exec \"$@\" 3>&1 >&4) || exit; cat /proc/$$/stat >{total:?}; exit");
    #[allow(unsafe_code)]
    // SAFETY: the closure makes only system calls.
    unsafe {
        command.pre_exec(|| Ok(set_child_subreaper(Some(getpid()))?))
    };
    command.args(["-c", &script, "-", WARPSIM, "run", SCENARIO, "--workers", "3"]).args(hosts(&site));
    site.spawn(command, site.disk(0));
    site.await_commit();
    fault(&site);
    site.await_commit();
    site.finish();

    let used = of_children(&fs::read_to_string(total).unwrap());
    let counted = json_in(&site.disk(0).join("run.json")).unwrap()["cpu_s"].as_f64().unwrap();
    println!("{counted} s were counted of {used} s");
    // The kernel rounds both of its figures down to a tick.
    assert!(used - LEFT_OUT < counted && counted <= used + 0.02);
}

/// `cargo run` ends so, and the kernel goes on counting the compiler among the program's past children.
#[test]
fn cpu_s_leaves_out_the_children_of_a_program_that_has_become_warpsim() {
    for how in ["--sequential", "--workers=2"] {
        let folder = tempfile::tempdir().unwrap();
        let script = format!("( ({SPIN}); exec \"$@\" ) >/dev/null || exit; cat /proc/$$/stat; exit");
        let mut command = Command::new("bash");
        command.args(["-c", &script, "-", WARPSIM, "run", SCENARIO, how, "--out"]).arg(folder.path());
        let used = of_children(&String::from_utf8(command.output().unwrap().stdout).unwrap());
        let counted = json_in(&folder.path().join("run.json")).unwrap()["cpu_s"].as_f64().unwrap();
        assert!(counted < used - 1.0, "{how}: {counted} s were counted of {used} s");
    }
}
