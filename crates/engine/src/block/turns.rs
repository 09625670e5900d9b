//! Grouping a stage's events by their LPs, each of which is then [advanced](super::quantum) in its turn.

use std::ops::Range;

use warpsim_model::kernel::{Arrival, Envelope, Key, Narrow, PacketRoom, Stub};
use warpsim_model::{LpId, Time};

/// With more LPs than this for each packet, it is quicker to mark those that have any than to look at all.
const SPARSE: usize = 2;

/// One LP's events.
#[derive(Clone)]
pub(super) struct LpTurn {
    /// Its place in the block.
    pub lp: u32,
    /// Its span of the stubs, and of the other events.
    pub packets: Range<usize>,
    pub others: Range<usize>,
}

impl LpTurn {
    /// That of one which has no events.
    pub fn idle(lp: u32) -> Self {
        Self { lp, packets: 0..0, others: 0..0 }
    }
}

#[derive(Default)]
pub(super) struct Turns {
    /// For each LP that has any event, in ascending order.
    pub turns: Vec<LpTurn>,
    /// They keep the order in which they were filed, which is that of time among the packets of one link.
    pub stubs: Vec<Stub>,
    /// The key and the place of each envelope that is no wake-up. Those of one LP are in no order.
    pub others: Vec<(Key, u32)>,
    pub room: PacketRoom,
    /// By LP: how many it has of both kinds, and a bit that says whether it has any event. All are zero between two stages.
    counts: Vec<[u32; 2]>,
    marks: Vec<u64>,
}

impl Turns {
    /// For the events of a block of these `lps`, in a bucket that begins at `base`.
    #[inline(never)]
    pub fn arrange<E>(
        &mut self,
        lps: Range<u32>,
        (arrivals, base): (&[Arrival], Time),
        events: &[Envelope<E>],
    ) {
        self.counts.resize(self.counts.len().max(lps.len()), [0; 2]);
        self.marks.resize(lps.len().div_ceil(64), 0);
        self.stubs.resize(self.stubs.len().max(arrivals.len()), Stub::default());
        self.others.resize(self.others.len().max(events.len()), (Key::ZERO, 0));
        let (counts, marks) = (&mut self.counts[..lps.len()], &mut self.marks[..]);
        let index = |lp: LpId| lp.0.wrapping_sub(lps.start) as usize;
        let receivers = arrivals.iter().map(|arrival| index(arrival.address().to()));
        receivers.clone().for_each(|lp| counts[lp][0] += 1);
        if lps.len() > SPARSE * arrivals.len() {
            receivers.for_each(|lp| marks[lp / 64] |= 1 << (lp % 64));
        } else {
            for (word, counts) in marks.iter_mut().zip(counts.chunks(64)) {
                *word = counts.iter().rfold(0, |word, &[count, _]| word << 1 | u64::from(count > 0));
            }
        }
        let mut has_others = false;
        for event in events {
            let (lp, is_other) = (index(event.to), !event.key.is_wake_up());
            marks[lp / 64] |= 1 << (lp % 64);
            counts[lp][1] += u32::from(is_other);
            has_others |= is_other;
        }
        allot(counts, marks, &mut self.turns);
        scatter((arrivals, base), lps.start, counts, &mut self.stubs);
        for (place, event) in (arrivals.len() as u32..).zip(if has_others { events } else { &[] }) {
            if !event.key.is_wake_up() {
                let [_, next] = &mut counts[index(event.to)];
                (self.others[*next as usize], *next) = ((event.key, place), *next + 1);
            }
        }
        self.turns.iter().for_each(|turn| counts[turn.lp as usize] = [0; 2]);
    }
}

/// Gives each LP that is marked a turn, and clears its mark. Its counts become the starts of its spans.
#[inline]
fn allot(counts: &mut [[u32; 2]], marks: &mut [u64], turns: &mut Vec<LpTurn>) {
    turns.clear();
    let mut starts = [0; 2];
    for (nth, word) in marks.iter_mut().enumerate() {
        let mut word = std::mem::take(word);
        while word != 0 {
            let lp = 64 * nth + word.trailing_zeros() as usize;
            let own = std::mem::replace(&mut counts[lp], starts);
            let [packets, others] =
                [0, 1].map(|kind| starts[kind] as usize..(starts[kind] + own[kind]) as usize);
            (starts, word) = ([packets.end as u32, others.end as u32], word & (word - 1));
            turns.push(LpTurn { lp: lp as u32, packets, others });
        }
    }
}

#[inline(never)]
fn scatter((arrivals, base): (&[Arrival], Time), first_lp: u32, starts: &mut [[u32; 2]], stubs: &mut [Stub]) {
    for (place, arrival) in arrivals.iter().enumerate() {
        let [next, _] = &mut starts[arrival.address().to().0.wrapping_sub(first_lp) as usize];
        (stubs[*next as usize], *next) = (Stub::new(arrival, place as u32, base), *next + 1);
    }
}
