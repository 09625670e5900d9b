//! What holds for every collective, by any algorithm.

use warpsim_model::Random;

use crate::library::{collective, h100s, micros, one_switch};
use crate::study::{Study, assert_near};

const ALGORITHMS: [(&str, &str); 9] = [
    (
        "allreduce",
        "ring multi-ring recursive-doubling halving-doubling rabenseifner bruck direct binomial tree double-tree \
         hierarchical rail-tree in-network",
    ),
    ("allgather", "ring multi-ring recursive-doubling bruck pairwise direct hierarchical in-network"),
    ("reduce-scatter", "ring multi-ring recursive-halving bruck pairwise direct hierarchical in-network"),
    ("alltoall", "direct pairwise bruck hierarchical"),
    ("broadcast", "binomial tree multi-ring hierarchical in-network"),
    ("reduce", "binomial tree multi-ring hierarchical in-network"),
    ("gather", "direct binomial"),
    ("scatter", "direct binomial"),
    ("scan", "bruck"),
];

fn every_algorithm() -> impl Iterator<Item = (&'static str, &'static str)> {
    ALGORITHMS.into_iter().flat_map(|(operation, all)| all.split_whitespace().map(move |it| (operation, it)))
}

#[test]
fn no_rank_sends_or_receives_faster_than_its_library_lets_it() {
    let library =
        "host.library = { launch = '0ns', hop = '0ns', nic_hop = '0ns', share = 0.1, nic_share = 0.1 }";
    let in_a_server = "servers = { endpoints = 8, scale_up = { bandwidth = '50GB/s', latency = '100ns' } }";
    for (servers, lacking) in [(in_a_server, "in-network"), ("router.reduction = true", "hierarchical")] {
        let study = one_switch(8).with(servers).with(library).with("output.records = ['messages']");
        for (operation, algorithm) in every_algorithm().filter(|it| it.1 != lacking) {
            let run = collective(&study, operation, "8MB", &format!(", algorithm = '{algorithm}'"));
            let (run, mut bytes) = (run.run(), [[0; 8]; 2]);
            for [from, to, size] in run.rows("messages", ["source", "destination", "bytes"]) {
                bytes[0][from as usize] += size;
                bytes[1][to as usize] += size;
            }
            // A tenth of 50 GB/s is 5,000 bytes in a microsecond.
            let floor = *bytes.as_flattened().iter().max().unwrap() as f64 / 5e3;
            let time = micros(&run);
            assert!(
                floor > 100.0 && time > 0.99 * floor,
                "{operation} by {algorithm}: {time} us for {floor}"
            );
        }
    }
}

#[test]
fn a_larger_vector_is_never_quicker_on_gpus() {
    for servers in [1, 4] {
        for (operation, _) in ALGORITHMS {
            let time =
                |kib: u32| micros(&collective(&h100s(servers), operation, &format!("{kib}KiB"), "").run());
            let times = [4, 32, 64, 96, 192, 384, 768, 2048, 6144].map(time);
            // The library chooses by an estimate.
            let is_rising =
                times.iter().enumerate().all(|(at, time)| times[at..].iter().all(|it| *time < 1.1 * it));
            assert!(is_rising, "{operation} among {servers} servers: {times:?}");
        }
    }
}

fn with_ranks(study: &Study, operation: &str, size: &str, more: &str, endpoints: &[u32]) -> f64 {
    micros(&collective(study, operation, size, &format!(", endpoints.list = {endpoints:?}{more}")).run())
}

#[test]
fn a_library_takes_the_ranks_server_by_server_whatever_their_numbers() {
    let mut random = Random::new(3, 0);
    let gpus = (h100s(4).with("router.reduction = true"), Vec::from_iter(0..32), true);
    let shared = (one_switch(4), Vec::from_iter((0..16).map(|rank| rank / 4)), false);
    for (study, packed, has_gpus) in [gpus, shared] {
        let chosen = ALGORITHMS.into_iter().map(|(operation, _)| (operation, String::new()));
        let named = every_algorithm().filter(|it| has_gpus || it.1 == "hierarchical");
        let named = named.map(|(operation, it)| (operation, format!(", algorithm = '{it}'")));
        // A scan's result depends on the order.
        for (operation, more) in chosen.chain(named).filter(|it| it.0 != "scan") {
            let size = ["2KiB", "64KiB", "2MiB"][random.bits() as usize % 3];
            let mut shuffled = packed.clone();
            shuffled[1..].sort_by_cached_key(|_| random.bits());
            let [packed, shuffled] =
                [&packed, &shuffled].map(|it| with_ranks(&study, operation, size, &more, it));
            assert!(
                (shuffled / packed - 1.0).abs() < 0.1,
                "{operation} of {size}{more}: {shuffled} for {packed}"
            );
        }
    }
}

#[test]
fn an_algorithm_that_is_named_to_mpi_goes_by_the_ranks_numbers() {
    let time = |endpoints| with_ranks(&one_switch(2), "allgather", "4MB", ", algorithm = 'ring'", endpoints);
    assert_near(time(&[0, 1, 0, 1]) / time(&[0, 0, 1, 1]), 2.0, 0.1);
}

#[test]
fn a_few_ranks_beyond_a_power_of_two_add_two_steps_to_a_small_allreduce() {
    for (size, steps) in [("8B", 5.0), ("3KiB", 10.0)] {
        let time = |ranks| micros(&collective(&one_switch(ranks), "allreduce", size, "").run());
        for ranks in [33, 34, 47, 63] {
            assert!(
                (1.0..1.1 * (steps + 2.0) / steps).contains(&(time(ranks) / time(32))),
                "{size} among {ranks}"
            );
        }
    }
}

#[test]
fn folding_ranks_never_makes_a_default_allreduce_much_slower_than_a_ring() {
    for bandwidth in ["25Gbps", "100Gbps", "400Gbps"] {
        for ranks in [3, 6, 24, 48] {
            let study = one_switch(ranks).with(&format!("links.bandwidth = '{bandwidth}'"));
            for block in [1, 4, 12, 32] {
                let size = format!("{}KiB", block * ranks);
                let [chosen, ring] = ["", ", algorithm = 'ring'"]
                    .map(|more| micros(&collective(&study, "allreduce", &size, more).run()));
                assert!(chosen < 1.2 * ring, "{size} among {ranks} at {bandwidth}: {chosen} for {ring}");
            }
        }
    }
}
