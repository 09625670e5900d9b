//! `report` and `explain` show the faults and the measuring window that a run had, however long it was.

use serde_json::{Value, json};

use crate::desk::{Desk, WARPSIM};

fn page_of(flags: &str) -> String {
    let desk = Desk::new();
    desk.write("g.csv", "leaf0,leaf1\nleaf0,node0\nleaf1,node1\n");
    desk.run(&format!("--sequential --out out {flags}"));
    desk.call("report out").ends_with(0, "");
    desk.read("out/report.html")
}

/// Undoes the packing of a page's runs.
fn unpack(value: &Value, dictionary: &Value) -> Value {
    let Some([head, parts @ ..]) = value.as_array().map(Vec::as_slice) else { return value.clone() };
    let parts = parts.iter().map(|part| unpack(part, dictionary));
    match head.as_u64().map(|entry| &dictionary[entry as usize]) {
        None => parts.collect(),
        Some(Value::Array(keys)) => keys.iter().map(|key| key.as_str().unwrap()).zip(parts).collect(),
        Some(entry) => entry.clone(),
    }
}

fn timetable_of(flags: &str) -> Value {
    let page = page_of(flags);
    let (_, script) = page.split_once("<script id=\"study\"").unwrap().1.split_once('>').unwrap();
    let study: Value = serde_json::from_str(script.split_once("</script>").unwrap().0).unwrap();
    unpack(&study["runs"][0], &study["dictionary"])["network"]["timetable"].take()
}

#[test]
fn the_report_marks_a_steady_window_that_is_the_default() {
    let long = "--set traffic.0.messages=400";
    let spelt_out = timetable_of(&format!("{long} --set output.measure=steady"));
    assert!(spelt_out["measure_from_ps"].as_u64() > Some(0));
    assert_eq!(timetable_of(long), spelt_out);
}

#[test]
fn the_report_marks_the_fault_of_a_named_endpoint() {
    let timetable = timetable_of(
        "--set topology={kind='graph',file='g.csv',endpoint_prefix='node'} \
         --set faults=[{kind='link-down',endpoint='node1',at='20us',repair_at='30us'}]",
    );
    assert_eq!(timetable["faults"][0]["what"], "endpoint node1 down");
}

fn explanation_of(flags: &str) -> Value {
    let desk = Desk::new();
    desk.run(&format!("--sequential --out out {flags}"));
    serde_json::from_str(&desk.call("explain out --json").ends_with(0, "").stdout).unwrap()
}

#[test]
fn explain_lists_the_outage_of_a_dark_circuit() {
    let explanation = explanation_of(
        "--set topology.dimensions=[3] \
         --set traffic=[{kind='incast',to=[2,3],endpoints.count=2,arrivals='together',messages=1,size='1MiB'}] \
         --set circuits=[{connect=[[0,1]]},{at='50us',connect=[[0,2]]},{at='150us',connect=[[0,1]]}]",
    );
    let mut causes = explanation["causes"].as_array().unwrap().iter();
    let outages = json!([{ "down_ps": 50_000_000, "up_ps": 150_000_000 }]);
    assert!(causes.any(|cause| cause["outages"] == outages), "{}", explanation["causes"]);
}

#[test]
fn explain_copes_with_waits_in_the_later_half_of_virtual_time() {
    let explanation = explanation_of(
        "--set topology={kind='mesh',dimensions=[2],endpoints_per_router=2} --set router.buffer=1GiB \
         --set links={bandwidth='800Gbps',latency={endpoint='25ns',local='3600s'},loss=0.9,retry=true} \
         --set transport.kind=none --set traffic=[{kind='shift',by=2,arrivals='together',messages=100,size='4KiB'}]",
    );
    assert!(explanation["causes"][0]["delay_ps"].as_f64() > Some(u64::MAX as f64));
}

#[test]
fn a_reports_memory_does_not_grow_with_its_samples() {
    let desk = Desk::new();
    desk.run(
        "--sequential --out out --set traffic=[{kind='allreduce',size='1KiB',iterations=2,compute='1s'}] \
         --set output.probes=[{routers=[0,1],every='1us'}]",
    );
    desk.shell(&format!("ulimit -d 120000; {WARPSIM} report out"));
}

#[test]
fn explain_traces_a_run_that_reduces_in_the_network() {
    let job =
        "--set router.reduction=true --set traffic=[{kind='allreduce',algorithm='in-network',size='64KiB'}]";
    assert!(explanation_of(job)["slowest"].is_array());
}

#[test]
fn a_sweep_that_is_named_twice_is_reported_once() {
    let desk = Desk::new();
    desk.call("sweep design.toml --seeds 2 --out out").ends_with(0, "");
    let [once, twice] = ["out", "out ./out/"].map(|folders| {
        desk.call(&format!("report {folders}")).ends_with(0, "");
        desk.read("out/report.html")
    });
    assert!(once == twice, "its runs count twice");
}

#[test]
fn a_run_that_is_named_beside_its_sweep_is_reported_once() {
    let desk = Desk::new();
    desk.call("sweep design.toml --seeds 2 --out out").ends_with(0, "");
    let run = format!("out/{}", desk.json("out/sweep.json")["runs"][1]["folder"].as_str().unwrap());
    let pages = ["out".into(), format!("out ./{run}"), format!("{run} out")]
        .map(|folders| desk.read(desk.call(&format!("report {folders}")).ends_with(0, "").stdout.trim()));
    assert!(pages.iter().all(|page| *page == pages[0]), "it is listed twice");
}
