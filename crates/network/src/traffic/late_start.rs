//! Starting a traffic entry that begins after time zero.
//!
//! Until its `start`, such an entry leaves no trace in the run. Its first timers are planned, so that they shift the keys
//! of no other events. A what-if can therefore add, change or remove it at any earlier checkpoint.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Impossible, Random, Time};

use super::host::{Activity, Host};
use crate::event::Event;
use crate::ids::{EndpointId, EntryId};
use crate::state::AnyState;
use crate::{Context, Network};

/// An entry's first timers at an endpoint are numbered in so many bits. Any more are scheduled as usual.
const TIMER_BITS: u32 = 10;
const TOO_SOON: &str = "a traffic pattern may do nothing before its `start`";

/// The part that an endpoint, whose links have this `bandwidth`, has in an entry that begins later.
pub fn start_late(
    entry: EntryId,
    (me, bandwidth): (EndpointId, Bandwidth),
    network: &Network,
    cx: &mut Context,
) -> Option<AnyState> {
    let start = network.traffic_scopes[entry.index()].start;
    network.traffic[entry.index()].start(&mut LateHost { entry, start, me, bandwidth, timers: 0, cx })
}

/// An endpoint at time zero, as such an entry sees it.
struct LateHost<'a, 'cx> {
    entry: EntryId,
    start: Time,
    me: EndpointId,
    bandwidth: Bandwidth,
    /// How many it has set.
    timers: u32,
    cx: &'a mut Context<'cx>,
}

impl Host for LateHost<'_, '_> {
    fn me(&self) -> EndpointId {
        self.me
    }

    fn now(&self) -> Time {
        Time::ZERO
    }

    fn random(&mut self) -> &mut Random {
        self.cx.random()
    }

    fn bandwidth(&self) -> Bandwidth {
        self.bandwidth
    }

    fn set_timer(&mut self, delay: Time, tag: u32) {
        assert!(delay >= self.start, "{TOO_SOON}");
        let timer = Event::Traffic { entry: self.entry, tag };
        if self.timers < 1 << TIMER_BITS {
            self.cx.plan_numbered(u32::from(self.entry.0) << TIMER_BITS | self.timers, delay, timer);
            self.timers += 1;
        } else {
            self.cx.schedule(delay, timer);
        }
    }

    fn send_drawn(&mut self, _: EndpointId, _: Bytes, _: u32, _: Random) -> Result<Range<u32>, Impossible> {
        panic!("{TOO_SOON}")
    }

    fn tell(&mut self, _: EndpointId, _: u32) {
        panic!("{TOO_SOON}")
    }

    fn record_activity(&mut self, _: u32, _: Activity, _: Time) {
        panic!("{TOO_SOON}")
    }

    fn record_response(&mut self, _: Time) {
        panic!("{TOO_SOON}")
    }
}
