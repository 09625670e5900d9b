//! Sharing an output among classes by their weights, as in start-time fair queueing.
//!
//! Each queue has a *lead*: the bytes that it has sent beyond its share, divided by its weight. The one with the least goes
//! next. A class that has nothing to send, or is paused, loses its lead as others send, but saves nothing up.

use warpsim_model::Invalid;

use super::queues::Queue;
use crate::containers::port_set::bits;
use crate::ethernet::frame::Frame;
use crate::scenario::keys::Keys;

const HEAVIEST: u64 = 1000;
/// A lead has so many bits after the point, and room for the largest packet.
const FRACTION: u32 = 15;

/// By class.
pub struct Weights([u32; Frame::CLASSES as usize]);

impl Weights {
    /// From `router.class_weights`, for traffic in these `classes`.
    pub fn new(given: &[u64], classes: &[u8]) -> Result<Self, Invalid> {
        let (keys, mut weights) = (Keys("router"), [1; Frame::CLASSES as usize]);
        let needed = classes.iter().max().map_or(1, |&highest| usize::from(highest) + 1);
        if given.len() > weights.len() {
            let problem = format!("there are {} weights, but only {} classes", given.len(), weights.len());
            return Err(keys.invalid("class_weights", problem, "give one for each class, the lowest first"));
        } else if given.len() < needed {
            let problem = format!("there is traffic in class {}, which has no weight", needed - 1);
            let fix = format!("give {needed} of them: one for each class from 0 on");
            return Err(keys.invalid("class_weights", problem, fix));
        }
        for (weight, &given) in weights.iter_mut().zip(given) {
            *weight = keys.within("class_weights", given, 1..=HEAVIEST)? as u32;
        }
        Ok(Self(weights))
    }

    /// Picks one of the `ready` classes, which are bits, and charges it for its first packet, with its `header`. The highest wins a tie.
    #[inline(never)]
    pub(super) fn choose(&self, queues: &mut [Queue], ready: u8, header: u32) -> u8 {
        let turn = |&class: &u32| (queues[class as usize].lead, !class);
        let class = bits(ready.into()).min_by_key(turn).expect("a class is ready") as usize;
        let (least, bytes) = (queues[class].lead, queues[class].first().payload() + header);
        queues.iter_mut().for_each(|queue| queue.lead = queue.lead.saturating_sub(least));
        queues[class].lead = (bytes << FRACTION) / self.0[class];
        class as u8
    }
}
