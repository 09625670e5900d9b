//! Who has what when a run is over, and what becomes of hosts that were away just then.

use serde_json::Value;

use crate::files::json_in;
use crate::site::Site;
use crate::undisturbed;
use crate::wiring::Wiring;

/// Starts a host that has the files again and again, until the latecomer has met it and exited.
fn meet(site: &mut Site, latecomer: usize, keeper: usize) {
    site.start(latecomer);
    site.wait_until("the latecomer has the result", |site| {
        site.start(keeper);
        assert_eq!(site.await_exit(keeper), Some(0));
        site.disk(latecomer).join("result.json").exists().then_some(())
    });
}

#[test]
fn a_host_that_missed_the_end_fetches_the_tables_with_the_result() {
    let mut site = Site::under_way(Wiring::loopback(4));
    site.survive(3, |site| site.destroy(0));
    site.finish();
    meet(&mut site, 0, 1);
    site.finish();
}

#[test]
fn large_tables_go_to_three_hosts_and_the_rest_name_them_and_publish_nothing() {
    undisturbed::once(publish_large_tables);
}

/// Returns whether the run was [undisturbed].
fn publish_large_tables() -> bool {
    let mut site = Site::new(Wiring::loopback(5));
    site.flags =
        r#"--set output.records=["events"] --set traffic.0.messages=800 --set traffic.0.load=0.5"#.into();
    site.remove_pause_file();
    (0..5).for_each(|host| site.start(host));
    (0..5).for_each(|host| assert_eq!(site.await_exit(host), Some(0)));
    // The leader does not count on a host that is relieved, so the fourth stands in for it. If that is host 0, it may
    // still have published by itself, and then only the others' accounts say so.
    let accounts = (0..3).map(|host| json_in(&site.disk(host).join("run.json")).unwrap());
    let relieved = Vec::from_iter(accounts.flat_map(|it| it["relieved_hosts"].as_array().unwrap().clone()));
    let is_among_the_first = |host: &Value| host.as_u64().unwrap() < 3;
    let keepers = 3 + usize::from(relieved.iter().any(is_among_the_first));
    // Another also stands in for one that has only missed the last epoch.
    let members = site.roster()["hosts"].as_array().unwrap().clone();
    if (0..3).any(|host| members.iter().all(|it| it["host"] != host) && !relieved.contains(&host.into())) {
        return undisturbed::void(&site.stderr());
    }
    for host in keepers..5 {
        site.start(host);
        assert_eq!(site.await_exit(host), Some(0));
    }

    let has = |host, name| site.disk(host).join(name).exists();
    assert!((0..keepers).all(|host| has(host, "result.json") && has(host, "tables/events.parquet")));
    for host in keepers..5 {
        assert!(!has(host, "result.json") && !has(host, "tables"), "host {host}");
        let done = site.lines_by(host).into_iter().filter(|line| line["type"] == "done");
        let named: Vec<_> = done.map(|line| line["result_hosts"][0].as_u64().unwrap()).collect();
        assert!(named.len() == 2 && named.iter().all(|&keeper| keeper < keepers as u64), "{named:?}");
    }
    true
}
