//! Putting a stage's events in order for [visits](crate::Visits): by their LPs, and then each LP's packets by their keys.
//!
//! Each LP's events are chained together as they were filed. Packets that come over one link were filed in their order, so
//! an endpoint's need no sorting.

use super::Arrival;
use super::stubs::{self, Stub};
use crate::wires::batch::LaneRoom;
use crate::{Batch, LpId, Time};

/// One LP's events: the place of the last, and how many there are.
#[derive(Clone, Copy, Default)]
struct Chain {
    last: u32,
    length: u32,
}

/// The places of an LP's events, the last first.
#[derive(Clone)]
pub struct Thread<'a> {
    chain: Chain,
    previous: &'a [u32],
}

impl Iterator for Thread<'_> {
    type Item = u32;

    #[inline(always)]
    fn next(&mut self) -> Option<u32> {
        let Chain { last, length } = self.chain;
        self.chain = Chain { length: length.checked_sub(1)?, last: self.previous[last as usize] };
        Some(last)
    }

    #[inline(always)]
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.chain.length as usize, Some(self.chain.length as usize))
    }
}

impl ExactSizeIterator for Thread<'_> {}

/// LPs are named by their places in the block.
#[derive(Default)]
pub struct Itinerary {
    /// Those that have events.
    lps: Vec<u32>,
    /// By LP.
    chains: Vec<Chain>,
    /// By place: the event that was filed before, for the same LP.
    previous: Vec<u32>,
    stubs: Vec<Stub>,
    dealt: Vec<Stub>,
    lanes: LaneRoom,
}

impl Itinerary {
    /// Begins one for so many `events`, in a block of so many `lps`.
    #[inline]
    pub fn reset(&mut self, lps: usize, events: usize) {
        self.lps.drain(..).for_each(|lp| self.chains[lp as usize] = Chain::default());
        if self.chains.len() < lps {
            self.chains.resize(lps, Chain::default());
        }
        if self.previous.len() < events {
            self.previous.resize(events, 0);
        }
    }

    /// Adds the events from the place `start` on, which are for these `receivers`.
    #[inline(never)]
    pub fn add(&mut self, start: usize, receivers: impl ExactSizeIterator<Item = LpId>, first_lp: u32) {
        let chains = &mut self.chains[..];
        for (nth, (previous, to)) in self.previous[start..].iter_mut().zip(receivers).enumerate() {
            let lp = to.0.wrapping_sub(first_lp);
            let chain = &mut chains[lp as usize];
            if chain.length == 0 {
                self.lps.push(lp);
            }
            *previous = std::mem::replace(&mut chain.last, (start + nth) as u32);
            chain.length += 1;
        }
    }

    /// The LPs that have events.
    #[inline(always)]
    pub fn lps(&self) -> &[u32] {
        &self.lps
    }

    /// The places of an LP's events, the last first.
    #[inline(always)]
    pub fn places(&self, lp: u32) -> Thread<'_> {
        Thread { chain: self.chains[lp as usize], previous: &self.previous }
    }

    /// Takes out an LP's last event, if its place is `first` or later.
    #[inline(always)]
    pub fn take_from(&mut self, lp: u32, first: usize) -> Option<u32> {
        let mut places = self.places(lp);
        let place = places.next().filter(|&place| place as usize >= first)?;
        self.chains[lp as usize] = places.chain;
        Some(place)
    }

    /// An LP's events, which must all be `arrivals` of a quantum from `base` to `end`.
    #[inline(always)]
    pub fn batch<'a>(&'a mut self, lp: u32, arrivals: &'a [Arrival], [base, end]: [Time; 2]) -> Batch<'a> {
        let places = Thread { chain: self.chains[lp as usize], previous: &self.previous };
        Batch { arrivals, places, base, end, room: &mut self.lanes }
    }

    /// The same in their order, in a bucket of this `length`.
    #[inline(always)]
    pub fn sorted(&mut self, lp: u32, arrivals: &[Arrival], [base, length]: [Time; 2]) -> &[Stub] {
        let Chain { last: mut place, length: count } = self.chains[lp as usize];
        if self.stubs.len() < count as usize {
            self.make_room(count as usize);
        }
        let (stubs, previous) = (&mut self.stubs[..count as usize], &self.previous[..arrivals.len()]);
        let (mut next, mut in_order) = (Time::MAX, 0);
        for stub in stubs.iter_mut().rev() {
            *stub = Stub::new(&arrivals[place as usize], place, base);
            let since_base = stub.time(Time::ZERO);
            in_order += u32::from(since_base < next);
            (next, place) = (since_base, previous[place as usize]);
        }
        if in_order == count { stubs } else { stubs::sort(stubs, &mut self.dealt, arrivals, [base, length]) }
    }

    #[cold]
    fn make_room(&mut self, packets: usize) {
        self.stubs.resize(packets, Stub::default());
        self.dealt.resize(packets, Stub::default());
    }
}
