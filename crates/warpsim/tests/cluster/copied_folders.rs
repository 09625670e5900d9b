//! Copies of other hosts' folders may be of any age, so they can't say what the last commit is.

use rustix::process::Signal;

use crate::floors::{assert_commits_wait, go_on, run_on_one_machine};
use crate::site::{Site, signal};
use crate::wiring::{Wiring, shell};

/// Puts copies of the other hosts' folders beside the last one's, over any earlier copies.
fn gather_on_the_last_machine(site: &Site, hosts: usize) {
    let into = site.disk(hosts - 1).join("hosts");
    for host in 0..hosts - 1 {
        // A host that runs may rename or prune a file meanwhile.
        shell(&format!("cp -a {:?} {into:?} || true", site.disk(host).join(format!("hosts/{host}"))));
    }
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
