//! Running a NIC through a stretch of time.

use warpsim_model::{Impossible, Packets, Time};
use zerocopy::FromZeros;

use super::counter::Counter;
use super::endpoint::Endpoint;
use crate::Network;
use crate::ethernet::frame::Frame;
use crate::ethernet::{Context, Event};
use crate::fabric::AnyPacket;

/// At most so many frames of one call are anticipated.
const ANTICIPATED: usize = 6;

impl Endpoint {
    /// When it next has work: on its links, and for its timers.
    #[inline(always)]
    pub fn due(&self) -> [Time; 2] {
        [self.sender.wake_at, Time::MAX]
    }

    /// Takes some `frames`, which are in order, and does all that is due up to the time `through`.
    #[inline(never)]
    pub fn advance(
        &mut self,
        frames: &mut Packets,
        through: Time,
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let frame = &mut Frame::new_zeroed();
        while !cx.is_interrupted() {
            if self.sender.wake_at <= frames.peek_time().unwrap_or(through) {
                cx.set_time(self.sender.wake_at);
                self.sender.on_wake(counter, network, cx);
            } else if let Some((time, port, header)) = frames.next() {
                cx.set_time(time);
                self.on_frame(frame.refill((port, header)), counter, network, cx)?;
            } else {
                break;
            }
        }
        Ok(())
    }

    #[inline(always)]
    pub fn fetch_early(&self, frames: &Packets) {
        if !self.prefetch_connections() {
            read(frames).take(ANTICIPATED).for_each(|frame| self.anticipate(&Event::Arrival(frame)));
        }
    }

    #[inline(always)]
    pub fn fetch_late(&self, frames: &Packets) {
        match self.has_many_short_parts() {
            true => self.prefetch_short_parts(read(frames)),
            false => self.sender.prefetch_records(read(frames)),
        }
    }
}

#[inline(always)]
fn read(frames: &Packets) -> impl Iterator<Item = Frame> {
    frames.iter().filter_map(|(_, port, header)| Frame::from_header(port, header))
}
