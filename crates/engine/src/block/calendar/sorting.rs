//! Sorting a bucket's events in linear time, with next to no branches that could be mispredicted.
//!
//! The events stay where they are. What is sorted is a [`Ticket`] for each.

use warpsim_model::kernel::Key;
use zerocopy::transmute;

/// So few events are sorted by comparison.
const FEW: usize = 12;
/// So many events of one instant and one rank are sorted by comparing all pairs, which takes no branches.
const MOST_COUNTED: usize = 32;

/// Stands for an event, being smaller.
#[derive(Clone, Copy, Default)]
#[repr(C, align(8))]
pub(in crate::block) struct Ticket {
    pub rank: u32,
    pub place: u32,
}

/// A worker's memory for sorting.
#[derive(Default)]
pub(in crate::block) struct Sorter {
    tickets: Vec<Ticket>,
    dealt: Vec<Ticket>,
    /// The keys and the places of the events that have one rank.
    tied: Vec<(Key, u32)>,
}

/// The bits of each of the two digits of the ranks by which so many events are sorted.
#[inline]
fn digit_bits(events: usize) -> u32 {
    match events {
        ..=64 => 5,
        65..=768 => 7,
        _ => 10,
    }
}

/// A *rank* is a coarse guide to an event's place in the order: the top two digits of a `fraction` that rises with it.
#[inline(always)]
pub(in crate::block) fn rank_among(events: usize, fraction: u64) -> u32 {
    (fraction >> (u64::BITS - 2 * digit_bits(events))) as u32
}

pub(in crate::block) trait Fractions: ExactSizeIterator<Item = u64> {}

impl<T: ExactSizeIterator<Item = u64>> Fractions for T {}

impl Sorter {
    /// The tickets of some events, by the [ranks](rank_among) of their fractions, and then by the `key` at each place.
    /// The fractions come in two parts, each of which gets a loop of its own.
    #[inline(always)]
    pub fn sort(
        &mut self,
        first: impl Fractions,
        second: impl Fractions,
        key: impl Fn(u32) -> Key,
    ) -> &mut [Ticket] {
        let events = first.len() + second.len();
        if self.tickets.len() < events {
            self.tickets.resize(events, Ticket::default());
            self.dealt.resize(events, Ticket::default());
        }
        match (events, digit_bits(events)) {
            (..=FEW, _) => {
                for (place, fraction) in first.chain(second).enumerate() {
                    let (mut hole, rank) = (place, rank_among(FEW, fraction));
                    while hole > 0 && self.tickets[hole - 1].rank > rank {
                        (self.tickets[hole], hole) = (self.tickets[hole - 1], hole - 1);
                    }
                    self.tickets[hole] = Ticket { rank, place: place as u32 };
                }
            }
            (_, 5) => self.by_digits::<{ 1 << 5 }>(first, second),
            (_, 7) => self.by_digits::<{ 1 << 7 }>(first, second),
            _ => self.by_digits::<{ 1 << 10 }>(first, second),
        }
        let tickets = &mut self.tickets[..events];
        if let Some(first) = first_tie(tickets) {
            settle_ties(&mut tickets[first..], key, &mut self.tied);
        }
        tickets
    }

    #[inline(never)]
    fn by_digits<const BASE: usize>(&mut self, first: impl Fractions, second: impl Fractions) {
        let digits = |ticket: &Ticket| [ticket.rank as usize % BASE, ticket.rank as usize / BASE % BASE];
        let (start, events) = (first.len(), first.len() + second.len());
        let (tickets, dealt) = (&mut self.tickets[..events], &mut self.dealt[..events]);
        // For each digit, how many tickets have each value, and then where they go.
        let mut places = [[0_u32; 2]; BASE];
        issue(&mut tickets[..start], 0, first, &mut places);
        issue(&mut tickets[start..], start, second, &mut places);
        // Both digits' sums are taken in one word.
        let mut totals = 0_u64;
        for counts in &mut places {
            let before: u64 = transmute!(std::mem::replace(counts, transmute!(totals)));
            totals += before;
        }
        assert!(totals as u32 as usize == events, "an event has no ticket");
        // SAFETY: the tickets are the very ones that were counted, so each digit's places are a permutation of theirs.
        #[expect(unsafe_code)]
        unsafe {
            in_fours(tickets, |ticket| {
                *dealt.get_unchecked_mut(next(&mut places[digits(ticket)[0]][0])) = *ticket
            });
            in_fours(dealt, |ticket| {
                *tickets.get_unchecked_mut(next(&mut places[digits(ticket)[1]][1])) = *ticket
            });
        }
    }
}

/// A loop that the compiler would not unroll.
#[inline(always)]
fn in_fours(tickets: &[Ticket], mut deal: impl FnMut(&Ticket)) {
    let (fours, rest) = tickets.as_chunks::<4>();
    fours.iter().for_each(|four| four.iter().for_each(&mut deal));
    rest.iter().for_each(deal);
}

/// Fills in the tickets of the events from the place `start` on, and counts their digits.
#[inline(always)]
fn issue<const BASE: usize>(
    tickets: &mut [Ticket],
    start: usize,
    fractions: impl Fractions,
    counts: &mut [[u32; 2]; BASE],
) {
    for (nth, (ticket, fraction)) in tickets.iter_mut().zip(fractions).enumerate() {
        let rank = (fraction >> (u64::BITS - 2 * BASE.ilog2())) as usize;
        *ticket = Ticket { rank: rank as u32, place: (start + nth) as u32 };
        counts[rank % BASE][0] += 1;
        counts[rank / BASE][1] += 1;
    }
}

#[inline(always)]
fn next(place: &mut u32) -> usize {
    std::mem::replace(place, *place + 1) as usize
}

/// The first ticket that has the same rank as the next.
#[inline(always)]
fn first_tie(tickets: &[Ticket]) -> Option<usize> {
    let is_tie = |[first, second]: &[Ticket; 2]| first.rank == second.rank;
    let mut rest = tickets;
    while let Some(five) = rest.first_chunk::<5>() {
        if let Some(nth) = five.array_windows().position(is_tie) {
            return Some(tickets.len() - rest.len() + nth);
        }
        rest = &rest[4..];
    }
    Some(tickets.len() - rest.len() + rest.array_windows().position(is_tie)?)
}

/// Sorts a few tickets whose events are of one instant, as those of a collective in lockstep are. Returns false, and
/// changes nothing, if they are not.
#[inline(always)]
fn sort_instant(tied: &mut [Ticket], key: impl Fn(u32) -> Key) -> bool {
    const NTH_BITS: u32 = MOST_COUNTED.ilog2();
    let (mut words, mut places) = ([u64::MAX; MOST_COUNTED], [0; MOST_COUNTED]);
    let start = Key::at(key(tied[0].place).time()).to_bits();
    for (nth, ((ticket, word), place)) in tied.iter().zip(&mut words).zip(&mut places).enumerate() {
        let order = key(ticket.place).to_bits() ^ start;
        if order >> (u64::BITS - NTH_BITS) > 0 {
            return false;
        }
        (*word, *place) = ((order as u64) << NTH_BITS | nth as u64, ticket.place);
    }
    let fours = &words.as_chunks::<4>().0[..tied.len().div_ceil(4)];
    for (&word, place) in words[..tied.len()].iter().zip(places) {
        let lower = |four: &[u64; 4]| four.iter().map(|&other| usize::from(other < word)).sum::<usize>();
        tied[fours.iter().map(lower).sum::<usize>()].place = place;
    }
    true
}

/// Puts the tickets of each rank in the order of their keys.
#[inline(never)]
fn settle_ties(mut rest: &mut [Ticket], key: impl Fn(u32) -> Key, room: &mut Vec<(Key, u32)>) {
    while let Some(start) = first_tie(rest) {
        let more = rest[start + 2..].iter().take_while(|ticket| ticket.rank == rest[start].rank).count();
        let tied;
        (tied, rest) = rest[start..].split_at_mut(2 + more);
        if let [first, second] = tied {
            let is_in_order = key(first.place) < key(second.place);
            (*first, *second) =
                std::hint::select_unpredictable(is_in_order, (*first, *second), (*second, *first));
            continue;
        }
        if tied.len() <= MOST_COUNTED && sort_instant(tied, &key) {
            continue;
        }
        room.extend(tied.iter().map(|ticket| (key(ticket.place), ticket.place)));
        room.sort_unstable_by_key(|&(key, _)| key);
        tied.iter_mut().zip(room.drain(..)).for_each(|(ticket, (_, place))| ticket.place = place);
    }
}
