//! A folder that can't hold socket files, as on some network and FUSE file systems.

use std::fs;
use std::io::Write;
use std::process::Command;

use crate::site::{SCENARIO, Site, WARPSIM};
use crate::wiring::{Wiring, shell};

/// Runs a command that Landlock lets make socket files only in `$TMPDIR`. Fails if the kernel can't do that.
const CONFINE: &str = r#"
    #define _GNU_SOURCE
    #include <fcntl.h>
    #include <stdlib.h>
    #include <sys/prctl.h>
    #include <unistd.h>
    enum { CREATE_RULESET = 444, ADD_RULE, RESTRICT_SELF, MAKE_SOCK = 1 << 9 };
    int main(int count, char **words) {
        struct { long long access; int folder; } rule = { MAKE_SOCK, open(getenv("TMPDIR"), O_PATH) };
        int set = syscall(CREATE_RULESET, &rule, 8L, 0);
        return set < 0 || syscall(ADD_RULE, set, 1, &rule, 0) || prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L)
            || syscall(RESTRICT_SELF, set, 0) || execvp(words[1], words + 1);
    }"#;

#[test]
fn a_run_commits_in_a_folder_that_can_hold_no_sockets() {
    let mut site = Site::new(Wiring::loopback(1));
    let (program, spare) = (site.path("confine"), site.path("tmp"));
    shell(&format!("echo '{CONFINE}' | cc -xc - -o {program:?}"));
    fs::create_dir(&spare).unwrap();
    if !Command::new(&program).env("TMPDIR", &spare).arg("true").status().unwrap().success() {
        assert!(std::env::var_os("CI").is_none(), "it needs Landlock, and CI may skip no test");
        // The harness would hide what `eprintln!` says.
        _ = writeln!(
            std::io::stderr(),
            "SKIPPED, for the kernel has no Landlock: a folder that can hold no sockets"
        );
        return;
    }
    let mut command = Command::new(&program);
    command.env("TMPDIR", &spare).args([WARPSIM, "run", SCENARIO, "--hosts", "3", "--workers", "3"]);
    site.spawn(command, site.disk(0));
    site.wait_until("it commits", |site| {
        assert!(!site.stderr().contains("listen unix"), "{}", site.stderr());
        (site.committed() > 0).then_some(())
    });
    site.finish();
}
