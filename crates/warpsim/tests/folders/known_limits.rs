//! What is known to go wrong with folders, locks and secrets. `journal/bugs/limits-of-folders-and-locks.md` says why.

use std::process::Command;

use crate::desk::{Desk, WARPSIM};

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
