//! No command writes over a file that it did not make, or removes one.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::desk::{Desk, wait_until};

const WORK: &str = "a week's work";
const SWEEP: &str = "sweep design.toml --seeds 1 --workers 1";
const SATURATE: &str = "saturate design.toml --messages 16 --workers 2";

#[test]
fn a_folder_in_which_a_users_file_has_an_outputs_name_is_refused_untouched() {
    let of_run =
        ["summary.txt", "run.json", "partial.json", "job.json", "tables/notes.txt", "hosts/0/machine"];
    let of_sweep = ["results.csv", "summary.csv", "sweep.json", "job.json", "saturation.json"];
    for (command, names) in [("run design.toml", &of_run[..]), (SWEEP, &of_sweep), (SATURATE, &of_sweep)] {
        for name in names {
            let desk = Desk::new();
            desk.write(&format!("out/{name}"), WORK);
            let before = desk.files("out");
            let refusal = desk.call(&format!("{command} --out out")).ends_with(2, "");
            assert!(desk.files("out") == before && !refusal.stderr.contains("remove"), "{command}: {name}");
        }
    }
}

#[test]
fn only_a_runs_own_drafts_are_removed() {
    let desk = Desk::new();
    let kept = ["out/.paper.draft/one.tex", "out/.tables.old.draft", "out/.paper.0123456789abcdef.draft"];
    kept.iter().for_each(|name| desk.write(name, WORK));
    desk.write("out/.tables.0123456789abcdef.draft/links.parquet", "");
    desk.run("--workers 1 --out out");
    assert!(kept.iter().all(|name| desk.path(name).exists()));
    assert!(!desk.path("out/.tables.0123456789abcdef.draft").exists());
}

#[test]
fn a_search_and_a_sweep_keep_out_of_each_others_folders() {
    let desk = Desk::new();
    desk.write("search/failure.txt", WORK);
    for (first, second, out) in [(SWEEP, SATURATE, "sweep"), (SATURATE, SWEEP, "search")] {
        desk.call(&format!("{first} --out {out}")).ends_with(0, "");
        let before = desk.files(out);
        desk.call(&format!("{second} --out {out}")).ends_with(2, "holds the results of");
        assert!(desk.files(out) == before);
    }

    // A load whose probe was interrupted is begun again, in a folder that is emptied of all but the user's files.
    let folder = desk.json("search/saturation.json")["curve"][0]["folder"].take();
    let folder = format!("search/{}", folder.as_str().unwrap());
    desk.write(&format!("{folder}/notes.txt"), WORK);
    desk.shell(&format!("rm {folder}/probe.json"));
    desk.call(&format!("{SATURATE} --out search")).ends_with(0, "");
    assert_eq!([desk.read("search/failure.txt"), desk.read(&format!("{folder}/notes.txt"))], [WORK; 2]);
}

#[test]
fn a_users_file_in_the_place_of_one_of_a_runs_folders_is_refused_untouched() {
    for name in ["hosts", "launcher"] {
        let desk = Desk::new();
        desk.write(&format!("out/{name}"), WORK);
        let before = desk.files("out");
        desk.call("run design.toml --workers 1 --out out").ends_with(2, name);
        assert!(desk.files("out") == before);
    }
}

#[test]
fn a_file_that_is_later_put_under_an_outputs_name_is_kept_and_the_run_goes_on_once_it_is_moved() {
    let desk = Desk::new();
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.run("--workers 1 --out out --until 5us");
    for name in ["summary.txt", "run.json", "partial.json", "tables/links.parquet"] {
        desk.write(&format!("out/{name}"), WORK);
        let before = desk.files("out");
        for way in ["--workers 1", "--sequential", "--workers 1 --hosts hosts.txt --launch env"] {
            desk.call(&format!("run design.toml --out out {way}")).ends_with(2, name);
            assert!(desk.files("out") == before, "{name}: {way}");
        }
        desk.shell(&format!("rm out/{name}"));
    }
    assert_eq!(desk.run("--workers 1 --out out").times("resumed"), [5]);

    desk.shell("echo my notes >> out/summary.txt");
    desk.run("--workers 1 --out out");
    desk.call("run design.toml --out out --sequential").ends_with(2, "summary.txt");
    assert!(desk.read("out/summary.txt").ends_with("my notes\n"));
}

#[test]
fn a_file_that_is_put_under_an_outputs_name_during_the_run_is_kept() {
    let desk = Desk::new();
    desk.write("pause_file", "10us");
    let run = desk
        .start("run design.toml --json --workers 1 --out out --pause-file pause_file --checkpoint-every 1h");
    run.await_line("started");
    desk.write("out/summary.txt", WORK);
    desk.shell("rm pause_file");
    let run = run.finish();
    assert!(run.status != Some(0) && run.stderr.contains("summary.txt"), "{}", run.stderr);
    assert_eq!(desk.read("out/summary.txt"), WORK);
}

#[test]
fn a_users_file_under_a_name_that_another_command_writes_is_kept() {
    let desk = Desk::new();
    desk.run("--workers 1 --out run");
    let sweep = format!("{SWEEP} --out sweep");
    desk.call(&sweep).ends_with(0, "");
    for (command, name, status) in [
        ("report run", "run/report.html", 2),
        ("explain run", "run/explanation.json", 2),
        (&sweep, "sweep/results.csv", 2),
    ] {
        (0..2).for_each(|_| assert!(!desk.call(command).ends_with(0, "").stderr.contains("in the way")));
        desk.write(name, WORK);
        desk.call(command).ends_with(status, "in the way");
        assert_eq!(desk.read(name), WORK);
    }
}

#[test]
fn what_a_run_had_published_when_it_crashed_is_not_in_its_way() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out");
    let result = desk.read("out/result.json");
    for lost in ["result.json", "result.json run.json", "result.json run.json summary.txt"] {
        desk.shell(&format!("cd out; rm {lost}"));
        desk.run("--workers 2 --out out");
        assert_eq!(desk.read("out/result.json"), result);
    }
}

#[test]
fn another_runs_verdict_is_never_taken_for_a_stopped_runs() {
    let desk = Desk::new();
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.run("--workers 1 --out other --set seed=7");
    desk.run("--workers 1 --out out --until 5us");
    let ways = [
        "--workers 1",
        "--workers 1 --hosts 1",
        "--hosts hosts.txt --launch env",
        "--sequential --until 9us",
    ];
    let runs = ways.map(|way| format!("run design.toml {way}"));
    // Even if it comes with all else that the folder lacks.
    desk.shell("for name in other/* other/.[a-z]*; do case $name in *receipts | *written) cp -r $name out; esac; done");
    for name in ["result.json", "diagnostic.json"] {
        desk.shell(&format!("cp other/result.json out/{name}"));
        let before = desk.files("out");
        for command in runs.iter().map(String::as_str).chain(["host design.toml --hosts hosts.txt --index 0"])
        {
            desk.call(&format!("{command} --out out")).ends_with(2, name);
            assert!(desk.files("out") == before, "{name}: {command}");
        }
        desk.shell(&format!("rm out/{name}"));
    }
    assert_eq!(desk.run("--workers 1 --out out").times("resumed"), [5]);
}

#[test]
fn another_runs_verdict_is_never_taken_for_a_running_runs() {
    let [local, remote] = ["--hosts 1", "--hosts hosts.txt --launch env"];
    for (way, restarts) in [("", false), (local, false), (remote, false), (local, true), (remote, true)] {
        let desk = Desk::new();
        desk.write("hosts.txt", "127.0.0.1\n");
        desk.write("pause_file", "10us");
        let run = desk
            .start(&format!("run design.toml --json --workers 1 --out out --pause-file pause_file {way}"));
        let host = run.await_line("started")["hosts"][0]["pid"].clone();
        desk.run("--workers 1 --out other --set seed=7");
        // A host that starts again looks whether the run is over.
        let kill = if restarts { format!("kill -9 {host};") } else { String::new() };
        desk.shell(&format!("cp other/result.json out; {kill} rm pause_file"));
        wait_until("it names the file", || desk.read("0.stderr").contains("result.json").then_some(()));
        assert_eq!(desk.read("out/result.json"), desk.read("other/result.json"));
        // A launcher starts its hosts again until the file has been moved.
        desk.shell("rm out/result.json");
        run.finish().ends_with(way.is_empty().into(), "in the way");
    }
}

/// The folder of a sweep's first run.
fn first_run(desk: &Desk, out: &str) -> String {
    format!("{out}/{}", desk.json(&format!("{out}/sweep.json"))["runs"][0]["folder"].as_str().unwrap())
}

#[test]
fn another_runs_verdict_is_never_taken_for_a_row_of_a_sweep() {
    let (desk, sweep) = (Desk::new(), format!("{SWEEP} --out out"));
    desk.run("--workers 1 --out other --set seed=7");
    desk.call(&sweep).ends_with(0, "");
    desk.shell(&format!("cp other/result.json {}", first_run(&desk, "out")));
    desk.call(&sweep).ends_with(1, "");
    assert!(!desk.read("out/results.csv").contains(",done,"));
    desk.shell("rm out/runs/*/result.json");
    desk.call(&sweep).ends_with(0, "");
}

#[test]
fn a_copy_without_the_hidden_files_is_as_good_as_the_folder() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out --until 5us");
    desk.shell("mkdir stopped; cp -r out/* stopped");
    assert_eq!(desk.run("--workers 1 --out stopped").times("resumed"), [5]);
    desk.shell("mkdir over; cp -r stopped/* over");
    assert!(desk.run("--workers 1 --out over").stdout.contains("already_finished"));
    desk.call(&format!("{SWEEP} --out sweep")).ends_with(0, "");
    desk.shell("mkdir copy; cp -r sweep/* copy");
    desk.call(&format!("{SWEEP} --out copy")).ends_with(0, "");
}

#[test]
fn a_users_files_among_the_notes_of_a_sweep_or_a_search_are_kept() {
    let desk = Desk::new();
    let (sweep, search) = (format!("{SWEEP} --out sweep"), format!("{SATURATE} --out search"));
    for command in [&sweep, &search] {
        desk.call(command).ends_with(0, "");
    }
    let [run, probe] = ["sweep", "search"].map(|out| first_run(&desk, out));
    for (command, folder, lost, name, status) in [
        (&sweep, &run, "result.json", "failure.txt", 0),
        (&sweep, &run, "result.json", "log.txt", 1),
        (&search, &probe, "probe.json", "probe.json", 2),
        (&search, &probe, "probe.json", "log.txt", 2),
        (&search, &probe, "probe.json", "results.csv", 0),
        (&search, &probe, "probe.json", "summary.txt", 2),
    ] {
        let file = format!("{folder}/{name}");
        desk.shell(&format!("rm -f {folder}/{lost}"));
        desk.write(&file, WORK);
        desk.call(command).ends_with(status, "");
        assert_eq!(desk.read(&file), WORK);
        desk.shell(&format!("rm {file}"));
    }
    for command in [&sweep, &search] {
        desk.call(command).ends_with(0, "");
    }
}

#[test]
fn a_run_is_still_over_once_its_job_has_been_laid_out_afresh() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out");
    desk.write("out/job.json", &desk.read("out/job.json").replace('\n', "\r\n"));
    let again = desk.call("run design.toml --json --workers 1 --out out");
    assert!(again.ends_with(0, "").stdout.contains("already_finished"));
}

#[test]
fn a_job_that_is_rewritten_is_the_same_only_if_its_values_are() {
    let desk = Desk::new();
    let rewrite = |out: &str| {
        let job: BTreeMap<String, Value> =
            serde_json::from_str(&desk.read(&format!("{out}/job.json"))).unwrap();
        let sorted = serde_json::to_string(&job).unwrap();
        desk.write(&format!("{out}/job.json"), &sorted.replace("hyperx", r"\u0068yperx"));
    };
    desk.run("--workers 1 --out out --until 5us");
    rewrite("out");
    assert_eq!(desk.run("--workers 1 --out out").times("resumed"), [5]);
    desk.run("--workers 1 --out other --set seed=7");
    rewrite("other");
    assert!(desk.run("--workers 1 --out other --set seed=7").stdout.contains("already_finished"));
    desk.shell("cp other/job.json out");
    desk.call("run design.toml --workers 1 --out out --set seed=7").ends_with(2, "in the way");
}
