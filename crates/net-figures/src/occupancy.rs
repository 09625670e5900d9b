//! How full each of a router's buffers is over time. Only a router that is probed, or whose buffers are recorded, keeps count.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::{Channel, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::per_channel::PerChannel;

/// The words of the table's column `side`.
pub const SIDES: &[&str] = &["input", "output"];

#[derive(Clone, Copy)]
pub enum Side {
    Input,
    Output,
}

/// One channel or class of a port.
pub type Lane = (PortId, Channel);

#[derive(Clone, Debug, Serialize, Deserialize, Portable)]
pub struct Occupancy {
    gauges: PerChannel<Gauge>,
    /// The packets that have been booked on their outputs and are still counted, the first to leave first.
    leaving: VecDeque<Leaving>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct Gauge {
    bytes: u32,
    peak: u32,
    since: Time,
    /// Bytes times picoseconds, in the measuring window.
    area: f64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
struct Leaving {
    gone_at: Time,
    bytes: u32,
    input: Lane,
    output: Option<Lane>,
}

impl Gauge {
    fn set(&mut self, bytes: u32, time: Time, network: &Network) {
        let window = network.recording.window;
        let measured = time.min(window.end()).saturating_sub(self.since.max(window.from()));
        let area = self.area + f64::from(self.bytes) * measured.0 as f64;
        *self = Self { bytes, peak: self.peak.max(bytes), since: time, area };
    }
}

impl Occupancy {
    pub fn new(ports: usize) -> Box<Self> {
        Box::new(Self { gauges: PerChannel::new(ports), leaving: VecDeque::new() })
    }

    /// Notes what a buffer holds from this time on.
    pub fn set(&mut self, (port, channel): Lane, bytes: u32, time: Time, network: &Network) {
        let gauge = self.gauges.at(port, channel);
        if gauge.bytes != bytes {
            gauge.set(bytes, time, network);
        }
    }

    /// Counts a packet whose head came to an input at this time, which is no earlier than the last one's.
    #[cold]
    pub fn enter(&mut self, (port, channel): Lane, bytes: u32, time: Time, network: &Network) {
        self.catch_up(time, network);
        let gauge = self.gauges.at(port, channel);
        gauge.set(gauge.bytes + bytes, time, network);
    }

    /// Notes when its last bit will have left. A packet that is dropped has no `output`.
    #[cold]
    pub fn leave(&mut self, input: Lane, output: Option<Lane>, bytes: u32, gone_at: Time) {
        let place = self.leaving.partition_point(|other| other.gone_at <= gone_at);
        self.leaving.insert(place, Leaving { gone_at, bytes, input, output });
    }

    fn catch_up(&mut self, time: Time, network: &Network) {
        while let Some(&Leaving { gone_at, bytes, input: (port, channel), .. }) = self.leaving.front()
            && gone_at <= time
        {
            let gauge = self.gauges.at(port, channel);
            gauge.set(gauge.bytes - bytes, gone_at, network);
            self.leaving.pop_front();
        }
    }

    /// The output and the size of each packet that is booked, and has not left in full.
    pub fn booked(&self, now: Time) -> impl Iterator<Item = (Lane, u32)> {
        self.leaving.iter().filter(move |it| it.gone_at > now).filter_map(|it| Some((it.output?, it.bytes)))
    }

    /// Each buffer that has ever held anything, with its peak, and its bytes times their picoseconds in the measuring window. Those
    /// are not known if packets are stuck in it, and the window lasts to the last delivery.
    pub fn totals(&self, stopped_at: Option<Time>, network: &Network) -> Vec<(Lane, u32, Option<f64>)> {
        let (mut last, to) = (self.clone(), network.recording.window.so_far(stopped_at).to());
        last.catch_up(stopped_at.unwrap_or(Time::MAX), network);
        let total = |(lane, &(mut gauge)): (Lane, &Gauge)| {
            let is_known = to.is_some() || gauge.bytes == 0;
            gauge.set(0, to.unwrap_or(gauge.since), network);
            (lane, gauge.peak, is_known.then_some(gauge.area))
        };
        last.gauges.iter().filter(|(_, gauge)| gauge.peak > 0).map(total).collect()
    }
}
