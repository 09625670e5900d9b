//! Work that is moved off a slow host, and the account of a run that had several epochs.

use serde_json::Value;

use crate::files::json_in;
use crate::site::Site;
use crate::wiring::Wiring;

/// Starves the leader, until three hosts go on without its workers.
fn relieve_the_leader(site: &mut Site) {
    let slow = site.leader();
    site.wait_until("three hosts go on", |site| {
        site.starve(slow);
        (site.roster()["hosts"].as_array()?.len() == 3).then_some(())
    });
}

#[test]
fn a_leader_that_is_stopped_most_of_the_time_is_relieved_of_work_and_still_gets_the_result() {
    // One of three is still needed for its copies, and one of four is not.
    for hosts in [3, 4] {
        let mut site = Site::new(Wiring::loopback(hosts));
        site.start_all_on_own_cores();
        relieve_the_leader(&mut site);
        site.await_commit();
        site.finish();
    }
}

#[test]
fn a_relieved_leader_leaves_the_account_of_until_to_its_heir() {
    let mut site = Site::new(Wiring::loopback(4));
    site.flags = "--until 700us".into();
    site.start_all_on_own_cores();
    relieve_the_leader(&mut site);
    site.remove_pause_file();
    (0..4).for_each(|host| assert_eq!(site.await_exit(host), Some(0)));
    let accounts = Vec::from_iter((0..4).filter_map(|host| json_in(&site.disk(host).join("run.json"))));
    assert!(accounts.len() == 1 && accounts[0]["moves"] != 0, "{accounts:?}");
}

#[test]
fn the_account_covers_the_epochs_before_the_last() {
    let mut site = Site::new(Wiring::loopback(1));
    site.run(&["--workers", "3"]);
    site.await_line("commit", |line| line["time_ps"].as_u64() >= Some(300_000_000));
    site.survive(1, |site| site.kill_worker(1));
    site.finish();
    let [account, result] =
        ["run.json", "result.json"].map(|name| json_in(&site.disk(0).join(name)).unwrap());
    let count = |value: &Value| value.as_u64().unwrap();
    let stood = count(&account["events_processed"]) - count(&account["events_rolled_back"]);
    assert!(stood >= count(&result["events"]["real"]) + count(&result["events"]["maintenance"]), "{account}");
}
