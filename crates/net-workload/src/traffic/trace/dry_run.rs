//! Playing a pattern on an ideal network, to tell before the run what can never finish.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use foldhash::HashMap;
use warpsim_model::{Bandwidth, Bytes, Impossible, Random, Statistics, Time};

use crate::ids::EndpointId;
use crate::traffic::volume::LONGEST;
use crate::traffic::{Activity, Blueprint, Host, Pattern, Tally, Totals};

/// It loses nothing, and a message takes only the time that it needs to leave.
struct Ideal<'a, 'b> {
    entry: &'a Blueprint<'b>,
    acknowledges: bool,
    now: Time,
    me: EndpointId,
    /// By time, and then in the order of their making.
    pending: BinaryHeap<Reverse<(Time, u64, EndpointId, Event)>>,
    made: u64,
    /// Each message counts as one packet.
    next_sequence: u32,
    random: Random,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Timer(u32),
    Message(EndpointId, u32),
    Acknowledgement(u32),
}

/// What is left of it in the end, unless it goes on for longer than a run can.
pub fn play(pattern: &impl Pattern, entry: &Blueprint) -> Option<Totals> {
    let mut host = Ideal {
        entry,
        acknowledges: pattern.awaits_acknowledgements(),
        now: Time::ZERO,
        me: entry.members.at(0),
        pending: BinaryHeap::new(),
        made: 0,
        next_sequence: 0,
        random: entry.random,
    };
    let mut states = HashMap::default();
    for endpoint in entry.members.iter() {
        host.me = endpoint;
        if !states.contains_key(&endpoint) {
            states.extend(pattern.start(&mut host).map(|state| (endpoint, Box::new(state))));
        }
    }
    while let Some(Reverse((time, _, endpoint, event))) = host.pending.pop() {
        (host.now, host.me) = (time, endpoint);
        let state = states.get_mut(&endpoint).filter(|_| time <= entry.start + LONGEST)?;
        let outcome = match event {
            Event::Timer(tag) => pattern.on_timer(state, tag, &mut host),
            Event::Message(source, tag) => pattern.on_message(state, source, tag, &mut host),
            Event::Acknowledgement(sequence) => pattern.on_acknowledged(state, sequence, &mut host),
        };
        outcome.ok()?;
    }
    let mut tally = Tally::default();
    states.values().for_each(|state| pattern.finish(state, &mut tally));
    Some(tally.total())
}

impl Ideal<'_, '_> {
    fn plan(&mut self, delay: Time, at: EndpointId, event: Event) {
        self.made += 1;
        self.pending.push(Reverse((self.now + delay, self.made, at, event)));
    }
}

impl Host for Ideal<'_, '_> {
    fn me(&self) -> EndpointId {
        self.me
    }

    fn now(&self) -> Time {
        self.now
    }

    fn random(&mut self) -> &mut Random {
        &mut self.random
    }

    fn bandwidth(&self) -> Bandwidth {
        self.entry.given_bandwidth()
    }

    fn send_drawn(
        &mut self,
        to: EndpointId,
        size: Bytes,
        tag: u32,
        _: Random,
    ) -> Result<Range<u32>, Impossible> {
        let (delay, sequence) = (Time(self.entry.cost(size).wire_time.ceil() as u64), self.next_sequence);
        self.plan(delay, to, Event::Message(self.me, tag));
        if self.acknowledges {
            self.plan(delay + Time(1), self.me, Event::Acknowledgement(sequence));
        }
        self.next_sequence += 1;
        Ok(sequence..self.next_sequence)
    }

    fn set_timer(&mut self, delay: Time, tag: u32) {
        self.plan(delay, self.me, Event::Timer(tag));
    }

    fn tell(&mut self, to: EndpointId, tag: u32) {
        self.plan(Time(1), to, Event::Timer(tag));
    }

    fn start_followers(&mut self) {}

    fn record_activity(&mut self, _: u32, _: Activity, _: Time) {}

    fn record_response(&mut self, _: Time) {}

    fn record_wait(&mut self, _: u8, _: Time) {}
}
