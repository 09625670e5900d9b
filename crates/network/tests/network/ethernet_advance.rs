//! The parallel engine advances an Ethernet fabric's devices in turn, and a switch may take its frames output by output.
//! Every device must be left just as the reference leaves it.

use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::sequential::Sequential;
use warpsim_engine::worker::{NoPeers, Optimism, Options, Outcome, Pool, Step, Tuning, Worker};
use warpsim_model::{LpId, Model, Time};
use warpsim_network::EitherModel;

use crate::study::Study;

const BUSY: &str = r#"
    topology = { kind = "clos", children = [16, 4], parents = [1, 12] }
    links = { bandwidth = "100Gbps", latency = { endpoint = "50ns", global = "210ns" } }
    router = { kind = "ethernet", delay = "450ns", queue = "20kB", trimming = true }
    routing.kind = "ecmp"
    transport = { kind = "uet", mtu = "1200B", header = "50B" }
    output.sample_every = "7us"
    traffic = [{ kind = "uniform", size = "120kB", messages = 20, load = 0.9 }]
"#;

fn assert_states_are_the_references(study: &Study, splits_calls: bool) {
    let network = study.clone().build().unwrap();
    let EitherModel::Ethernet(model) = network.model() else { unreachable!() };
    let (layout, cuts) = (network.layout(), Vec::from_iter((1..=12).map(|nth| Time(nth * 8_765_000))));
    let plan = Partition::new(&layout, &ClusterShape::even(1, 1)).plan(0, 500);
    let tuning = Tuning { splits_calls, ..Tuning::default() };
    let options = Options { tuning, optimism: Optimism::None, cut_at: cuts.clone(), ..Options::default() };
    let pool = Pool::new(&layout, &plan, Grid::new(1), &options, Time::ZERO);
    let (mut worker, mut reference) = (Worker::new(model, &pool, 0, None), Sequential::new(model));
    for time in cuts {
        let checkpoint = loop {
            match worker.step(&mut NoPeers, false).unwrap() {
                Step::Outcome(Outcome::Cut(checkpoint)) => break checkpoint,
                Step::Outcome(_) => panic!("it is over before {time}, in\n{study}"),
                _ => {}
            }
        };
        reference.run(time, u64::MAX).unwrap();
        let resumed = Sequential::resume(model, &checkpoint).unwrap();
        assert_eq!(resumed.totals(), reference.totals(), "at {time}, in\n{study}");
        let differing =
            resumed.fingerprints().into_iter().zip(reference.fingerprints()).position(|(a, b)| a != b);
        assert_eq!(differing.map(|lp| model.name(LpId(lp as u32))), None, "at {time}, in\n{study}");
    }
}

#[test]
fn busy_switches_and_their_endpoints_have_the_states_of_the_reference_at_every_cut() {
    for keys in [
        "",
        "router.trimming = false",
        "router.control_weight = 1",
        "router.forwarding = 'cut-through'",
        "routing.kind = 'spray'",
        "links.latency.endpoint = '0ns'",
        // A packet outlasts a call, at all switches or at some.
        "links.bandwidth = '12Gbps'",
        "links.bandwidth = { endpoint = '100Gbps', global = '12Gbps' }",
        "links.bandwidth = '12Gbps'\nhello = { every = '9us', dead_after = 2 }\nfaults = [{ kind = 'link-down', at = '30us', random = 2 }]",
        "servers = { endpoints = 4, rails = true }",
        "links.bandwidth = { endpoint = '100Gbps', global = '250Gbps' }",
        "hello = { every = '9us', dead_after = 2 }\nfaults = [{ kind = 'link-down', at = '30us', random = 2 }]",
        "traffic = [{ kind = 'shift', by = 16, size = '2400kB', messages = 1, arrivals = 'together' }]",
        "traffic = [{ kind = 'allreduce', algorithm = 'ring', size = '38MB' }]",
        "traffic = [{ kind = 'allreduce', algorithm = 'ring', size = '9MB' }]\ntransport = { ack_every = '3kB', load_balancing = 'oblivious' }",
        "traffic = [{ kind = 'shift', by = 1, endpoints.count = 3, size = '60kB', messages = 30, load = 0.9 }]\ntransport.window = '25kB'",
        "traffic = [{ kind = 'uniform', size = '200001B', messages = 20, load = 0.9 }]",
        "traffic = [{ kind = 'uniform', size = '12kB', messages = 50, load = 0.2 }]",
        "traffic = [{ kind = 'alltoall', size = '900B', iterations = 20 }]",
        "traffic = [{ kind = 'alltoall', size = '5kB', iterations = 4 }]",
        "topology.planes = 2\ntraffic = [{ kind = 'uniform', size = '120kB', messages = 40, load = 0.9 }]",
        "faults = [{ kind = 'link-down', at = '30us', random = 3 }]\n\
         traffic = [{ kind = 'shift', by = 1, size = '2400kB', messages = 1, arrivals = 'together' }]",
        "transport = { kind = 'roce', retransmit_after = '12us' }\nrouter.trimming = false",
    ] {
        assert_states_are_the_references(&Study::whole(BUSY).with(keys), false);
    }
}

#[test]
fn so_they_have_in_three_tiers_with_classes_loss_or_pauses_however_calls_are_split() {
    let classes = "traffic = [{ kind = 'uniform', size = '120kB', messages = 10, load = 0.45 }, \
                   { kind = 'uniform', size = '5kB', messages = 250, load = 0.45, class = 1 }]";
    let tiers = "topology = { children = [4, 3, 2], parents = [1, 3, 2] }\nrouter.queue = '60kB'\nlinks.latency.local = '90ns'";
    for (nth, keys) in [
        format!("{tiers}\n{classes}"),
        format!("{tiers}\nrouter.class_weights = [2, 1]\n{classes}"),
        format!("{tiers}\nrouter.ecn = {{ min = '2kB', max = '30kB', on_arrival = true }}"),
        format!("{tiers}\nlinks.loss = 0.002"),
        format!("{tiers}\noutput = {{ sample_every = '300ns', measure = {{ from = '20us', to = '61us' }} }}"),
        format!("{tiers}\nhello = {{ every = '9us', dead_after = 2 }}\nfaults = [{{ kind = 'link-down', at = '9us', random = 4 }}]"),
        format!("{tiers}\nrouter.class_weights = [2, 1]"),
    ]
    .iter()
    .enumerate()
    {
        assert_states_are_the_references(&Study::whole(BUSY).with(keys), nth % 2 == 1);
    }
    let pauses = BUSY.replace("queue = \"20kB\", trimming = true", "pfc = true, shared_buffer = \"2MB\"");
    assert_states_are_the_references(&Study::whole(&pauses).with(classes), true);
}

#[test]
fn a_run_ends_at_the_same_time_though_its_last_timeout_is_dropped() {
    let study = Study::whole(
        "seed = 510039
         topology = { kind = 'fat-tree', radix = 4, tiers = 3 }
         links = { bandwidth = '400Gbps', latency = { endpoint = '900ns', local = '700ns', global = '2us' } }
         router = { kind = 'ethernet', delay = '100ns', trimming = true }
         host.flops = 1e14
         transport = { kind = 'uet', mtu = '256B', window = '32KiB', retransmit_after = '23us' }
         traffic = [{ kind = 'allreduce', algorithm = 'direct', size = '208KB', endpoints.count = 2 }]",
    );
    let network = study.clone().build().unwrap();
    let EitherModel::Ethernet(model) = network.model() else { unreachable!() };
    let (layout, options) = (network.layout(), Options::default());
    let plan = Partition::new(&layout, &ClusterShape::even(1, 1)).plan(0, options.tuning.block_weight);
    let pool = Pool::new(&layout, &plan, Grid::new(1), &options, Time::ZERO);
    let mut worker = Worker::new(model, &pool, 0, None);
    let ledger = loop {
        if let Step::Outcome(Outcome::Ended(ledger)) = worker.step(&mut NoPeers, false).unwrap() {
            break ledger;
        }
    };
    assert_eq!(ledger.totals, study.run().totals);
}
