//! Sending packets by writing them one after another, for the engine to deal out when the stage ends.
//!
//! That takes the fewest instructions where each of many ports sends a few packets, most of which leave the block.

use zerocopy::FromZeros;

use crate::kernel::{Address, Arrival, LpSpan, STAGES};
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

/// For speed only: takes [packets](crate::Wires::send_packet) that have some least delay, port by port.
pub struct Outbox<'a> {
    outgoing: &'a mut Outgoing,
    /// A bit for each class of link on which that delay is routine, and the switches to which it is.
    classes: u8,
    reach: LpSpan,
    narrow_before: Time,
}

/// Takes an outbox's packets for one port, which are due by some time.
pub struct Batch<'a> {
    room: &'a mut [Arrival],
    /// The place of its next packet. The `count` follows when it is [closed](Self::close).
    next: usize,
    count: &'a mut usize,
    address: Address,
    latest: Time,
    reach: LpSpan,
}

impl<M: Model> Context<'_, M> {
    /// An outbox for packets that take the `least` delay or more.
    #[inline(always)]
    pub fn outbox(&mut self, least: Time) -> Outbox<'_> {
        let quantum = &mut self.effects.quantum;
        let (classes, narrow_before) = (quantum.routine_classes(least), quantum.narrow_before);
        let reach = match classes & 0b111 {
            0b111 => (0..u32::MAX).into(),
            0b110 => self.counters.neighbours.near,
            _ => LpSpan::default(),
        };
        Outbox { outgoing: &mut quantum.outgoing, classes, reach, narrow_before }
    }
}

impl Outbox<'_> {
    /// Whether its packets can be [sent](Batch::send) to any switch from the first of these LPs to the second.
    #[inline(always)]
    pub fn reaches(&self, [first, last]: [LpId; 2]) -> bool {
        self.reach.holds(first) & self.reach.holds(last)
    }

    /// A batch of so many packets at `most` for a `port` of the LP that the link leads to, which are due by the `latest` time. There is
    /// none unless the engine is running safe events, and all such sends are routine.
    #[inline(always)]
    pub fn batch(&mut self, (link, port): (Link, u16), most: usize, latest: Time) -> Option<Batch<'_>> {
        if self.classes >> (link.kind() / STAGES) & 1 == 0 || latest >= self.narrow_before || port >= PORTS {
            return None;
        }
        if self.outgoing.room.len() < self.outgoing.count + most {
            self.outgoing.grow(most);
        }
        let (Outgoing { room, count }, address) =
            (&mut *self.outgoing, Address::new(Time::ZERO, link.lp(), port));
        Some(Batch { room, next: *count, count, address, latest, reach: self.reach })
    }
}

impl Batch<'_> {
    /// Has a packet come at this `time`. The `header` is copied, and `amend` is given the copy. It may name a
    /// [switch](Model::is_switch) that the outbox [reaches](Outbox::reaches), and a port there, to which the packet is to go instead.
    #[inline(always)]
    pub fn send(
        &mut self,
        time: Time,
        header: &Header,
        amend: impl FnOnce(&mut Header) -> Option<(LpId, u16)>,
    ) {
        assert!(time <= self.latest, "a packet is later than its batch was made for");
        let packet = &mut self.room[self.next];
        packet.header = *header;
        let address = amend(&mut packet.header).map_or(self.address, |(switch, port)| {
            assert!(self.reach.holds(switch) && port < PORTS, "a packet was sent out of its outbox's reach");
            Address::new(Time::ZERO, switch, port)
        });
        (packet.address, self.next) = (address.at(time), self.next + 1);
    }

    /// Nothing is sent without this.
    #[inline(always)]
    pub fn close(self) {
        *self.count = self.next;
    }
}
