//! Running the first event of each LP ahead of all others, [group](Event::group) by group.
//!
//! In a stage no LP can affect another, so only each one's own order matters. Where most have just one event, the kind of
//! the next can't be foreseen, and the processor would guess wrong at nearly each.

use std::hint::select_unpredictable;

use warpsim_model::kernel::{Contents, GROUPS, Narrow};
use warpsim_model::Event;

use crate::block::calendar::sorting::Ticket;
use crate::panics::hook;

/// A worker's memory for putting tickets in that order.
#[derive(Default)]
pub(in crate::block) struct Leaders {
    /// By place.
    groups: Vec<u8>,
    /// A stretch for each group, and one for the events that are not their LP's first.
    tickets: Vec<Ticket>,
}

impl Leaders {
    /// Returns the `sorted` tickets in the new order, and how many lead. Ranks that differ above their low `time_bits` are
    /// of different LPs.
    #[inline(never)]
    pub fn bring_forward<E: Event>(
        &mut self,
        sorted: &[Ticket],
        time_bits: u32,
        due: &Contents<E>,
    ) -> (&[Ticket], usize) {
        let (Self { groups, tickets }, count) = (self, sorted.len());
        groups.clear();
        hook("`group`", || {
            let packets = due.arrivals.iter().map(|it| E::from_packet(it.address().port(), &it.header));
            groups.extend(packets.map(|packet| packet.map_or(0, |packet| packet.group())));
            groups.extend(due.events.iter().map(|envelope| envelope.event.group()));
        });
        tickets.resize(tickets.len().max((GROUPS + 1) * count), Ticket::default());
        let (mut ends, mut last) = (std::array::from_fn::<_, { GROUPS + 1 }, _>(|nth| nth * count), u32::MAX);
        let (groups, tickets) = (&groups[..], &mut tickets[..]);
        for ticket in sorted {
            let leads = std::mem::replace(&mut last, ticket.rank >> time_bits) != last;
            let group = usize::from(groups[ticket.place as usize]) % GROUPS;
            let end = &mut ends[select_unpredictable(leads, group, GROUPS)];
            tickets[std::mem::replace(end, *end + 1)] = *ticket;
        }
        let (mut leaders, mut filled) = (0, ends[0]);
        for (nth, end) in ends.into_iter().enumerate().skip(1) {
            tickets.copy_within(nth * count..end, filled);
            (leaders, filled) = (filled, filled + end - nth * count);
        }
        (&tickets[..count], leaders)
    }
}
