//! A switch's timer for its [departures](super::departures).

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use crate::ethernet::frame::Signal;
use crate::ethernet::{Context, Event};
use crate::ids::PortId;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Sweeps {
    /// The ports that the next one serves.
    pub ports: Vec<PortId>,
    /// When those that are scheduled are due, the earliest last.
    due: Vec<Time>,
}

impl Sweeps {
    /// The earliest is due now.
    pub fn begin(&mut self) {
        self.due.pop();
    }

    /// Schedules one, unless another comes in time.
    #[inline(always)]
    pub fn require_by(&mut self, deadline: Time, cx: &mut Context) {
        if deadline < self.due.last().copied().unwrap_or(Time::MAX) {
            self.due.push(deadline);
            cx.schedule(deadline - cx.now(), Event::Signal(Signal::Sweep));
        }
    }
}
