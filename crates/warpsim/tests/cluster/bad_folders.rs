//! Runs in folders that have no locks, a damaged record or a stray file.

use std::fs;
use std::process::Command;

use crate::files::records_in;
use crate::floors::{go_on, kill_launch};
use crate::launcher::launch;
use crate::site::{SCENARIO, Site, WARPSIM};
use crate::wiring::{Wiring, shell};

#[test]
fn fewer_hosts_find_the_checkpoint_on_a_file_system_without_locks() {
    let mut site = Site::new(Wiring::loopback(1));
    let (source, library) = (site.path("no-locks.c"), site.path("no-locks.so"));
    let no_locks = "#define _GNU_SOURCE
        #include <errno.h>
        #include <linux/fcntl.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int flock(int file, int how) { errno = ENOSYS; return -1; }
        int fcntl(int file, int command, long argument) {
            if (command == F_OFD_SETLK || command == F_OFD_GETLK) return flock(file, 0);
            return syscall(SYS_fcntl, file, command, argument);
        }";
    fs::write(&source, no_locks).unwrap();
    shell(&format!("cc -shared -fPIC -o {library:?} {source:?}"));
    site.run(&["--hosts", "5", "--workers", "5", "--until", "50us"]);
    assert_eq!(site.await_exit(0), Some(0));
    go_on(&mut site, |site| {
        let mut command = Command::new(WARPSIM);
        command.args(["run", SCENARIO, "--workers", "2"]).env("LD_PRELOAD", &library);
        site.spawn(command, site.disk(0));
    });
    assert!(!site.has_recomputed());
}

#[test]
fn a_flipped_bit_in_any_field_of_authority_json_is_named_and_moves_no_stop() {
    let run_until = |site: &mut Site, until: u64| {
        site.flags = format!("--until {until}us");
        (0..3).for_each(|host| site.start(host));
        assert_eq!([0, 1, 2].map(|host| site.await_exit(host)), [Some(0); 3]);
        assert_eq!(site.committed(), until * 1_000_000);
    };
    // The last `machines` names this host. Each flip leaves a digit, so that the file can still be parsed.
    for (host, key, digit, bit) in
        [(0, "floor", 0, 4), (0, "committed", 0, 4), (1, "machines", 0, 8), (1, "id", 9, 1)]
    {
        let mut site = Site::new(Wiring::loopback(3));
        [10, 11].into_iter().for_each(|until| run_until(&mut site, until));
        let file = site.disk(host).join(format!("hosts/{host}/authority.json"));
        let text = fs::read_to_string(&file).unwrap();
        let (field, mut bytes) = (text.rfind(&format!("\"{key}\":")).unwrap(), text.into_bytes());
        *bytes[field..].iter_mut().filter(|byte| byte.is_ascii_digit()).nth(digit).unwrap() ^= bit;
        fs::write(&file, bytes).unwrap();
        run_until(&mut site, 20);
        assert!(site.stderr().contains("authority.json is damaged"), "{key}: {}", site.stderr());
    }
}

#[test]
fn a_folder_that_cannot_be_listed_stops_neither_a_launcher_nor_the_other_hosts() {
    let mut site = Site::new(Wiring::loopback(6));
    launch(&mut site, "6", "");
    site.await_commit();
    let folder = site.disk(0).join("hosts/5");
    let records =
        site.wait_until("it has a record", |_| Some(records_in(&folder).pop()?.parent()?.to_owned()));
    kill_launch(&mut site);
    fs::remove_dir_all(&records).unwrap();
    fs::write(&records, "").unwrap();
    go_on(&mut site, |site| launch(site, "6", ""));
    assert!(site.stderr().contains("it is passed over"), "{}", site.stderr());
}

#[test]
fn a_file_that_is_named_like_a_hosts_folder_stops_no_run() {
    let mut site = Site::new(Wiring::loopback(1));
    for until in ["10us", "20us"] {
        site.run(&["--workers", "2", "--until", until]);
        assert_eq!(site.await_exit(0), Some(0));
        fs::write(site.disk(0).join("hosts/7"), "").unwrap();
    }
}
