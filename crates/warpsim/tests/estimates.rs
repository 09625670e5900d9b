//! `run --fidelity flow`: how near it comes to packets, what it refuses, and that it is never taken for a result.

#![allow(clippy::disallowed_methods)]

mod deadline;
#[path = "kernel/program.rs"]
#[expect(dead_code, reason = "the kernel's tests use the rest")]
mod program;

use std::fs;

use program::{Finished, Program};
use serde_json::Value;
use tempfile::TempDir;

const FLOW: &str = "--fidelity flow";

/// 32 GPUs in servers of four, on a tree with a taper of two.
const SITE: &str = "
    seed = 3
    topology = { kind = 'clos', children = [8, 4], parents = [1, 4] }
    servers = { machine = 'dgx-h100', endpoints = 4 }
    links = { bandwidth = '100Gbps', latency = { endpoint = '100ns', global = '300ns' } }
    router = { kind = 'ethernet', delay = '300ns', trimming = true }
    routing = { kind = 'ecmp' }
    transport = { kind = 'uet' }
    traffic = [{ kind = 'collective', operation = 'alltoall', size = '4MiB' }]";
const CREDITS: &str = "router = { delay = '300ns', buffer = '128KiB' }
    routing = { kind = 'adaptive' }
    transport = {}";
const FULL_TREE: &str = "topology = { kind = 'clos', children = [8, 4], parents = [1, 8] }";
const NO_SERVERS: &str = "servers = {}";
const PERMUTATION: &str =
    "traffic = [{ kind = 'permutation', arrivals = 'together', messages = 1, size = '4MiB' }]";
const EXPERTS: &str = "traffic = [{ kind = 'training', layers = 2, hidden = 512, sequence = 512, batch = 64, feed_forward = 256, \
    experts = 16, expert_skew = 1.0, overlap = ['data', 'expert'], parallel = { expert = 16, pipeline = 2 } }]";

const DENSE: &str = "traffic = [{ kind = 'training', layers = 4, hidden = 512, sequence = 1024, batch = 16, schedule = 'dualpipe', \
    sharding = 'optimizer', stragglers = { count = 2, slowdown = 3.0 }, parallel = { tensor = 2, context = 2, pipeline = 2, data = 4 } }]";

const INFERENCE: &str = "traffic = [{ kind = 'inference', layers = 2, hidden = 512, requests = 20, rate = 2000, \
    prompt = 256, output = 4, parallel.tensor = 8 }]";

/// [`SITE`], with each of these lines in place of the one that has its key.
struct Design(TempDir);

impl Design {
    fn new(changes: &[&str]) -> Self {
        let mut table: toml::Table = SITE.parse().unwrap();
        changes.iter().for_each(|change| table.extend(change.parse::<toml::Table>().unwrap()));
        let design = Self(tempfile::tempdir().unwrap());
        fs::write(design.0.path().join("design.toml"), table.to_string()).unwrap();
        design
    }

    fn program(&self) -> Program {
        Program::warpsim(&self.0.path().join("design.toml"))
    }

    fn estimate(&self) -> Value {
        let run = self.program().run(FLOW);
        assert_eq!(run.status, Some(0), "{}", run.stderr);
        run.json("estimate.json")["network"].take()
    }

    fn warnings(&self) -> Vec<String> {
        self.estimate()["warnings"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["code"].as_str().unwrap().into())
            .collect()
    }

    /// Holds each entry's time to that of packets.
    fn assert_within(&self, percent: f64, name: &str) {
        let (estimate, result) = (self.estimate(), self.program().run("--sequential").json("result.json"));
        for (nth, exact) in result["network"]["traffic"].as_array().unwrap().iter().enumerate() {
            let key =
                if exact["iteration_time_ps"].is_null() { "completion_time_ps" } else { "iteration_time_ps" };
            let error = 100.0
                * (estimate["traffic"][nth][key].as_f64().unwrap() / exact[key].as_f64().unwrap() - 1.0);
            assert!(error.abs() < percent, "{name}: entry {nth} is out by {error:.1}%");
            for key in ["collective_count", "collective_bytes", "send_bytes", "computing_ps", "bubble_ps"] {
                let [ours, theirs] =
                    [&estimate["traffic"][nth], exact].map(|it| it[key].as_f64().unwrap_or(0.0));
                assert!((ours - theirs).abs() <= 1e-5 * theirs, "{name}: {key} is {ours}, and not {theirs}");
            }
        }
    }
}

fn assert_refused(run: &Finished, words: &str) {
    assert_eq!(run.status, Some(2), "{}", run.stderr);
    let text = Vec::from_iter(run.stderr.split_whitespace().filter(|&word| word != "│")).join(" ");
    assert!(text.contains(words), "{text}");
}

#[test]
fn every_algorithm_of_an_allreduce_is_near_its_packets() {
    for algorithm in
        ["ring", "multi-ring", "hierarchical", "rabenseifner", "direct", "rail-tree", "double-tree"]
    {
        let traffic =
            format!("traffic = [{{ kind = 'allreduce', algorithm = '{algorithm}', size = '4MiB' }}]");
        Design::new(&[&traffic]).assert_within(10.0, algorithm);
    }
}

#[test]
fn each_kind_of_traffic_is_near_its_packets() {
    let two = |keys: &str| {
        format!(
            "traffic = [{{ kind = 'alltoall', size = '128KiB', name = 'a' }}, {{ kind = 'alltoall', size = '128KiB', {keys} }}]"
        )
    };
    let cases: [(&str, &[&str]); 14] = [
        ("forwarded tokens", &[]),
        ("skewed experts", &[EXPERTS]),
        ("teams with stragglers", &[DENSE]),
        (
            "the same, rank by rank",
            &[&DENSE.replace("}]", ", name = 'a' }, { kind = 'alltoall', size = '512KiB', after = 'a' }]")],
        ),
        ("two jobs on the same connections", &[NO_SERVERS, FULL_TREE, &two("start = '100us'")]),
        (
            "tiny packets, one way",
            &[
                NO_SERVERS,
                CREDITS,
                "transport.mtu = '64B'",
                "traffic = [{ kind = 'collective', operation = 'scatter', size = '1MiB' }]",
            ],
        ),
        ("an inference service", &[INFERENCE]),
        ("a broadcast", &["traffic = [{ kind = 'collective', operation = 'broadcast', size = '4MiB' }]"]),
        ("lone messages", &[NO_SERVERS, CREDITS, PERMUTATION]),
        ("a host's costs", &[NO_SERVERS, "host = { message_overhead = '100us' }"]),
        (
            "two jobs at once",
            &[
                NO_SERVERS,
                &two("endpoints = { first = 1, stride = 2 }").replace("'a'", "'a', endpoints.stride = 2"),
            ],
        ),
        ("one job after another", &[NO_SERVERS, CREDITS, &two("after = 'a', start = '100us'")]),
        ("a higher class", &[NO_SERVERS, CREDITS, FULL_TREE, &two("class = 1")]),
        ("a small window", &[NO_SERVERS, CREDITS, PERMUTATION, "transport = { window = '8KiB' }"]),
    ];
    cases.into_iter().for_each(|(name, changes)| Design::new(changes).assert_within(12.0, name));
}

#[test]
fn a_ring_with_a_small_window_goes_at_the_pace_of_its_longest_hop() {
    let ring = "traffic = [{ kind = 'allreduce', algorithm = 'ring', size = '16MiB' }]";
    let window = "transport = { kind = 'uet', window = '16KiB' }";
    Design::new(&[NO_SERVERS, FULL_TREE, window, ring]).assert_within(15.0, "a ring");
}

#[test]
fn each_kind_of_fabric_is_near_its_packets() {
    let topology = |keys: &str| format!("topology = {{ {keys} }}");
    let local = "links = { bandwidth = '100Gbps', latency = { endpoint = '100ns', local = '200ns', global = '300ns' } }";
    let cases: [(&str, &[&str]); 7] = [
        ("three tiers", &[local, &topology("kind = 'clos', children = [4, 4, 2], parents = [1, 4, 1]")]),
        ("planes", &[&topology("kind = 'clos', children = [8, 4], parents = [1, 2], planes = 2")]),
        (
            "rails alone",
            &[
                &topology("kind = 'clos', children = [8, 4], parents = [1, 0]"),
                "servers = { machine = 'dgx-h100', endpoints = 4, rails = true }",
            ],
        ),
        (
            "a HyperX",
            &[
                local,
                NO_SERVERS,
                CREDITS,
                &topology("kind = 'hyperx', dimensions = [4, 2], endpoints_per_router = 4"),
            ],
        ),
        (
            "one that fails silently",
            &[
                CREDITS,
                "hello = { every = '20us', dead_after = 3 }",
                "faults = [{ kind = 'link-down', random = 2, at = '100us' }]",
            ],
        ),
        ("a link that fails", &["faults = [{ kind = 'link-down', routers = [0, 4], at = '100us' }]"]),
        (
            "a slow link that gets its full share",
            &[
                CREDITS,
                "routing = { kind = 'spray' }",
                &format!("{}, slow = [{{ routers = [0, 4], factor = 0.25 }}] }}", &local[..local.len() - 2]),
            ],
        ),
    ];
    cases.into_iter().for_each(|(name, changes)| Design::new(changes).assert_within(12.0, name));
}

/// The fullest link has another number of flows for most seeds, so other hashes would be far out.
#[test]
fn flows_collide_where_packets_do() {
    let hashed =
        ["transport = { kind = 'uet', load_balancing = 'ecmp' }", &CREDITS.replace("adaptive", "minimal")];
    for (seed, fabric) in (0..4).flat_map(|seed| hashed.map(|fabric| (seed, fabric))) {
        let (traffic, seed) = (PERMUTATION.replace("4MiB", "2MiB"), format!("seed = {seed}"));
        let roomy = "topology = { kind = 'clos', children = [8, 2], parents = [1, 4] }";
        Design::new(&[NO_SERVERS, roomy, &traffic, fabric, &seed])
            .assert_within(15.0, &format!("{seed}, {fabric}"));
    }
}

#[test]
fn an_endpoint_that_is_cut_off_holds_its_job_up_until_its_repair() {
    let cut = |keys: &str| {
        Design::new(&[&format!("faults = [{{ kind = 'link-down', endpoint = 5, at = '50us'{keys} }}]")])
            .estimate()
    };
    let (for_good, for_a_while) = (cut(""), cut(", repair_at = '10050us'"));
    assert_eq!((&for_good["outcome"], &for_good["completion_time_ps"]), (&"unfinished".into(), &Value::Null));
    assert_eq!(for_good["traffic"][0]["iteration_time_ps"], Value::Null);
    let [whole, late] =
        [&Design::new(&[]).estimate(), &for_a_while].map(|it| it["completion_time_ps"].as_f64().unwrap());
    assert!((late - whole - 10e9).abs() < 0.1e9, "{late} {whole}");
}

#[test]
fn an_estimate_is_the_same_each_time_and_has_nothing_of_packets() {
    let program = Design::new(&[EXPERTS]);
    let [first, second] = [(); 2].map(|()| program.program().run(FLOW));
    assert_eq!(first.file("estimate.json").unwrap(), second.file("estimate.json").unwrap());
    assert_eq!(first.file("result.json"), None);
    let estimate = first.json("estimate.json");
    assert_eq!(estimate["fidelity"], "flow");
    assert!(
        ["packets", "messages", "message_latency_ps"]
            .iter()
            .all(|key| estimate["network"].get(key).is_none())
    );
}

#[test]
fn a_folder_never_holds_both_tiers() {
    let design = Design::new(&["traffic = [{ kind = 'allreduce', size = '64KiB' }]"]);
    let program = design.program();
    let run = program.run_after(program.run(FLOW), "--sequential");
    assert_refused(&run, "holds an estimate");
    let run = program.run_after(run, "--fidelity flow --set seed=9");
    assert_refused(&run, "another scenario");
    let run = program.run_after(run, "--fidelity flow --set seed=9 --overwrite");
    assert_eq!(run.status, Some(0), "{}", run.stderr);
    for flags in ["--sequential --overwrite", "--sequential --overwrite --set seed=9"] {
        let run = program.run_after(program.run(FLOW), flags);
        assert_eq!((run.status, run.file("estimate.json")), (Some(0), None), "{}", run.stderr);
        let result = run.file("result.json");
        let run = program.run_after(run, "--fidelity flow --overwrite");
        assert_refused(&run, "a run of packets");
        assert_eq!((run.file("result.json"), run.file("estimate.json")), (result, None));
    }
}

#[test]
fn an_estimate_meets_no_expectation() {
    let run =
        Design::new(&["expect = [{ figure = 'completion_time_ps', at_most = '1s' }]"]).program().run(FLOW);
    assert_eq!(run.status, Some(4), "{}", run.stderr);
    assert_eq!(run.json("estimate.json")["network"]["expectations"][0]["met"], false);
}

#[test]
fn what_flows_are_blind_to_is_refused_before_a_folder_is_claimed() {
    let links = |keys: &str| {
        format!(
            "links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '100ns', global = '300ns' }}, {keys} }}"
        )
    };
    let in_network = "traffic = [{ kind = 'allreduce', size = '1MiB', algorithm = 'in-network' }]";
    let cases: [(&str, &[&str]); 12] = [
        ("links.loss", &[&links("loss = 1e-4")]),
        ("links.slow", &[&links("slow = [{ router = 0, bit_error_rate = 1e-9 }]")]),
        (
            "links.slow",
            &[&links("slow = [{ routers = [0, 4], factor = 0.25 }]"), "routing = { kind = 'spray' }"],
        ),
        ("router.buffer", &[&CREDITS.replace("128KiB", "8KiB")]),
        ("router.queue", &["router = { kind = 'ethernet', delay = '300ns', queue = '9KiB' }"]),
        ("routing.kind", &[&CREDITS.replace("adaptive", "ugal")]),
        ("router.reduction", &[&CREDITS.replace("buffer", "reduction = true, buffer"), in_network]),
        ("faults", &["faults = [{ kind = 'link-down', routers = [0, 4], at = '1us', silent = true }]"]),
        ("transport.recovery", &["transport = { kind = 'roce' }", "routing = { kind = 'adaptive' }"]),
        ("circuits", &["circuits = [{ connect = [[0, 4]] }]"]),
        ("faults.0.kind", &[CREDITS, "faults = [{ kind = 'duplicate-credit', router = 0, at = '1us' }]"]),
        ("expect.0.figure", &["expect = [{ figure = 'message_latency_ps.p99', at_most = '1s' }]"]),
    ];
    for (key, changes) in cases {
        let run = Design::new(changes).program().run(FLOW);
        assert_refused(&run, &format!("{key}: a flow estimate"));
        assert_eq!(run.file("job.json"), None);
    }
    assert_refused(&Design::new(&[]).program().run("--fidelity flow --until 1us"), "has no --until");
    assert_refused(&Program::phold("").run(FLOW), "no flow estimate");
}

#[test]
fn what_flows_know_little_of_gets_a_warning() {
    let incast = "{ kind = 'incast', arrivals = 'together', messages = 1, size = '4MiB', endpoints = { first = 8, count = 8 }, to = [0] }";
    let victim = "{ kind = 'allreduce', size = '4MiB', start = '50us', endpoints = { list = [1, 17] } }";
    let cases: [(&[&str], &[&str]); 9] = [
        (&[], &[]),
        (&["no_control"], &["transport = { kind = 'uet', congestion_control = 'none' }"]),
        (
            &["per_message"],
            &[
                "transport = { kind = 'uet', connections = 'per-message' }",
                "topology = { kind = 'clos', children = [8, 4], parents = [1, 8], planes = 2 }",
            ],
        ),
        (&["dcqcn"], &["transport = { kind = 'roce' }", "router = { kind = 'ethernet', delay = '300ns' }"]),
        (
            &["tuned_control"],
            &["transport = { kind = 'uet', congestion_control = { kind = 'rccc', grant_rate = 0.3 } }"],
        ),
        (&["latency_bound"], &[NO_SERVERS, "traffic = [{ kind = 'allreduce', size = '4KiB' }]"]),
        (&["incast_victims"], &[NO_SERVERS, CREDITS, &format!("traffic = [{incast}, {victim}]")]),
        (&[], &[NO_SERVERS, CREDITS, &format!("traffic = [{incast}]")]),
        (&[], &[NO_SERVERS, &format!("traffic = [{incast}, {victim}]")]),
    ];
    for (codes, changes) in cases {
        let design = Design::new(changes);
        assert_eq!(design.warnings(), codes, "{changes:?}");
        assert_eq!(design.estimate()["ranks_designs"], codes != ["dcqcn"]);
    }
}
