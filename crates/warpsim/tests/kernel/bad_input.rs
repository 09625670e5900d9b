//! Bad input gets exit 2, and an error that points at the fault and suggests the fix.

use crate::program::{Finished, Program, Running};

fn run_edited(from: &str, to: &str) -> Finished {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("s.toml");
    std::fs::write(&path, include_str!("../../../../scenarios/phold-remote.toml").replace(from, to)).unwrap();
    Program::warpsim(&path).run("")
}

#[track_caller]
fn assert_refused(run: &Finished, words: &[&str]) {
    assert_eq!(run.status, Some(2), "{}", run.stderr);
    assert!(words.iter().all(|word| run.stderr.contains(word)), "{}", run.stderr);
}

#[test]
fn a_bad_scenario_is_refused_at_its_line() {
    assert_refused(&run_edited("remote = 1.0", "remot = 1.0"), &["s.toml:8:", "did you mean `remote`"]);
    assert_refused(&run_edited("remote = 1.0", "remote = 1.5"), &["s.toml:8:", "from 0 to 1"]);
    assert_refused(&run_edited("\"1ns\"", "\"1 nanosecond\""), &["s.toml:9:", "ps, ns, us"]);
    assert_refused(&run_edited("\"1ns\"", "1"), &["s.toml:9:", "500ns"]);
    assert_refused(&run_edited("\"1ns\"", "1ns"), &["s.toml:9:", "in quotes"]);
    assert_refused(&run_edited("249600", "-4"), &["s.toml:6:", "a whole number"]);
    assert_refused(&run_edited("end = \"400us\"", ""), &["s.toml:5:", "add `end`"]);
    assert_refused(&run_edited("\"phold\"", "\"fold\""), &["s.toml:3:", "did you mean `phold`"]);
    assert_refused(&run_edited("start_events = 1", "start_events = 4000000000"), &["s.toml:7:", "memory"]);
}

#[test]
fn a_bad_override_is_refused_at_its_flag() {
    assert_refused(&Program::phold("lps=0").run(""), &["--set phold.lps=0", "between 1 and"]);
    assert_refused(&Program::phold("lsp=9").run(""), &["--set phold.lsp=9", "did you mean `lps`"]);
    assert_refused(&Program::phold("lps.3=9").run(""), &["--set phold.lps.3=9", "as a whole"]);
    assert_refused(&Program::phold("lps").run(""), &["--set traffic.0.load=0.6"]);
}

#[test]
fn a_newcomers_mistakes_are_answered_with_what_was_meant() {
    let torus = Program::warpsim("../../examples/torus.toml".as_ref());
    for (setting, words) in [
        ("load=0.3", &["`traffic.0.load`?"][..]),
        ("routing.kind=UGAL", &["did you mean `ugal`"]),
        ("routing=[{kind='ugal'}]", &["write [routing]"]),
        ("traffic={kind='uniform'}", &["write [[traffic]]"]),
        ("traffic.1.load=0.3", &["traffic.1.kind", "--set traffic.1.load=0.3"]),
        ("links.latency=50ns", &["{ endpoint = …, local = …, global = … }"]),
        ("topology.kind=3", &["the choices are dragonfly"]),
        ("output.records=events", &["such as [\"messages\"]"]),
        ("links.bandwidth=25GbE", &["help: write one of bps"]),
    ] {
        assert_refused(&torus.run(&format!("--set {setting}")), words);
    }
    assert_refused(
        &Program::warpsim("../../examples/torus".as_ref()).run(""),
        &["did you mean", "torus.toml"],
    );
}

#[test]
fn an_unknown_key_is_answered_with_the_keys_of_its_own_kind() {
    let torus = Program::warpsim("../../examples/torus.toml".as_ref());
    for (table, own, foreign) in
        [("traffic.0", "arrivals", "micro_batch"), ("router", "queueing", "trimming")]
    {
        let run = torus.run(&format!("--set {table}.bogus=1"));
        assert_refused(&run, &["no such key", own]);
        assert!(!run.stderr.contains(foreign), "{}", run.stderr);
    }
}

#[test]
fn a_list_of_endpoints_is_not_taken_for_a_first_and_a_count() {
    let torus = Program::warpsim("../../examples/torus.toml".as_ref());
    assert_refused(&torus.run("--set traffic.0.endpoints=[1,5]"), &["not a list", "{ first = …"]);
}

#[test]
fn another_models_keys_are_ignored_unless_they_are_misspelt() {
    let phold = Program::phold("lps=10 end=5us");
    let foreign = "--set topology.kind=mesh --set traffic.0.load=0.5 --set output.sample_every=1us";
    let run = phold.run(&format!("--sequential --lenient {foreign}"));
    assert_eq!(run.result(), phold.run("--sequential").result());
    assert!(run.stderr.contains("topology: this is ignored"), "{}", run.stderr);
    assert_refused(&phold.run(foreign), &["no effect", "--set output.sample_every"]);
    assert_refused(&phold.run("--set traffic.0.lode=0.5"), &["no such key"]);
    assert_refused(&run_edited("model = \"phold\"", ""), &["model = \"phold\""]);
}

#[test]
fn a_folder_with_someone_elses_tables_or_a_sweep_is_refused() {
    for (file, words) in [("tables/links.parquet", "tables"), ("sweep.json", "a sweep")] {
        let (command, out) = Program::phold("lps=10 end=5us").command("--workers 1");
        std::fs::create_dir(out.path().join("tables")).unwrap();
        std::fs::write(out.path().join(file), "").unwrap();
        let run = Running::new((command, out)).finish();
        assert_refused(&run, &[words]);
        assert_eq!(run.file("job.json"), None);
    }
}

#[test]
fn input_without_end_is_refused_before_it_fills_the_memory() {
    assert_refused(&Program::phold(&format!("{}a=1", "a.".repeat(100))).run(""), &["too many parts"]);
    // `/dev/null` stands for `/dev/zero`, so that a failure harms nothing.
    assert_refused(&Program::warpsim("/dev/null".as_ref()).run(""), &["a device"]);
    assert_refused(&Program::phold("").run("--hosts /dev/null"), &["a device"]);
    let endless = Program::warpsim("/proc/self/pagemap".as_ref());
    assert_refused(&endless.run_with_limit("-d 1000000", ""), &["can't read"]);
    let graph = Program::warpsim("../../scenarios/booksim/fattree64.toml".as_ref());
    assert_refused(&graph.run("--set topology.file=/dev/null"), &["a device"]);
}

#[test]
fn a_bad_flag_or_a_missing_file_is_refused() {
    let phold = Program::phold("");
    assert_refused(&phold.run("--workers 0"), &["--workers"]);
    assert_refused(&phold.run("--wrokers 2"), &["--workers"]);
    assert_refused(&phold.run("--memory lots"), &["--memory", "64KiB"]);
    assert_refused(&phold.run("--optimism high"), &["--optimism", "unbounded"]);
    assert_refused(&phold.run("--delay-messages 5"), &["--delay-messages", "500ms"]);
    assert_refused(&Program::warpsim("nowhere.toml".as_ref()).run(""), &["nowhere.toml"]);
}

#[test]
fn a_mistake_far_along_a_line_is_refused_like_any_other() {
    let list = format!("remote = [{}1000 1000]", "1000, ".repeat(12_000));
    assert_refused(&run_edited("remote = 1.0", &list), &["s.toml", "8)", "not valid TOML"]);
}

#[test]
fn a_command_whose_answer_cannot_be_written_fails() {
    let scenario = "../../examples/torus.toml";
    let run = Program::warpsim(scenario.as_ref()).run("--sequential --set traffic.0.messages=1");
    let folder = run.folder().to_str().unwrap();
    for words in [
        &["schema"][..],
        &["check", scenario],
        &["check", scenario, "--json"],
        &["explain", folder],
        &["--help"],
    ] {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_warpsim"));
        let output =
            command.args(words).stdout(std::fs::File::create("/dev/full").unwrap()).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{words:?}");
    }
}
