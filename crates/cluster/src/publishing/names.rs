//! The names of the files that a verdict takes the place of.

/// What a run has measured up to `--until`. The verdict takes its place.
pub const PARTIAL: &str = "partial.json";
/// The page that `warpsim report` draws.
pub const REPORT: &str = "report.html";
