//! What a switch notes for the results.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_figures::observation::Observation;

use crate::model::Context;
use crate::port::{Port, PortCounters};

/// A queue of more than so many full packets counts in the time series as it drains. A shorter one counts only as it grows,
/// which spares [downlinks](super::downlinks) the work.
pub const SHORT_QUEUE: u32 = 2;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Records {
    /// The longest queue that it has reported in an interval of the time series, and when that interval begins.
    longest_queue: u32,
    interval_begins: Time,
    /// By port, as far as any has counted something.
    #[serde(with = "warpsim_model::in_bulk")]
    counters: Vec<PortCounters>,
    /// Likewise, for telemetry: the bytes of each class, which wrap round.
    sent: Vec<[u32; Frame::CLASSES as usize]>,
}

impl Records {
    pub fn counters(&self, port: PortId) -> PortCounters {
        self.counters.get(port.index()).copied().unwrap_or_default()
    }

    #[inline]
    pub fn counters_mut(&mut self, port: PortId) -> &mut PortCounters {
        if self.counters.len() <= port.index() {
            std::hint::cold_path();
            self.counters.resize(port.index() + 1, PortCounters::default());
        }
        &mut self.counters[port.index()]
    }

    /// Counts so many `bytes` of a `class`, and returns all that the port has sent in lower ones.
    pub fn count_sent(&mut self, port: PortId, class: u8, bytes: u32) -> u32 {
        self.sent.resize(self.sent.len().max(port.index() + 1), Default::default());
        let (lower, others) = self.sent[port.index()].split_at_mut(class.into());
        others[0] = others[0].wrapping_add(bytes);
        lower.iter().copied().fold(0, u32::wrapping_add)
    }

    /// Tells the time series what has waited at an output up to now, if that is paused. Call it before its queue changes.
    #[inline(always)]
    pub fn report_paused(&mut self, (id, port): (PortId, &Port), cx: &mut Context) {
        if port.paused != 0 {
            std::hint::cold_path();
            let from = std::mem::replace(&mut self.counters_mut(id).queue_since, cx.now());
            cx.observe(Observation::QueueHeld { times: [from, cx.now()], bytes: port.waiting });
        }
    }

    /// The last time of the interval that holds this `time`.
    #[inline(always)]
    pub fn interval_from(&self, time: Time, network: &Network) -> Time {
        let every = network.recording.sample_every.0;
        let since = time.0.wrapping_sub(self.interval_begins.0);
        time.saturating_add(Time(every - 1 - if since < every { since } else { time.0 % every }))
    }

    /// A queue that is no record in the interval that ends with this time.
    #[inline(always)]
    pub fn longest_through(&self, last: Time, network: &Network) -> u32 {
        let is_present = last.0.wrapping_sub(self.interval_begins.0) < network.recording.sample_every.0;
        if is_present { self.longest_queue } else { 0 }
    }

    /// Tells the time series of a queue that is this switch's longest in the present interval. Another output may have
    /// moved on to a later interval already.
    #[inline(always)]
    pub fn report_queue(&mut self, bytes: u32, network: &Network, cx: &mut Context) {
        let every = network.recording.sample_every;
        if cx.now().0.wrapping_sub(self.interval_begins.0) >= every.0 {
            std::hint::cold_path();
            if cx.now() < self.interval_begins {
                return cx.observe(Observation::Queued { time: cx.now(), bytes });
            }
            (self.longest_queue, self.interval_begins) = (0, every * (cx.now().0 / every.0));
        }
        if bytes > self.longest_queue {
            std::hint::cold_path();
            self.longest_queue = bytes;
            cx.observe(Observation::Queued { time: cx.now(), bytes });
        }
    }
}
