//! Networks whose runs come near the end of virtual time.

#![allow(clippy::disallowed_methods)]

mod deadline;
#[path = "kernel/program.rs"]
#[expect(dead_code, reason = "the kernel's tests use the rest")]
mod program;

use std::fs::{self, File};

use parquet::file::reader::SerializedFileReader;
use parquet::record::Field;
use program::{Finished, Program};

/// Endpoint 0 sends so many messages, about nine hours apart. Virtual time ends after 554 of those.
fn run(messages: u32) -> Finished {
    let file = tempfile::NamedTempFile::new().unwrap();
    let scenario = format!(
        "topology = {{ kind = 'mesh', dimensions = [2], endpoints_per_router = 1 }}
        links = {{ bandwidth = '1Gbps', latency = {{ endpoint = '25ns', local = '100ns' }}, slow = [{{ router = 0, factor = 0.001 }}] }}
        router = {{ delay = '100ns', buffer = '64KiB' }}
        transport.kind = 'none'
        traffic = [{{ kind = 'uniform', messages = {messages}, size = '4KiB', load = 1e-6 }}]
        output.records = ['messages']"
    );
    fs::write(&file, scenario).unwrap();
    Program::warpsim(file.path()).run("--sequential")
}

#[test]
fn a_stream_that_outlasts_virtual_time_has_no_result() {
    let run = run(1000);
    assert_eq!(run.status, Some(1), "{}", run.stderr);
    assert!(!run.folder().join("result.json").exists());
}

#[test]
fn times_beyond_signed_numbers_are_not_negative_in_the_tables() {
    let run = run(420);
    let table =
        SerializedFileReader::new(File::open(run.folder().join("tables/messages.parquet")).unwrap()).unwrap();
    let (_, created) = table.into_iter().last().unwrap().unwrap().into_columns().remove(0);
    assert!(matches!(created, Field::ULong(time) if time > 1 << 63), "{created:?}");
}
