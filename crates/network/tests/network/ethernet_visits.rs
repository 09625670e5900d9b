//! The parallel engine visits an Ethernet fabric's devices in turn, and a busy switch takes its frames output by output.
//! Every device must be left just as the reference leaves it.

use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::sequential::Sequential;
use warpsim_engine::worker::{NoPeers, Optimism, Options, Outcome, Pool, Step, Worker};
use warpsim_model::Time;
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

fn assert_states_are_the_references(keys: &str) {
    let network = Study::whole(BUSY).with(keys).build().unwrap();
    let EitherModel::Ethernet(model) = network.model() else { unreachable!() };
    let (layout, cuts) = (network.layout(), Vec::from_iter((1..=12).map(|nth| Time(nth * 8_765_000))));
    let plan = Partition::new(&layout, &ClusterShape::even(1, 1)).plan(0, 500);
    let options = Options { optimism: Optimism::None, cut_at: cuts.clone(), ..Options::default() };
    let pool = Pool::new(&layout, &plan, Grid::new(1), &options, Time::ZERO);
    let (mut worker, mut reference) = (Worker::new(model, &pool, 0, None), Sequential::new(model));
    for time in cuts {
        let checkpoint = loop {
            match worker.step(&mut NoPeers, false).unwrap() {
                Step::Outcome(Outcome::Cut(checkpoint)) => break checkpoint,
                Step::Outcome(_) => panic!("it is over before {time}, with {keys}"),
                _ => {}
            }
        };
        reference.run(time, u64::MAX).unwrap();
        let resumed = Sequential::resume(model, &checkpoint).unwrap();
        assert_eq!(resumed.totals(), reference.totals(), "at {time}, with {keys}");
        assert!(resumed.fingerprints() == reference.fingerprints(), "at {time}, with {keys}");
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
        "links.bandwidth = { endpoint = '100Gbps', global = '250Gbps' }",
        "hello = { every = '9us', dead_after = 2 }\nfaults = [{ kind = 'link-down', at = '30us', random = 2 }]",
        "traffic = [{ kind = 'shift', by = 16, size = '2400kB', messages = 1, arrivals = 'together' }]",
        "traffic = [{ kind = 'uniform', size = '200001B', messages = 20, load = 0.9 }]",
        "traffic = [{ kind = 'uniform', size = '12kB', messages = 50, load = 0.2 }]",
        "topology.planes = 2\ntraffic = [{ kind = 'uniform', size = '120kB', messages = 40, load = 0.9 }]",
        "faults = [{ kind = 'link-down', at = '30us', random = 3 }]\n\
         traffic = [{ kind = 'shift', by = 1, size = '2400kB', messages = 1, arrivals = 'together' }]",
        "transport = { kind = 'roce', retransmit_after = '12us' }\nrouter.trimming = false",
    ] {
        assert_states_are_the_references(keys);
    }
}
