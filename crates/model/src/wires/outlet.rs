//! Sending many packets over one link, with the checks made once.

use std::hint::select_unpredictable;

use crate::kernel::{Address, Arrival, Buckets, LpSpan, RING, STAGES, SWITCHES, UNFILED};
use crate::{Context, Header, Link, LpId, Model, PORTS, Time};

/// For speed only: takes [packets](crate::Wires::send_packet) for one port, which are due by some time.
pub struct Outlet<'a, E: Copy> {
    buckets: &'a mut Buckets<E>,
    /// A packet's list is the `first`, plus the bits of its bucket's number that the `mask` leaves.
    first: usize,
    mask: usize,
    bucket_scale: u64,
    address: Address,
    latest: Time,
    /// The switches that it can [divert](Self::divert) a packet to, and those whose packets are filed at once.
    reach: LpSpan,
    filed: LpSpan,
}

impl<M: Model> Context<'_, M> {
    /// An outlet to a `port` of the LP that the link leads to, for packets that take the `least` delay or more, and are due by the
    /// `latest` time. There is none unless the engine is running safe events, and all such sends are routine.
    #[inline(always)]
    pub fn outlet(
        &mut self,
        link: Link,
        port: u16,
        least: Time,
        latest: Time,
    ) -> Option<Outlet<'_, M::Event>> {
        let quantum = &mut self.effects.quantum;
        if !(quantum.is_routine(least, link) && latest < quantum.narrow_before && port < PORTS) {
            return None;
        }
        let filed = if latest < quantum.narrow_filed_before { quantum.block } else { LpSpan::default() };
        let (first, mask) = if filed.holds(link.lp()) { (link.stage(), usize::MAX) } else { (UNFILED, 0) };
        let reach = quantum.routine_within(least, &self.counters.neighbours);
        let (address, bucket_scale) = (Address::new(Time::ZERO, link.lp(), port), quantum.bucket_scale);
        Some(Outlet {
            buckets: &mut quantum.buckets,
            first,
            mask,
            bucket_scale,
            address,
            latest,
            reach,
            filed,
        })
    }
}

impl<E: Copy> Outlet<'_, E> {
    /// Has a packet come at this `time`. The `header` is copied, and the copy amended.
    #[inline(always)]
    pub fn send(&mut self, time: Time, header: &Header, amend: impl FnOnce(&mut Header)) {
        let list = self.first + STAGES * (self.bucket_of(time) & self.mask);
        self.push((list, self.address), time, header, amend);
    }

    /// Whether it can [divert](Self::divert) packets to this switch.
    #[inline(always)]
    pub fn reaches(&self, switch: LpId) -> bool {
        self.reach.holds(switch)
    }

    /// As [`Self::send`], to a `port` of another LP. That must be a [switch](Model::is_switch) which it [reaches](Self::reaches).
    #[inline(always)]
    pub fn divert(
        &mut self,
        (switch, port): (LpId, u16),
        time: Time,
        header: &Header,
        amend: impl FnOnce(&mut Header),
    ) {
        assert!(self.reaches(switch) && port < PORTS, "a packet was diverted out of its outlet's reach");
        let list =
            select_unpredictable(self.filed.holds(switch), SWITCHES + STAGES * self.bucket_of(time), UNFILED);
        self.push((list, Address::new(Time::ZERO, switch, port)), time, header, amend);
    }

    #[inline(always)]
    fn bucket_of(&self, time: Time) -> usize {
        (time.0.wrapping_mul(self.bucket_scale) >> (u64::BITS - RING.ilog2())) as usize
    }

    #[inline(always)]
    fn push(
        &mut self,
        (list, address): (usize, Address),
        time: Time,
        header: &Header,
        amend: impl FnOnce(&mut Header),
    ) {
        assert!(time <= self.latest, "a packet is later than its outlet was made for");
        self.buckets.push_amended(
            list,
            #[inline(always)]
            || Arrival { header: *header, address: address.at(time) },
            #[inline(always)]
            |arrival| amend(&mut arrival.header),
        );
    }
}
