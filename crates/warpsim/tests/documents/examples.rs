//! Each example, run by the commands in its comments, shows what they say it does.

use std::fs::File;
use std::io::Write;

use parquet::file::reader::SerializedFileReader;
use parquet::record::{Field, Row};

use crate::program::{Finished, Program};
use crate::{figure, locate, run_commands_in};

const MICROSECOND: f64 = 1e6;

fn rows(run: &Finished, table: &str) -> Vec<Row> {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(&run.file(&format!("tables/{table}.parquet")).unwrap()).unwrap();
    SerializedFileReader::<File>::new(file).unwrap().into_iter().map(Result::unwrap).collect()
}

fn cell<'a>(row: &'a Row, column: &str) -> &'a Field {
    row.get_column_iter().find(|(name, _)| *name == column).unwrap().1
}

fn number(row: &Row, column: &str) -> f64 {
    cell(row, column).to_string().parse().unwrap()
}

#[test]
fn on_the_dragonfly_ugal_carries_what_minimal_routing_cannot() {
    let [ugal, minimal] = run_commands_in("examples/dragonfly.toml");
    assert!((figure(&ugal, "accepted_load") - 0.3).abs() < 0.01);
    assert!(figure(&ugal, "packets/indirect") > figure(&ugal, "packets/delivered") / 2.0);
    assert!((figure(&minimal, "accepted_load") - 1.0 / 32.0).abs() < 0.001);
    let is_used_global =
        |link: &&Row| *cell(link, "kind") == Field::Str("global".into()) && number(link, "utilisation") > 0.0;
    assert_eq!(rows(&minimal, "links").iter().filter(is_used_global).count(), 33);
}

#[test]
fn in_the_ai_cluster_hashed_flows_take_over_twice_as_long() {
    let [adaptive, ecmp] = run_commands_in("examples/ai-cluster.toml");
    assert_eq!([&adaptive, &ecmp].map(|run| figure(run, "messages/failed")), [0.0; 2]);
    assert!(figure(&ecmp, "completion_time_ps") > 2.0 * figure(&adaptive, "completion_time_ps"));
    let busiest = rows(&adaptive, "links").iter().map(|link| number(link, "utilisation")).fold(0.0, f64::max);
    assert!((0.6..0.8).contains(&busiest), "{busiest}");
    assert!(figure(&adaptive, "traffic/1/completion_time_ps") > 0.0);
}

#[test]
fn the_torus_deadlocks_with_one_virtual_channel() {
    let [two, one] = run_commands_in("examples/torus.toml");
    assert_eq!((figure(&two, "messages/failed"), &*two.stderr), (0.0, ""));
    assert!(one.status == Some(0) && one.stderr.contains("may deadlock"), "{}", one.stderr);
    assert_eq!(one.json("result.json")["network"]["deadlock_cycle"].as_array().unwrap().len(), 8);
}

#[test]
fn the_failing_link_loses_packets_only_until_it_is_noticed() {
    let [quick, slow] = run_commands_in("examples/failing-link.toml");
    assert_eq!([&quick, &slow].map(|run| figure(run, "messages/failed")), [0.0; 2]);
    assert!((figure(&quick, "accepted_load") - 0.4).abs() < 0.01);
    assert_eq!(quick.json("result.json")["network"]["warnings"], serde_json::json!([]));
    let series = rows(&quick, "time_series");
    let lossy = series.iter().filter(|sample| number(sample, "packets_dropped") > 0.0);
    assert_eq!(Vec::from_iter(lossy.map(|sample| number(sample, "time_ps") / MICROSECOND)), [50.0, 55.0]);
    assert!(figure(&quick, "packets/detoured") > 0.0);
    assert!(figure(&quick, "message_latency_ps/max") > 40.0 * MICROSECOND);
    assert!(figure(&quick, "message_latency_ps/p50") < 2.0 * MICROSECOND);
    assert!(figure(&slow, "packets/dropped") > 10.0 * figure(&quick, "packets/dropped"));
}

#[test]
fn the_protocol_bug_is_caught_by_a_neighbour() {
    let [bug, sound] = run_commands_in("examples/protocol-bug.toml");
    assert_eq!((bug.status, bug.file("result.json"), sound.status), (Some(3), None, Some(0)));
    let words = ["where  router 9", "from router 5", "above the buffer's size"];
    assert!(words.iter().all(|word| bug.stderr.contains(word)), "{}", bug.stderr);
    let sequential = Program::warpsim(&locate("examples/protocol-bug.toml")).run("--sequential");
    assert_eq!(bug.file("diagnostic.json"), sequential.file("diagnostic.json"));
}
