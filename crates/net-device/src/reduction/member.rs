//! A rank's part: it sends a packet for each `mtu` of the vector, and gets one back. Results count that as one message to itself.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Context, Impossible, Portable, Time, impossible};
use warpsim_net_base::containers::portable_map::PortableMap;
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Manifest;
use warpsim_net_design::wire::reduction::Piece;
use warpsim_net_figures::observation::{Delivery, Observation};
use warpsim_net_topology::packet::Leg;
use warpsim_net_workload::reduction::{Contribution, Portion};

use super::lanes::{Lanes, Lender, Outlet};
use crate::any_network::AnyNetwork;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Member {
    given: Contribution,
    created: Time,
    next_index: u32,
    /// By index: when each packet was sent whose result has not come. Those take room in the switches.
    unanswered: PortableMap<u32, Time>,
}

impl Member {
    pub fn new(given: Contribution, network: &Network, cx: &mut Context<impl AnyNetwork>) -> Self {
        cx.observe(Observation::Created(network.forest[given.tree].group.entry));
        Self { given, created: cx.now(), next_index: 0, unanswered: PortableMap::default() }
    }

    pub fn owns(&self, piece: &Piece) -> bool {
        (piece.tree, piece.tag, piece.rank) == (self.given.tree, self.given.tag, self.given.rank)
    }

    /// Keeps one packet ready in the lane of each plane, as far as the switches have room.
    pub fn send(&mut self, lanes: &mut Lanes, outlet: &mut Outlet<impl Lender>) {
        let (Contribution { tree, tag, rank, vector, .. }, network) = (self.given, outlet.network);
        let mtu = u64::from(network.transport.mtu);
        while !self.has_sent_all(network)
            && self.unanswered.len() < network.forest[tree].window
            && let (index, port) =
                (self.next_index, PortId((self.next_index % network.placement.planes) as u16))
            && let Some(turn) = lanes.next_turn_unless(port, |piece| self.owns(piece))
        {
            let (first, time) = (u64::from(index) * mtu, turn.max(outlet.cx.now()));
            let whole = mtu.min(vector.0 - first);
            let [payload, wanted] = self.exchange(first..first + whole, network).map(|bytes| bytes as u32);
            lanes.send(
                Piece { tree, tag, index, rank, whole: whole as u32, payload, wanted, retries: 0, port },
                outlet,
            );
            self.unanswered.entry(index, || time);
            self.next_index += 1;
        }
    }

    /// Takes a packet of the result, and says whether that is now whole.
    pub fn receive(
        &mut self,
        piece: Piece,
        network: &Network,
        cx: &mut Context<impl AnyNetwork>,
    ) -> Result<bool, Impossible> {
        let sent = self.unanswered.remove(piece.index).ok_or_else(|| impossible!("{piece:?} came twice"))?;
        let tree = &network.forest[piece.tree];
        let me = tree.group.endpoints[piece.rank as usize];
        let depth = tree.branch(network.placement.home(me).0)?.depth;
        cx.observe(Observation::Delivered(Delivery {
            time: cx.now(),
            latency: cx.now() - sent,
            payload: piece.payload,
            hops: (2 * depth + 1).try_into().unwrap_or(u16::MAX),
            link: network.placement.attachment(me, piece.port.0 as u8, &*network.topology).2,
            leg: Leg::Direct,
            measured: network.recording.window.contains(self.created),
        }));
        Ok(self.unanswered.is_empty() && self.has_sent_all(network))
    }

    pub fn manifest(&self, network: &Network) -> Manifest {
        let Contribution { tree, vector, result_tag: tag, .. } = self.given;
        let (size, entry) = (Bytes(self.exchange(0..vector.0, network)[1]), network.forest[tree].group.entry);
        Manifest { first: 0, size, created: self.created, entry, tag, origin: 0 }
    }

    /// The packets that the switches hold, or have lost.
    pub(super) fn unanswered(&self, lanes: &Lanes) -> u64 {
        (self.unanswered.len() - lanes.unsent().filter(|piece| self.owns(piece)).count()) as u64
    }

    fn has_sent_all(&self, network: &Network) -> bool {
        u64::from(self.next_index) == network.transport.packets(self.given.vector)
    }

    /// How many of some bytes of the vector it sends, and how many it needs.
    fn exchange(&self, bytes: Range<u64>, network: &Network) -> [u64; 2] {
        let Contribution { tree, rank, vector, portions, .. } = self.given;
        let [before, after] = portions.map(|portion| {
            let own = portion.of(vector, rank, network.forest[tree].group.endpoints.len() as u32);
            own.end.min(bytes.end).saturating_sub(own.start.max(bytes.start))
        });
        // What is only copied need not come back to the rank that had it.
        [before, if portions[0] == Portion::Whole { after } else { after - before }]
    }
}
