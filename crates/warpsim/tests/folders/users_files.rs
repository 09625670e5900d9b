//! No command writes over a file that it did not make, or removes one.

use crate::desk::Desk;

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
fn so_is_one_that_is_put_there_while_the_run_goes_on() {
    let desk = Desk::new();
    desk.write("leash", "10us");
    let run = desk.start("run design.toml --json --workers 1 --out out --leash leash --checkpoint-every 1h");
    run.await_line("started");
    desk.write("out/summary.txt", WORK);
    desk.shell("rm leash");
    let run = run.finish();
    assert!(run.status != Some(0) && run.stderr.contains("summary.txt"), "{}", run.stderr);
    assert_eq!(desk.read("out/summary.txt"), WORK);
}

#[test]
fn so_is_one_under_a_name_that_another_command_writes() {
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
