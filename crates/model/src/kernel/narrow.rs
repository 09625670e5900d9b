//! Packets and credits as the parallel engine holds them: in 40 and 12 bytes, with no tag and no key.
//!
//! The [key](Key) of an event on a link follows from its time, its LP and its port, so it is worked out only where
//! two events tie. A narrow event has only the low bits of its time, and whoever holds it knows a *base*: a time
//! that is less than [`REACH`] before it. Anything that does not fit stays in an [`Envelope`].

use std::cell::Cell;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Credit, Envelope, Event, Header, Key, LpId, Time};

const LP_SHIFT: u32 = u64::BITS - LpId::LIMIT.ilog2();
const PORT_SHIFT: u32 = LP_SHIFT - Credit::PORT_BITS;

/// A narrow event is due less than this after its base.
pub const REACH: Time = Time(1 << PORT_SHIFT);

/// At which LP a narrow event is due, at which of its ports, and when.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed(4))]
pub struct Address(u64);

impl Address {
    /// The port must be below [`PORTS`](crate::PORTS).
    #[inline(always)]
    pub(crate) fn new(time: Time, to: LpId, port: u16) -> Self {
        Self(u64::from(to.0) << LP_SHIFT | u64::from(port) << PORT_SHIFT | (time.0 % REACH.0))
    }

    /// One that has no time yet, with this one.
    #[inline(always)]
    pub(crate) fn at(self, time: Time) -> Self {
        Self(self.0 | (time.0 % REACH.0))
    }

    /// How long after the `base` it is due.
    #[inline(always)]
    pub fn since(self, base: Time) -> Time {
        Time(self.0.wrapping_sub(base.0) % REACH.0)
    }

    /// When it is due.
    #[inline(always)]
    pub fn time(self, base: Time) -> Time {
        Time(base.0.wrapping_add(self.since(base).0))
    }

    /// The LP.
    #[inline(always)]
    pub fn to(self) -> LpId {
        LpId((self.0 >> LP_SHIFT) as u32)
    }

    /// The port.
    #[inline(always)]
    pub fn port(self) -> u16 {
        (self.0 >> PORT_SHIFT) as u16 % crate::PORTS
    }

    /// The [factors](Narrow::factors) of its event, which has this `payload` and this full `time`.
    #[inline(always)]
    pub(crate) fn factors(self, time: Time, payload: u64) -> [u64; 2] {
        const SALT: u64 = 0xa076_1d64_78bd_642f;
        [self.0 ^ SALT, payload.wrapping_add(time.0) ^ SALT]
    }
}

/// What the two kinds of narrow event have in common.
pub trait Narrow: Copy {
    /// When and where it is due.
    fn address(&self) -> Address;

    /// Its place in the order of all events.
    fn key(&self, base: Time) -> Key;

    /// What it adds to the digest. As a product of its address and all else, it changes if any two events are mixed up.
    #[inline(always)]
    fn fingerprint(&self, base: Time) -> u128 {
        let [first, second] = self.factors(base);
        u128::from(first) * u128::from(second)
    }

    /// The two factors of that.
    fn factors(&self, base: Time) -> [u64; 2];

    /// The same event, as the model knows it.
    fn event<E: Event>(&self) -> E;

    /// The inverse of [`Self::widen`], if the event is of this kind.
    fn of<E: Event>(envelope: &Envelope<E>) -> Option<Self>;

    /// Whether its key is this one or a later one.
    #[inline(always)]
    fn is_from(&self, key: Key, base: Time) -> bool {
        let time = self.address().time(base);
        if time == key.time() {
            std::hint::cold_path();
            return self.key(base) >= key;
        }
        time > key.time()
    }

    /// The same event in an envelope.
    #[inline(always)]
    fn widen<E: Event>(&self, base: Time) -> Envelope<E> {
        Envelope { key: self.key(base), to: self.address().to(), event: self.event() }
    }
}

/// A packet that is on its way to a port.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(8))]
pub struct Arrival {
    /// All that the model knows of it.
    pub header: Header,
    pub(crate) address: Address,
}

impl Arrival {
    /// All of a `header` in one word, for the digest.
    #[inline(always)]
    pub(crate) fn payload(header: &Header) -> u64 {
        let words: [u64; 4] = zerocopy::transmute!(*header);
        words.into_iter().fold(0, |sum: u64, word| sum.rotate_left(27).wrapping_add(word))
    }

    /// A copy of its header. Vectors can take five columns of wide words apart, and not ten of narrow ones.
    #[inline(always)]
    pub fn header_by_wide_words(&self) -> Header {
        let wide: [u64; 4] = zerocopy::transmute!(self.header);
        let is_high = |nth: usize| (nth % 2 == 1) == cfg!(target_endian = "little");
        std::array::from_fn(|nth| (wide[nth / 2] >> (32 * usize::from(is_high(nth)))) as u32)
    }
}

impl Narrow for Arrival {
    #[inline(always)]
    fn address(&self) -> Address {
        self.address
    }

    #[inline(always)]
    fn key(&self, base: Time) -> Key {
        Key::of_packet(self.address.time(base), self.address.to(), self.address.port())
    }

    #[inline(always)]
    fn event<E: Event>(&self) -> E {
        packet_event(self.address.port(), &self.header)
    }

    #[inline(always)]
    fn factors(&self, base: Time) -> [u64; 2] {
        self.address.factors(self.address.time(base), Self::payload(&self.header))
    }

    #[inline(always)]
    fn of<E: Event>(&Envelope { key, to, ref event }: &Envelope<E>) -> Option<Self> {
        let (port, header) = key.is_on_link().then(|| event.as_packet())??;
        let arrival = Self { header, address: Address::new(key.time(), to, port % crate::PORTS) };
        (port < crate::PORTS && arrival.key(key.time()) == key).then_some(arrival)
    }
}

/// The key of the event in hand. A packet's takes a dozen instructions, and few hops need more of it than its time.
#[derive(Clone, Copy)]
pub(crate) struct LazyKey<'a> {
    pub time: Time,
    /// Its low word, unless it is that of the `packet`.
    order: u64,
    packet: Option<&'a Arrival>,
}

impl<'a> LazyKey<'a> {
    #[inline(always)]
    pub fn of(key: Key) -> Self {
        Self { time: key.time(), order: key.to_bits() as u64, packet: None }
    }

    #[inline(always)]
    pub fn of_packet(packet: &'a Arrival, base: Time) -> Self {
        Self { time: packet.address.time(base), order: 0, packet: Some(packet) }
    }

    #[inline(always)]
    pub fn key(self) -> Key {
        match self.packet {
            Some(packet) => packet.key(self.time),
            None => Key::from_bits(u128::from(self.time.0) << u64::BITS | u128::from(self.order)),
        }
    }
}

/// A credit that is on its way to a port.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Refund {
    address: Address,
    /// The credit, with its number in place of its port.
    numbered: Credit,
}

impl Refund {
    /// See [`Wires::return_credit`](crate::Wires::return_credit).
    #[inline(always)]
    pub(crate) fn new(time: Time, to: LpId, credit: Credit, number: u16) -> Self {
        Self { address: Address::new(time, to, credit.port()), numbered: credit.for_port(number) }
    }

    /// What it gives back.
    #[inline(always)]
    pub fn credit(&self) -> Credit {
        self.numbered.for_port(self.address.port())
    }

    /// The refund that has this key and this credit, if any has.
    #[inline(always)]
    pub fn of_credit(&Envelope { key, to, event }: &Envelope<Credit>) -> Option<Self> {
        let refund = Self::new(key.time(), to, event, key.credit_number());
        (refund.key(key.time()) == key).then_some(refund)
    }
}

impl Narrow for Refund {
    #[inline(always)]
    fn address(&self) -> Address {
        self.address
    }

    #[inline(always)]
    fn key(&self, base: Time) -> Key {
        Key::of_credit(self.address.time(base), self.address.to(), self.address.port(), self.numbered.port())
    }

    #[inline(always)]
    fn event<E: Event>(&self) -> E {
        credit_event(self.credit())
    }

    #[inline(always)]
    fn factors(&self, base: Time) -> [u64; 2] {
        let payload: u32 = zerocopy::transmute!(self.numbered);
        self.address.factors(self.address.time(base), u64::from(payload) << u32::BITS)
    }

    #[inline(always)]
    fn of<E: Event>(envelope: &Envelope<E>) -> Option<Self> {
        let credit = envelope.key.is_on_link().then(|| envelope.event.as_credit())??;
        Self::of_credit(&envelope.map(|_| credit))
    }
}

#[inline(always)]
pub(crate) fn packet_event<E: Event>(port: u16, header: &Header) -> E {
    decode(
        #[inline(always)]
        || E::from_packet(port, header).expect("`send_packet` needs `Event::from_packet`"),
    )
}

/// A credit as the model's own event.
#[inline(always)]
pub fn credit_event<E: Event>(credit: Credit) -> E {
    decode(
        #[inline(always)]
        || E::from_credit(credit).expect("a model that sends credits needs `Event::from_credit`"),
    )
}

thread_local! {
    static DECODING_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Has `read` make an event from a narrow form. It costs nothing unless that panics.
#[inline(always)]
pub fn decode<E>(read: impl FnOnce() -> E) -> E {
    struct Blame;
    impl Drop for Blame {
        fn drop(&mut self) {
            DECODING_PANICKED.set(true);
        }
    }
    let (blame, event) = (Blame, read());
    std::mem::forget(blame);
    event
}

/// Whether the panic that has just been caught began in [`decode`].
pub fn has_decoding_panicked() -> bool {
    DECODING_PANICKED.take()
}

const _: () = assert!(size_of::<Arrival>() == 40 && size_of::<Refund>() == 12);
