//! Bringing into the cache what a NIC is about to use. Each step reads only what the one before has fetched.

use warpsim_model::{Packets, prefetch_one};
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Announcement;
use warpsim_net_design::wire::frame::{Flag, Frame};
use warpsim_net_design::wire::signal::Signal;

use super::connection::Connection;
use super::endpoint::Endpoint;
use super::incoming::Incoming;
use super::timers::Timer;
use crate::model::Event;

/// A NIC that has few connections, and no more frames in its turn, is likely to open or close one.
const FEW_FRAMES: usize = 2;

impl Endpoint {
    /// Prefetches its ports and its latest connections, and says whether it has no others.
    #[inline(always)]
    pub fn prefetch_connections(&self) -> bool {
        match &self.sender.ports[..] {
            [port] => prefetch_one(port),
            ports => ports.iter().for_each(prefetch_one),
        }
        self.sender.connections.prefetch_latest();
        self.receiver.connections.prefetch_latest();
        self.has_few_connections()
    }

    #[inline(always)]
    fn has_few_connections(&self) -> bool {
        self.sender.connections.len() <= 1 && self.receiver.connections.len() <= 1
    }

    /// Prefetches what leads to the connections of some `frames`.
    #[inline(always)]
    pub fn fetch_early(&self, frames: &Packets) {
        if !self.prefetch_connections() || frames.len() <= FEW_FRAMES {
            self.sender.ready.prefetch();
            self.sender.timers.prefetch();
            self.host.prefetch();
            self.sender.connections.prefetch_vacancies();
            self.receiver.connections.prefetch_vacancies();
            read(frames).for_each(|frame| self.prefetch_entry(&frame));
        }
    }

    /// Prefetches those connections, and those of the timers that are about to go off; or else the records of its only one.
    #[inline(always)]
    pub fn fetch_late(&self, frames: &Packets, network: &Network) {
        let (sender, receiver) = (&self.sender, &self.receiver.connections);
        if self.has_few_connections() {
            let answered = read(frames).filter(Frame::is_answer).map(|answer| answer.sequence);
            sender.connections.latest().inspect(|connection| connection.prefetch_records(answered));
            if frames.len() <= FEW_FRAMES {
                self.host.prefetch_first_role();
                sender.timers.prefetch_first_note();
            }
            return;
        }
        const OUTGOING: usize = size_of::<Connection>();
        self.host.prefetch_first_role();
        for frame in read(frames) {
            let (peer, sequence) = (frame.source(), frame.sequence);
            match (frame.is_answer(), frame.has(Flag::AsksForAck)) {
                (true, _) => sender.connections.prefetch_peer::<OUTGOING>(peer, sequence),
                (false, true) => receiver.prefetch_peer::<{ size_of::<Incoming>() }>(peer, sequence),
                (false, false) => receiver.prefetch_peer::<{ Incoming::BYTES_FOR_PACKETS }>(peer, sequence),
            }
        }
        let start = frames.peek_time().unwrap_or(sender.wake_at.min(sender.timers.alarm()));
        for timer in sender.timers.upcoming(start.saturating_add(network.least_delay_except_downlinks)) {
            match timer {
                Timer::AckDue(handle) => receiver.prefetch::<{ Incoming::BYTES_FOR_PACKETS }>(handle),
                Timer::Timeout(handle) => sender.connections.prefetch::<OUTGOING>(handle),
                Timer::Pace(_) | Timer::NextGrant(_) | Timer::LonePackets | Timer::Shrink => {}
            }
        }
        sender.prefetch_next();
    }

    #[inline(always)]
    fn prefetch_entry(&self, frame: &Frame) {
        match frame.is_answer() {
            true => self.sender.connections.prefetch_entry(frame.source()),
            false => self.receiver.connections.prefetch_entry(frame.source()),
        }
    }

    /// Prefetches what a single event will probably use.
    #[inline]
    pub fn anticipate(&self, event: &Event) {
        self.prefetch_connections();
        match event {
            Event::Arrival(frame) => self.prefetch_entry(frame),
            Event::Wake(_) => self.sender.prefetch_next(),
            _ => self.fetch_early_for(std::iter::once(event)),
        }
    }

    /// The same two steps for `events` that are no frames.
    #[inline(always)]
    pub fn fetch_early_for<'e>(&self, events: impl Iterator<Item = &'e Event>) {
        let mut may_send = false;
        for event in events {
            match *event {
                Event::Manifest(Announcement { source, .. }) => {
                    self.receiver.connections.prefetch_entry(source);
                    self.receiver.connections.prefetch_vacancies();
                }
                Event::Signal(Signal::Sequel { .. }) => {}
                _ => may_send = true,
            }
        }
        if may_send {
            self.host.prefetch();
            self.sender.timers.prefetch();
            self.sender.connections.prefetch_vacancies();
        }
    }

    #[inline(always)]
    pub fn fetch_late_for<'e>(&self, events: impl Iterator<Item = &'e Event>) {
        let mut is_in_server = false;
        for event in events {
            match *event {
                Event::Manifest(Announcement { source, manifest }) => self
                    .receiver
                    .connections
                    .prefetch_peer::<{ size_of::<Incoming>() }>(source, manifest.first),
                Event::Traffic { entry, .. } => self.host.prefetch_role(entry),
                Event::ScaleUpHead(_) | Event::ScaleUpTail(_) | Event::ScaleUpAlarm(_) => is_in_server = true,
                _ => {}
            }
        }
        if is_in_server {
            self.host.prefetch_scale_up();
            self.host.prefetch_first_role();
        }
    }
}

#[inline(always)]
fn read(frames: &Packets) -> impl Iterator<Item = Frame> {
    frames.iter().map(|(_, port, header)| Frame::read(port, header))
}
