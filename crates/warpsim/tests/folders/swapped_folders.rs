//! The owner of a folder above a store or a sweep can't make it write elsewhere.

use std::fs;
use std::os::unix::fs::symlink;

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::desk::{Desk, wait_until};
use crate::other_users::{as_stranger, has_root, shared_desk};

fn desk_with_their_folder() -> Desk {
    let desk = shared_desk();
    as_stranger(|| fs::create_dir(desk.path("scratch/theirs")).unwrap());
    desk
}

#[test]
fn a_store_that_is_swapped_for_a_link_gets_nothing_and_is_used_again_once_it_is_made_anew() {
    if !has_root() {
        return;
    }
    let desk = desk_with_their_folder();
    desk.write("pause_file", "10us");
    let flags = "--json --workers 1 --store scratch/theirs/store";
    let mut run = desk.start(&format!(
        "run design.toml {flags} --out out --until 30us --pause-file pause_file --checkpoint-every 1h"
    ));
    run.await_line("started");
    let store = desk.path("scratch/theirs/store");
    as_stranger(|| {
        let link = store.with_file_name("link");
        symlink(desk.path("home"), &link).unwrap();
        renameat_with(CWD, &link, CWD, &store, RenameFlags::EXCHANGE).unwrap();
    });
    fs::remove_file(desk.path("pause_file")).unwrap();
    wait_until("it has tried to store a checkpoint", || {
        (run.child.try_wait().unwrap().is_some() || desk.read("0.stderr").contains("link")).then_some(())
    });
    assert_eq!(desk.files("home").len(), 1);
    fs::remove_file(&store).unwrap();
    let run = run.finish().ends_with(0, "");
    assert!(!run.stderr.contains("/proc"), "{}", run.stderr);
    let other = desk.call(&format!("run design.toml {flags} --until 40us --out other"));
    assert_eq!(other.ends_with(0, "").times("resumed"), [30]);
}

#[test]
fn a_sweep_whose_folder_is_swapped_writes_nothing_elsewhere() {
    if !has_root() {
        return;
    }
    let desk = desk_with_their_folder();
    let endless = "--set traffic.0.messages=1000000000";
    let sweep =
        desk.start(&format!("sweep design.toml {endless} --seeds 1 --workers 1 --out scratch/theirs/out"));
    let out = desk.path("scratch/theirs/out");
    let run = wait_until("its run has begun", || {
        let run = fs::read_dir(out.join("runs")).ok()?.next()?.unwrap();
        run.path().join("hosts/0/log").exists().then(|| run.file_name())
    });
    as_stranger(|| {
        let forged = out.with_file_name("forged");
        fs::create_dir_all(forged.join("runs")).unwrap();
        symlink(desk.path("home"), forged.join("runs").join(run)).unwrap();
        fs::rename(&out, out.with_file_name("moved")).and_then(|()| fs::rename(&forged, &out)).unwrap();
    });
    let sweep = sweep.finish();
    assert_eq!(desk.files("home").len(), 1);
    sweep.ends_with(2, "scratch/theirs/out");
}

#[test]
fn studies_in_a_colleagues_folder_name_it_as_the_user_did() {
    if !has_root() {
        return;
    }
    let desk = desk_with_their_folder();
    for command in ["sweep design.toml --seeds 2 --json", "saturate design.toml --messages 16"] {
        let out = format!("scratch/theirs/{}", &command[..5]);
        let study = desk.call(&format!("{command} --workers 2 --out {out}")).ends_with(0, "");
        assert!(study.stdout.contains(&out) && !study.stdout.contains("/proc"), "{}", study.stdout);
        // So does an error, which comes after the folder is held.
        desk.shell(&format!("cd {out}; for run in runs/*; do rm -f $run/probe.json $run/result.json; echo mine > $run/summary.txt; done"));
        let failed = desk.call(&format!("{command} --workers 2 --out {out}"));
        let said = failed.stdout + &failed.stderr;
        assert!(said.contains(&format!("{out}/runs")) && !said.contains("/proc"), "{said}");
    }
}
