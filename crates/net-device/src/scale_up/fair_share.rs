//! One direction of a port, as if its packets were very small: the highest class that has anything has all of it, and the
//! flows of that class have equal shares.
//!
//! Each class counts the time that a flow has had which was always there. A message ends when that count has grown by its
//! own time on the wire, whoever comes and goes meanwhile, so no end is ever worked out again.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Context, Portable, Time, prefetch_one};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::transfer::{Flow, Side, Transfer};

use crate::any_network::AnyNetwork;

const FETCHED: usize = 8;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct FairShare {
    /// In [order](Queue::rank), so the last is the next to end a message.
    queues: Vec<Queue>,
    /// That of the last queue's class, and those of the lower classes that have a flow.
    count: Count,
    preempted: Vec<(u8, Count)>,
    /// Until when the port's time has been shared out.
    shared_until: Time,
    /// When it is next woken.
    alarm: Option<Time>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct Count {
    /// In picoseconds.
    had_by_each: u64,
    /// What did not divide among the flows. It is kept, so that the port loses no time.
    remainder: u64,
    flows: u64,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Queue {
    flow: Flow,
    /// The message that is under way, and the count at which it ends.
    first: Transfer,
    end: u64,
    later: VecDeque<Transfer>,
}

impl Queue {
    /// By class, and then by end and by peer, each in reverse.
    #[inline(always)]
    fn rank(&self) -> u128 {
        u128::from(self.flow.class) << 96 | u128::from(!self.end) << 32 | u128::from(!self.flow.peer.0)
    }
}

/// A message that has ended, and the next of its flow, which has then begun.
pub struct Ended {
    pub flow: Flow,
    pub message: Transfer,
    pub next: Option<Transfer>,
}

impl FairShare {
    /// Adds a message, and says whether it begins at once. All that have ended by now must have been [taken](Self::pop).
    #[inline(always)]
    pub fn push(&mut self, flow: Flow, message: Transfer, rate: Bandwidth) -> bool {
        let Some(queue) = self.queues.iter_mut().find(|queue| queue.flow == flow) else {
            self.begin(Queue { flow, first: message, end: 0, later: VecDeque::new() }, rate);
            return true;
        };
        queue.later.push_back(message);
        false
    }

    /// Takes a message that has ended by now, if there is one.
    #[inline(always)]
    pub fn pop(&mut self, now: Time, rate: Bandwidth) -> Option<Ended> {
        let (elapsed, count) = (now - std::mem::replace(&mut self.shared_until, now), &mut self.count);
        let time = elapsed.0 + count.remainder;
        count.had_by_each += time.checked_div(count.flows)?;
        count.remainder = time % count.flows;
        (self.queues.last()?.end <= count.had_by_each).then(|| self.end_message(rate))
    }

    #[inline]
    fn end_message(&mut self, rate: Bandwidth) -> Ended {
        let (mut queue, count) = (self.queues.pop().expect("a message has ended"), &mut self.count);
        count.flows -= 1;
        if count.flows == 0 {
            (_, *count) = self.preempted.pop().unwrap_or_default();
        }
        let ended = Ended { flow: queue.flow, message: queue.first, next: queue.later.pop_front() };
        if let Some(first) = ended.next {
            queue.later.release_spare();
            self.begin(Queue { first, ..queue }, rate);
        }
        ended
    }

    fn begin(&mut self, mut queue: Queue, rate: Bandwidth) {
        let count = self.count_of(queue.flow.class);
        count.flows += 1;
        queue.end = count.had_by_each.saturating_add(rate.time_for(queue.first.size).0);
        if self.queues.capacity() == 0 {
            self.queues.reserve_exact(1);
        }
        self.queues.insert(self.queues.partition_point(|other| other.rank() < queue.rank()), queue);
    }

    /// That of a class which is about to get a flow.
    #[inline(always)]
    fn count_of(&mut self, class: u8) -> &mut Count {
        let highest = self.queues.last().map_or(class, |queue| queue.flow.class);
        if class < highest {
            let place = self.preempted.binary_search_by_key(&class, |&(class, _)| class);
            let place = place.inspect_err(|&place| self.preempted.insert(place, (class, Count::default())));
            return &mut self.preempted[place.unwrap_or_else(|place| place)].1;
        } else if class > highest {
            self.preempted.push((highest, std::mem::take(&mut self.count)));
        }
        &mut self.count
    }

    /// Prefetches the flows that end next.
    #[inline]
    pub fn prefetch(&self) {
        self.queues.iter().rev().take(FETCHED).for_each(prefetch_one);
    }

    /// When the next message ends, unless another comes first.
    #[inline(always)]
    fn next_end(&self) -> Option<Time> {
        let Count { had_by_each, remainder, flows } = self.count;
        let left = (self.queues.last()?.end - had_by_each).saturating_mul(flows);
        Some(self.shared_until.saturating_add(Time(left - remainder)))
    }

    /// Has the port woken when the next message ends, or at an `other` time if that is sooner. An alarm that rings too early
    /// is left alone, so each message costs no more than two.
    #[inline(always)]
    pub fn set_alarm(&mut self, other: Option<Time>, side: Side, cx: &mut Context<impl AnyNetwork>) {
        self.alarm.take_if(|alarm| *alarm <= cx.now());
        let next = self.next_end().into_iter().chain(other).min();
        if let Some(next) = next.filter(|&next| self.alarm.is_none_or(|alarm| next < alarm)) {
            self.alarm = Some(next);
            cx.schedule(next - cx.now(), Event::ScaleUpAlarm(side));
        }
    }
}
