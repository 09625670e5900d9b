//! The loads of a router's ports, side by side, for as long as its packets hop one after another.
//!
//! An adaptive choice in a tree is among dozens of ports, of which only one or two have changed since the last. So the
//! least is found among the cached loads, several at a time. Those are never too high: a load falls only at a time that is
//! known, or in a handler. So if the winner's is right, it is the true winner. See journal/hops-that-queue.md.

use smallvec::SmallVec;
use warpsim_model::Time;
use warpsim_model::kernel::with_avx2;

use super::tie_break::{self, best_in_word, best_of_words, holder, lowest_in_word, rank};
use crate::containers::port_set::{PortSet, bits};
use crate::ids::{PortId, RouterId};

/// So few ports are read afresh for each choice.
const FEW: u32 = 8;
/// Ports are compared so many at a time.
const ROW: usize = 16;
/// In place of a load or a time that is this or more.
const GREAT: i32 = i32::MAX;

#[derive(Default)]
#[doc(hidden)]
pub struct LoadCache {
    /// The router that it is of, and how many handlers had run.
    owner: Option<(RouterId, u64)>,
    words: SmallVec<[Word; 8]>,
}

/// One [word](PortSet::for_each_word) of a set of ports.
struct Word {
    ports: (u32, u64),
    since: Time,
    /// By bit: the port's load, and how long after `since` it may fall.
    loads: [i32; 64],
    lifetimes: [i32; 64],
}

impl LoadCache {
    /// As [`tie_break::draw_among_cheapest`], `now` at a `router`, after so many `handlers` have run. A port's `cost`
    /// comes with a time before which it falls only in a handler, and `fetch` prefetches what it reads.
    #[inline(always)]
    pub fn least_loaded(
        &mut self,
        (router, handlers, now): (RouterId, u64, Time),
        (ports, seed): (&PortSet, u64),
        fetch: impl Fn(PortId),
        cost: impl Fn(PortId) -> (u64, Time),
    ) -> Option<PortId> {
        if fetch_if_few(ports, fetch) {
            return tie_break::draw_among_cheapest(
                ports,
                seed,
                #[inline(always)]
                |port| cost(port).0,
            );
        }
        if self.owner.replace((router, handlers)) != Some((router, handlers)) {
            self.words.clear();
        }
        self.least_of_many((ports, seed), now, cost)
    }

    /// The port that [wins](Self::least_loaded) if its cost is zero. Where they are few, it prefetches them all.
    #[inline(always)]
    pub fn favourite((ports, seed): (&PortSet, u64), fetch: impl Fn(PortId)) -> Option<PortId> {
        fetch_if_few(ports, fetch);
        tie_break::draw(ports, seed)
    }

    #[inline(never)]
    fn least_of_many(
        &mut self,
        (ports, seed): (&PortSet, u64),
        now: Time,
        cost: impl Fn(PortId) -> (u64, Time),
    ) -> Option<PortId> {
        if self.words.is_empty()
            && let Some(winner) = tie_break::draw(ports, seed).filter(|&winner| cost(winner).0 == 0)
        {
            return Some(winner);
        }
        with_avx2(
            #[inline(always)]
            || {
                best_of_words(
                    ports,
                    seed,
                    #[inline(always)]
                    |first, word| {
                        let known = self.words.iter().position(|known| known.ports == (first, word));
                        let place = known.unwrap_or_else(|| self.add((first, word), now));
                        self.words[place].best(if known.is_some() { 0 } else { word }, (seed, now), &cost)
                    },
                )
            },
        )
    }

    fn add(&mut self, ports: (u32, u64), since: Time) -> usize {
        self.words.truncate(self.words.inline_size() - 1);
        self.words.push(Word { ports, since, loads: [GREAT; _], lifetimes: [GREAT; _] });
        self.words.len() - 1
    }
}

impl Word {
    /// The [`rank`] of its best port. Those that are `unread` have no load yet.
    #[inline(always)]
    fn best(&mut self, unread: u64, (seed, now): (u64, Time), cost: impl Fn(PortId) -> (u64, Time)) -> u128 {
        let Self { ports: (first, word), since, .. } = *self;
        let (port, narrow) =
            (|bit: u32| PortId((first + bit) as u16), |value: u64| value.min(GREAT as u64) as i32);
        let age = narrow((now - since).0);
        let mut stale = unread | word & select(&self.lifetimes, |lifetime| lifetime <= age);
        loop {
            for bit in bits(stale) {
                let (load, until) = cost(port(bit));
                (self.loads[bit as usize], self.lifetimes[bit as usize]) =
                    (narrow(load), narrow((until - since).0));
            }
            let least = self.loads.iter().copied().fold(GREAT, i32::min);
            if least == GREAT {
                std::hint::cold_path();
                return best_in_word(self.ports, seed, |port| cost(port).0);
            }
            let cheapest = select(&self.loads, |load| load == least);
            let lot = lowest_in_word(cheapest, seed ^ u64::from(first));
            let winner = u32::from(holder(lot, seed).0) % 64;
            if cost(port(winner)).0 == least as u64 {
                // It is about to be given the packet.
                self.lifetimes[winner as usize] = 0;
                return rank(least as u64, lot);
            }
            stale = 1 << winner;
        }
    }
}

/// Says whether they are few.
#[inline(always)]
fn fetch_if_few(ports: &PortSet, fetch: impl Fn(PortId)) -> bool {
    let are_few = ports.has_at_most(tie_break::FEW) || ports.len() <= FEW;
    if are_few {
        ports.for_each_word(|first, word| bits(word).for_each(|bit| fetch(PortId((first + bit) as u16))));
    }
    are_few
}

/// A bit for each of the values that `is_wanted`.
#[inline(always)]
fn select(values: &[i32; 64], is_wanted: impl Fn(i32) -> bool) -> u64 {
    let (mut word, rows) = (0, values.as_chunks::<ROW>().0);
    for (row, values) in rows.iter().enumerate() {
        let mut bits = 0_u16;
        for (lane, &value) in values.iter().enumerate() {
            bits |= u16::from(is_wanted(value)) << lane;
        }
        word |= u64::from(bits) << (ROW * row);
    }
    word
}

#[cfg(test)]
mod tests {
    use warpsim_model::Random;

    use super::*;

    #[test]
    fn cached_loads_give_the_choice_that_reading_every_port_does() {
        let (mut random, mut cache, mut handlers) = (Random::new(1, 0), LoadCache::default(), 0);
        let draw_load = |random: &mut Random| [0, 5, 5, 7, 7, 9, 1 << 40, u64::MAX][random.below(8) as usize];
        let sets = Vec::from_iter((0..12).map(|nth| PortSet::range(11 * nth..2 + 17 * nth)));
        let mut ports = [(0, Time::ZERO); 200];
        for now in (0..50_000).map(Time) {
            let is_handled = random.chance(0.02);
            handlers += u64::from(is_handled);
            for port in ports.iter_mut().filter(|(_, until)| is_handled || *until <= now) {
                *port = (draw_load(&mut random), now + Time(1 + random.below(200)));
            }
            let (set, seed) = (&sets[random.below(12) as usize], random.bits());
            let chosen = cache.least_loaded(
                (RouterId(0), handlers, now),
                (set, seed),
                |_| {},
                |port| ports[port.index()],
            );
            assert_eq!(chosen, tie_break::draw_among_cheapest(set, seed, |port| ports[port.index()].0));
            for port in chosen.into_iter().chain([PortId(random.below(200) as u16)]) {
                ports[port.index()].0 = ports[port.index()].0.saturating_add(draw_load(&mut random));
            }
        }
    }
}
