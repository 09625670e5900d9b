//! Finding a quantum's *leaders*: the events that are the first at their LPs.
//!
//! In a stage no LP can affect another, so leaders need no order. They are lined up by their [likeness](Event::likeness),
//! which lets the processor foresee their branches. Only the other events, the *followers*, are sorted.

use std::hint::select_unpredictable;

use warpsim_model::kernel::{Arrival, Contents, Envelope, Narrow};
use warpsim_model::{Event, LpId, Time};

use crate::panics::hook;

const LIKENESSES: usize = 4;

/// Some events, by their places among the quantum's packets followed by its envelopes.
#[derive(Default)]
pub(super) struct Roll {
    pub packets: Vec<u32>,
    pub envelopes: Vec<u32>,
}

/// A worker's memory for lining events up.
#[derive(Default)]
pub(super) struct Lineup {
    pub leaders: Roll,
    pub followers: Roll,
    /// By LP: the highest claim to be its first event, plus one if two events have made it.
    claims: Vec<u64>,
    /// All earlier quanta's claims are below this.
    floor: u64,
    /// A row for the leaders of each likeness, and one for the followers.
    rows: Vec<u32>,
}

impl Lineup {
    /// Lines up what is `due` at so many `lps` from the `first` on, in a bucket with this `base` and `time_scale`.
    #[inline(never)]
    pub fn arrange<E: Event>(
        &mut self,
        due: &Contents<E>,
        (first, lps): (u32, usize),
        (base, time_scale): (Time, u64),
    ) {
        const TIME_BITS: u32 = 15;
        let Self { leaders, followers, claims, floor, rows } = self;
        claims.resize(claims.len().max(lps), 0);
        *floor += 2 << TIME_BITS;
        let (floor, claims) = (*floor, &mut claims[..]);
        // The earlier it is, the higher.
        let claim = |to: LpId, since: Time| {
            (
                to.0.wrapping_sub(first) as usize,
                floor + 2 * (!since.0.wrapping_mul(time_scale) >> (u64::BITS - TIME_BITS)),
            )
        };
        let of_packet = |it: &Arrival| claim(it.address().to(), it.address().since(base));
        let of_envelope = |it: &Envelope<E>| claim(it.to, Time(it.key.time().0.wrapping_sub(base.0)));
        let mut stake =
            |(lp, claim): (usize, u64)| claims[lp] = claims[lp].max(claim) | u64::from(claims[lp] == claim);
        due.arrivals.iter().map(of_packet).for_each(&mut stake);
        due.events.iter().map(of_envelope).for_each(&mut stake);

        let row = |(lp, claim): (usize, u64), likeness: u8| {
            select_unpredictable(claims[lp] == claim, usize::from(likeness) % LIKENESSES, LIKENESSES)
        };
        let likeness =
            |it: &Arrival| E::from_packet(it.address().port(), &it.header).map_or(0, |it| it.likeness());
        hook("`likeness`", || {
            let of_packets = due.arrivals.iter().map(|it| row(of_packet(it), likeness(it)));
            deal(of_packets, 0, rows, [&mut leaders.packets, &mut followers.packets]);
            let of_envelopes = due.events.iter().map(|it| row(of_envelope(it), it.event.likeness()));
            deal(of_envelopes, due.arrivals.len(), rows, [&mut leaders.envelopes, &mut followers.envelopes]);
        });
    }
}

/// Lists the places from the `first` on by their rows.
#[inline(always)]
fn deal(
    rows_of_places: impl ExactSizeIterator<Item = usize>,
    first: usize,
    rows: &mut Vec<u32>,
    [leaders, followers]: [&mut Vec<u32>; 2],
) {
    let width = rows_of_places.len();
    rows.resize(rows.len().max((LIKENESSES + 1) * width), 0);
    let (rows, mut ends): (_, [usize; LIKENESSES + 1]) =
        (&mut rows[..], std::array::from_fn(|row| row * width));
    for (row, place) in rows_of_places.zip(first as u32..) {
        (rows[ends[row]], ends[row]) = (place, ends[row] + 1);
    }
    leaders.clear();
    followers.clear();
    for (row, end) in ends.into_iter().enumerate().filter(|&(row, end)| end > row * width) {
        if row < LIKENESSES { &mut *leaders } else { &mut *followers }
            .extend_from_slice(&rows[row * width..end]);
    }
}
