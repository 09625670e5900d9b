//! The [outlines](Outline) of what a job hands over whole. They have the messages that its ranks would send one by one.

use warpsim_model::{Bandwidth, Bytes, Time};

use super::exchange;
use super::groups::Groups;
use super::library;
use super::library::gpu::{Gpu, Load};
use super::program::{Group, Planned, Program};
use super::slices::Slices;
use crate::host_costs::HostCosts;
use crate::ids::EndpointId;
use crate::layout::servers::Servers;
use crate::traffic::collectives::collective::{Algorithm, Collective};
use crate::traffic::collectives::outline::{Action, Gathering, Kind, Outline, Stage};
use crate::traffic::collectives::phase::Exchange;
use crate::traffic::collectives::rings::Seat;
use crate::traffic::collectives::seating::seat_of;
use crate::traffic::members::Members;

pub fn outline<'a, P: Program>(gathering: Gathering, job: Setting<'a, P>) -> Box<dyn Outline + 'a> {
    let teams = job.program.teams();
    match gathering.0 {
        Kind::Collective { collective, group, sizing, has_teams } => {
            let groups = teams.filter(|_| has_teams).map_or(vec![group], |teams| teams.groups_beside(group));
            let ranks = groups
                .iter()
                .flat_map(|&it| (0..collective.ranks).map(move |place| job.program.member(it, place)));
            let endpoints = ranks.map(|rank| job.members.at(rank)).collect();
            Box::new(Collectives { collective, groups, sizing, endpoints, job })
        }
        Kind::Convoy { leaders, size } => {
            let ranks = teams.into_iter().flat_map(|teams| leaders.into_iter().flat_map(|it| teams.team(it)));
            Box::new(Convoy { endpoints: ranks.map(|rank| job.members.at(rank)).collect(), size })
        }
    }
}

/// What an outline needs of its job.
pub struct Setting<'a, P> {
    pub program: &'a P,
    pub members: &'a Members,
    pub groups: &'a Groups,
    pub costs: &'a HostCosts,
    pub library: Option<&'a Gpu>,
    pub slices: Slices,
    pub servers: &'a Servers,
}

/// Its senders, and then their receivers.
struct Convoy {
    endpoints: Vec<EndpointId>,
    size: Bytes,
}

impl Outline for Convoy {
    fn endpoints(&self) -> &[EndpointId] {
        &self.endpoints
    }

    fn act(&self, place: u32, _: u32, _: Bandwidth, each: &mut dyn FnMut(Action)) {
        let senders = self.endpoints.len() as u32 / 2;
        if place < senders {
            each(Action {
                ring: 0,
                messages: &[(senders + place, self.size)],
                sending: Time::ZERO,
                work: Time::ZERO,
            });
        }
    }
}

/// The same collective in each of some groups.
struct Collectives<'a, P> {
    collective: Collective,
    groups: Vec<Group>,
    sizing: u8,
    endpoints: Vec<EndpointId>,
    job: Setting<'a, P>,
}

impl<P> Collectives<'_, P> {
    /// Each ring's share of the collective, and a rank's seat in it.
    fn shares(&self, group: Group, place: u32) -> Vec<(Collective, Option<Seat>)> {
        let Some(seats) = self.job.groups.seats(&self.collective, group, place) else {
            return vec![(self.collective, None)];
        };
        let rings = seats.len() as u32;
        (0..).zip(seats).map(|(ring, seat)| (self.collective.shared_among(rings, ring), seat)).collect()
    }
}

impl<P: Program> Outline for Collectives<'_, P> {
    fn endpoints(&self) -> &[EndpointId] {
        &self.endpoints
    }

    fn groups(&self) -> usize {
        self.groups.len()
    }

    fn rings(&self) -> u32 {
        self.groups.iter().map(|&group| self.shares(group, 0).len() as u32).max().unwrap_or(1)
    }

    fn lead_and_hop(&self) -> [Time; 2] {
        let Setting { costs, library, .. } = self.job;
        [
            library::lead(&self.collective, costs, library),
            library.map_or(Time::ZERO, |it| it.hop(&self.collective)),
        ]
    }

    fn stages(&self) -> Vec<Stage> {
        let (collective, mut stages, mut first) = (self.shares(self.groups[0], 0)[0].0, Vec::new(), 0);
        for (_, phase) in collective.phases() {
            let steps = first..first + phase.steps();
            first = steps.end;
            match phase.exchange {
                _ if steps.is_empty() => {}
                Exchange::Ring | Exchange::RingBackwards => stages.push(Stage { steps, is_ring: true }),
                Exchange::Pairwise | Exchange::DoubleTree | Exchange::RailTrees(_) => {
                    stages.push(Stage { steps, is_ring: false })
                }
                _ => stages.extend(steps.map(|step| Stage { steps: step..step + 1, is_ring: false })),
            }
        }
        // The lanes of a box take its axes in different orders, so their phases end at different steps.
        if collective.algorithm == Algorithm::Axes {
            vec![Stage { steps: 0..first, is_ring: false }]
        } else {
            stages
        }
    }

    fn act(&self, place: u32, step: u32, bandwidth: Bandwidth, each: &mut dyn FnMut(Action)) {
        let (Setting { program, members, groups, costs, library, slices, servers }, collective) =
            (&self.job, &self.collective);
        let (group, own) = (self.groups[(place / collective.ranks) as usize], place % collective.ranks);
        let server_at = |place: u32| servers.server_of(self.endpoints[place as usize]);
        let (rank, server, mut messages) = (program.member(group, own), server_at(place), Vec::new());
        let seating = groups.seating(collective, group);
        for (ring, (share, in_ring)) in (0..).zip(self.shares(group, own)) {
            let seat = in_ring.map_or_else(|| seat_of(seating, own), |seat| seat.position);
            let Some(step) = share.step(seat, step) else { continue };
            let exchange =
                exchange::Exchange { collective, step: &step, group, place: own, seating, in_ring };
            messages.clear();
            messages.extend(exchange.messages().map(|(peer, size)| {
                let planned = Planned { task: 0, places: [own, peer], size };
                (place - own + peer, program.size_by(self.sizing, rank, planned).max(Bytes(1)))
            }));
            let mut sending = library.map_or(Time::ZERO, |library| {
                let mut sent = Load::default();
                messages.iter().for_each(|&(peer, size)| sent.add(size, server_at(peer) == server));
                let is_near = |rank| servers.server_of(members.at(rank)) == server;
                exchange.least_time(library, sent, (*program, Some(self.sizing)), is_near)
            });
            if collective.is_sliced() {
                let spread = [collective.ranks, collective.spread.per_server];
                sending = sending.max(slices.pace(spread, step.size, bandwidth));
            }
            each(Action { ring, messages: &messages, sending, work: step.work(costs) });
        }
    }
}
