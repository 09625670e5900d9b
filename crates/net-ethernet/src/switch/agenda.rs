//! Which of a switch's outputs have packets to send, and which is next.
//!
//! All of this follows from the ports. So it is not saved, and may differ with how the switch has been run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use warpsim_model::{Portable, Time};
use warpsim_net_base::containers::port_set::bits;
use warpsim_net_base::ids::PortId;

use crate::port::Port;

#[derive(Portable)]
pub struct Agenda {
    /// A bit for each output that may have a [departure](Port::departure), 64 to a word.
    listed: Box<[u64]>,
    /// If it `has_heap`: each of those, with a time that is no later than its departure.
    heap: BinaryHeap<Reverse<(Time, PortId)>>,
    has_heap: bool,
}

impl Agenda {
    pub fn of(ports: &[Port]) -> Self {
        let word = |ports: &[Port]| {
            ports.iter().rfold(0, |word, it| word << 1 | u64::from(it.departure().is_some()))
        };
        Self { listed: ports.chunks(64).map(word).collect(), heap: BinaryHeap::new(), has_heap: false }
    }

    /// Takes note of an output whose next packet leaves at this `time`.
    #[inline(always)]
    pub fn list(&mut self, output: PortId, time: Time) {
        let (word, bit) = (&mut self.listed[output.index() / 64], 1 << (output.0 % 64));
        if *word & bit == 0 && self.has_heap {
            self.heap.push(Reverse((time, output)));
        }
        *word |= bit;
    }

    /// The next departure of all. Those of one time go by their outputs' numbers.
    #[inline(always)]
    pub fn first(&mut self, ports: &[Port]) -> Option<(Time, PortId)> {
        if !self.has_heap {
            self.make_heap();
        }
        loop {
            let mut first = self.heap.peek_mut()?;
            let Reverse((noted, output)) = *first;
            match ports[output.index()].departure() {
                Some(time) if time == noted => return Some((time, output)),
                Some(time) => first.0.0 = time,
                None => {
                    self.listed[output.index() / 64] &= !(1 << (output.0 % 64));
                    PeekMut::pop(first);
                }
            }
        }
    }

    #[cold]
    fn make_heap(&mut self) {
        let listed = Vec::from_iter(self.outputs().map(|output| Reverse((Time::ZERO, output))));
        (self.heap, self.has_heap) = (listed.into(), true);
    }

    /// Those that may have a departure.
    #[inline(always)]
    pub fn outputs(&self) -> impl Iterator<Item = PortId> {
        (0..)
            .zip(&self.listed)
            .flat_map(|(nth, &word)| bits(word).map(move |bit| PortId((64 * nth + bit) as u16)))
    }

    /// Those bits.
    #[inline(always)]
    pub fn words(&self) -> &[u64] {
        &self.listed
    }

    /// The bits, for someone who goes through the outputs and sets them anew.
    #[inline(always)]
    pub fn words_mut(&mut self) -> &mut [u64] {
        self.has_heap = false;
        &mut self.listed
    }
}
