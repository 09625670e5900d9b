//! Machines that a scenario can't use.

use std::collections::BTreeSet;

use crate::files::json_in;
use crate::site::Site;
use crate::wiring::Wiring;

fn working(site: &Site) -> BTreeSet<u64> {
    let roster = site.roster();
    roster["workers"].as_array().unwrap().iter().map(|worker| worker["host"].as_u64().unwrap()).collect()
}

#[test]
fn without_a_number_of_workers_machines_too_many_are_spares_and_stand_in_for_one_that_is_lost() {
    let mut site = Site::new(Wiring::loopback(10));
    site.workers = None;
    site.start_all();
    assert_eq!(working(&site).len(), 8);
    assert!(site.stderr().contains("hosts get work"), "{}", site.stderr());

    let lost = working(&site).into_iter().find(|&host| host as usize != site.leader()).unwrap();
    site.survive(9, |site| site.destroy(lost as usize));
    site.finish();
    let accounts = (0..10).filter_map(|host| json_in(&site.disk(host).join("run.json")));
    let account = accounts.into_iter().next().unwrap();
    let count = |key: &str| account[key].as_array().unwrap().len();
    // A busy machine may have starved some hosts, which then are no spares.
    assert_eq!(count("spare_hosts"), 1_usize.saturating_sub(count("relieved_hosts")));
    assert_eq!(account["hosts"], 8.min(9 - count("relieved_hosts")));
}
