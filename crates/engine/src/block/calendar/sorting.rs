//! Sorting a bucket's events in linear time, with next to no branches that could be mispredicted.

use std::cell::RefCell;
use std::cmp::Reverse;

use warpsim_model::Envelope;

use super::buckets::{Buckets, PAGE};

/// So few events are sorted by comparison.
const FEW: usize = 8;

thread_local! {
    /// One for each worker, and not for each block, so that they stay in the cache.
    static TICKETS: RefCell<[Vec<Ticket>; 2]> = const { RefCell::new([Vec::new(), Vec::new()]) };
}

/// Stands for an event, being smaller: the leading bits of its time within the bucket, and its place among the pages.
#[derive(Clone, Copy, Default)]
struct Ticket {
    rank: u32,
    place: u32,
}

/// Moves a bucket that is `1 << shift` picoseconds long to the empty list `sorted`, the earliest last.
///
/// A radix sort by two digits of the time leaves few ties, which comparison settles.
#[inline]
pub(super) fn sort<E: Copy>(
    buckets: &mut Buckets<E>,
    bucket: u64,
    shift: u32,
    sorted: &mut Vec<Envelope<E>>,
) {
    match buckets.size(bucket) {
        ..=FEW => {
            buckets.take(bucket, |_, page| sorted.extend_from_slice(page));
            by_comparison(sorted);
        }
        size if size <= 64 => by_digits::<E, 32>(buckets, bucket, shift, sorted),
        size if size <= 1024 => by_digits::<E, 128>(buckets, bucket, shift, sorted),
        _ => by_digits::<E, 1024>(buckets, bucket, shift, sorted),
    }
}

#[inline(never)]
#[expect(unsafe_code)]
fn by_digits<E: Copy, const BASE: usize>(
    buckets: &mut Buckets<E>,
    bucket: u64,
    shift: u32,
    sorted: &mut Vec<Envelope<E>>,
) {
    let (size, dropped) = (buckets.size(bucket), shift.saturating_sub(2 * BASE.ilog2()));
    let digits = |ticket: &Ticket| [ticket.rank as usize % BASE, ticket.rank as usize / BASE % BASE];
    TICKETS.with_borrow_mut(|[tickets, dealt]| {
        // For each digit, how many tickets have each value, and then where they go.
        let mut places = [[0_u32; 2]; BASE];
        tickets.clear();
        buckets.take(bucket, |page, events| {
            tickets.extend(events.iter().zip((page * PAGE) as u32..).map(|(envelope, place)| {
                let ticket = Ticket { rank: !(envelope.key.time().0 >> dropped) as u32, place };
                let [low, high] = digits(&ticket);
                places[low][0] += 1;
                places[high][1] += 1;
                ticket
            }));
        });
        let mut totals = [0, 0];
        for counts in &mut places {
            let before = std::mem::replace(counts, totals);
            totals = [totals[0] + before[0], totals[1] + before[1]];
        }
        dealt.resize(dealt.len().max(size), Ticket::default());
        let dealt = &mut dealt[..size];
        for ticket in tickets.iter() {
            dealt[next(&mut places[digits(ticket)[0]][0])] = *ticket;
        }
        sorted.reserve(size);
        let (pages, room) = (buckets.spare_pages(), &mut sorted.spare_capacity_mut()[..size]);
        for ticket in dealt.iter() {
            let envelope = &pages[ticket.place as usize / PAGE].events[ticket.place as usize % PAGE];
            room[next(&mut places[digits(ticket)[1]][1])].write(*envelope);
        }
        assert!(sorted.is_empty() && tickets.len() == size);
        // SAFETY: a counting sort of so many tickets gives each of the first `size` places to one of them.
        unsafe { sorted.set_len(size) };
    });
    settle_ties(sorted, dropped);
}

#[inline(always)]
fn next(place: &mut u32) -> usize {
    std::mem::replace(place, *place + 1) as usize
}

/// Finishes sorting events that are in order but for the `dropped` low bits of their times.
#[inline]
fn settle_ties<E: Copy>(mut rest: &mut [Envelope<E>], dropped: u32) {
    let rank = |envelope: &Envelope<E>| envelope.key.time().0 >> dropped;
    while let Some(place) =
        rest.array_windows().position(|[first, second]| first.key.time() <= second.key.time())
    {
        let is_tied = |envelope: &&Envelope<E>| rank(envelope) == rank(&rest[place]);
        let start = place - rest[..place].iter().rev().take_while(is_tied).count();
        let end = place + 2 + rest[place + 2..].iter().take_while(is_tied).count();
        by_comparison(&mut rest[start..end]);
        rest = &mut rest[end..];
    }
}

#[inline]
fn by_comparison<E: Copy>(events: &mut [Envelope<E>]) {
    events.sort_unstable_by_key(|envelope| Reverse(envelope.key));
}
