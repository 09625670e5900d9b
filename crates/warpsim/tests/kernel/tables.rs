//! Tables that are larger than what a worker may hold.

use parquet::data_type::Int64Type;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::program::Program;

#[test]
fn a_workers_memory_does_not_grow_with_the_rows_that_it_records() {
    // Six million rows of three cells take 137 MiB, and fill several pieces.
    let program = Program::phold(r#"lps=10000 lookahead="500ns" mean="500ns" end="600us""#);
    let recording = r#"--set output.records=["events"]"#;
    let sequential = program.run(&format!("--sequential {recording}"));
    for optimism in ["none", "unbounded", "auto"] {
        let flags = format!("--workers 2 --checkpoint-every 1h --optimism {optimism}");
        let (without, with) = (program.run(&flags), program.run(&format!("{flags} {recording}")));
        let growth =
            with.count("peak_worker_rss_bytes").saturating_sub(without.count("peak_worker_rss_bytes"));
        assert!(growth < 16 << 20, "recording took {growth} bytes more under {optimism}");
        assert_eq!(with.result(), sequential.result());
        assert!(
            with.file("tables/events.parquet").unwrap() == sequential.file("tables/events.parquet").unwrap()
        );
    }
}

#[test]
fn a_run_that_is_repeated_replaces_a_table_that_was_removed() {
    for flags in ["--sequential", "--workers 2"] {
        let program = Program::warpsim("../../examples/failing-link.toml".as_ref());
        let first = program.run(flags);
        let links = first.file("tables/links.parquet");
        for name in ["result.json", "tables/links.parquet"] {
            std::fs::remove_file(first.folder().join(name)).unwrap();
        }
        assert!(program.run_after(first, flags).file("tables/links.parquet") == links, "{flags}");
    }
}

#[test]
fn a_report_refuses_a_damaged_table_without_a_panic() {
    let run =
        Program::warpsim("../../examples/torus.toml".as_ref()).run("--workers 1 --set traffic.0.messages=1");
    let (file, intact) =
        (run.folder().join("tables/outages.parquet"), run.file("tables/outages.parquet").unwrap());
    for at in 0..intact.len() {
        let mut damaged = intact.clone();
        damaged[at] = 0x7f;
        std::fs::write(&file, damaged).unwrap();
        let mut report = std::process::Command::new(env!("CARGO_BIN_EXE_warpsim"));
        let output = report.arg("report").arg(run.folder()).output().unwrap();
        let has_panicked = String::from_utf8_lossy(&output.stderr).contains("panicked");
        assert!(matches!(output.status.code(), Some(0 | 2)) && !has_panicked, "byte {at}: {output:?}");
    }
}

#[test]
fn a_report_refuses_a_table_whose_damage_reads_as_an_impossible_router() {
    let run =
        Program::warpsim("../../examples/torus.toml".as_ref()).run("--workers 1 --set traffic.0.messages=1");
    let file = std::fs::File::create(run.folder().join("tables/links.parquet")).unwrap();
    let schema = parse_message_type("message links { optional int64 router; }").unwrap();
    let mut table = SerializedFileWriter::new(file, schema.into(), Default::default()).unwrap();
    let mut rows = table.next_row_group().unwrap();
    let mut column = rows.next_column().unwrap().unwrap();
    column.typed::<Int64Type>().write_batch(&[-1], Some(&[1]), None).unwrap();
    column.close().unwrap();
    rows.close().unwrap();
    table.close().unwrap();
    let mut report = std::process::Command::new(env!("CARGO_BIN_EXE_warpsim"));
    let output = report.arg("report").arg(run.folder()).output().unwrap();
    assert_eq!(output.status.code(), Some(2), "{output:?}");
}
