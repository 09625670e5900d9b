//! A small network under load, whose batches and shards are the seeds of several fuzzers.

use std::sync::LazyLock;

use warpsim_engine::gvt::{Gateway, Report, Round};
use warpsim_engine::partition::{HostPlan, Partition, Shape};
use warpsim_engine::worker::{Checkpoint, Optimism, Options, Outcome, Tuning, Worker};
use warpsim_model::{FromScenario, Inputs, Invalid, Model, Time};
use warpsim_network::Network;

const SCENARIO: &str = r#"
    topology = { kind = "torus", dimensions = [4], endpoints_per_router = 1 }
    links = { bandwidth = "100Gbps", latency = { endpoint = "10ns", local = "50ns" } }
    router = { delay = "30ns", buffer = "8KiB" }
    transport = { mtu = "1KiB", header = "50B", window = "4KiB", retransmit_after = "10us" }
    hello = { every = "1us", dead_after = 2 }
    traffic = [{ kind = "uniform", messages = 4, size = "2KiB", load = 0.9 }]
"#;

pub static MODEL: LazyLock<Network> = LazyLock::new(|| build(SCENARIO, "").unwrap());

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

/// The first host's plan.
pub fn plan(hosts: usize, workers: usize) -> HostPlan {
    plan_of(0, hosts, workers)
}

pub fn plan_of(rank: usize, hosts: usize, workers: usize) -> HostPlan {
    Partition::new(&MODEL.layout(), &Shape::even(hosts, workers)).plan(rank, 1)
}

/// Holds rounds in a host whose workers have nothing to say, until its gateway must wait for other hosts.
pub fn close_rounds(gateway: &mut Gateway) {
    while let Some(part) = gateway.poll_output(|_, _| {}) {
        gateway.handle_round(&Round::close([Report::EMPTY].into_iter(), Some(part)));
    }
}

/// A worker with these runs far ahead, a few events at a time.
pub fn options() -> Options {
    let tuning = Tuning { speculative_stretch: 16, ..Tuning::default() };
    Options { optimism: Optimism::Unbounded, tuning, ..Options::default() }
}

/// What a run on two workers leaves behind.
#[derive(Default)]
pub struct Recording {
    /// Those that the first worker received.
    pub batches: Vec<Vec<u8>>,
    /// Each worker's part of each cut.
    pub cuts: Vec<Checkpoint>,
}

pub fn recording() -> Recording {
    let options = Options { cut_at: [1, 400, 900].map(Time::from_ns).into(), ..options() };
    let mut workers = [0, 1].map(|me| Worker::start(&*MODEL, &plan(1, 2), me, options.clone()));
    let mut recording = Recording::default();
    loop {
        let mut mail = Vec::new();
        let reports =
            workers.iter_mut().map(|worker| report(worker, |to, batch| mail.push((to, batch.to_vec()))));
        let round = Round::close(reports, None);
        for (to, batch) in mail {
            workers[to].handle_batch(&batch).unwrap();
            recording.batches.extend((to == 0).then_some(batch));
        }
        for outcome in workers.iter_mut().filter_map(|worker| worker.handle_round(&round)) {
            let Outcome::Cut(cut) = outcome else { return recording };
            recording.cuts.push(cut);
        }
    }
}

/// Lets a worker work until it reports.
pub fn report(worker: &mut Worker<Network>, mut send: impl FnMut(usize, &[u8])) -> Report {
    loop {
        worker.advance();
        if let Some(report) = worker.poll_output(&mut send) {
            return report;
        }
    }
}
