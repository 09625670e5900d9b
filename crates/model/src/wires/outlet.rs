//! Sending many packets over one link, with the checks made once.

use crate::kernel::{Address, Arrival, Buckets, RING, STAGES, UNFILED};
use crate::{Context, Header, Link, Model, PORTS, Time};

/// For speed only: takes [packets](crate::Wires::send_packet) for one port, which are due by some time.
pub struct Outlet<'a, E: Copy> {
    buckets: &'a mut Buckets<E>,
    /// A packet's list is the `first`, plus the bits of its bucket's number that the `mask` leaves.
    first: usize,
    mask: usize,
    bucket_scale: u64,
    address: Address,
    latest: Time,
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
        let is_filed = quantum.block.holds(link.lp()) && latest < quantum.narrow_filed_before;
        let (first, mask) = if is_filed { (link.stage(), usize::MAX) } else { (UNFILED, 0) };
        let (address, bucket_scale) = (Address::new(Time::ZERO, link.lp(), port), quantum.bucket_scale);
        Some(Outlet { buckets: &mut quantum.buckets, first, mask, bucket_scale, address, latest })
    }
}

impl<E: Copy> Outlet<'_, E> {
    /// Has a packet come at this `time`. The `header` is copied, and the copy amended.
    #[inline(always)]
    pub fn send(&mut self, time: Time, header: &Header, amend: impl FnOnce(&mut Header)) {
        assert!(time <= self.latest, "a packet is later than its outlet was made for");
        let bucket = (time.0.wrapping_mul(self.bucket_scale) >> (u64::BITS - RING.ilog2())) as usize;
        self.buckets.push_amended(
            self.first + STAGES * (bucket & self.mask),
            #[inline(always)]
            || Arrival { header: *header, address: self.address.at(time) },
            #[inline(always)]
            |arrival| amend(&mut arrival.header),
        );
    }
}
