//! The packets that come to one LP in one [call](crate::Advance::advance).

use super::lanes::LaneRoom;
use crate::kernel::{Arrival, Narrow, Stub, are_in_order, sort_stubs};
use crate::{Header, Time};

/// When a packet comes, to which port, and what it is.
pub type Packet<'a> = (Time, u16, &'a Header);

/// They are in no order until they are [sorted](Self::sort).
#[derive(Default)]
pub struct Packets<'a> {
    pub(super) arrivals: &'a [Arrival],
    pub(super) stubs: &'a mut [Stub],
    pub(super) base: Time,
    pub(super) room: Option<&'a mut PacketRoom>,
}

/// A worker's memory for putting packets in order.
#[derive(Default)]
pub struct PacketRoom {
    /// That of the bucket which they come from.
    pub length: Time,
    pub(super) spare: Vec<Stub>,
    pub(super) lanes: LaneRoom,
}

/// The packets that some `stubs` stand for, among the `arrivals` of a bucket that begins at `base`. Without `room` they can
/// only be looked at.
#[inline(always)]
pub fn packets<'a>(
    (arrivals, base): (&'a [Arrival], Time),
    stubs: &'a mut [Stub],
    room: Option<&'a mut PacketRoom>,
) -> Packets<'a> {
    Packets { arrivals, stubs, base, room }
}

impl<'a> Packets<'a> {
    /// How many have not been taken.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.stubs.len()
    }

    /// Whether all have been taken.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.stubs.is_empty()
    }

    /// Puts them in the order in which the handler would get them. Those of one link nearly always have it already.
    #[inline(always)]
    pub fn sort(&mut self) {
        if !are_in_order(self.stubs) {
            let PacketRoom { length, spare, .. } = self.room.as_mut().expect("these can only be looked at");
            sort_stubs(self.stubs, spare, self.arrivals, [self.base, *length]);
        }
    }

    /// When the first comes.
    #[inline(always)]
    pub fn peek_time(&self) -> Option<Time> {
        self.time_of(0)
    }

    /// When the `nth` comes.
    #[inline(always)]
    pub fn time_of(&self, nth: usize) -> Option<Time> {
        self.stubs.get(nth).map(|stub| stub.time(self.base))
    }

    /// Looks at the first without taking it.
    #[inline(always)]
    pub fn peek(&self) -> Option<Packet<'a>> {
        self.get(0)
    }

    /// The same for the `nth`.
    #[inline(always)]
    pub fn get(&self, nth: usize) -> Option<Packet<'a>> {
        self.stubs.get(nth).map(|&stub| packet_of(stub, self.arrivals, self.base))
    }

    /// Takes the first so many.
    #[inline(always)]
    pub fn skip_first(&mut self, count: usize) {
        self.stubs = &mut std::mem::take(&mut self.stubs)[count..];
    }

    /// Offers each to `take`, and keeps those that it does not, in their order.
    #[inline(always)]
    pub fn take_if(&mut self, mut take: impl FnMut(Packet<'a>) -> bool) {
        let (stubs, mut left) = (std::mem::take(&mut self.stubs), 0);
        for nth in 0..stubs.len() {
            stubs[left] = stubs[nth];
            left += usize::from(!take(packet_of(stubs[nth], self.arrivals, self.base)));
        }
        self.stubs = &mut stubs[..left];
    }

    /// Looks at them without taking any.
    #[inline(always)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Packet<'a>> + Clone + use<'a, '_> {
        let (arrivals, base) = (self.arrivals, self.base);
        self.stubs.iter().map(move |&stub| packet_of(stub, arrivals, base))
    }
}

impl<'a> Iterator for Packets<'a> {
    type Item = Packet<'a>;

    /// Takes the first.
    #[inline(always)]
    fn next(&mut self) -> Option<Packet<'a>> {
        self.stubs.split_off_first_mut().map(|&mut stub| packet_of(stub, self.arrivals, self.base))
    }
}

#[inline(always)]
pub(super) fn packet_of(stub: Stub, arrivals: &[Arrival], base: Time) -> Packet<'_> {
    let arrival = &arrivals[stub.place() as usize];
    (stub.time(base), arrival.address().port(), &arrival.header)
}
