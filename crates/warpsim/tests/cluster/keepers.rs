//! Large tables go to a few hosts only. The others hold the last checkpoint, and must not leave too soon.

use std::fs;

use crate::site::Site;
use crate::wiring::Wiring;

#[test]
fn hosts_leave_only_once_three_machines_have_large_tables_and_name_none_that_lacks_them() {
    let (mut site, broken, sound) = (Site::new(Wiring::loopback(6)), [1, 2], [0, 3, 4, 5]);
    site.flags =
        r#"--set output.records=["events"] --set traffic.0.messages=800 --set traffic.0.load=0.5"#.into();
    fs::write(site.path("pause_file"), "20us").unwrap();
    site.start_all();
    // These two are to have the files, and find a file in the place of the tables' folder.
    broken.iter().for_each(|&host| fs::write(site.disk(host).join("tables"), "").unwrap());
    site.remove_pause_file();
    sound.iter().for_each(|&host| assert_eq!(site.await_exit(host), Some(0)));

    let has_files = |host: &usize| {
        ["result.json", "tables/events.parquet"].iter().all(|name| site.disk(*host).join(name).exists())
    };
    let holders = Vec::from_iter((0..6).filter(has_files));
    assert!(holders.len() >= 3, "only {holders:?} have the result");
    for host in sound.into_iter().filter(|host| !has_files(host)) {
        let done = site.lines_by(host).into_iter().find(|line| line["type"] == "done").unwrap();
        let named: Vec<usize> = serde_json::from_value(done["result_hosts"].clone()).unwrap();
        assert!(named.len() >= 3 && named.iter().all(has_files), "{named:?} are named, of {holders:?}");
    }
}
