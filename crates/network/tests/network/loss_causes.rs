//! A warning names the causes that have lost packets, and no others.

use crate::study::*;

const DEAD_LINK: &str = "router 0 and router 1 was down";
const NO_PATH: &str = "had no path";
const CORRUPTION: &str = "links lose packets";
const FULL_QUEUES: &str = "queues were full";
const LATENESS: &str = "too late";

fn text_of(code: &str, outcome: &Outcome) -> String {
    let warning = outcome.json["warnings"].as_array().unwrap().iter().find(|it| it["code"] == code);
    warning.unwrap_or_else(|| panic!("no {code} in\n{}", outcome.text))["text"].as_str().unwrap().to_owned()
}

#[test]
fn senders_that_give_up_are_told_of_just_the_cause_that_lost_their_packets() {
    let graph = Study::new("topology = { kind = 'graph', file = 'wiring', endpoints_per_router = 2 }");
    let graph = graph.with("transport.max_retries = 0").file("0,1,50ns\n1,2,50ns\n");
    let job = |rest: &str| graph.traffic(&format!("endpoints.count = 4, size = '120kB', {rest}"));
    let (ring, flood) = (job("kind = 'allreduce', algorithm = 'ring'"), job("kind = 'alltoall'"));
    let reduction = job("kind = 'allreduce', algorithm = 'in-network'").with("router.reduction = true");
    let dead = "kind = 'link-down', routers = [0, 1], at = '1us', silent = true";
    // No packet goes there.
    let unused = "kind = 'link-down', routers = [1, 2], at = '0us', silent = true";
    let mut cases = Vec::new();
    for on_fabric in [Study::clone, ethernet] {
        cases.extend([
            (on_fabric(&ring).fault(dead), DEAD_LINK),
            (on_fabric(&reduction).fault(dead), DEAD_LINK),
            (on_fabric(&ring).file("0,2,50ns\n1,3,50ns\n"), NO_PATH),
            (on_fabric(&ring).with("links.loss = 0.1").fault(unused), CORRUPTION),
            (on_fabric(&reduction).with("links.loss = 0.1").fault(unused), CORRUPTION),
        ]);
    }
    cases.push((ethernet(&flood).with("router.queue = '2500B'").fault(unused), FULL_QUEUES));
    for (study, cause) in cases {
        let text = text_of("gave_up", &study.run());
        let all = [DEAD_LINK, NO_PATH, CORRUPTION, FULL_QUEUES, LATENESS, "router 2"];
        assert_eq!(
            Vec::from_iter(all.into_iter().filter(|it| text.contains(it))),
            [cause],
            "{text}\n{study}"
        );
        assert_eq!(text.contains("max_retries"), cause != NO_PATH, "{text}");
    }
}

#[test]
fn a_class_that_a_higher_one_starves_is_told_so_and_its_remedy_works() {
    let flow = |from: u32, size: &str| {
        let ends =
            format!("endpoints = {{ first = {from}, count = 1 }}, to = [{}], class = {from}", from + 2);
        format!("{{ kind = 'incast', {ends}, messages = 1, arrivals = 'together', size = '{size}' }}")
    };
    let study = ethernet(&mesh("[2]").with("topology.endpoints_per_router = 2"))
        .with("router = { trimming = true, queue = '12kB' }\ntransport = { max_trims = 50, window = '1MB', retransmit_after = '50us' }")
        .with(&format!("traffic = [{}, {}]", flow(0, "24kB"), flow(1, "6MB")));
    let text = text_of("congestion_collapse", &study.run());
    assert!(text.contains("class 1 had the link") && !text.contains("headers"), "{text}");
    assert!(
        text.contains("`router.class_weights`")
            && study.with("router.class_weights = [1, 3]").run().delivered_everything()
    );
}

#[test]
fn a_few_early_messages_do_not_hide_a_lists_overload() {
    for (early, start_ns) in [(1, 2_000_000_u64), (1, 5_000_000_000), (30, 100_000_000)] {
        let first = (0..early).map(|nth| format!("{},3,4,64\n", start_ns / early * nth));
        // The link takes 100 ns for each.
        let rest = (0..2000).map(|nth| format!("{},{},2,1200\n", start_ns + nth * 50, nth % 2));
        let list = format!("time_ns,source,destination,bytes\n{}", String::from_iter(first.chain(rest)));
        let outcome = switch(8).traffic("kind = 'trace', file = 'm.csv'").file(&list).run();
        assert!(outcome.warns_of("saturated"), "{early} before {start_ns} ns: {}", outcome.text);
    }
}
