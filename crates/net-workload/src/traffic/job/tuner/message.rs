//! What a message takes by the estimate, alone and behind others.

use foldhash::HashMap;
use smallvec::{SmallVec, smallvec};
use warpsim_model::Bytes;

use crate::ids::{EndpointId, PortId, RouterId};
use crate::traffic::blueprint::Blueprint;

/// What serves one message at a time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Queue {
    Host(EndpointId),
    Nic(EndpointId, Plane, Side),
    ScaleUpPort(EndpointId, Side),
    /// A router's share of the links between routers.
    Fabric(RouterId, Plane, Side),
    Output((RouterId, PortId), Plane),
}

/// Where flows are spread over all planes, those count as one.
type Plane = u8;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Side {
    Sending,
    Receiving,
}

pub struct Message {
    /// The places of its sender and its receiver in their group.
    pub places: [u32; 2],
    /// From its sending to its arrival, if it waits for no other.
    pub alone: f64,
    /// How long each takes to serve it.
    pub services: SmallVec<[(Queue, f64); 9]>,
}

impl Message {
    /// It may stand for so many `flows` of its sender, each to another peer.
    pub fn new(
        places: [u32; 2],
        [from, to]: [EndpointId; 2],
        size: Bytes,
        flows: f64,
        entry: &Blueprint,
    ) -> Self {
        use Side::{Receiving, Sending};
        let costs = entry.host_costs();
        if from == to {
            return Self { places, alone: costs.between_ranks(size).0 as f64, services: SmallVec::new() };
        }
        let (work, handshake) = costs.sending(size);
        let mut services: SmallVec<_> = smallvec![(Queue::Host(from), work.0 as f64)];
        let on_the_way = if let Some(switch) = entry.servers().switch_between(from, to) {
            let wire = switch.bandwidth.time_for(size).0 as f64;
            services.extend([
                (Queue::ScaleUpPort(from, Sending), wire),
                (Queue::ScaleUpPort(to, Receiving), wire),
            ]);
            switch.latency.0 as f64 + wire
        } else {
            let way = entry.distance(from, to);
            // A sample of the flows falls as unevenly on so many planes as all of them do on all.
            let planes = (1.0 + f64::from(entry.separate_planes() - 1) / flows).round();
            let plane = (entry.hash_of_flow(way.gateway, to) % planes as u64) as Plane;
            let cost = planes * entry.cost(size).wire_time;
            let wire = way.slowness * cost;
            services.extend([
                (Queue::Nic(way.gateway, plane, Sending), wire),
                (Queue::Nic(to, plane, Receiving), wire),
            ]);
            let ends = way.crowding.into_iter().zip([Sending, Receiving]);
            services.extend(
                ends.map(|((router, crowding), side)| (Queue::Fabric(router, plane, side), crowding * wire)),
            );
            services.extend(
                entry
                    .outputs([way.gateway, to])
                    .map(|(output, times)| (Queue::Output(output, plane), times * cost)),
            );
            way.latency + wire
        };
        Self { places, alone: work.0 as f64 + handshake.0 as f64 + on_the_way, services }
    }

    /// Other groups send alike at the same time, so it stands for so many messages at its endpoints, and so many between routers.
    pub fn alongside(&mut self, [at_endpoints, between_routers]: [f64; 2]) {
        let (wire, mut longest) = (self.services.get(1).map_or(0.0, |it| it.1), 0.0_f64);
        for (queue, time) in &mut self.services {
            let messages = if matches!(queue, Queue::Fabric(..) | Queue::Output(..)) {
                between_routers
            } else {
                at_endpoints
            };
            longest = longest.max(messages * time.min(wire));
            *time *= messages;
        }
        self.alone += longest - wire;
    }

    /// Has it take no more of the fabric than so many messages would of one link.
    pub fn limit_crowding(&mut self, messages: f64) {
        if let [_, (_, wire), _, (_, out), (_, back), ..] = &mut self.services[..] {
            (*out, *back) = (out.min(messages * *wire), back.min(messages * *wire));
        }
    }
}

/// The time that each queue needs for all of some messages.
pub fn loads(messages: &[Message]) -> HashMap<Queue, f64> {
    let mut loads = HashMap::<Queue, f64>::default();
    for &(queue, time) in messages.iter().flat_map(|message| &message.services) {
        *loads.entry(queue).or_default() += time;
    }
    loads
}

/// For each queue, when its latest run of messages begins and ends.
#[derive(Default)]
pub struct Queues(HashMap<Queue, [f64; 2]>);

impl Queues {
    /// Queues so many `copies` of a message that is sent `now`, and returns when the last arrives.
    pub fn send(&mut self, message: &Message, copies: f64, now: f64) -> f64 {
        let wait = |&(queue, time): &(Queue, f64)| {
            let ([begins, ends], all) = (self.0.entry(queue).or_default(), copies * time);
            // Ranks take their steps at different times, so this may be over before that run begins.
            if now + all <= *begins {
                return all - time;
            } else if now > *ends {
                (*begins, *ends) = (now, now);
            }
            *ends += all;
            *ends - time - now
        };
        now + message.alone + message.services.iter().filter(|it| it.1 > 0.0).map(wait).fold(0.0, f64::max)
    }
}
