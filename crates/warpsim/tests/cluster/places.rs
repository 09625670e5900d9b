//! A run is found again wherever its folder has gone, and by whichever login its machines were reached.

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use crate::former_machines::{assert_no_line_goes_back, cut_power_of_launch};
use crate::launcher::{launch, launch_on_own_disks};
use crate::membership::list;
use crate::site::{SCENARIO, Site, WARPSIM, has_root, signal};
use crate::wiring::{Wiring, shell};

/// What a launch is given. Each machine has a disk of its own for each `login` and each `{index}`.
#[derive(Clone, Copy)]
struct Launch {
    folder: &'static str,
    login: &'static str,
    machines: [usize; 3],
}

const FIRST: Launch = Launch { folder: "first", login: "ssh", machines: [0, 1, 2] };

impl Launch {
    fn start(self, site: &mut Site) {
        let (own, disks, down) = (site.path("own"), site.path("disks"), site.path("down"));
        let slow = site.path("slow");
        let script = format!(
            "grep -qsx $2 {down:?} && exit 255; test -e {slow:?} && . {slow:?}
            disk={disks:?}/$1-$2-$3; shift 3; mkdir -p $disk
            exec unshare --mount sh -c 'mount --bind $0 {own:?}; exec \"$@\"' $disk \"$@\""
        );
        fs::write(site.path("login"), script).unwrap();
        let lines = self.machines.map(|machine| site.wiring.address(machine) + "\n");
        fs::write(site.path("hosts"), lines.concat()).unwrap();
        let out = own.join(self.folder);
        fs::create_dir_all(own).unwrap();
        let mut command = Command::new(WARPSIM);
        command.args(["run", SCENARIO, "--workers", "3", "--hosts"]).arg(site.path("hosts"));
        let login = format!("sh {} {} {{host}} {{index}}", site.path("login").display(), self.login);
        command.args(["--launch", &login]);
        site.spawn_as(command, &out, site.disk(0));
    }
}

fn under_way() -> Site {
    let mut site = Site::new(Wiring::loopback(6));
    FIRST.start(&mut site);
    (0..2).for_each(|_| site.await_commit());
    site
}

/// The law of places. Each change that hides the hosts' disks from the next launch is made alone, and with all others.
#[test]
fn no_change_of_path_login_or_order_loses_a_commit_or_leaves_a_host_behind() {
    if !has_root() {
        return;
    }
    for next in [
        Launch { folder: "second", ..FIRST },
        Launch { login: "other", ..FIRST },
        Launch { machines: [1, 2, 0], ..FIRST },
        Launch { folder: "second", login: "other", machines: [4, 3, 0] },
    ] {
        let mut site = under_way();
        let former = site.roster()["hosts"].clone();
        site.kill(0);
        fs::rename(site.path("own/first"), site.path("own").join(next.folder)).unwrap();
        site.survive(3, |site| next.start(site));
        assert!(!site.has_recomputed(), "it computes again");
        let is_former = |pid| former.as_array().unwrap().iter().any(|host| host["pid"] == pid);
        assert!(!site.alive().into_iter().any(|(pid, _)| is_former(pid)), "a former host is left");
    }
}

#[test]
fn a_renamed_folder_resumes_whatever_has_become_of_one_copy_of_its_list_of_machines() {
    if !has_root() {
        return;
    }
    for damage in ["printf x 1<>machines.json", "sed -i s/first/firsu/g machines.json", "rm machines.json"] {
        let mut site = under_way();
        cut_power_of_launch(&mut site);
        shell(&format!(
            "cd {:?}; mv first second; cd second/launcher/*/commits/..; {damage}",
            site.path("own")
        ));
        site.survive(3, |site| Launch { folder: "second", ..FIRST }.start(site));
        assert!(!site.has_recomputed(), "it computes again after `{damage}`");
    }
}

/// The hosts of a killed launcher go on pruning, while a copy of its folder waits for a slow login.
fn resume_in_a_copy(then: &str, after_wait: &str) -> bool {
    let mut site = under_way();
    let former = site.roster()["hosts"].clone();
    site.kill(0);
    shell(&format!("cd {:?}; cp -a first second; {then}", site.path("own")));
    let slow =
        format!("case \"$2 $*\" in '{} '*name-build) sleep 3; {after_wait};; esac", site.wiring.address(2));
    fs::write(site.path("slow"), slow).unwrap();
    site.skip_lines();
    Launch { folder: "second", ..FIRST }.start(&mut site);
    site.await_commit();
    assert!(!site.has_recomputed(), "it computes again");
    site.alive().iter().any(|(pid, _)| former.as_array().unwrap().iter().any(|host| host["pid"] == *pid))
}

#[test]
fn a_folder_that_is_moved_to_another_disk_stops_its_former_hosts_and_resumes() {
    assert!(!has_root() || !resume_in_a_copy("rm -r first", "true"), "a former host is left");
}

#[test]
fn a_copy_gets_a_checkpoint_from_its_originals_hosts_while_they_go_on() {
    assert!(!has_root() || resume_in_a_copy("true", "exit 255"), "the original's hosts were stopped");
}

#[test]
fn a_copy_that_has_asked_its_originals_machines_does_not_take_the_original_along() {
    if !has_root() {
        return;
    }
    for has_store in [true, false] {
        let mut site = Site::new(Wiring::loopback(3));
        let store = site.path("store");
        let named = |name| match has_store {
            true => format!("--store {} --run-name {name}", store.display()),
            false => String::new(),
        };
        site.flags = named("a") + " --until 10us";
        FIRST.start(&mut site);
        assert_eq!(site.await_exit(0), Some(0));
        shell(&format!("cd {:?}; cp -a first second", site.path("own")));
        // As if the launcher had been killed before it had gathered anything.
        shell(&format!("rm -rf {:?}/launcher/*/gathered", site.path("own/second")));
        for (folder, name, until) in [("second", "b", 40_000_000), ("first", "a", 20_000_000)] {
            site.flags = format!("{} --until {until}ps", named(name));
            Launch { folder, ..FIRST }.start(&mut site);
            assert_eq!(site.await_exit(0), Some(0));
            let last = site.lines().into_iter().rfind(|(_, line)| line["type"] == "commit").unwrap().1;
            assert_eq!(last["time_ps"], until);
        }
    }
}

/// The machines that are added may be `known` to the launcher, from a launch that reached none.
fn resume_beside_read_only_disks(known: bool) {
    let mut site = Site::new(Wiring::loopback(7));
    list(&site, 0..3);
    launch_on_own_disks(&mut site);
    site.await_commit();
    cut_power_of_launch(&mut site);
    let old = [0, 1, 2].map(|machine| site.wiring.address(machine)).join("|");
    let prelude = crate::launcher::own_disk(&site).replace("--bind", "--bind $options");
    list(&site, 0..7);
    if known {
        let tried = site.path("tried");
        fs::write(site.path("ssh"), format!("touch {tried:?}; exit 255")).unwrap();
        launch(&mut site, "7", "");
        site.wait_until("it logs in", |_| tried.exists().then_some(()));
        cut_power_of_launch(&mut site);
    }
    fs::remove_file(site.path("ssh")).unwrap();
    launch(&mut site, "7", &format!("case $machine in {old}) export options=-r;; esac; {prelude}"));
    site.await_commit();
    assert!(!site.has_recomputed(), "it computes again");
}

#[test]
fn a_launch_with_more_machines_fetches_the_checkpoint_from_disks_that_have_turned_read_only() {
    if has_root() {
        resume_beside_read_only_disks(false);
    }
}

#[test]
fn machines_whose_hosts_cannot_start_are_asked_before_anything_is_computed_again() {
    if has_root() {
        resume_beside_read_only_disks(true);
    }
}

#[test]
fn a_signal_while_the_former_machines_are_asked_starts_no_host() {
    if !has_root() {
        return;
    }
    let mut site = under_way();
    cut_power_of_launch(&mut site);
    let (tried, earlier) = (site.path("tried"), site.lines().len());
    fs::write(site.path("slow"), format!("case $* in *name-build) touch {tried:?}; exit 255;; esac"))
        .unwrap();
    Launch { machines: [3, 4, 5], ..FIRST }.start(&mut site);
    site.wait_until("it logs in", |_| tried.exists().then_some(()));
    signal(&site.pid(0), Signal::TERM);
    assert_ne!(site.await_exit(0), Some(0));
    assert_eq!(Vec::from_iter(site.lines()[earlier..].iter().map(|(_, line)| &line["type"])), ["preempted"]);
    assert!(!site.path(&format!("disks/ssh-{}-0", site.wiring.address(3))).exists(), "a host was started");
}

#[test]
fn a_signal_while_a_replaced_machine_is_asked_stops_the_hosts_of_the_others() {
    if !has_root() {
        return;
    }
    let mut site = under_way();
    let (former, tried) = (site.roster()["hosts"][0]["pid"].clone(), site.path("tried"));
    site.kill(0);
    fs::write(site.path("slow"), format!("case $* in *name-build) touch {tried:?}; exit 255;; esac"))
        .unwrap();
    Launch { machines: [0, 1, 3], ..FIRST }.start(&mut site);
    site.wait_until("it logs in", |_| tried.exists().then_some(()));
    signal(&site.pid(0), Signal::TERM);
    assert_ne!(site.await_exit(0), Some(0));
    assert!(site.alive().iter().all(|(pid, _)| former != *pid), "it is left running");
}

/// They refuse every login until the launcher has given them up and starts its hosts.
#[test]
fn a_renamed_folder_asks_the_machines_that_come_back_late() {
    if !has_root() {
        return;
    }
    let mut site = under_way();
    cut_power_of_launch(&mut site);
    fs::rename(site.path("own/first"), site.path("own/second")).unwrap();
    let slow = site.path("slow");
    fs::write(&slow, format!("case $* in *name-build) exit 255;; *) : >{slow:?};; esac")).unwrap();
    Launch { folder: "second", ..FIRST }.start(&mut site);
    site.await_commit();
    assert!(!site.has_recomputed(), "it computes again");
}

#[test]
fn the_hosts_of_a_renamed_folder_are_stopped_though_the_run_has_a_store() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = format!("--store {}", site.path("store").display());
    FIRST.start(&mut site);
    site.await_commit();
    let former = site.roster()["leader"].clone();
    let former = site.roster()["hosts"][former.as_u64().unwrap() as usize]["pid"].clone();
    site.kill(0);
    fs::rename(site.path("own/first"), site.path("own/second")).unwrap();
    site.survive(3, |site| Launch { folder: "second", ..FIRST }.start(site));
    assert!(!site.alive().iter().any(|(pid, _)| *pid == former), "a former host is left");
}

/// Moves the run, and puts the launcher's folder back as it was before. Meanwhile the first machines are `down`, or not.
fn roll_back_after_a_move(down: bool) {
    let (mut site, later) = (under_way(), Launch { machines: [3, 4, 5], ..FIRST });
    let (out, old) = (site.path("own/first"), site.path("old"));
    site.flags = format!("--until {}ps", site.committed() + 100_000_000);
    site.kill(0);
    FIRST.start(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    shell(&format!("cp -a {out:?} {old:?}"));
    let refusing = FIRST.machines.map(|machine| site.wiring.address(machine) + "\n");
    fs::write(site.path("down"), if down { refusing.concat() } else { String::new() }).unwrap();
    for _ in 0..2 {
        site.flags = format!("--until {}ps", site.committed() + 10_000_000);
        later.start(&mut site);
        assert_eq!(site.await_exit(0), Some(0));
        fs::write(site.path("down"), "").unwrap();
    }
    shell(&format!("rm -r {out:?}; mv {old:?} {out:?}"));
    site.flags.clear();
    assert_no_line_goes_back(&mut site, |site| FIRST.start(site));
}

#[test]
fn an_old_launcher_asks_the_later_machines_under_the_numbers_that_they_had() {
    if has_root() {
        roll_back_after_a_move(false);
    }
}

#[test]
fn machines_that_were_down_as_the_run_left_them_get_their_notes_later() {
    if has_root() {
        roll_back_after_a_move(true);
    }
}

#[test]
fn a_folder_that_its_machines_no_longer_share_gives_them_its_checkpoint() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = "--until 20us".into();
    launch(&mut site, "6", "");
    assert_eq!(site.await_exit(0), Some(0));
    site.flags.clear();
    fs::remove_file(site.path("ssh")).unwrap();
    site.survive(3, launch_on_own_disks);
    assert!(!site.has_recomputed(), "it computes again");
    site.finish();
}

#[test]
fn a_folder_keeps_its_id_through_a_change_of_mode_where_files_have_no_times_of_birth() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(6));
    // A kernel that has no `statx` tells no such time.
    let (source, library) = (site.path("no-births.c"), site.path("no-births.so"));
    fs::write(&source, "#include <errno.h>\nint statx() { errno = ENOSYS; return -1; }\n").unwrap();
    shell(&format!("cc -shared -fPIC {source:?} -o {library:?}"));
    for (machines, until) in [(0..3, "10us"), (3..6, "20us")] {
        list(&site, machines);
        let mut command = Command::new(WARPSIM);
        command.args(["run", SCENARIO, "--workers", "3", "--launch", "env", "--until", until, "--hosts"]);
        command.arg(site.path("hosts")).env("LD_PRELOAD", &library);
        site.spawn(command, site.disk(0));
        assert_eq!(site.await_exit(0), Some(0));
        shell(&format!("chmod -R go-w {:?}", site.disk(0)));
    }
    assert_eq!(site.committed(), 20_000_000);
}

/// Starts a launch whose logins only keep what they are sent, and kills it. Returns what delivers those.
fn die_while_logging_in(site: &mut Site) -> String {
    let (sent, ssh) = (site.path("sent-"), site.path("ssh"));
    fs::write(&ssh, format!("head -n 1 >{sent:?}$1; shift; echo \"$*\" >{sent:?}$$.sh; exec sleep 600"))
        .unwrap();
    site.flags = "--until 290us".into();
    launch(site, "6", "");
    let commands = site.wait_until("all logins have begun", |site| {
        let files = crate::files::files_in(&site.path("")).into_iter();
        let commands = files.filter(|it| it.extension().is_some_and(|it| it == "sh")).map(fs::read_to_string);
        Some(Vec::from_iter(commands.flatten().filter(|it| it.ends_with('\n')))).filter(|it| it.len() == 3)
    });
    cut_power_of_launch(site);
    site.flags.clear();
    fs::remove_file(ssh).unwrap();
    let first = commands.iter().find(|command| command.ends_with("--index 0\n")).unwrap();
    format!("timeout 60 {} <{sent:?}{} >/dev/null", first.trim_end(), site.wiring.address(0))
}

#[test]
fn the_late_login_of_a_dead_launcher_stops_no_host_of_a_later_one() {
    let mut site = Site::new(Wiring::loopback(3));
    let late_login = die_while_logging_in(&mut site);
    launch(&mut site, "6", "");
    site.await_commit();
    shell(&late_login);
    site.await_commit();
    site.finish();
}

#[test]
fn a_launcher_whose_number_has_gone_back_still_replaces_its_former_hosts() {
    let mut site = Site::new(Wiring::loopback(3));
    let set_number = |site: &Site, number: u64| {
        shell(&format!("for file in {:?}/launcher/*/start; do printf {number} >$file; done", site.disk(0)))
    };
    site.flags = "--until 10us".into();
    launch(&mut site, "6", "");
    assert_eq!(site.await_exit(0), Some(0));
    set_number(&site, u64::MAX / 2);
    site.flags.clear();
    site.survive(3, |site| launch(site, "6", ""));
    site.kill(0);
    set_number(&site, 0);
    site.survive(3, |site| launch(site, "3", ""));
    site.finish();
}

#[test]
fn a_move_fetches_the_checkpoint_though_a_machine_that_stays_lists_all_of_it() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(5));
    list(&site, 0..3);
    launch_on_own_disks(&mut site);
    site.await_commit();
    cut_power_of_launch(&mut site);
    let disk = site.path(&format!("disk-of-{}", site.wiring.address(2)));
    shell(&format!("for file in {disk:?}/hosts/*/*/checkpoints/*; do printf damage 1<>$file; done"));
    list(&site, 2..5);
    site.survive(3, launch_on_own_disks);
    assert!(!site.has_recomputed(), "it computes again");
}

/// Each machine's first login brings its host's end, and none of its rows.
#[test]
fn a_partial_result_has_its_tables_though_the_first_logins_lose_the_rows() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    let (first, lost, disk) = (site.path("first-"), site.path("lost"), crate::launcher::own_disk(&site));
    // A piece is the third kind of the fourth kind of message.
    let script = format!(
        "machine=$1; shift; mkdir {first:?}$machine 2>/dev/null && loses=1; {disk} sh -c \"$*\" | while read -r line; do
            case $line in 'warpsim>Aw'[I-L]*) test $loses && touch {lost:?} && continue;; esac; printf '%s\\n' \"$line\"
        done"
    );
    fs::write(site.path("ssh"), script).unwrap();
    site.overrides.push(r#"output.records=["messages"]"#);
    site.flags = "--until 100us".into();
    launch(&mut site, "6", "");
    assert_eq!(site.await_exit(0), Some(0));
    assert!(lost.exists(), "no rows were lost");
    assert!(site.disk(0).join("tables/messages.parquet").exists(), "{}", site.stderr());
}
