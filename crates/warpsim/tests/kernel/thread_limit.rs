//! The limit on processes. It does not bind root, so a preloaded library stands in for it.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use crate::program::{Program, Running};

/// A host can start two threads, and has time to greet its launcher before the next fails.
const LIBRARY: &str = r#"
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <errno.h>
    #include <string.h>
    #include <unistd.h>
    static int is_host, threads;
    __attribute__((constructor)) static void start(int count, char **words) {
        is_host = count > 1 && !strcmp(words[1], "host");
    }
    int pthread_create(void *thread, void *options, void *work, void *argument) {
        if (is_host && ++threads > 2) return usleep(300000), EAGAIN;
        return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "pthread_create"))(thread, options, work, argument);
    }"#;

#[test]
fn a_host_that_can_start_too_few_threads_is_not_restarted_for_ever() {
    let folder = TempDir::new().unwrap();
    let [source, library] = ["limit.c", "limit.so"].map(|name| folder.path().join(name));
    fs::write(&source, LIBRARY).unwrap();
    let built =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl").status();
    assert!(built.unwrap().success());
    let (mut command, out) = Program::phold("lps=1000 end=10us").command("--hosts 1");
    command.env("LD_PRELOAD", library).env("RUST_BACKTRACE", "0");
    let run = Running::new((command, out)).finish();
    assert_eq!(run.status, Some(1));
    let (restarts, error) = run.stderr.rsplit_once("warpsim can't start a thread").unwrap();
    assert!(restarts.matches("warpsim can't start a thread").count() < 3, "{}", run.stderr);
    assert!(error.contains("host 0 can't start a thread"), "{}", run.stderr);
}
