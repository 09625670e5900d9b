//! HPCC (Li et al., SIGCOMM 2019): a rate and a window that keep the busiest link of the path just below full.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Bytes, Invalid, Portable, Time};
use warpsim_net_base::link::{BANDWIDTHS, BIT_PICOSECONDS_PER_BYTE};

use super::blueprint::{Blueprint, KEYS, Protocol};
use super::control::{Ack, Control, Flow, Telemetry};

pub const ABOUT: &str = "For `roce` on Ethernet: a rate that keeps the path's busiest link just below full, by its switches' telemetry.";

#[derive(Deserialize, JsonSchema)]
pub struct HpccKeys {
    /// The share of the busiest link that is to be used, which the paper calls eta. Default: `0.95`.
    target_utilisation: Option<f64>,
    /// What the rate grows by in each round trip, which makes flows fair. Default: 40 Mb/s for each 100 Gb/s of the link.
    additive_increase: Option<Bandwidth>,
    /// Below the target, the rate grows only by that for so many round trips, and then takes all the room. Default: `0`.
    max_stage: Option<u64>,
    /// The lowest rate. Default: a hundredth of the link's.
    min_rate: Option<Bandwidth>,
}

/// Rates are in bits a second.
pub struct Hpcc {
    line_rate: f64,
    round_trip: Time,
    /// The window in bytes on the wire, for each bit a second. Its payload is a round trip's.
    window_per_rate: f64,
    target: f64,
    increase: f64,
    max_stage: u32,
    min_rate: f64,
}

/// Round trips are measured by the bytes that have been answered.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Estimate {
    rate: f64,
    /// Each acknowledgement sets the rate from this, which follows it only once a round trip.
    reference: f64,
    stage: u32,
    left_of_round: u64,
    /// The busiest link's bytes in flight, as a share of what it carries in a round trip.
    utilisation: f64,
    /// The latest telemetry.
    path: Box<[Telemetry]>,
    last_sent: Time,
    last_bytes: u32,
}

const _: () = assert!(size_of::<Estimate>() <= size_of::<warpsim_net_base::state::Wide>());

impl Hpcc {
    pub fn new(given: HpccKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        blueprint.require(Protocol::Roce, "hpcc")?;
        let (Bandwidth(line), round_trip) = (blueprint.bandwidth, blueprint.base_round_trip);
        let rate = |key, value: Option<Bandwidth>, share: f64| match value {
            Some(value) => KEYS.within(key, value, BANDWIDTHS).map(|rate| rate.0.min(line) as f64),
            None => Ok(line as f64 * share),
        };
        let with_headers = f64::from(blueprint.packet) / f64::from(blueprint.mtu);
        Ok(Self {
            line_rate: line as f64,
            round_trip,
            window_per_rate: with_headers * round_trip.0 as f64 / BIT_PICOSECONDS_PER_BYTE as f64,
            target: KEYS.within(
                "target_utilisation",
                given.target_utilisation.unwrap_or(0.95),
                0.01..=10.0,
            )?,
            increase: rate("additive_increase", given.additive_increase, 0.0004)?,
            max_stage: KEYS.repeats("max_stage", given.max_stage.unwrap_or(0))?,
            min_rate: rate("min_rate", given.min_rate, 0.01)?,
        })
    }

    /// A link's utilisation between two readings, and the time between them.
    fn measure(&self, (old, new): (&Telemetry, &Telemetry)) -> Option<(f64, Time)> {
        let interval = (old.link == new.link && old.time < new.time).then(|| new.time - old.time)?;
        let share = |bytes: u32, of: Time| new.bandwidth.time_for(Bytes(bytes.into())).0 as f64 / of.0 as f64;
        let (sent, queue) = (new.bytes_sent.wrapping_sub(old.bytes_sent), old.queue.min(new.queue));
        Some((share(sent, interval) + share(queue, self.round_trip), interval))
    }
}

impl Control for Hpcc {
    type State = Estimate;
    const READS_TELEMETRY: bool = true;

    fn start(&self, now: Time) -> Estimate {
        Estimate {
            rate: self.line_rate,
            reference: self.line_rate,
            stage: 0,
            left_of_round: 0,
            utilisation: 1.0,
            path: Box::default(),
            last_sent: now,
            last_bytes: 0,
        }
    }

    fn rate(&self, state: &Estimate) -> Option<Bandwidth> {
        Some(Bandwidth(state.rate as u64))
    }

    fn may_send(&self, state: &Estimate, _: u32, flow: &Flow) -> Option<Time> {
        let gap = Bandwidth(state.rate as u64).time_for(Bytes(state.last_bytes.into()));
        ((flow.in_flight as f64) < state.rate * self.window_per_rate).then(|| state.last_sent + gap)
    }

    fn on_send(&self, state: &mut Estimate, bytes: u32, flow: &Flow) -> bool {
        (state.last_sent, state.last_bytes) = (flow.now, bytes);
        false
    }

    fn on_ack(&self, state: &mut Estimate, ack: Ack, _: &Flow) {
        state.left_of_round = state.left_of_round.saturating_sub(ack.bytes);
    }

    fn on_telemetry(&self, state: &mut Estimate, path: &[Telemetry], flow: &Flow) {
        let last = std::mem::replace(&mut state.path, path.into());
        let ends_round = state.left_of_round == 0;
        if ends_round {
            state.left_of_round = flow.in_flight + 1;
        }
        let links = last.iter().zip(path).filter_map(|readings| self.measure(readings));
        let Some((busiest, interval)) = links.max_by(|a, b| a.0.total_cmp(&b.0)) else { return };
        let weight = (interval.0 as f64 / self.round_trip.0 as f64).min(1.0);
        state.utilisation += weight * (busiest - state.utilisation);
        let is_additive = state.utilisation < self.target && state.stage < self.max_stage;
        let factor = if is_additive { 1.0 } else { self.target / state.utilisation };
        state.rate = (state.reference * factor + self.increase).clamp(self.min_rate, self.line_rate);
        if ends_round {
            (state.reference, state.stage) = (state.rate, if is_additive { state.stage + 1 } else { 0 });
        }
    }
}
