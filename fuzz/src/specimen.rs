//! A small network under load, whose frames, batches and shards are the seeds of several fuzzers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;

use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{
    BadInput, Checkpoint, Optimism, Options, Outcome, Pool, Step, Transport, Tuning, Worker,
};
use warpsim_engine::{Codec, Dictionary, Entry};
use warpsim_model::{FromScenario, Inputs, Invalid, LpId, Model, Time};
use warpsim_network::{CreditModel, EitherModel, Network};

const SCENARIO: &str = r#"
    topology = { kind = "torus", dimensions = [4], endpoints_per_router = 1 }
    links = { bandwidth = "100Gbps", latency = { endpoint = "10ns", local = "50ns" } }
    router = { delay = "30ns", buffer = "8KiB" }
    transport = { mtu = "1KiB", header = "50B", window = "4KiB", retransmit_after = "10us" }
    hello = { every = "1us", dead_after = 2 }
    traffic = [{ kind = "uniform", messages = 4, size = "2KiB", load = 0.9 }]
"#;

pub type Batch = Vec<Entry<<CreditModel as Model>::Event>>;

pub static MODEL: LazyLock<&CreditModel> = LazyLock::new(|| {
    let network = Box::leak(Box::new(build(SCENARIO, "").unwrap()));
    let EitherModel::Credits(model) = network.model() else { panic!("its routers have credits") };
    model
});

/// Any file that the scenario names has these `contents`.
pub fn build(scenario: &str, contents: &str) -> Result<Network, Invalid> {
    Network::build(toml::from_str(scenario).unwrap(), &mut AnyFile(contents))
}

struct AnyFile<'a>(&'a str);

impl Inputs for AnyFile<'_> {
    fn read(&mut self, _: &str) -> std::io::Result<String> {
        Ok(self.0.to_owned())
    }

    fn warn(&mut self, _: Invalid) {}
}

/// The pool of one host in an epoch that begins at `start`. Its workers run far ahead, a few events at a time.
pub fn pool(shape: &ClusterShape, rank: usize, start: Time) -> Pool<CreditModel> {
    let (layout, hosts) = (MODEL.layout(), shape.hosts());
    let options = Options {
        optimism: Optimism::Unbounded,
        cut_at: [1, 400, 900].map(Time::from_ns).into(),
        tuning: Tuning { speculation: 16, ..Tuning::default() },
        ..Options::default()
    };
    // Four hosts form a square, and so relay.
    let grid = Grid::with_dimensions(hosts, if hosts < 4 { 1 } else { 2 });
    Pool::new(&layout, &Partition::new(&layout, shape).plan(rank, 1), grid, &options, start)
}

/// One host's frames: those that it has yet to read, by sender, and those that it has sent, with their receivers.
#[derive(Default)]
pub struct Port {
    inboxes: BTreeMap<usize, VecDeque<Vec<u8>>>,
    sent: Vec<(usize, Vec<u8>)>,
}

impl Transport for Port {
    fn send(&mut self, peer: usize, frame: &[u8]) {
        self.sent.push((peer, frame.to_vec()));
    }

    fn receive(&mut self, peer: usize, frame: &mut Vec<u8>) -> bool {
        self.inboxes.entry(peer).or_default().pop_front().map(|next| frame.extend(next)).is_some()
    }

    fn has_input(&self, peer: usize) -> bool {
        self.inboxes.get(&peer).is_some_and(|frames| !frames.is_empty())
    }
}

impl Port {
    pub fn deliver(&mut self, peer: usize, frame: Vec<u8>) {
        self.inboxes.entry(peer).or_default().push_back(frame);
    }

    /// Lets a host's only worker close this many rounds, or fewer if it has to wait.
    pub fn run(&mut self, worker: &mut Worker<CreditModel>, mut rounds: usize) -> Result<(), BadInput> {
        while rounds > 0 {
            match worker.step(self, false)? {
                Step::Closed(_) => rounds -= 1,
                Step::AwaitsFrames | Step::Idle => break,
                _ => {}
            }
        }
        Ok(())
    }
}

/// What a run leaves behind.
#[derive(Default)]
pub struct Recording {
    /// Those that the first host received, each with its sender.
    pub frames: Vec<(usize, Vec<u8>)>,
    /// Each host's part of each cut.
    pub cuts: Vec<Checkpoint>,
}

impl Recording {
    /// The entries in each of those frames up to its first parcel, if all are from one sender.
    pub fn batches(&self) -> Vec<Batch> {
        let mut dictionary = Dictionary::default();
        let batch_of = |(_, frame): &(usize, Vec<u8>)| {
            let (&report_length, rest) = frame.split_last().unwrap();
            decode_batches(&rest[..rest.len() - usize::from(report_length)], &mut dictionary).0
        };
        self.frames.iter().map(batch_of).filter(|batch| !batch.is_empty()).collect()
    }
}

/// The batches in a fuzzer's input, without the entries that no worker could make.
pub fn parse_batches(input: &[u8]) -> Vec<Batch> {
    let mut batches: Vec<Batch> = postcard::from_bytes(input).unwrap_or_default();
    for batch in &mut batches {
        let mut keys = std::collections::BTreeSet::new();
        batch.retain(|entry| entry.address().to.0 < LpId::LIMIT && keys.insert(entry.address().key));
    }
    batches
}

/// Inputs for [`parse_batches`].
pub fn batch_seeds() -> Vec<Vec<u8>> {
    let batches = recording(2).batches();
    (1..=batches.len().min(8)).map(|count| postcard::to_stdvec(&batches[..count]).unwrap()).collect()
}

pub fn encode(batch: &Batch, dictionary: &mut Dictionary) -> Vec<u8> {
    let (mut codec, mut bytes) = (Codec::default(), Vec::new());
    batch.iter().for_each(|&entry| codec.push(entry, dictionary, &mut bytes));
    codec.finish(dictionary, &mut bytes);
    bytes
}

pub fn decode(bytes: &[u8], dictionary: &mut Dictionary) -> Batch {
    let (batch, is_all) = decode_batches(bytes, dictionary);
    assert!(is_all);
    batch
}

/// The entries of the batches at the front of `bytes`, and whether nothing follows those.
fn decode_batches(bytes: &[u8], dictionary: &mut Dictionary) -> (Batch, bool) {
    let mut batch = Batch::new();
    let keep = |entry| {
        batch.push(entry);
        Ok(())
    };
    let is_all = Codec::default().read(bytes, dictionary, keep).is_ok();
    (batch, is_all)
}

/// Records a run on this many hosts, with one worker each.
pub fn recording(hosts: usize) -> Recording {
    let pools =
        Vec::from_iter((0..hosts).map(|rank| pool(&ClusterShape::even(hosts, hosts), rank, Time::ZERO)));
    let mut workers = Vec::from_iter(pools.iter().map(|pool| Worker::new(*MODEL, pool, 0, None)));
    let (mut ports, mut recording) =
        (Vec::from_iter(pools.iter().map(|_| Port::default())), Recording::default());
    for host in (0..hosts).cycle() {
        match workers[host].step(&mut ports[host], false).unwrap() {
            Step::Outcome(Outcome::Cut(part)) => recording.cuts.push(part),
            Step::Outcome(_) => break,
            _ => {}
        }
        for (peer, frame) in std::mem::take(&mut ports[host].sent) {
            recording.frames.extend((peer == 0).then(|| (host, frame.clone())));
            ports[peer].deliver(host, frame);
        }
    }
    recording
}
