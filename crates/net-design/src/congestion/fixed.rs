//! No congestion control.

use warpsim_model::{Invalid, Time};
use warpsim_net_base::scenario::key_set::NoKeys;

use super::blueprint::{Blueprint, Protocol};
use super::control::{Control, Window};

pub const ABOUT: &str =
    "Nothing reacts to congestion. Under `uet` a flow's window is fixed, and under `roce` it has none.";

pub struct FixedWindow(Window);

impl FixedWindow {
    pub fn new(_: NoKeys, blueprint: &Blueprint) -> Result<Self, Invalid> {
        let size = blueprint.window.0 as u32;
        Ok(Self(match blueprint.protocol {
            Protocol::Uet => Window::new(size, size, blueprint.packet),
            Protocol::Roce => Window::UNLIMITED,
        }))
    }
}

impl Control for FixedWindow {
    type State = ();

    fn start(&self, _: Time) {}

    fn is_as_new(&self, (): &()) -> bool {
        true
    }

    fn window(&self, (): &()) -> Option<Window> {
        Some(self.0)
    }
}
