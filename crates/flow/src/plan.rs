//! A group's collective as a few flows, one after another.
//!
//! Each [`Stage`] is walked through once, message by message, as if the group had the network to itself. That gives what it puts on
//! each resource, and how long it takes at least. From then on it is one flow, which other flows can only slow down.

use std::ops::Range;
use std::rc::Rc;

use warpsim_model::{Bandwidth, Bytes, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_workload::traffic::collectives::outline::{Action, Outline, Stage};
use warpsim_network::fluid::View;

use crate::demand::{Demand, Load};
use crate::doubts::Travel;
use crate::fabric::{Fabric, Leg, Parcel};
use crate::lines::Line;

pub struct Plan {
    /// The pauses before the first stage, and between two.
    pub lead: Time,
    pub hop: Time,
    pub stages: Vec<StagePlan>,
}

pub struct StagePlan {
    pub demand: Rc<Demand>,
    /// It ends so long after its flow does, and no sooner than this after its start.
    pub tail: Time,
    pub least: Time,
    pub travel: Travel,
    /// If all its messages are queued at once: the line of one, which stands for those of all.
    pub line: Option<Line>,
}

/// What a stage has put on a resource.
#[derive(Clone, Copy, Default)]
struct Use {
    bytes: f64,
    /// When it has carried all of the earlier steps' bytes.
    free_at: f64,
    /// Those of the step under way, and when the first of them is ready.
    step_bytes: f64,
    step_start: f64,
}

/// A message of the step under way.
struct Sending {
    /// Its receiver's place among the walk's seats.
    to: usize,
    loads: Range<usize>,
    /// When it would have left if it had its resources to itself, and how much later it then arrives.
    left_at: f64,
    latency: f64,
}

/// A rank in one of its rings. Times count from the stage's start.
#[derive(Clone, Copy, Default)]
struct Seat {
    /// When its step begins.
    clock: f64,
    /// When the step's last message arrives, how long the rank then works, and when it has sent its own.
    heard_at: f64,
    work: f64,
    sent_at: f64,
}

/// Room for walks, by resource.
pub struct Planner(Vec<Use>);

impl Planner {
    pub fn new(fabric: &Fabric) -> Self {
        Self(vec![Use::default(); fabric.resources.count()])
    }

    pub fn plan<'a>(
        &mut self,
        outline: &dyn Outline,
        entry: EntryId,
        now: Time,
        view: View<'a>,
        fabric: &mut Fabric<'a>,
    ) -> Plan {
        let endpoints = outline.endpoints();
        let bandwidths = Vec::from_iter(
            endpoints.iter().map(|&it| view.placement.bandwidth_of(it, view.topology, view.links)),
        );
        let (rings, [lead, hop]) = (outline.rings() as usize, outline.lead_and_hop());
        let plan_stage = |stage: Stage| {
            let walk = Walk {
                view,
                fabric,
                entry,
                now,
                endpoints,
                uses: &mut self.0,
                seats: vec![Seat::default(); endpoints.len() * rings],
                hosts: vec![0.0; endpoints.len()],
                rings,
                hop: hop.0 as f64,
                is_one_step: stage.steps.len() == 1,
                share_of_wait: if rings > 1 { 0.5 } else { 1.0 },
                used: Vec::new(),
                used_in_step: Vec::new(),
                sendings: Vec::new(),
                loads: Vec::new(),
                sums: Sums::default(),
            };
            walk.through(&stage, outline, &bandwidths)
        };
        Plan { lead, hop, stages: outline.stages().into_iter().map(plan_stage).collect() }
    }
}

/// Over a stage's messages.
#[derive(Default)]
struct Sums {
    messages: f64,
    bytes: f64,
    by_nics: f64,
    /// The longest latency, and the longest of those that cross the fabric.
    latency: f64,
    fabric_latency: f64,
    /// The longest that one takes up its connection's window.
    held: f64,
    /// That of the first to cross the fabric, or else of the first.
    line: Option<Line>,
}

struct Walk<'a, 'w> {
    view: View<'a>,
    fabric: &'w mut Fabric<'a>,
    entry: EntryId,
    now: Time,
    /// By place.
    endpoints: &'w [EndpointId],
    /// By place: when its host has done its work on the last message.
    hosts: Vec<f64>,
    /// By place, and then by ring.
    seats: Vec<Seat>,
    rings: usize,
    hop: f64,
    /// If so, nobody needs to know which rank ends when, and so its messages are not kept. They may be very many.
    is_one_step: bool,
    /// Of the time that a message's resources take for others of its step, that which it waits. Rings that share ports drift
    /// apart, so a block is behind half of the others.
    share_of_wait: f64,
    uses: &'w mut [Use],
    used: Vec<u32>,
    used_in_step: Vec<u32>,
    sendings: Vec<Sending>,
    loads: Vec<Load>,
    sums: Sums,
}

impl Walk<'_, '_> {
    fn through(mut self, stage: &Stage, outline: &dyn Outline, bandwidths: &[Bandwidth]) -> StagePlan {
        let (steps, first) = (stage.steps.len() as f64, stage.steps.start);
        let (walked, repeats) =
            if stage.is_ring { (first..first + 1, steps) } else { (stage.steps.clone(), 1.0) };
        for step in walked {
            for (place, &bandwidth) in bandwidths.iter().enumerate() {
                outline.act(place as u32, step, bandwidth, &mut |action| self.act(place, action));
            }
            self.end_step();
        }
        let resources = &self.fabric.resources;
        let busy =
            self.used.iter().map(|&it| self.uses[it as usize].bytes * resources.pace(it)).fold(0.0, f64::max);
        let (work, mut time) = (self.latest(|seat| seat.work), self.latest(|seat| seat.clock) - self.hop);
        if self.is_one_step {
            time = time.max(busy + self.sums.latency + work);
        } else if stage.is_ring {
            time = self.time_of_ring(time, busy, steps, outline.groups());
        }
        let busy = busy * repeats;
        // All steps but the last go at the pace of the slowest thing in them. The last is its transfer and its tail.
        let flowing = busy.max(time * (1.0 - 1.0 / steps)).max(1.0);
        // Each message is one of the flows that share a resource, but a NIC that keeps their order has only one at a time.
        let at_once = self.sums.messages * repeats / steps;
        let at_once = if self.view.sends_in_order() { at_once.min(self.hosts.len() as f64) } else { at_once };
        let bytes = (self.sums.bytes * repeats / at_once.max(1.0)).max(1.0);
        let load =
            |&it: &u32| (it, (std::mem::take(&mut self.uses[it as usize]).bytes * repeats / bytes) as f32);
        self.used.sort_unstable();
        let (loads, class) = (self.used.iter().map(load).collect(), self.view.classes[self.entry.index()]);
        StagePlan {
            demand: Demand::new(loads, bytes, bytes / flowing, class),
            tail: Time((self.sums.latency + work).min(time - flowing) as u64),
            least: Time(time as u64),
            line: self.sums.line.filter(|_| self.is_one_step),
            travel: match self.sums.by_nics > 0.0 {
                true => Travel { latency: self.sums.fabric_latency * steps, whole: time },
                false => Travel::default(),
            },
        }
    }

    fn latest(&self, time: impl Fn(&Seat) -> f64) -> f64 {
        self.seats.iter().map(time).fold(0.0, f64::max)
    }

    /// A block takes each link of its ring in turn, so a step takes the mean link's time, unless a resource is `busy` for longer, or a
    /// rank or a connection is.
    fn time_of_ring(&self, first_step: f64, busy: f64, steps: f64, groups: usize) -> f64 {
        let sum =
            |seats: &[Seat]| seats.iter().step_by(self.rings).map(|it| it.heard_at + it.work).sum::<f64>();
        let groups = self.seats.chunks(self.seats.len() / groups);
        let means = groups.flat_map(|seats| {
            (0..self.rings).map(move |ring| sum(&seats[ring..]) * self.rings as f64 / seats.len() as f64)
        });
        let mean = means.fold(0.0, f64::max);
        let first_step = first_step.max(busy + self.sums.fabric_latency);
        let own = self.latest(|seat| seat.sent_at.max(seat.work)) + self.hop;
        let shared = self
            .latest(|seat| seat.work * self.rings as f64)
            .max(self.hosts.iter().copied().fold(busy.max(self.sums.held), f64::max));
        (steps * (mean + self.hop) - self.hop).max(first_step + (steps - 1.0) * own.max(shared))
    }

    fn act(&mut self, place: usize, action: Action) {
        let seat = &mut self.seats[place * self.rings + action.ring as usize];
        let start = seat.clock;
        (seat.sent_at, seat.work) = (start + action.sending.0 as f64, action.work.0 as f64);
        for &(peer, size) in action.messages {
            let (first, [from, to]) = (self.loads.len(), [place, peer as usize].map(|it| self.endpoints[it]));
            let (ready, leg) = if from == to {
                (
                    start,
                    Leg { transfer: 0.0, latency: self.view.host.between_ranks(size).0 as f64, held: 0.0 },
                )
            } else {
                let (work, handshake) = self.view.host.sending(size);
                self.hosts[place] = self.hosts[place].max(start) + work.0 as f64;
                (self.hosts[place] + handshake.0 as f64, self.route([from, to], size))
            };
            self.book(first, size.0 as f64, ready);
            self.sums.messages += 1.0;
            self.sums.bytes += size.0 as f64;
            self.sums.latency = self.sums.latency.max(leg.latency);
            self.sums.held = self.sums.held.max(leg.held);
            let (to, left_at) = (peer as usize * self.rings + action.ring as usize, ready + leg.transfer);
            if self.is_one_step {
                self.seats[to].heard_at = self.seats[to].heard_at.max(left_at + leg.latency);
                self.loads.clear();
            } else {
                self.sendings.push(Sending {
                    to,
                    loads: first..self.loads.len(),
                    left_at,
                    latency: leg.latency,
                });
            }
        }
    }

    /// A message that is forwarded takes its legs in turn. Among many, the quicker leg adds only one message's time.
    fn route(&mut self, [from, to]: [EndpointId; 2], size: Bytes) -> Leg {
        let gateway = self.view.servers.through_switch(from, to);
        let first = gateway.map(|gateway| self.fabric.through_switch([from, gateway], size, &mut self.loads));
        if let Some(only) = first.filter(|_| gateway == Some(to)) {
            self.sums.line = self.sums.line.or_else(|| Line::of([from, to], true, self.entry, self.view));
            return only;
        }
        let ends = [gateway.unwrap_or(from), to];
        let parcel = Parcel { ends, entry: self.entry, size, number: self.sums.by_nics as u32 };
        let last = self.fabric.between_nics(parcel, self.now, &mut self.loads);
        if self.sums.by_nics == 0.0 {
            self.sums.line = Line::of(ends, false, self.entry, self.view);
        }
        self.sums.by_nics += 1.0;
        self.sums.fabric_latency = self.sums.fabric_latency.max(last.latency);
        first.map_or(last, |first| Leg {
            transfer: first.transfer.max(last.transfer),
            latency: first.latency + last.latency + first.transfer.min(last.transfer),
            held: last.held,
        })
    }

    /// Puts a message on its resources, which are the loads from the `first` on.
    fn book(&mut self, first: usize, size: f64, ready: f64) {
        for &(resource, load) in &self.loads[first..] {
            let own = &mut self.uses[resource as usize];
            if own.step_bytes == 0.0 {
                own.step_start = ready;
                self.used_in_step.push(resource);
            }
            own.step_start = own.step_start.min(ready);
            own.step_bytes += size * f64::from(load);
        }
    }

    /// A resource carries a step's messages side by side, so they end with the last.
    fn end_step(&mut self) {
        for resource in self.used_in_step.drain(..) {
            let own = &mut self.uses[resource as usize];
            if own.bytes == 0.0 {
                self.used.push(resource);
            }
            own.free_at =
                own.free_at.max(own.step_start) + own.step_bytes * self.fabric.resources.pace(resource);
            own.bytes += std::mem::take(&mut own.step_bytes);
        }
        for Sending { to, loads, left_at, latency } in self.sendings.drain(..) {
            let ends = self.loads[loads].iter().map(|&(resource, _)| self.uses[resource as usize].free_at);
            let wait = (ends.fold(left_at, f64::max) - left_at) * self.share_of_wait;
            self.seats[to].heard_at = self.seats[to].heard_at.max(left_at + wait + latency);
        }
        self.loads.clear();
        for seat in &mut self.seats {
            seat.clock = (seat.clock.max(seat.heard_at) + seat.work).max(seat.sent_at) + self.hop;
        }
    }
}
