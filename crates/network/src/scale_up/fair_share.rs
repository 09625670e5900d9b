//! One direction of a port, as if its packets were very small: the highest class that has anything has all of it, and the
//! flows of that class have equal shares.
//!
//! Each class counts the time that a flow has had which was always there. A message ends when that count has grown by its
//! own time on the wire, whoever comes and goes meanwhile, so nothing is ever done for all flows at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Portable, Time};

use super::{Flow, Side, Transfer};
use crate::capacity::ReleaseSpare;
use crate::event::Event;
use crate::ids::EndpointId;
use crate::{AnyNetwork, Context};

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct FairShare {
    /// No queue is empty, and the first message of each is under way.
    queues: BTreeMap<Flow, VecDeque<Transfer>>,
    /// Those that have a flow.
    classes: BTreeMap<u8, Class>,
    /// Until when the port's time has been shared out.
    shared_until: Time,
    /// When it is next woken.
    alarm: Option<Time>,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Class {
    /// In picoseconds.
    had_by_each: u64,
    /// What did not divide among the flows. It is kept, so that the port loses no time.
    remainder: u64,
    /// At which count each flow's first message ends.
    ends: BTreeSet<(u64, EndpointId)>,
}

impl FairShare {
    /// Adds a message, and says whether it begins at once. All that have ended by now must have been [taken](Self::pop).
    pub fn push(&mut self, flow: Flow, message: Transfer, rate: Bandwidth) -> bool {
        let queue = self.queues.entry(flow).or_default();
        queue.push_back(message);
        let is_first = queue.len() == 1;
        if is_first {
            self.begin(flow, message, rate);
        }
        is_first
    }

    /// Takes a message that has ended by now, if there is one. The next of its flow then begins.
    pub fn pop(&mut self, now: Time, rate: Bandwidth) -> Option<(Flow, Transfer)> {
        let elapsed = now - std::mem::replace(&mut self.shared_until, now);
        let mut highest = self.classes.last_entry()?;
        let class = highest.get_mut();
        let (time, flows) = (elapsed.0 + class.remainder, class.ends.len() as u64);
        (class.had_by_each, class.remainder) = (class.had_by_each + time / flows, time % flows);
        class.ends.first().filter(|(end, _)| *end <= class.had_by_each)?;
        let flow = Flow { peer: class.ends.pop_first()?.1, class: *highest.key() };
        if highest.get().ends.is_empty() {
            highest.remove();
        }
        let queue = self.queues.get_mut(&flow)?;
        let message = queue.pop_front()?;
        queue.release_spare();
        match self.first(flow) {
            Some(next) => self.begin(flow, next, rate),
            None => _ = self.queues.remove(&flow),
        }
        Some((flow, message))
    }

    /// The message of a flow that is under way.
    pub fn first(&self, flow: Flow) -> Option<Transfer> {
        self.queues.get(&flow)?.front().copied()
    }

    fn begin(&mut self, flow: Flow, message: Transfer, rate: Bandwidth) {
        let class = self.classes.entry(flow.class).or_default();
        class.ends.insert((class.had_by_each.saturating_add(rate.time_for(message.size).0), flow.peer));
    }

    /// When the next message ends, unless another comes first.
    fn next_end(&self) -> Option<Time> {
        let class = self.classes.values().next_back()?;
        let left = (class.ends.first()?.0 - class.had_by_each).saturating_mul(class.ends.len() as u64);
        Some(self.shared_until.saturating_add(Time(left - class.remainder)))
    }

    /// Has the port woken when the next message ends, or at an `other` time if that is sooner. An alarm that rings too early
    /// is left alone, so each message costs no more than two.
    pub fn set_alarm(&mut self, other: Option<Time>, side: Side, cx: &mut Context<impl AnyNetwork>) {
        self.alarm.take_if(|alarm| *alarm <= cx.now());
        let next = self.next_end().into_iter().chain(other).min();
        if let Some(next) = next.filter(|&next| self.alarm.is_none_or(|alarm| next < alarm)) {
            self.alarm = Some(next);
            cx.schedule(next - cx.now(), Event::ScaleUpAlarm(side));
        }
    }
}
