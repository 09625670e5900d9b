//! Sharing an output among classes by their weights, as in start-time fair queueing.
//!
//! Each queue has a *lead*: the bytes that it has sent beyond its share, divided by its weight. The one with the least goes
//! next. A class that has nothing to send, or is paused, loses its lead as others send, but saves nothing up.

use warpsim_model::Invalid;
use warpsim_net_base::scenario::keys::Keys;

use crate::wire::frame::Frame;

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

    /// The lead that a `class` gets by sending so many `bytes`.
    #[inline]
    pub fn lead_for(&self, bytes: u32, class: usize) -> u32 {
        (bytes << FRACTION) / self.0[class]
    }
}
