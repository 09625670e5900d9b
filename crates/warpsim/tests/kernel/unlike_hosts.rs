//! Hosts agree on their horizons, however each cuts its own blocks.

use crate::program::Program;

/// Only the host with three workers cuts a server, so its buckets are shorter, and its rounds end at other times. That
/// shows while the stride grows to the lookahead, as it does in a busy network just after a resume.
#[test]
fn hosts_whose_buckets_differ_send_nothing_behind_each_others_horizons() {
    let step = Program::warpsim("tests/fixtures/distant_pods.toml".as_ref());
    let run =
        step.run_after(step.run("--hosts 2 --workers 5 --until 10us"), "--hosts 2 --workers 5 --until 20us");
    assert!(!run.stderr.contains("below the horizon"), "{}", run.stderr);
    assert_eq!(run.json("partial.json"), step.run("--sequential --until 20us").json("partial.json"));
}
