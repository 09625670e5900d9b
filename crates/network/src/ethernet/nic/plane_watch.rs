//! How a connection that sprays finds out that a plane is dead, and that it is back.
//!
//! When a packet is lost, the planes in which no answer has lately come count as *silent*. They get no data, but a
//! request in every timeout, until an answer comes in them. So a wrong guess costs a round trip.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct PlaneWatch {
    planes: Box<[Plane]>,
    silent: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct Plane {
    /// When its last answer came, or zero.
    heard_at: Time,
    /// While it is silent.
    next_request: Option<Time>,
}

impl PlaneWatch {
    pub fn new(planes: usize) -> Self {
        Self { planes: vec![Plane::default(); planes].into(), silent: 0 }
    }

    #[inline]
    pub fn hear(&mut self, plane: usize, now: Time) {
        let before = std::mem::replace(&mut self.planes[plane], Plane { heard_at: now, next_request: None });
        self.silent -= u32::from(before.next_request.is_some());
    }

    /// A full window of lost packets silences the live planes too, so the one that was heard last is still trusted.
    pub fn on_loss(&mut self, now: Time, timeout: Time) {
        let last = self.planes.iter().map(|plane| plane.heard_at).fold(Time(1), Time::max);
        let lately = now.saturating_sub(Time(timeout.0 / 2)).min(last);
        for plane in self.planes.iter_mut().filter(|it| it.heard_at < lately && it.next_request.is_none()) {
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
