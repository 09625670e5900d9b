//! All of a run's state but its patterns'.

use warpsim_model::{Bandwidth, Random, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_workload::traffic::Tally;
use warpsim_network::fluid::View;

use crate::calendar::Calendar;
use crate::doubts::Doubts;
use crate::fabric::Fabric;
use crate::gatherings::Gatherings;
use crate::messages::Messages;
use crate::solver::Solver;

/// Endpoints are known by their positions, and messages and gatherings by their numbers.
#[derive(Clone, Copy)]
pub enum Event {
    Timer {
        at: u32,
        entry: EntryId,
        tag: u32,
    },
    /// Its host has done with a message.
    Ready(u32),
    /// All of a message has come to the end of a leg.
    Arrived(u32),
    Acknowledged {
        at: u32,
        sequence: u32,
    },
    /// A gathering's next stage begins, or it has ended if it has no more.
    Stage(u32),
}

/// Whose a flow is.
#[derive(Clone, Copy)]
pub enum Cargo {
    Message(u32),
    Gathering(u32),
}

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
    pub view: View<'a>,
    pub now: Time,
    pub calendar: Calendar<Event>,
    pub fabric: Fabric<'a>,
    pub solver: Solver<Cargo>,
    pub endpoints: Vec<Endpoint>,
    pub entries: Vec<Progress>,
    pub messages: Messages,
    pub gatherings: Gatherings,
    pub doubts: Doubts,
}

impl<'a> World<'a> {
    pub fn new(view: View<'a>) -> Self {
        let (fabric, numbering) = (Fabric::new(view), &view.placement.numbering);
        let endpoint = |id| Endpoint {
            id,
            bandwidth: view.placement.bandwidth_of(id, view.topology, view.links),
            random: view.random(id),
            working_until: Time::ZERO,
            sent: 0,
        };
        Self {
            view,
            now: Time::ZERO,
            calendar: Calendar::default(),
            solver: Solver::new(&fabric.resources.capacities()),
            endpoints: (0..numbering.count()).map(|position| endpoint(numbering.nth(position))).collect(),
            entries: view.traffic.iter().map(|_| Progress::default()).collect(),
            messages: Messages::default(),
            gatherings: Gatherings::new(&fabric),
            doubts: Doubts::new(view),
            fabric,
        }
    }

    #[inline]
    pub fn schedule(&mut self, delay: Time, event: Event) {
        self.calendar.push(self.now.saturating_add(delay), event);
    }

    /// Starts a flow that has this `share` of its bytes still to go.
    pub fn start_flow(&mut self, cargo: Cargo, share: f64) {
        let demand = match cargo {
            Cargo::Message(id) => self.demand_of_message(id),
            Cargo::Gathering(id) => self.demand_of_gathering(id),
        };
        self.solver.start(demand.clone(), share, cargo, self.now);
        self.doubts.note_flow(&demand, &self.solver, &self.fabric.resources);
    }

    pub fn end_flow(&mut self, cargo: Cargo) {
        match cargo {
            Cargo::Message(id) => self.on_message_sent(id),
            Cargo::Gathering(id) => self.on_stage_sent(id),
        }
    }

    /// When links fail or come back, and when routers find that out.
    pub fn changes(&self) -> Vec<Time> {
        let edges = self.view.outages().flat_map(|(.., times)| times).flat_map(|it| [it.start, it.end]);
        let next = |&time: &Time| (time < Time::MAX).then(|| self.view.detours.next_change(time));
        let mut times = Vec::from_iter(edges.chain(std::iter::successors(Some(Time::ZERO), next)));
        times.retain(|&time| time < Time::MAX);
        times.sort_unstable();
        times.dedup();
        times
    }

    /// Flows go on at once, with what is left of the links and by the paths that routers now choose.
    pub fn on_change_of_links(&mut self) {
        for (resource, capacity) in self.fabric.resources.capacities_at(self.now, self.view) {
            self.solver.set_capacity(resource, capacity, self.now);
        }
        if self.fabric.has_paths() && self.view.detours.last_change(self.now) == self.now {
            self.fabric.forget_paths();
            self.forget_plans();
            for (cargo, share) in self.solver.take_all(self.now) {
                self.start_flow(cargo, share);
            }
        }
    }
}
