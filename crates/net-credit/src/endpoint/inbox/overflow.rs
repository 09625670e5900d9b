//! The open messages that found no slot in their endpoint, as under congestion.
//!
//! Most lie in a flat table, in the bucket that follows from their source, so that one prefetch finds them. Those that
//! find their bucket full, as when one source has many, go into a list for their source.

use std::collections::VecDeque;
use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, prefetch_at};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::containers::portable_map::PortableMap;
use warpsim_net_base::ids::EndpointId;

use super::incoming::{Incoming, PacketId, position};

type Bucket = [Incoming; 4];

/// The table may double once it has so many messages for each bucket, and is halved when it has a quarter of that.
const LOAD: usize = 2;

#[derive(Default, Serialize, Deserialize, Portable)]
pub struct Overflow {
    buckets: Box<[Bucket]>,
    /// How many messages are in buckets.
    filed: usize,
    /// The others, if there are any: by source, and then in the order of their sequence numbers. No list is empty.
    lists: Option<Box<PortableMap<EndpointId, VecDeque<Incoming>>>>,
}

impl Overflow {
    /// The place of a source's bucket, if there are any.
    #[inline(always)]
    fn bucket_of(&self, source: EndpointId) -> usize {
        ((u64::from(source.0.wrapping_mul(0x9e37_79b1)) * self.buckets.len() as u64) >> u32::BITS) as usize
    }

    #[inline(always)]
    pub fn prefetch(&self, source: EndpointId) {
        // Whether it has any buckets can't be foreseen. If not, it fetches what is in the cache already.
        let bucket = self.buckets.as_ptr().wrapping_add(self.bucket_of(source)).cast::<u8>();
        let start = std::hint::select_unpredictable(self.filed == 0, std::ptr::from_ref(self).cast(), bucket);
        const _: () = assert!(size_of::<Bucket>() == 192);
        [0, 64, 128, 191].into_iter().for_each(|offset| prefetch_at(start.wrapping_add(offset)));
    }

    #[inline(never)]
    pub fn insert(&mut self, message: Incoming) {
        // More buckets would not part the messages of one source.
        let is_crowded =
            |bucket: &Bucket| bucket.iter().all(|it| !it.is_vacant() && it.source != message.source);
        let bucket = self.buckets.get(self.bucket_of(message.source));
        if self.filed >= LOAD * self.buckets.len() && bucket.is_none_or(is_crowded) {
            self.resize((2 * self.buckets.len()).max(1));
        }
        self.file(message);
    }

    #[inline]
    fn file(&mut self, message: Incoming) {
        let place = self.bucket_of(message.source);
        let bucket = &mut self.buckets[place];
        if let Some(free) = position(bucket, Incoming::is_vacant) {
            (bucket[free], self.filed) = (message, self.filed + 1);
            return;
        }
        let list = self.lists.get_or_insert_default().entry(message.source, || VecDeque::with_capacity(1));
        let is_earlier = |other: &Incoming| other.id() < message.id();
        match list.back().is_none_or(is_earlier) {
            true => list.push_back(message),
            false => list.insert(list.partition_point(is_earlier), message),
        }
    }

    #[cold]
    fn resize(&mut self, buckets: usize) {
        let old = std::mem::replace(&mut self.buckets, vec![Bucket::default(); buckets].into());
        self.filed = 0;
        old.iter().flatten().filter(|slot| !slot.is_vacant()).for_each(|&message| self.file(message));
    }

    /// The message that a packet belongs to.
    #[inline(never)]
    pub fn find(&mut self, packet: PacketId) -> Option<&mut Incoming> {
        let place = self.bucket_of(packet.source);
        let bucket = self.buckets.get_mut(place)?;
        if let Some(slot) = position(bucket, |slot| slot.has(packet)) {
            return Some(&mut bucket[slot]);
        }
        let list = self.lists.as_mut()?.get_mut(packet.source)?;
        list.get_mut(place_in(list, packet)?)
    }

    /// Takes that out.
    #[inline(never)]
    pub fn remove(&mut self, packet: PacketId) -> Option<Incoming> {
        let place = self.bucket_of(packet.source);
        let bucket = self.buckets.get_mut(place)?;
        let message = if let Some(slot) = position(bucket, |slot| slot.has(packet)) {
            self.filed -= 1;
            std::mem::take(&mut bucket[slot])
        } else {
            let list = self.lists.as_mut()?.get_mut(packet.source)?;
            let message = list.remove(place_in(list, packet)?)?;
            list.release_spare();
            if list.is_empty() {
                self.lists.take_if(|lists| lists.remove(packet.source).is_some() && lists.is_empty());
            }
            message
        };
        if self.filed == 0 && self.lists.is_none() {
            *self = Self::default();
        } else if self.buckets.len() > 1 && 4 * self.filed < LOAD * self.buckets.len() {
            self.resize(self.buckets.len() / 2);
        }
        Some(message)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Incoming> {
        let listed = self.lists.iter().flat_map(|lists| lists.iter()).flat_map(|(_, list)| list);
        self.buckets.iter().flatten().filter(|slot| !slot.is_vacant()).chain(listed)
    }
}

fn place_in(list: &VecDeque<Incoming>, packet: PacketId) -> Option<usize> {
    let place = match list.front()?.has(packet) {
        true => 0,
        false => list.partition_point(|message| message.id() <= packet).checked_sub(1)?,
    };
    list[place].has(packet).then_some(place)
}

impl fmt::Debug for Overflow {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::Random;

    use super::*;
    use warpsim_net_design::wire::event::Manifest;

    #[test]
    fn it_finds_every_message_as_it_grows_and_shrinks() {
        for sources in [1, 10, 5000] {
            let (mut random, mut overflow) = (Random::new(1, 0), Overflow::default());
            let mut open = Vec::from_iter((0..2000).map(|nth| {
                let manifest = Manifest { first: 3 * nth, ..Incoming::default().manifest };
                Incoming::new(EndpointId(random.below(sources) as u32), manifest, 2)
            }));
            open.iter().for_each(|&message| overflow.insert(message));
            assert!(sources < 5000 || overflow.filed > 1600);
            while !open.is_empty() {
                assert_eq!(overflow.iter().count(), open.len());
                assert!(overflow.buckets.len() <= 2 * open.len());
                let id = open.swap_remove(random.below(open.len() as u64) as usize).id();
                let [last, beyond] = [1, 2].map(|more| PacketId { sequence: id.sequence + more, ..id });
                assert!(overflow.find(beyond).is_none());
                assert_eq!(overflow.find(last).unwrap().id(), id);
                assert_eq!(overflow.remove(last).unwrap().id(), id);
                assert!(overflow.find(id).is_none());
            }
            assert!(overflow.buckets.is_empty() && overflow.lists.is_none());
        }
    }
}
