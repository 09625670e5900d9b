//! Putting a stage's events in order for [visits](super::quantum): by their LPs, and then each LP's packets by their keys.
//!
//! Each LP's events are chained together as they were filed. Packets that come over one link were filed in their order, so
//! an endpoint's need no sorting.

use warpsim_model::kernel::{Arrival, Key, Narrow, REACH};
use warpsim_model::{LpId, PORTS, Time};

/// The end of a chain.
const NONE: u32 = u32::MAX;
const PORT_SHIFT: u32 = TIME_SHIFT - PORTS.ilog2();
const TIME_SHIFT: u32 = u64::BITS - REACH.0.ilog2();
/// A stage with more events than this has no itinerary.
pub(super) const MOST_EVENTS: usize = 1 << PORT_SHIFT;
/// So few packets are sorted by comparison.
const FEW: usize = 20;

/// Stands for a packet. From the top down it has its time within the bucket, its turn in that instant, and its place.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stub(u64);

impl Stub {
    #[inline(always)]
    pub fn since_base(self) -> Time {
        Time(self.0 >> TIME_SHIFT)
    }

    #[inline(always)]
    pub fn place(self) -> u32 {
        self.0 as u32 % MOST_EVENTS as u32
    }
}

/// One LP's events: the place of the last, and how many there are.
#[derive(Clone, Copy)]
struct Chain {
    last: u32,
    length: u32,
}

impl Chain {
    const EMPTY: Self = Self { last: NONE, length: 0 };
}

/// LPs are named by their places in the block.
#[derive(Default)]
pub(super) struct Itinerary {
    /// It begins with the LPs that have events, of which there are `count`.
    lps: Vec<u32>,
    count: usize,
    /// By LP.
    chains: Vec<Chain>,
    /// By place: the event that was filed before, for the same LP.
    previous: Vec<u32>,
    stubs: Vec<Stub>,
    dealt: Vec<Stub>,
}

impl Itinerary {
    /// Begins one for so many `events`, in a block of so many `lps`.
    #[inline]
    pub fn reset(&mut self, lps: usize, events: usize) {
        self.lps[..std::mem::take(&mut self.count)].iter().for_each(|&lp| self.chains[lp as usize] = Chain::EMPTY);
        if self.chains.len() < lps {
            self.chains.resize(lps, Chain::EMPTY);
            self.lps.resize(lps + 1, 0);
        }
        if self.previous.len() < events {
            self.previous.resize(events, NONE);
        }
    }

    /// Adds the events from the place `start` on, which are for these `receivers`.
    #[inline(never)]
    pub fn add(&mut self, start: usize, receivers: impl ExactSizeIterator<Item = LpId>, first_lp: u32) {
        let (lps, chains, mut count) = (&mut self.lps[..], &mut self.chains[..], self.count);
        for (nth, (previous, to)) in self.previous[start..].iter_mut().zip(receivers).enumerate() {
            let lp = to.0.wrapping_sub(first_lp);
            let chain = &mut chains[lp as usize];
            lps[count] = lp;
            count += usize::from(chain.length == 0);
            *previous = std::mem::replace(&mut chain.last, (start + nth) as u32);
            chain.length += 1;
        }
        self.count = count;
    }

    /// The LPs that have events.
    #[inline(always)]
    pub fn lps(&self) -> &[u32] {
        &self.lps[..self.count]
    }

    /// The places of an LP's events, the last first.
    #[inline(always)]
    pub fn places(&self, lp: u32) -> impl ExactSizeIterator<Item = u32> {
        let Chain { mut last, length } = self.chains[lp as usize];
        (0..length).map(move |_| {
            let previous = self.previous[last as usize];
            std::mem::replace(&mut last, previous)
        })
    }

    /// An LP's packets in their order, in a bucket of this `length` from `base` on. The places of its other events are
    /// given to `other`.
    #[inline(always)]
    pub fn packets(
        &mut self,
        lp: u32,
        arrivals: &[Arrival],
        [base, length]: [Time; 2],
        mut other: impl FnMut(u32),
    ) -> &[Stub] {
        let Chain { last: mut place, length: mut count } = self.chains[lp as usize];
        while count > 0 && place as usize >= arrivals.len() {
            other(place);
            (place, count) = (self.previous[place as usize], count - 1);
        }
        if self.stubs.len() < count as usize {
            self.make_room(count as usize);
        }
        let (stubs, previous) = (&mut self.stubs[..count as usize], &self.previous[..arrivals.len()]);
        let (mut next, mut in_order) = (Time::MAX, 0);
        for stub in stubs.iter_mut().rev() {
            let since = arrivals[place as usize].address().since(base);
            in_order += u32::from(since < next);
            *stub = Stub(since.0 << TIME_SHIFT | u64::from(place));
            (next, place) = (since, previous[place as usize]);
        }
        if in_order == count { stubs } else { sort(stubs, &mut self.dealt, arrivals, [base, length]) }
    }

    #[cold]
    fn make_room(&mut self, packets: usize) {
        self.stubs.resize(packets, Stub::default());
        self.dealt.resize(packets, Stub::default());
    }
}

/// Gives some `stubs` their turns, and returns them in order.
#[inline(never)]
fn sort<'a>(stubs: &'a mut [Stub], room: &'a mut [Stub], arrivals: &[Arrival], [base, length]: [Time; 2]) -> &'a [Stub] {
    let with_turn = |stub: Stub| {
        let (time, port) = (base.0.wrapping_add(stub.since_base().0), arrivals[stub.place() as usize].address().port());
        Stub(stub.0 | u64::from(Key::turn_of_port(Time(time), port)) << PORT_SHIFT)
    };
    let sorted = match stubs.len() {
        ..=FEW => {
            stubs.iter_mut().for_each(|stub| *stub = with_turn(*stub));
            return by_counting(stubs, room);
        }
        ..=96 => by_digits::<{ 1 << 5 }>(stubs, room, length, with_turn),
        _ => by_digits::<{ 1 << 7 }>(stubs, room, length, with_turn),
    };
    finish(sorted);
    sorted
}

/// Puts each stub after as many as are lower, which takes no branches.
#[inline(always)]
fn by_counting<'a>(stubs: &[Stub], room: &'a mut [Stub]) -> &'a [Stub] {
    for &stub in stubs {
        room[stubs.iter().filter(|&&other| other < stub).count()] = stub;
    }
    &room[..stubs.len()]
}

/// Sorts them nearly: by the top two digits of their times, and then by the lowest of their turns.
#[inline(always)]
fn by_digits<'a, const BASE: usize>(
    stubs: &mut [Stub],
    room: &'a mut [Stub],
    length: Time,
    with_turn: impl Fn(Stub) -> Stub,
) -> &'a mut [Stub] {
    let low = TIME_SHIFT + length.0.next_power_of_two().ilog2().saturating_sub(2 * BASE.ilog2());
    let shifts = [PORT_SHIFT, low, low + BASE.ilog2()];
    let digit = |stub: Stub, nth: usize| (stub.0 >> shifts[nth]) as usize % BASE;
    // For each digit, how many stubs have each value, and then where they go. With a fourth, all are summed at once.
    let mut places = [[0_u32; 4]; BASE];
    for stub in &mut *stubs {
        *stub = with_turn(*stub);
        (0..shifts.len()).for_each(|nth| places[digit(*stub, nth)][nth] += 1);
    }
    let mut totals = [0; 4];
    for counts in &mut places {
        let own = std::mem::replace(counts, totals);
        totals = std::array::from_fn(|nth| totals[nth] + own[nth]);
    }
    let mut deal =
    |nth: usize, from: &[Stub], to: &mut [Stub]| {
        for &stub in from {
            let place = &mut places[digit(stub, nth)][nth];
            to[*place as usize] = stub;
            *place += 1;
        }
    };
    let room = &mut room[..stubs.len()];
    deal(0, stubs, room);
    deal(1, room, stubs);
    deal(2, stubs, room);
    room
}

/// Sorts stubs of which few are out of order, and those not by much.
#[inline(always)]
fn finish(stubs: &mut [Stub]) {
    let mut patience = 4 * stubs.len();
    for nth in 1..stubs.len() {
        let (stub, mut hole) = (stubs[nth], nth);
        if stubs[nth - 1] < stub {
            continue;
        }
        std::hint::cold_path();
        while hole > 0 && stubs[hole - 1] > stub {
            (stubs[hole], hole) = (stubs[hole - 1], hole - 1);
        }
        stubs[hole] = stub;
        match patience.checked_sub(nth - hole) {
            Some(left) => patience = left,
            None => return stubs.sort_unstable(),
        }
    }
}
