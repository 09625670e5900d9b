//! One epoch of a simulated cluster, whose processes and links take turns in a random order.

use std::collections::BTreeMap;

use warpsim_engine::Owners;
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{HostPlan, Partition};
use warpsim_engine::worker::{Activity, Checkpoint, Outcome, Pool};
use warpsim_engine::{Diagnostic, Ledger};
use warpsim_model::kernel::Rows;
use warpsim_model::{LpId, Model, Random, Time};

use crate::coverage::Coverage;
use crate::dice::Dice;
use crate::host::Host;
use crate::progress::Progress;
use crate::setup::{Setup, Timing};
use crate::tangle::Tangle;

/// How the model is divided in an epoch, and the pool that each host's workers share.
pub struct Deployment {
    partition: Partition,
    hosts: Vec<(HostPlan, Pool<Tangle>)>,
}

impl Deployment {
    pub fn new(model: &Tangle, setup: &Setup, start: Time) -> Self {
        let layout = model.layout();
        let partition = match &setup.profile {
            Some(profile) if setup.is_dealt => {
                let (hosts, mut random) = (setup.shape.hosts(), Random::new(profile.total(), 0));
                let ends = layout.iter().scan(0, |end, segment| {
                    *end += segment.lps;
                    Some((*end, random.index(hosts)))
                });
                Partition::given(&layout, &setup.shape, &Owners::new(hosts, ends), Some(profile))
            }
            Some(profile) => Partition::by_load(&layout, &setup.shape, profile),
            None => Partition::new(&layout, &setup.shape),
        };
        let host = |rank| {
            let plan = partition.plan(rank, setup.options.tuning.block_weight);
            let pool = Pool::new(&layout, &plan, setup.grid, &setup.options_of(rank), start);
            (plan, pool)
        };
        Self { hosts: (0..setup.shape.hosts()).map(host).collect(), partition }
    }
}

pub struct Cluster<'m> {
    partition: &'m Partition,
    hosts: Vec<Host<'m>>,
    grid: Grid,
    peers: Vec<Vec<usize>>,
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
    Worker { host: usize, worker: usize },
    Uplink { host: usize },
}

/// What all the workers have come to.
pub enum Milestone {
    Cut(Checkpoint),
    Ended(Ledger<()>),
    /// With every diagnostic that was given.
    Halted(Vec<Diagnostic>),
    /// By this time.
    FastPathFailed(Time),
}

impl<'m> Cluster<'m> {
    /// For a run that should be over at `end`.
    pub fn new(
        model: &'m Tangle,
        deployment: &'m Deployment,
        setup: &Setup,
        from: Option<&Checkpoint>,
        end: Time,
    ) -> Self {
        let (mut hosts, mut actors) = (Vec::new(), Vec::new());
        for (host, (plan, pool)) in deployment.hosts.iter().enumerate() {
            hosts.push(Host::new(model, plan, pool, setup, from));
            actors.extend((0..plan.workers()).map(|worker| Actor::Worker { host, worker }));
            actors.extend(plan.has_peers().then_some(Actor::Uplink { host }));
        }
        Self {
            partition: &deployment.partition,
            grid: setup.grid,
            peers: (0..hosts.len()).map(|host| setup.grid.peers(host)).collect(),
            hosts,
            actors: actors.into_iter().map(|actor| (actor, 0)).collect(),
            turn: 0,
            progress: Progress::new(end),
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
        let stalls = random.chance(self.timing.stalls);
        if stalls {
            *stalled_until = self.turn + actors * random.size(self.timing.longest_stall);
        }
        let actor = *actor;
        let milestone = (0..=random.index(self.timing.longest_turn)).find_map(|_| self.step(actor, random));
        if let (Actor::Worker { host, worker }, true) = (actor, stalls) {
            self.hosts[host].note_stall(worker);
        }
        milestone
    }

    fn step(&mut self, actor: Actor, random: &mut Random) -> Option<Milestone> {
        match actor {
            Actor::Worker { host, worker } => {
                let outcome = self.hosts[host].step_worker(worker, &mut self.progress, random);
                while random.chance(self.timing.promptness) && self.carry_piece(host, random) {}
                let outcome = match outcome? {
                    Ok(outcome) => outcome,
                    Err(failure) => return Some(Milestone::FastPathFailed(failure.0)),
                };
                self.rows.extend(&self.hosts[host].take_rows(worker));
                self.collect(outcome)
            }
            Actor::Uplink { host } => {
                self.carry_piece(host, random);
                None
            }
        }
    }

    /// Takes a piece of a frame that a host has sent to its receiver. Returns false if there is none.
    fn carry_piece(&mut self, from: usize, random: &mut Random) -> bool {
        let Some((channel, piece)) = self.hosts[from].port.take_sent(random) else { return false };
        let (to, place) = self.grid.peer_of(channel);
        assert!(self.peers[from].contains(&to), "host {from} has no link to host {to}");
        self.hosts[to].port.deliver(self.grid.channel(from, place), piece);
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

    pub fn note_situations(&self, coverage: &mut Coverage) {
        self.hosts.iter().for_each(|host| host.note_situations(coverage));
    }

    /// Whether an event between two LPs must pass through a third host.
    pub fn relays(&self, from: LpId, to: LpId) -> bool {
        let host_of =
            |lp: LpId| self.partition.owners().iter().find(|(lps, _)| lps.contains(&lp.0)).unwrap().1;
        host_of(from) != host_of(to) && !self.peers[host_of(from)].contains(&host_of(to))
    }
}

/// Takes the parts, once there is one from each worker.
fn all_of<T>(parts: &mut Vec<T>, workers: usize) -> Option<impl Iterator<Item = T>> {
    (parts.len() == workers).then(|| parts.drain(..))
}
