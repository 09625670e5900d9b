//! Sending packets and credits over links, which is most of what a network does.
//!
//! Such an event takes its place among those of its instant from the port that it comes to. It needs no count of
//! its sender's events, so the engine holds it in [far fewer bytes](crate::kernel::Narrow), and what one port
//! sends does not change the order of what another does.

pub(crate) mod advance;
pub(crate) mod group;
pub(crate) mod lanes;
pub(crate) mod outbox;
pub(crate) mod outlet;
pub(crate) mod packets;

use crate::kernel::{Address, Arrival, Effects, Item, LazyKey, Narrow, Refund, SWITCHES, UNFILED, stage_of};
use crate::{Credit, Envelope, Event, FastPaths, Key, Link, LpId, Model, Moment, Time};

/// All that a model knows of a packet, but for the port that it comes to. See [`Event::from_packet`].
pub type Header = [u32; 8];

/// [`Wires`] reach the ports below this number.
pub const PORTS: u16 = 1 << Credit::PORT_BITS;

/// The part of a [`Context`](crate::Context::wires) that a [hop](crate::FastPaths::hop) needs.
pub struct Wires<'a, M: Model> {
    pub(crate) now: LazyKey<'a>,
    pub(crate) effects: &'a mut Effects<M>,
    pub(crate) is_in_a_hurry: bool,
}

/// The wires of a hop at this key.
#[inline(always)]
pub fn wires<M: Model>(key: Key, effects: &mut Effects<M>) -> Wires<'_, M> {
    Wires { now: LazyKey::of(key), effects, is_in_a_hurry: false }
}

/// The same for a packet that has this `base`.
#[inline(always)]
pub fn wires_of<'a, M: Model>(
    (packet, base): (&'a Arrival, Time),
    effects: &'a mut Effects<M>,
    is_in_a_hurry: bool,
) -> Wires<'a, M> {
    Wires { now: LazyKey::of_packet(packet, base), effects, is_in_a_hurry }
}

impl<M: Model> Wires<'_, M> {
    /// The event's time.
    #[inline(always)]
    pub fn now(&self) -> Time {
        self.now.time
    }

    /// Its place among the events of that time.
    #[inline(always)]
    pub fn moment(&self) -> Moment<'_> {
        Moment { now: self.now, early: &self.effects.quantum.early }
    }

    /// For speed only: a number that changes whenever a handler runs between two hops of one offer of [`Hops`].
    #[inline(always)]
    pub fn handlers_run(&self) -> u64 {
        self.effects.quantum.handlers_run
    }

    /// A copy for a function that is out of line. The original can then stay in registers.
    #[inline(always)]
    pub fn reborrow(&mut self) -> Wires<'_, M> {
        Wires { now: self.now, effects: self.effects, is_in_a_hurry: false }
    }

    /// Has a packet come to a `port` of the LP that the link leads to. The port must be below [`PORTS`], and the delay
    /// above zero. No two packets may come to one port at one time, and the port must [know its sender](Model::far_end).
    /// The `header` is copied, and the copy amended.
    #[inline(always)]
    pub fn send_packet(
        &mut self,
        link: Link,
        port: u16,
        delay: Time,
        header: &Header,
        amend: impl FnOnce(&mut Header),
    ) {
        assert!(port < PORTS, "a packet was sent to a port whose number is too high");
        self.send(
            link,
            delay,
            #[inline(always)]
            |time| Arrival { header: *header, address: Address::new(time, link.lp(), port) },
            #[inline(always)]
            |arrival| {
                amend(&mut arrival.header);
                // It fails here in every engine, even if it is never decoded again. Where it can't fail, it costs nothing.
                arrival.event::<M::Event>();
            },
        );
    }

    /// Likewise sends [a credit](crate::Event::from_credit), which the engine can then count in bulk. Those that come to one
    /// port at one time must differ in their `number`, which is below [`PORTS`].
    #[inline(always)]
    pub fn return_credit(&mut self, link: Link, delay: Time, credit: Credit, number: u16) {
        assert!(number < PORTS, "a credit was given a number that is too high");
        self.send(
            link,
            delay,
            #[inline(always)]
            |time| Refund::new(time, link.lp(), credit, number),
            #[inline(always)]
            |refund| _ = refund.event::<M::Event>(),
        );
    }

    /// For speed only: whether this is a [charted](Hops::each_charted) hop's first try, in which it should call nothing. If it
    /// declines, it has another.
    #[inline(always)]
    pub fn is_in_a_hurry(&self) -> bool {
        self.is_in_a_hurry
    }

    #[inline(always)]
    fn send<T>(&mut self, link: Link, delay: Time, item: impl FnOnce(Time) -> T, amend: impl FnOnce(&mut T))
    where
        T: Narrow + Item<M::Event>,
    {
        let (time, quantum) = (Time(self.now().0.wrapping_add(delay.0)), &mut self.effects.quantum);
        if quantum.is_routine(delay, link) && time < quantum.narrow_filed_before {
            let list = quantum.list_for((link.lp(), link.stage()), time);
            quantum.buckets.push_amended(
                list,
                #[inline(always)]
                || item(time),
                amend,
            );
        } else {
            std::hint::cold_path();
            let mut item = item(time);
            amend(&mut item);
            send_unfiled(self.effects, link, delay, time, &item);
        }
    }
}

/// Some packets at switches, which an engine would like to have [hop](crate::FastPaths::hop).
pub trait Hops<M: Model>: Sized {
    /// Offers each to `hop`, with its switch and its port. Where that returns false, the handler gets the packet.
    fn each(self, hop: impl Fn(&mut M::Lp, u16, &Header, &mut Wires<M>) -> bool);

    /// The same in two steps, which is quicker. `route` sees each packet some events early. It
    /// [prefetches](crate::prefetch_one) the ports, in place of [`FastPaths::anticipate`](crate::FastPaths::anticipate), and works out a number that `hop` is
    /// then given. That number must not depend on anything that an event can change, and `route` must not panic.
    #[inline(always)]
    fn each_routed(
        self,
        route: impl Fn(&M::Lp, u16, &Header) -> u32,
        hop: impl Fn(&mut M::Lp, u16, &Header, u32, &mut Wires<M>) -> bool,
    ) {
        self.each_charted(
            None::<(fn(LpId, u16, &Header) -> u64, fn(&M::Lp, u16, u64))>,
            #[inline(always)]
            |lp, port, header| route(lp, port, header).into(),
            #[inline(always)]
            |lp, port, header, way, wires| hop(lp, port, header, way as u32, wires),
        );
    }

    /// The same with a wider number, and with a `chart` if the way follows from the switch's id alone. Its first function
    /// gives what `route` would, or else zero. It should take no branch, since the engine runs it by vectors for all of a
    /// quantum's packets, whatever their LPs. Its second prefetches the ports of such a way.
    fn each_charted(
        self,
        chart: Option<(impl Fn(LpId, u16, &Header) -> u64 + Copy, impl Fn(&M::Lp, u16, u64))>,
        route: impl Fn(&M::Lp, u16, &Header) -> u64,
        hop: impl Fn(&mut M::Lp, u16, &Header, u64, &mut Wires<M>) -> bool,
    );
}

/// One packet, and whether it has hopped.
struct Alone<'a, M: Model>(&'a mut M::Lp, (u16, Header), Wires<'a, M>, &'a mut bool);

impl<M: Model> Hops<M> for Alone<'_, M> {
    #[inline(always)]
    fn each(self, hop: impl Fn(&mut M::Lp, u16, &Header, &mut Wires<M>) -> bool) {
        let Self(lp, (port, header), mut wires, has_hopped) = self;
        *has_hopped = hop(lp, port, &header, &mut wires);
    }

    #[inline(always)]
    fn each_charted(
        self,
        _: Option<(impl Fn(LpId, u16, &Header) -> u64 + Copy, impl Fn(&M::Lp, u16, u64))>,
        route: impl Fn(&M::Lp, u16, &Header) -> u64,
        hop: impl Fn(&mut M::Lp, u16, &Header, u64, &mut Wires<M>) -> bool,
    ) {
        self.each(
            #[inline(always)]
            |lp, port, header, wires| {
                let way = route(lp, port, header);
                hop(lp, port, header, way, wires)
            },
        );
    }
}

/// Offers an event to the model's [hop](crate::FastPaths::hop) if it is a packet at a switch, and says whether that has taken it.
#[inline(always)]
pub fn try_hop<M: Model>(
    model: &M,
    lp: &mut M::Lp,
    envelope: &Envelope<M::Event>,
    effects: &mut Effects<M>,
) -> bool {
    let mut has_hopped = false;
    if envelope.key.is_on_link()
        && let Some(packet) = envelope.event.as_packet()
        && stage_of(model, envelope.to) == SWITCHES
    {
        model.fast_paths().hop(Alone(lp, packet, wires(envelope.key, effects), &mut has_hopped));
    }
    has_hopped
}

/// Takes an item that can't be filed at once. Its `time` may have wrapped round.
#[inline(never)]
fn send_unfiled<M: Model>(
    effects: &mut Effects<M>,
    link: Link,
    delay: Time,
    time: Time,
    item: &(impl Narrow + Item<M::Event>),
) {
    let quantum = &mut effects.quantum;
    if time < delay || time == Time::MAX {
        Time::overflow();
    } else if quantum.is_routine(delay, link) && time < quantum.narrow_before {
        return quantum.buckets.push(UNFILED, || *item);
    }
    assert!(delay > Time::ZERO, "a packet or a credit was sent over `Wires` with no delay");
    effects.send(time - delay, item.widen(time));
}
