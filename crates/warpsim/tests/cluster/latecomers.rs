//! A host that comes to a run which is under way, with the folder of an earlier run.

use std::fs;

use rustix::process::Signal;

use crate::files::json_in;
use crate::launcher::launch_on_own_disks;
use crate::membership::guest_of_launcher;
use crate::site::{Site, has_root, signal};
use crate::wiring::Wiring;

#[test]
fn neither_an_added_machine_nor_a_guest_takes_a_run_past_its_until() {
    if !has_root() {
        return;
    }
    for is_guest in [false, true] {
        let mut site = Site::new(Wiring::loopback(4));
        let old = site.path(&format!("disk-of-{}", site.wiring.address(3)));
        let mut earlier = Site::new(Wiring::loopback(1));
        earlier.is_paced = false;
        earlier.run(&["--workers", "1", "--until", "500us"]);
        assert_eq!(earlier.await_exit(0), Some(0));
        fs::rename(earlier.disk(0), &old).unwrap();

        site.list_hosts(3);
        site.flags = "--until 400us".into();
        launch_on_own_disks(&mut site);
        site.await_commit();
        if is_guest {
            let refused = guest_of_launcher(&site).arg("--out").arg(&old).output().unwrap();
            assert_eq!(refused.status.code(), Some(2));
        } else {
            site.list_hosts(4);
            signal(&site.pid(0), Signal::HUP);
            site.wait_until("the machine has been tried", |site| {
                (site.stderr().contains("holds an earlier run") || site.works(3)).then_some(())
            });
        }
        site.remove_pause_file();
        assert_eq!((site.await_exit(0), site.committed()), (Some(0), 400_000_000));
        assert_eq!(json_in(&site.disk(0).join("partial.json")).unwrap()["until_ps"], 400_000_000);
    }
}
