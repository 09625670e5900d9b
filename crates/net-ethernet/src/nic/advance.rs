//! Running a NIC through a stretch of time. Its own work at a time comes before the frames of that time.

use warpsim_model::{Impossible, Packets, Time};
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;

use super::counter::{Counter, OneByOne, Summing};
use super::endpoint::Endpoint;
use super::link_layer::{Context, Ethernet, LinkLayer};

impl<L: LinkLayer> Endpoint<L> {
    /// When it next has work: on its links, and for its timers.
    #[inline(always)]
    pub fn due(&self) -> [Time; 2] {
        [self.sender.wake_at, self.sender.timers.alarm()]
    }

    /// Does all that is due at present.
    pub fn work_now(&mut self, network: &Network, cx: &mut Context<L>) -> Result<(), Impossible> {
        while self.sender.wake_at.min(self.sender.timers.alarm()) <= cx.now() {
            self.work(&mut OneByOne, network, cx)?;
        }
        Ok(())
    }

    /// Does the first of that.
    #[inline(always)]
    pub(super) fn work(
        &mut self,
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        if self.sender.wake_at > cx.now() {
            return self.on_alarm(network, cx);
        }
        self.sender.on_wake(counter, network, cx);
        Ok(())
    }
}

impl Endpoint {
    /// Takes some `frames`, which are in order, and does all that is due up to the time `through`.
    #[inline(never)]
    pub fn advance(
        &mut self,
        frames: &mut Packets,
        through: Time,
        counter: &mut Summing,
        network: &Network,
        cx: &mut Context<Ethernet>,
    ) -> Result<(), Impossible> {
        while !cx.is_interrupted() {
            self.advance_steadily(frames, through, counter, network, cx);
            let due = self.sender.wake_at.min(self.sender.timers.alarm());
            if due <= frames.peek_time().unwrap_or(through) {
                cx.set_time(due);
                self.work(counter, network, cx)?;
            } else if let Some((time, port, header)) = frames.peek() {
                frames.next();
                cx.set_time(time);
                self.on_frame(&Frame::read(port, header), counter, network, cx)?;
            } else {
                break;
            }
        }
        Ok(())
    }
}
