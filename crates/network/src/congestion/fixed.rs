//! No congestion control.

use warpsim_model::{Invalid, Time};

use super::blueprint::{Blueprint, Protocol};
use super::control::{Allowance, Control, Flow};
use crate::key_set::NoKeys;

pub const ABOUT: &str =
    "Nothing reacts to congestion. Under `uet` a flow's window is fixed, and under `roce` it has none.";

pub struct FixedWindow {
    window: u64,
    packet: u64,
}

impl FixedWindow {
    pub fn new(_: NoKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        let window = if blueprint.protocol == Protocol::Uet { blueprint.window.0 } else { u64::MAX };
        Ok(Self { window, packet: blueprint.packet.into() })
    }
}

impl Control for FixedWindow {
    type State = ();

    fn allowance(&self, (): &()) -> Allowance {
        Allowance { window: Some(self.window).filter(|&size| size < u32::MAX.into()), rate: None }
    }

    fn start(&self, _: Time) {}

    fn is_as_new(&self, (): &()) -> bool {
        true
    }

    fn may_send(&self, (): &(), bytes: u32, flow: &Flow) -> Option<Time> {
        (flow.in_flight + u64::from(bytes) <= self.window).then_some(flow.now)
    }

    fn on_send(&self, (): &mut (), bytes: u32, flow: &Flow) -> bool {
        flow.in_flight + u64::from(bytes) >= self.window
    }

    fn is_at_largest_window(&self, (): &(), flow: &Flow) -> bool {
        flow.in_flight + self.packet > self.window
    }
}
