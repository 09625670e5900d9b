//! Messages that are flows of their own.

use std::rc::Rc;

use slab::Slab;
use warpsim_model::{Bytes, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};

use crate::demand::{Demand, Load};
use crate::doubts::Travel;
use crate::event::Event;
use crate::fabric::Parcel;
use crate::lines::Line;
use crate::medium::Medium;

#[derive(Clone, Copy)]
pub struct Message {
    pub source: EndpointId,
    pub destination: EndpointId,
    pub entry: EntryId,
    pub tag: u32,
    pub size: Bytes,
    /// How many its source had given its NIC before.
    pub number: u32,
}

/// A message, and the leg that it is on.
struct Journey {
    message: Message,
    ends: [EndpointId; 2],
    /// Whether that is through a scale-up switch.
    is_switched: bool,
    latency: Time,
}

#[derive(Default)]
pub struct Messages {
    all: Slab<Journey>,
    loads: Vec<Load>,
}

impl Messages {
    /// Takes one that is ready after a `delay`, and returns whether it leaves by its source's NIC.
    pub fn send(&mut self, message: Message, delay: Time, medium: &mut Medium) -> bool {
        let gateway = medium.view.servers.through_switch(message.source, message.destination);
        let (ends, is_switched) =
            ([message.source, gateway.unwrap_or(message.destination)], gateway.is_some());
        medium.schedule(
            delay,
            Event::Ready(self.all.insert(Journey { message, ends, is_switched, latency: Time::ZERO })),
        );
        !is_switched
    }

    pub fn line(&self, id: usize, medium: &Medium) -> Option<Line> {
        let Journey { message, ends, is_switched, .. } = self.all[id];
        // An algorithm counts on the order in which such a NIC sends. In a list, messages often wait for windows, and step aside.
        let is_in_order = !is_switched
            && medium.view.sends_in_order()
            && !medium.view.traffic[message.entry.index()].is_timed();
        let line = Line::of(ends, is_switched, message.entry, medium.view);
        if is_in_order { line.map(Line::for_any_destination) } else { line }
    }

    pub fn demand(&mut self, id: usize, medium: &mut Medium) -> Rc<Demand> {
        let (journey, loads) = (&mut self.all[id], &mut self.loads);
        let Journey { message: Message { entry, size, number, .. }, ends, is_switched, .. } = *journey;
        loads.clear();
        let leg = match is_switched {
            true => medium.fabric.through_switch(ends, size, loads),
            false => medium.fabric.between_nics(Parcel { ends, entry, size, number }, medium.now, loads),
        };
        if !is_switched {
            medium.doubts.note_travel(Travel { latency: leg.latency, whole: leg.latency + leg.transfer });
        }
        journey.latency = Time(leg.latency as u64);
        let (bytes, class) = (size.0 as f64, medium.view.classes[entry.index()]);
        Demand::new(loads[..].into(), bytes, bytes / leg.transfer.max(1.0), class)
    }

    /// It has left its line, which this returns. What it has lost is sent again by its `end`.
    pub fn on_sent(&mut self, id: usize, end: Time, medium: &mut Medium) -> Option<Line> {
        medium.schedule((end - medium.now).saturating_add(self.all[id].latency), Event::Arrived(id));
        self.line(id, medium)
    }

    /// Returns a message that has come to its destination, and forwards any other.
    pub fn on_arrival(&mut self, id: usize, medium: &mut Medium) -> Option<Message> {
        let journey = &mut self.all[id];
        let Journey { message, ends: [from, at], is_switched, latency } = *journey;
        if at != message.destination {
            (journey.ends, journey.is_switched) = ([at, message.destination], false);
            medium.schedule(Time::ZERO, Event::Ready(id));
            return None;
        }
        self.all.remove(id);
        if !is_switched
            && from == message.source
            && medium.view.traffic[message.entry.index()].awaits_acknowledgements()
        {
            medium.schedule(
                latency,
                Event::Acknowledged { at: medium.view.position(from), sequence: message.number },
            );
        }
        Some(message)
    }
}
