//! Swift (Kumar et al., SIGCOMM 2020): a window that keeps the round trip at a target, and paces below one packet.
//!
//! A receiver here takes packets as fast as they come, so there is only the fabric's window, and none for the endpoint.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Invalid, Portable, Time};

use super::blueprint::{Blueprint, KEYS};
use super::control::{Ack, Control, Flow, Window};

pub const ABOUT: &str =
    "A window that keeps the round trip at a target, and needs no marks. Below one packet it paces.";

/// In packets.
const SMALLEST_WINDOW: f64 = 0.001;
/// One over the square root of the windows at which flow scaling begins and is complete: 100 packets, and a tenth of one.
const SCALING_BEGINS: f64 = 0.1;
const SCALING_ENDS: f64 = 3.162_277_660_168_379_5;

#[derive(Deserialize, JsonSchema)]
pub struct SwiftKeys {
    /// The queueing delay that a large window aims for, beyond its path's round trip. Default: a quarter of the round trip
    /// that a default queue is sized for, or of the path's own if that is longer.
    base_target: Option<Time>,
    /// How much more the smallest windows allow, so that they catch up. Default: twice `base_target`.
    flow_scaling: Option<Time>,
    /// The packets that the window grows by in a round trip. Default: `1`.
    increase: Option<f64>,
    /// A cut takes this much of the share by which the round trip is above its target. Default: `0.8`.
    beta: Option<f64>,
    /// The most of the window that one cut takes, and what a loss takes. Default: `0.5`.
    max_cut: Option<f64>,
}

/// Windows are in packets, and delays in picoseconds.
pub struct Swift {
    packet: u32,
    largest_bytes: u32,
    base_round_trip: Time,
    least_target: f64,
    flow_scaling: f64,
    increase: f64,
    beta: f64,
    max_cut: f64,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Pace {
    window: f64,
    round_trip: Time,
    next_cut: Time,
    /// When the next packet may go, if the window is below one.
    next_send: Time,
    /// When the one packet that such a window has in flight left.
    lone_packet: Option<Time>,
    /// A packet that times out before then left before the last cut for a timeout.
    next_timeout_cut: Time,
}

impl Swift {
    pub fn new(given: SwiftKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        let base =
            KEYS.delay("base_target", given.base_target.unwrap_or(Time(blueprint.queue_delay.0 / 4)))?;
        let share = |key, value: Option<f64>, default| KEYS.within(key, value.unwrap_or(default), 0.0..=1.0);
        Ok(Self {
            packet: blueprint.packet,
            largest_bytes: blueprint.window.0 as u32,
            base_round_trip: blueprint.base_round_trip,
            least_target: (blueprint.base_round_trip + base).0 as f64,
            flow_scaling: KEYS.delay("flow_scaling", given.flow_scaling.unwrap_or(base * 2))?.0 as f64,
            increase: KEYS.within("increase", given.increase.unwrap_or(1.0), 0.0..=1e6)?,
            beta: share("beta", given.beta, 0.8)?,
            max_cut: share("max_cut", given.max_cut, 0.5)?,
        })
    }

    fn resize(&self, pace: &mut Pace, window: f64, now: Time) {
        pace.window = window.clamp(SMALLEST_WINDOW, f64::from(self.largest_bytes) / f64::from(self.packet));
        // The round trip that has just ended is part of the gap between two packets.
        pace.next_send = now + Time((pace.round_trip.0 as f64 * (1.0 / pace.window - 1.0)) as u64);
    }

    /// Takes a `share` off the window, unless it has been cut within a round trip.
    fn cut(&self, pace: &mut Pace, share: f64, now: Time) {
        let mut window = pace.window;
        if now >= pace.next_cut {
            (window, pace.next_cut) = (window * (1.0 - share.min(self.max_cut)), now + pace.round_trip);
        }
        self.resize(pace, window, now);
    }
}

impl Control for Swift {
    type State = Pace;

    fn start(&self, now: Time) -> Pace {
        let mut pace = Pace {
            window: 1.0,
            round_trip: self.base_round_trip,
            next_cut: now,
            next_send: now,
            lone_packet: None,
            next_timeout_cut: now,
        };
        self.resize(&mut pace, f64::MAX, now);
        pace
    }

    fn is_as_new(&self, pace: &Pace) -> bool {
        pace.window >= f64::from(self.largest_bytes) / f64::from(self.packet)
    }

    fn window(&self, pace: &Pace) -> Option<Window> {
        let bytes = (pace.window * f64::from(self.packet)) as u32;
        (bytes >= self.packet).then(|| Window::new(bytes, self.largest_bytes, self.packet))
    }

    fn may_send(&self, pace: &Pace, _: u32, flow: &Flow) -> Option<Time> {
        (flow.in_flight == 0).then_some(pace.next_send)
    }

    fn on_send(&self, pace: &mut Pace, _: u32, flow: &Flow) -> bool {
        pace.lone_packet = Some(flow.now);
        true
    }

    fn on_ack(&self, pace: &mut Pace, ack: Ack, flow: &Flow) {
        // An answer does not say which of several copies it is for, but it can only be for the one that is in flight.
        let lone = pace.lone_packet.take_if(|_| flow.in_flight == 0).map(|sent| flow.now - sent);
        // The last round trip has had its cut, and may be of a queue that has long drained.
        let Some(round_trip) = ack.round_trip.or(lone) else {
            return self.resize(pace, pace.window, flow.now);
        };
        pace.round_trip = round_trip;
        let scaling = (1.0 / pace.window.sqrt() - SCALING_BEGINS) / (SCALING_ENDS - SCALING_BEGINS);
        let target = self.least_target + self.flow_scaling * scaling.clamp(0.0, 1.0);
        let excess = 1.0 - target / pace.round_trip.0 as f64;
        if excess < 0.0 {
            let packets = ack.bytes as f64 / f64::from(self.packet);
            self.resize(pace, pace.window + self.increase * packets / pace.window.max(1.0), flow.now);
        } else {
            self.cut(pace, self.beta * excess, flow.now);
        }
    }

    fn on_nack(&self, pace: &mut Pace, _: u32, _: Option<Time>, flow: &Flow) {
        pace.lone_packet = None;
        self.cut(pace, self.max_cut, flow.now);
    }

    fn on_timeout(&self, pace: &mut Pace, _: u64, flow: &Flow) {
        pace.lone_packet = None;
        // The packets that one outage has lost time out one by one.
        if flow.now >= pace.next_timeout_cut {
            pace.next_timeout_cut = flow.now + flow.timeout;
            self.cut(pace, self.max_cut, flow.now);
        }
    }
}
