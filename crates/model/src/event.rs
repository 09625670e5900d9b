//! Events, and the one total order in which they happen.

use std::cmp::Ordering;
use std::fmt::{self, Debug};
use std::hash::Hash;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Credit, Header, Impossible, Model, PORTS, Packed, Portable, TieOrder, Time};

/// A logical process's number. A model's LPs are numbered from 0, in the order of its layout.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    zerocopy::IntoBytes,
    zerocopy::FromBytes,
    zerocopy::Immutable,
    Portable,
)]
#[repr(transparent)]
pub struct LpId(pub u32);

impl LpId {
    /// The most LPs that a model may have.
    pub const LIMIT: u32 = 1 << SENDER_BITS;

    /// The number, for indexing.
    #[inline]
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

/// What LPs send each other. Keep it small: it is copied, hashed and sent over the network.
pub trait Event: Portable + Copy + Debug + Hash + Serialize + DeserializeOwned + Send + 'static {
    /// Maintenance events, such as keep-alives, do not keep a run going: it ends as soon as no
    /// *real* event is pending.
    #[inline]
    fn is_maintenance(&self) -> bool {
        false
    }

    /// The credit that this event is, if it is one. It is a real event. See [`Credits`](crate::Credits).
    #[inline]
    fn as_credit(&self) -> Option<Credit> {
        None
    }

    /// The inverse of [`Self::as_credit`], in a model that has credits.
    fn from_credit(_credit: Credit) -> Option<Self> {
        None
    }

    /// The event of a packet that was [sent](crate::Wires::send_packet) to a port, in a model that does so. It is a real event.
    fn from_packet(_port: u16, _header: &Header) -> Option<Self> {
        None
    }

    /// The inverse of [`Self::from_packet`].
    #[inline]
    fn as_packet(&self) -> Option<(u16, Header)> {
        None
    }

    /// For speed only: the number that is all there is to this event, if it is a real one that LPs often
    /// [schedule](crate::Context::schedule) for themselves. The engine can then run it with no envelope.
    #[inline]
    fn as_alarm(&self) -> Option<u32> {
        None
    }

    /// The inverse of [`Self::as_alarm`].
    fn from_alarm(_number: u32) -> Option<Self> {
        None
    }

    /// For speed only: a number below 4, which packets share if they run much the same code, and so do other events.
    /// Where their order is free, the engine runs those together.
    #[inline]
    fn likeness(&self) -> u8 {
        0
    }

    /// For speed only: the event as a few numbers, for sending to another worker. Events that have
    /// none go through serde, and so does one for which it panics.
    #[inline]
    fn pack(&self) -> Option<Packed> {
        None
    }

    /// The inverse of [`Self::pack`].
    #[inline]
    fn unpack(_packed: &Packed) -> Option<Self> {
        None
    }
}

const COUNT_BITS: u32 = 28;
/// Sends are counted in this many of those bits.
const SEND_BITS: u32 = COUNT_BITS - 1;
const SENDER_BITS: u32 = 24;
const DEPTH_SHIFT: u32 = COUNT_BITS + SENDER_BITS;
const MAX_DEPTH: u64 = u64::MAX >> DEPTH_SHIFT;
const NEARLY_MAX_DEPTH: u64 = 4000;
/// In place of a count, an event on a link has one of these in the top four bits, and its port in the lowest.
const CREDIT: u64 = 0b1100 << KIND_SHIFT;
const PACKET: u64 = 0b1101 << KIND_SHIFT;
/// A wake-up has this there.
const WAKE_UP: u64 = 0b1110 << KIND_SHIFT;
const KIND_SHIFT: u32 = COUNT_BITS - 4;

/// An event's place in the order of all events, which no partition can change.
///
/// Events are ordered by time; then by zero-delay depth, so that an effect follows its cause; then
/// by sender, in an order that is shuffled anew at each instant, so that low ids don't always win;
/// and last by the sender's count of its sends.
///
/// No two events have the same key, but for one LP's [wake-ups](crate::Context::wake_at) of one instant. The count has room for 2²⁷ sends, and each time that it wraps round, the
/// sender's later events get one more level of depth. The upper half of its range numbers the events that
/// were [planned](crate::Context::plan), and those that are sent over [wires](crate::Wires).
///
/// Those have their receiver in place of their sender. Its credits come before its packets, and the packets of one
/// instant come by their ports, in an order that is shuffled too.
///
/// In a model that has a [`TieOrder`], only keys that are made from their receiver have no depth. All others have their
/// sender's place in that order, and not its id. So the order of one LP's events depends on no LP's id.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub struct Key {
    time: u64,
    order: u64,
}

impl Key {
    /// Before every event.
    pub const ZERO: Key = Key::from_bits(0);
    /// After every event.
    pub const MAX: Key = Key::from_bits(u128::MAX);

    /// Just before the first event at `time`, or at it.
    #[inline]
    pub const fn at(time: Time) -> Key {
        Key { time: time.0, order: 0 }
    }

    /// The key of the `count`-th event that `sender` sends, `delay` after the event at this key.
    #[inline(always)]
    pub(crate) fn successor(self, delay: Time, sender: LpId, count: u64) -> Key {
        self.follower(delay, sender, count >> SEND_BITS, count % (1 << SEND_BITS))
    }

    /// The same in a few instructions, for an event that is due at a later `time`, if its count [allows](Self::is_routine).
    #[inline(always)]
    pub(crate) fn routine(Time(time): Time, sender: LpId, count: u64) -> Key {
        Key { time, order: u64::from(sender.0 ^ shuffle(time)) << COUNT_BITS | count }
    }

    #[inline(always)]
    pub(crate) fn is_routine(count: u64) -> bool {
        count < 1 << SEND_BITS
    }

    /// The same for the `count`-th event that it plans, where `count` is below 2²⁴.
    pub(crate) fn planned_successor(self, delay: Time, sender: LpId, count: u64) -> Key {
        self.follower(delay, sender, 0, (1 << COUNT_BITS) - 1 - count)
    }

    /// The same for one that it plans under a number of its own choice. Those that are counted never get this low.
    pub(crate) fn numbered_successor(self, delay: Time, sender: LpId, number: u32) -> Key {
        assert!(number < 1 << (SEND_BITS - 1), "{number} is too large a number for a planned event");
        self.follower(delay, sender, 0, 1 << SEND_BITS | u64::from(number))
    }

    #[inline(always)]
    fn follower(self, delay: Time, sender: LpId, mut depth: u64, number: u64) -> Key {
        let time = self.time.saturating_add(delay.0);
        if time == u64::MAX {
            Time::overflow();
        }
        if delay == Time::ZERO {
            depth += self.depth() + 1;
        }
        if depth > MAX_DEPTH {
            too_deep(delay);
        }
        let rank = u64::from(sender.0 ^ shuffle(time));
        Key { time, order: depth << DEPTH_SHIFT | rank << COUNT_BITS | number }
    }

    /// What this key becomes under a tie `order`, if its event goes from `sender` `to` an LP, and has this `cause`.
    #[inline]
    pub(crate) fn in_order(self, order: &TieOrder, [sender, to]: [LpId; 2], cause: Key) -> Key {
        if sender == to && self.depth() == 0 {
            return self;
        }
        // Of a chain of events that take no time, only the first has to make room for the added level.
        let depth = self.depth() + u64::from(self.time != cause.time || cause.depth() == 0);
        if depth > MAX_DEPTH {
            too_deep(self.time() - cause.time());
        }
        let rank = u64::from(order.place_of(sender.0) ^ shuffle(self.time));
        Key { order: depth << DEPTH_SHIFT | rank << COUNT_BITS | (self.order % (1 << COUNT_BITS)), ..self }
    }

    #[inline(always)]
    const fn depth(self) -> u64 {
        self.order >> DEPTH_SHIFT
    }

    /// The key of a packet that comes to a port.
    #[inline(always)]
    pub fn of_packet(time: Time, to: LpId, port: u16) -> Key {
        Key::routine(time, to, PACKET | u64::from(Key::turn_of_port(time, port)))
    }

    /// The packets that come to an LP at one time do so in the order of these numbers.
    #[inline(always)]
    pub fn turn_of_port(time: Time, port: u16) -> u16 {
        port ^ (shuffle(time.0) as u16 % PORTS)
    }

    /// The key of a wake-up. It has nothing of what asked for it, since that depends on how the LP was run. All wake-ups of an
    /// instant have the lowest rank, so no other event lies between any two of them.
    #[inline(always)]
    pub fn wake_up(time: Time, lp: LpId) -> Key {
        Key { time: time.0, order: WAKE_UP | u64::from(lp.0) }
    }

    /// Whether it is that of a [wake-up](crate::Context::wake_at).
    #[inline(always)]
    pub const fn is_wake_up(self) -> bool {
        (self.order ^ WAKE_UP) >> KIND_SHIFT & 0b1111 == 0
    }

    #[inline(always)]
    pub(crate) fn moved_to(self, time: Time) -> Key {
        Key { time: time.0, ..self }
    }

    /// That of a credit.
    #[inline(always)]
    pub(crate) fn of_credit(time: Time, to: LpId, port: u16, number: u16) -> Key {
        Key::routine(time, to, CREDIT | (u64::from(number) * u64::from(PORTS)) | u64::from(port))
    }

    /// The number that a credit with this key was given.
    #[inline(always)]
    pub(crate) fn credit_number(self) -> u16 {
        (self.order / u64::from(PORTS)) as u16 % PORTS
    }

    /// Whether the event was sent over [wires](crate::Wires).
    #[inline(always)]
    pub const fn is_on_link(self) -> bool {
        (self.order ^ CREDIT) >> (KIND_SHIFT + 1) & 0b111 == 0
    }

    /// What hides the port in the low bits of the order.
    #[inline(always)]
    const fn port_shuffle(self) -> u16 {
        if (self.order ^ PACKET) >> KIND_SHIFT & 0b1111 == 0 { shuffle(self.time) as u16 % PORTS } else { 0 }
    }

    /// The port that the event comes to, if it is [on a link](Self::is_on_link).
    #[inline(always)]
    pub const fn port(self) -> Option<u16> {
        if self.is_on_link() { Some((self.order as u16 % PORTS) ^ self.port_shuffle()) } else { None }
    }

    /// Whether few more events can follow from this one in no time.
    #[inline(always)]
    pub(crate) fn is_nearly_too_deep(self) -> bool {
        self.depth() >= NEARLY_MAX_DEPTH
    }

    /// When the event happens.
    #[inline]
    pub const fn time(self) -> Time {
        Time(self.time)
    }

    /// Who sent the event.
    #[inline]
    pub fn sender(self, model: &impl Model) -> LpId {
        let owner = self.owner(model);
        self.port().map_or(owner, |port| model.far_end(owner, port))
    }

    /// The LP that the key is made from: the event's receiver if it is [on a link](Self::is_on_link), and else its sender.
    #[inline(always)]
    pub fn owner(self, model: &impl Model) -> LpId {
        if self.is_wake_up() {
            return LpId(self.order as u32 % LpId::LIMIT);
        }
        let order = if self.depth() == 0 { None } else { model.tie_order() };
        order.map_or(self.maker(), |order| LpId(order.lp_at(self.maker().0)))
    }

    /// The number that it has for its [owner](Self::owner).
    #[inline(always)]
    const fn maker(self) -> LpId {
        LpId(((self.order >> COUNT_BITS) as u32 % LpId::LIMIT) ^ shuffle(self.time))
    }

    /// The least key above this one.
    #[inline]
    pub const fn next(self) -> Key {
        Key::from_bits(self.to_bits().saturating_add(1))
    }

    /// The key as one number, which sorts as keys do.
    #[inline]
    pub const fn to_bits(self) -> u128 {
        (self.time as u128) << 64 | self.order as u128
    }

    /// The key as two numbers for the wire, with nothing shuffled. The low 24 bits of the second are the same for all
    /// events of one sender, or for all on one link, and tell a receiver's links apart.
    #[inline]
    pub const fn to_plain(self) -> [u64; 2] {
        let order = self.order ^ self.port_shuffle() as u64;
        [self.time, order.rotate_right(COUNT_BITS) ^ (shuffle(self.time) ^ self.port_in_owner()) as u64]
    }

    #[inline(always)]
    const fn port_in_owner(self) -> u32 {
        match self.port() {
            Some(port) => (port as u32) << (SENDER_BITS - PORTS.ilog2()),
            None => 0,
        }
    }

    /// The inverse of [`Key::to_plain`].
    #[inline]
    pub const fn from_plain([time, order]: [u64; 2]) -> Key {
        let mut key = Key { time, order: (order ^ shuffle(time) as u64).rotate_left(COUNT_BITS) };
        key.order ^= key.port_shuffle() as u64;
        Key { time, order: key.order ^ (key.port_in_owner() as u64) << COUNT_BITS }
    }

    /// The inverse of [`Key::to_bits`].
    #[inline]
    pub const fn from_bits(bits: u128) -> Key {
        Key { time: (bits >> 64) as u64, order: bits as u64 }
    }
}

#[cold]
fn too_deep(delay: Time) -> ! {
    if delay == Time::ZERO {
        Impossible::limit(format_args!(
            "{MAX_DEPTH} events in a row that take no time, as a zero-delay loop does"
        ))
        .raise()
    }
    Impossible::limit(format_args!("{} events from one LP", (MAX_DEPTH + 1) << SEND_BITS)).raise()
}

#[inline]
const fn shuffle(time: u64) -> u32 {
    (time.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SENDER_BITS)) as u32
}

impl Ord for Key {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.to_bits().cmp(&other.to_bits())
    }
}

impl PartialOrd for Key {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}#{:x}", self.time(), self.order)
    }
}

/// An event on its way.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Envelope<E> {
    /// When it happens, and who sent it.
    pub key: Key,
    /// Where it happens.
    pub to: LpId,
    /// What happens.
    pub event: E,
}

/// Copies an envelope that has only just been written. It reads each word as it was written, because a wider read
/// can't be served from the processor's pending writes, and would wait until they had all reached the cache.
#[inline(always)]
#[allow(unsafe_code)]
pub fn copy_fresh<E: Copy>(Envelope { key, to, event }: &Envelope<E>) -> Envelope<E> {
    // SAFETY: the pointers are references. Volatile reads are the only ones that the compiler never merges.
    let [time, order] = [&key.time, &key.order].map(|word| unsafe { std::ptr::read_volatile(word) });
    Envelope { key: Key { time, order }, to: *to, event: *event }
}

impl<E> Envelope<E> {
    /// The same envelope, round another form of the event.
    #[inline]
    pub fn map<F>(self, convert: impl FnOnce(E) -> F) -> Envelope<F> {
        Envelope { key: self.key, to: self.to, event: convert(self.event) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_effect_follows_its_cause_even_in_no_time() {
        let cause = Key::ZERO.successor(Time(7), LpId(900), 5);
        for sender in 0..1000 {
            let effect = cause.successor(Time::ZERO, LpId(sender), 0);
            assert!(effect > cause);
            assert_eq!((effect.time(), effect.maker()), (Time(7), LpId(sender)));
        }
    }

    #[test]
    fn an_lp_never_gives_two_events_one_key_however_many_it_sends() {
        let cause = Key::ZERO.successor(Time(7), LpId(1), 0);
        let mut keys = std::collections::BTreeSet::new();
        for (cause, delay) in [(Key::ZERO, Time(7)), (cause, Time::ZERO)] {
            // An LP's events of no delay are sent after its others for the same time.
            let first = if delay == Time::ZERO { 1 << 33 } else { 0 };
            for count in [0, (1 << 27) - 1, 1 << 27, (1 << 28) - 1, 1 << 28, 1 << 32] {
                assert!(keys.insert(cause.successor(delay, LpId(2), first + count)), "{count}");
            }
            assert!(keys.insert(cause.planned_successor(delay, LpId(2), 0)));
        }
    }

    #[test]
    fn a_key_on_a_link_names_its_port_and_is_no_other_events() {
        let mut keys = std::collections::BTreeSet::new();
        for time in (1..40).map(Time) {
            let (to, last) = (LpId(LpId::LIMIT - 1), PORTS - 1);
            let others = [
                Key::ZERO.successor(time, to, (1 << SEND_BITS) - 1),
                Key::ZERO.planned_successor(time, to, (1 << 24) - 1),
                Key::ZERO.numbered_successor(time, to, (1 << 26) - 1),
            ];
            let on_links = [0, 1, last].into_iter().flat_map(|port| {
                let credits = [0, last].map(|number| Key::of_credit(time, to, port, number));
                credits.into_iter().chain([Key::of_packet(time, to, port)]).map(move |key| (key, Some(port)))
            });
            for (key, port) in on_links.chain(others.map(|key| (key, None))) {
                assert_eq!((key.maker(), key.port(), Key::from_plain(key.to_plain())), (to, port, key));
                assert!(keys.insert(key));
            }
        }
    }

    #[test]
    fn a_tie_order_sorts_an_lps_events_alike_whatever_the_ids_and_puts_those_of_no_delay_last() {
        for time in (1..200).map(Time) {
            let [one, other] = [[0, 1, 2], [2, 0, 1]].map(|places| {
                let order = TieOrder::new(places.into());
                let [me, near, far] = [0, 1, 2].map(|place| LpId(order.lp_at(place)));
                let packet = Key::of_packet(time, me, 0);
                let mut keys = vec![packet];
                for (cause, delay, count) in [(Key::ZERO, time, 0), (packet, Time::ZERO, 1)] {
                    let key =
                        |sender| cause.successor(delay, sender, count).in_order(&order, [sender, me], cause);
                    keys.extend([me, near, far].map(key));
                }
                let mut turns = Vec::from_iter(0..keys.len());
                turns.sort_by_key(|&event| keys[event]);
                turns
            });
            assert_eq!(one, other);
            assert!(one[..4].iter().all(|&event| event < 4), "{one:?}");
        }
    }

    #[test]
    fn low_ports_win_half_of_the_ties() {
        let key = |ns, port| Key::of_packet(Time::from_ns(ns), LpId(5), port);
        let wins = (1..=1000).filter(|&ns| key(ns, 0) < key(ns, 1)).count();
        assert!((450..550).contains(&wins), "{wins}");
    }

    #[test]
    fn low_ids_win_half_of_the_ties() {
        let key = |ns, sender| Key::ZERO.successor(Time::from_ns(ns), LpId(sender), 0);
        let wins = (1..=1000).filter(|&ns| key(ns, 0) < key(ns, 1)).count();
        assert!((450..550).contains(&wins), "{wins}");
    }
}
