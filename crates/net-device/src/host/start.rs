//! Starting a traffic entry at an endpoint, which is done at time zero however late the entry begins.
//!
//! The first timers of an entry that begins later are planned, so that they shift the keys of no other events. Until its
//! `start` it then leaves no trace in the run but the random numbers that it has drawn, and none if it has a `seed`. A
//! what-if can therefore add, change or remove it at an earlier checkpoint.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Context, Impossible, Random, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_base::state::AnyState;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_workload::traffic::{Activity, Host, Scope};

use crate::any_network::AnyNetwork;

/// An entry's first timers at an endpoint are numbered in so many bits. Any more are scheduled as usual.
const TIMER_BITS: u32 = 10;
/// Each entry has so many of its seed's streams, one for each endpoint. They lie above those for any other purpose.
const STREAMS_OF_ENTRY: u64 = 1 << 40;
const TOO_SOON: &str = "a traffic pattern may do nothing before its `start`";

/// The part that an endpoint, whose links have this `bandwidth`, has in an entry. One that begins at time zero is started
/// `at_once`, with all that the endpoint can do.
pub fn start_entry<M: AnyNetwork>(
    entry: EntryId,
    (me, bandwidth): (EndpointId, Bandwidth),
    network: &Network,
    cx: &mut Context<M>,
    at_once: impl FnOnce(&mut Context<M>) -> Option<AnyState>,
) -> Option<(EntryId, AnyState)> {
    let start = network.traffic_scopes[entry.index()].start;
    let put_aside = own_random(entry, me, network).map(|own| std::mem::replace(cx.random(), own));
    let (earlier, pause) = awaited(entry.index(), me, network);
    let waits = earlier.is_some();
    let role = match start.max(pause) {
        Time::ZERO if !waits => at_once(cx),
        _ => network.traffic[entry.index()].start(&mut LateHost {
            entry,
            start,
            pause,
            me,
            bandwidth,
            timers: 0,
            waits,
            cx,
        }),
    };
    if let Some(random) = put_aside {
        *cx.random() = random;
    }
    Some((entry, role?))
}

/// What an entry that has a `seed` draws from at time zero.
pub fn own_random(entry: EntryId, me: EndpointId, network: &Network) -> Option<Random> {
    let stream = (u64::from(entry.0) + 1) * STREAMS_OF_ENTRY + u64::from(me.0);
    network.traffic_scopes[entry.index()].seed.map(|seed| Random::new(seed, stream))
}

/// The entry for whose end an entry waits at an endpoint. It passes over those that have no work there, and waits for the
/// sum of their `start`s too.
pub fn awaited(entry: usize, me: EndpointId, network: &Network) -> (Option<usize>, Time) {
    let (mut earlier, mut pause) = (network.traffic_scopes[entry].after, Time::ZERO);
    while let Some(idle) = earlier.filter(|&it| !network.traffic[it].finishes_at(me)) {
        let Scope { after, start, .. } = network.traffic_scopes[idle];
        (earlier, pause) = (after, pause.saturating_add(start));
    }
    (earlier, pause)
}

/// The entries that wait for the end of this one at an endpoint, each with the pause before its own `start` counts.
pub fn followers(entry: EntryId, me: EndpointId, network: &Network) -> impl Iterator<Item = (EntryId, Time)> {
    (entry.0 + 1..network.traffic.len() as u16).map(EntryId).filter_map(move |later| {
        let (earlier, pause) = awaited(later.index(), me, network);
        (earlier == Some(entry.index())).then_some((later, pause))
    })
}

/// An endpoint at time zero, as such an entry sees it.
struct LateHost<'a, 'cx, M: AnyNetwork> {
    entry: EntryId,
    start: Time,
    /// It is added to each timer.
    pause: Time,
    me: EndpointId,
    bandwidth: Bandwidth,
    /// How many it has set.
    timers: u32,
    /// Whether it follows another entry here, whose end sets its timers.
    waits: bool,
    cx: &'a mut Context<'cx, M>,
}

impl<M: AnyNetwork> Host for LateHost<'_, '_, M> {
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
        if self.waits {
            return;
        }
        let (timer, delay) = (Event::Traffic { entry: self.entry, tag }, delay.saturating_add(self.pause));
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

    fn start_followers(&mut self) {
        panic!("{TOO_SOON}")
    }

    fn record_wait(&mut self, _: u8, _: Time) {
        panic!("{TOO_SOON}")
    }

    fn record_response(&mut self, _: Time) {
        panic!("{TOO_SOON}")
    }
}
