//! A host that gives up its threads under the limit on processes, while the others go on.

use std::fs;

use crate::site::Site;
use crate::wiring::{Wiring, shell};

const THREAD_LIMIT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/kernel/thread_limit.c");

#[test]
fn a_host_that_has_given_way_gets_the_result_though_the_others_have_left() {
    let mut site = Site::new(Wiring::loopback(3));
    let (library, shortage) = (site.path("limit.so"), site.path("shortage"));
    shell(&format!("cc -shared -fPIC {THREAD_LIMIT:?} -o {library:?} -ldl; touch {shortage:?}"));
    site.is_paced = false;
    let mut short = site.host_command(2);
    short.env("LD_PRELOAD", library).env("SHORT_OF", "late").env("SHORTAGE", &shortage);
    site.spawn(short, site.disk(2));
    (0..2).for_each(|host| site.start(host));
    (0..2).for_each(|host| assert_eq!(site.await_exit(host), Some(0)));
    site.wait_until("it gives way", |site| site.stderr().contains("threads given up").then_some(()));
    fs::remove_file(shortage).unwrap();
    assert_eq!(site.await_exit(2), Some(0));
    let result = |host| fs::read(site.disk(host).join("result.json")).unwrap();
    assert!(result(2) == result(0));
}
