//! Fetching ahead for the events of a quantum whose LPs may have left the cache.
//!
//! Whether the next event is a packet or an envelope can't be foreseen. So a packet fetches for later packets, and an
//! envelope for later envelopes, and the processor has only one such branch to guess for each event.

use std::ops::Range;

use warpsim_model::kernel::{Arrival, Narrow};
use warpsim_model::{Event, Model};

use super::run::Run;
use crate::fetch::{AHEAD, anticipate, fetch_head, fetch_lp};

impl<M: Model> Run<'_, M> {
    /// Notes the places of the packets in their order, and then those of the envelopes. Fetches the first few LPs of each.
    #[inline(never)]
    pub fn begin_fetching(&mut self) {
        let (packets, all) = (self.packet_tickets, self.tickets.len());
        let (by_kind, mut packets_seen) = (&mut self.notes[..], 0);
        for (seen, ticket) in self.tickets.iter().enumerate() {
            let is_packet = (ticket.place as usize) < self.arrivals.len();
            let nth = std::hint::select_unpredictable(is_packet, packets_seen, packets + seen - packets_seen);
            by_kind[nth] = ticket.place;
            packets_seen += usize::from(is_packet);
        }
        for kind in [0..packets, packets..all] {
            for &place in self.notes.get(kind).unwrap_or_default().iter().take(2 * AHEAD) {
                fetch_lp(self.receiver(place), self.lps, self.block.start);
            }
        }
    }

    /// Fetches for the packets that are a few after the `nth` of that list.
    #[inline(always)]
    pub fn fetch_for_packets(&self, nth: usize) {
        let ahead = |places| self.arrivals.get(*self.notes.get(nth + places)? as usize);
        ahead(2 * AHEAD).inspect(|far| fetch_lp(far.address().to(), self.lps, self.block.start));
        if let Some(near) = ahead(AHEAD) {
            self.anticipate_packet(near);
        }
    }

    /// The same for envelopes.
    #[inline(always)]
    pub fn fetch_for_envelopes(&self, nth: usize) {
        let ahead = |places| self.events.get(*self.notes.get(nth + places)? as usize - self.arrivals.len());
        ahead(2 * AHEAD).inspect(|far| fetch_lp(far.to, self.lps, self.block.start));
        if let Some(near) = ahead(AHEAD) {
            anticipate(self.call.model, (near.to, &near.event), self.lps, self.block.start);
        }
    }

    /// Fetches the LPs of those of these `tickets` that there are.
    #[inline(never)]
    pub fn fetch_switches(&self, tickets: Range<usize>) {
        for ticket in &self.tickets[tickets.start..self.tickets.len().min(tickets.end)] {
            match self.arrivals.get(ticket.place as usize) {
                Some(arrival) => fetch_head(arrival.address().to(), self.lps, self.block.start),
                None => fetch_lp(self.receiver(ticket.place), self.lps, self.block.start),
            }
        }
    }

    /// Fetches for all the envelopes, in loops so short that their misses overlap. Warming switches up brings in only what
    /// their packets need.
    #[inline(never)]
    pub fn anticipate_envelopes(&self) {
        self.events.iter().for_each(|it| fetch_lp(it.to, self.lps, self.block.start));
        for envelope in self.events.iter() {
            anticipate(self.call.model, (envelope.to, &envelope.event), self.lps, self.block.start);
        }
    }

    #[inline(always)]
    fn anticipate_packet(&self, arrival: &Arrival) {
        if let Some(event) = &M::Event::from_packet(arrival.address().port(), &arrival.header) {
            anticipate(self.call.model, (arrival.address().to(), event), self.lps, self.block.start);
        }
    }
}
