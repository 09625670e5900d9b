//! Wormhole switching: credits count flits, so a packet may lie across several routers. `journal/wormhole.md` has the reasons.
//!
//! Each channel of each input is a FIFO of flits. A packet's head takes a channel of its output, which no other packet gets
//! until the tail has left. Packets on different channels share a link flit by flit, as the [`allocation`] decides.

mod allocation;
mod lines;

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, impossible};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::per_channel::PerChannel;
use warpsim_net_figures::occupancy::Lane;

use crate::model::Context;
use crate::port::{Buffered, Hop};
use crate::ports::Ports;
use crate::worm::Worm;

/// An output, a priority and a class of routing.
type Line = (PortId, u8, u8);

/// The queues of each line that have no turns yet, the oldest first.
type Lines = BTreeMap<Line, VecDeque<Lane>>;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct FlitQueues {
    /// By input.
    queues: PerChannel<FlitQueue>,
    /// By output: whether a packet has the channel.
    taken: PerChannel<bool>,
    /// The queues that have a packet: by priority, and then the one that has waited longest first.
    turns: Vec<Lane>,
    /// Those that are left out of the turns for now.
    lines: Lines,
    /// By input.
    input_free_at: Vec<Time>,
    wake_at: Option<Time>,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct FlitQueue {
    /// The packets whose heads have come, and whose tails have not left.
    worms: VecDeque<Worm>,
    /// How many of their flits are here, and when the last of those began to come.
    flits: u32,
    last_came_at: Time,
    /// When it took its place in the turns.
    waits_since: Time,
    /// How many flits are yet to come of a packet that has no path.
    to_discard: u32,
}

impl FlitQueues {
    pub fn new(ports: usize) -> Box<Self> {
        Box::new(Self {
            queues: PerChannel::new(ports),
            taken: PerChannel::new(ports),
            turns: Vec::new(),
            lines: Lines::default(),
            input_free_at: vec![Time::ZERO; ports],
            wake_at: None,
        })
    }

    /// Takes a packet's head, which has been routed.
    #[inline(never)]
    pub fn on_head(
        &mut self,
        worm: Worm,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let lane @ (input, channel) = (worm.whole.packet.input, worm.whole.packet.channel);
        let worms = &mut self.queues.at(input, channel).worms;
        worms.push_back(worm);
        if worms.len() == 1 {
            self.await_turn(lane, network, cx);
        }
        self.on_flit(lane, ports, network, cx)
    }

    /// Takes the head of a packet of so many `bytes` that has no path. Its flits are dropped as they come.
    pub fn discard(
        &mut self,
        lane: Lane,
        bytes: u32,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) {
        self.queues.at(lane.0, lane.1).to_discard = bytes.div_ceil(network.router.credit_unit) - 1;
        ports.discard(lane, network.router.credit_unit, network, cx);
    }

    #[inline(never)]
    pub fn on_flit(
        &mut self,
        lane @ (input, channel): Lane,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let queue = self.queues.at(input, channel);
        if queue.to_discard > 0 {
            queue.to_discard -= 1;
            ports.discard(lane, network.router.credit_unit, network, cx);
            return Ok(());
        }
        let worm = queue
            .worms
            .back()
            .ok_or_else(|| impossible!("a flit came on {channel:?} of {input:?} with no head"))?;
        let (hop, came_at) =
            (worm.flit_hop(), cx.now() - network.router[network.links[ports[input].link].near].delay);
        if let Some(occupancy) = &mut ports.occupancy {
            occupancy.enter(lane, hop.bytes, came_at, network);
        }
        let is_stalled = !ports.has_credit(hop, network, cx);
        ports.hold(lane, hop, is_stalled, network, &mut cx.wires())?;
        (queue.flits, queue.last_came_at) = (queue.flits + 1, cx.now());
        // Behind another flit, it changes nothing yet.
        if queue.flits == 1 {
            self.allocate(ports, network, cx);
        }
        Ok(())
    }

    /// The packets whose heads are here.
    pub fn heads(&self) -> impl Iterator<Item = &Buffered> {
        let worms = self.queues.values().iter().flat_map(|queue| &queue.worms);
        worms.filter(|worm| !worm.has_begun()).map(|worm| &worm.whole)
    }

    /// The packet of each queue's first flit.
    pub fn fronts(&self) -> impl Iterator<Item = &Buffered> {
        let queues = self.queues.values().iter().filter(|queue| queue.flits > 0);
        queues.filter_map(|queue| Some(&queue.worms.front()?.whole))
    }

    /// Each packet, with the room that its flits take here as its size.
    pub fn held(&self) -> impl Iterator<Item = Buffered> {
        self.queues.values().iter().flat_map(|queue| {
            queue.worms.iter().scan(queue.flits, |left, worm| {
                let (flits, hop) = (worm.flits_left().min(*left), worm.flit_hop());
                *left -= flits;
                Some(Buffered { hop: Hop { bytes: flits * hop.bytes, ..hop }, ..worm.whole })
            })
        })
    }
}
