//! How much payload an endpoint has sent to each destination and not yet had acknowledged.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::outgoing::Piece;
use super::transport::Transport;
use crate::ids::EndpointId;
use crate::portable_map::PortableMap;

/// No window can be full while all of them together hold less than one, and at most endpoints they
/// always do. So the payload is itemised by destination only from when they don't, until all is settled.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Windows {
    total: u64,
    itemised: Option<Box<PortableMap<EndpointId, u64>>>,
}

impl Windows {
    #[inline]
    pub fn have_room(&self, piece: Piece, transport: &Transport) -> bool {
        self.itemised.as_ref().is_none_or(|windows| {
            windows.get(piece.destination).unwrap_or(&0) + u64::from(piece.payload) <= transport.window
        })
    }

    /// Counts a piece that is sent for the first time. It is not yet among those `unsettled`.
    #[inline]
    pub fn take<I: Iterator<Item = Piece>>(
        &mut self,
        piece: Piece,
        transport: &Transport,
        unsettled: impl FnOnce() -> I,
    ) {
        let add = |windows: &mut PortableMap<_, _>, piece: Piece| {
            *windows.entry(piece.destination, || 0) += u64::from(piece.payload);
        };
        self.total += u64::from(piece.payload);
        if let Some(windows) = &mut self.itemised {
            add(windows, piece);
        } else if self.total + u64::from(transport.mtu) > transport.window {
            let windows = self.itemised.insert(Box::default());
            unsettled().chain([piece]).for_each(|piece| add(windows, piece));
        }
    }

    /// Gives back the room of a piece that was acknowledged or given up.
    #[inline]
    pub fn open(&mut self, Piece { destination, payload, .. }: Piece) {
        self.total -= u64::from(payload);
        let Some(windows) = &mut self.itemised else { return };
        let unacknowledged = windows.entry(destination, || 0);
        *unacknowledged -= u64::from(payload);
        if self.total == 0 {
            self.itemised = None;
        } else if *unacknowledged == 0 {
            windows.remove(destination);
        }
    }
}
