//! A leaf and its NICs may run as a group, which keeps their frames and parts of their states. At every cut, all must be just as
//! the reference leaves it.

use warpsim_engine::Ledger;
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::sequential::Sequential;
use warpsim_engine::worker::{NoPeers, Optimism, Options, Outcome, Pool, Step, Tuning, Worker};
use warpsim_model::{LpId, Model, Random, Time};
use warpsim_network::EitherModel;

use crate::study::Study;

const RINGS: &str = r#"
    topology = { kind = "clos", children = [12, 3], parents = [1, 4] }
    links = { bandwidth = "100Gbps", latency = { endpoint = "50ns", global = "250ns" } }
    router = { kind = "ethernet", delay = "500ns", ecn = true, trimming = true }
    routing.kind = "ecmp"
    transport = { kind = "uet", mtu = "1200B", header = "50B", ack_every = "4800B" }
    traffic = [{ kind = "allreduce", algorithm = "ring", size = "8640kB" }]
"#;

/// Compares a worker with the reference at some `cuts`, and returns the share of the events that groups kept.
pub fn share_in_groups(study: &Study, cuts: &[Time], options: Options) -> f64 {
    let network = study.clone().build().unwrap_or_else(|invalid| panic!("{invalid:?} in\n{study}"));
    let EitherModel::Ethernet(model) = network.model() else { unreachable!() };
    let (layout, options) = (network.layout(), Options { cut_at: cuts.to_vec(), ..options });
    let plan = Partition::new(&layout, &ClusterShape::even(1, 1)).plan(0, options.tuning.block_weight);
    let pool = Pool::new(&layout, &plan, Grid::new(1), &options, Time::ZERO);
    let (mut worker, mut reference) = (Worker::new(model, &pool, 0, None), Sequential::new(model));
    let figures = |ledger: Ledger<_>| format!("{:?}", ledger.conclude(model).unwrap().0);
    let mut last = None;
    for &time in cuts {
        let outcome = loop {
            if let Step::Outcome(outcome) =
                worker.step(&mut NoPeers, false).unwrap_or_else(|it| panic!("{it} in\n{study}"))
            {
                break outcome;
            }
        };
        reference.run(time, u64::MAX).unwrap();
        let Outcome::Cut(checkpoint) = outcome else {
            let Outcome::Ended(ledger) = outcome else { panic!("it has halted, in\n{study}") };
            assert_eq!(ledger.totals, reference.finish().totals, "at the end, in\n{study}");
            return worker.activity().in_groups as f64 / ledger.totals.events() as f64;
        };
        let resumed = Sequential::resume(model, &checkpoint).unwrap();
        let differing =
            resumed.fingerprints().into_iter().zip(reference.fingerprints()).position(|(a, b)| a != b);
        assert_eq!(differing.map(|lp| model.name(LpId(lp as u32))), None, "at {time}, in\n{study}");
        assert_eq!(resumed.totals(), reference.totals(), "at {time}, in\n{study}");
        last = Some((resumed, time));
    }
    let ((resumed, time), events) = (last.unwrap(), reference.totals().events());
    assert_eq!(figures(resumed.finish_early(time)), figures(reference.finish_early(time)), "in\n{study}");
    worker.activity().in_groups as f64 / events as f64
}

fn cuts(count: u64, step: u64) -> Vec<Time> {
    Vec::from_iter((1..=count).map(|nth| Time(nth * step)))
}

#[test]
fn groups_keep_most_frames_of_a_ring_and_few_of_other_traffic() {
    let share =
        |keys| share_in_groups(&Study::whole(RINGS).with(keys), &cuts(3, 77_654_321), Options::default());
    assert!(share("") > 0.7, "{}", share(""));
    assert!(share("traffic = [{ kind = 'uniform', size = '3kB', messages = 500, load = 0.5 }]") < 0.02);
}

#[test]
fn the_check_mode_finds_nothing_wrong_with_groups() {
    Study::whole(RINGS).with("topology.children = [12, 2]\ntraffic = [{ kind = 'allreduce', algorithm = 'ring', size = '600kB' }]").check();
}

/// Some keys of a scenario in which long messages stay on their leaves, with whatever may disturb them.
pub fn draw_keys(random: &mut Random) -> Vec<String> {
    let mut pick = |choices: &[&str]| choices[random.below(choices.len() as u64) as usize].to_owned();
    let size = pick(&["2160kB", "8640kB", "5000001B", "40MB"]);
    let ring = format!("{{ kind = 'allreduce', algorithm = 'ring', size = '{size}', iterations = 2 }}");
    let long = pick(&[
        &ring,
        &ring,
        &ring,
        "{ kind = 'shift', by = 1, size = '300kB', messages = 8, load = 0.97 }",
        "{ kind = 'shift', by = 5, size = '1500001B', messages = 2, arrivals = 'together' }",
        "{ kind = 'allreduce', algorithm = 'halving-doubling', size = '2MB', endpoints.count = 32 }",
        "{ kind = 'uniform', size = '200kB', messages = 8, load = 0.6, endpoints.count = 12 }",
    ]);
    let other = pick(&[
        "",
        "",
        "{ kind = 'uniform', size = '3kB', messages = 20, load = 0.01 }",
        "{ kind = 'uniform', size = '30kB', messages = 3, load = 0.02, class = 1 }",
        "{ kind = 'incast', to = [3], size = '60kB', messages = 1, arrivals = 'together', start = '30us', endpoints.count = 14 }",
    ]);
    vec![
        format!("seed = {}\ntraffic = [{long}, {other}]", pick(&["1", "2", "3", "4", "5"])),
        pick(&[
            "",
            "",
            "router.queue = '24kB'",
            "router.trimming = false",
            "router.forwarding = 'cut-through'",
        ]),
        pick(&[
            "",
            "",
            "router.ecn = { min = '1kB', max = '30kB' }",
            "router.ecn = { min = '15kB', max = '30kB', on_arrival = true }",
        ]),
        pick(&["", "", "", "router.control_weight = 2", "transport.control_weight = 1"]),
        pick(&[
            "",
            "transport.ack_every = '1kB'",
            "transport.ack_every = '3kB'",
            "transport.ack_every = '30kB'",
        ]),
        pick(&["", "", "transport.load_balancing = 'oblivious'", "transport.load_balancing = 'ecmp'"]),
        pick(&[
            "",
            "",
            "",
            "transport.window = '22kB'",
            "transport.congestion_control = 'none'",
            "transport.connections = 2",
        ]),
        pick(&[
            "",
            "",
            "links.latency.endpoint = '0ns'",
            "links.latency.endpoint = '700ns'",
            "router.delay = '100ns'",
        ]),
        pick(&[
            "",
            "",
            "links.bandwidth = '400Gbps'",
            "links.bandwidth = { endpoint = '100Gbps', global = '250Gbps' }",
        ]),
        pick(&[
            "",
            "",
            "output.sample_every = '900ns'",
            "output = { sample_every = '1ms', measure = { from = '20us', to = '61us' } }",
        ]),
        pick(&[
            "",
            "",
            "hello = { every = '19us', dead_after = 2 }\nfaults = [{ kind = 'link-down', at = '30us', random = 2 }]",
            "links.loss = 0.0005",
            "host = { message_overhead = '100ns', reduce_rate = '9000Gbps' }",
        ]),
    ]
}

pub fn try_seed(seed: u64) -> f64 {
    let random = &mut Random::new(seed, 0);
    let study = draw_keys(random).iter().fold(Study::whole(RINGS), |study, keys| study.with(keys));
    let (splits_calls, block_weight) = (random.chance(0.4), [200, 8192][random.below(2) as usize]);
    let optimism = if random.chance(0.7) { Optimism::None } else { Optimism::Auto };
    let tuning = Tuning { splits_calls, block_weight, ..Tuning::default() };
    let cuts = cuts(5, 5_000_000 + random.below(25_000_000));
    share_in_groups(&study, &cuts, Options { optimism, tuning, ..Options::default() })
}

#[test]
fn groups_leave_the_states_of_the_reference_whatever_disturbs_them() {
    let shares = Vec::from_iter((0..60).map(try_seed));
    assert!(shares.iter().filter(|&&share| share > 0.2).count() >= 8, "{shares:?}");
}
