//! What a NIC has yet to send, and what it has sent and may have to send again. Retries go before new data.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::transport::Transport;
use warpsim_net_design::wire::event::{Announcement, Event};
use warpsim_net_device::out_of_band::send_ahead;
use warpsim_net_device::outgoing::Piece;
use warpsim_net_figures::observation::Observation;
use warpsim_net_topology::packet::Packet;

use super::in_flight::InFlight;
use super::outbox::Outbox;
use crate::model::Context;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct SendQueue {
    pub outbox: Outbox,
    pub in_flight: InFlight,
}

/// The piece whose turn it is.
#[derive(Clone, Copy)]
pub struct Next {
    pub piece: Piece,
    is_retry: bool,
}

impl SendQueue {
    #[inline(always)]
    pub fn peek(&mut self, source: EndpointId, network: &Network) -> Option<Next> {
        match self.in_flight.peek_retry() {
            Some(piece) => Some(Next { piece, is_retry: true }),
            None => self.outbox.peek(source, network).map(|piece| Next { piece, is_retry: false }),
        }
    }

    /// Takes what [`Self::peek`] gave, for a transmission that begins at `start`. Returns its packet, and when that
    /// will be overdue, if it is to be acknowledged.
    #[inline(always)]
    pub fn take(
        &mut self,
        Next { piece, is_retry }: Next,
        (source, start): (EndpointId, Time),
        network: &Network,
        cx: &mut Context,
    ) -> (Packet, Option<Time>) {
        let transport = &network.transport;
        cx.observe(Observation::Sent { time: start, retry: is_retry });
        let (is_watched, timeout) = if is_retry {
            self.take_retry(start, transport)
        } else {
            self.take_new(piece, (source, start), network, cx);
            (transport.watches(0), transport.rto(0))
        };
        let packet = Packet::new(source, piece.destination, start, piece.sequence, piece.payload);
        (packet.watched_if(is_watched), transport.reliable.then(|| start + timeout))
    }

    /// Returns whether it is watched, and its timeout.
    #[cold]
    #[inline(never)]
    fn take_retry(&mut self, start: Time, transport: &Transport) -> (bool, Time) {
        let retries = self.in_flight.take_retry(start, transport).expect("a retry is due");
        (transport.watches(retries), transport.rto(retries))
    }

    #[inline(always)]
    fn take_new(
        &mut self,
        piece: Piece,
        (source, start): (EndpointId, Time),
        network: &Network,
        cx: &mut Context,
    ) {
        if let Some(manifest) = self.outbox.take(piece, &self.in_flight, network) {
            let announcement = Event::Manifest(Announcement { source, manifest });
            send_ahead(source, piece.destination, announcement, network, cx);
        }
        if network.transport.reliable {
            self.in_flight.push(start, piece);
        }
    }

    /// Returns the sequence number of the packet that an acknowledgement settles, if any.
    #[inline(always)]
    pub fn on_ack(&mut self, ack: &Packet, now: Time, network: &Network) -> Result<Option<u32>, Impossible> {
        self.outbox.note_answer(ack.source);
        self.in_flight.acknowledge(
            ack,
            (now, &network.transport),
            #[inline(always)]
            |piece| {
                self.outbox.open_window(piece, &network.transport);
                piece.sequence
            },
        )
    }

    /// Marks what is overdue for a retry, or gives it up.
    pub fn expire(&mut self, source: EndpointId, network: &Network, cx: &mut Context) {
        self.in_flight.expire(cx.now(), &network.transport, |piece, may_be_late| {
            self.outbox.give_up(piece, may_be_late, source, network, cx)
        });
    }

    /// A watched transmission of a packet will not be answered.
    pub fn on_loss(&mut self, destination: EndpointId, sequence: u32) {
        self.in_flight.note_loss(sequence);
        self.outbox.note_loss(destination);
    }
}
