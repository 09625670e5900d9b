//! DCTCP (Alizadeh et al., SIGCOMM 2010): a window that is cut in proportion to the share of its packets that are marked.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Invalid, Portable, Time};

use super::blueprint::{Blueprint, KEYS};
use super::control::{Ack, Control, Flow, Needs, Window};

pub const ABOUT: &str = "A window that is cut in proportion to the share of its packets that are marked.";

#[derive(Deserialize, JsonSchema)]
pub struct DctcpKeys {
    /// The weight of a round trip in alpha, the estimate of that share. Default: `0.0625`.
    gain: Option<f64>,
}

/// Sizes are in bytes.
pub struct Dctcp {
    packet: f64,
    largest: f64,
    gain: f64,
}

/// Round trips are measured by the bytes that have been `answered`.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Estimate {
    window: f64,
    /// After a timeout the window doubles in each round trip, up to this.
    slow_start_until: f64,
    alpha: f64,
    answered: u64,
    /// The start and the end of this round trip, and its marked bytes.
    round: [u64; 2],
    marked: u64,
    /// Answers up to here are for packets that left before the last cut.
    cut_until: u64,
}

impl Dctcp {
    pub fn new(given: DctcpKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        let gain = KEYS.within("gain", given.gain.unwrap_or(1.0 / 16.0), 0.0..=1.0)?;
        Ok(Self { packet: blueprint.packet.into(), largest: blueprint.window.0 as f64, gain })
    }

    /// Takes a `share` off the window, once a round trip.
    fn cut(&self, state: &mut Estimate, share: f64, flow: &Flow) {
        if state.answered > state.cut_until {
            state.window = (state.window * (1.0 - share)).max(self.packet);
            (state.cut_until, state.slow_start_until) = (state.answered + flow.in_flight, 0.0);
        }
    }
}

impl Control for Dctcp {
    type State = Estimate;
    const EXPECTS_MARKS_ON_ARRIVAL: bool = true;

    fn needs(&self) -> Needs {
        Needs { marks: true, ..Needs::default() }
    }

    fn start(&self, _: Time) -> Estimate {
        Estimate { window: self.largest, alpha: 1.0, ..Estimate::default() }
    }

    fn is_as_new(&self, state: &Estimate) -> bool {
        state.window >= self.largest
    }

    fn window(&self, state: &Estimate) -> Option<Window> {
        Some(Window::new(state.window as u32, self.largest as u32, self.packet as u32))
    }

    fn on_ack(&self, state: &mut Estimate, ack: Ack, flow: &Flow) {
        state.answered += ack.bytes;
        if ack.is_marked {
            // A marked packet is acknowledged at once, so any others that this covers had no mark.
            state.marked += ack.bytes.min(self.packet as u64);
            self.cut(state, state.alpha / 2.0, flow);
        }
        let pace = if state.window < state.slow_start_until { 1.0 } else { self.packet / state.window };
        state.window = (state.window + pace * ack.bytes as f64).min(self.largest);
        if state.answered > state.round[1] {
            let share = std::mem::take(&mut state.marked) as f64 / (state.answered - state.round[0]) as f64;
            state.alpha += self.gain * (share - state.alpha);
            state.round = [state.answered, state.answered + flow.in_flight];
        }
    }

    fn on_nack(&self, state: &mut Estimate, bytes: u32, _: Option<Time>, flow: &Flow) {
        state.answered += u64::from(bytes);
        self.cut(state, 0.5, flow);
    }

    fn on_timeout(&self, state: &mut Estimate, _: u64, _: &Flow) {
        state.slow_start_until = state.slow_start_until.max(state.window / 2.0);
        state.window = self.packet;
    }
}
