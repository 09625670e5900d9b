//! Each write, sync, close and rename of a command fails in turn. If the command ends well all the same, so do its files.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;

use crate::desk::{Desk, Finished, WARPSIM};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/folders/failing_writes.c");
const RECORDS: &str = "--set output.records=['messages']";

pub fn desk() -> Desk {
    let desk = Desk::new();
    desk.shell(&format!("cc -shared -fPIC '{SOURCE}' -o failing-writes.so -ldl"));
    desk
}

/// Fails a `call` on the files whose paths contain `part`. Returns nothing if there were too few for this `turn` to come.
pub fn call_with_fault(
    desk: &Desk,
    arguments: &str,
    (call, part): (&str, &str),
    turn: usize,
) -> Option<Finished> {
    let mut command = Command::new(WARPSIM);
    command.env("LD_PRELOAD", desk.path("failing-writes.so")).env("FAILING_CALL", call);
    command.env("FAILING_PATH", part).env("FAILING_COUNT", desk.path("count"));
    command.env("FAILING_TURN", turn.to_string());
    desk.write("count", "");
    let finished = desk.spawn(command, arguments).finish();
    (desk.read("count").len() >= turn).then_some(finished)
}

/// The files in `out` that a user reads. Those that differ from run to run need only be whole.
fn outputs(desk: &Desk) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = desk.files("out");
    files.retain(|path, _| {
        !path.iter().any(|step| {
            step == "hosts" || step == warpsim_run_folder::RECEIPTS || step.to_string_lossy().starts_with('.')
        })
    });
    for (_, bytes) in files.iter_mut().filter(|(path, _)| path.ends_with("run.json")) {
        *bytes = vec![serde_json::from_slice::<serde_json::Value>(bytes).is_ok().into()];
    }
    files
}

/// The command begins each time with a copy of the folder `before`.
fn assert_no_failure_is_hidden(desk: &Desk, arguments: &str, check: impl Fn()) {
    let reset = || desk.shell("mkdir -p before; rm -rf out; cp -a before out");
    reset();
    desk.call(arguments).ends_with(0, "");
    let sound = outputs(desk);
    for call in ["write", "sync", "close", "rename"] {
        for turn in 1.. {
            reset();
            let Some(finished) = call_with_fault(desk, arguments, (call, "/out/"), turn) else { break };
            if finished.status != Some(0) {
                finished.ends_with(1, "");
                // Nothing that it has left may be taken for whole.
                desk.call(arguments).ends_with(0, "");
            }
            assert!(outputs(desk) == sound, "{call} {turn} has spoilt the files of `{arguments}`");
            check();
        }
    }
}

#[test]
fn no_failed_write_spoils_a_result_or_its_tables() {
    assert_no_failure_is_hidden(&desk(), &format!("run design.toml --sequential --out out {RECORDS}"), || {});
}

#[test]
fn no_failed_write_spoils_a_commit() {
    let (desk, run) = (desk(), format!("run design.toml --workers 1 --out out --until 20us {RECORDS}"));
    assert_no_failure_is_hidden(&desk, &run, || drop(desk.call("verify out").ends_with(0, "")));
}

#[test]
fn no_failed_write_spoils_an_explanation() {
    let desk = desk();
    desk.run("--sequential --out before");
    assert_no_failure_is_hidden(&desk, "explain out", || {});
}

#[test]
fn no_failed_write_spoils_the_examples() {
    assert_no_failure_is_hidden(&desk(), "examples --out out", || {});
}

#[test]
fn output_that_is_lost_when_its_file_is_closed_is_a_failure() {
    let finished = call_with_fault(&desk(), "schema", ("close", ".stdout"), 1);
    finished.expect("it closes its output").ends_with(1, "standard output");
}

#[test]
fn an_output_that_got_its_name_just_before_a_crash_is_not_taken_for_the_users() {
    let desk = desk();
    for flags in ["--sequential", "--sequential --until 20us"] {
        let run = format!("run design.toml --out out {flags}");
        desk.shell("rm -rf out");
        desk.call(&run).ends_with(0, "");
        let sound = outputs(&desk);
        for turn in 1.. {
            desk.shell("rm -r out");
            let Some(crashed) = call_with_fault(&desk, &run, ("crash", ""), turn) else {
                assert!(turn > 1);
                break;
            };
            assert_eq!(crashed.status, None);
            desk.call(&run).ends_with(0, "");
            assert!(outputs(&desk) == sound, "crash {turn} has spoilt the files of `{run}`");
        }
    }
}

#[test]
fn a_sweep_does_not_take_a_log_that_was_cut_short_for_the_users() {
    let (desk, sweep) = (desk(), "sweep design.toml --seeds 1 --workers 1 --out out");
    call_with_fault(&desk, sweep, ("write", "log.txt"), 1).expect("it writes a log").ends_with(1, "");
    desk.call(sweep).ends_with(0, "");
}

#[test]
fn a_folder_that_is_wiped_as_it_gets_its_files_is_neither_left_without_some_nor_refused() {
    let desk = desk();
    for flags in ["", "--until 20us"] {
        let run = format!("run design.toml --sequential --out out {RECORDS} {flags}");
        desk.shell("rm -rf out");
        desk.call(&run).ends_with(0, "");
        let sound = outputs(&desk);
        for turn in 1.. {
            desk.shell("rm -r out");
            let Some(finished) = call_with_fault(&desk, &run, ("wipe", "/out"), turn) else { break };
            let is_over = desk.path("out/result.json").exists();
            assert!(!is_over || outputs(&desk) == sound, "{turn}: {}", finished.stderr);
            desk.call(&run).ends_with(0, "");
        }
    }
}

#[test]
fn a_folder_that_loses_a_table_at_the_last_moment_is_not_left_with_a_result() {
    let (desk, run) = (desk(), "run design.toml --sequential --out out");
    desk.call(run).ends_with(0, "");
    let sound = outputs(&desk);
    for turn in 1.. {
        desk.shell("rm -r out");
        let Some(finished) = call_with_fault(&desk, run, ("lose", "/out"), turn) else { break };
        let is_over = finished.status == Some(0) || desk.path("out/result.json").exists();
        assert!(!is_over || outputs(&desk) == sound, "{turn}: {}", finished.stderr);
        desk.call(run).ends_with(0, "");
    }
}

/// Another host publishes while this one is held up at each `call` in turn, and the user then removes a table.
fn assert_anothers_result_stays(call: &str) {
    let (desk, run) = (desk(), "run design.toml --sequential --out out");
    desk.call(run).ends_with(0, "");
    desk.shell("cp -r out sound");
    for turn in 1.. {
        desk.shell("rm -r out");
        let Some(finished) = call_with_fault(&desk, run, (call, "/out"), turn) else { break };
        assert!(desk.path("out/result.json").exists(), "the result has gone, {turn}: {}", finished.stderr);
    }
}

#[test]
fn a_late_host_takes_back_no_result_that_another_has_published() {
    assert_anothers_result_stays("late-sync");
}

#[test]
fn a_host_that_is_held_up_as_it_renames_its_result_takes_back_no_others() {
    assert_anothers_result_stays("late-rename");
}

#[test]
fn files_that_are_removed_just_as_the_result_gets_its_name_are_put_back() {
    let (desk, run) = (desk(), "run design.toml --sequential --out out");
    desk.call(run).ends_with(0, "");
    let sound = outputs(&desk);
    for (removed, is_marked) in
        [("out/tables/links.parquet", false), ("out/tables out/run.json", false), ("out/*", true)]
    {
        desk.shell("rm -r out");
        desk.write("before-result", &format!("rm -r {removed}"));
        call_with_fault(&desk, run, ("result", ""), 1).expect("it has a result").ends_with(0, "");
        assert!(outputs(&desk) == sound, "{removed}");
        assert_eq!(desk.path("out/hosts/remade").exists(), is_marked, "{removed}");
        // Each has its receipt.
        desk.call(run).ends_with(0, "");
    }
}

#[test]
fn removed_files_are_not_put_back_in_a_folder_that_was_emptied_or_is_another_jobs() {
    let (desk, run) = (desk(), "run design.toml --sequential --out out");
    desk.write("after-result", "rm -r out/*");
    call_with_fault(&desk, run, ("result", ""), 1).expect("it has a result").ends_with(1, "has been removed");
    assert_eq!(outputs(&desk).len(), 0);

    desk.run(&format!("--sequential --out other --until 5us {RECORDS}"));
    desk.shell("rm -r out after-result");
    desk.write("before-result", "rm -r out/*; cp other/job.json out");
    call_with_fault(&desk, run, ("result", ""), 1).expect("it has a result").ends_with(1, "has been removed");
    assert_eq!(outputs(&desk).len(), 1);
}

#[test]
fn putting_a_file_back_gives_no_receipt_to_one_that_the_user_has_edited() {
    let (desk, run) = (desk(), "run design.toml --sequential --out out");
    desk.write("before-result", "echo mine > out/summary.txt; rm out/tables/links.parquet");
    call_with_fault(&desk, run, ("result", ""), 1).expect("it has a result").ends_with(0, "");
    desk.shell("rm out/result.json");
    let again = desk.call(run);
    assert!(desk.read("out/summary.txt") == "mine\n", "the edit was lost");
    again.ends_with(2, "in the way");
}

#[test]
fn nothing_is_put_back_in_a_folder_where_the_same_job_has_been_started_afresh() {
    let (desk, host) = (desk(), "host design.toml --hosts hosts.txt --index 0 --workers 1 --json --out out");
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.write("before-result", &format!("rm -r out/*; '{WARPSIM}' {host} --until 5us"));
    call_with_fault(&desk, host, ("result", ""), 1).expect("it has a result").ends_with(1, "");
    assert!(!desk.path("out/result.json").exists(), "the new folder has the old run's result");
    assert_eq!(desk.run("--sequential --out out --until 5us").times("commit").last(), Some(&5));
}

#[test]
fn no_table_is_put_back_through_a_link() {
    let (desk, run) = (desk(), "run design.toml --sequential --out out");
    desk.write("before-result", "rm -r out/tables; mkdir elsewhere; ln -s ../elsewhere out/tables");
    let finished = call_with_fault(&desk, run, ("result", ""), 1).expect("it has a result");
    assert!(desk.files("elsewhere").is_empty(), "the link was followed");
    finished.ends_with(1, "is a link");
}

#[test]
fn a_result_that_is_edited_as_files_are_put_back_gets_no_receipt() {
    let (desk, run) = (desk(), "run design.toml --sequential --out out");
    desk.write("before-result", "rm -r out/tables");
    desk.write("after-result", "echo mine >> out/result.json");
    call_with_fault(&desk, run, ("result", ""), 1).expect("it has a result");
    desk.call(run);
    assert!(desk.read("out/result.json").ends_with("mine\n"), "the edit was lost");
}

#[test]
fn a_run_that_was_started_afresh_beside_old_receipts_gets_no_old_result() {
    let (desk, host) = (desk(), "host design.toml --hosts hosts.txt --index 0 --workers 1 --json --out out");
    desk.write("hosts.txt", "127.0.0.1\n");
    let removal = "rm -r out/hosts out/tables out/*.json out/*.txt";
    desk.write("before-result", &format!("{removal}; '{WARPSIM}' {host} --until 5us"));
    call_with_fault(&desk, host, ("result", ""), 1).expect("it has a result");
    assert!(!desk.path("out/result.json").exists(), "the new folder has the old run's result");
}

#[test]
fn a_run_that_was_started_afresh_gets_no_old_file_wherever_the_old_run_was_paused() {
    assert_a_fresh_run_gets_no_old_file("out/hosts out/*.json");
}

#[test]
fn a_sequential_run_follows_a_folder_that_is_replaced_by_its_copy() {
    let (desk, run) = (desk(), "run design.toml --sequential --keep-checkpoints --out out");
    desk.write("meanwhile", "mv out old; cp -a old out");
    call_with_fault(&desk, run, ("pause", "/checkpoints/"), 1).unwrap().ends_with(0, "");
    assert!(desk.path("old").exists() && desk.path("out/result.json").exists());
}

#[test]
fn a_sequential_run_does_not_follow_a_copy_of_its_folder_that_another_run_has_used() {
    let (desk, run) = (desk(), "run design.toml --sequential --keep-checkpoints --out out");
    desk.write(
        "meanwhile",
        &format!("mv out old; cp -a old out; '{WARPSIM}' run design.toml --workers 1 --until 9us --out out; cp -an old/. out"),
    );
    call_with_fault(&desk, run, ("pause", "/checkpoints/"), 1)
        .unwrap()
        .ends_with(1, "another run has taken it");
}

#[test]
fn a_run_that_was_started_afresh_gets_no_old_file_though_the_removal_spared_the_job() {
    assert_a_fresh_run_gets_no_old_file("out/hosts out/r*.json");
}

#[test]
fn a_fresh_run_gets_no_old_file_though_the_removal_has_spared_the_job_and_the_hosts() {
    assert_a_fresh_run_gets_no_old_file("out/r*.json; mkdir -p out/hosts");
}

#[test]
fn a_second_run_is_refused_though_the_folders_lock_has_been_removed() {
    let desk = Desk::new();
    desk.write("pause_file", "10us");
    let first = desk.start("run design.toml --json --workers 1 --out out --pause-file pause_file");
    first.await_line("started");
    desk.shell("rm out/.lock");
    desk.call("run design.toml --sequential --until 5us --out out")
        .ends_with(2, "another warpsim is running");
    desk.shell("rm pause_file");
    first.finish().ends_with(0, "");
}

fn assert_a_fresh_run_gets_no_old_file(removed: &str) {
    let (desk, host) = (desk(), "host design.toml --hosts hosts.txt --index 0 --workers 1 --json --out out");
    desk.write("hosts.txt", "127.0.0.1\n");
    // Drafts are hidden, so they stay. Without its lock the old run keeps nobody out.
    let removal = format!("rm -rf out/tables out/*.txt out/.lock {removed}");
    let afresh = format!("{removal}; '{WARPSIM}' {host} --until 5us && cp -r out fresh");
    desk.write("meanwhile", &format!("if test -e out/.lock; then {afresh}; fi"));
    for turn in 1.. {
        desk.shell("rm -rf out fresh");
        let run = "run design.toml --sequential --out out";
        let Some(old) = call_with_fault(&desk, run, ("pause", "/out"), turn) else { break };
        if !desk.path("fresh").exists() {
            assert!(turn < 10, "the old run never takes its lock");
            continue;
        }
        for name in ["result.json", "summary.txt"] {
            assert!(!desk.path("out").join(name).exists(), "{turn}: it has the old {name}: {}", old.stderr);
        }
        assert!(desk.files("out/tables") == desk.files("fresh/tables"), "{turn}: it has the old tables");
        assert_eq!(desk.read("out/run.json"), desk.read("fresh/run.json"), "{turn}");
    }
}

#[test]
fn no_receipt_is_put_back_through_a_link() {
    let (desk, run) = (desk(), "run design.toml --sequential --out out");
    let link = "mkdir elsewhere; ln -s ../elsewhere out/warpsim-receipts";
    desk.write("before-result", &format!("rm -r out/tables out/warpsim-receipts; {link}"));
    call_with_fault(&desk, run, ("result", ""), 1).expect("it has a result");
    assert!(desk.files("elsewhere").is_empty(), "the link was followed");
}

#[test]
fn a_user_may_edit_a_file_the_moment_that_the_result_is_there() {
    for way in ["", "--hosts 1"] {
        let (desk, run) = (desk(), format!("run design.toml --workers 1 --out out {way}"));
        desk.write("after-result", "echo mine > out/summary.txt");
        call_with_fault(&desk, &run, ("result", ""), 1).expect("it has a result").ends_with(0, "");
        assert_eq!(desk.read("out/summary.txt"), "mine\n");
    }
}

#[test]
fn files_that_are_removed_as_a_run_publishes_and_is_killed_are_put_back_by_the_next_command() {
    assert_removed_files_are_put_back(&desk());
}

#[test]
fn such_files_are_put_back_where_there_are_no_hard_links_too() {
    let desk = desk();
    desk.write("no-links", "");
    assert_removed_files_are_put_back(&desk);
}

/// No system call renames a file on condition that another exists, and a dead process mends nothing.
#[test]
#[should_panic = "the result lacks its table"]
fn such_files_are_there_before_the_next_command() {
    let desk = desk();
    desk.write("before-result", "rm out/tables/links.parquet");
    desk.write("after-result", "exit 1");
    call_with_fault(&desk, "run design.toml --workers 1 --out out", ("result", ""), 1).unwrap();
    assert!(desk.path("out/tables/links.parquet").exists(), "the result lacks its table");
}

fn assert_removed_files_are_put_back(desk: &Desk) {
    desk.write("after-result", "exit 1");
    for (command, run) in [("run design.toml", "out"), ("sweep design.toml --seeds 1", "out/runs/*")] {
        let command = format!("{command} --workers 1 --out out");
        for removed in ["tables/links.parquet", "tables summary.txt"] {
            desk.shell("rm -rf out whole");
            desk.write("before-result", &format!("cp -r {run} whole; cd {run}; rm -r {removed}"));
            call_with_fault(desk, &command, ("result", ""), 1).unwrap();
            desk.call(&command).ends_with(0, "");
            desk.shell(&format!(
                "diff -r whole/tables {run}/tables; cmp whole/summary.txt {run}/summary.txt"
            ));
            // From now on a removal is meant, and frees the room.
            desk.shell(&format!("[ $(stat -c %h {run}/tables/links.parquet) = 1 ]; rm -r {run}/tables"));
            desk.call(&command).ends_with(0, "");
            desk.shell(&format!("[ ! -e {run}/tables ]"));
        }
    }
}
