//! What a connection that sprays knows of each plane: its entropies, whether it is dead, and when it is back.
//!
//! When a packet is lost, the planes in which no answer has lately come count as *silent*, unless they have carried a later one.
//! They get no data, but a request in every timeout, until an answer comes in them. So a wrong guess costs a round trip.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time, prefetch_one};
use warpsim_net_design::entropy::Entropies;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct PlaneWatch {
    planes: Box<[Plane]>,
    silent: u32,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Plane {
    entropies: Entropies,
    /// When its last answer came, or zero.
    heard_at: Time,
    /// When the latest packet left that it is known to have carried.
    carried_at: Time,
    /// While it is silent.
    next_request: Option<Time>,
}

impl PlaneWatch {
    pub fn new(planes: usize, entropies: impl Fn() -> Entropies) -> Self {
        let plane = |_| Plane {
            entropies: entropies(),
            heard_at: Time::ZERO,
            carried_at: Time::ZERO,
            next_request: None,
        };
        Self { planes: (0..planes).map(plane).collect(), silent: 0 }
    }

    #[inline(always)]
    pub fn entropies(&mut self, plane: usize) -> &mut Entropies {
        &mut self.planes[plane].entropies
    }

    pub fn all_entropies(&mut self) -> impl Iterator<Item = &mut Entropies> {
        self.planes.iter_mut().map(|plane| &mut plane.entropies)
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        self.planes.iter().for_each(|plane| prefetch_one(&plane.entropies));
    }

    #[inline]
    pub fn hear(&mut self, plane: usize, now: Time) {
        let plane = &mut self.planes[plane];
        plane.heard_at = now;
        self.silent -= u32::from(plane.next_request.take().is_some());
    }

    /// Notes that a packet has arrived which was `sent` then.
    #[inline]
    pub fn note_carried(&mut self, plane: usize, sent: Time) {
        let latest = &mut self.planes[plane].carried_at;
        *latest = sent.max(*latest);
    }

    /// For a packet that was `sent` then at the latest. A full window of lost packets silences the live planes too, so the one that was heard last is still trusted.
    pub fn on_loss(&mut self, sent: Time, now: Time, timeout: Time) {
        let last = self.planes.iter().map(|plane| plane.heard_at).fold(Time(1), Time::max);
        let lately = now.saturating_sub(Time(timeout.0 / 2)).min(last);
        let is_suspect = |plane: &Plane| plane.heard_at < lately && plane.carried_at <= sent;
        for plane in self.planes.iter_mut().filter(|it| is_suspect(it) && it.next_request.is_none()) {
            plane.next_request = Some(now);
            self.silent += 1;
        }
    }

    #[inline]
    pub fn has_silent_planes(&self) -> bool {
        self.silent > 0
    }

    /// If all are silent, any is as good as another.
    pub fn avoids(&self, plane: usize) -> bool {
        self.planes[plane].next_request.is_some() && (self.silent as usize) < self.planes.len()
    }

    /// The planes that are to get a request now.
    pub fn take_due(&mut self, now: Time, timeout: Time) -> Vec<usize> {
        let take = |(number, plane): (usize, &mut Plane)| {
            *plane.next_request.as_mut().filter(|due| **due <= now)? = now + timeout;
            Some(number)
        };
        self.planes.iter_mut().enumerate().filter_map(take).collect()
    }
}
