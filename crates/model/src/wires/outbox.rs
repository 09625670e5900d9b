//! Sending packets by writing them one after another, for the engine to deal out when the stage ends.
//!
//! That takes the fewest instructions for a packet that leaves its block, as most between switches do. An [outlet](crate::Outlet)
//! is quicker for one that stays.

use std::ops::Range;

use zerocopy::FromZeros;

use crate::kernel::{Address, Arrival, Narrow};
use crate::{Context, Header, Link, LpId, Model, PORTS, Time};

/// All that has been sent in this way in one stage of a quantum.
#[derive(Default)]
pub struct Outgoing {
    room: Vec<Arrival>,
    count: usize,
}

impl Outgoing {
    /// Whether nothing has been.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Empties it. Their base is that of the quantum's bucket.
    #[inline]
    pub fn take(&mut self) -> &[Arrival] {
        &self.room[..std::mem::take(&mut self.count)]
    }

    #[cold]
    fn grow(&mut self, more: usize) {
        self.room.resize(self.count + more + self.count / 4, Arrival::new_zeroed());
    }
}

/// For speed only: takes [packets](crate::Wires::send_packet) for one port, which are due by some time.
pub struct Outbox<'a> {
    room: &'a mut [Arrival],
    /// Where its own packets begin and end there. The `count` follows when it is [closed](Self::close).
    own: Range<usize>,
    count: &'a mut usize,
    address: Address,
    least: Time,
    latest: Time,
}

/// The packets of an outbox that has been closed.
pub struct Sent {
    places: Range<usize>,
    least: Time,
}

impl<M: Model> Context<'_, M> {
    /// An outbox for so many packets at `most`, on the terms of an [outlet](Self::outlet).
    #[inline(always)]
    pub fn outbox(
        &mut self,
        (link, port): (Link, u16),
        most: usize,
        [least, latest]: [Time; 2],
    ) -> Option<Outbox<'_>> {
        let quantum = &mut self.effects.quantum;
        if !(quantum.is_routine(least, link) && latest < quantum.narrow_before && port < PORTS) {
            return None;
        }
        let outgoing = &mut quantum.outgoing;
        if outgoing.room.len() < outgoing.count + most {
            outgoing.grow(most);
        }
        let (Outgoing { room, count }, address) = (outgoing, Address::new(Time::ZERO, link.lp(), port));
        Some(Outbox { room, own: *count..*count, count, address, least, latest })
    }

    /// Shows `divert` each of the packets that have just been `sent`, with its time. It may amend the packet, and may name a
    /// [switch](Model::is_switch) and a port to which it is to go instead.
    #[inline(always)]
    pub fn divert(
        &mut self,
        Sent { places, least }: Sent,
        mut divert: impl FnMut(&mut Header, Time) -> Option<(LpId, u16)>,
    ) {
        let quantum = &mut self.effects.quantum;
        let (reach, base, mut is_routine) =
            (quantum.routine_within(least, &self.counters.neighbours), quantum.base, true);
        for packet in &mut quantum.outgoing.room[places.clone()] {
            let time = packet.address.time(base);
            if let Some((switch, port)) = divert(&mut packet.header, time) {
                debug_assert!(
                    self.model.is_switch(switch),
                    "a packet was diverted to an LP that is no switch"
                );
                packet.address = packet.address.diverted(switch, port);
                if !reach.holds(switch) || port >= PORTS {
                    std::hint::cold_path();
                    assert!(port < PORTS, "a packet was diverted to a port whose number is too high");
                    is_routine = false;
                }
            }
        }
        if !is_routine {
            self.send_in_envelopes(Sent { places, least });
        }
    }

    /// Takes them out again, so that the engine checks each one's delay.
    #[cold]
    fn send_in_envelopes(&mut self, Sent { places, least }: Sent) {
        let (quantum, first) = (&mut self.effects.quantum, places.start);
        assert!(places.end == quantum.outgoing.count, "packets were diverted after others had been sent");
        quantum.outgoing.count = first;
        for place in places {
            let envelope = self.effects.quantum.outgoing.room[place].widen(self.effects.quantum.base);
            self.effects.send(envelope.key.time() - least, envelope);
        }
    }
}

impl Outbox<'_> {
    /// Has a packet come at this `time`. The `header` is copied, and the copy amended.
    #[inline(always)]
    pub fn send(&mut self, time: Time, header: &Header, amend: impl FnOnce(&mut Header)) {
        assert!(time <= self.latest, "a packet is later than its outbox was made for");
        let packet = &mut self.room[self.own.end];
        *packet = Arrival { header: *header, address: self.address.at(time) };
        amend(&mut packet.header);
        self.own.end += 1;
    }

    /// Nothing is sent without this.
    #[inline(always)]
    pub fn close(self) -> Sent {
        *self.count = self.own.end;
        Sent { places: self.own, least: self.least }
    }
}
