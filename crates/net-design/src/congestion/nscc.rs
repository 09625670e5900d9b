//! Ultra Ethernet's sender-based congestion control: a window that follows marks and queueing delay.
//!
//! | an acknowledgement is | delay below the target | at the target or above |
//! | --- | --- | --- |
//! | unmarked | grow, the more the lower the delay | grow by a fixed step |
//! | marked | leave it to the load balancing | cut, once a round trip |
//!
//! Under heavy congestion, *quick adapt* skips all that, and sets the window to what has lately got through.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Invalid, Portable, Time};
use warpsim_net_base::scenario::keys::LONGEST_DELAY;

use super::blueprint::{Blueprint, KEYS, Protocol};
use super::control::{self, Ack, Control, Flow, Needs};

pub const ABOUT: &str = "For `uet`: a window that follows marks, trims and queueing delay.";

/// The constants are those for a network that holds so many bytes in a round trip of so many picoseconds. They are
/// scaled to the scenario's.
const REFERENCE_BYTES: f64 = 150_000.0;
const REFERENCE_PICOSECONDS: f64 = 12e6;

#[derive(Deserialize, JsonSchema)]
pub struct NsccKeys {
    /// The queueing delay that it aims for. Default: the round trip that a default queue is sized for, or the path's own
    /// if that is longer; with trimming, three quarters of that. Among routers with credits it is at most the time of half a buffer,
    /// down to a quarter of that round trip.
    target_delay: Option<Time>,
    /// The weight of a new delay in the average delay. Default: `0.0125`.
    delay_gain: Option<f64>,
    /// Scales the growth at an unmarked acknowledgement whose delay is at the target or above. Default: `5`.
    fair_increase: Option<f64>,
    /// Scales the growth at one whose delay is below the target. Default: `4`.
    proportional_increase: Option<f64>,
    /// Scales the growth once a whole window has come back with no delay to speak of. Default: `0.25`.
    fast_increase: Option<f64>,
    /// The delay below which there is none to speak of. Default: `"1us"`.
    idle_delay: Option<Time>,
    /// Scales the growth in each round trip, whatever happens. Default: `0.15`.
    steady_increase: Option<f64>,
    /// A cut takes this much of the share by which the average delay is above the target. Default: `0.8`.
    decrease: Option<f64>,
    /// The most of the window that one cut takes. Default: `0.5`.
    max_decrease: Option<f64>,
    /// Growth is added to the window after so many packets have been acknowledged. Default: `8`.
    adjust_after: Option<u64>,
    /// Quick adapt may act on a delay of so many times the target, as it may on a trim. Default: `4`.
    quick_adapt_delay: Option<f64>,
    /// It acts only if less than this share of the largest window got through. Default: `0.125`.
    quick_adapt_share: Option<f64>,
}

/// Sizes are in bytes, and delays in picoseconds.
pub struct Nscc {
    packet: f64,
    initial_window: f64,
    base_round_trip: Time,
    /// The round trip that its constants are scaled to, which near flows have in common with far ones.
    period: Time,
    target: f64,
    delay_gain: f64,
    fair_increase: f64,
    proportional_increase: f64,
    fast_increase: f64,
    idle_delay: f64,
    steady_increase: f64,
    decrease: f64,
    max_decrease: f64,
    adjust_after: u64,
    quick_adapt_delay: f64,
    quick_adapt_share: f64,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Window {
    size: f64,
    /// The shortest round trip seen, and the largest window, which is in proportion to it.
    base: Time,
    largest: f64,
    average_delay: f64,
    /// Growth that has yet to be added, times the window; and the bytes acknowledged since some last was.
    pending: f64,
    unsettled: u32,
    /// The bytes that have been acknowledged with no delay to speak of, one after another.
    undelayed: u32,
    is_fast: bool,
    /// When it last cut the window, or [`Time::MAX`].
    last_cut: Time,
    last_steady_increase: Time,
    /// When quick adapt's period ends, or zero before the first; and the bytes acknowledged in it.
    period_end: Time,
    achieved: u32,
    /// Whether a packet has been trimmed since quick adapt last acted.
    is_armed: bool,
    /// What is left of the bytes that were in flight then. Their marks are ignored.
    stale: u32,
}

const _: () = assert!(size_of::<Window>() <= size_of::<warpsim_net_base::state::Wide>());

impl Nscc {
    pub fn new(given: NsccKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        blueprint.require(Protocol::Uet, "nscc")?;
        let factor = |key, value: Option<f64>, default| KEYS.within(key, value.unwrap_or(default), 0.0..=1e6);
        let share = |key, value: Option<f64>, default| KEYS.within(key, value.unwrap_or(default), 0.0..=1.0);
        let period = blueprint.queue_delay;
        let usual = if blueprint.trims { Time((period.0 * 3).div_ceil(4)) } else { period };
        // Half a buffer is the middle of the range in which routers mark.
        let fitting = blueprint.buffer_time.map(|Time(buffer)| Time((buffer / 2).max(period.0.div_ceil(4))));
        let usual = usual.min(fitting.unwrap_or(usual));
        let target = given.target_delay.unwrap_or(usual.min(LONGEST_DELAY));
        let target = KEYS.period("target_delay", target)?.0 as f64;
        let scale = blueprint.bytes_per_picosecond() * period.0 as f64 / REFERENCE_BYTES;
        let step = scale * f64::from(blueprint.mtu);
        let adjust_after = KEYS.repeats("adjust_after", given.adjust_after.unwrap_or(8))?;
        Ok(Self {
            packet: blueprint.packet.into(),
            initial_window: blueprint.window.0 as f64,
            base_round_trip: blueprint.base_round_trip,
            period,
            target,
            delay_gain: share("delay_gain", given.delay_gain, 0.0125)?,
            fair_increase: step * factor("fair_increase", given.fair_increase, 5.0)?,
            proportional_increase: step / REFERENCE_PICOSECONDS
                * factor("proportional_increase", given.proportional_increase, 4.0)?,
            fast_increase: scale * factor("fast_increase", given.fast_increase, 0.25)?,
            idle_delay: KEYS.delay("idle_delay", given.idle_delay.unwrap_or(Time::from_ns(1000)))?.0 as f64,
            steady_increase: step * factor("steady_increase", given.steady_increase, 0.15)?,
            decrease: share("decrease", given.decrease, 0.8)?,
            max_decrease: share("max_decrease", given.max_decrease, 0.5)?,
            adjust_after: u64::from(adjust_after) * u64::from(blueprint.packet),
            quick_adapt_delay: target * factor("quick_adapt_delay", given.quick_adapt_delay, 4.0)?,
            quick_adapt_share: share("quick_adapt_share", given.quick_adapt_share, 0.125)?,
        })
    }

    fn resize(&self, window: &mut Window, size: f64) {
        // These compile to one instruction each, since they need not look for what is not a number.
        let size = if size < window.largest { size } else { window.largest };
        window.size = if size > self.packet { size } else { self.packet };
    }

    fn note_round_trip(&self, window: &mut Window, round_trip: Time) {
        if round_trip < window.base {
            window.base = round_trip;
            window.largest = self.initial_window * round_trip.0 as f64 / self.base_round_trip.0 as f64;
        }
    }

    fn average_in(&self, window: &mut Window, delay: f64) {
        window.average_delay += self.delay_gain * (delay - window.average_delay);
    }

    /// Shows quick adapt an answer for so many `bytes`. Returns whether it absorbs that answer, which then changes nothing else.
    #[inline(always)]
    fn quick_adapt(&self, window: &mut Window, bytes: u32, is_marked: bool, delay: f64, flow: &Flow) -> bool {
        window.stale = window.stale.saturating_sub(bytes);
        let mut is_absorbed = is_marked && window.stale > 0;
        if !is_absorbed && flow.now > window.period_end {
            let achieved = f64::from(std::mem::take(&mut window.achieved));
            is_absorbed = window.period_end > Time::ZERO
                && (window.is_armed || delay > self.quick_adapt_delay)
                && achieved < self.quick_adapt_share * window.largest;
            window.period_end = flow.now + window.base + Time(self.target as u64);
            if is_absorbed {
                (window.is_armed, window.stale) = (false, flow.in_flight as u32);
                self.resize(window, achieved);
            }
        }
        if is_absorbed {
            (window.pending, window.unsettled) = (0.0, 0);
        }
        is_absorbed
    }

    #[inline(always)]
    fn grow_below_target(&self, window: &mut Window, bytes: u32, delay: f64) {
        if delay < self.idle_delay {
            window.undelayed = window.undelayed.saturating_add(bytes);
            window.is_fast |= window.undelayed as f64 > window.size;
        } else {
            (window.undelayed, window.is_fast) = (0, false);
        }
        if window.is_fast {
            self.resize(window, window.size + self.fast_increase * bytes as f64);
        } else {
            window.pending += self.proportional_increase * bytes as f64 * (self.target - delay);
        }
    }

    fn cut(&self, window: &mut Window, now: Time) {
        (window.undelayed, window.is_fast) = (0, false);
        let excess = window.average_delay - self.target;
        if excess > 0.0 && (window.last_cut == Time::MAX || now - window.last_cut > window.base) {
            let share = (self.decrease * excess / window.average_delay).min(self.max_decrease);
            self.resize(window, window.size * (1.0 - share));
            window.last_cut = now;
        }
    }

    /// Adds the pending growth to the window, if it is time to.
    #[inline(always)]
    fn settle(&self, window: &mut Window, now: Time) {
        let since = now - window.last_steady_increase;
        if u64::from(window.unsettled) > self.adjust_after || since > self.period {
            let mut size = window.size + window.pending / window.size;
            (window.pending, window.unsettled) = (0.0, 0);
            if since >= self.period {
                size += self.steady_increase;
                window.last_steady_increase = now;
            }
            self.resize(window, size);
        }
    }
}

impl Control for Nscc {
    type State = Window;

    fn needs(&self) -> Needs {
        Needs { marks: true, queue: Some(Time(self.target as u64)), ..Needs::default() }
    }

    fn start(&self, now: Time) -> Window {
        Window {
            size: self.initial_window,
            base: self.base_round_trip,
            largest: self.initial_window,
            average_delay: 0.0,
            pending: 0.0,
            unsettled: 0,
            undelayed: 0,
            is_fast: false,
            last_cut: Time::MAX,
            last_steady_increase: now,
            period_end: Time::ZERO,
            achieved: 0,
            is_armed: false,
            stale: 0,
        }
    }

    fn is_as_new(&self, window: &Window) -> bool {
        window.size >= window.largest
    }

    #[inline]
    fn window(&self, window: &Window) -> Option<control::Window> {
        Some(control::Window::new(window.size as u32, window.largest as u32, self.packet as u32))
    }

    #[inline(always)]
    fn on_ack(&self, window: &mut Window, ack: Ack, flow: &Flow) {
        let mut delay = window.average_delay;
        if let Some(round_trip) = ack.round_trip {
            self.note_round_trip(window, round_trip);
            delay = (round_trip - window.base).0 as i64 as f64;
            // A long delay with no mark comes from a queue that has drained since.
            let is_past = !ack.is_marked && delay > self.target;
            self.average_in(window, if is_past { window.base.0 as i64 as f64 / 4.0 } else { delay });
        }
        let bytes = ack.bytes as u32;
        window.unsettled = window.unsettled.saturating_add(bytes);
        window.achieved = window.achieved.saturating_add(bytes);
        if self.quick_adapt(window, bytes, ack.is_marked, delay, flow) {
            return;
        }
        match (ack.is_marked, delay >= self.target) {
            (false, true) => window.pending += self.fair_increase * f64::from(bytes),
            (false, false) => self.grow_below_target(window, bytes, delay),
            (true, true) => self.cut(window, flow.now),
            (true, false) => {}
        }
        self.settle(window, flow.now);
    }

    fn on_nack(&self, window: &mut Window, bytes: u32, round_trip: Option<Time>, flow: &Flow) {
        if let Some(round_trip) = round_trip {
            self.note_round_trip(window, round_trip);
        }
        self.average_in(window, self.period.0 as f64);
        window.is_armed = true;
        if !self.quick_adapt(window, bytes, true, 0.0, flow) {
            self.resize(window, window.size - f64::from(bytes));
        }
    }

    fn on_timeout(&self, window: &mut Window, bytes: u64, _: &Flow) {
        self.resize(window, window.size - bytes as f64);
    }
}
