//! What a user names may be behind their own link, or a pipe. What another user has taken is passed over, or refused at once.

use std::fs;
use std::os::unix::fs::symlink;

use crate::desk::{Desk, WARPSIM, wait_until};
use crate::other_users::{as_stranger, has_root, shared_desk};

const JOB: &str = "--sequential --set traffic=[{kind='allreduce',size='1MiB',group_size=4}]";

#[test]
fn a_users_own_links_lead_to_their_folders_even_from_inside_a_run() {
    let desk = Desk::new();
    desk.shell("mkdir -p disk/store disk/work; ln -s disk/work work; ln -s ../store work/store; ln -s ../first work/first");
    desk.run("--workers 1 --keep-checkpoints --until 10us --out disk/first");
    let flags = "--workers 1 --out work --store work/store --from work/first --until 11us";
    let what_if = desk.run(&format!(r#"{flags} --set faults=[{{kind="link-down",at="20us",random=1}}]"#));
    assert_eq!(what_if.times("branched"), [10]);
    assert!(!desk.files("disk/store").is_empty());
    desk.call("report work work/first").ends_with(0, "");
}

#[test]
fn a_trace_goes_through_a_users_own_link_or_pipe_but_through_no_link_in_the_run() {
    let desk = Desk::new();
    desk.run(&format!("{JOB} --out out"));
    desk.shell(&format!(
        "ln -s linked.json link; for to in plain.json link link; do '{WARPSIM}' trace out --out $to; done
         '{WARPSIM}' trace out --out /dev/stdout | cat > piped.json; ln -s ../unpacked.json out/trace.json"
    ));
    let trace = desk.read("plain.json");
    assert!(desk.read("linked.json") == trace && desk.read("piped.json").starts_with(&trace));
    desk.shell(&format!("cd out; ! '{WARPSIM}' trace ."));
    assert!(!desk.path("unpacked.json").exists());
}

#[test]
fn no_trace_is_drawn_from_linked_tables_or_those_of_a_backup() {
    let desk = Desk::new();
    desk.run(&format!("{JOB} --out out --until 50us"));
    desk.shell("cp -a out backup");
    desk.run(&format!("{JOB} --out out"));
    desk.shell("cp -a out unpacked; rm -r unpacked/tables; ln -s ../out/tables unpacked/tables");
    desk.call("trace unpacked").ends_with(2, "is a link");
    desk.shell("cp -a backup/. out");
    desk.call("trace out").ends_with(2, "earlier, partial result");
}

#[test]
fn a_sweep_whose_table_another_user_blocks_is_refused_before_its_runs() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    as_stranger(|| fs::write(desk.path("scratch/.table"), "").unwrap());
    desk.call("sweep design.toml --seeds 1 --workers 1 --out scratch")
        .ends_with(2, ".table belongs to another user");
    assert!(!desk.files("scratch").keys().any(|file| file.ends_with("result.json")));
}

#[test]
fn a_machine_passes_over_the_subfolders_that_another_user_has_taken() {
    if !has_root() {
        return;
    }
    let desk = shared_desk();
    as_stranger(|| {
        fs::create_dir(desk.path("scratch/warpsim-machine-0")).unwrap();
        symlink(desk.path("home"), desk.path("scratch/warpsim-machine-1")).unwrap();
    });
    let sweep = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut machine = desk.start(&format!("join {} --out scratch", sweep.local_addr().unwrap()));
    wait_until("it has a folder", || {
        assert!(machine.child.try_wait().unwrap().is_none(), "it has given up");
        desk.path("scratch/warpsim-machine-2/.lock").exists().then_some(())
    });
    assert_eq!(desk.files("home").len(), 1);
}

#[test]
fn no_trace_takes_the_name_of_a_chakra_traces_file_of_groups() {
    let desk = Desk::new();
    desk.run(&format!("{JOB} --out out"));
    desk.write("trace.0.et", "");
    desk.call("trace out").ends_with(2, "Chakra");
    desk.call("trace out --out step.json").ends_with(0, "");
}

#[test]
fn a_colleagues_page_and_explanation_are_not_in_their_owners_way() {
    if !has_root() {
        return;
    }
    let desk = Desk::new();
    desk.run("--sequential --out out");
    ["explain out", "report out"].iter().for_each(|command| drop(desk.call(command).ends_with(0, "")));
    desk.shell("chown 65534 out/report.html out/explanation*");
    desk.call("report out").ends_with(0, "");
    desk.shell("chown 65534 out/report.html");
    desk.run("--sequential --overwrite --set seed=2 --out out");
    assert!(!desk.path("out/report.html").exists() && !desk.path("out/explanation.json").exists());
}

#[test]
fn an_output_may_be_behind_a_link_in_the_run_that_is_read_only_if_that_is_the_users_own() {
    let desk = Desk::new();
    desk.run("--workers 1 --keep-checkpoints --set traffic=[{kind='allreduce',size='1MiB',group_size=4}] --out base");
    desk.shell("mkdir disk; ln -s ../disk base/own");
    let what_if = |link: &str| format!("run design.toml --workers 1 --from base --out base/{link}/new/run");
    desk.call(&what_if("own")).ends_with(0, "");
    desk.call("trace base --out base/own/trace.json").ends_with(0, "");
    desk.shell(&format!("TMPDIR=$PWD/base/own '{WARPSIM}' verify $PWD/base"));
    assert!(desk.path("disk/new/run/result.json").exists() && desk.path("disk/trace.json").exists());
    if has_root() {
        desk.shell(
            "mkdir theirs; ln -s ../theirs base/trap; ln -s trap base/relay; chown -h 65534 theirs base/trap",
        );
        for link in ["trap", "relay"] {
            desk.call(&what_if(link)).ends_with(2, "link");
            desk.call(&format!("trace base --out base/{link}/trace.json")).ends_with(2, "link");
        }
        desk.shell("rmdir theirs");
    }
}

#[test]
fn in_a_user_namespace_a_trace_goes_to_a_device_but_through_no_other_users_link() {
    if !has_root() {
        return;
    }
    let desk = Desk::new();
    desk.run(&format!("{JOB} --out out"));
    desk.shell("mkdir mine; chown -R 61001 out mine; ln -s mine trap; ln -s /dev/null null; chown -h 61002 trap null");
    let trace = format!(
        "setpriv --reuid 61001 --regid 61001 --clear-groups unshare -U --map-current-user '{}' trace out --out",
        desk.another_build().display()
    );
    desk.shell(&format!("{trace} /dev/null; touch mine/a; chown 61001 mine/a; {trace} /dev/stdout >mine/a"));
    assert!(desk.read("mine/a").contains("traceEvents"));
    desk.shell(&format!(
        "for to in trap/b null; do {trace} $to 2>&1 | tr -d '\\n' | grep -q link; done; test ! -e mine/b"
    ));
}
