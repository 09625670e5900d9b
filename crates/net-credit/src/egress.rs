//! Strict-priority scheduling of a router's outputs.
//!
//! With one class, a packet that has its credit is booked on its link at once, however far ahead. A booking can't be
//! overtaken, so with several classes, or once reductions may have begun, the packet waits here, and each link takes its next packet only when it is free.

use std::collections::VecDeque;
use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;

use crate::port::{Buffered, Hop};

/// The packets that have their credit, and wait only for their links.
#[derive(Serialize, Deserialize, Portable)]
pub struct EgressQueues {
    /// By output, then by priority.
    queues: Vec<VecDeque<Buffered>>,
    /// By output: how long its link will take to send all that waits for it.
    backlogs: Vec<Time>,
    /// Where routers mark, by output and then by priority: the bytes that are not booked yet, here or before.
    unbooked: Vec<u64>,
}

impl EgressQueues {
    /// A router has them only if its traffic has several classes or reduces in the network, and it sends whole packets.
    pub fn if_needed(ports: usize, network: &Network) -> Option<Box<Self>> {
        (network.booking_horizon < Time::MAX && !network.router.is_wormhole).then(|| {
            let queues = vec![VecDeque::new(); ports * network.priorities.count()];
            Box::new(Self {
                unbooked: vec![0; if network.marking.is_some() { queues.len() } else { 0 }],
                queues,
                backlogs: vec![Time::ZERO; ports],
            })
        })
    }

    pub fn backlog(&self, output: PortId) -> Time {
        self.backlogs[output.index()]
    }

    /// Adds a packet that will take its link for so long.
    pub fn push(&mut self, waiting: Buffered, time_on_wire: Time, network: &Network) {
        let (output, priority) = (waiting.hop.output, network.priorities.of_channel(waiting.hop.channel));
        self.backlogs[output.index()] += time_on_wire;
        self.count_unbooked(waiting.hop, 1, network);
        self.of(output, network)[priority.index()].push_back(waiting);
    }

    /// Takes the oldest packet of the highest class that waits for an output.
    pub fn pop(
        &mut self,
        output: PortId,
        time_on_wire: impl Fn(u32) -> Time,
        network: &Network,
    ) -> Option<Buffered> {
        let queue = self.of(output, network).iter_mut().rfind(|queue| !queue.is_empty())?;
        let next = queue.pop_front()?;
        queue.release_spare();
        self.backlogs[output.index()] = self.backlog(output) - time_on_wire(next.hop.bytes);
        self.count_unbooked(next.hop, -1, network);
        Some(next)
    }

    /// Counts so many more `packets` that wait to make this `hop`.
    pub fn count_unbooked(&mut self, hop: Hop, packets: i64, network: &Network) {
        let priorities = &network.priorities;
        let place = hop.output.index() * priorities.count() + priorities.of_channel(hop.channel).index();
        if let Some(bytes) = self.unbooked.get_mut(place) {
            *bytes = bytes.wrapping_add_signed(packets * i64::from(hop.bytes));
        }
    }

    /// The bytes that a packet will overtake on this `hop`.
    pub fn of_lower_classes(&self, hop: Hop, network: &Network) -> u64 {
        let of_output = &self.unbooked[hop.output.index() * network.priorities.count()..];
        of_output[..network.priorities.of_channel(hop.channel).index()].iter().sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Buffered> {
        self.queues.iter().flatten()
    }

    fn of(&mut self, output: PortId, network: &Network) -> &mut [VecDeque<Buffered>] {
        let count = network.priorities.count();
        &mut self.queues[output.index() * count..][..count]
    }
}

impl fmt::Debug for EgressQueues {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.queues.iter().flatten()).finish()
    }
}
