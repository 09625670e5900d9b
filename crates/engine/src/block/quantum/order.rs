//! The order in which a quantum runs its events: by their keys, and first by their LPs' positions if it is staged.

use std::hint::select_unpredictable;

use warpsim_model::kernel::{Arrival, Contents, Envelope, Key, Narrow, Places, SWITCHES};
use warpsim_model::{Event, LpId, Time};

use crate::block::calendar::Calendar;
use crate::block::calendar::sorting::{Sorter, Ticket, rank_among};
use crate::block::lineup::Roll;

#[derive(Clone, Copy)]
pub(super) struct Order<'a> {
    pub places: &'a Places,
    /// When the bucket begins.
    pub base: Time,
    /// The stage that is running, unless all are.
    pub stage: Option<usize>,
    /// How many events are sorted.
    events: usize,
    /// The bits of a fraction that are for the position, and what moves a time within the bucket to just below those.
    position_mask: u64,
    time_scale: u64,
}

impl<'a> Order<'a> {
    /// For so many `events` in the calendar's first bucket.
    #[inline]
    pub fn new(calendar: &'a Calendar<impl Event>, stage: Option<usize>, events: usize) -> Self {
        let (places, base) = (calendar.places(), calendar.base());
        let bits = stage.map_or(0, |stage| places.bits(stage));
        let (position_mask, time_scale) = (!(u64::MAX >> bits), calendar.time_scale() >> bits);
        Self { places, base, stage, events, position_mask, time_scale }
    }

    /// Whether a packet at this LP is offered to the model's hop.
    #[inline(always)]
    pub fn may_hop(&self, lp: LpId) -> bool {
        self.stage.unwrap_or_else(|| self.places.stage(lp)) == SWITCHES
    }

    /// Gives that of the [rank](Self::rank) of an event that is due so long after the base.
    #[inline(always)]
    fn fractions(&self) -> impl Fn(LpId, Time) -> u64 + Copy + 'a {
        let (position, Self { position_mask, time_scale, .. }) = (self.places.positions(), *self);
        move |to, since| position(to) & position_mask | since.0.wrapping_mul(time_scale)
    }

    /// Events run in the order of their ranks, and then of their keys.
    #[inline(always)]
    pub fn rank(&self, to: LpId, time: Time) -> u32 {
        rank_among(self.events, self.fractions()(to, time - self.base))
    }

    /// The key of the event at a *place*, which is an index among the quantum's packets followed by its envelopes.
    #[inline(always)]
    pub fn key_at<E>(&self, place: u32, arrivals: &[Arrival], events: &[Envelope<E>]) -> Key {
        match arrivals.get(place as usize) {
            Some(arrival) => arrival.key(self.base),
            None => events[place as usize - arrivals.len()].key,
        }
    }

    /// The tickets of the packets and the envelopes that are `due`.
    #[inline(always)]
    pub fn sort<'s, E>(self, due: &Contents<E>, sorter: &'s mut Sorter) -> &'s [Ticket] {
        let (arrivals, events) = (&due.arrivals[..], &due.events[..]);
        let (fraction, base) = (self.fractions(), self.base);
        let of_arrivals =
            arrivals.iter().map(Arrival::address).map(move |at| fraction(at.to(), at.since(base)));
        let of_events = events.iter().map(move |event| fraction(event.to, event.key.time() - base));
        sorter.sort(of_arrivals, of_events, |place| self.key_at(place, arrivals, events))
    }

    /// The same for `some` of them.
    #[inline(never)]
    pub fn sort_some<'s, E>(self, due: &Contents<E>, some: &Roll, sorter: &'s mut Sorter) -> &'s [Ticket] {
        let (arrivals, events, Roll { packets, envelopes }) = (&due.arrivals[..], &due.events[..], some);
        let (fraction, base) = (self.fractions(), self.base);
        let addresses = packets.iter().map(|&place| arrivals[place as usize].address());
        let of_arrivals = addresses.map(move |at| fraction(at.to(), at.since(base)));
        let of_events = envelopes.iter().map(|&place| &events[place as usize - arrivals.len()]);
        let of_events = of_events.map(move |event| fraction(event.to, event.key.time() - base));
        let place_of = |nth: u32| {
            let is_packet = (nth as usize) < packets.len();
            let (list, before) = select_unpredictable(is_packet, (packets, 0), (envelopes, packets.len()));
            list[nth as usize - before]
        };
        let tickets = sorter.sort(of_arrivals, of_events, |nth| self.key_at(place_of(nth), arrivals, events));
        tickets.iter_mut().for_each(|ticket| ticket.place = place_of(ticket.place));
        tickets
    }
}
