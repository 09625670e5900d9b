//! When a leaf and its NICs run as a group. That changes no result.
//!
//! A group takes every NIC through every step, and what it leaves to the general code costs more. So a switch gathers one when it sees
//! many routine packets go between its NICs, and waits longer after each one that did not pay.

use warpsim_model::{Packets, Portable};

/// A switch looks at its frames again after so many for each of its NICs. That doubles so often at most.
const FRAMES_BETWEEN_LOOKS: usize = 4;
const MOST_DOUBLINGS: u8 = 10;
/// A group is judged after so many quanta.
const TRIAL: u32 = 16;
/// In tens of instructions: what is saved by a packet that a lane sends or takes, and lost by one that the general code does; and
/// what a step of time costs, by itself and for each NIC.
const SAVED: i64 = 32;
const LOST_GENERALLY: i64 = 30;
const LOST_BY_STEP: [i64; 2] = [100, 11];
/// The same for gathering and disbanding a group, for each NIC.
const LOST_BY_GATHERING: i64 = 400;

/// What a switch remembers of its groups.
#[derive(Default, Portable)]
pub struct Patience {
    frames_until_look: u32,
    doublings: u8,
}

impl Patience {
    /// Counts some `frames`, and says whether it is time to look at them.
    #[inline(always)]
    pub fn is_over(&mut self, frames: &Packets) -> bool {
        self.frames_until_look = self.frames_until_look.saturating_sub(frames.len() as u32);
        self.frames_until_look == 0
    }

    /// Says whether a group is likely to pay, if so many of the `frames` for so many `nics` are `routine`.
    pub fn look(&mut self, [routine, frames]: [usize; 2], nics: usize) -> bool {
        self.frames_until_look = if nics == 0 { u32::MAX } else { (FRAMES_BETWEEN_LOOKS * nics) as u32 };
        2 * routine >= nics.max(16) && 2 * routine > frames
    }

    /// Takes note of a group of so many `nics` that has ended.
    pub fn note(&mut self, payoff: &Payoff, nics: usize) {
        let has_paid = payoff.total + payoff.of_trial(nics) > LOST_BY_GATHERING * nics as i64;
        self.doublings = if has_paid { 0 } else { MOST_DOUBLINGS.min(self.doublings + 1) };
        self.frames_until_look =
            if has_paid { 0 } else { ((FRAMES_BETWEEN_LOOKS * nics) as u32) << self.doublings };
    }
}

/// What a group has gained.
#[derive(Default, Portable)]
pub struct Payoff {
    /// In the present trial.
    pub frames_in_lanes: u64,
    pub general_frames: u64,
    pub steps: u64,
    quanta: u32,
    /// In the earlier ones.
    total: i64,
    /// Whether it is kept whatever it costs.
    is_forced: bool,
}

impl Payoff {
    pub fn new(is_forced: bool) -> Self {
        Self { is_forced, ..Self::default() }
    }

    fn of_trial(&self, nics: usize) -> i64 {
        let for_steps = self.steps as i64 * (LOST_BY_STEP[0] + LOST_BY_STEP[1] * nics as i64);
        SAVED * self.frames_in_lanes as i64 - LOST_GENERALLY * self.general_frames as i64 - for_steps
    }

    /// After each quantum.
    #[inline]
    pub fn is_worth_keeping(&mut self, nics: usize) -> bool {
        self.quanta += 1;
        if self.quanta < TRIAL || self.is_forced {
            return true;
        }
        let gain = self.of_trial(nics);
        *self = Self { total: self.total + gain, ..Self::default() };
        gain > 0
    }
}
