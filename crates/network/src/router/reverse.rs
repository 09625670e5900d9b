//! On trial: the router's reverse handler, for packets and credits in virtual output queues.

use warpsim_model::Time;
use warpsim_model::trail::Trail;

use super::{Buffered, Queues, Router};
use crate::event::Event;
use crate::ids::{Channel, PortId};
use crate::port::Far;

/// What the forward handler did, and what it overwrote.
#[derive(Clone, Copy)]
pub enum Note {
    Refunded,
    Forwarded {
        output: PortId,
        channel: Channel,
        bytes: u32,
        free_at: Time,
        peak_queue: u32,
    },
    Held {
        output: PortId,
        channel: Channel,
        stalls: u32,
        peak_queue: u32,
    },
    /// The packet is in the note before.
    Released,
}

impl Router {
    pub fn leaves_trail(&self, event: &Event) -> bool {
        matches!((event, &self.queues), (Event::Arrival(_) | Event::Credit { .. }, Queues::Voq(_)))
            && !self.ports.duplicates_next_credit
    }

    pub fn reverse(&mut self, event: Event, mut trail: Trail) {
        let (Queues::Voq(queues), ports) = (&mut self.queues, &mut self.ports) else { unreachable!() };
        while let Some(note) = trail.pop() {
            match note {
                Note::Refunded => {
                    let Event::Credit { port, channel, bytes } = event else { unreachable!() };
                    *ports.used(port, channel) += bytes;
                    ports[port].reserved = ports[port].reserved.wrapping_add(bytes);
                }
                Note::Forwarded { output, channel, bytes, free_at, peak_queue } => {
                    if ports[output].far == Far::Router {
                        *ports.used(output, channel) -= bytes;
                        ports[output].reserved = ports[output].reserved.wrapping_sub(bytes);
                    }
                    let port = &mut ports[output];
                    (port.free_at, port.peak_queue) = (free_at, peak_queue);
                    port.bytes_sent -= u64::from(bytes);
                }
                Note::Held { output, channel, stalls, peak_queue } => {
                    let buffered = queues.0.at(output, channel).pop_back().expect("it was queued");
                    *ports.held.at(buffered.packet.input, buffered.input_channel) -= buffered.bytes;
                    let port = &mut ports[output];
                    (port.stalls, port.peak_queue) = (stalls, peak_queue);
                    port.waiting -= u64::from(buffered.bytes);
                }
                Note::Released => {
                    let buffered: Buffered = trail.pop().expect("the packet was noted");
                    *ports.held.at(buffered.packet.input, buffered.input_channel) += buffered.bytes;
                    ports[buffered.output].waiting += u64::from(buffered.bytes);
                    queues.0.at(buffered.output, buffered.channel).push_front(buffered);
                }
            }
        }
    }
}
