//! What the program tells its user about keys that don't apply, about folders, and about results.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

/// A folder with `design.toml` in it, in which commands are typed.
struct Terminal(TempDir);

const DESIGN: &str = r#"
topology = { kind = "torus", dimensions = [8], endpoints_per_router = 2 }
links = { bandwidth = "100Gbps", latency = { endpoint = "10ns", local = "50ns" } }
router = { delay = "30ns", buffer = "16KiB" }
transport = { kind = "none" }
traffic = [{ kind = "shift", by = 6, messages = 50, size = "4KiB", load = 1.0 }]
"#;

impl Terminal {
    fn new() -> Self {
        crate::deadline::arm();
        let terminal = Self(TempDir::new().unwrap());
        terminal.write("design.toml", DESIGN);
        terminal
    }

    fn path(&self) -> &Path {
        self.0.path()
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path().join(name), text).unwrap();
    }

    /// Standard output and standard error, from a command that must end with `status`.
    #[track_caller]
    fn streams(&self, status: i32, line: &str) -> [String; 2] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_warpsim"));
        command.args(line.split_whitespace()).current_dir(self.path()).env_remove("SLURM_JOB_ID");
        let output = command.output().unwrap();
        let streams = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(output.status.code(), Some(status), "{line}: {streams:?}");
        streams
    }

    /// Checks that a command prints all the `phrases`, however its lines are wrapped. Returns its words.
    #[track_caller]
    fn expect(&self, status: i32, line: &str, phrases: &[&str]) -> String {
        let text = self.streams(status, line).concat();
        let text =
            Vec::from_iter(text.split_whitespace().filter(|word| !["│", "|"].contains(word))).join(" ");
        phrases.iter().for_each(|phrase| assert!(text.contains(phrase), "{line} lacks {phrase:?}: {text}"));
        text
    }

    #[track_caller]
    fn json(&self, status: i32, line: &str) -> Value {
        serde_json::from_str(self.streams(status, line)[0].lines().last().unwrap()).unwrap()
    }
}

#[test]
fn a_key_that_does_not_apply_gets_a_warning_in_a_file_and_an_error_after_set() {
    let terminal = Terminal::new();
    terminal.write("wires.csv", "0,1,5ns\n0,e0\n0,e1\n1,e2\n1,e3\n");
    terminal.write("trace.csv", "time_ps,source,destination,bytes\n0,0,1,100\n");
    let graph = "--set topology={kind='graph',file='wires.csv'} --set links.latency={endpoint='1ns'}";
    let trace = "--set traffic=[{kind='trace',file='trace.csv'}]";
    let lone_group = "--set topology={kind='dragonfly',groups=1,routers_per_group=4,endpoints_per_router=2}";
    for (base, key, value) in [
        ("", "topology.radix", "4"),
        ("", "links.latency.global", "1us"),
        ("", "routing.bias", "1KiB"),
        ("", "transport.window", "1MiB"),
        ("", "traffic.0.think_time", "1us"),
        ("", "traffic.0.servers.count", "1"),
        ("", "phold.lps", "1"),
        ("--set faults=[{kind='router-down',at='1us',router=1}]", "faults.0.endpoint", "1"),
        (lone_group, "topology.global_links_per_router", "1"),
        (graph, "topology.cycle", "1ns"),
        (graph, "topology.endpoints_per_router", "2"),
        (graph, "links.latency.local", "1ns"),
        (trace, "traffic.0.time_unit", "us"),
        (trace, "traffic.0.eager_limit", "1B"),
    ] {
        let base = format!("check design.toml {base}");
        assert_eq!(terminal.streams(0, &base)[1], "");
        terminal.expect(2, &format!("{base} --set {key}={value}"), &["no effect", key]);
        terminal.expect(0, &format!("{base} --set {key}={value} --lenient"), &["is ignored", key]);
    }
    terminal.write("design.toml", &DESIGN.replace("by = 6", "by = 6, exponent = 2.0"));
    terminal.expect(
        0,
        "run design.toml --sequential",
        &["traffic.0.exponent: this is ignored", "design.toml:6"],
    );
}

#[test]
fn varying_a_key_that_applies_in_none_of_the_runs_is_refused() {
    let terminal = Terminal::new();
    terminal.expect(2, "sweep design.toml --vary routing.bias=1KiB,2KiB", &["none of the runs", "`ugal`"]);
    let tables = "sweep design.toml --vary routing={bias='1KiB'},{bias='2KiB'} --vary seed=1,2";
    terminal.expect(2, tables, &["none of the runs", "routing.bias"]);
    assert!(!terminal.path().join("design-sweep").exists());

    let some =
        "sweep design.toml --vary transport.kind=none,reliable --vary transport.window=4KiB,1MiB --workers 1";
    let text = terminal.expect(0, some, &["(in 2 of the 4 runs)"]);
    assert_eq!(text.matches("this is ignored").count(), 1);
}

#[test]
fn a_long_timeout_does_not_thin_out_the_rounds_that_check_forecasts() {
    let terminal = Terminal::new();
    let [short, long] = ["10ms", "10s"].map(|timeout| {
        terminal
            .json(0, &format!("check design.toml --json --set transport={{retransmit_after='{timeout}'}}"))
    });
    assert_eq!(short["useful_machines_reason"], long["useful_machines_reason"]);
}

#[test]
fn check_forecasts_the_work_and_says_why_one_machine_is_best() {
    let terminal = Terminal::new();
    terminal.expect(
        0,
        "check design.toml",
        &["core-seconds", "one machine: hosts exchange events once in each lookahead of"],
    );
    terminal.write("phold.toml", "model = 'phold'\nphold = { lps = 50, start_events = 2, remote = 0.5, lookahead = '5ns', mean = '5ns', end = '2us' }");
    terminal.write("flows.csv", "0,0,8,400000\n0,3,9,400000\n");
    for (number, scenario) in [
        "design.toml",
        "design.toml --set traffic=[{kind='alltoall',size='64KiB'}]",
        "design.toml --set traffic=[{kind='trace',file='flows.csv'}]",
        "design.toml --set traffic=[{kind='rpc',servers={count=2},exponent=0,requests=9,request_size='1B',response_size='40KiB'}]",
        "design.toml --set router.queueing=fifo",
        "design.toml --set traffic.0.start=2ms --set hello={every='1us',dead_after=3}",
        "phold.toml",
    ].iter().enumerate() {
        let forecast = terminal.json(0, &format!("check {scenario} --json"));
        let events = &terminal.json(0, &format!("run {scenario} --sequential --json --out {number}"))["events"];
        let share = forecast["expected_events"].as_f64().unwrap() / events.as_f64().unwrap();
        assert!((0.7..1.2).contains(&share), "{scenario}: {share}");
        assert!(forecast["expected_core_s"].as_f64() > Some(0.0) && forecast["useful_machines_reason"].is_string());
    }
    // Events that are far apart cost more, on a single switch too.
    let [sparse, dense] = [0.0001, 0.9].map(|load| {
        let switch = "--set topology={kind='mesh',dimensions=[1],endpoints_per_router=64}";
        let forecast =
            terminal.json(0, &format!("check design.toml {switch} --set traffic.0.load={load} --json"));
        forecast["expected_core_s"].as_f64().unwrap()
    });
    assert!(sparse > 3.0 * dense, "{sparse} and {dense} core-seconds");
}

#[test]
fn check_gives_scripts_its_warnings_and_errors_as_json() {
    let terminal = Terminal::new();
    let valid =
        terminal.json(0, "check design.toml --json --set topology.kind=mesh --set traffic.0.kind=uniform");
    assert_eq!((&valid["valid"], &valid["logical_processes"]), (&true.into(), &24.into()));
    assert_eq!(
        (&valid["warnings"][0]["key"], &valid["warnings"][0]["line"]),
        (&"traffic.0.by".into(), &6.into())
    );

    let invalid = terminal.json(2, "check design.toml --json --set traffic.0.load=7");
    assert_eq!((&invalid["valid"], &invalid["errors"][0]["key"]), (&false.into(), &"traffic.0.load".into()));
    terminal.write("torn.toml", "seed = 1\nseed =");
    assert_eq!(terminal.json(2, "check torn.toml --json")["errors"][0]["line"], 2);
    assert_eq!(terminal.json(2, "check nowhere.toml --json")["errors"][0]["code"], "unreadable");
}

#[test]
fn a_changed_design_is_refused_by_the_keys_that_differ_and_its_folder_is_never_to_be_removed() {
    let terminal = Terminal::new();
    let changes = ["router.delay was \"30ns\", and is now \"40ns\"", "seed was not given, and is now 2"];
    for out in ["out", "."] {
        let run = format!("run design.toml --workers 1 --out {out}");
        terminal.expect(0, &run, &[]);
        let text = terminal.expect(2, &format!("{run} --set router.delay=40ns --set seed=2"), &changes);
        assert!(!text.contains("remove"), "{text}");
    }
}

const SPARSE: &str = "topology={kind='dragonfly',groups=6,routers_per_group=4,endpoints_per_router=2,global_links_per_router=2}";

#[test]
fn the_outcome_and_the_warnings_reach_the_terminal_and_scripts() {
    let terminal = Terminal::new();
    let jam = "run design.toml --sequential --set router.virtual_channels=1";
    terminal.expect(0, jam, &["OUTCOME: deadlocked", "never arrived", "p99.9"]);
    assert_eq!(terminal.json(0, &format!("{jam} --json"))["outcome"], "deadlocked");

    let sparse = format!("design.toml --set {SPARSE} --set links.latency.global=1us");
    let run = format!("run {sparse} --sequential --out sparse");
    assert!(!terminal.expect(0, &run, &["warning (unused_ports)"]).contains("OUTCOME"));
    terminal.expect(0, &format!("check {sparse}"), &["warning (unused_ports)"]);
    let checked = terminal.json(0, &format!("check {sparse} --json"));
    assert_eq!(checked["inventory"]["routers"], 24);
    assert_eq!(checked["warnings"][0], terminal.json(0, &format!("{run} --json"))["warnings"][0]);
}

#[test]
fn a_sweep_marks_the_runs_that_did_not_complete_and_shows_no_latency_for_them() {
    let terminal = Terminal::new();
    terminal
        .write("stuck.goal", "num_ranks 2\nrank 0 {\nl1: recv 8b from 1 tag 0\n}\nrank 1 {\nl1: calc 5\n}\n");
    for (axis, word) in [
        ("router.virtual_channels=1,2", "deadlocked"),
        ("links.loss=0.1,0.0", "lossy"),
        ("traffic=[{kind='trace',file='stuck.goal'}],[]", "unfinished"),
    ] {
        let sweep = format!("sweep design.toml --workers 1 --vary {axis}");
        let rows = &terminal.json(0, &format!("{sweep} --json"))["rows"];
        let words = [&rows[0]["status"], &rows[0]["outcome"], &rows[1]["status"], &rows[1]["outcome"]];
        assert_eq!(words, [word, word, "done", "completed"]);
        let dashes = if word == "unfinished" { "" } else { "- - - - -" };
        terminal.expect(0, &sweep, &[&format!("{word} {dashes}"), "1 of the 2 runs did not complete"]);
    }
}

#[test]
fn a_sweeps_table_has_each_runs_warnings() {
    let terminal = Terminal::new();
    let settings = format!("--set {SPARSE} --set links.latency.global=1us --set traffic.0.messages=2");
    let sweep = format!("sweep design.toml --workers 1 {settings} --vary topology.groups=9,6");
    terminal.expect(0, &sweep, &["topology.groups=6: warning (unused_ports)"]);
    let rows = &terminal.json(0, &format!("{sweep} --json"))["rows"];
    assert_eq!([0, 1].map(|row| rows[row]["warnings"].to_string().contains("unused_ports")), [false, true]);
}

/// One message from each endpoint is too little to deadlock a ring with one channel.
const LIGHT_AND_DOUBTFUL: &str =
    "--set traffic.0.messages=1 --set faults=[{kind='stale-hello',router=0,at='1ns'}]";

#[test]
fn warnings_about_the_scenario_are_in_every_kind_of_result() {
    let terminal = Terminal::new();
    let run = format!("run design.toml {LIGHT_AND_DOUBTFUL} --set router.virtual_channels=1");
    let read = |file: &str| fs::read_to_string(terminal.path().join(file)).unwrap();
    let first_codes = |file: &str| {
        let result: Value = serde_json::from_str(&read(file)).unwrap();
        [0, 1].map(|place| result["network"]["warnings"][place]["code"].clone())
    };
    terminal.expect(0, &format!("{run} --workers 2 --out two --until 200ns"), &["warning (may_deadlock)"]);
    assert_eq!(first_codes("two/partial.json"), ["doubtful_value", "may_deadlock"]);
    for flags in ["--sequential --out one", "--workers 2 --out two"] {
        let said = terminal.expect(0, &format!("{run} {flags}"), &[]);
        assert_eq!(said.matches("warning (may_deadlock)").count(), 1, "{said}");
    }
    assert_eq!(first_codes("one/result.json"), ["doubtful_value", "may_deadlock"]);
    assert_eq!(read("one/result.json"), read("two/result.json"));
    assert!(read("two/summary.txt").contains("warning (may_deadlock): router.virtual_channels: with 1"));
    terminal.expect(0, "verify two", &["result.json matches"]);
}

#[test]
fn a_sweep_tells_a_design_that_can_deadlock_from_one_that_cannot() {
    let terminal = Terminal::new();
    let sweep =
        format!("sweep design.toml --workers 1 {LIGHT_AND_DOUBTFUL} --vary router.virtual_channels=1,2");
    let rows = &terminal.json(0, &format!("{sweep} --json"))["rows"];
    assert_eq!([&rows[0]["status"], &rows[1]["status"]], ["done", "done"]);
    assert_eq!([0, 1].map(|row| rows[row]["warnings"].to_string().contains("may_deadlock")), [true, false]);

    terminal.expect(0, &format!("{sweep} --seeds 2 --out pooled"), &["doubtful_value may_deadlock"]);
    let pooled = fs::read_to_string(terminal.path().join("pooled/summary.csv")).unwrap();
    assert_eq!(
        Vec::from_iter(pooled.lines().map(|line| line.contains("may_deadlock"))),
        [false, true, false]
    );
}

#[test]
fn check_says_whether_a_design_can_deadlock_and_lists_the_cycle() {
    let terminal = Terminal::new();
    let (sound, unsound) = ("check design.toml", "check design.toml --set router.virtual_channels=1");
    terminal.expect(0, sound, &["free of deadlock"]);
    terminal.expect(0, unsound, &["MAY DEADLOCK", "router 0, channel 0 of port"]);
    let [sound, unsound] = [sound, unsound].map(|command| terminal.json(0, &format!("{command} --json")));
    assert_eq!([&sound["deadlock_free"], &unsound["deadlock_free"]], [true, false]);
    assert_eq!([&sound, &unsound].map(|it| it["dependency_cycle"].as_array().unwrap().len()), [0, 8]);
    assert_eq!(unsound["warnings"][0]["code"], "may_deadlock");
}

#[test]
fn a_finished_run_does_not_show_its_old_timing_as_new() {
    let terminal = Terminal::new();
    terminal.expect(0, "run design.toml --workers 1", &["on 1 worker"]);
    assert!(!terminal.expect(0, "run design.toml --workers 1", &["already finished"]).contains("worker"));
    assert_eq!(terminal.json(0, "run design.toml --json")["already_finished"], true);
}

#[test]
fn verify_finds_a_table_that_is_swapped_spoilt_missing_or_added() {
    let terminal = Terminal::new();
    terminal.expect(0, "run design.toml --sequential --out other --set seed=2", &[]);
    terminal.expect(0, "verify other", &["no checkpoints to compare", "tables match"]);
    terminal.expect(0, "run design.toml --workers 2 --out out", &[]);
    terminal.expect(0, "verify out", &["tables match"]);
    let table = |name: &str| terminal.path().join(format!("{name}.parquet"));
    let (latency, swapped) = (table("out/tables/latency"), fs::read(table("other/tables/latency")).unwrap());
    let sound = fs::read(&latency).unwrap();
    for wrong in [&swapped[..], &sound[..sound.len() - 1], &[&sound[..], b"!"].concat()] {
        fs::write(&latency, wrong).unwrap();
        terminal.expect(1, "verify out", &["latency.parquet differs"]);
    }
    fs::remove_file(&latency).unwrap();
    terminal.expect(1, "verify out", &["latency.parquet is missing"]);
    fs::write(&latency, &sound).unwrap();
    fs::write(table("out/tables/messages"), &sound).unwrap();
    terminal.expect(1, "verify out", &["messages.parquet is there"]);
}

#[test]
fn a_missing_key_is_described() {
    let terminal = Terminal::new();
    terminal.write("design.toml", &DESIGN.replace(", buffer = \"16KiB\"", ""));
    terminal.expect(2, "check design.toml", &["`buffer` is missing", "room in each virtual channel"]);
}

#[test]
fn whoever_gives_the_wrong_kind_of_folder_is_told_which_to_give() {
    let terminal = Terminal::new();
    terminal.expect(0, "sweep design.toml --vary seed=1 --workers 1 --out seeds", &[]);
    terminal.expect(2, "run seeds", &["TOML file first", "--out seeds"]);
    for command in ["explain", "verify"] {
        terminal.expect(2, &format!("{command} seeds"), &["this is a sweep", "seeds/runs"]);
        terminal.expect(2, &format!("{command} nowhere"), &["nowhere holds no run", "--out"]);
    }
}

#[test]
fn the_program_writes_every_example_and_keeps_one_that_was_edited() {
    let terminal = Terminal::new();
    terminal.expect(0, "examples", &["torus.toml A torus", "warpsim run examples/dragonfly.toml"]);
    let sources = fs::read_dir("../../examples").unwrap().map(|entry| entry.unwrap().file_name());
    for name in sources.filter_map(|name| name.into_string().ok()).filter(|name| name.ends_with(".toml")) {
        terminal.expect(0, &format!("check examples/{name}"), &["is a valid"]);
    }
    let read = |name: &str| fs::read_to_string(terminal.path().join("examples").join(name)).unwrap();
    let schema = read("torus.toml").lines().next().unwrap().replace("#:schema ", "");
    assert!(read(&schema).contains("$schema"));

    terminal.write("examples/torus.toml", DESIGN);
    terminal.expect(0, "examples", &[]);
    terminal.expect(0, "examples --out a;b", &["warpsim run 'a;b/dragonfly.toml'"]);
    assert_eq!(read("torus.toml"), DESIGN);
}

#[test]
fn the_first_json_line_is_started_even_if_one_host_is_at_work_before_another() {
    let terminal = Terminal::new();
    for out in 0..6 {
        let [lines, _] =
            terminal.streams(0, &format!("run design.toml --hosts 3 --workers 3 --json --out {out}"));
        assert!(lines.starts_with(r#"{"type":"started""#), "{lines}");
    }
}

#[test]
fn a_control_character_in_a_designs_name_is_not_printed() {
    let terminal = Terminal::new();
    terminal.write("named.designs", "[\"a\\u001b[31mb\"]\n");
    let text = terminal.expect(0, "sweep design.toml --designs named.designs --out out", &[]);
    assert!(!text.contains('\u{1b}'), "it reaches the terminal");
}

/// Expected to fail: it does not know which flags the run had.
#[test]
#[should_panic(expected = "a flag that the run had")]
fn verifying_the_windows_of_a_short_run_does_not_advise_its_own_flag() {
    let terminal = Terminal::new();
    terminal.expect(0, "run design.toml --out out --workers 1 --keep-checkpoints --checkpoint-at 1s", &[]);
    let text = terminal.expect(1, "verify out --windows 2", &[]);
    assert!(!text.contains("--keep-checkpoints"), "it advises a flag that the run had");
}
