//! Each example, run by the commands in its comments, shows what they say it does.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;

use parquet::file::reader::SerializedFileReader;
use parquet::record::{Field, Row};
use serde_json::Value;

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
    for run in [&adaptive, &ecmp] {
        assert_eq!(run.json("result.json")["network"]["warnings"], serde_json::json!([]));
    }
    assert!(figure(&ecmp, "completion_time_ps") > 2.0 * figure(&adaptive, "completion_time_ps"));
    let busiest = rows(&adaptive, "links").iter().map(|link| number(link, "utilisation")).fold(0.0, f64::max);
    assert!((0.6..0.8).contains(&busiest), "{busiest}");
    assert!(figure(&adaptive, "traffic/1/completion_time_ps") > 0.0);
}

#[test]
fn on_ethernet_a_flood_hurts_bystanders_far_more_under_pfc() {
    let [uet, roce] = run_commands_in("examples/ethernet.toml");
    for (run, signal) in [(&uet, "packets/trimmed"), (&roce, "pauses")] {
        assert_eq!((figure(run, "messages/failed"), figure(run, "packets/dropped")), (0.0, 0.0));
        assert!(figure(run, signal) > 0.0 && figure(run, "packets/marked") > 0.0);
    }
    let [quick, slow] = [&uet, &roce].map(|run| figure(run, "traffic/1/message_latency_ps/max"));
    assert!(slow > 10.0 * quick, "{slow} and {quick}");
}

#[test]
fn on_rails_gradients_stay_in_their_leaves_and_an_iteration_is_shorter() {
    let [rails, plain] = run_commands_in("examples/rail-cluster.toml");
    let [short, long] = [&rails, &plain].map(|run| figure(run, "traffic/0/iteration_time_ps"));
    assert!((1.35..1.45).contains(&(long / short)), "{long} against {short}");
    assert!(figure(&rails, "mean_hops") < 1.5 && figure(&plain, "mean_hops") == 3.0);
    assert_eq!(*cell(&rows(&rails, "timeline")[0], "name"), Field::Str("dense".into()));
}

#[test]
fn an_interleaved_pipeline_trains_llama_half_as_fast_again() {
    let runs = run_commands_in("examples/llama3.toml");
    let [interleaved, plain] = runs.map(|run| figure(&run, "traffic/0/tokens_per_second"));
    assert!((1.45..1.55).contains(&(interleaved / plain)), "{interleaved} against {plain}");
}

#[test]
fn for_experts_in_racks_a_taper_is_slow_and_rails_need_no_spine() {
    let runs = run_commands_in("examples/racks.toml");
    let [full, tapered, rail_only] = runs.each_ref().map(|run| figure(run, "traffic/0/iteration_time_ps"));
    assert!(tapered > 1.25 * full && rail_only < 1.05 * full, "{full}, {tapered} and {rail_only}");
    assert_eq!(figure(&runs[2], "mean_hops"), 1.0);
    for run in runs {
        assert_eq!(run.json("result.json")["network"]["warnings"], serde_json::json!([]));
    }
}

#[test]
fn a_trace_has_the_chosen_ranks_tasks_and_none_overlap_on_a_track() {
    let folder = tempfile::tempdir().unwrap();
    let warpsim = |line: &str| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_warpsim"));
        command.args(shlex::split(line).unwrap()).current_dir(&folder).output().unwrap()
    };
    let read =
        |name| serde_json::from_slice::<Value>(&std::fs::read(folder.path().join(name)).unwrap()).unwrap();
    let job = "{ name = 'a \"job\"', kind = 'training', layers = 4, hidden = 256, sequence = 128, batch = 8, experts = 4, \
               schedule = 'zero-bubble', overlap = ['expert', 'data'], parallel = { expert = 2, pipeline = 2 } }";
    let scenario = format!(
        "topology = {{ kind = 'mesh', dimensions = [1], endpoints_per_router = 5 }}
         links = {{ bandwidth = '100Gbps', latency.endpoint = '25ns' }}
         router = {{ delay = '100ns', buffer = '64KiB' }}
         host = {{ flops = 1e13, library.overlap_cost = 0.4 }}
         traffic = [{job}]"
    );
    std::fs::write(folder.path().join("s.toml"), scenario).unwrap();
    let checked = String::from_utf8(warpsim("check s.toml").stdout).unwrap();
    for part in
        ["4 ranks, and 1 of its endpoints idle", "MB on the fullest rank", "alltoall of", "by \"direct\""]
    {
        assert!(checked.contains(part), "{checked}");
    }
    assert_eq!(warpsim("trace out").status.code(), Some(2));
    assert!(warpsim("run s.toml --out out --sequential").status.success());
    assert_eq!(warpsim("trace out --ranks 4").status.code(), Some(2));
    // The default is also the name of a Chakra trace's groups.
    std::fs::write(folder.path().join("trace.json"), r#"{"1": [0, 1]}"#).unwrap();
    for line in ["trace out", "trace out --out out/result.json"] {
        assert_eq!(warpsim(line).status.code(), Some(2), "{line}");
    }
    assert_eq!(read("trace.json")["1"][1], 1);
    assert!(warpsim("trace out --out step.json").status.success());
    assert!(warpsim("trace out --out step.json --ranks 0,3").status.success());

    let (trace, mut ends, mut times) = (read("step.json"), BTreeMap::new(), BTreeMap::new());
    let events = trace["traceEvents"].as_array().unwrap();
    let names = events
        .iter()
        .filter(|it| it["name"] == "process_name")
        .map(|it| it["args"]["name"].as_str().unwrap());
    assert_eq!(BTreeSet::from_iter(names), BTreeSet::from(["a \"job\", rank 0", "a \"job\", rank 3"]));
    for event in events.iter().filter(|event| event["ph"] == "X") {
        let [start, length] = ["ts", "dur"].map(|key| event[key].as_f64().unwrap());
        let last = ends.insert((event["pid"].as_u64(), event["tid"].as_u64()), start + length);
        assert!(last.unwrap_or(0.0) <= start + 1e-6, "{event}");
        *times.entry(event["name"].as_str().unwrap()).or_insert(0.0) += length * MICROSECOND / 2.0;
    }
    let phases = ["forward", "input-gradient", "weight-gradient"];
    assert!(["slowed", "expert", "data", "receive"].iter().all(|task| times.contains_key(task)), "{times:?}");
    let computing = read("out/result.json")["network"]["traffic"][0]["computing_ps"].as_f64().unwrap();
    assert!((phases.map(|phase| times[phase]).iter().sum::<f64>() / computing - 1.0).abs() < 1e-4);
}

#[test]
fn slower_nics_delay_the_first_token_but_no_later_one() {
    let [fast, slow] = run_commands_in("examples/inference.toml");
    let added = |path| (figure(&slow, path) - figure(&fast, path)) / MICROSECOND;
    assert!(added("traffic/0/time_to_first_token_ps/mean") > 100_000.0);
    assert!(added("traffic/0/time_per_token_ps/mean").abs() < 100.0);
}

#[test]
fn a_taper_slows_the_solver_s_halo_but_not_its_sweep() {
    let [full, tapered] = run_commands_in("examples/mpi.toml");
    let slowdown = |path| figure(&tapered, path) / figure(&full, path);
    assert!(
        slowdown("traffic/0/exposed_communication_ps") > 2.0
            && slowdown("traffic/2/iteration_time_ps") < 1.01
    );
}

#[test]
fn a_taper_of_four_nearly_quadruples_what_a_workload_of_experts_waits() {
    let runs = run_commands_in("examples/simai.toml");
    let [whole, quarter] = runs.map(|run| figure(&run, "traffic/0/exposed_communication_ps"));
    assert!((3.5..3.85).contains(&(quarter / whole)), "{quarter} against {whole}");
}

#[test]
fn switches_that_reduce_halve_a_large_allreduce_and_gain_a_small_one_more() {
    let [switches, hosts] = run_commands_in("examples/in-network.toml");
    let gain = |path| figure(&hosts, path) / figure(&switches, path);
    assert!(gain("traffic/0/iteration_time_ps") > 1.9 && gain("traffic/1/iteration_time_ps") > 4.0);
}

#[test]
fn each_of_two_jobs_is_slower_than_it_is_alone() {
    let [together, experts, solver] = run_commands_in("examples/two-jobs.toml");
    let slowdown = |job: u32, alone| {
        let path = format!("traffic/{job}/iteration_time_ps");
        figure(&together, &path) / figure(alone, &path)
    };
    let slowdowns = (slowdown(0, &experts), slowdown(1, &solver));
    assert!((1.04..1.10).contains(&slowdowns.0) && (1.27..1.33).contains(&slowdowns.1), "{slowdowns:?}");
}

#[test]
fn the_example_machines_run_without_warnings() {
    for machine in ["fugaku", "leonardo", "lumi"] {
        let run = Program::warpsim(&locate(format!("examples/machines/{machine}.toml"))).run("--sequential");
        assert_eq!((figure(&run, "traffic/0/collective_count"), &*run.stderr), (1.0, ""));
    }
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

#[test]
fn the_cheaper_tree_is_not_signed_off() {
    let [full, thin] = run_commands_in("examples/sign-off.toml");
    assert_eq!((full.status, thin.status), (Some(0), Some(4)));
    assert!(figure(&thin, "inventory/price") < figure(&full, "inventory/price"));
}

#[test]
fn over_a_sweep_of_loads_the_examples_warn_only_of_the_overloads() {
    for (example, more, carried, overloads) in [
        // At 0.4 it is so near its limit that the warning depends on the seed.
        ("dragonfly", "", &[0.05, 0.2, 0.35][..], &[0.6][..]),
        ("failing-link", "", &[0.05, 0.2, 0.4, 0.5, 0.6, 0.7], &[0.9, 1.0]),
        ("torus", "", &[0.05, 0.2, 0.4, 0.5], &[0.7, 1.0]),
        ("protocol-bug", "--set faults=[]", &[0.05, 0.2, 0.4, 0.5, 0.6, 0.7], &[0.9, 1.0]),
    ] {
        let program = Program::warpsim(&locate(format!("examples/{example}.toml")));
        for load in carried.iter().chain(overloads) {
            let run = program
                .run(&format!("--workers 2 --set output.measure=steady --set traffic.0.load={load} {more}"));
            let warnings = run.json("result.json")["network"]["warnings"].take();
            let mut codes =
                Vec::from_iter(warnings.as_array().unwrap().iter().map(|warning| &warning["code"]));
            // Its link fails at 50 us, which most of these windows leave out.
            if example == "failing-link" && figure(&run, "measuring_window_ps/from") > 50e6 {
                assert_eq!(codes.pop().unwrap(), "fault_not_measured");
            }
            let shortfall = 1.0 - figure(&run, "accepted_load") / load;
            if carried.contains(load) {
                assert!(
                    codes.is_empty() && shortfall.abs() < 0.03,
                    "{example} at {load}: {shortfall} {warnings}"
                );
            } else {
                assert!(
                    codes == ["saturated"] && shortfall > 0.05,
                    "{example} at {load}: {shortfall} {warnings}"
                );
            }
        }
    }
}
