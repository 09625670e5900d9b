//! One epoch of a simulated cluster, whose processes and links take turns in a random order.

use std::collections::BTreeMap;

use warpsim_engine::partition::Partition;
use warpsim_engine::worker::{Activity, Checkpoint, Outcome};
use warpsim_engine::{Diagnostic, Ledger};
use warpsim_model::{LpId, Model, Random, Rows, Time};

use crate::dice::Dice;
use crate::host::Host;
use crate::progress::Progress;
use crate::setup::{Setup, Timing};
use crate::switchboard::Lanes;
use crate::tangle::Tangle;

pub struct Cluster<'m> {
    partition: Partition,
    hosts: Vec<Host<'m>>,
    peers: Vec<Vec<usize>>,
    /// The frames that each host has sent and that are yet to arrive, by receiver.
    uplinks: Vec<Lanes<Vec<u8>>>,
    /// Each actor, and the turn until which it is stalled.
    actors: Vec<(Actor, usize)>,
    turn: usize,
    progress: Progress,
    timing: Timing,
    workers: usize,
    /// The workers' parts of what they have not all come to yet.
    cuts: BTreeMap<Time, Vec<Checkpoint>>,
    ledgers: Vec<Ledger<()>>,
    diagnostics: Vec<Option<Diagnostic>>,
    /// The rows that the workers have committed, as of their last cuts.
    pub rows: Rows,
}

#[derive(Clone, Copy)]
enum Actor {
    Worker { host: usize, port: usize },
    Courier { host: usize, port: usize },
    Gateway { host: usize },
    Uplink { host: usize },
}

/// What all the workers have come to.
pub enum Milestone {
    Cut(Checkpoint),
    Ended(Ledger<()>),
    /// With every diagnostic that was given.
    Halted(Vec<Diagnostic>),
}

impl<'m> Cluster<'m> {
    /// For a run that should be over at `end`.
    pub fn new(model: &'m Tangle, setup: &Setup, from: Option<&Checkpoint>, end: Time) -> Self {
        let partition = match &setup.profile {
            Some(profile) => Partition::by_load(&model.layout(), &setup.shape, profile),
            None => Partition::new(&model.layout(), &setup.shape),
        };
        let (mut hosts, mut actors) = (Vec::new(), Vec::new());
        for (host, &workers) in setup.shape.workers.iter().enumerate() {
            hosts.push(Host::new(
                model,
                &partition.plan(host, setup.options.tuning.block_weight),
                setup,
                from,
            ));
            actors.extend((0..workers).map(|port| Actor::Worker { host, port }));
            actors.extend((0..hosts[host].ports()).map(|port| Actor::Courier { host, port }));
            if setup.shape.hosts() > 1 {
                actors.extend([Actor::Gateway { host }, Actor::Uplink { host }]);
            }
        }
        Self {
            partition,
            peers: (0..hosts.len()).map(|host| setup.grid.peers(host)).collect(),
            uplinks: hosts.iter().map(|_| Lanes::default()).collect(),
            hosts,
            actors: actors.into_iter().map(|actor| (actor, 0)).collect(),
            turn: 0,
            progress: Progress::new(end, setup.shape.hosts()),
            timing: setup.timing,
            workers: setup.shape.workers.iter().sum(),
            cuts: BTreeMap::new(),
            ledgers: Vec::new(),
            diagnostics: Vec::new(),
            rows: Rows::default(),
        }
    }

    /// Runs to the next milestone.
    pub fn run(&mut self, random: &mut Random) -> Milestone {
        loop {
            if let Some(milestone) = self.take_turn(random) {
                self.progress.note_milestone();
                return milestone;
            }
            self.progress.note_turn(self.actors.len());
        }
    }

    fn take_turn(&mut self, random: &mut Random) -> Option<Milestone> {
        self.turn += 1;
        let actors = self.actors.len();
        let (actor, stalled_until) = &mut self.actors[random.index(actors)];
        if self.turn < *stalled_until {
            return None;
        }
        if random.chance(self.timing.stalls) {
            *stalled_until = self.turn + actors * random.size(self.timing.longest_stall);
        }
        let actor = *actor;
        (0..=random.index(self.timing.longest_turn)).find_map(|_| self.step(actor, random))
    }

    fn step(&mut self, actor: Actor, random: &mut Random) -> Option<Milestone> {
        match actor {
            Actor::Worker { host, port } => {
                let outcome = self.hosts[host].step_worker(port, &mut self.progress, random)?;
                self.rows.extend(&self.hosts[host].take_rows(port));
                return self.collect(outcome);
            }
            Actor::Courier { host, port } => self.hosts[host].step_courier(port, random),
            Actor::Gateway { host } => {
                for (peer, frame) in self.hosts[host].step_gateway(random) {
                    assert!(self.peers[host].contains(&peer), "host {host} has no link to host {peer}");
                    self.uplinks[host].push(peer, frame);
                }
                while random.chance(self.timing.promptness) && self.carry_frame(host, random) {}
            }
            Actor::Uplink { host } => _ = self.carry_frame(host, random),
        }
        None
    }

    fn carry_frame(&mut self, from: usize, random: &mut Random) -> bool {
        let Some((to, frame)) = self.uplinks[from].pop(random) else { return false };
        self.hosts[to].frames.push(from, frame);
        true
    }

    fn collect(&mut self, outcome: Outcome<()>) -> Option<Milestone> {
        match outcome {
            Outcome::Cut(part) => {
                let time = part.time;
                let parts = self.cuts.entry(time).or_default();
                parts.push(part);
                let shards = all_of(parts, self.workers)?.flat_map(|part| part.shards).collect();
                Some(Milestone::Cut(Checkpoint { time, shards }))
            }
            Outcome::Ended(part) => {
                self.ledgers.push(part);
                let mut ledger = Ledger::default();
                all_of(&mut self.ledgers, self.workers)?.for_each(|part| ledger.merge(part));
                Some(Milestone::Ended(ledger))
            }
            Outcome::Halted(diagnostic) => {
                self.diagnostics.push(diagnostic);
                Some(Milestone::Halted(all_of(&mut self.diagnostics, self.workers)?.flatten().collect()))
            }
        }
    }

    pub fn activity(&self) -> Activity {
        let mut total = Activity::default();
        self.hosts.iter().flat_map(Host::activities).for_each(|activity| total.merge(activity));
        total
    }

    /// Whether an event between two LPs must pass through a third host.
    pub fn relays(&self, from: LpId, to: LpId) -> bool {
        let host_of = |lp: LpId| (0..).find(|&host| self.partition.host_lps(host).contains(&lp.0)).unwrap();
        host_of(from) != host_of(to) && !self.peers[host_of(from)].contains(&host_of(to))
    }
}

/// Takes the parts, once there is one from each worker.
fn all_of<T>(parts: &mut Vec<T>, workers: usize) -> Option<impl Iterator<Item = T>> {
    (parts.len() == workers).then(|| parts.drain(..))
}
