//! A switch's timer for its [departures](super::departures).
//!
//! A quiet switch is swept only when a packet needs that. A busy one whose outputs are independent goes *steady* for a
//! term: it is then swept at even intervals, whatever waits. So no output's packets decide when another is swept, and
//! each can take its own [in one go](super::by_output).

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time, prefetch};

use super::design::Buffer;
use crate::Network;
use crate::ethernet::frame::Signal;
use crate::ethernet::port::Port;
use crate::ethernet::{Context, Event};
use crate::ids::PortId;
use crate::link_layer::link_end::Far;

/// A switch is busy if it gets so many frames in a period.
const BUSY_FRAMES: u64 = 4;
/// One that is not steady is reviewed after so many.
const FRAMES_TO_REVIEW: u64 = 64;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Sweeps {
    /// The ports that the next one serves.
    pub ports: Vec<PortId>,
    /// When those that are scheduled are due, the earliest last.
    due: Vec<Time>,
    /// The least slack of a full packet at any of its ports, or zero if it may not go steady.
    period: Time,
    /// The frames that have come since its last review, and when that was.
    frames: u64,
    reviewed_at: Time,
    last_frame_at: Time,
    /// While it is steady: when the next review is due. Otherwise zero.
    term_ends: Time,
    /// The time of the last steady sweep that all ports have caught up with.
    pub done_until: Time,
}

impl Sweeps {
    pub fn new(ports: &[Port], network: &Network) -> Self {
        Self { period: steady_period(ports, network), ..Self::default() }
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch(&self.ports);
        prefetch(&self.due);
    }

    /// The earliest is due now.
    #[inline(always)]
    pub fn begin(&mut self) {
        self.due.pop();
    }

    #[inline(always)]
    pub fn next(&self) -> Time {
        self.due.last().copied().unwrap_or(Time::MAX)
    }

    /// Schedules one, unless another comes in time.
    #[inline(always)]
    pub fn require_by(&mut self, deadline: Time, cx: &mut Context) {
        if deadline < self.next() {
            self.due.push(deadline);
            cx.schedule(deadline - cx.now(), Event::Signal(Signal::Sweep));
        }
    }

    #[inline(always)]
    pub fn require_within_period(&mut self, cx: &mut Context) {
        self.require_by(cx.now() + self.period, cx);
    }

    #[inline(always)]
    pub fn is_steady(&self) -> bool {
        self.term_ends > Time::ZERO
    }

    /// Whether it is steady, and sure to stay so up to that `time`. A term ends early once no frame has come for a
    /// quantum and a period, so that sweeps do not outlast the traffic.
    #[inline(always)]
    pub fn is_steady_at(&self, time: Time, network: &Network) -> bool {
        time < self.term_ends && !self.is_silent_at(time, network)
    }

    #[inline(always)]
    fn is_silent_at(&self, time: Time, network: &Network) -> bool {
        time.saturating_sub(self.last_frame_at) > network.least_delay_except_downlinks + self.period
    }

    /// Of one that is steady until the `end`: the last sweep before that, if there is any.
    #[inline(always)]
    pub fn last_before(&self, end: Time) -> Option<Time> {
        let span = end.0.checked_sub(self.next().0 + 1)?;
        Some(self.next() + Time(span - span % self.period.0))
    }

    /// Counts so many `frames`, the last of which came at that `time`.
    #[inline(always)]
    pub fn count(&mut self, frames: usize, time: Time) {
        (self.frames, self.last_frame_at) = (self.frames + frames as u64, time);
    }

    /// Whether the frame that has just been counted calls for a review.
    #[inline(always)]
    pub fn wants_review(&self) -> bool {
        self.frames == FRAMES_TO_REVIEW && !self.is_steady()
    }

    /// Begins a steady term if the switch has been busy since the last review, and otherwise ends any. The term is
    /// twice as long as the time that it looks back on.
    pub fn review(&mut self, now: Time, network: &Network) {
        let (frames, span) =
            (std::mem::take(&mut self.frames), now - std::mem::replace(&mut self.reviewed_at, now));
        let is_busy =
            span.0 < (frames / BUSY_FRAMES).saturating_mul(self.period.0) && !self.is_silent_at(now, network);
        self.term_ends = match is_busy {
            true => now.saturating_add(span.max(self.period) * 2),
            false => Time::ZERO,
        };
    }
}

/// How often a switch with these `ports` is swept while it is steady, or zero if it never is.
fn steady_period(ports: &[Port], network: &Network) -> Time {
    let is_independent =
        network.ethernet().is_hashed && matches!(network.ethernet().switch.buffer, Buffer::Private);
    let wired = ports.iter().filter(|port| is_independent && port.far != Far::Nothing);
    wired.map(|port| port.usual(network).full.slack).min().unwrap_or_default()
}
