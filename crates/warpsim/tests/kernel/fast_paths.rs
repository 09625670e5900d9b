//! Whatever goes wrong in a hop or a call of `advance`, a run ends as the sequential one does.

use crate::habits::assert_named;
use crate::program::Program;

#[test]
fn a_bug_in_a_hop_or_at_an_lp_that_is_advanced_has_the_sequential_diagnostic() {
    for flaw in ["bad-packet", "bad-alarm", "breaks-lookahead"] {
        for ring in [true, false].map(|hops| Program::ring(flaw, hops)) {
            let expected = ring.run("--sequential").json("diagnostic.json");
            assert_eq!(ring.run("--workers 2").json("diagnostic.json"), expected, "{flaw}");
        }
    }
}

#[test]
fn a_hop_or_an_advance_that_fails_where_the_handler_does_not_changes_no_result() {
    for ring in [true, false].map(|hops| Program::ring("fails-only-when-fast", hops)) {
        let expected = ring.run("--sequential");
        for flags in ["--workers 1", "--hosts 2 --workers 2"] {
            let run = ring.start(flags).finish();
            assert!(run.stderr.contains("run again with care"), "{flags}: {}", run.stderr);
            assert_eq!(run.result(), expected.result(), "{flags}");
        }
        assert_named(&ring.run("--check-handlers"), &["must do just what the handler does"]);
    }
}

#[test]
fn an_endless_loop_in_a_hop_or_an_advance_is_named_with_its_event() {
    for ring in [true, false].map(|hops| Program::ring("loops", hops)) {
        let run = ring.run("--workers 1 --handler-limit 300ms");
        assert_named(&run, &["the handler of LP 1 at 733ns", "endless loop"]);
        assert!(run.stderr.matches("ran away").count() <= 3, "{}", run.stderr);
    }
}
