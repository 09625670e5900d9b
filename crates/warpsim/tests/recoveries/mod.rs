//! A run recovers from a crash of its engine and still leaves the right files, so comparing those does not show one.

/// What is said of a host that a busy machine has silenced.
const SILENCES: [&str; 4] =
    ["does not answer", "it restarted, or lost touch", "it can't reach", "was closed"];

/// Fails if a run's notices tell of a recovery, but for silent hosts and for the causes that the test has `planted`.
#[track_caller]
pub fn assert_none_but(planted: &[&str], notices: &str) {
    for recovery in notices.lines().filter(|line| line.contains("recovering, because of")) {
        let is_excused = SILENCES.iter().chain(planted).any(|cause| recovery.contains(cause));
        assert!(is_excused, "the run recovered from a failure that the test did not cause:\n{notices}");
    }
}
