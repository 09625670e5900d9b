//! A run recovers from a crash of its engine and still leaves the right files, so comparing those does not show one.

/// What is said of a host that a busy machine has silenced or held up.
const SILENCES: [&str; 5] = [
    "does not answer",
    "it restarted, or lost touch",
    "it can't reach",
    "was closed",
    "s to write the run's files",
];

/// Fails if a run's notices tell of a recovery, but for silent hosts and for the causes that the test has `planted`.
/// A design bug that a hop meets costs one by design, so that is excused unless the run's `status` is that of a result.
#[track_caller]
pub fn assert_none_but(planted: &[&str], status: Option<i32>, notices: &str) {
    let at_a_bug = (!matches!(status, Some(0 | 4))).then_some("an event failed by");
    for recovery in notices.lines().filter(|line| line.contains("recovering, because of")) {
        let is_excused =
            SILENCES.iter().chain(planted).chain(&at_a_bug).any(|cause| recovery.contains(cause));
        assert!(is_excused, "the run recovered from a failure that the test did not cause:\n{notices}");
    }
}
