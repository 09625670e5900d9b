//! A checkpoint under the right name need not be the run's.

use crate::desk::Desk;

#[test]
fn another_jobs_checkpoint_under_the_runs_own_names_is_not_resumed_from() {
    let desk = Desk::new();
    desk.run("--sequential --out right");
    desk.run("--workers 1 --out out --until 10us");
    desk.run("--workers 1 --out other --until 10us --set router.delay='5us'");
    desk.shell(
        "cd out/hosts/0/*-*/; rm -r checkpoints rows commits; cp -r ../../../../other/hosts/0/*-*/* .",
    );
    let run = desk.call("run design.toml --workers 1 --out out");
    assert!(run.stderr.contains("is damaged"), "it was taken for the run's own: {}", run.stderr);
    assert!(
        !desk.path("out/result.json").exists()
            || desk.read("out/result.json") == desk.read("right/result.json")
    );
}
