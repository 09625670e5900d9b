//! Ultra Ethernet's receiver-based congestion control: a flow sends what its receiver has granted.
//!
//! This is the sender's half. The receiver's is the NIC's pacer, which [`Grants`] sets up.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Bytes, Invalid, Portable, Time};

use super::blueprint::{Blueprint, KEYS, Protocol};
use super::control::{Ack, Control, Flow, Grants, Needs};

pub const ABOUT: &str = "For `uet`: each receiver shares out its link among the flows that ask for it.";

const LARGEST_GRANT: Bytes = Bytes(1 << 24);

#[derive(Deserialize, JsonSchema)]
pub struct RcccKeys {
    /// The share of its bandwidth that a receiver grants. Default: `0.99`.
    grant_rate: Option<f64>,
    /// The most that a flow is granted in one turn. Default: `"16KiB"`.
    grant: Option<Bytes>,
    /// What a grant of nothing counts as. Default: `"1KiB"`.
    empty_grant: Option<Bytes>,
    /// What a flow asks for is rounded up to a multiple of this. Default: `"256B"`.
    demand_unit: Option<Bytes>,
    /// Whether each unfinished flow has one place in the line for grants that nobody has asked for. Otherwise, as in
    /// uet-htsim, a flow gets another each time that it has had all that it asked for, and keeps them when it ends.
    /// Default: `true`.
    fair_idle_line: Option<bool>,
}

pub struct Rccc {
    grants: Grants,
    packet: i64,
    /// The first credit, and the most that a flow may hold.
    window: i64,
    demand_unit: i64,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Credit {
    /// The last packet may overdraw it.
    bytes: i64,
    /// Whether this is still the first credit, which nobody has granted.
    is_speculative: bool,
}

impl Credit {
    /// What is left of the first credit is lost as soon as the receiver is heard from.
    fn end_speculation(&mut self) {
        if std::mem::take(&mut self.is_speculative) {
            self.bytes = self.bytes.min(0);
        }
    }
}

impl Rccc {
    pub fn new(given: RcccKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        blueprint.require(Protocol::Uet, "rccc")?;
        let size = |key, value: Option<Bytes>, default| {
            Ok(KEYS.within(key, value.unwrap_or(Bytes(default)), Bytes(1)..=LARGEST_GRANT)?.0 as u32)
        };
        let share = KEYS.within("grant_rate", given.grant_rate.unwrap_or(0.99), 0.001..=1000.0)?;
        Ok(Self {
            grants: Grants {
                rate: Bandwidth((share * blueprint.bandwidth.0 as f64) as u64),
                quantum: size("grant", given.grant, 16_384)?,
                least: size("empty_grant", given.empty_grant, 1024)?,
                ahead: blueprint.window.0 as u32,
                is_fair: given.fair_idle_line.unwrap_or(true),
            },
            packet: blueprint.packet.into(),
            window: blueprint.window.0 as i64,
            demand_unit: size("demand_unit", given.demand_unit, 256)?.into(),
        })
    }
}

impl Control for Rccc {
    type State = Credit;

    fn needs(&self) -> Needs {
        Needs { trimming: true, grants: Some(self.grants), ..Needs::default() }
    }

    fn start(&self, _: Time) -> Credit {
        Credit { bytes: self.window, is_speculative: true }
    }

    fn may_send(&self, credit: &Credit, _: u32, flow: &Flow) -> Option<Time> {
        (credit.bytes > 0).then_some(flow.now)
    }

    fn on_send(&self, credit: &mut Credit, bytes: u32, _: &Flow) -> bool {
        credit.bytes -= i64::from(bytes);
        credit.bytes <= 0
    }

    fn is_at_largest_window(&self, _: &Credit, flow: &Flow) -> bool {
        flow.in_flight as i64 + self.packet > self.window
    }

    fn on_ack(&self, credit: &mut Credit, _: Ack, _: &Flow) {
        credit.end_speculation();
    }

    fn on_nack(&self, credit: &mut Credit, _: u32, _: Option<Time>, _: &Flow) {
        credit.end_speculation();
    }

    /// A flow that shares its own link asks only for its share, so that the receiver can give the rest to others.
    fn demand(&self, credit: &Credit, flow: &Flow) -> i64 {
        let mut demand = (flow.backlog as i64).min(self.window) - credit.bytes;
        if credit.is_speculative && flow.has_new_data {
            demand = demand.max(self.packet);
        }
        demand /= i64::from(flow.waiting_flows.max(1));
        (demand + self.demand_unit - 1).div_euclid(self.demand_unit) * self.demand_unit
    }

    fn on_grant(&self, credit: &mut Credit, bytes: u32, _: &Flow) {
        credit.end_speculation();
        credit.bytes = (credit.bytes + i64::from(bytes)).min(self.window);
    }
}
