//! The packets of a quantum's [`Convoy`]: their plans, and what has been booked for them. All are by their places.

use std::hint::select_unpredictable;

use super::lists::TRAP;
use super::{Address, Arrival, Effects, Refund, by_vectors, wires_of};
use crate::{Booking, Convoy, Credit, Crossing, Header, Link, Model, Plan, Time};

/// So many packets' sends are worked out at a time.
const BATCH: usize = 64;

/// A worker's memory for convoys.
#[derive(Default)]
pub struct Column {
    ways: Vec<u32>,
    credits: Vec<u32>,
    last_words: Vec<u32>,
    /// Those of a packet that has not been booked have no delay.
    crossings: Vec<[Crossing; 2]>,
    /// How many packets are planned.
    packets: usize,
}

impl Column {
    /// Whether there are plans, and sends to be [filed](Self::file).
    #[inline]
    pub fn is_planned(&self) -> bool {
        self.packets > 0
    }

    /// Begins a convoy of so many packets, and returns the room for their ways.
    #[inline]
    pub fn begin(&mut self, packets: usize) -> &mut [u32] {
        if self.ways.len() < packets {
            [&mut self.ways, &mut self.credits, &mut self.last_words]
                .into_iter()
                .for_each(|it| it.resize(packets, 0));
        }
        self.packets = packets;
        self.crossings.clear();
        self.crossings.resize(packets, Default::default());
        &mut self.ways[..packets]
    }

    /// Makes the plans, and also finds the ways if the convoy knows them.
    #[inline(always)]
    pub fn plan<M: Model>(&mut self, convoy: impl Convoy<M>, arrivals: &[Arrival]) {
        let lists = [&mut self.ways[..], &mut self.credits, &mut self.last_words];
        match convoy.knows_ways() {
            true => by_vectors(
                #[inline(always)]
                move |_| plan::<M, true>(convoy, arrivals, lists),
            ),
            false => by_vectors(
                #[inline(always)]
                move |_| plan::<M, false>(convoy, arrivals, lists),
            ),
        }
    }

    /// The packets' ways.
    #[inline(always)]
    pub fn ways(&self) -> &[u32] {
        &self.ways[..self.packets]
    }

    /// Gives a function that offers the packet at a place to the `convoy`, and says whether it has been booked.
    #[inline(always)]
    pub fn booker<'a, M: Model>(
        &'a mut self,
        convoy: impl Convoy<M> + 'a,
        (arrivals, base): (&'a [Arrival], Time),
        effects: &'a mut Effects<M>,
    ) -> impl FnMut(usize, &mut M::Lp) -> bool + 'a {
        let packets = arrivals.len();
        let (ways, credits, crossings) =
            (&self.ways[..packets], &self.credits[..packets], &mut self.crossings[..packets]);
        #[inline(always)]
        move |place, switch| {
            let (arrival, credit): (_, Credit) = (&arrivals[place], zerocopy::transmute!(credits[place]));
            let packet = (arrival.address.port(), ways[place], credit);
            let booking = convoy.book(switch, packet, &wires_of(arrival, base, effects));
            booking.map(|Booking { onward, back }| crossings[place] = [onward, back]).is_some()
        }
    }

    /// Files the sends of the packets that were booked, and ends the convoy. The places of those whose sends are not routine,
    /// or can't be filed, are added to the `odd` ones, to be [sent](Self::send) one by one.
    #[inline(never)]
    pub fn file<M: Model>(
        &mut self,
        (arrivals, base): (&[Arrival], Time),
        effects: &mut Effects<M>,
        odd: &mut Vec<u32>,
    ) {
        let (packets, quantum) = (std::mem::take(&mut self.packets), &mut effects.quantum);
        let (mut lists, mut addresses) = ([[0_u16; BATCH]; 2], [[Address::default(); BATCH]; 2]);
        by_vectors(
            #[inline(always)]
            |_| {
                for start in (0..packets).step_by(BATCH) {
                    let count = BATCH.min(packets - start);
                    let (arrivals, crossings) =
                        (&arrivals[start..][..count], &self.crossings[start..][..count]);
                    let list_of = quantum.narrow_lists();
                    for nth in 0..count {
                        let now = arrivals[nth].address.time(base);
                        let [onward, back] = crossings[nth];
                        let (onward, back) = (aim(onward, now, &list_of), aim(back, now, &list_of));
                        (addresses[0][nth], addresses[1][nth]) = (onward.1, back.1);
                        lists[0][nth] = select_unpredictable(back.0 == TRAP, TRAP, onward.0) as u16;
                        lists[1][nth] = back.0 as u16;
                    }
                    let (last_words, credits) =
                        (&self.last_words[start..][..count], &self.credits[start..][..count]);
                    for nth in 0..count {
                        let (onward, back) = (usize::from(lists[0][nth]), usize::from(lists[1][nth]));
                        if onward >= TRAP {
                            std::hint::cold_path();
                            odd.extend(
                                (crossings[nth][0].parts().2 > Time::ZERO).then_some((start + nth) as u32),
                            );
                            continue;
                        }
                        let packet = || Arrival { header: arrivals[nth].header, address: addresses[0][nth] };
                        quantum.buckets.push_amended(onward, packet, |it| it.header[7] = last_words[nth]);
                        let credit = zerocopy::transmute!(credits[nth]);
                        quantum.buckets.push(back, || Refund::at(addresses[1][nth], credit));
                    }
                }
            },
        );
    }

    /// Makes the sends of the packet at a place.
    pub fn send<M: Model>(
        &self,
        place: usize,
        (arrivals, base): (&[Arrival], Time),
        effects: &mut Effects<M>,
    ) {
        let plan =
            Plan { last_word: self.last_words[place], credit: zerocopy::transmute!(self.credits[place]) };
        let (arrival, [onward, back]) = (&arrivals[place], self.crossings[place]);
        wires_of(arrival, base, effects).pass_on(&arrival.header, plan, Booking { onward, back });
    }
}

/// The list and the address of a send that is made `now`.
#[inline(always)]
fn aim(crossing: Crossing, now: Time, list_of: &impl Fn(Link, Time, Time) -> usize) -> (usize, Address) {
    let (link, port, delay) = crossing.parts();
    let time = Time(now.0.wrapping_add(delay.0));
    (list_of(link, delay, time), Address::new(time, link.lp(), port))
}

#[inline(always)]
fn plan<M: Model, const FINDS_WAYS: bool>(
    convoy: impl Convoy<M>,
    arrivals: &[Arrival],
    [ways, credits, last_words]: [&mut [u32]; 3],
) {
    // The compiler then knows it within the loop.
    assert!(convoy.knows_ways() == FINDS_WAYS);
    for (((arrival, way), credit), last_word) in arrivals.iter().zip(ways).zip(credits).zip(last_words) {
        // Vectors can take five columns of wide words apart, and not ten of narrow ones.
        let wide: [u64; 4] = zerocopy::transmute!(arrival.header);
        let is_high = |nth: usize| (nth % 2 == 1) == cfg!(target_endian = "little");
        let header: Header =
            std::array::from_fn(|nth| (wide[nth / 2] >> (32 * usize::from(is_high(nth)))) as u32);
        if FINDS_WAYS {
            *way = convoy.way(arrival.address.to(), arrival.address.port(), &header);
        }
        let plan = convoy.plan(&header, *way);
        (*credit, *last_word) = (zerocopy::transmute!(plan.credit), plan.last_word);
    }
}
