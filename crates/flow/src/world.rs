//! All of a run's state but its patterns', and the flows that are under way.

use warpsim_model::{Bandwidth, Random, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_workload::traffic::Tally;
use warpsim_network::fluid::View;

use crate::event::Cargo;
use crate::gatherings::Gatherings;
use crate::lines::{Line, Lines};
use crate::losses::Losses;
use crate::medium::Medium;
use crate::messages::Messages;
use crate::solver::{Ended, Solver};

pub struct Endpoint {
    pub id: EndpointId,
    pub bandwidth: Bandwidth,
    pub random: Random,
    /// When its host will have done its work on the last message.
    pub working_until: Time,
    /// How many messages it has given its NIC. Patterns take each for one packet.
    pub sent: u32,
}

/// What is known of a traffic entry.
#[derive(Default)]
pub struct Progress {
    pub tally: Tally,
    pub last_delivery: Time,
}

pub struct World<'a> {
    pub medium: Medium<'a>,
    pub solver: Solver<Cargo>,
    lines: Lines,
    losses: Losses,
    pub messages: Messages,
    pub gatherings: Gatherings,
    /// By position.
    pub endpoints: Vec<Endpoint>,
    pub entries: Vec<Progress>,
}

impl<'a> World<'a> {
    pub fn new(view: View<'a>) -> Self {
        let (medium, numbering) = (Medium::new(view), &view.placement.numbering);
        let endpoint = |id| Endpoint {
            id,
            bandwidth: view.placement.bandwidth_of(id, view.topology, view.links),
            random: view.random(id),
            working_until: Time::ZERO,
            sent: 0,
        };
        Self {
            solver: Solver::new(&medium.fabric.resources.capacities()),
            lines: Lines::default(),
            losses: Losses::new(view, &medium.fabric.resources),
            messages: Messages::default(),
            gatherings: Gatherings::new(&medium.fabric),
            endpoints: (0..numbering.count()).map(|position| endpoint(numbering.nth(position))).collect(),
            entries: view.traffic.iter().map(|_| Progress::default()).collect(),
            medium,
        }
    }

    /// Starts a flow once its line is free.
    pub fn line_up(&mut self, line: Option<Line>, cargo: Cargo) {
        if line.is_none_or(|line| self.lines.enter(line, cargo)) {
            self.start_flow(cargo, 1.0);
        }
    }

    /// Starts one that has this `share` of its bytes still to go.
    fn start_flow(&mut self, cargo: Cargo, share: f64) {
        let medium = &mut self.medium;
        let demand = match cargo {
            Cargo::Message(id) => self.messages.demand(id, medium),
            Cargo::Gathering(id) => self.gatherings.demand(id, medium),
        };
        self.solver.start(demand.clone(), share, cargo, medium.now);
        medium.doubts.note_flow(&demand, &self.solver, &medium.fabric.resources);
    }

    pub fn end_flow(&mut self, Ended { cargo, demand, born }: Ended<Cargo>) {
        let end = self.losses.end_of(&demand, born..self.medium.now);
        let line = match cargo {
            Cargo::Message(id) => self.messages.on_sent(id, end, &mut self.medium),
            Cargo::Gathering(id) => self.gatherings.on_sent(id, end, &mut self.medium),
        };
        if let Some(next) = line.and_then(|line| self.lines.leave(line)) {
            self.start_flow(next, 1.0);
        }
    }

    /// When links fail or come back, and when routers find that out.
    pub fn changes(&self) -> Vec<Time> {
        let edges =
            self.medium.view.outages().flat_map(|(.., times)| times).flat_map(|it| [it.start, it.end]);
        let next = |&time: &Time| (time < Time::MAX).then(|| self.medium.view.detours.next_change(time));
        let mut times = Vec::from_iter(edges.chain(std::iter::successors(Some(Time::ZERO), next)));
        times.retain(|&time| time < Time::MAX);
        times.sort_unstable();
        times.dedup();
        times
    }

    /// Flows go on at once, with what is left of the links and by the paths that routers now choose.
    pub fn on_change_of_links(&mut self) {
        let Medium { view, now, ref mut fabric, .. } = self.medium;
        for (resource, capacity) in fabric.resources.capacities_at(now, view) {
            self.solver.set_capacity(resource, capacity, now);
        }
        if fabric.has_paths() && view.detours.last_change(now) == now {
            fabric.forget_paths();
            self.gatherings.forget_plans();
            for (cargo, share) in self.solver.take_all(now) {
                self.start_flow(cargo, share);
            }
        }
    }
}
