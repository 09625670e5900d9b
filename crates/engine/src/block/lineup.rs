//! Finding a quantum's *leaders*: the events that are the first at their LPs.
//!
//! In a stage no LP can affect another, so leaders need no order. They are lined up by their [likeness](Event::likeness),
//! which lets the processor foresee their branches. Only the other events, the *followers*, are sorted.

use std::hint::select_unpredictable;

use warpsim_model::kernel::{Contents, Narrow};
use warpsim_model::{Event, LpId, Time};

use crate::panics::hook;

const LIKENESSES: usize = 4;

/// Some events, by their places among the quantum's packets followed by its envelopes.
#[derive(Default)]
pub(super) struct Roll {
    pub packets: Vec<u32>,
    pub envelopes: Vec<u32>,
}

/// An event's claim to be the first at its LP.
#[derive(Clone, Copy)]
struct Entry {
    lp_and_likeness: u32,
    claim: u32,
}

/// A worker's memory for lining events up.
#[derive(Default)]
pub(super) struct Lineup {
    pub leaders: Roll,
    pub followers: Roll,
    /// By LP: the highest claim to be its first event, plus one if two events have made it.
    claims: Vec<u32>,
    /// All earlier quanta's claims are below this.
    floor: u32,
    /// By place.
    entries: Vec<Entry>,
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
        let Self { leaders, followers, claims, floor, entries, rows } = self;
        claims.resize(claims.len().max(lps), 0);
        if floor.leading_zeros() == 0 {
            claims.fill(0);
            *floor = 0;
        }
        *floor += 2 << TIME_BITS;
        let (floor, claims) = (*floor, &mut claims[..]);
        let mut stake = |to: LpId, since: Time, likeness: u8| {
            // The earlier it is, the higher.
            let claim = floor + 2 * (!since.0.wrapping_mul(time_scale) >> (u64::BITS - TIME_BITS)) as u32;
            let lp = to.0.wrapping_sub(first);
            let known = &mut claims[lp as usize];
            *known = select_unpredictable(*known > claim, *known, claim) | u32::from(*known == claim);
            Entry { lp_and_likeness: lp * LIKENESSES as u32 + u32::from(likeness) % LIKENESSES as u32, claim }
        };
        entries.clear();
        hook(
            "`likeness`",
            #[inline(always)]
            || {
                entries.extend(due.arrivals.iter().map(
                    #[inline(always)]
                    |it| {
                        let likeness =
                            E::from_packet(it.address().port(), &it.header).map_or(0, |it| it.likeness());
                        stake(it.address().to(), it.address().since(base), likeness)
                    },
                ));
                entries.extend(due.events.iter().map(
                    #[inline(always)]
                    |it| stake(it.to, Time(it.key.time().0.wrapping_sub(base.0)), it.event.likeness()),
                ));
            },
        );
        let row = |&Entry { lp_and_likeness, claim }: &Entry| {
            let (lp, likeness) =
                (lp_and_likeness as usize / LIKENESSES, lp_and_likeness as usize % LIKENESSES);
            select_unpredictable(claims[lp] == claim, likeness, LIKENESSES)
        };
        let (packets, envelopes) = entries.split_at(due.arrivals.len());
        deal(packets.iter().map(row), 0, rows, [&mut leaders.packets, &mut followers.packets]);
        deal(
            envelopes.iter().map(row),
            packets.len(),
            rows,
            [&mut leaders.envelopes, &mut followers.envelopes],
        );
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
