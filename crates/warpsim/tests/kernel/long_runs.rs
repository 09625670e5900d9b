//! What must not grow with the length of a run, and that a time series which has gone to disk comes back whole.

use std::process::Command;

use parquet::file::reader::SerializedFileReader;
use parquet::record::RowAccessor;

use crate::program::{Finished, Program};

/// Short intervals make the time series outweigh all else.
const FINE: &str = "--set output.sample_every=1ns";
const TABLE: &str = "tables/time_series.parquet";

fn failing_link() -> Program {
    Program::warpsim("../../examples/failing-link.toml".as_ref())
}

fn corvane(size: &str) -> Program {
    Program::warpsim(format!("../../scenarios/corvane-{size}.toml").as_ref())
}

fn assert_succeeds(command: &str, run: &Finished) {
    let done = Command::new(env!("CARGO_BIN_EXE_warpsim")).arg(command).arg(run.folder()).output().unwrap();
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
}

/// Most of the network is idle. It is there so that a tenth of the memory is more than the 2 MiB by which that grows.
#[test]
fn a_longer_run_takes_no_more_memory() {
    let design = format!("{FINE} --set hello.every=1s --set routing.kind=minimal");
    let stream = "kind='uniform',endpoints={first=0,count=16},size='16KiB',load=0.2";
    let [short, long] = [1000, 16000].map(|messages| {
        let flags = format!("{design} --set traffic=[{{{stream},messages={messages}}}]");
        let run = corvane("19k").run(&format!("{flags} --workers 1 --optimism none --checkpoint-every 1h"));
        run.count("total_worker_rss_bytes")
    });
    assert!(long <= short + short / 10, "memory grew from {short} to {long}");
}

#[test]
fn a_long_time_series_is_the_same_however_the_run_got_there() {
    let program = failing_link();
    let expected = program.run(&format!("{FINE} --sequential"));
    let rows =
        SerializedFileReader::new(std::fs::File::open(expected.folder().join(TABLE)).unwrap()).unwrap();
    let delivered: i64 = rows.into_iter().map(|row| row.unwrap().get_long(4).unwrap()).sum();
    assert_eq!(expected.json("result.json")["network"]["packets"]["delivered"], delivered);

    let until = format!("{FINE} --until 150us");
    let stopped = program.run(&format!("{until} --workers 3 --optimism unbounded --keep-checkpoints"));
    assert_eq!(
        stopped.json("partial.json"),
        program.run(&format!("{until} --sequential")).json("partial.json")
    );
    assert_succeeds("report", &stopped);
    let page = String::from_utf8(stopped.file("report.html").unwrap()).unwrap();
    assert!(page.contains(r#""interval_ps":"#), "the report has no time series");
    let branch = program.run(&format!("{FINE} --sequential --from {}", stopped.folder().display()));
    assert!(branch.lines.iter().any(|line| line["type"] == "resumed"));
    let resumed = program.run_after(stopped, &format!("{FINE} --workers 2 --checkpoint-every 20ms"));
    assert_succeeds("verify", &resumed);
    for run in [branch, resumed] {
        assert_eq!(run.result(), expected.result());
        assert!(run.file(TABLE) == expected.file(TABLE));
    }
}

/// glibc gives each further heap 64 MiB of address space, of which it uses the beginning.
#[cfg(target_env = "gnu")]
#[test]
fn a_host_keeps_no_heap_for_each_thread_that_a_checkpoint_has_passed_through() {
    const HEAP: u64 = 64 << 20;
    let mut running =
        corvane("1k").start("--set traffic.0.messages=1000000 --workers 1 --checkpoint-every 20ms");
    running.wait_for("commit");
    let maps = std::fs::read_to_string(format!("/proc/{}/maps", running.child.id()));
    running.child.kill().unwrap();
    running.finish();
    let address = |text: &str| u64::from_str_radix(text, 16).unwrap();
    let is_rest_of_heap = |line: &&str| {
        let (start, end) = line.split_once(' ').unwrap().0.split_once('-').unwrap();
        let (start, end) = (address(start), address(end));
        line.contains(" ---p ") && end.is_multiple_of(HEAP) && (HEAP / 2..HEAP).contains(&(end - start))
    };
    assert_eq!(maps.unwrap().lines().filter(is_rest_of_heap).count(), 0);
}
