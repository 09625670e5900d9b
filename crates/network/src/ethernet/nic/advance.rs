//! Running a NIC through a stretch of time. Its own work at a time comes before the frames of that time.

use warpsim_model::{Impossible, Packets, Time};
use zerocopy::FromZeros;

use super::counter::{Counter, OneByOne};
use super::endpoint::Endpoint;
use super::link_layer::{Context, Ethernet, LinkLayer};
use crate::Network;
use crate::ethernet::frame::Frame;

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
    fn work(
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
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context<Ethernet>,
    ) -> Result<(), Impossible> {
        let frame = &mut Frame::new_zeroed();
        self.prefetch_for_timers(through);
        loop {
            let unanswered =
                if cx.is_interrupted() { None } else { self.receive_run(frames, counter, network, cx) };
            let next = if unanswered.is_some() { cx.now() } else { frames.peek_time().unwrap_or(through) };
            self.work_through(next, counter, network, cx)?;
            cx.set_time(next);
            if let Some((connection, ref frame, packet)) = unanswered {
                self.acknowledge(connection, (frame, packet), network, cx);
            } else if !cx.is_interrupted()
                && let Some((_, port, header)) = frames.next()
            {
                self.on_frame(frame.refill((port, header)), counter, network, cx)?;
            } else {
                return Ok(());
            }
        }
    }

    #[inline(always)]
    fn work_through(
        &mut self,
        through: Time,
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context<Ethernet>,
    ) -> Result<(), Impossible> {
        loop {
            let [start, alarm] = self.due();
            if start.min(alarm) > through || cx.is_interrupted() {
                return Ok(());
            }
            if start > alarm || !self.sender.send_run(through.min(alarm), counter, network, cx) {
                cx.set_time(self.sender.wake_at.min(alarm));
                self.work(counter, network, cx)?;
            }
        }
    }
}
