//! A study's figures are those of the design that it was asked about, and of that one alone.

use std::collections::HashMap;
use std::fs;
use std::io::Write;
use std::ops::Range;
use std::process::{Command, Output, Stdio};

use serde_json::Value;

use crate::session::{Session, WARPSIM, Workdir, eventually};

const SMALL: &str = r#"
topology = { kind = "hyperx", dimensions = [2, 2], endpoints_per_router = 2 }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns", local = "100ns" } }
router = { delay = "100ns", buffer = "32KiB" }
traffic = [{ kind = "uniform", messages = 100, size = "4KiB", load = 0.4 }]
"#;
/// Fifteen endpoints send to one, through a switch that drops what it has no room for.
const INCAST: &str = r#"
topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 16 }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns" } }
router = { kind = "ethernet", delay = "100ns", ecn = true }
transport = { kind = "uet", max_retries = 3 }
traffic = [{ kind = "incast", to = [0], messages = 100, size = "4KiB", load = 0.5 }]
"#;

fn study_of(scenario: &str) -> Workdir {
    let workdir = Workdir::new();
    fs::write(workdir.path("s.toml"), scenario).unwrap();
    workdir
}

fn command(workdir: &Workdir, verb: &str, flags: &str) -> Command {
    let mut command = Command::new(WARPSIM);
    command.args([verb, "s.toml", "--out=out", "--workers=1"]).args(flags.split_whitespace());
    command.current_dir(workdir.path("")).env_remove("SLURM_JOB_ID");
    command
}

#[track_caller]
fn expect(status: i32, workdir: &Workdir, verb: &str, flags: &str) -> Output {
    let output = command(workdir, verb, flags).output().unwrap();
    assert_eq!(output.status.code(), Some(status), "{output:?}");
    output
}

fn column(workdir: &Workdir, file: &str, name: &str) -> Vec<String> {
    let mut csv = csv::Reader::from_path(workdir.path("out").join(file)).unwrap();
    csv.deserialize::<HashMap<String, String>>().map(|row| row.unwrap().remove(name).unwrap()).collect()
}

fn json(workdir: &Workdir, file: &str) -> Value {
    serde_json::from_str(&workdir.read(&format!("out/{file}"))).unwrap()
}

#[test]
fn messages_that_fail_are_not_carried_load() {
    // Among so many endpoints, the failures at one link are too few to show in the backlog.
    let hot_spot = "--set topology.endpoints_per_router=512 --set traffic.0={kind='zipf',exponent=0.5,size='4KiB',load=0.5,messages=1}";
    let hottest_share = 1.0 / (1..=512).map(|rank| f64::from(rank).powf(-0.5)).sum::<f64>();
    for (flags, limit) in [
        ("--messages 2000", 1.0 / 15.0),
        ("--messages 2000 --set links.loss=0.0001", 1.0 / 15.0),
        (&format!("--messages 200 {hot_spot}"), 1.0 / (512.0 * hottest_share)),
    ] {
        let workdir = study_of(INCAST);
        expect(0, &workdir, "saturate", flags);
        let low = json(&workdir, "saturation.json")["low"].as_f64().unwrap();
        // Bursts overflow the switch a little before the link is full.
        assert!((0.75..1.1).contains(&(low / limit)), "{flags}: {low}, not {limit}");
    }
}

/// A switch whose endpoints send to their neighbours, except that three send to endpoint 0.
fn with_a_hot_link(design: &str, others: &str) -> String {
    let to = Vec::from_iter((0..64).map(|from| if from == 2 || from == 4 { 0 } else { from ^ 1 }));
    format!(
        "topology = {{ kind = 'mesh', dimensions = [1], endpoints_per_router = 64 }}
        links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '200ns' }} }}
        {design}
        traffic = [{{ kind = 'incast', to = {to:?}, size = '4KiB', load = 0.1, messages = 10 }}, {others}]"
    )
}

/// Returns the answer's notes.
#[track_caller]
fn assert_limit(scenario: &str, flags: &str, limit: Range<f64>) -> String {
    let workdir = study_of(scenario);
    expect(0, &workdir, "saturate", flags);
    let answer = json(&workdir, "saturation.json");
    assert!(limit.contains(&answer["load"].as_f64().unwrap()), "{flags}: {}", answer["load"]);
    answer["notes"].to_string()
}

#[test]
fn a_job_elsewhere_does_not_hide_a_hot_link() {
    let client = "{ kind = 'rpc', endpoints = { list = [62] }, servers = { list = [63] }, exponent = 0, requests = 1000, \
        think_time = '20us', request_size = '64B', response_size = '64B' }";
    let scenario = with_a_hot_link("router = { delay = '300ns', buffer = '64KiB' }", client);
    assert_limit(&scenario, "--messages 400", 0.31..0.36);
}

#[test]
fn a_flow_that_its_window_holds_back_sets_the_limit() {
    // One flow in each direction crosses the long link, with four packets of 0.33 µs in a round trip of 5.3 µs.
    let to = Vec::from_iter((0..64).map(|from| {
        if from == 0 {
            63
        } else if from == 62 {
            1
        } else {
            from ^ 1
        }
    }));
    let scenario = format!(
        "topology = {{ kind = 'mesh', dimensions = [2], endpoints_per_router = 32 }}
        links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '25ns', local = '2200ns' }} }}
        router = {{ delay = '100ns', buffer = '256KiB' }}
        transport.window = '16KiB'
        traffic = [{{ kind = 'incast', to = {to:?}, size = '4KiB', load = 0.1, messages = 10 }}]"
    );
    assert_limit(&scenario, "--messages 400", 0.22..0.28);
}

#[test]
fn the_limit_of_a_single_flow_is_found_to_within_five_percent() {
    // Only the first source crosses the long link, where its window carries a load of 0.736.
    let to = Vec::from_iter((0..14).map(|from| if from == 0 { 15 } else { from ^ 1 }));
    let scenario = format!(
        "seed = 2
        topology = {{ kind = 'mesh', dimensions = [2], endpoints_per_router = 8 }}
        links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '25ns', local = '2200ns' }} }}
        router = {{ delay = '100ns', buffer = '256KiB' }}
        transport.window = '48KiB'
        traffic = [{{ kind = 'incast', to = {to:?}, endpoints.count = 14, size = '4KiB', load = 0.1, messages = 10 }}]"
    );
    assert_limit(&scenario, "--messages 400", 0.7..0.772);
}

#[test]
fn so_does_a_link_whose_senders_wait_for_timeouts_longer_than_a_run() {
    let design = "router = { kind = 'ethernet', delay = '300ns' }
        transport = { kind = 'roce', retransmit_after = '300us' }";
    assert_limit(&with_a_hot_link(design, ""), "--messages 200", 0.22..0.36);
}

#[test]
fn a_handshake_that_costs_no_throughput_does_not_lower_the_limit() {
    let pairs =
        "--messages 400 --set traffic.0={kind='incast',to=[1,0,3,2,5,4,7,6],size='4KiB',load=0.1,messages=1}";
    assert_limit(SMALL, &format!("{pairs} --set host.rendezvous={{from='1B',delay='200us'}}"), 0.9..1.0);
}

/// Two endpoints send to each other.
const PAIR: &str = r#"
topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 2 }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns" } }
router = { delay = "100ns", buffer = "32KiB" }
transport.kind = "none"
traffic = [{ kind = "uniform", messages = 100, size = "4KiB", load = 0.4 }]
"#;

#[test]
fn a_second_stream_lasts_as_long_as_the_first() {
    let second = "--set traffic.1={kind='uniform',size='4KiB',load=0.5,messages=200}";
    for messages in [1000, 4000] {
        let notes = assert_limit(PAIR, &format!("{second} --messages {messages}"), 0.45..0.53);
        assert!(notes.contains("beside traffic 1"), "{notes}");
    }
}

const EIGHT: &str = r#"
    topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 8 }
    links = { bandwidth = "100Gbps", latency = { endpoint = "200ns" } }
"#;

#[test]
fn but_a_burst_at_the_start_does_not() {
    let rest = r#"router = { delay = "100ns", buffer = "64KiB" }
        traffic = [{ kind = "uniform", messages = 4000, size = "4KiB", load = 0.4 },
            { kind = "incast", to = [0], size = "4KiB", load = 0.5, duration = "5us" }]"#;
    assert_limit(&format!("{EIGHT}{rest}"), "--messages 2000", 0.9..1.01);
}

#[test]
fn one_packet_that_is_lost_again_and_again_is_no_overload() {
    let rest = r#"router = { kind = "ethernet", delay = "300ns", ecn = true, trimming = true }
        transport.kind = "uet"
        traffic = [{ kind = "incast", to = [1, 0, 3, 2, 5, 4, 7, 6], messages = 100, size = "4KiB", load = 0.4 }]"#;
    assert_limit(&format!("{EIGHT}{rest}"), "--messages 1000 --set seed=4 --set links.loss=0.01", 0.8..0.96);
}

/// One flow of 1,152 is held back by its window from a load of 0.25.
fn assert_one_slow_flow_is_found(flags: &str) {
    let to = Vec::from_iter((0..1152).map(|from| if from == 0 { 1151 } else { from ^ 1 }));
    let scenario = format!(
        r#"topology = {{ kind = "fat-tree", radix = 48, tiers = 2 }}
        links = {{ bandwidth = "100Gbps", latency = {{ endpoint = "200ns", global = "500ns" }} }}
        router = {{ delay = "300ns", buffer = "64KiB" }}
        transport.window = "16KiB"
        traffic = [{{ kind = "incast", to = {to:?}, size = "4KiB", load = 0.1, messages = 10 }}]"#
    );
    let workdir = study_of(&scenario);
    expect(0, &workdir, "saturate", flags);
    let load = json(&workdir, "saturation.json")["load"].as_f64().unwrap();
    assert!(load < 0.33, "the slow flow is missed: {load}");
}

#[test]
fn a_fault_does_not_hide_one_slow_flow_among_a_thousand() {
    assert_one_slow_flow_is_found("--set faults.0={kind='link-down',random=1,at='1ns',repair_at='2ns'}");
}

#[test]
fn nor_do_lossy_links_hide_that_flow() {
    assert_one_slow_flow_is_found("--set links.loss=0.0001");
}

#[test]
fn a_limit_is_that_after_the_last_change_or_is_refused() {
    let burst =
        "--messages 2000 --set traffic.1={kind='uniform',size='4KiB',load=1,start='100us',duration='300us'}";
    let notes = assert_limit(PAIR, burst, 0.93..1.0);
    assert!(notes.contains("until 700us"), "{notes}");
    let fault = "--messages 100 --set faults=[{kind='link-down',routers=[0,1],at='10s'}]";
    let said = String::from_utf8(expect(2, &study_of(SMALL), "saturate", fault).stderr).unwrap();
    assert!(said.contains("faults: there is a change at 10s"), "{said}");
}

#[test]
fn packets_that_wait_for_a_timeout_do_not_set_the_limit() {
    let flags = "--messages 400 --set transport.retransmit_after=500us";
    for losses in [
        "--set faults=[{kind='link-down',endpoint=0,at='20us',repair_at='120us'}]",
        "--set traffic.0.start=10s --set faults=[{kind='link-down',endpoint=0,at='10.00002s',repair_at='10.00012s'}]",
        "--set links.loss=0.02 --set transport.window=4MiB --set transport.backoff=false",
    ] {
        let workdir = study_of(&PAIR.replace("transport.kind = \"none\"", ""));
        let mut search = Session::start(command(&workdir, "saturate", &format!("--json {flags} {losses}")));
        search.wait_for(|line| {
            line["probe"]["saturated"] == false && line["probe"]["load"].as_f64() > Some(0.75)
        });
    }
}

/// Flows that never run dry carry 0.148.
#[test]
fn the_limit_of_flows_that_timeouts_stall_is_found_to_within_five_percent() {
    let scenario = r#"topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 2 }
        links = { bandwidth = "100Gbps", latency = { endpoint = "100ns" }, loss = 0.03 }
        router = { kind = "ethernet", delay = "100ns" }
        transport = { kind = "uet", retransmit_after = "100us" }
        traffic = [{ kind = "shift", by = 1, messages = 100, size = "4KiB", load = 0.5 }]"#;
    assert_limit(scenario, "--messages 400 --set seed=4", 0.14..0.156);
}

#[test]
fn bounds_are_widened_until_other_seeds_agree() {
    // A permutation's limit is set by how many of its four flows from each switch cross the link between them.
    let scenario = r#"topology = { kind = "mesh", dimensions = [2], endpoints_per_router = 4 }
        links = { bandwidth = "100Gbps", latency = { endpoint = "25ns", local = "25ns" } }
        router = { delay = "100ns", buffer = "32KiB" }
        transport.kind = "none"
        traffic = [{ kind = "permutation", messages = 100, size = "4KiB", load = 0.4 }]"#;
    let answers = [1, 2, 3].map(|seed| {
        let workdir = study_of(scenario);
        expect(0, &workdir, "saturate", &format!("--messages 1000 --set seed={seed}"));
        json(&workdir, "saturation.json")
    });
    let width = |answer: &Value| answer["high"].as_f64().unwrap() / answer["low"].as_f64().unwrap();
    let is_noted = |answer: &Value| answer["notes"].to_string().contains("Other seeds disagree");
    assert!(answers.iter().all(|answer| is_noted(answer) == (width(answer) > 1.06)), "{answers:?}");
    assert!(answers.iter().any(|answer| width(answer) > 1.25), "{answers:?}");
}

#[test]
fn a_search_finds_the_most_load_that_meets_the_expectations() {
    // A message waits for ρ / 2(1 − ρ) of its 333 ns on the wire, which is one such time at a load of two thirds.
    let idle = {
        let workdir = study_of(PAIR);
        expect(0, &workdir, "run", "");
        json(&workdir, "result.json")["network"]["message_latency_ps"]["min"].as_u64().unwrap()
    };
    let latency = format!("{{ figure = 'message_latency_ps.mean', at_most = {} }}", idle + 333_000);
    for (least, loads) in [(0.0, 0.64..0.69), (0.4, 0.64..0.69), (0.8, 0.0..0.001)] {
        let throughput = format!("{{ figure = 'accepted_load', at_least = {least} }}");
        let workdir = study_of(&format!("{PAIR}expect = [{latency}, {throughput}]"));
        let said = String::from_utf8(expect(0, &workdir, "saturate", "--messages 10000").stdout).unwrap();
        let answer = json(&workdir, "saturation.json");
        let low = answer["within_expectations"]["low"].as_f64().unwrap();
        assert!(loads.contains(&low) && answer["load"].as_f64() > Some(0.95), "{answer}");
        assert!(said.contains("the scenario's expectations") && said.contains("and must be at"), "{said}");
    }
}

#[test]
fn and_the_most_requests() {
    let scenario = r#"topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 2 }
        links = { bandwidth = "400Gbps", latency = { endpoint = "50ns" } }
        router = { delay = "300ns", buffer = "8MiB" }
        host.flops = 2.5e14
        traffic = [{ kind = "inference", layers = 4, hidden = 4096, requests = 300, rate = 9, prompt = 256, output = 2 }]
        expect = [{ figure = "traffic.0.time_to_first_token_ps.mean", at_most = "4ms" }]"#;
    let workdir = study_of(scenario);
    expect(0, &workdir, "saturate", "");
    let answer = json(&workdir, "saturation.json");
    let wait = |bound: &str| {
        let mut curve = answer["curve"].as_array().unwrap().iter();
        let run = curve.find(|run| run["rate"] == answer["within_expectations"][bound]).unwrap();
        (run["rate"].as_f64().unwrap(), run["time_to_first_token_ps"]["mean"].as_f64().unwrap())
    };
    let [low, high] = ["low", "high"].map(wait);
    assert!(low.1 <= 4e9 && high.1 > 4e9 && low.0 > 0.97 * high.0, "{answer}");
}

#[test]
fn a_burst_that_is_slow_to_drain_does_not_set_the_limit() {
    // Four endpoints share each direction of one link.
    let narrow = "--set topology.dimensions=[2] --set topology.endpoints_per_router=4 \
        --set traffic.0.kind=shift --set traffic.0.by=4 --set links.latency.local=25ns";
    let burst = "--set traffic.1={kind='shift',by=4,size='4KiB',load=1,start='50us',duration='1ms'}";
    assert_limit(PAIR, &format!("--messages 1000 {narrow} {burst}"), 0.235..0.265);
}

#[test]
fn a_search_in_which_another_job_ends_is_refused() {
    // The first takes half of each link for about 340 µs, as it has the higher class.
    let long = "{kind='alltoall',size='68KiB',iterations=30,compute='5us',class=1}";
    let broadcast = "{kind='collective',operation='broadcast',size='1MiB'}";
    for (messages, job) in
        [(400, long), (12000, long), (1000, "{kind='allreduce',size='1MiB'}"), (2000, broadcast)]
    {
        let workdir = study_of(PAIR);
        let refusal =
            expect(2, &workdir, "saturate", &format!("--messages {messages} --set traffic.1={job}"));
        assert!(String::from_utf8(refusal.stderr).unwrap().contains("traffic.1: it ended after"));
        assert!(!workdir.path("out/saturation.json").exists());
    }
}

#[test]
fn the_limit_beside_a_job_that_outlasts_the_runs_does_not_depend_on_their_length() {
    let job = "{kind='alltoall',size='68KiB',iterations=1500,compute='5us',class=1}";
    for messages in [400, 2000] {
        let notes = assert_limit(PAIR, &format!("--messages {messages} --set traffic.1={job}"), 0.42..0.54);
        assert!(notes.contains("beside traffic 1"), "{notes}");
    }
}

#[test]
fn a_job_that_is_over_before_the_stream_starts_does_not_lower_the_limit() {
    let job = "--set traffic.0.start=2ms --set traffic.1={kind='allreduce',size='1MiB',class=1}";
    assert_eq!(assert_limit(PAIR, &format!("--messages 2000 {job}"), 0.9..1.0), "[]");
}

#[test]
fn a_search_whose_scenario_is_edited_between_two_loads_gives_no_answer() {
    let workdir = study_of(SMALL);
    let (reader, mut writer) = std::io::pipe().unwrap();
    // Its first line waits for room in the pipe, after the first load has been run.
    writer.write_all(&vec![b'\n'; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
    let mut search = command(&workdir, "saturate", "--messages 100").stdout(writer).spawn().unwrap();
    let runs = || workdir.path("out/runs").read_dir().into_iter().flatten().flatten();
    eventually(|| runs().any(|run| run.path().join("probe.json").exists()));
    fs::write(workdir.path("s.toml"), SMALL.replace("32KiB", "8KiB")).unwrap();
    std::io::read_to_string(reader).unwrap();
    assert_eq!(search.wait().unwrap().code(), Some(2));
    assert!(!workdir.path("out/saturation.json").exists());
}

#[test]
fn one_chance_verdict_at_a_light_load_does_not_set_the_limit() {
    let workdir = study_of(SMALL);
    expect(0, &workdir, "saturate", "--messages 100");
    let first = json(&workdir, "saturation.json");
    let lightest = &first["curve"][0];
    let mut saturated = lightest.clone();
    saturated["saturated"] = true.into();
    let folder = workdir.path(&format!("out/{}", lightest["folder"].as_str().unwrap()));
    warpsim_run_folder::write_output(&folder, "probe.json", saturated.to_string().as_bytes()).unwrap();
    expect(0, &workdir, "saturate", "--messages 100");
    let answer = json(&workdir, "saturation.json");
    let [low, high] = ["low", "high"].map(|bound| answer[bound].as_f64().unwrap());
    assert!((high / first["high"].as_f64().unwrap() - 1.0).abs() < 0.08, "{answer}");
    assert!(low < high && high - low <= 0.01, "{answer}");
    let mut curve = answer["curve"].as_array().unwrap().iter();
    assert!(
        curve.all(|probe| probe["saturated"] == false || probe["load"].as_f64() >= Some(high)),
        "{answer}"
    );
}

#[test]
fn a_latency_that_a_seed_did_not_measure_is_left_out_of_the_mean() {
    let workdir = study_of(SMALL);
    let rare = "traffic.1={kind='uniform',endpoints={list=[0,7]},size='4KiB',load=0.001,duration='200us'}";
    expect(
        0,
        &workdir,
        "sweep",
        &format!("--set {rare} --set output.measure={{from='50us',to='150us'}} --seeds 10"),
    );
    let name = "network.traffic.1.message_latency_ps.mean";
    let cells = column(&workdir, "results.csv", name);
    let measured = Vec::from_iter(cells.iter().filter_map(|cell| cell.parse::<f64>().ok()));
    assert!((1..10).contains(&measured.len()) && !measured.contains(&0.0), "{cells:?}");
    let mean: f64 = column(&workdir, "summary.csv", name)[0].parse().unwrap();
    assert!((mean - measured.iter().sum::<f64>() / measured.len() as f64).abs() < 1.0);
}

#[test]
fn a_designs_name_is_text_and_never_a_formula() {
    let workdir = study_of(SMALL);
    let names = ["1.1", "1.10", "\"1.1\"", "=1+1"];
    let designs = (1..).zip(names).map(|(delay, name)| format!("['{name}']\nrouter.delay = '{delay}us'\n"));
    fs::write(workdir.path("designs"), designs.collect::<String>()).unwrap();
    expect(0, &workdir, "sweep", "--designs designs --seeds 2");
    assert_eq!(column(&workdir, "summary.csv", "design"), ["1.1", "1.10", "\"1.1\"", "'=1+1"]);
    assert_eq!(column(&workdir, "summary.csv", "seeds"), ["2"; 4]);
    assert_eq!(column(&workdir, "results.csv", "design")[7], "'=1+1");
}

#[test]
fn a_design_adds_to_a_list_in_the_order_of_its_numbers_and_has_no_table_that_is_dropped() {
    let workdir = study_of(SMALL);
    let fault =
        |n| format!("faults.{n} = {{ kind = 'link-down', random = 1, at = '{n}us', repair_at = '20us' }}\n");
    fs::write(workdir.path("designs"), format!("[many]\n{}", String::from_iter((0..11).map(fault)))).unwrap();
    expect(0, &workdir, "sweep", "--designs designs");
    fs::write(workdir.path("designs"), "[greeting.hello]\n").unwrap();
    let said = expect(2, &workdir, "sweep", "--designs designs").stderr;
    assert!(String::from_utf8(said).unwrap().contains("`hello`"));
}

#[test]
fn a_bandwidth_that_a_graph_overrides_on_every_link_is_not_varied() {
    let workdir =
        study_of(&SMALL.replace(
            r#""hyperx", dimensions = [2, 2], endpoints_per_router = 2"#,
            r#""graph", file = "g.csv""#,
        ));
    let graph = |last| {
        fs::write(workdir.path("g.csv"), format!("0,1,10ns,100Gbps\n0,e0,5ns,100Gbps\n1,e1,5ns{last}\n"))
            .unwrap()
    };
    let (vary, said) =
        ("--vary links.bandwidth=10Gbps,100Gbps", |output: Output| String::from_utf8(output.stderr).unwrap());
    graph(",100Gbps");
    assert!(said(expect(2, &workdir, "sweep", vary)).contains("applies in none"));
    assert!(
        said(expect(0, &workdir, "sweep", "--seeds 1 --set links.bandwidth=10Gbps"))
            .contains("links.bandwidth:")
    );
    assert!(!said(expect(0, &workdir, "sweep", "--seeds 1")).contains("links.bandwidth:"));
    graph("");
    expect(0, &workdir, "sweep", vary);
}

#[test]
fn nor_is_it_varied_inside_a_table() {
    let workdir =
        study_of(&SMALL.replace(
            r#""hyperx", dimensions = [2, 2], endpoints_per_router = 2"#,
            r#""graph", file = "g.csv""#,
        ));
    fs::write(workdir.path("g.csv"), "0,1,10ns\n0,e0,5ns,100Gbps\n1,e1,5ns,100Gbps\n").unwrap();
    let vary = |local| {
        format!(
            "--vary links.bandwidth={{endpoint='10Gbps',local='{local}'}},{{endpoint='100Gbps',local='100Gbps'}}"
        )
    };
    let said = String::from_utf8(expect(2, &workdir, "sweep", &vary("100Gbps")).stderr).unwrap();
    assert!(said.contains("applies in none"), "{said}");
    expect(0, &workdir, "sweep", &vary("10Gbps"));
}

#[test]
fn a_sweep_from_a_folder_that_holds_no_run_is_refused() {
    let workdir = study_of(SMALL);
    expect(2, &workdir, "sweep", "--seeds 2 -- --from typo");
    assert!(!workdir.path("out").exists());
    expect(0, &workdir, "sweep", "--seeds 1");
    let said = expect(0, &workdir, "sweep", "--seeds 2 -- --from typo").stderr;
    assert!(String::from_utf8(said).unwrap().contains("typo holds no run"));
}

#[test]
fn a_folder_that_cannot_be_written_stops_only_what_it_is_for() {
    let workdir = study_of(SMALL);
    let flags =
        "--set faults=[{kind='router-down',router=1,at='1us',repair_at='80us'}] --vary faults.0.at=50us,60us";
    expect(0, &workdir, "sweep", flags);
    let runs = column(&workdir, "results.csv", "folder");
    fs::remove_dir_all(workdir.path("out/runs")).unwrap();
    // A claim can't be made where a folder has its file's name.
    let claim_in = |folder: &str| workdir.path("out").join(folder).join(".claim");
    let first = claim_in(&runs[0]);
    for blocked in runs.iter().map(|run| claim_in(&run.replace("runs", "beginnings"))).chain([first.clone()])
    {
        fs::create_dir_all(blocked).unwrap();
    }
    expect(1, &workdir, "sweep", flags);
    assert_eq!(column(&workdir, "results.csv", "status"), ["unfinished", "done"]);
    fs::remove_dir(first).unwrap();
    expect(0, &workdir, "sweep", flags);
}

#[test]
fn a_sweep_holds_a_trace_once_for_all_its_runs() {
    let workdir = study_of(SMALL);
    let comments = format!("#{}\n", "x".repeat(998)).repeat(4000);
    fs::write(workdir.path("messages.csv"), format!("0,0,1,4096\n{comments}")).unwrap();
    let flags = "--set traffic=[{kind='trace',file='messages.csv'}] --seeds 100 --json";
    let mut sweep = command(&workdir, "sweep", flags).stdout(Stdio::piped()).spawn().unwrap();
    eventually(|| workdir.path("out/sweep.json").exists());
    let status = fs::read_to_string(format!("/proc/{}/status", sweep.id())).unwrap();
    sweep.kill().and(sweep.wait()).unwrap();
    let held = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
    assert!(held.parse::<u64>().unwrap() < 150_000, "{held} kB");
}
