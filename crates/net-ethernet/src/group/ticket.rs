//! A frame in five words, as vectors carry it. Only a full packet or a plain acknowledgement that has taken a shortest path fits.

use warpsim_model::{Inlet, LpId, Payload, Portable, Time};
use warpsim_net_base::ids::{EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::{Frame, Kind};

use super::clock::{Clock, NEVER};
use super::vector::{Column, Vector, WIDTH};

const FLAGS_SHIFT: u32 = Frame::ENDPOINTS.ilog2();
const INPUT_SHIFT: u32 = u16::BITS;
const HOPS_SHIFT: u32 = INPUT_SHIFT + warpsim_model::PORTS.ilog2();

/// One frame as it comes to the switch, or several. Its row gives its kind, its destination and its class.
#[derive(Clone, Copy, Portable)]
#[repr(C)]
pub struct Ticket<T = i32> {
    /// When it comes, to the switch or to its NIC, or [`NEVER`] if there is none.
    pub at: T,
    pub sequence: T,
    /// Its flags are above that, so that no lane expects a frame which has any.
    pub source: T,
    /// When a packet was sent, or an acknowledgement's running total.
    pub word: T,
    /// From the lowest bits up: its entropy, its port at the switch, and the switches that it has crossed before.
    pub extra: T,
}

impl Ticket {
    /// That of a `frame`, as far as it fits.
    #[inline(always)]
    pub fn of(frame: &Frame, at: i32, clock: Clock) -> Self {
        let word = if frame.kind() == Kind::Data {
            clock.read_past(frame.sent())
        } else {
            frame.running_total() as i32
        };
        let extra =
            i32::from(frame.entropy) | Self::extra_of(frame.input) | i32::from(frame.hops()) << HOPS_SHIFT;
        let source = (frame.source().0 | u32::from(frame.flags()) << FLAGS_SHIFT) as i32;
        Self { at, sequence: frame.sequence as i32, source, word, extra }
    }

    /// That of a frame with no entropy, which comes straight from a NIC to this `input`.
    #[inline(always)]
    pub fn extra_of(input: PortId) -> i32 {
        i32::from(input.0) << INPUT_SHIFT
    }

    #[inline(always)]
    pub fn entropy(self) -> u16 {
        self.extra as u16
    }

    #[inline(always)]
    pub fn input(self) -> u16 {
        (self.extra >> INPUT_SHIFT) as u16 % warpsim_model::PORTS
    }

    #[inline(always)]
    pub fn hops(self) -> u8 {
        (self.extra as u32 >> HOPS_SHIFT) as u8
    }

    #[inline(always)]
    fn blank(self, kind: Kind, destination: EndpointId) -> Frame {
        let ends = [EndpointId(self.source as u32 % Frame::ENDPOINTS), destination];
        let mut frame = Frame::new(kind, ends, self.sequence as u32, self.entropy());
        frame.set_flags((self.source >> FLAGS_SHIFT) as u8);
        frame.on_link(PortId(self.input()), self.hops())
    }

    #[inline(always)]
    pub fn data(self, (destination, class): (EndpointId, u8), clock: Clock, network: &Network) -> Frame {
        let mut frame = self.blank(Kind::Data, destination);
        frame.set_data(class, network.transport.mtu, clock.time(self.word));
        frame
    }

    #[inline(always)]
    pub fn ack(self, destination: EndpointId) -> Frame {
        let mut frame = self.blank(Kind::Ack, destination);
        frame.set_acknowledged(0, 1, self.word as u32);
        frame
    }

    /// What its `frame` adds to the digest, if that comes to the `switch` at this `time`.
    #[inline(always)]
    pub fn at_switch(self, switch: LpId, time: Time, frame: &Frame) -> u128 {
        Inlet::new(switch, self.input()).fingerprint(time, Payload::of(&frame.narrow()))
    }
}

impl<V: Vector> Ticket<V> {
    /// Those of the first where a `mask` is true.
    #[inline(always)]
    pub fn select(mask: V, first: Self, second: Self) -> Self {
        Self {
            at: mask.select(first.at, second.at),
            sequence: mask.select(first.sequence, second.sequence),
            source: mask.select(first.source, second.source),
            word: mask.select(first.word, second.word),
            extra: mask.select(first.extra, second.extra),
        }
    }
}

/// The tickets of as many NICs as a vector has room for, which are a *chunk*.
#[derive(Clone, Copy, Portable)]
#[repr(C, align(32))]
pub struct Tickets(pub Ticket<Column>);

impl Tickets {
    pub const NONE: Self =
        Self(Ticket { at: [NEVER; _], sequence: [0; _], source: [0; _], word: [0; _], extra: [0; _] });

    #[inline(always)]
    pub fn load<V: Vector>(&self) -> Ticket<V> {
        let Ticket { at, sequence, source, word, extra } = &self.0;
        Ticket {
            at: V::load(at),
            sequence: V::load(sequence),
            source: V::load(source),
            word: V::load(word),
            extra: V::load(extra),
        }
    }

    /// Where a `mask` is true.
    #[inline(always)]
    pub fn write<V: Vector>(&mut self, mask: V, tickets: Ticket<V>) {
        mask.write(&mut self.0.at, tickets.at);
        mask.write(&mut self.0.sequence, tickets.sequence);
        mask.write(&mut self.0.source, tickets.source);
        mask.write(&mut self.0.word, tickets.word);
        mask.write(&mut self.0.extra, tickets.extra);
    }

    /// When the frame of the `nth` NIC of the group comes.
    #[inline(always)]
    pub fn time_of(&self, nth: usize) -> i32 {
        self.0.at[nth % WIDTH]
    }

    #[inline(always)]
    pub fn get(&self, nth: usize) -> Ticket {
        let (Ticket { at, sequence, source, word, extra }, nth) = (&self.0, nth % WIDTH);
        Ticket {
            at: at[nth],
            sequence: sequence[nth],
            source: source[nth],
            word: word[nth],
            extra: extra[nth],
        }
    }

    #[inline(always)]
    pub fn take(&mut self, nth: usize) -> Ticket {
        let ticket = self.get(nth);
        self.0.at[nth % WIDTH] = NEVER;
        ticket
    }

    #[inline(always)]
    pub fn put(&mut self, nth: usize, ticket: Ticket) {
        let (Ticket { at, sequence, source, word, extra }, nth) = (&mut self.0, nth % WIDTH);
        (at[nth], sequence[nth], source[nth]) = (ticket.at, ticket.sequence, ticket.source);
        (word[nth], extra[nth]) = (ticket.word, ticket.extra);
    }
}
