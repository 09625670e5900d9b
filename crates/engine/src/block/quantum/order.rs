//! The order in which a quantum runs its events: by their keys, and first by their LPs' positions if it is staged.

use warpsim_model::kernel::{Arrival, Contents, Envelope, Key, Narrow, Places, SWITCHES};
use warpsim_model::{Event, LpId, Time};

use crate::block::calendar::Calendar;
use crate::block::calendar::sorting::{Sorter, Ticket, rank_among};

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
}
