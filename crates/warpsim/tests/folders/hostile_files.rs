//! A small file takes little memory, and neither its codes nor a password reach the terminal.

use std::fs::File;
use std::process::Command;
use std::sync::Arc;

use parquet::data_type::Int64Type;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::desk::{Desk, Finished, WARPSIM};

fn call_under_a_cap(desk: &Desk, arguments: &str) -> Finished {
    let mut capped = Command::new("prlimit");
    capped.args(["--data=2000000000", WARPSIM]);
    desk.spawn(capped, arguments).finish()
}

/// A gzipped file of a `head`, and of so many `mebibytes` of a `filling`.
fn write_packed(desk: &Desk, name: &str, head: &str, filling: &str, mebibytes: usize) {
    desk.write("head", head);
    desk.write("filling", &filling.repeat((1 << 20) / filling.len()));
    desk.shell("gzip -f head filling");
    let [head, filling] = ["head.gz", "filling.gz"].map(|part| std::fs::read(desk.path(part)).unwrap());
    std::fs::write(desk.path(name), [head, filling.repeat(mebibytes)].concat()).unwrap();
}

#[test]
fn a_trace_with_a_line_or_a_block_that_never_ends_is_refused() {
    let (desk, comment) = (Desk::new(), format!("// {}\n", "x".repeat(1020)));
    write_packed(&desk, "list.gz", "time_ps,source,destination,bytes\n0,0,1,100\n", "\0", 4096);
    write_packed(&desk, "goal.gz", "num_ranks 2\nrank 0 {\n", &comment, 4096);
    for (file, words) in [("list.gz", "line 3 is over 256 MiB long"), ("goal.gz", "over 512 MiB")] {
        let check = format!("check design.toml --set traffic=[{{kind='trace',file='{file}'}}]");
        call_under_a_cap(&desk, &check).ends_with(2, words);
    }
}

#[test]
fn a_topology_of_too_many_parts_is_refused() {
    let desk = Desk::new();
    write_packed(&desk, "flat.dot.gz", "graph {\n", "a;", 100);
    write_packed(&desk, "nested.dot.gz", "graph { {\n", "a;", 100);
    write_packed(&desk, "tags.graphml.gz", "<graphml>", "<a/>", 200);
    let all = |part: fn(u32) -> String| String::from_iter((0..20_000).map(part));
    let keys = all(|it| format!("<key id='k{it}' for='node'><default>1</default></key>"));
    let nodes = all(|it| format!("<node id='{it}'/>"));
    desk.write("keys.graphml", &format!("<graphml>{keys}<graph>{nodes}</graph></graphml>"));
    let cases = [
        ("flat.dot.gz", "statements"),
        ("nested.dot.gz", "parts"),
        ("tags.graphml.gz", "33554432 tags"),
        ("keys.graphml", "1024 keys"),
    ];
    for (file, words) in cases {
        let check = format!("check design.toml --set topology={{kind='graph',file='{file}'}}");
        call_under_a_cap(&desk, &check).ends_with(2, words);
    }
}

#[test]
fn a_small_table_of_very_many_rows_is_refused() {
    let desk = Desk::new();
    desk.run("--sequential --out out");
    let schema = Arc::new(parse_message_type("message links { optional int64 other; }").unwrap());
    let file = File::create(desk.path("out/tables/links.parquet")).unwrap();
    let (mut table, nulls) =
        (SerializedFileWriter::new(file, schema, Arc::default()).unwrap(), vec![0; 1 << 20]);
    for _ in 0..64 {
        let mut group = table.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&[], Some(&nulls), None).unwrap();
        column.close().and_then(|()| group.close()).unwrap();
    }
    table.close().unwrap();
    call_under_a_cap(&desk, "report out").ends_with(2, "no run wrote it");
}

#[test]
fn a_control_character_in_a_file_is_spelt_out_where_it_is_quoted() {
    let desk = Desk::new();
    desk.write("list.csv", "time_ns,source,destination,bytes\n0,0,\x1b[31m9,4096\n");
    desk.call("check design.toml --set traffic=[{kind='trace',file='list.csv'}]")
        .ends_with(2, r"\u001b[31m9");
}

#[test]
fn a_password_in_the_endpoint_of_s3_is_refused_and_not_repeated() {
    let (desk, mut run) = (Desk::new(), Command::new(WARPSIM));
    let bucket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    run.env("AWS_ENDPOINT_URL", format!("http://name:0a1b2c3d@{}", bucket.local_addr().unwrap()));
    run.envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key"), ("AWS_REGION", "here")]);
    let run = desk.spawn(run, "run design.toml --store s3://bucket/runs --out out").finish();
    assert!(!run.ends_with(2, "no credentials").stderr.contains("0a1b2c3d"));
}
