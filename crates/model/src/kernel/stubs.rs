//! Sorting the packets of one LP. Each has a word that compares as its key does, so ties take no second look.

use super::{Arrival, Narrow, REACH};
use crate::{Key, PORTS, Time};

const PORT_SHIFT: u32 = TIME_SHIFT - PORTS.ilog2();
const TIME_SHIFT: u32 = u64::BITS - REACH.0.ilog2();
/// So few packets are sorted by comparing all pairs.
const FEW: usize = 24;

/// Stands for a packet. From the top down it has its time within the bucket, its turn in that instant, and its place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(transparent)]
pub struct Stub(u64);

impl Stub {
    /// Places are below this.
    pub const PLACES: usize = 1 << PORT_SHIFT;

    /// It comes after all that stand for packets.
    pub const LAST: Self = Self(u64::MAX);

    /// It has no turn yet.
    #[inline(always)]
    pub fn new(arrival: &Arrival, place: u32, base: Time) -> Self {
        Self(arrival.address().since(base).0 << TIME_SHIFT | u64::from(place))
    }

    #[inline(always)]
    pub(crate) fn with_turn(self, arrivals: &[Arrival], base: Time) -> Self {
        let turn = Key::turn_of_port(self.time(base), arrivals[self.place() as usize].address().port());
        Self(self.0 | u64::from(turn) << PORT_SHIFT)
    }

    /// When its packet is due.
    #[inline(always)]
    pub fn time(self, base: Time) -> Time {
        Time(base.0.wrapping_add(self.0 >> TIME_SHIFT))
    }

    /// Where that is among the quantum's packets.
    #[inline(always)]
    pub fn place(self) -> u32 {
        self.0 as u32 % Self::PLACES as u32
    }
}

/// Gives some `stubs` their turns, and puts them in order. Their bucket has this `length`, from `base` on.
#[inline(never)]
pub(crate) fn sort(
    stubs: &mut [Stub],
    room: &mut Vec<Stub>,
    arrivals: &[Arrival],
    [base, length]: [Time; 2],
) {
    let with_turn = |stub: Stub| stub.with_turn(arrivals, base);
    if stubs.len() <= FEW {
        stubs.iter_mut().for_each(|stub| *stub = with_turn(*stub));
        return sort_few(stubs);
    }
    room.resize(room.len().max(stubs.len()), Stub::default());
    let sorted = match stubs.len() {
        ..=160 => by_digits::<{ 1 << 5 }>(stubs, room, length, with_turn),
        _ => by_digits::<{ 1 << 7 }>(stubs, room, length, with_turn),
    };
    finish(sorted);
    stubs.copy_from_slice(sorted);
}

/// Whether each comes at a later time than the one before, as the packets of one link do.
#[inline(always)]
pub(crate) fn are_in_order(stubs: &[Stub]) -> bool {
    stubs.array_windows().all(|[one, next]| one.0 | ((1 << TIME_SHIFT) - 1) < next.0)
}

/// Sorts each of the `tracks` that is `chosen`, as far as its count. Their stubs have their turns, in a bucket of this `length`.
#[inline(never)]
pub(crate) fn sort_tracks<const ROOM: usize>(
    tracks: &mut [[Stub; ROOM]],
    counts: &[u32],
    chosen: &[u32],
    length: Time,
) {
    #[cfg(target_arch = "x86_64")]
    if length.0 <= super::bitonic::LONGEST && is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn by_vectors<const ROOM: usize>(tracks: &mut [[Stub; ROOM]], counts: &[u32], chosen: &[u32]) {
            for &track in chosen {
                let (stubs, count) = (&mut tracks[track as usize], counts[track as usize] as usize);
                match stubs.first_chunk_mut() {
                    Some(first) if count <= first.len() => super::bitonic::sort(first, count),
                    _ => sort_few(&mut stubs[..count.min(ROOM)]),
                }
            }
        }
        #[expect(unsafe_code)]
        // SAFETY: the processor has AVX2.
        return unsafe { by_vectors(tracks, counts, chosen) };
    }
    for &track in chosen {
        sort_few(&mut tracks[track as usize][..ROOM.min(counts[track as usize] as usize)]);
    }
}

/// Sorts stubs that have their turns.
#[inline(never)]
fn sort_few(stubs: &mut [Stub]) {
    macro_rules! by_length {
        ($($length:literal)*) => {
            match stubs.len() {
                $($length => by_swapping::<$length>(stubs),)*
                ..=FEW => by_counting(stubs),
                _ => stubs.sort_unstable(),
            }
        };
    }
    by_length!(2 3 4 5 6 7 8);
}

/// Swaps neighbours in turn, in registers and with no branches.
#[inline(always)]
fn by_swapping<const LENGTH: usize>(stubs: &mut [Stub]) {
    let mut words: [u64; LENGTH] = std::array::from_fn(|nth| stubs[nth].0);
    for pass in 0..LENGTH {
        for nth in 1..LENGTH {
            if (pass + nth) % 2 == 1 {
                (words[nth - 1], words[nth]) =
                    (words[nth - 1].min(words[nth]), words[nth - 1].max(words[nth]));
            }
        }
    }
    stubs.copy_from_slice(&words.map(Stub));
}

/// Puts each stub after as many as are lower.
#[inline(always)]
fn by_counting(stubs: &mut [Stub]) {
    let room = &mut [Stub::default(); FEW][..stubs.len()];
    for &stub in &*stubs {
        room[stubs.iter().filter(|&&other| other < stub).count()] = stub;
    }
    stubs.copy_from_slice(room);
}

/// Sorts them nearly: by the top two digits of their times, and then by the lowest of their turns.
#[inline(always)]
fn by_digits<'a, const BASE: usize>(
    stubs: &mut [Stub],
    room: &'a mut [Stub],
    length: Time,
    with_turn: impl Fn(Stub) -> Stub,
) -> &'a mut [Stub] {
    let low = TIME_SHIFT + length.0.next_power_of_two().ilog2().saturating_sub(2 * BASE.ilog2());
    let shifts = [PORT_SHIFT, low, low + BASE.ilog2()];
    let digit = |stub: Stub, nth: usize| (stub.0 >> shifts[nth]) as usize % BASE;
    // For each digit, how many stubs have each value, and then where they go. With a fourth, all are summed at once.
    let mut places = [[0_u32; 4]; BASE];
    for stub in &mut *stubs {
        *stub = with_turn(*stub);
        (0..shifts.len()).for_each(|nth| places[digit(*stub, nth)][nth] += 1);
    }
    let mut totals = [0; 4];
    for counts in &mut places {
        let own = std::mem::replace(counts, totals);
        totals = std::array::from_fn(|nth| totals[nth] + own[nth]);
    }
    let mut deal = |nth: usize, from: &[Stub], to: &mut [Stub]| {
        for &stub in from {
            let place = &mut places[digit(stub, nth)][nth];
            to[*place as usize] = stub;
            *place += 1;
        }
    };
    let room = &mut room[..stubs.len()];
    deal(0, stubs, room);
    deal(1, room, stubs);
    deal(2, stubs, room);
    room
}

/// Sorts stubs of which few are out of order, and those not by much.
#[inline(always)]
fn finish(stubs: &mut [Stub]) {
    let mut patience = 4 * stubs.len();
    for nth in 1..stubs.len() {
        let (stub, mut hole) = (stubs[nth], nth);
        if stubs[nth - 1] < stub {
            continue;
        }
        std::hint::cold_path();
        while hole > 0 && stubs[hole - 1] > stub {
            (stubs[hole], hole) = (stubs[hole - 1], hole - 1);
        }
        stubs[hole] = stub;
        match patience.checked_sub(nth - hole) {
            Some(left) => patience = left,
            None => return stubs.sort_unstable(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Random;

    #[test]
    fn a_track_of_any_length_is_sorted_with_vectors_and_without() {
        let mut random = Random::new(1, 0);
        for count in (0..=FEW).cycle().take(5000) {
            // The earliest stubs have the bits of subnormal numbers.
            let length =
                [Time(2), Time(1 << 20), Time(REACH.0 / 4), Time(REACH.0 / 2)][random.below(4) as usize];
            let mut tracks = [[(); FEW].map(|()| Stub(random.below(length.0 << TIME_SHIFT)))];
            let mut expected = tracks[0][..count].to_vec();
            expected.sort_unstable();
            sort_tracks(&mut tracks, &[count as u32], &[0], length);
            assert_eq!(tracks[0][..count], expected);
        }
    }
}
