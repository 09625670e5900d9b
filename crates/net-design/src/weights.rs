//! Sharing an output among classes by their weights, as in start-time fair queueing.
//!
//! Each class has a *lead*: the bytes that it has sent beyond its share, divided by its weight. The one with the least goes
//! next. A class that has nothing to send, or is paused, loses its lead as others send, but saves nothing up.

use warpsim_model::Invalid;
use warpsim_net_base::scenario::keys::Keys;

use crate::scheduling::{Scheduler, Waiting};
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
}

impl Scheduler for Weights {
    /// The leads, by class.
    type State = [u32; Frame::CLASSES as usize];

    /// The highest class wins a tie.
    fn choose(&self, leads: &mut Self::State, waiting: &Waiting) -> u8 {
        let turn = |&(class, _): &(u8, _)| (leads[usize::from(class)], !class);
        let (class, backlog) = waiting.ready().min_by_key(turn).expect("a class is ready");
        let least = leads[usize::from(class)];
        leads.iter_mut().for_each(|lead| *lead = lead.saturating_sub(least));
        leads[usize::from(class)] = (backlog.first_bytes << FRACTION) / self.0[usize::from(class)];
        class
    }
}
