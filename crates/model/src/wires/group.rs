//! Running a switch and its endpoints together, with no calendar between them.

use crate::kernel::{Address, Arrival};
use crate::{Context, Header, Impossible, Key, LpId, Model, Output, Packets, Portable, Time};

/// For speed only: [advances](crate::Advance) a switch and the endpoints that follow it, and keeps the packets that they send
/// each other. It may also keep parts of their states in forms of its own.
///
/// It lasts over many stretches of time, in each of which the switch is advanced first, and then every endpoint. It is never
/// saved: the engine has it [give all back](Self::give_back) before anything else looks at those LPs or at their events. They
/// must then be just as they would have been without it. Until then they need no wake-ups.
pub trait Group<M: Model>: Portable + Send {
    /// How many LPs it has after its switch.
    fn endpoints(&self) -> u32;

    /// Whether the switch of any group can be sent this packet. A group is ended before its switch gets any other, or an event
    /// that is no packet.
    fn admits(&self, header: &Header) -> bool;

    /// As [`Advance::advance`](crate::Advance::advance), for any of its LPs. The `packets` are those that it has not kept.
    fn advance(
        &mut self,
        model: &M,
        lp: &mut M::Lp,
        packets: &mut Packets,
        until: Until,
        cx: &mut Context<M>,
    ) -> Result<(), Impossible>;

    /// Its `nth` endpoint has events from outside in this stretch, and is to be left to [`Self::advance`].
    fn exclude(&mut self, nth: u32);

    /// Takes the other endpoints `through` the stretch, each as far as it easily can. It acts for them all as the first.
    fn advance_together(&mut self, model: &M, through: Time, cx: &mut Context<M>) -> Result<(), Impossible>;

    /// The next endpoint that this has left to [`Self::advance`], from the `first` on.
    fn next_left(&self, first: u32) -> Option<u32>;

    /// Brings the state of its `nth` endpoint up to date, for the handler.
    fn release(&mut self, model: &M, nth: u32, lp: &mut M::Lp);

    /// After a stretch of time: observes what it has put off observing, and says whether it is worth keeping.
    fn finish(&mut self, model: &M, cx: &mut Context<M>) -> bool;

    /// Brings the state of any of its LPs up to date, sends the packets that it has kept for that, and asks for its wake-ups.
    fn give_back(&mut self, model: &M, lp: &mut M::Lp, cx: &mut Context<M>);

    /// After that: adds the statistics that it has kept.
    fn end(&mut self, output: &mut Output<M::Statistics>);

    /// What it has counted since this was last emptied.
    fn kept(&mut self) -> &mut Kept;

    /// The event of a [wake-up](Context::wake_at) for its switch.
    fn wake_up(&self) -> M::Event;
}

/// Where a call of a [`Group`] ends. That may be amid the events of an instant.
#[derive(Clone, Copy)]
pub struct Until {
    /// All that is due by this time is to be done.
    pub through: Time,
    end: Key,
}

/// A call ends `through` a time, and takes the packets before the `end`.
#[inline(always)]
pub fn until(through: Time, end: Key) -> Until {
    Until { through, end }
}

impl Until {
    /// The last time at which a packet that comes to this `port` belongs to the call.
    #[inline(always)]
    pub fn last_packet(self, lp: LpId, port: u16) -> Time {
        let is_tied = self.end.time() == self.through && Key::of_packet(self.through, lp, port) >= self.end;
        self.through - Time(is_tied.into())
    }
}

/// All of a packet's header in one word, as the digest takes it.
#[derive(Clone, Copy, Portable)]
pub struct Payload(u64);

impl Payload {
    /// That of a `header`.
    #[inline(always)]
    pub fn of(header: &Header) -> Self {
        Self(Arrival::payload(header))
    }
}

/// One port of one LP.
#[derive(Clone, Copy, Portable)]
pub struct Inlet(u64);

impl Inlet {
    /// The `port` must be below [`PORTS`](crate::PORTS).
    #[inline(always)]
    pub fn new(lp: LpId, port: u16) -> Self {
        Self(zerocopy::transmute!(Address::new(Time::ZERO, lp, port)))
    }

    /// What a packet that comes to it at some `time` adds to the [digest](Kept::digest).
    #[inline(always)]
    pub fn fingerprint(self, time: Time, payload: Payload) -> u128 {
        let [first, second] = self.factors(time, payload);
        u128::from(first) * u128::from(second)
    }

    /// The two factors of that.
    #[inline(always)]
    pub fn factors(self, time: Time, Payload(payload): Payload) -> [u64; 2] {
        let address: Address = zerocopy::transmute!(self.0);
        address.at(time).factors(time, payload)
    }

    /// The packets that come to an LP at one `time` do so in the order of their turns.
    #[inline]
    pub fn turn(time: Time, port: u16) -> u16 {
        Key::turn_of_port(time, port)
    }
}

/// The packets that a [`Group`] has kept are events all the same, and it counts them in the engine's place. Both sums wrap round,
/// so it can count a packet as that is sent, and take that back if the packet goes to the engine after all.
#[derive(Clone, Copy, Default, Portable)]
pub struct Kept {
    /// How many they are.
    pub packets: u64,
    /// The sum of their [fingerprints](Inlet::fingerprint).
    pub digest: u128,
    /// When the last came, of those that have come.
    pub last: Time,
}

impl Kept {
    /// Counts so many `packets`, with the sum of their fingerprints.
    #[inline(always)]
    pub fn add(&mut self, packets: u64, digest: u128) {
        (self.packets, self.digest) = (self.packets.wrapping_add(packets), self.digest.wrapping_add(digest));
    }

    /// Takes back the count of the one with this `fingerprint`.
    #[inline(always)]
    pub fn remove(&mut self, fingerprint: u128) {
        self.add(u64::MAX, fingerprint.wrapping_neg());
    }
}
