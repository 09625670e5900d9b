//! Sorting a bucket's events in linear time, with next to no branches that could be mispredicted.

use std::cmp::Reverse;

use warpsim_model::Envelope;

use super::buckets::Buckets;

/// The most bits in each of the two digits.
const WIDEST_DIGIT: u32 = 11;
const MOST_BINS: usize = 1 << WIDEST_DIGIT;
/// So few events are sorted by comparison.
const FEW: usize = 8;

thread_local! {
    /// One for each worker, and not for each block, so that it stays in the cache.
    static SORTER: std::cell::RefCell<Sorter> = std::cell::RefCell::new(Sorter::new());
}

/// Room for sorting.
struct Sorter {
    tickets: [Vec<Ticket>; 2],
    /// For each digit, how many tickets have each value, and then where they go.
    bins: Box<[[u32; MOST_BINS]; 2]>,
}

/// Stands for an event, being smaller: the leading bits of its time within the bucket, and its place in the pool.
#[derive(Clone, Copy, Default)]
struct Ticket {
    digits: [u16; 2],
    place: u32,
}

/// Moves a bucket that is `1 << shift` picoseconds long to the empty list `sorted`, the earliest last.
///
/// A radix sort by the leading bits of the time leaves few ties, which comparison settles.
#[inline]
pub(super) fn sort<E: Copy>(
    buckets: &mut Buckets<E>,
    bucket: u64,
    shift: u32,
    sorted: &mut Vec<Envelope<E>>,
) {
    let size = buckets.size(bucket);
    if size <= FEW {
        buckets.take(bucket, |_, page| sorted.extend_from_slice(page));
        return by_comparison(sorted);
    }
    let bits = (size.ilog2() + 6).min(shift).div_ceil(2).clamp(1, WIDEST_DIGIT);
    SORTER.with_borrow_mut(|sorter| {
        let tickets = sorter.rank(buckets, bucket, shift.saturating_sub(2 * bits), bits);
        let pool = buckets.pool();
        sorted.extend(tickets.iter().map(|ticket| pool[ticket.place as usize]));
        settle_ties(tickets, sorted);
    });
}

impl Sorter {
    fn new() -> Self {
        Self { tickets: Default::default(), bins: Box::new([[0; MOST_BINS]; 2]) }
    }

    /// Empties a bucket, and returns its events' tickets, the earliest last. Each digit has so many `bits` of the
    /// time, above those that are `dropped`.
    #[inline]
    fn rank<E: Copy>(&mut self, buckets: &mut Buckets<E>, bucket: u64, dropped: u32, bits: u32) -> &[Ticket] {
        let (size, values) = (buckets.size(bucket), 1 << bits);
        if self.tickets[0].len() < size {
            self.tickets.iter_mut().for_each(|tickets| tickets.resize(size, Ticket::default()));
        }
        let ([tickets, dealt], [low, high]) = (&mut self.tickets, &mut *self.bins);
        let (tickets, dealt, mask, mut count) =
            (&mut tickets[..size], &mut dealt[..size], (values - 1) % MOST_BINS, 0);
        low[..values].fill(0);
        high[..values].fill(0);
        buckets.take(bucket, |first, page| {
            for ((ticket, envelope), place) in tickets[count..].iter_mut().zip(page).zip(first as u32..) {
                let rank = !(envelope.key.time().0 >> dropped) as usize;
                let digits = [rank & mask, rank >> bits & mask];
                low[digits[0]] += 1;
                high[digits[1]] += 1;
                *ticket = Ticket { digits: digits.map(|digit| digit as u16), place };
            }
            count += page.len();
        });
        let mut totals = [0, 0];
        for (low, high) in low[..values].iter_mut().zip(&mut high[..values]) {
            totals = [
                totals[0] + std::mem::replace(low, totals[0]),
                totals[1] + std::mem::replace(high, totals[1]),
            ];
        }
        deal::<0>(tickets, dealt, low);
        deal::<1>(dealt, tickets, high);
        tickets
    }
}

/// A stable counting sort by one digit, given where each of its values begins.
#[inline(always)]
fn deal<const DIGIT: usize>(from: &[Ticket], to: &mut [Ticket], starts: &mut [u32; MOST_BINS]) {
    for ticket in from {
        let place = &mut starts[usize::from(ticket.digits[DIGIT]) % MOST_BINS];
        to[*place as usize] = *ticket;
        *place += 1;
    }
}

#[inline]
fn settle_ties<E: Copy>(tickets: &[Ticket], sorted: &mut [Envelope<E>]) {
    let mut rest = 0;
    while let Some(gap) = tickets[rest..].windows(2).position(|pair| pair[0].digits == pair[1].digits) {
        let tied = &tickets[rest + gap..];
        let ties = tied.iter().take_while(|ticket| ticket.digits == tied[0].digits).count();
        by_comparison(&mut sorted[rest + gap..][..ties]);
        rest += gap + ties;
    }
}

#[inline]
fn by_comparison<E: Copy>(events: &mut [Envelope<E>]) {
    events.sort_unstable_by_key(|envelope| Reverse(envelope.key));
}
