//! Sorting a day's events in linear time, with next to no branches that could be guessed wrong.

use std::cmp::Reverse;

use warpsim_model::Envelope;

use super::buckets::Days;

/// The bits of a digit.
const DIGIT: u32 = 7;
const BINS: usize = 1 << DIGIT;
/// So few events are sorted by comparison.
const FEW: usize = 16;

/// Room for sorting.
#[derive(Default)]
pub(super) struct Sorter {
    tickets: Vec<Ticket>,
    dealt: Vec<Ticket>,
}

/// Stands for an event, being smaller.
#[derive(Clone, Copy, Default)]
struct Ticket {
    /// The leading digits of its time of day.
    rank: u32,
    place: u32,
}

impl Sorter {
    /// Moves a day that is `1 << shift` picoseconds long to the empty list `sorted`, the earliest last.
    ///
    /// A radix sort by the leading digits of the time leaves few ties, which comparison settles.
    #[inline]
    pub fn sort<E: Copy>(&mut self, days: &mut Days<E>, day: u64, shift: u32, sorted: &mut Vec<Envelope<E>>) {
        let size = days.size(day);
        if size <= FEW {
            days.take(day, |_, page| sorted.extend_from_slice(page));
            return by_comparison(sorted);
        }
        let digits = (size.ilog2() + 3).min(shift).div_ceil(DIGIT).clamp(1, 4);
        let dropped = shift.saturating_sub(digits * DIGIT);
        self.tickets.clear();
        days.take(day, |first, page| {
            self.tickets.extend(page.iter().enumerate().map(|(line, envelope)| Ticket {
                rank: !(envelope.key.time().0 >> dropped) as u32,
                place: (first + line) as u32,
            }));
        });
        for digit in 0..digits {
            self.deal(digit * DIGIT);
        }
        let pool = days.pool();
        sorted.extend(self.tickets.iter().map(|ticket| pool[ticket.place as usize]));

        let mut rest = 0;
        while let Some(gap) = self.tickets[rest..].windows(2).position(|pair| pair[0].rank == pair[1].rank) {
            let tied = &self.tickets[rest + gap..];
            let ties = tied.iter().take_while(|ticket| ticket.rank == tied[0].rank).count();
            by_comparison(&mut sorted[rest + gap..][..ties]);
            rest += gap + ties;
        }
    }

    /// A stable counting sort by the digit that begins at the bit `lowest`.
    #[inline(never)]
    fn deal(&mut self, lowest: u32) {
        let bin = |ticket: &Ticket| (ticket.rank >> lowest) as usize % BINS;
        let mut starts = [0_u32; BINS];
        self.tickets.iter().for_each(|ticket| starts[bin(ticket)] += 1);
        let mut total = 0;
        for start in &mut starts {
            total += std::mem::replace(start, total);
        }
        self.dealt.resize(self.tickets.len(), Ticket::default());
        let dealt = &mut self.dealt[..];
        for ticket in &self.tickets {
            let place = &mut starts[bin(ticket)];
            dealt[*place as usize] = *ticket;
            *place += 1;
        }
        std::mem::swap(&mut self.tickets, &mut self.dealt);
    }
}

#[inline]
fn by_comparison<E: Copy>(events: &mut [Envelope<E>]) {
    events.sort_unstable_by_key(|envelope| Reverse(envelope.key));
}
