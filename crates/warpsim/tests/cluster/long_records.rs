//! A commit's record lists the rows of every epoch. A launcher is told of a commit without them.

use std::fs;
use std::process::Command;

use crate::files::records_in;
use crate::launcher::launch;
use crate::site::{SCENARIO, Site, WARPSIM};
use crate::wiring::Wiring;

const RECORDS: &str = r#"output.records=["messages"]"#;

fn launched_with_tables() -> Site {
    let mut site = Site::new(Wiring::loopback(3));
    (site.overrides, site.flags) = (vec![RECORDS], "--keep-checkpoints".into());
    launch(&mut site, "3", "");
    site.await_commit();
    site
}

#[test]
fn what_a_launcher_records_lists_no_rows_and_no_what_if_starts_from_it() {
    let mut site = launched_with_tables();
    site.finish();
    let [hosts, launcher] = ["hosts", "launcher"].map(|folder| records_in(&site.disk(0).join(folder)));
    let largest = |files: &[_]| files.iter().map(|file| fs::metadata(file).unwrap().len()).max().unwrap();
    assert!(largest(&launcher) < largest(&hosts));

    hosts.iter().for_each(|record| fs::remove_file(record).unwrap());
    let mut what_if = Command::new(WARPSIM);
    what_if.args(["run", SCENARIO, "--set", RECORDS, "--workers", "2", "--from"]).arg(site.disk(0));
    assert!(what_if.arg("--out").arg(site.path("what-if")).output().unwrap().status.success());
    crate::promises::check_files(&[site.path("what-if")], &[RECORDS]);
}
