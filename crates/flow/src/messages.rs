//! Messages that are flows of their own. Each waits for those that are ahead of it on its connection.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::rc::Rc;

use foldhash::HashMap;
use warpsim_model::{Bytes, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};

use crate::doubts::Travel;
use crate::fabric::{Parcel, position};
use crate::slab::Slab;
use crate::solver::{Demand, Load};
use crate::world::{Cargo, Event, World};

#[derive(Clone, Copy)]
pub struct Message {
    pub source: EndpointId,
    pub destination: EndpointId,
    pub entry: EntryId,
    pub tag: u32,
    size: Bytes,
    /// The ends of the leg that it is on, and whether that is through a scale-up switch.
    ends: [EndpointId; 2],
    is_switched: bool,
    latency: Time,
    number: u32,
}

/// Messages that leave one after another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Line {
    from: EndpointId,
    /// A NIC that keeps the order of all its messages has none.
    to: Option<EndpointId>,
    class: u8,
}

#[derive(Default)]
pub struct Messages {
    all: Slab<Message>,
    /// For each line that is busy, those that wait.
    lines: HashMap<Line, VecDeque<u32>>,
    loads: Vec<Load>,
}

impl World<'_> {
    /// Takes a message from the endpoint at a position, once its host has had these `costs`. It returns the numbers of its packets.
    pub fn send(
        &mut self,
        (at, entry): (u32, EntryId),
        to: EndpointId,
        (size, tag): (Bytes, u32),
        costs: (Time, Time),
    ) -> Range<u32> {
        let (own, (work, handshake)) = (&mut self.endpoints[at as usize], costs);
        let (source, number, gateway) = (own.id, own.sent, self.view.servers.through_switch(own.id, to));
        own.sent = number.wrapping_add(gateway.is_none().into());
        own.working_until = own.working_until.max(self.now).saturating_add(work);
        let (packets, ready) = (number..own.sent, own.working_until.saturating_add(handshake));
        let (ends, is_switched) = ([source, gateway.unwrap_or(to)], gateway.is_some());
        let message = Message {
            source,
            destination: to,
            entry,
            tag,
            size,
            ends,
            is_switched,
            latency: Time::ZERO,
            number,
        };
        let id = self.messages.all.insert(message);
        if ready == self.now {
            self.on_message_ready(id)
        } else {
            self.calendar.push(ready, Event::Ready(id))
        }
        packets
    }

    fn line_of(&self, id: u32) -> Option<Line> {
        let Message { ends: [from, to], entry, is_switched, .. } = self.messages.all[id];
        let to = (is_switched || !self.view.sends_in_order()).then_some(to);
        (is_switched || !self.view.has_own_connections(entry)).then(|| Line {
            from,
            to,
            class: self.view.classes[entry.index()],
        })
    }

    pub fn on_message_ready(&mut self, id: u32) {
        match self.line_of(id).map(|line| self.messages.lines.entry(line)) {
            Some(Entry::Occupied(mut line)) => return line.get_mut().push_back(id),
            Some(Entry::Vacant(line)) => _ = line.insert(VecDeque::new()),
            None => {}
        }
        self.start_flow(Cargo::Message(id), 1.0);
    }

    pub fn demand_of_message(&mut self, id: u32) -> Rc<Demand> {
        let (message, loads) = (&mut self.messages.all[id], &mut self.messages.loads);
        let Message { ends, entry, size, number, .. } = *message;
        loads.clear();
        let leg = match message.is_switched {
            true => self.fabric.through_switch(ends, size, loads),
            false => self.fabric.between_nics(Parcel { ends, entry, size, number }, self.now, loads),
        };
        if !message.is_switched {
            self.doubts.note_travel(Travel { latency: leg.latency, whole: leg.latency + leg.transfer });
        }
        message.latency = Time(leg.latency as u64);
        let (bytes, class) = (size.0 as f64, self.view.classes[entry.index()]);
        Rc::new(Demand { loads: loads[..].into(), bytes, most: bytes / leg.transfer.max(1.0), class })
    }

    /// Its last byte has left.
    pub fn on_message_sent(&mut self, id: u32) {
        self.schedule(self.messages.all[id].latency, Event::Arrived(id));
        if let Some(Entry::Occupied(mut line)) = self.line_of(id).map(|line| self.messages.lines.entry(line))
        {
            match line.get_mut().pop_front() {
                Some(next) => self.start_flow(Cargo::Message(next), 1.0),
                None => _ = line.remove(),
            }
        }
    }

    /// Returns a message that has come to its destination, and forwards any other.
    pub fn on_message_arrived(&mut self, id: u32) -> Option<Message> {
        let message = &mut self.messages.all[id];
        if message.ends[1] != message.destination {
            (message.ends, message.is_switched) = ([message.ends[1], message.destination], false);
            self.on_message_ready(id);
            return None;
        }
        let message = self.messages.all.remove(id);
        let Message { source, entry, latency, number: sequence, .. } = message;
        let is_awaited = self.view.traffic[entry.index()].awaits_acknowledgements();
        if is_awaited && !message.is_switched && message.ends[0] == source {
            self.schedule(latency, Event::Acknowledged { at: position(self.view, source), sequence });
        }
        self.entries[entry.index()].last_delivery = self.now;
        Some(message)
    }
}
