//! Which messages and links an explanation names, with forwarding, with messages that never arrive, and from a checkpoint on.

use std::fs;

use serde_json::Value;

use crate::program::{Finished, Program};
use crate::{explain, list, run};

const TREE: &str = "topology = { kind = 'clos', children = [8, 2], parents = [1, 1] }
    links = { bandwidth = '100Gbps', latency = { endpoint = '100ns', global = '300ns' } }";
const CREDITS: &str = "router = { delay = '100ns', buffer = '32KiB' }";
const FLOOD: &str = "kind = 'incast', endpoints.list = [1, 2, 3, 4, 5, 8], to = [0], arrivals = 'together'";

fn run_with_checkpoints(rest: &str, times: &str) -> Finished {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, format!("{TREE}\n{rest}")).unwrap();
    Program::warpsim(file.path()).run(&format!("--workers 2 --keep-checkpoints --checkpoint-at {times}"))
}

#[test]
fn a_forwarded_message_is_named_by_its_own_source() {
    let findings = explain(
        &run(&format!(
            "{TREE}\n{CREDITS}
            servers = {{ endpoints = 4, scale_up = {{ bandwidth = '800Gbps', latency = '300ns' }} }}
            traffic = [{{ kind = 'incast', endpoints.list = [0, 10], to = [5], arrivals = 'together', messages = 1, size = '400kB' }}]"
        )),
        "",
    );
    let mut sources = Vec::from_iter(list(&findings["slowest"]).iter().map(|it| it["source"].as_u64()));
    sources.sort();
    assert_eq!(sources, [Some(0), Some(10)]);
}

#[test]
fn the_link_that_hangs_a_job_is_the_first_cause() {
    let run = run(&format!(
        "{TREE}\n{CREDITS}
        transport.kind = 'none'
        traffic = [{{ kind = 'alltoall', size = '32KiB', iterations = 40 }}]
        faults = [{{ kind = 'link-down', routers = [0, 2], at = '3ms', repair_at = '3005us', silent = true }}]"
    ));
    assert_eq!(run.json("result.json")["network"]["outcome"], "unfinished");
    assert_eq!(explain(&run, "")["causes"][0]["reason"], "down");
}

#[test]
fn messages_that_wait_in_a_nic_at_the_checkpoint_are_explained() {
    let rest = format!(
        "router = {{ kind = 'ethernet', delay = '100ns' }}
        transport.kind = 'uet'
        traffic = [{{ {FLOOD}, messages = 200, size = '4KiB' }}]"
    );
    let run = run_with_checkpoints(&rest, "100us");
    let [whole, late] = ["", "--since 100us"].map(|flags| explain(&run, &format!("--slowest 2000 {flags}")));
    let leaves_late = |message: &&Value| {
        ["ready_ps", "wait_ps"].iter().map(|key| message["hops"][0][key].as_u64().unwrap()).sum::<u64>()
            >= 100_000_000
    };
    let expected = list(&whole["slowest"]).iter().filter(leaves_late).count();
    assert!(expected > 500 && list(&late["slowest"]).len() == expected);
}

#[test]
fn a_link_that_earlier_messages_fill_is_blamed_for_later_ones() {
    let rest = format!(
        "{CREDITS}
        traffic = [
          {{ {FLOOD}, messages = 1, size = '2MB' }},
          {{ kind = 'incast', endpoints.list = [9], to = [7], start = '200us', load = 0.2, duration = '300us', size = '4KiB' }},
          {{ kind = 'incast', endpoints.list = [14], to = [15], load = 0.01, duration = '150us', size = '1KiB' }},
        ]"
    );
    for times in ["100us", "50us,100us"] {
        let late = explain(&run_with_checkpoints(&rest, times), "--since 100us");
        let (message, cause) = (&late["slowest"][0], &late["slowest"][0]["cause"]);
        assert_eq!([&message["traffic"], &cause["to"], &cause["traffic"]], [1, 0, 0], "{late}");
    }
}

#[test]
fn many_links_that_lose_a_message_leave_room_for_the_bottleneck() {
    let run = run(&format!(
        "{}\n{CREDITS}
        transport.kind = 'none'
        traffic = [
          {{ kind = 'uniform', load = 0.1, size = '1KiB', duration = '200us' }},
          {{ kind = 'incast', endpoints.list = [1, 2, 3, 4, 5], to = [0], load = 0.9, size = '4KiB', duration = '200us' }},
        ]",
        TREE.replace("bandwidth", "loss = 0.002, bandwidth")
    ));
    let findings = explain(&run, "");
    let has = |reason| list(&findings["causes"]).iter().any(|cause| cause["reason"] == reason);
    assert!(has("corrupting packets") && has("congested"), "{}", findings["causes"]);
}
