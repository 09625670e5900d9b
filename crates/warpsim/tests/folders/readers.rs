//! Commands that only read a run, or a store, make nothing in it.

use crate::desk::Desk;

#[test]
fn a_store_that_is_only_read_is_not_made() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out --keep-checkpoints");
    desk.call("explain out --since 20us --store mistyped").ends_with(0, "");
    desk.shell("test ! -e mistyped; mkdir empty");
    desk.call("explain out --since 20us --store empty").ends_with(0, "");
    desk.shell("rmdir empty");
}

#[test]
fn no_folder_is_made_among_the_checkpoints_of_a_run_that_is_only_read() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out --keep-checkpoints");
    // An archive may well have left the empty folders out.
    desk.shell("find out/hosts -type d -empty -delete; find out/hosts >before");
    for command in
        ["verify out", "report out", "explain out --since 20us", "run design.toml --from out --out what-if"]
    {
        desk.call(command).ends_with(0, "");
        desk.shell("find out/hosts | diff before -");
    }
}

#[test]
fn diff_shows_a_key_whose_value_is_infinite() {
    let desk = Desk::new();
    desk.run("--sequential --lenient --set host.flops=1e14 --out old");
    desk.run("--sequential --lenient --set host.flops=inf --out new");
    let answer = desk.call("diff old new --json").ends_with(0, "").stdout;
    let keys = &crate::desk::lines_of("diff", &answer)[0]["keys"];
    assert_eq!(keys, &serde_json::json!([{ "name": "host.flops", "old": 1e14, "new": "inf" }]));
}
