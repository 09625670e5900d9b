//! `warpsim verify --windows`.

use crate::desk::Desk;

const KEEP: &str = "--keep-checkpoints --checkpoint-at 10us,20us,30us --checkpoint-every 1h";

#[test]
fn windows_of_a_sound_run_match_however_it_was_run() {
    let ethernet = "--workers 2 --set router={kind='ethernet',delay='100ns'} --set transport.kind='uet'";
    for flags in ["--sequential", "--workers 3", "--hosts 2 --workers 2", ethernet] {
        let desk = Desk::new();
        desk.run(&format!("{flags} {KEEP} --out out"));
        let said = desk.call("verify out --windows 99").ends_with(0, "").stdout;
        for line in ["from 10us to 20us", "from 20us to 30us", "to the end", "result.json matches"] {
            assert!(said.contains(line), "{said}");
        }
        let said = desk.call("verify out --windows 2 --jobs 1").ends_with(0, "").stdout;
        assert_eq!(said.matches("from ").count(), 2, "{said}");
        desk.write("out/result.json", &desk.read("out/result.json").replace("\"sent\": ", "\"sent\": 1"));
        desk.call("verify out --windows 1").ends_with(1, "result.json differs");
    }
}

#[test]
fn windows_find_another_scenarios_events_states_or_figures() {
    for (change, objection) in [
        ("seed=2", "digest"),
        ("faults=[{kind='link-down',at='40us',routers=[0,1]}]", "LP 0 is not as the replay"),
        ("output.measure={from='5us'}", "not as the replay"),
    ] {
        let desk = Desk::new();
        desk.run("--sequential --until 20us --out out");
        desk.run(&format!("--sequential --until 20us --out other --set {change}"));
        desk.shell("ours=$(dirname out/hosts/0/*/checkpoints); rm -r $ours; mv $(dirname other/hosts/0/*/checkpoints) $ours");
        desk.call("verify out --windows 1").ends_with(1, objection);
    }
}

#[test]
fn windows_need_checkpoints_and_find_them_in_a_store() {
    let desk = Desk::new();
    desk.run(&format!("--workers 2 {KEEP} --out out --store store"));
    desk.call("verify out --windows 3").ends_with(1, "--keep-checkpoints");
    desk.call("verify out --windows 3 --store store").ends_with(0, "");
}

#[test]
fn the_last_window_compares_the_tables() {
    let desk = Desk::new();
    desk.run(&format!("--workers 2 {KEEP} --out out --set output.records=['messages']"));
    desk.call("verify out --windows 1").ends_with(0, "");
    desk.shell("cp out/tables/links.parquet out/tables/messages.parquet");
    desk.call("verify out --windows 1").ends_with(1, "messages.parquet differs");
}

#[test]
fn windows_object_to_a_last_commit_that_has_lost_its_files() {
    for (store, damage, objection) in [
        ("", "rm out/hosts/0/*/checkpoints/*30000000-*", "lacks files"),
        ("--store store", "rm $(find store -path '*/checkpoints/*30000000-*')", "lacks files"),
        ("--store store", "truncate -s 9 $(find store -path '*/rows/*')", "damaged"),
        ("--store store", "truncate -s 9 $(find store -path '*/commits/*30000000-*')", "damaged"),
    ] {
        let desk = Desk::new();
        desk.run(&format!(
            "--workers 1 {KEEP} {store} --out out --until 30us --set output.records=['messages']"
        ));
        desk.shell(damage);
        desk.call(&format!("verify out --windows 9 {store}")).ends_with(1, objection);
    }
}

#[test]
fn windows_of_a_what_if_that_adds_a_fault_match() {
    let desk = Desk::new();
    desk.run(&format!("--sequential {KEEP} --out parent"));
    for (out, fault) in [("router", "kind='router-down',router=1"), ("link", "kind='link-down',endpoint=1")] {
        let fault = format!("--set faults=[{{{fault},at='25us',repair_at='27us'}}]");
        let what_if = desk.run(&format!("--workers 1 {KEEP} --from parent --out {out} {fault}"));
        assert_ne!(what_if.times("branched"), [0]);
        desk.call(&format!("verify {out} --windows 999")).ends_with(0, "");
    }
}

#[test]
fn windows_of_an_ethernet_what_if_that_adds_a_fault_match() {
    let desk = Desk::new();
    let flags = format!(
        "--workers 1 {KEEP} --set router={{kind='ethernet',delay='100ns'}} --set transport.kind=roce \
         --set traffic.0.size=16KiB --set traffic.0.load=0.6"
    );
    desk.run(&format!("{flags} --out parent --until 30us"));
    let faults = Vec::from_iter(
        (0..8).map(|it| format!("{{kind='link-down',endpoint={it},at='40us',repair_at='45us'}}")),
    );
    desk.run(&format!("{flags} --from parent --out out --until 50us --set faults=[{}]", faults.join(",")));
    desk.call("verify out --windows 999").ends_with(0, "");
}
