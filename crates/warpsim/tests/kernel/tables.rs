//! Tables that are larger than what a worker may hold.

use crate::program::Program;

#[test]
fn a_workers_memory_does_not_grow_with_the_rows_that_it_records() {
    // Six million rows of three cells take 137 MiB, and fill several pieces.
    let program = Program::phold(r#"lps=10000 lookahead="500ns" mean="500ns" end="600us""#);
    let (flags, recording) = ("--workers 2 --checkpoint-every 1h", r#"--set output.records=["events"]"#);
    let (without, with) = (program.run(flags), program.run(&format!("{flags} {recording}")));
    let growth = with.count("peak_worker_rss_bytes").saturating_sub(without.count("peak_worker_rss_bytes"));
    assert!(growth < 16 << 20, "recording took {growth} bytes more");

    let sequential = program.run(&format!("--sequential {recording}"));
    assert_eq!(with.result(), sequential.result());
    assert!(with.file("tables/events.parquet").unwrap() == sequential.file("tables/events.parquet").unwrap());
}
