//! Files that are damaged where they lie, and that a run has no need to read.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use warpsim_catalog::Commit;
use warpsim_store::{Entry, Store};

use crate::files::{checkpoint_files_in, flip_a_bit, pieces_in, records_in, whole};
use crate::launcher::launched;
use crate::site::{Site, WARPSIM};
use crate::wiring::Wiring;

fn is_verified(out: &Path) -> bool {
    Command::new(WARPSIM).arg("verify").arg(out).output().unwrap().status.success()
}

#[test]
fn files_that_rot_under_a_running_host_are_replaced() {
    let mut site = Site::new(Wiring::loopback(3));
    site.overrides.push(r#"output.records=["messages"]"#);
    site.flags = "--keep-checkpoints".into();
    site.start_all();
    site.await_commit();
    // Every host has every file of a commit.
    let on_all = |site: &Site, files_in: fn(&Path) -> Vec<PathBuf>| {
        let is_on = |file: &PathBuf, host| {
            files_in(&site.disk(host)).iter().any(|other| other.file_name() == file.file_name())
        };
        let files = files_in(&site.disk(1)).into_iter();
        files.filter(|file| is_on(file, 0) && is_on(file, 2) && !file.to_string_lossy().contains('#')).min()
    };
    let files = [pieces_in, records_in, checkpoint_files_in]
        .map(|files_in| site.wait_until("all hosts have a file", |site| on_all(site, files_in)));
    let sound = files.each_ref().map(|file| fs::read(file).ok());
    files.iter().for_each(flip_a_bit);
    site.wait_until("they are sound again", |_| {
        (files.each_ref().map(|file| fs::read(file).ok()) == sound).then_some(())
    });
    site.finish();
    assert!(site.stderr().contains("is damaged") && !site.has_recomputed());
}

#[test]
fn a_record_is_not_replaced_with_an_abridged_one_while_any_host_has_it_whole() {
    let mut site = Site::new(Wiring::loopback(3));
    site.flags = "--keep-checkpoints".into();
    site.start_all();
    (0..3).for_each(|_| site.await_commit());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let [damaged, abridged, _] = site.wait_until("all hosts have an old record", |site| {
        let records = [0, 1, 2].map(|host| records_in(&site.disk(host).join("hosts")));
        let copies =
            |name: String| records.each_ref().map(|its| its.iter().find(|it| it.ends_with(&name)).cloned());
        let mut names = whole(records[0].clone());
        names.sort();
        names.pop();
        names.into_iter().find_map(|name| match copies(name) {
            [Some(first), Some(second), Some(third)] => Some([first, second, third]),
            _ => None,
        })
    });
    // The host that is asked first has pruned the checkpoint, since it was away when that was kept.
    let store = Store::existing(abridged.ancestors().nth(2).unwrap()).unwrap();
    for checkpoint in runtime.block_on(store.checkpoints()).unwrap() {
        if abridged.to_string_lossy().ends_with(&store.name_of(Entry::Record(checkpoint))) {
            let totals = runtime.block_on(store.commit(checkpoint)).unwrap().totals;
            runtime.block_on(store.record(&Commit::abridged(checkpoint, totals))).unwrap();
        }
    }
    let sound = fs::read(&damaged).unwrap();
    assert_ne!(fs::read(&abridged).unwrap(), sound);
    site.await_notice("replaced with another host's copy", |_| flip_a_bit(&damaged));
    assert_eq!(fs::read(&damaged).unwrap(), sound);
    site.finish();
}

#[test]
fn later_records_take_the_place_of_those_with_no_sound_copy() {
    let mut site = Site::new(Wiring::loopback(1));
    site.checkpoint_every = "1h";
    for until in ["10us", "20us", "30us"] {
        records_in(&site.disk(0)).iter().for_each(flip_a_bit);
        site.run(&["--workers", "2", "--until", until]);
        assert_eq!(site.await_exit(0), Some(0));
        assert!(is_verified(&site.disk(0)));
    }
}

#[test]
fn later_records_take_the_place_of_a_launchers_damaged_ones() {
    let mut site = launched(2);
    let record = records_in(&site.disk(0).join("launcher")).into_iter().min().unwrap();
    flip_a_bit(&record);
    site.wait_until("it is gone", |_| (!record.exists()).then_some(()));
    site.finish();
    assert!(is_verified(&site.disk(0)));
}

#[test]
fn verify_objects_to_a_file_that_one_hosts_folder_has_lost() {
    let mut site = Site::new(Wiring::loopback(5));
    site.flags = "--until 10us".into();
    site.start_all();
    (0..5).for_each(|host| assert_eq!(site.await_exit(host), Some(0)));
    let last = |host| {
        checkpoint_files_in(&site.disk(host))
            .into_iter()
            .max_by_key(|file| file.file_name().unwrap().to_owned())
    };
    let holders = (0..5).filter_map(|host| Some((host, last(host)?)));
    let (host, file) = holders.max_by_key(|(_, file)| file.file_name().unwrap().to_owned()).unwrap();
    assert!(is_verified(&site.disk(host)));
    fs::remove_file(file).unwrap();
    assert!(!is_verified(&site.disk(host)));
}

#[test]
fn verify_objects_to_lost_files_where_all_hosts_have_their_folders() {
    let mut site = Site::new(Wiring::loopback(5));
    site.start_all();
    site.cut_power();
    // It has only some of the files.
    assert!(is_verified(&site.disk(site.leader())));
    for host in 1..5 {
        let folder = format!("hosts/{host}");
        fs::rename(site.disk(host).join(&folder), site.disk(0).join(&folder)).unwrap();
    }
    assert!(is_verified(&site.disk(0)));
    let is_first =
        |file: &&PathBuf| file.file_name().unwrap().to_string_lossy().split('-').nth(2) == Some("0");
    checkpoint_files_in(&site.disk(0))
        .iter()
        .filter(is_first)
        .for_each(|file| fs::remove_file(file).unwrap());
    assert!(!is_verified(&site.disk(0)));
}
