//! Swift (Kumar et al., SIGCOMM 2020): a window that keeps the round trip at a target, and needs no marks.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Invalid, Portable, Time};
use warpsim_network::congestion::{Ack, Blueprint, Control, Flow, KEYS};

pub const ABOUT: &str = "A window that keeps the round trip at a target. Below one packet, it paces.";

/// The smallest window, in packets; and the windows between which the target falls from its most to its least.
const SMALLEST: f64 = 0.01;
const SCALED: [f64; 2] = [0.1, 100.0];

#[derive(Deserialize, JsonSchema)]
pub struct SwiftKeys {
    /// The round trip that a flow with a large window aims for. Default: 1.25 × `transport.base_rtt`.
    target_rtt: Option<Time>,
    /// How much more a flow with a small window allows, which lets it catch up. Default: `transport.base_rtt`.
    flow_scaling: Option<Time>,
    /// The packets that the window grows by in a round trip. Default: `1`.
    increase: Option<f64>,
    /// A cut takes this much of the share by which the round trip is above the target. Default: `0.8`.
    beta: Option<f64>,
    /// The most of the window that one cut takes. Default: `0.5`.
    max_cut: Option<f64>,
}

/// Windows are in packets, and times in picoseconds.
pub struct Swift {
    packet: f64,
    largest: f64,
    base_round_trip: Time,
    target: f64,
    flow_scaling: f64,
    increase: f64,
    beta: f64,
    max_cut: f64,
}

/// What a sender remembers of a flow.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Window {
    packets: f64,
    round_trip: Time,
    next_cut: Time,
    last_sent: Time,
}

impl Swift {
    pub fn new(given: SwiftKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        let (base, packet) = (blueprint.base_round_trip, f64::from(blueprint.packet));
        Ok(Self {
            packet,
            largest: blueprint.window.0 as f64 / packet,
            base_round_trip: base,
            target: KEYS.period("target_rtt", given.target_rtt.unwrap_or(Time(base.0 * 5 / 4)))?.0 as f64,
            flow_scaling: KEYS.delay("flow_scaling", given.flow_scaling.unwrap_or(base))?.0 as f64,
            increase: KEYS.within("increase", given.increase.unwrap_or(1.0), 0.0..=1000.0)?,
            beta: KEYS.within("beta", given.beta.unwrap_or(0.8), 0.0..=1.0)?,
            max_cut: KEYS.within("max_cut", given.max_cut.unwrap_or(0.5), 0.0..=1.0)?,
        })
    }

    /// Queues grow with the square root of the number of flows, and each one's window falls with that number.
    fn target(&self, window: &Window) -> f64 {
        let [here, most, least] = [window.packets, SCALED[0], SCALED[1]].map(|packets| 1.0 / packets.sqrt());
        self.target + self.flow_scaling * ((here - least) / (most - least)).clamp(0.0, 1.0)
    }

    /// Takes a share off the window, once a round trip.
    fn cut(&self, window: &mut Window, share: f64, now: Time) {
        if now >= window.next_cut {
            window.packets = (window.packets * (1.0 - share.min(self.max_cut))).max(SMALLEST);
            window.next_cut = now + window.round_trip;
        }
    }
}

impl Control for Swift {
    type State = Window;

    fn start(&self, now: Time) -> Window {
        Window { packets: self.largest, round_trip: self.base_round_trip, next_cut: now, last_sent: now }
    }

    fn may_send(&self, window: &Window, bytes: u32, flow: &Flow) -> Option<Time> {
        if window.packets < 1.0 {
            let gap = Time((window.round_trip.0 as f64 / window.packets) as u64);
            return (flow.in_flight == 0).then_some(window.last_sent + gap);
        }
        ((flow.in_flight + u64::from(bytes)) as f64 <= window.packets * self.packet).then_some(flow.now)
    }

    fn on_send(&self, window: &mut Window, _: u32, flow: &Flow) -> bool {
        window.last_sent = flow.now;
        flow.in_flight as f64 + self.packet > window.packets * self.packet
    }

    fn on_ack(&self, window: &mut Window, ack: Ack, flow: &Flow) {
        let Some(round_trip) = ack.round_trip else { return };
        window.round_trip = round_trip;
        let excess = round_trip.0 as f64 - self.target(window);
        if excess < 0.0 {
            let growth = self.increase * ack.bytes as f64 / self.packet / window.packets.max(1.0);
            window.packets = (window.packets + growth).min(self.largest);
        } else {
            self.cut(window, self.beta * excess / round_trip.0 as f64, flow.now);
        }
    }

    fn on_nack(&self, window: &mut Window, _: u32, _: Option<Time>, flow: &Flow) {
        self.cut(window, 1.0, flow.now);
    }

    fn on_timeout(&self, window: &mut Window, _: u64, flow: &Flow) {
        self.cut(window, 1.0, flow.now);
    }
}
