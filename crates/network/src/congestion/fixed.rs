//! No congestion control.

use warpsim_model::{Invalid, Time};

use super::blueprint::{Blueprint, Protocol};
use super::control::{Control, Flow};
use crate::key_set::NoKeys;

pub const ABOUT: &str =
    "Nothing reacts to congestion. Under `uet` a flow's window is fixed, and under `roce` it has none.";

pub struct FixedWindow(u64);

impl FixedWindow {
    pub fn new(_: NoKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        Ok(Self(if blueprint.protocol == Protocol::Uet { blueprint.window.0 } else { u64::MAX }))
    }
}

impl Control for FixedWindow {
    type State = ();

    fn start(&self, _: Time) {}

    fn may_send(&self, (): &(), bytes: u32, flow: &Flow) -> Option<Time> {
        (flow.in_flight + u64::from(bytes) <= self.0).then_some(flow.now)
    }

    fn on_send(&self, (): &mut (), bytes: u32, flow: &Flow) -> bool {
        flow.in_flight + u64::from(bytes) >= self.0
    }

    /// It has no other reason to hold a flow back.
    fn is_at_largest_window(&self, (): &(), _: &Flow) -> bool {
        true
    }
}
