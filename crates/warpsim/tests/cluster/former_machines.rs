//! A launch that leaves out the machines of the last commit asks them for it.

use std::fs;
use std::os::unix::fs::MetadataExt;

use rustix::process::Signal;

use crate::launcher::launch_on_own_disks;
use crate::membership::list;
use crate::site::{Site, has_root, signal};
use crate::wiring::{Wiring, shell};

fn launched_on_four_of_seven() -> Site {
    let mut site = Site::new(Wiring::loopback(7));
    list(&site, 0..4);
    launch_on_own_disks(&mut site);
    site.await_commit();
    site
}

/// The launcher's record is then behind the hosts', as it would be if its disk had been rolled back.
#[test]
fn a_run_whose_launcher_was_killed_resumes_on_other_machines_from_the_former_ones_last_commit() {
    if !has_root() {
        return;
    }
    let mut site = launched_on_four_of_seven();
    let (former, leader) = (site.roster()["hosts"].clone(), site.leader());
    site.kill(0);
    let disk = site.path(&format!("disk-of-{}", site.wiring.address(leader)));
    let recorded = site.wait_until("the hosts have gone on", |site| {
        let records =
            crate::files::files_in(&disk).into_iter().filter(|it| it.with_file_name("").ends_with("commits"));
        let times = records.filter_map(|record| record.file_name()?.to_str()?.get(..20)?.parse::<u64>().ok());
        // The last may still be a draft.
        std::collections::BTreeSet::from_iter(times)
            .into_iter()
            .nth_back(1)
            .filter(|&time| time > site.committed())
    });
    list(&site, 4..7);
    site.skip_lines();
    launch_on_own_disks(&mut site);
    assert!(site.await_line("resumed", |_| true)["time_ps"].as_u64() >= Some(recorded));
    assert!(!site.has_recomputed());
    site.wait_until("the former hosts have ended", |site| {
        let is_former = |pid| former.as_array().unwrap().iter().any(|host| host["pid"] == pid);
        (!site.alive().into_iter().any(|(pid, _)| is_former(pid))).then_some(())
    });
    site.finish();
    assert!(!site.disk(0).join("launcher/launched").exists());
}

#[test]
fn a_run_whose_launcher_was_killed_resumes_on_other_machines_though_it_gains_a_store() {
    if !has_root() {
        return;
    }
    let mut site = launched_on_four_of_seven();
    site.kill(0);
    list(&site, 4..7);
    site.flags = format!("--store {}", site.path("store").display());
    site.survive(3, launch_on_own_disks);
    assert!(!site.has_recomputed());
    site.finish();
}

#[test]
fn a_run_whose_former_machines_have_lost_their_files_computes_its_last_commit_again() {
    if !has_root() {
        return;
    }
    let mut site = launched_on_four_of_seven();
    cut_power_of_launch(&mut site);
    for host in 0..4 {
        fs::remove_dir_all(site.path(&format!("disk-of-{}", site.wiring.address(host)))).unwrap();
    }
    list(&site, 4..7);
    launch_on_own_disks(&mut site);
    site.finish();
    assert!(site.has_recomputed());
}

#[test]
fn a_run_that_was_stopped_on_one_machine_resumes_on_others() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.run(&["--workers", "2", "--until", "20us"]);
    assert_eq!(site.await_exit(0), Some(0));
    site.survive(3, launch_on_own_disks);
    assert!(!site.has_recomputed());
    site.finish();
}

#[test]
fn a_run_whose_launcher_was_killed_resumes_on_that_machine_alone() {
    if !has_root() {
        return;
    }
    let mut site = launched_on_four_of_seven();
    site.kill(0);
    site.skip_lines();
    let earlier = site.lines().len();
    site.run(&["--workers", "2"]);
    site.wait_until("it resumes", |site| {
        assert!(!site.has_recomputed(), "it computes again");
        site.lines()[earlier..].iter().any(|(_, line)| line["type"] == "resumed").then_some(())
    });
}

/// Kills the launcher and then its hosts.
pub fn cut_power_of_launch(site: &mut Site) {
    site.kill(0);
    site.wait_until("the hosts are dead", |site| {
        let alive = site.alive();
        let pids = alive.iter().filter_map(|(pid, _)| rustix::process::Pid::from_raw(pid.as_i64()? as i32));
        pids.for_each(|pid| _ = rustix::process::kill_process(pid, rustix::process::Signal::KILL));
        alive.is_empty().then_some(())
    });
}

#[test]
fn two_machines_that_are_no_longer_listed_are_asked_for_what_the_third_has_lost() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(5));
    list(&site, 0..3);
    launch_on_own_disks(&mut site);
    site.await_commit();
    cut_power_of_launch(&mut site);
    fs::remove_dir_all(site.path(&format!("disk-of-{}", site.wiring.address(2)))).unwrap();
    list(&site, 2..5);
    site.survive(3, launch_on_own_disks);
    assert!(!site.has_recomputed());
    site.finish();
}

#[test]
fn a_copy_of_a_launchers_folder_runs_no_command_from_it_and_names_the_machines_that_have_its_commit() {
    if !has_root() {
        return;
    }
    let mut site = launched_on_four_of_seven();
    cut_power_of_launch(&mut site);
    let (out, original, sign) = (site.disk(0), site.path("original"), site.path("logged-in"));
    let record = crate::files::files_in(&out).into_iter().find(|file| file.ends_with("machines.json"));
    assert_eq!(fs::metadata(record.unwrap()).unwrap().mode() & 0o077, 0, "--launch may hold a password");
    shell(&format!("mv {out:?} {original:?} && cp -a {original:?} {out:?}"));
    fs::write(site.path("ssh"), format!("touch {sign:?}")).unwrap();
    site.run(&["--workers", "2"]);
    site.finish();
    assert!(!sign.exists());
    let machines = Vec::from_iter((0..4).map(|host| site.wiring.address(host)));
    let stderr = site.stderr();
    let notice = stderr.lines().find(|line| line.contains("which this run can't reach")).unwrap();
    assert!(machines.iter().all(|machine| notice.contains(machine)), "{notice}");
}

#[test]
fn only_names_of_machines_go_from_a_copys_list_into_a_command() {
    if !has_root() {
        return;
    }
    let mut site = put_back_after(&[(0..3, "")]);
    let files = crate::files::files_in(&site.disk(0));
    let file = files.iter().find(|file| file.ends_with("machines.json")).unwrap();
    let mut list = crate::files::json_in(file).unwrap();
    for machine in ["-oOption", "a;b", &site.wiring.address(8)] {
        let mut place = list["places"][0].clone();
        place["machine"] = machine.into();
        list["places"].as_array_mut().unwrap().push(place);
    }
    fs::write(file, list.to_string()).unwrap();
    let (logins, login) = (site.path("logins"), fs::read_to_string(site.path("ssh")).unwrap());
    fs::write(site.path("ssh"), format!("echo \"$1\" >>{logins:?}; {login}")).unwrap();
    launch_on_own_disks(&mut site);
    site.await_commit();
    let logins = fs::read_to_string(logins).unwrap();
    assert!(logins.contains(&site.wiring.address(8)) && logins.lines().all(|it| it.starts_with("127.")));
}

/// The machines in the launcher's list, by their numbers in the wiring.
fn written_down(site: &Site) -> Vec<usize> {
    let files = crate::files::files_in(&site.disk(0));
    let list =
        crate::files::json_in(files.iter().find(|file| file.ends_with("machines.json")).unwrap()).unwrap();
    let places = list["places"].as_array().unwrap();
    (0..7).filter(|&machine| places.iter().any(|it| it["machine"] == site.wiring.address(machine))).collect()
}

#[test]
fn a_machine_is_written_down_before_its_host_starts_and_struck_out_only_after_a_commit_without_it() {
    if !has_root() {
        return;
    }
    let mut site = launched_on_four_of_seven();
    let (down, committed) = (site.path("down"), site.committed());
    cut_power_of_launch(&mut site);
    list(&site, 4..7);
    fs::write(&down, "").unwrap();
    let refusal = format!(
        "case \"$*\" in *name-build*) ;; *) test -e {down:?} && touch {down:?}-tried && exit 255;; esac;"
    );
    fs::remove_file(site.path("ssh")).unwrap();
    let prelude = refusal + &crate::launcher::own_disk(&site);
    crate::launcher::launch(&mut site, "6", &prelude);
    site.wait_until("it tries to start a host", |site| site.path("down-tried").exists().then_some(()));
    assert_eq!(written_down(&site), Vec::from_iter(0..7));
    fs::remove_file(down).unwrap();
    site.wait_until("it commits", |site| (site.committed() > committed).then_some(()));
    site.wait_until("the former machines are struck out", |site| {
        (written_down(site) == [4, 5, 6]).then_some(())
    });
    site.finish();
}

#[test]
fn a_commit_that_crosses_an_edit_of_the_hosts_file_strikes_out_none_of_the_machines_that_made_it() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(7));
    list(&site, 0..4);
    let later = Vec::from_iter((4..7).map(|machine| site.wiring.address(machine))).join("|");
    let prelude = format!("case $machine in {later}) exit 255;; esac;") + &crate::launcher::own_disk(&site);
    crate::launcher::launch(&mut site, "6", &prelude);
    site.await_commit();
    let disk = site.path(&format!("disk-of-{}", site.wiring.address(site.leader())));
    let records = || {
        crate::files::files_in(&disk).iter().filter(|it| it.with_file_name("").ends_with("commits")).count()
    };
    signal(&site.pid(0), Signal::STOP);
    let (before, committed) = (records(), site.committed());
    site.wait_until("the hosts have gone on", |_| (records() > before + 2).then_some(()));
    list(&site, 4..7);
    [Signal::HUP, Signal::CONT].into_iter().for_each(|it| signal(&site.pid(0), it));
    site.wait_until("it has both", |site| {
        (site.committed() > committed && site.stderr().contains("now lists")).then_some(())
    });
    assert_eq!(written_down(&site), Vec::from_iter(0..7));
    cut_power_of_launch(&mut site);
    fs::remove_file(site.path("ssh")).unwrap();
    site.survive(3, launch_on_own_disks);
    assert!(!site.has_recomputed());
    site.finish();
}

/// Its folder is put back by a copy, so it has another id too. The run has moved by a new launch, or by an edit of its hosts file.
#[test]
fn an_old_launcher_follows_the_run_from_the_machines_that_it_knows_to_the_later_ones() {
    if !has_root() {
        return;
    }
    for is_edited in [false, true] {
        let mut site = launched_on_four_of_seven();
        let (out, old) = (site.disk(0), site.path("old"));
        signal(&site.pid(0), Signal::STOP);
        shell(&format!("cp -a {out:?} {old:?}"));
        list(&site, 4..7);
        if is_edited {
            [Signal::HUP, Signal::CONT].into_iter().for_each(|it| signal(&site.pid(0), it));
            site.wait_until("they have left", |site| {
                (site.stderr().matches("handed over and left").count() >= 4).then_some(())
            });
        } else {
            cut_power_of_launch(&mut site);
            site.survive(3, launch_on_own_disks);
        }
        (0..3).for_each(|_| site.await_commit());
        cut_power_of_launch(&mut site);
        shell(&format!("rm -r {out:?}; mv {old:?} {out:?}"));
        list(&site, 0..4);
        // The first machines remember the edit, and would wait for the folder that made it.
        site.flags = if is_edited { "--take-over" } else { "" }.into();
        assert_no_line_goes_back(&mut site, launch_on_own_disks);
        assert!(!site.has_recomputed());
        site.finish();
    }
}

/// The later machines refuse their first logins.
#[test]
fn an_old_launcher_waits_for_the_later_machines_though_it_gains_a_store() {
    if !has_root() {
        return;
    }
    let mut site = launched_on_four_of_seven();
    let (out, old, tries) = (site.disk(0), site.path("old"), site.path("tries"));
    cut_power_of_launch(&mut site);
    shell(&format!("cp -a {out:?} {old:?}"));
    list(&site, 4..7);
    site.survive(3, launch_on_own_disks);
    (0..3).for_each(|_| site.await_commit());
    cut_power_of_launch(&mut site);
    shell(&format!("rm -r {out:?}; mv {old:?} {out:?}"));
    list(&site, 0..4);
    refuse_logins(&site, &[4, 5, 6], &format!("echo >>{tries:?}; test $(wc -l <{tries:?}) -le 9"));
    site.flags = format!("--store {}", site.path("store").display());
    assert_no_line_goes_back(&mut site, launch_on_own_disks);
    site.finish();
}

/// Launches the run on each of these lists of machines in turn, with these flags. The launcher's folder is then put back from a copy
/// that was made after the first.
fn put_back_after(launches: &[(std::ops::Range<usize>, &str)]) -> Site {
    let mut site = Site::new(Wiring::loopback(9));
    let (out, old) = (site.disk(0), site.path("old"));
    for (machines, flags) in launches {
        list(&site, machines.clone());
        site.flags = flags.replace("STORE", site.path("store").to_str().unwrap());
        launch_on_own_disks(&mut site);
        (0..2).for_each(|_| site.await_commit());
        cut_power_of_launch(&mut site);
        shell(&format!("test -e {old:?} || cp -a {out:?} {old:?}"));
    }
    shell(&format!("rm -r {out:?}; mv {old:?} {out:?}"));
    site
}

#[test]
fn a_copy_from_before_a_move_names_no_time_until_it_takes_over_and_then_none_that_its_machines_have_passed() {
    if !has_root() {
        return;
    }
    let mut site = put_back_after(&[(0..3, ""), (3..6, "")]);
    let earlier = site.lines().len();
    let is_silent = |site: &Site| site.lines()[earlier..].iter().all(|(_, line)| !line["time_ps"].is_u64());
    type Start = fn(&mut Site);
    let starts: [(&str, Start); 3] = [
        ("no commit is announced", |site| site.run(&["--sequential", "--until", "1us"])),
        ("is found again", |site| site.run(&["--workers", "1"])),
        ("is found again", launch_on_own_disks),
    ];
    list(&site, 6..9);
    for (words, start) in starts {
        let said = site.stderr().len();
        start(&mut site);
        site.wait_until("it says why it is silent", |site| {
            assert!(is_silent(site), "it has named a time");
            site.stderr()[said..].contains(words).then_some(())
        });
        if words.starts_with("no commit") {
            assert_eq!(site.await_exit(0), Some(0));
        } else {
            cut_power_of_launch(&mut site);
        }
        assert!(is_silent(&site), "it has named a time");
    }
    site.flags = "--take-over".into();
    assert_no_line_goes_back(&mut site, launch_on_own_disks);
    site.finish();
}

#[test]
fn a_folder_from_before_the_run_lost_its_store_follows_the_run_to_its_later_machines() {
    if !has_root() {
        return;
    }
    let mut site = put_back_after(&[(0..3, "--store STORE"), (3..6, "--take-over")]);
    list(&site, 0..3);
    site.flags = format!("--store {}", site.path("store").display());
    assert_no_line_goes_back(&mut site, launch_on_own_disks);
    site.finish();
}

#[test]
fn a_folder_from_before_the_run_gained_its_store_follows_the_run_to_its_later_machines() {
    if !has_root() {
        return;
    }
    let mut site = put_back_after(&[(0..3, ""), (0..3, "--store STORE"), (3..6, "--store STORE")]);
    list(&site, 6..9);
    site.flags = "--take-over".into();
    assert_no_line_goes_back(&mut site, launch_on_own_disks);
    site.finish();
}

/// Has the logins to these machines fail while the shell's `condition` holds.
fn refuse_logins(site: &Site, machines: &[usize], condition: &str) {
    let names = Vec::from_iter(machines.iter().map(|&machine| site.wiring.address(machine))).join("|");
    let login = fs::read_to_string(site.path("ssh")).unwrap();
    fs::write(site.path("ssh"), format!("case $1 in {names}) {condition} && exit 255;; esac; {login}"))
        .unwrap();
}

#[test]
fn former_machines_that_refuse_the_first_logins_are_asked_again() {
    if !has_root() {
        return;
    }
    let mut site = launched_on_four_of_seven();
    cut_power_of_launch(&mut site);
    let tries = site.path("tries-");
    refuse_logins(&site, &[0, 1, 2, 3], &format!("echo >>{tries:?}$1; [ $(wc -l <{tries:?}$1) -le 2 ]"));
    list(&site, 4..7);
    site.survive(3, launch_on_own_disks);
    assert!(!site.has_recomputed());
    site.finish();
}

/// A run on the first three machines, whose checkpoint is now in the launcher's folder.
fn gathered_from_three_of(machines: usize) -> Site {
    let mut site = Site::new(Wiring::loopback(machines));
    list(&site, 0..3);
    site.flags = "--until 20us".into();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    site.flags.clear();
    site
}

#[test]
fn a_damaged_file_that_a_launcher_has_gathered_is_named_and_fetched_again() {
    if !has_root() {
        return;
    }
    let starts: [fn(&mut Site); 2] = [launch_on_own_disks, |site| site.run(&["--workers", "2"])];
    for (hosts, start) in [3, 1].into_iter().zip(starts) {
        let mut site = gathered_from_three_of(6);
        let files = crate::files::files_in(&site.disk(0));
        let file = files.iter().find(|it| it.with_file_name("").ends_with("gathered/checkpoints")).unwrap();
        let mut bytes = fs::read(file).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(file, bytes).unwrap();
        list(&site, 3..6);
        site.survive(hosts, start);
        assert!(!site.has_recomputed() && site.stderr().contains("is damaged"));
        site.finish();
    }
}

#[test]
fn a_gathered_checkpoint_reaches_the_hosts_though_every_third_one_is_down() {
    if !has_root() {
        return;
    }
    let mut site = gathered_from_three_of(12);
    refuse_logins(&site, &[5, 8, 11], "true");
    list(&site, 3..12);
    site.skip_lines();
    launch_on_own_disks(&mut site);
    // No line names the time while so many are unheard.
    let leader = site.await_line("started", |_| true)["leader"].as_u64().unwrap() as usize;
    let log = site.path(&format!("disk-of-{}/hosts/{leader}/log", site.wiring.address(3 + leader)));
    let start = site.wait_until("the epoch is logged", |_| {
        fs::read_to_string(&log)
            .ok()?
            .lines()
            .find(|line| line.contains("starting an epoch"))
            .map(String::from)
    });
    let from = start.split_whitespace().find_map(|word| word.strip_prefix("from=")).unwrap();
    assert_eq!(from.parse::<warpsim_model::Time>().unwrap().0, site.committed());
}

#[test]
fn a_launch_from_the_folder_of_a_host_that_was_started_by_hand_waits_for_that_hosts_peers_until_it_takes_over()
 {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(9));
    list(&site, 0..3);
    (0..3).for_each(|host| site.start(host));
    site.wait_until("the first host has the run's id", |site| {
        (site.committed() > 0 && site.disk(0).join("hosts/0/authority.json").exists()).then_some(())
    });
    site.cut_power();
    let committed = site.committed();
    list(&site, 3..6);
    launch_on_own_disks(&mut site);
    site.wait_until("it says what it lacks", |site| {
        assert_eq!(site.committed(), committed, "it commits without the former machines");
        site.stderr().contains("only 0 of the former 3 machines").then_some(())
    });
    for (machines, flags) in [(3..6, "--take-over"), (6..9, "")] {
        cut_power_of_launch(&mut site);
        list(&site, machines);
        site.flags = flags.into();
        launch_on_own_disks(&mut site);
        site.await_commit();
    }
    site.finish();
}

#[test]
fn no_command_is_run_from_a_record_that_another_user_could_have_written() {
    if !has_root() {
        return;
    }
    for change in ["chown 65534", "chmod g+w"] {
        let mut site = launched_on_four_of_seven();
        cut_power_of_launch(&mut site);
        let sign = site.path("logged-in");
        shell(&format!("{change} {:?}/launcher/*/machines.*", site.disk(0)));
        fs::write(site.path("ssh"), format!("touch {sign:?}")).unwrap();
        site.remove_pause_file();
        site.run(&["--workers", "2"]);
        site.await_exit(0);
        assert!(!sign.exists(), "{change}");
        assert!(["belongs to another user", "can't reach"].iter().any(|words| site.stderr().contains(words)));
    }
}

#[test]
fn former_machines_are_left_alone_once_the_run_has_gone_on_in_a_store() {
    if !has_root() {
        return;
    }
    let mut site = launched_on_four_of_seven();
    cut_power_of_launch(&mut site);
    shell(&format!("rm -r {:?}*", site.path("disk-of-")));
    site.remove_pause_file();
    site.flags = format!("--store {}", site.path("store").display());
    for _ in 0..2 {
        site.run(&["--workers", "2", "--until", &format!("{}ps", site.committed() + 10_000_000)]);
        assert_eq!(site.await_exit(0), Some(0));
    }
    assert_eq!(site.stderr().matches("logging in to the machines").count(), 1);
}

/// On NFS, only a process on that machine can reach the socket of a host that is left there.
#[test]
fn a_machine_that_is_replaced_is_logged_in_to_though_its_folder_is_on_a_shared_disk() {
    let mut site = Site::new(Wiring::loopback(4));
    let logins = site.path("logins");
    list(&site, 0..3);
    crate::launcher::launch(&mut site, "6", &format!("echo $machine >>{logins:?};"));
    site.await_commit();
    site.kill(0);
    fs::remove_file(&logins).unwrap();
    list(&site, 1..4);
    site.survive(3, |site| crate::launcher::launch(site, "6", ""));
    assert!(fs::read_to_string(logins).unwrap().lines().any(|machine| machine == site.wiring.address(0)));
    site.finish();
}

/// Expected to fail: a Slurm job leaves no command by which to reach its nodes. This record is made like one of those.
#[test]
#[should_panic(expected = "it computes again")]
fn a_run_whose_launcher_was_killed_in_slurm_resumes_without_its_nodes() {
    assert!(has_root(), "without root, take it that it computes again");
    let mut site = launched_on_four_of_seven();
    cut_power_of_launch(&mut site);
    let files = crate::files::files_in(&site.disk(0));
    let file = files.iter().find(|file| file.ends_with("machines.json")).unwrap();
    let mut record = crate::files::json_in(file).unwrap();
    record["places"].as_array_mut().unwrap().iter_mut().for_each(|place| _ = place["template"].take());
    for copy in [file, &file.with_file_name("machines.copy")] {
        fs::write(copy, record.to_string()).unwrap();
    }
    site.survive(1, |site| site.run(&["--workers", "2"]));
    assert!(!site.has_recomputed(), "it computes again");
}

#[test]
fn a_launchers_take_over_at_the_last_commit_is_used_up() {
    commits_after_a_take_over_at_the_last_commit(launch_on_own_disks);
}

#[test]
fn a_launchers_take_over_holds_on_other_machines() {
    commits_after_a_take_over_at_the_last_commit(|site| {
        list(site, 3..6);
        launch_on_own_disks(site);
    });
}

#[test]
fn a_launchers_take_over_holds_for_a_run_on_its_own_machine() {
    commits_after_a_take_over_at_the_last_commit(|site| site.run(&["--workers", "1"]));
}

fn commits_after_a_take_over_at_the_last_commit(start: fn(&mut Site)) {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(6));
    list(&site, 0..3);
    site.checkpoint_every = "1h";
    site.run(&["--workers", "1", "--until", "20us", "--store", site.path("store").to_str().unwrap()]);
    assert_eq!(site.await_exit(0), Some(0));
    let committed = site.committed();
    site.flags = "--take-over --until 20us".into();
    launch_on_own_disks(&mut site);
    assert_eq!(site.await_exit(0), Some(0));
    site.flags = "--until 30us".into();
    start(&mut site);
    site.wait_until("it commits", |site| {
        assert!(!site.stderr().contains("is found again"), "the flag is needed again");
        (site.committed() > committed).then_some(())
    });
}

/// Hosts that are started by hand take the run over on the first three machines, and commit more.
fn taken_over_by_hand() -> Site {
    let mut site = gathered_from_three_of(6);
    site.flags = "--take-over".into();
    for host in 0..3 {
        site.spawn(site.host_command(host), site.path(&format!("disk-of-{}", site.wiring.address(host))));
    }
    (0..3).for_each(|_| site.await_commit());
    site.flags.clear();
    site
}

pub fn assert_no_line_goes_back(site: &mut Site, start: impl FnOnce(&mut Site)) {
    let (committed, earlier) = (site.committed(), site.lines_by(0).len());
    start(site);
    let first = site.wait_until("it names a time", |site| {
        site.lines_by(0).split_off(earlier).into_iter().find(|line| line["time_ps"].is_u64())
    });
    assert!(first["time_ps"].as_u64() >= Some(committed), "{first} after a commit at {committed}");
}

#[test]
fn former_machines_that_another_start_has_taken_over_tell_their_last_commit_and_keep_running() {
    if !has_root() {
        return;
    }
    let starts: [fn(&mut Site); 2] = [launch_on_own_disks, |site| site.run(&["--workers", "1"])];
    for start in starts {
        let mut site = taken_over_by_hand();
        list(&site, 3..6);
        assert_no_line_goes_back(&mut site, start);
        site.kill(0);
        site.await_commit();
    }
}

#[test]
fn a_run_on_the_launchers_machine_heeds_a_commit_of_which_the_former_machines_have_only_the_record() {
    if !has_root() {
        return;
    }
    for engine in ["--sequential", "--workers=1", "--hosts=2"] {
        let mut site = taken_over_by_hand();
        site.cut_power();
        shell(&format!("rm {:?}*/hosts/*/*/checkpoints/*", site.path("disk-of-")));
        assert_no_line_goes_back(&mut site, |site| site.run(&[engine, "--until", "20us"]));
        assert_eq!(site.await_exit(0), Some(0));
        site.run(&[engine, "--until", "20us"]);
        assert_eq!(site.await_exit(0), Some(0));
        assert_eq!(site.stderr().matches("logging in to the machines").count(), 1, "{engine}");
    }
}

#[test]
fn a_host_that_is_started_by_hand_uses_what_a_launcher_has_gathered_on_its_machine() {
    if !has_root() {
        return;
    }
    let mut site = gathered_from_three_of(3);
    site.start_all();
    assert!(!site.has_recomputed());
    site.finish();
}
