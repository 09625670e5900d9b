//! A trace or a distribution of sizes, through its dry run to a short run on a lossy network.
//!
//! An input's first byte picks the format.

#![no_main]

use warpsim_engine::sequential;
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::build;
use warpsim_model::FromScenario;
use warpsim_network::with_model;

const NETWORK: &str = r#"
    topology = { kind = "mesh", dimensions = [2], endpoints_per_router = 2 }
    links = { bandwidth = "100Gbps", loss = 0.1, latency = { endpoint = "10ns", local = "50ns" } }
    router = { delay = "30ns", buffer = "8KiB" }
    transport = { mtu = "1KiB", retransmit_after = "2us", max_retries = 1 }
    output.sample_every = "3600s"
"#;
/// Each format's traffic, and a seed.
const FORMATS: [(&str, &str); 6] = [
    (
        "kind = 'trace', file = 'a.goal', eager_limit = '99B'",
        "num_ranks 2 // two\nrank 0 {\na: send 100b to 1 tag 1 nic 1\nb: calc 5 cpu 1\nc: recv 8b from -1 tag -1\n\
         c requires a\nb irequires c\n}\n/* and */ rank 1 {\na: recv 100b from 0 tag 1\nb: send 8b to 0\nb requires a\n}",
    ),
    (
        "kind = 'trace', file = 'a.cm', time_unit = 'ps'",
        "Nodes 4\nConnections 4\nTriggers 3\n0->1 id 1 start 0.5 size 2000 send_done_trigger 1 recv_done_trigger 2\n\
         1->2 trigger 1 size 9 prio 1 recv_done_trigger 2\n2->3 trigger 2 size 9 msg 1 send_done_trigger 3\n\
         3->0 trigger 3 size 1 addon\ntrigger id 1 oneshot\ntrigger id 2 barrier count 2\ntrigger id 3 multishot\n\
         failure switch_type TOR switch_id 0 link_id 0",
    ),
    ("kind = 'trace', file = 'a.csv'", "time_ps,source,destination,bytes\n0,0,1,2000\n1e3,3,2,1 # small"),
    ("kind = 'uniform', messages = 2, load = 0.5, size.cdf = 'a'", "150.5\n0 0\n100 50\n2e3 100"),
    ("kind = 'trace', file = 'a', format = 'ns3'", "2\n0 1 3 100 2000 0.000001\n3 2 3 9 0"),
    (
        "kind = 'trace', file = 'a', format = 'simai'",
        "HYBRID_TRANSFORMER model_parallel_NPU_group: 2 ep: 2 pp: 1 all_gpus: 4 checkpoints: 1 0 checkpoint_initiates: 1 1\n2\n\
         a -1 5 ALLGATHER 900 5 ALLTOALL_EP 64 1 ALLREDUCE 3000 1\nb -1 0 BROADCAST 8 0 NONE 0 1 REDUCESCATTER_DP_EP 8 0",
    ),
];
/// Larger workloads are built, but not run.
const PACKETS: f64 = 500.0;

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

fn seeds() -> impl Iterator<Item = Vec<u8>> {
    (0..).zip(FORMATS).map(|(format, (_, seed))| [&[format], seed.as_bytes()].concat())
}

fn run(input: &[u8]) {
    let Some((&format, text)) = input.split_first() else { return };
    let (traffic, _) = FORMATS[usize::from(format) % FORMATS.len()];
    let scenario = format!("{NETWORK}traffic = [{{ {traffic} }}]");
    let Ok(network) = build(&scenario, &String::from_utf8_lossy(text)) else {
        return;
    };
    let size = network.describe().into_iter().find(|line| line.ends_with(" packets")).unwrap();
    // A rare size of a distribution may be far above the mean.
    let has_a_tail = traffic.contains("cdf") && text.split(u8::is_ascii_whitespace).any(is_large);
    if size.rsplit(' ').nth(1).unwrap().parse::<f64>().unwrap() <= PACKETS && !has_a_tail {
        with_model!(network, |model| {
            let ledger = sequential::simulate(model).expect("a sound design halted");
            ledger.conclude(model).expect("a sound design failed at its end");
        });
    }
}

fn is_large(word: &[u8]) -> bool {
    String::from_utf8_lossy(word)
        .split([',', '#'])
        .any(|number| number.parse().is_ok_and(|size: f64| size > 1e6))
}
