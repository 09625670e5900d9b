//! What is known to go wrong with folders, locks and secrets. `journal/bugs/limits-of-folders-and-locks.md` says why.

use std::process::Command;

use crate::desk::{Desk, WARPSIM};
use crate::failing_writes::{self, call_with_fault};

// Expected to fail: a table that is removed just before the rename is put back after it, unless the run is killed by then.
#[test]
#[should_panic(expected = "the result lacks a table")]
fn a_run_that_is_killed_as_it_publishes_leaves_no_result_without_a_removed_table() {
    let desk = failing_writes::desk();
    desk.write("before-result", "rm out/tables/links.parquet");
    desk.write("after-result", "exit 1");
    call_with_fault(&desk, "run design.toml --sequential --out out", ("result", ""), 1).unwrap();
    let [result, table] =
        ["out/result.json", "out/tables/links.parquet"].map(|file| desk.path(file).exists());
    assert!(table || !result, "the result lacks a table");
}

// Expected to fail: a secret is judged by its looks, and the hash of a word looks random.
#[test]
#[should_panic(expected = "the secret is accepted")]
fn a_secret_that_is_the_hash_of_a_word_is_refused() {
    let (desk, mut command) = (Desk::new(), Command::new(WARPSIM));
    desk.write("hosts.txt", "127.0.0.1\n");
    command.env("WARPSIM_SECRET", blake3::hash(b"password").to_string());
    let host = desk.spawn(command, "host design.toml --hosts hosts.txt --index 0 --workers 1").finish();
    assert_ne!(host.status, Some(0), "the secret is accepted");
}
