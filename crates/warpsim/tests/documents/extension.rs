//! The crate of `docs/tutorial-extending.md` builds outside the workspace, and its kinds get all that the
//! built-in ones do.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::LazyLock;

use serde_json::Value;
use tempfile::TempDir;

use crate::program::Program;
use crate::{figure, locate, read};

const CRATE: &str = "examples/slim-fly";
const TUTORIAL: &str = "docs/tutorial-extending.md";

/// It is built in the workspace's target folder, with the same versions and settings for the libraries, so that most
/// of those are there already. Cargo builds warpsim's own crates again, and does so soonest without optimising them.
static PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| {
    let target = Path::new(env!("CARGO_TARGET_TMPDIR")).parent().unwrap();
    std::fs::copy(locate("Cargo.lock"), locate(CRATE).join("Cargo.lock")).unwrap();
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(locate(CRATE)).args(["build", "--offline", "--quiet", "--target-dir"]).arg(target);
    cargo.args(["--config", "profile.dev.opt-level=2", "--config", "profile.dev.debug='line-tables-only'"]);
    let manifests = crate::files("crates", "toml").into_iter().filter(|path| path.ends_with("Cargo.toml"));
    for manifest in manifests.chain([Path::new(CRATE).join("Cargo.toml")]) {
        let manifest: toml::Table = read(manifest).parse().unwrap();
        let name = manifest["package"]["name"].as_str().unwrap();
        for setting in ["opt-level=0", "debug=false", "incremental=false"] {
            cargo.args(["--config", &format!("profile.dev.package.{name}.{setting}")]);
        }
    }
    // Build scripts that watch these would run again.
    for (name, _) in std::env::vars()
        .filter(|(name, _)| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
    {
        cargo.env_remove(name);
    }
    let built = cargo.output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    target.join("debug/slim-fly")
});

fn stencil() -> Program {
    Program::at(&PROGRAM, &locate(CRATE).join("stencil.toml"))
}

/// Runs the program in its crate's folder, and returns its status and all that it printed.
fn command(arguments: &str) -> (Option<i32>, String) {
    let mut command = Command::new(&*PROGRAM);
    let Output { status, stdout, stderr } =
        command.current_dir(locate(CRATE)).args(arguments.split_whitespace()).output().unwrap();
    (status.code(), String::from_utf8([stdout, stderr].concat()).unwrap())
}

const SMALL: &str =
    "--set topology.endpoints_per_router=1 --set traffic.0.offsets=[1,14,50] --set traffic.0.size=8KiB";

#[test]
fn its_result_is_the_same_however_it_is_run() {
    let flags = |way| format!("{SMALL} {way}");
    let reference = stencil().run(&flags("--sequential"));
    assert_eq!(figure(&reference, "messages/delivered"), 98.0 * 6.0 * 4.0);
    assert!(figure(&reference, "traffic/0/longest_wait_ps") > 0.0);
    for way in ["--workers 3 --optimism unbounded", "--workers 3 --hosts 3"] {
        assert_eq!(stencil().run(&flags(way)).result(), reference.result(), "{way}");
    }
    let resumed =
        stencil().run_after(stencil().run(&flags("--workers 2 --until 14us")), &flags("--workers 3"));
    assert_eq!(resumed.result(), reference.result());
    let tiny = |way| {
        let keys = "--set topology.q=3 --set topology.endpoints_per_router=1 --set traffic.0.offsets=[1,5]";
        stencil().run(&format!("{keys} --set traffic.0.size=5KiB {way}")).result()
    };
    assert_eq!(tiny("--check-handlers"), tiny("--sequential"));
}

/// The scenario with other traffic and routing. Their old keys are then ignored.
fn with_kinds(flags: &str) -> crate::program::Finished {
    stencil().run(&format!("--sequential --lenient --set topology.endpoints_per_router=1 {flags}"))
}

#[test]
fn every_router_of_a_slim_fly_is_two_links_from_every_other_at_most() {
    for (q, degree) in [(3, 5.0), (5, 7.0), (7, 11.0)] {
        let all_pairs = "--set traffic.0.kind=alltoall --set traffic.0.size=1B --set traffic.0.iterations=1";
        let run = with_kinds(&format!("{all_pairs} --set topology.q={q} --set transport.kind=none"));
        let others = f64::from(2 * q * q - 1);
        assert_eq!(figure(&run, "messages/delivered"), others * (others + 1.0));
        assert!((figure(&run, "mean_hops") - (3.0 - degree / others)).abs() < 1e-9, "q = {q}");
    }
}

#[test]
fn its_kinds_work_with_the_built_in_ones() {
    let run = with_kinds(&format!("{SMALL} --set routing.kind=valiant --set traffic.0.iterations=1"));
    assert!(figure(&run, "packets/indirect") > 0.0 && figure(&run, "messages/failed") == 0.0);

    let tree = "--set topology.kind=fat-tree --set topology.radix=8 --set topology.tiers=2 --set traffic.0.offsets=[4]";
    let outcome = |routing: &str| {
        with_kinds(&format!("{tree} --set routing.{routing}")).json("result.json")["digest"].take()
    };
    assert_eq!(outcome("gap=0ns"), outcome("kind=adaptive"));
    assert_ne!(outcome("gap=1us"), outcome("kind=adaptive"));
}

#[test]
fn its_topology_is_proved_free_of_deadlock_and_a_cycle_that_its_rule_may_avoid_has_no_verdict() {
    let verdict = |flags: &str| {
        let said = command(&format!("check stencil.toml --json --lenient {flags}")).1;
        serde_json::from_str::<Value>(&said).unwrap()["deadlock_free"].take()
    };
    assert_eq!(verdict(""), true);
    assert_eq!(verdict("--set router.virtual_channels=1"), Value::Null);
    assert_eq!(verdict("--set router.virtual_channels=1 --set routing.kind=spray"), false);
}

#[test]
fn swift_fills_a_flooded_link_with_few_trims_however_it_is_run() {
    let program = Program::at(&PROGRAM, &locate("examples/ethernet.toml"));
    let run = |control: &str, way: &str| {
        let flood =
            "--set traffic.1.duration=0us --set traffic.0.size=1MiB --set traffic.0.endpoints.count=8";
        program.run(&format!("{way} {flood} --set transport.congestion_control={control}"))
    };
    let swift = "{kind=\"swift\",beta=0.7}";
    let (with, without) = (run(swift, "--sequential"), run("none", "--sequential"));
    assert!(figure(&with, "completion_time_ps") < 1.05 * 8.0 * 256.0 * 332_800.0);
    assert!(figure(&with, "packets/trimmed") < figure(&without, "packets/trimmed") / 10.0);
    assert_eq!(run(swift, "--workers 3 --optimism unbounded").result(), with.result());
}

#[test]
fn its_scheduler_serves_the_longer_queue_however_it_is_run() {
    let program = Program::at(&PROGRAM, &locate("examples/ethernet.toml"));
    let flood = |first: u32, count: u32, class: u8| {
        let ends = format!("endpoints={{first={first},count={count}}},to=[0],class={class}");
        format!("{{kind=\"incast\",{ends},size=\"64KiB\",messages=1,arrivals=\"together\"}}")
    };
    let run = |flags: &str| {
        program.run(&format!(
            "--lenient --set router.dynamic_threshold=1 --set traffic=[{},{}] {flags}",
            flood(1, 2, 0),
            flood(3, 1, 1)
        ))
    };
    let longest = "--set router.scheduler={kind=\"longest\",burst=2}";
    let (strict, own) = (run("--sequential"), run(&format!("{longest} --sequential")));
    let higher = |run| figure(run, "traffic/1/message_latency_ps/max");
    assert!(higher(&own) > 1.5 * higher(&strict), "{} and {}", higher(&own), higher(&strict));
    for way in ["--workers 3 --optimism unbounded", "--check-handlers"] {
        assert_eq!(run(&format!("{longest} {way}")).result(), own.result(), "{way}");
    }
    let (status, said) = command(&format!("check ../ethernet.toml {longest} --set router.class_weights=[1]"));
    assert!(status == Some(2) && said.contains("does not read these"), "{said}");
}

#[test]
fn its_load_balancer_parts_flows_that_have_met_however_it_is_run() {
    let program = Program::at(&PROGRAM, &locate("examples/ethernet.toml"));
    let run = |patience: u32, way: &str| {
        let flows =
            "--lenient --set traffic=[{kind=\"permutation\",size=\"2MiB\",messages=1,arrivals=\"together\"}]";
        program.run(&format!(
            "{way} {flows} --set transport.load_balancing={{kind=\"rehash\",patience={patience}}}"
        ))
    };
    let (moving, staying) = (run(2, "--sequential"), run(1_000_000, "--sequential"));
    assert!(figure(&moving, "completion_time_ps") < 0.7 * figure(&staying, "completion_time_ps"));
    assert_eq!(run(2, "--workers 3 --optimism unbounded").result(), moving.result());
}

#[test]
fn its_keys_are_in_the_schema_and_its_errors_name_them() {
    let schema: Value = serde_json::from_str(&command("schema").1).unwrap();
    assert_eq!(schema["properties"]["routing"]["properties"]["entries"]["default"], 4096);
    let reference = command("schema --markdown").1;
    assert!(reference.contains("| `gap` | `flowlet` | a time |  | The pause after"), "{reference}");
    for (setting, complaint) in [
        ("topology.kind=slimfly", "did you mean `slim-fly`?"),
        ("topology.q=9", "topology.q: 9 is not a prime"),
        ("routing.gap=5", "routing.gap: "),
        ("traffic.0.offset=[1]", "did you mean `offsets`?"),
        ("traffic.0.offsets=[0]", "traffic.0.offsets: 0 is out of range"),
        ("routing.kind=spray", "routing.gap: this is ignored, because it is for `flowlet`"),
    ] {
        let (_, said) = command(&format!("check stencil.toml --set {setting}"));
        assert!(said.contains(complaint), "{setting}: {said}");
    }
}

#[test]
fn the_tutorials_commands_work() {
    let (text, out) = (read(TUTORIAL), TempDir::new().unwrap());
    let commands =
        Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix("cargo run --release -- ")));
    assert!(commands.len() >= 3);
    for line in commands.into_iter().filter(|line| !line.contains("--hosts")) {
        let smaller = if line.contains("--out") { SMALL } else { "" };
        let (status, said) =
            command(&format!("{} {smaller}", line.replace("out/", &format!("{}/", out.path().display()))));
        assert_eq!(status, Some(0), "{line}: {said}");
    }
    assert!(std::fs::read_to_string(out.path().join("gaps/report.html")).unwrap().contains("routing.gap"));
}

/// The edit stands for one of the crate's own code, which leaves warpsim's sources as they were.
#[test]
fn a_program_of_ones_own_refuses_its_folders_once_it_is_edited_but_not_once_it_is_stripped() {
    let folder = tempfile::tempdir().unwrap();
    let copies = format!(
        "strip -o stripped '{0}'; LC_ALL=C sed s/flowlet/FLOWLET/ '{0}' > edited; chmod +x edited",
        PROGRAM.display()
    );
    assert!(Command::new("sh").args(["-ec", &copies]).current_dir(&folder).status().unwrap().success());
    let status = |program: &Path| {
        let mut run = Command::new(program);
        run.arg("run").arg(locate("examples/dragonfly.toml").canonicalize().unwrap()).args([
            "--sequential",
            "--until=1ns",
            "--out=out",
        ]);
        let output = run.current_dir(&folder).output().unwrap();
        (output.status.code(), String::from_utf8_lossy(&output.stderr).contains("another build"))
    };
    let programs = [PROGRAM.clone(), folder.path().join("stripped"), folder.path().join("edited")];
    assert_eq!(
        programs.map(|program| status(&program)),
        [(Some(0), false), (Some(0), false), (Some(2), true)]
    );
}
