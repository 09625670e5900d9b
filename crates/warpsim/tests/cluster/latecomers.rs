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

#[test]
fn a_fresh_launch_does_not_answer_its_until_with_the_result_of_an_earlier_run() {
    if !has_root() {
        return;
    }
    let mut site = Site::new(Wiring::loopback(3));
    site.is_paced = false;
    // That result is what a run which ends before its `--until` has to give.
    for (flags, status) in [("", 0), ("--until 10us", 2), ("--until 1s", 0)] {
        site.flags = flags.into();
        launch_on_own_disks(&mut site);
        assert_eq!(site.await_exit(0), Some(status), "{flags}");
        site.assert_no_process_is_left();
        assert_eq!(site.disk(0).join("result.json").exists(), status == 0);
        // A launch that is refused leaves no folder.
        assert_eq!(fs::remove_dir_all(site.disk(0)).is_ok(), status == 0);
    }
}
