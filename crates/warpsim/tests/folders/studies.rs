//! What sweeps and what-ifs leave in their folders, and say of them; and long scenarios.

use serde_json::Value;

use crate::desk::{Desk, WARPSIM};

#[test]
fn a_sweeps_folder_and_its_scenario_may_begin_with_a_dash() {
    let desk = Desk::new();
    let fault = "faults = [{ kind = 'router-down', router = 1, at = '1us', repair_at = '45us' }]";
    desk.write("-3dB.toml", &(desk.read("design.toml") + fault));
    let said =
        desk.call("sweep ./-3dB.toml --vary faults.0.at=35us,40us --workers 1 --json").ends_with(0, "");
    assert!(said.stdout.contains("beginning"), "{}", said.stdout);
    desk.start("saturate --messages 16 --workers 1 --json -- -3dB.toml").await_line("probe");
}

#[test]
fn a_job_that_never_ends_is_not_taken_for_a_run_under_way() {
    let stuck = "--set traffic=[{kind='allreduce',size='64KiB'}] --set faults=[{kind='link-down',endpoint=0,at='1us'}]";
    let said = Desk::new().call(&format!("sweep design.toml {stuck} --seeds 1 --workers 1")).ends_with(0, "");
    assert!(
        said.stdout.contains("unfinished") && !said.stderr.contains("Other processes"),
        "{}",
        said.stderr
    );
}

#[test]
fn varied_booleans_stay_booleans() {
    let said = Desk::new()
        .call("sweep design.toml --set links.loss=0.01 --vary links.retry=true,false --workers 1 --json");
    let table: Value = serde_json::from_str(said.ends_with(0, "").stdout.lines().last().unwrap()).unwrap();
    assert_eq!([0, 1].map(|row| table["rows"][row]["links.retry"].as_bool()), [Some(true), Some(false)]);
}

#[test]
fn a_designs_quoted_keys_apply_in_the_order_given() {
    let (desk, fault) = (Desk::new(), "{ kind = 'link-down', random = 1, at = '1s' }");
    desk.write(
        "designs",
        &(0..11).fold("[flaky]".to_owned(), |text, n| format!("{text}\n'faults.{n}' = {fault}")),
    );
    desk.call("sweep design.toml --designs designs --workers 1").ends_with(0, "");
}

#[test]
fn a_late_job_that_reduces_in_the_network_changes_no_earlier_row() {
    let desk = Desk::new();
    let flags = "--sequential --set output.records=['messages'] --set transport.kind=uet \
        --set router={kind='ethernet',delay='100ns',reduction=true} \
        --set traffic.0={kind='rpc',servers.count=4,exponent=1,requests=50,request_size='200B',response_size='4KiB'} \
        --set traffic.1={kind='allreduce',algorithm='ring',size='64KiB',start='60us'}";
    desk.run(&format!("{flags} --out ring --keep-checkpoints --until 30us"));
    let changed = format!("{flags} --set traffic.1.algorithm=in-network");
    desk.run(&format!("{changed} --out zero"));
    assert_eq!(desk.run(&format!("{changed} --out what-if --from ring")).times("branched"), [30]);
    assert!(desk.files("what-if/tables") == desk.files("zero/tables"));
}

#[test]
fn a_what_if_adds_the_first_reduction_among_credit_routers_or_removes_it() {
    let desk = Desk::new();
    let flags = |algorithm| {
        format!(
            "--sequential --set output.records=['messages'] --set router.reduction=true --set links.loss=0.001 \
             --set traffic.0={{kind='uniform',size='4KiB',load=0.5,messages=150}} \
             --set traffic.1={{kind='allreduce',algorithm='{algorithm}',size='64KiB',start='60us'}}"
        )
    };
    for algorithm in ["ring", "in-network"] {
        desk.run(&format!("{} --out {algorithm} --keep-checkpoints --checkpoint-at 30us", flags(algorithm)));
    }
    for [old, new] in [["ring", "in-network"], ["in-network", "ring"]] {
        assert_eq!(desk.run(&format!("{} --out to-{new} --from {old}", flags(new))).times("branched"), [30]);
        assert_eq!(desk.json(&format!("to-{new}/result.json")), desk.json(&format!("{new}/result.json")));
    }
}

#[test]
fn ignored_keys_take_no_copy_of_the_scenario_each() {
    let desk = Desk::new();
    let entry = "[[faults]]\nkind = 'router-down'\nrouter = 0\nat = '1s'\ncable = 0\n";
    let comments = format!("#{}\n", "x".repeat(98)).repeat(10_000);
    desk.write("design.toml", &(comments + &desk.read("design.toml") + &entry.repeat(300)));
    desk.shell(&format!("ulimit -d 150000; {WARPSIM} check design.toml > said 2>&1"));
    assert!(desk.read("said").contains("[design.toml:10010:1]"));
}

/// In time that grew with the square of their number, it would pass for a hang.
#[test]
fn a_link_may_have_half_a_million_outages() {
    let desk = Desk::new();
    let entry = |n| {
        format!(
            "[[faults]]\nkind = 'link-down'\nrouters = [0, 1]\nat = '{n}s'\nrepair_at = '{n}.0001s'\nevery = '1ms'\ntimes = 1000\n"
        )
    };
    desk.write("design.toml", &(desk.read("design.toml") + &String::from_iter((1..=500).map(entry))));
    desk.call("check design.toml").ends_with(0, "");
}
