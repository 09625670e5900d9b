//! Bringing into the cache what a NIC is about to use. Each step reads only what the one before has fetched.

use warpsim_model::{Packets, Time, prefetch_one};
use warpsim_net_design::wire::event::Announcement;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_design::wire::signal::Signal;

use super::endpoint::Endpoint;
use super::link_layer::LinkLayer;
use super::timers::Timer;
use crate::model::Event;

/// A timer's connection is fetched so many timers ahead.
const TIMERS_AHEAD: usize = 2;
/// The same for a frame's. The processor drops prefetches that come in a burst.
const FRAMES_AHEAD: usize = 2;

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
        if !self.prefetch_connections() {
            self.sender.ready.prefetch();
            self.sender.timers.prefetch();
            self.host.prefetch();
            self.sender.connections.prefetch_free_slots();
            self.receiver.connections.prefetch_free_slots();
            read(frames).for_each(|frame| self.prefetch_entry(&frame));
        }
    }

    /// Prefetches the first of those connections, or else the records of its only one.
    #[inline(always)]
    pub fn fetch_late(&self, frames: &Packets) {
        let sender = &self.sender;
        if self.has_few_connections() {
            let answered = read(frames).filter(Frame::is_answer).map(|answer| answer.sequence);
            sender.connections.latest().inspect(|connection| connection.prefetch_records(answered));
            return;
        }
        sender.timers.prefetch_upcoming();
        self.host.prefetch_first_role();
        for frame in read(frames) {
            match frame.is_answer() {
                true => sender.connections.prefetch_page(frame.source()),
                false => self.receiver.connections.prefetch_page(frame.source()),
            }
        }
        read(frames).take(FRAMES_AHEAD).for_each(|frame| self.prefetch_connection(&frame));
        sender.prefetch_next();
    }

    /// Prefetches the connection of a frame that is a few behind the first.
    #[inline(always)]
    pub(super) fn fetch_ahead(&self, frames: &Packets) {
        if let Some((_, port, header)) = frames.get(FRAMES_AHEAD).filter(|_| !self.has_few_connections()) {
            self.prefetch_connection(&Frame::read(port, header));
        }
    }

    #[inline(always)]
    fn prefetch_connection(&self, frame: &Frame) {
        match frame.is_answer() {
            true => self.sender.connections.prefetch_peer(frame.source(), frame.sequence),
            false => self.receiver.connections.prefetch_peer(frame.source(), frame.sequence),
        }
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
            _ => self.fetch_early_for(event),
        }
    }

    /// The same two steps for an `event` that is no frame.
    #[inline(always)]
    pub fn fetch_early_for(&self, event: &Event) {
        match *event {
            Event::Manifest(Announcement { source, .. }) => self.receiver.connections.prefetch_entry(source),
            Event::Signal(Signal::Sequel { .. }) => {}
            _ => {
                self.host.prefetch();
                self.sender.timers.prefetch();
            }
        }
    }

    #[inline(always)]
    pub fn fetch_late_for(&self, event: &Event) {
        match *event {
            Event::Manifest(Announcement { source, .. }) => self.receiver.connections.prefetch_page(source),
            Event::Traffic { entry, .. } => self.host.prefetch_role(entry),
            _ => {}
        }
    }
}

impl<L: LinkLayer> Endpoint<L> {
    /// Prefetches a timer's connection.
    #[inline(always)]
    fn prefetch_for(&self, timer: Timer) {
        match timer {
            Timer::AckDue(handle) => self.receiver.connections.prefetch(handle),
            Timer::Pace(handle) | Timer::Timeout(handle) => self.sender.connections.prefetch(handle),
            Timer::NextGrant(_) | Timer::Shrink => {}
        }
    }

    #[inline(always)]
    pub(super) fn prefetch_for_later_timer(&self) {
        self.sender.timers.upcoming(Time::MAX).nth(TIMERS_AHEAD).inspect(|&timer| self.prefetch_for(timer));
    }

    /// Prefetches those of the first few timers, if any is due up to the time `through`.
    #[inline(always)]
    pub(super) fn prefetch_for_timers(&self, through: Time) {
        if self.sender.timers.alarm() <= through {
            self.sender
                .timers
                .upcoming(through)
                .take(TIMERS_AHEAD + 1)
                .for_each(|timer| self.prefetch_for(timer));
        }
    }
}

#[inline(always)]
fn read(frames: &Packets) -> impl Iterator<Item = Frame> {
    frames.iter().map(|(_, port, header)| Frame::read(port, header))
}
