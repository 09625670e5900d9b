//! How much payload an endpoint has sent to each destination and not yet had acknowledged.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, mix, prefetch_one};
use warpsim_net_base::containers::port_set::share_of;
use warpsim_net_base::containers::portable_map::PortableMap;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::transport::Transport;
use warpsim_net_device::outgoing::Piece;

use super::in_flight::InFlight;

/// Destinations fall into so many groups, whose sums fill a cache line.
const GROUPS: usize = 13;

/// No window can be full while all of them together hold less than one, and at most endpoints they
/// always do. So the payload is itemised only from when they don't, until all is settled.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Windows {
    total: u64,
    itemised: Option<Box<Itemised>>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
enum Itemised {
    /// Likewise, while each group has room for a packet in one window.
    ByGroup([u32; GROUPS]),
    /// With the most that any destination has had.
    ByDestination { payloads: PortableMap<EndpointId, u64>, peak: u64 },
}

#[inline]
fn group_of(destination: EndpointId) -> usize {
    share_of(GROUPS as u32, mix(destination.0.into())) as usize
}

impl Itemised {
    fn new(pieces: impl Iterator<Item = Piece> + Clone, transport: &Transport) -> Self {
        let mut itemised = Self::ByGroup([0; GROUPS]);
        while !pieces.clone().all(|piece| itemised.add(piece, transport)) {
            itemised = Self::ByDestination { payloads: PortableMap::default(), peak: 0 };
        }
        itemised
    }

    /// Counts a piece, unless its group would then be too full to tell anything by.
    #[inline]
    fn add(&mut self, Piece { destination, payload, .. }: Piece, transport: &Transport) -> bool {
        match self {
            Self::ByGroup(sums) => {
                let sum = &mut sums[group_of(destination)];
                let has_room = |&more: &u32| u64::from(more) + u64::from(transport.mtu) <= transport.window;
                sum.checked_add(payload).filter(has_room).map(|more| *sum = more).is_some()
            }
            Self::ByDestination { payloads, peak } => {
                let unacknowledged = payloads.entry(destination, || 0);
                *unacknowledged += u64::from(payload);
                *peak = (*peak).max(*unacknowledged);
                true
            }
        }
    }
}

impl Windows {
    /// Whether any window could lack room for a packet.
    #[inline(always)]
    pub fn may_be_full(&self, transport: &Transport) -> bool {
        matches!(self.itemised.as_deref(), Some(&Itemised::ByDestination { peak, .. })
            if peak + u64::from(transport.mtu) > transport.window)
    }

    #[inline]
    pub fn have_room(&self, piece: Piece, window: u64) -> bool {
        let Some(Itemised::ByDestination { payloads, .. }) = self.itemised.as_deref() else { return true };
        payloads.get(piece.destination).unwrap_or(&0) + u64::from(piece.payload) <= window
    }

    /// Counts a piece that is sent for the first time. It is not yet among those `in_flight`.
    #[inline(always)]
    pub fn take(&mut self, piece: Piece, in_flight: &InFlight, transport: &Transport) {
        self.total += u64::from(piece.payload);
        if self.itemised.is_some() || self.total + u64::from(transport.mtu) > transport.window {
            self.itemise(piece.destination, piece.payload, in_flight, transport);
        }
    }

    #[inline(never)]
    fn itemise(
        &mut self,
        destination: EndpointId,
        payload: u32,
        in_flight: &InFlight,
        transport: &Transport,
    ) {
        let piece = Piece { destination, sequence: 0, payload };
        if !self.itemised.as_mut().is_some_and(|itemised| itemised.add(piece, transport)) {
            self.itemised = Some(Box::new(Itemised::new(in_flight.unsettled().chain([piece]), transport)));
        }
    }

    /// Gives back the room of a piece that was acknowledged or given up.
    #[inline(always)]
    pub fn open(&mut self, piece: Piece) {
        self.total -= u64::from(piece.payload);
        if self.itemised.is_some() {
            self.open_itemised(piece.destination, piece.payload);
        }
    }

    #[inline(never)]
    fn open_itemised(&mut self, destination: EndpointId, payload: u32) {
        self.itemised.take_if(|_| self.total == 0);
        match self.itemised.as_deref_mut() {
            None => {}
            Some(Itemised::ByGroup(sums)) => sums[group_of(destination)] -= payload,
            Some(Itemised::ByDestination { payloads, .. }) => {
                let unacknowledged = payloads.entry(destination, || 0);
                *unacknowledged -= u64::from(payload);
                if *unacknowledged == 0 {
                    payloads.remove(destination);
                }
            }
        }
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        self.itemised.as_deref().inspect(|&itemised| prefetch_one(itemised));
    }
}
