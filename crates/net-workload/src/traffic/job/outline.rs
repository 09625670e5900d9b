//! A whole collective at once, for a host that estimates its time and sends none of its messages.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Time};

use super::collective::{Algorithm, Collective, Operation};
use super::groups::Groups;
use super::library::gpu::{Gpu, Sent};
use super::phase::Exchange;
use super::program::{Group, Planned, Program};
use super::rings::Seat;
use super::slices::Slices;
use crate::host_costs::HostCosts;
use crate::ids::EndpointId;
use crate::layout::servers::Servers;
use crate::traffic::members::Members;

/// One group's collective. Two of an entry that are equal send the same messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Gathering {
    collective: Collective,
    group: Group,
    /// See [`Program::sizing`].
    sizing: u8,
}

impl Gathering {
    /// There is none for an operation that lets some ranks finish before others have begun.
    #[inline]
    pub(super) fn of(collective: Collective, group: Group, sizing: u8) -> Option<Self> {
        use Operation::*;
        let awaits_all =
            matches!(collective.operation, Allreduce | Allgather | ReduceScatter | Alltoall | Barrier);
        (awaits_all && collective.ranks > 1).then_some(Self { collective, group, sizing })
    }

    pub fn ranks(&self) -> u32 {
        self.collective.ranks
    }

    /// With its first tag, these tell it from all others that are under way.
    pub fn group(&self) -> [u32; 3] {
        [self.group.first, self.group.stride, self.collective.ranks]
    }
}

/// Consecutive steps that load the network alike.
pub struct Stage {
    pub steps: Range<u32>,
    /// Whether all have the same messages, each of which passes on what has come in the step before.
    pub is_ring: bool,
}

/// What a rank does in one step of one of its rings.
pub struct Action<'a> {
    pub ring: u32,
    /// By the receivers' places in the group.
    pub messages: &'a [(u32, Bytes)],
    /// The step lasts so long at least, and so much longer than the wait for its messages.
    pub sending: Time,
    pub work: Time,
}

/// All that a [`Gathering`] does.
pub trait Outline {
    /// How long after a rank's start its first messages leave.
    fn lead(&self) -> Time;

    /// The pause between two steps.
    fn hop(&self) -> Time;

    /// How many rings go through the steps side by side. It is 1 for most algorithms.
    fn rings(&self) -> u32;

    fn endpoint(&self, place: u32) -> EndpointId;

    fn stages(&self) -> Vec<Stage>;

    /// Gives `each` what the rank at a `place`, whose links have this `bandwidth`, does in a step.
    fn act(&self, place: u32, step: u32, bandwidth: Bandwidth, each: &mut dyn FnMut(Action));
}

pub(super) struct JobOutline<'a, P> {
    pub gathering: Gathering,
    pub program: &'a P,
    pub members: &'a Members,
    pub groups: &'a Groups,
    pub costs: &'a HostCosts,
    pub library: Option<&'a Gpu>,
    pub slices: Slices,
    pub servers: &'a Servers,
}

impl<P> JobOutline<'_, P> {
    /// Each ring's share of the collective, and a rank's seat in it.
    fn shares(&self, place: u32) -> Vec<(Collective, Option<Seat>)> {
        let Gathering { collective, group, .. } = self.gathering;
        let Some(seats) = self.groups.seats(&collective, group, place) else {
            return vec![(collective, None)];
        };
        let rings = seats.len() as u32;
        (0..).zip(seats).map(|(ring, seat)| (collective.shared_among(rings, ring), seat)).collect()
    }
}

impl<P: Program> Outline for JobOutline<'_, P> {
    fn lead(&self) -> Time {
        self.gathering.collective.lead(self.costs, self.library)
    }

    fn hop(&self) -> Time {
        self.library.map_or(Time::ZERO, |library| library.hop(&self.gathering.collective))
    }

    fn rings(&self) -> u32 {
        self.shares(0).len() as u32
    }

    fn endpoint(&self, place: u32) -> EndpointId {
        self.members.at(self.program.member(self.gathering.group, place))
    }

    fn stages(&self) -> Vec<Stage> {
        let (collective, mut stages, mut first) = (self.shares(0)[0].0, Vec::new(), 0);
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
        let Gathering { collective, group, sizing } = self.gathering;
        let (rank, server) =
            (self.program.member(group, place), self.servers.server_of(self.endpoint(place)));
        let mut messages = Vec::new();
        for (ring, (share, seat)) in (0..).zip(self.shares(place)) {
            let Some(step) = share.step(seat.map_or(place, |seat| seat.position), step) else { continue };
            messages.clear();
            messages.extend(step.messages().map(|(peer, size)| {
                let peer = seat.map_or(peer, |seat| seat.successor);
                let planned = Planned { task: 0, places: [place, peer], size };
                (peer, self.program.size_by(sizing, rank, planned).max(Bytes(1)))
            }));
            let sending = match self.library {
                _ if collective.is_sliced() => self.slices.pace(&collective, step.size, bandwidth),
                Some(library) => {
                    let mut sent = Sent::default();
                    for &(peer, size) in &messages {
                        sent.add(size, self.servers.server_of(self.endpoint(peer)) == server);
                    }
                    library.sending(&collective, &sent)
                }
                None => Time::ZERO,
            };
            each(Action { ring, messages: &messages, sending, work: step.work(self.costs) });
        }
    }
}
