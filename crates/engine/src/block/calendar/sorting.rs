//! Sorting a bucket's events in linear time, with next to no branches that could be mispredicted.
//!
//! The events stay where they are. What is sorted is a [`Ticket`] for each.

use warpsim_model::kernel::Envelope;
use zerocopy::transmute;

/// So few events are sorted by comparison.
const FEW: usize = 12;

/// A *rank* is a coarse guide to an event's place in the order, and has so many bits.
pub(in crate::block) const RANK_BITS: u32 = 20;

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
}

/// The bits of each of the two digits by which so many events are sorted.
#[inline]
pub(in crate::block) fn digit_bits(events: usize) -> u32 {
    match events {
        ..=48 => 5,
        49..=768 => 7,
        _ => RANK_BITS / 2,
    }
}

/// The leading `bits` of a time within its bucket, which is `1 << shift` picoseconds long.
#[inline(always)]
pub(in crate::block) fn time_digits<E>(envelope: &Envelope<E>, shift: u32, bits: u32) -> u32 {
    envelope.key.time().0.rotate_right(shift.wrapping_sub(bits)) as u32 % (1 << bits)
}

impl Sorter {
    /// The tickets of `events`, by their ranks and then by their keys. A rank has two [digits](digit_bits), whose
    /// width `rank` is told.
    #[inline(always)]
    pub fn sort<E>(&mut self, events: &[Envelope<E>], rank: impl Fn(&Envelope<E>, u32) -> u32) -> &[Ticket] {
        if self.tickets.len() < events.len() {
            self.tickets.resize(events.len(), Ticket::default());
            self.dealt.resize(events.len(), Ticket::default());
        }
        match (events.len(), digit_bits(events.len())) {
            (..=FEW, bits) => {
                for (event, place) in events.iter().zip(0..) {
                    let (ticket, mut hole) = (Ticket { rank: rank(event, bits), place }, place as usize);
                    while hole > 0 && self.tickets[hole - 1].rank > ticket.rank {
                        (self.tickets[hole], hole) = (self.tickets[hole - 1], hole - 1);
                    }
                    self.tickets[hole] = ticket;
                }
            }
            (_, 5) => self.by_digits::<E, { 1 << 5 }>(events, rank),
            (_, 7) => self.by_digits::<E, { 1 << 7 }>(events, rank),
            _ => self.by_digits::<E, { 1 << (RANK_BITS / 2) }>(events, rank),
        }
        let tickets = &mut self.tickets[..events.len()];
        if tickets.len() > 1 {
            settle_ties(tickets, events);
        }
        tickets
    }

    #[inline(never)]
    fn by_digits<E, const BASE: usize>(
        &mut self,
        events: &[Envelope<E>],
        rank: impl Fn(&Envelope<E>, u32) -> u32,
    ) {
        let digits = |ticket: &Ticket| [ticket.rank as usize % BASE, ticket.rank as usize / BASE % BASE];
        let (tickets, dealt) = (&mut self.tickets[..events.len()], &mut self.dealt[..events.len()]);
        // For each digit, how many tickets have each value, and then where they go.
        let mut places = [[0_u32; 2]; BASE];
        for (place, (ticket, event)) in tickets.iter_mut().zip(events).enumerate() {
            *ticket = Ticket { rank: rank(event, BASE.ilog2()), place: place as u32 };
            let [low, high] = digits(ticket);
            places[low][0] += 1;
            places[high][1] += 1;
        }
        // Both digits' sums are taken in one word.
        let mut totals = 0_u64;
        for counts in &mut places {
            let before: u64 = transmute!(std::mem::replace(counts, transmute!(totals)));
            totals += before;
        }
        for ticket in tickets.iter() {
            dealt[next(&mut places[digits(ticket)[0]][0])] = *ticket;
        }
        for ticket in dealt.iter() {
            tickets[next(&mut places[digits(ticket)[1]][1])] = *ticket;
        }
    }
}

#[inline(always)]
fn next(place: &mut u32) -> usize {
    std::mem::replace(place, *place + 1) as usize
}

/// Puts the tickets of each rank in the order of their events' keys.
#[inline(never)]
fn settle_ties<E>(mut rest: &mut [Ticket], events: &[Envelope<E>]) {
    let key = |ticket: &Ticket| events[ticket.place as usize].key;
    while let Some(start) = rest.array_windows().position(|[first, second]| first.rank == second.rank) {
        let more = rest[start + 2..].iter().take_while(|ticket| ticket.rank == rest[start].rank).count();
        let tied;
        (tied, rest) = rest[start..].split_at_mut(2 + more);
        match tied {
            [first, second] => {
                let is_in_order = key(first) < key(second);
                (*first, *second) =
                    std::hint::select_unpredictable(is_in_order, (*first, *second), (*second, *first));
            }
            _ => tied.sort_unstable_by_key(key),
        }
    }
}
