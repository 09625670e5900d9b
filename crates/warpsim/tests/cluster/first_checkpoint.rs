//! The checkpoint that a what-if starts from has as many copies as any other before work begins.

use std::fs;
use std::path::PathBuf;

use crate::files::{checkpoint_files_in, flip_a_bit, records_in};
use crate::site::Site;
use crate::wiring::Wiring;

#[test]
fn a_what_if_that_was_killed_while_it_copied_its_first_checkpoint_copies_it_again() {
    let mut site = Site::new(Wiring::loopback(1));
    site.checkpoint_every = "1h";
    site.run(&["--workers", "2", "--until", "20us"]);
    assert_eq!(site.await_exit(0), Some(0));
    let (parent, hosts) = (site.path("parent"), site.disk(0).join("hosts"));
    fs::rename(site.disk(0), &parent).unwrap();
    let what_if = ["--workers", "3", "--from", parent.to_str().unwrap()];
    site.run(&[&what_if[..], &["--until", "20us"]].concat());
    assert_eq!(site.await_exit(0), Some(0));

    // Only the first host has its copy, and that is damaged.
    let inherited = records_in(&parent).pop().unwrap();
    for record in records_in(&hosts) {
        match record.file_name() == inherited.file_name() {
            true => flip_a_bit(&record),
            false => fs::remove_file(record).unwrap(),
        }
    }
    site.run(&[&what_if[..], &["--hosts", "3"]].concat());
    site.finish();
    assert!(!site.has_recomputed());
}

#[test]
fn a_what_if_that_has_its_first_checkpoint_does_not_say_that_it_starts_from_an_earlier_one() {
    let harms: [(fn(&PathBuf), _); 3] =
        [(|_| {}, "10us"), (|file| fs::remove_file(file).unwrap(), "30us"), (flip_a_bit, "30us")];
    for (harm_parents_file, until) in harms {
        let mut site = Site::new(Wiring::loopback(1));
        site.checkpoint_every = "1h";
        site.run(&["--workers", "2", "--until", "20us"]);
        assert_eq!(site.await_exit(0), Some(0));
        let parent = site.path("parent");
        fs::rename(site.disk(0), &parent).unwrap();
        let what_if = ["--workers", "3", "--from", parent.to_str().unwrap()];
        site.run(&[&what_if[..], &["--until", "20us"]].concat());
        assert_eq!(site.await_exit(0), Some(0));

        // It has only what it was given, on one host of the three that it goes on with.
        let inherited = records_in(&parent).pop().unwrap();
        let own = records_in(&site.disk(0)).into_iter().filter(|it| it.file_name() != inherited.file_name());
        own.for_each(|file| fs::remove_file(file).unwrap());
        checkpoint_files_in(&parent).iter().for_each(harm_parents_file);
        site.run(&[&what_if[..], &["--hosts", "3", "--until", until]].concat());
        assert_eq!(site.await_exit(0), Some(0));
        for (_, line) in site.lines().iter().filter(|(_, line)| line["type"] == "branched") {
            assert_eq!(line["time_ps"], 20_000_000, "{line}");
        }
    }
}
