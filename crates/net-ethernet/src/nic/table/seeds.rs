//! The connections that have yet to send or get a packet, side by side in the order in which they came.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, prefetch_at};
use warpsim_net_base::ids::EndpointId;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Seeds<S> {
    places: Vec<Place<S>>,
    len: u32,
    /// The place that was freed last, or else the end of the list.
    vacant: u32,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
enum Place<S> {
    /// With its serial and its peer.
    Taken(u32, EndpointId, S),
    /// With the one that was freed before it.
    Vacant(u32),
}

impl<S> Default for Seeds<S> {
    fn default() -> Self {
        Self { places: Vec::new(), len: 0, vacant: 0 }
    }
}

impl<S> Seeds<S> {
    #[inline(always)]
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Returns its place.
    #[inline(always)]
    pub fn add(&mut self, serial: u32, peer: EndpointId, seed: S) -> u32 {
        let (place, taken) = (self.vacant, Place::Taken(serial, peer, seed));
        self.len += 1;
        self.vacant = match self.places.get_mut(place as usize) {
            Some(vacant) => match std::mem::replace(vacant, taken) {
                Place::Vacant(next) => next,
                Place::Taken(..) => unreachable!("only vacant places are listed"),
            },
            None => {
                self.places.push(taken);
                place + 1
            }
        };
        self.prefetch_vacancy();
        place
    }

    #[inline(always)]
    pub fn take(&mut self, place: u32) -> (u32, S) {
        let vacant = Place::Vacant(std::mem::replace(&mut self.vacant, place));
        let Place::Taken(serial, _, seed) = std::mem::replace(&mut self.places[place as usize], vacant)
        else {
            unreachable!("a seed is listed only while it is here")
        };
        self.len -= 1;
        if self.len == 0 {
            self.places.clear();
            self.vacant = 0;
        }
        (serial, seed)
    }

    #[inline(always)]
    pub fn get(&mut self, peer: EndpointId, place: u32) -> Option<&mut S> {
        match self.places.get_mut(place as usize)? {
            Place::Taken(_, own, seed) if *own == peer => Some(seed),
            _ => None,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (EndpointId, &S)> {
        self.places.iter().filter_map(|place| match place {
            Place::Taken(_, peer, seed) => Some((*peer, seed)),
            Place::Vacant(_) => None,
        })
    }

    pub fn shrink_to_fit(&mut self) {
        self.places.shrink_to_fit();
    }

    #[inline(always)]
    pub fn prefetch(&self, place: u32) {
        if let Some(place) = self.places.get(place as usize) {
            [0, size_of::<Place<S>>() - 1]
                .into_iter()
                .for_each(|offset| prefetch_at(std::ptr::from_ref(place).wrapping_byte_add(offset)));
        }
    }

    /// Prefetches the place for the next.
    #[inline(always)]
    pub fn prefetch_vacancy(&self) {
        if self.places.capacity() > 0 {
            prefetch_at(self.places.as_ptr().wrapping_add(self.vacant as usize));
        }
    }
}
