//! The names in the folder of a run or a sweep.

/// Says whose a run's folder is.
pub const JOB: &str = "job.json";
/// Lists the runs in a sweep's folder.
pub const SWEEP: &str = "sweep.json";
/// The file that is locked, in a run's folder and in a host's.
pub const LOCK: &str = ".lock";
/// The folder of the receipts. It is not hidden, so that `cp -r DIR/*` takes it along.
pub const RECEIPTS: &str = "warpsim-receipts";
/// The folder of the hosts' folders.
pub const HOSTS: &str = "hosts";
/// Where a launcher keeps the run's secret, and its record of the commits that it has announced.
pub const LAUNCHER: &str = "launcher";
/// A host's or a launcher's folder is made with this note of its inode. Unlike a lock, a secret or an empty folder, it is in any copy.
pub const INODE: &str = "inode";

/// The folder of a run's tables.
pub const TABLES: &str = "tables";
/// A run is over once either of these is in its folder.
pub const FINAL_FILES: [&str; 2] = ["result.json", "diagnostic.json"];
/// They are published with a result. A diagnostic has only the first.
pub(crate) const EARLIER_FILES: [&str; 2] = ["run.json", "summary.txt"];
/// What a run has measured up to `--until`. The verdict takes its place.
pub const PARTIAL: &str = "partial.json";
/// What `--fidelity flow` writes in place of a result.
pub const ESTIMATE: &str = "estimate.json";
/// The page that `warpsim report` draws.
pub const REPORT: &str = "report.html";
/// What a run publishes when it is over, and would take for its own if it found it.
pub const VERDICT: &[&str] = &[TABLES, FINAL_FILES[0], FINAL_FILES[1]];
/// The other files that a run writes over.
pub const BY_PRODUCTS: &[&str] = &[PARTIAL, EARLIER_FILES[0], EARLIER_FILES[1], ESTIMATE];
/// What `explain` adds to a folder. A colleague may have run that, as they may have drawn the report.
pub const EXPLANATIONS: &[&str] = &["explanation.json", "explanation.trace.json"];

/// A sweep's table, in each of its forms.
pub const RESULT_TABLES: [&str; 3] = ["results.csv", "results.parquet", "summary.csv"];
/// Which of a sweep's designs are the best.
pub const RANKING: &str = "ranking.json";
/// What a sweep or a search for saturation writes over.
pub const SWEEP_TABLES: &[&str] =
    &[RESULT_TABLES[0], RESULT_TABLES[1], RESULT_TABLES[2], "saturation.json", RANKING];
/// The folders of a sweep's runs.
pub const SWEEP_FOLDERS: &[&str] = &["runs", "beginnings", "estimates"];
/// What a sweep adds to the folder of each of its runs.
pub(crate) const SWEEP_NOTES: &[&str] = &[LOG, "failure.txt", "probe.json"];
/// Gets such a run's standard error. It grows, so it is known by its first line and not by a receipt.
pub const LOG: &str = "log.txt";
/// That line.
pub const LOG_HEADING: &str = "warpsim: this run's standard error follows.\n";
