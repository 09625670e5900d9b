//! A receiver's grants. Flows that have asked for more take turns within their classes, which share the link as they
//! do at a switch: by their weights, or else the highest first. When none has asked, the others get some unasked.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Time};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::containers::portable_map::PortableMap;
use warpsim_net_base::ids::{EndpointId, PortId};
use warpsim_net_design::congestion::Grants;
use warpsim_net_design::scheduling::{Backlog, Scheduler, Waiting};
use warpsim_net_design::weights::Weights;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind, serial_difference};

/// A flow's grants go round so many entropies.
const ENTROPIES: u16 = 128;
/// A pacer that has no flow left goes on for so long. Its line can be as long as the run, and would keep that going.
const LINGER: Time = Time::from_ns(500_000);

/// A flow is no longer held up once so many windows have come with no trim before the last hop. If that is wrong, it wastes
/// about one window of grants.
const CLEAR_WINDOWS: u32 = 4;

/// A connection's source, and the sequence number of the packet with which it got busy.
pub type ConnectionId = (EndpointId, u32);

/// How a receiver grants, and `router.class_weights`.
type Terms<'a> = (&'a Grants, Option<&'a Weights>);

/// What one flow has asked for and has been granted, as running totals.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Demand {
    target: u32,
    granted: u32,
    /// How far the second may get beyond the first.
    ahead: u32,
    /// Whether it is in the queue of active flows, and how many entries it has in that of idle ones.
    is_active: bool,
    idle_entries: u32,
    /// Whether all of the flow has arrived, so that it is forgotten once it is in neither.
    has_ended: bool,
    /// A grant's entropy is that of the flow's first packet plus the offset. It takes the plane of the latest packet.
    first_entropy: u16,
    entropy_offset: u16,
    plane: PortId,
    /// It is zero until a packet has told it.
    class: u8,
    /// A flow that is held up before the last hop has no precedence, or it would take grants that it can't use. It is held
    /// up until so much more of its payload has arrived.
    held_up_for: u32,
}

impl Demand {
    fn wanted(&self) -> u32 {
        serial_difference(self.target, self.granted).max(0) as u32
    }
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Pacer {
    demands: PortableMap<ConnectionId, Demand>,
    /// A line for each class if those have weights, or else for each precedence; and a bit for each line that has a flow.
    active: Vec<VecDeque<ConnectionId>>,
    waiting: u8,
    leads: <Weights as Scheduler>::State,
    idle: VecDeque<ConnectionId>,
    /// Of all the flows that it has had.
    lowest_class: Option<u8>,
    /// When it may give the next grant, and whether a timer is set for then.
    pub free_at: Time,
    pub has_timer: bool,
    /// Since when it has had only the places of flows that are closed.
    unused_since: Option<Time>,
}

impl Pacer {
    /// Takes note of what a flow's packet asks for.
    #[inline]
    pub fn on_packet(&mut self, key: ConnectionId, frame: &Frame, (grants, weights): Terms) {
        self.unused_since = None;
        let demand = self.demands.entry(key, || Demand { first_entropy: frame.entropy, ..Demand::default() });
        let asks_more = serial_difference(frame.running_total(), demand.target) > 0;
        if asks_more {
            demand.target = frame.running_total();
        }
        (demand.plane, demand.ahead) = (frame.input, grants.ahead);
        if frame.kind() != Kind::Request {
            demand.class = frame.class();
            self.lowest_class = Some(demand.class.min(self.lowest_class.unwrap_or(u8::MAX)));
        }
        match frame.kind() {
            Kind::Data => demand.held_up_for = demand.held_up_for.saturating_sub(frame.payload()),
            Kind::Trimmed if !frame.has(Flag::TrimmedAtLastHop) => {
                demand.held_up_for = CLEAR_WINDOWS * demand.ahead
            }
            _ => {}
        }
        if (asks_more || frame.kind() != Kind::Data) && !std::mem::replace(&mut demand.is_active, true) {
            self.activate(key, weights);
        }
    }

    /// Among routers with credits, a `marked` packet puts off the next grant by half its own time. Nothing is trimmed there, so
    /// only that drains the queue which flows build with their first credit.
    pub fn on_mark(&mut self, marked: &Frame, now: Time, grants: &Grants) {
        self.free_at = self.free_at.max(now) + grants.rate.time_for(Bytes(u64::from(marked.payload()) / 2));
    }

    /// Puts a flow at the end of its line.
    #[inline]
    fn activate(&mut self, key: ConnectionId, weights: Option<&Weights>) {
        let line = self.demands.get(key).map_or(0, |demand| match weights {
            Some(_) => demand.class,
            None if demand.held_up_for > 0 => 0,
            None => demand.class.saturating_sub(self.lowest_class.unwrap_or(0)),
        });
        if self.active.len() <= line.into() {
            self.active.resize_with(usize::from(line) + 1, VecDeque::new);
        }
        self.active[usize::from(line)].push_back(key);
        self.waiting |= 1 << line;
    }

    /// The line of active flows whose turn it is, if any has one.
    #[inline]
    fn next_line(&mut self, now: Time, (grants, weights): Terms) -> Option<u8> {
        let highest = self.waiting.checked_ilog2()? as u8;
        let Some(weights) = weights else { return Some(highest) };
        // Weights have room only for the sizes of frames, so larger grants are counted in larger units.
        let unit = grants.quantum.div_ceil(u16::MAX.into());
        let backlog = |line: u8| {
            let first = self.active[usize::from(line)].front().and_then(|&key| self.demands.get(key));
            let bytes = first.map_or(0, Demand::wanted).min(grants.quantum) / unit;
            Backlog { bytes, first_bytes: bytes }
        };
        Some(weights.choose(&mut self.leads, &Waiting::new(now, self.waiting, &backlog)))
    }

    /// The answer to a `request` that asks for no acknowledgement. It makes up for any grants that were lost.
    pub fn repeat_grants(&mut self, key: ConnectionId, request: &Frame) -> Option<Frame> {
        let mut grant = request.answer(Kind::Grant);
        grant.set_running_total(self.demands.get_mut(key)?.granted);
        Some(grant)
    }

    /// Notes that its endpoint has no flow left.
    pub fn on_last_close(&mut self, now: Time) {
        self.unused_since.get_or_insert(now);
    }

    /// Notes that a flow is complete, or has been given up.
    pub fn end(&mut self, key: ConnectionId, grants: &Grants) {
        match self.demands.get_mut(key) {
            Some(demand) if (demand.is_active || demand.idle_entries > 0) && !grants.is_fair => {
                demand.has_ended = true
            }
            _ => drop(self.demands.remove(key)),
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.waiting == 0 && self.idle.is_empty()
    }

    /// The grant from the endpoint `me` to the flow whose turn it is, unless that is forgotten; and its plane.
    #[inline]
    pub fn grant(
        &mut self,
        me: EndpointId,
        now: Time,
        terms @ (grants, weights): Terms,
    ) -> Option<(Frame, PortId)> {
        if self.unused_since.is_some_and(|since| now - since >= LINGER) {
            *self = Self::default();
        }
        let line = self.next_line(now, terms);
        let (has_asked, queue) =
            (line.is_some(), line.map_or(&mut self.idle, |line| &mut self.active[usize::from(line)]));
        let key = queue.pop_front()?;
        queue.release_spare();
        self.waiting ^= line.map_or(0, |line| u8::from(queue.is_empty()) << line);
        let demand = self.demands.get_mut(key)?;
        let wanted = demand.wanted();
        let bytes = if has_asked { wanted.min(grants.quantum) } else { grants.quantum };
        demand.granted = demand.granted.wrapping_add(bytes);
        demand.is_active = has_asked && wanted > bytes;
        demand.idle_entries -= u32::from(!has_asked);
        let has_room = i64::from(serial_difference(demand.granted, demand.target)) < demand.ahead.into();
        let joins_idle =
            if grants.is_fair { has_room && demand.idle_entries == 0 } else { has_room || has_asked };
        if !demand.is_active && joins_idle {
            demand.idle_entries += 1;
            self.idle.push_back(key);
        }
        self.free_at =
            now + grants.rate.time_for(Bytes(if bytes == 0 { grants.least } else { bytes }.into()));
        demand.entropy_offset = (demand.entropy_offset + 1) % ENTROPIES;
        let mut grant = Frame::new(
            Kind::Grant,
            [me, key.0],
            key.1,
            demand.first_entropy.wrapping_add(demand.entropy_offset),
        );
        grant.set_running_total(demand.granted);
        let Demand { plane, is_active, has_ended, .. } = *demand;
        if is_active {
            self.activate(key, weights);
        }
        if has_ended {
            self.end(key, grants);
        }
        Some((grant, plane))
    }
}
