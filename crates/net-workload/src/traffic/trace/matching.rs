//! Pairing messages with receives, as MPI does: the oldest that fits, and no message overtakes another from the same
//! source that its receive could take. A message is known by its send.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::operation::{OpId, Selector};
use super::schedule::Schedule;

/// First-come queues, one for each key. The second part of an entry's key is its turn.
type Queues<K, V = OpId> = BTreeMap<(K, u32), V>;

/// A receive, and when it started.
pub type Posted = (OpId, Time);

fn oldest<K: Ord + Copy, V: Copy>(queues: &Queues<K, V>, key: K) -> Option<((K, u32), V)> {
    queues.range((key, 0)..=(key, u32::MAX)).next().map(|(&place, &op)| (place, op))
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Matching {
    /// The messages that have been sent, and have yet to be offered to receives, in each of their [lanes].
    coming: Queues<Selector>,
    /// Those of them that have arrived, ahead of an earlier one.
    pub early: BTreeSet<OpId>,
    /// The tag and the source of each envelope whose first message is early. It may be out of date until that is tried.
    ahead: BTreeSet<(u64, u32)>,
    /// Such envelopes, by the turn of a receive for any tag that stands between their message and its own receive.
    blocked: BTreeMap<u32, BTreeSet<Selector>>,
    /// The receives that wait for a message.
    pub posted: Queues<Selector, Posted>,
    /// The messages that wait for a receive, under each selector that would take them.
    pub unexpected: Queues<Selector>,
    turns: u32,
}

impl Matching {
    fn turn(&mut self) -> u32 {
        self.turns += 1;
        self.turns
    }

    /// Gives a message its place among those of its source. One that took only a picosecond may be here already.
    pub fn expect(&mut self, send: OpId, schedule: &Schedule) -> Vec<(OpId, Posted)> {
        let turn = self.turn();
        self.coming.extend(lanes(send, schedule).map(|lane| ((lane, turn), send)));
        self.offer_in_order(send, schedule)
    }

    /// Takes a message in, and returns the pairs of send and receive that this makes.
    pub fn arrive(&mut self, send: OpId, schedule: &Schedule) -> Vec<(OpId, Posted)> {
        self.early.insert(send);
        self.offer_in_order(send, schedule)
    }

    /// Offers what has arrived in the lanes of a message.
    fn offer_in_order(&mut self, send: OpId, schedule: &Schedule) -> Vec<(OpId, Posted)> {
        let mut pairs = Vec::new();
        let Some(widest) = lanes(send, schedule).last() else { return pairs };
        let (has_wildcards, mut to_try) = (schedule.header().contents.has_wildcards, Vec::new());
        while let Some(((_, turn), next)) = oldest(&self.coming, widest)
            && self.early.contains(&next)
        {
            self.take_out(next, turn, schedule);
            if has_wildcards {
                to_try.extend(schedule.envelope(next));
                let freed = self.fitting(next, schedule).and_then(|(_, turn)| self.blocked.remove(&turn));
                to_try.extend(freed.into_iter().flatten());
            }
            pairs.extend(self.offer(next, schedule).map(|receive| (next, receive)));
        }
        if has_wildcards {
            to_try.extend(schedule.envelope(send));
            to_try.sort_by_key(|&envelope| oldest(&self.coming, envelope).map(|(_, first)| first));
            for envelope in to_try {
                pairs.extend(std::iter::from_fn(|| self.pair_ahead(envelope, schedule)));
            }
        }
        pairs
    }

    /// Pairs the first message with this envelope if it has arrived, and its receive names its tag. No message that it has
    /// overtaken could have had that receive. Otherwise it notes when to try again.
    fn pair_ahead(&mut self, envelope: Selector, schedule: &Schedule) -> Option<(OpId, Posted)> {
        let first = oldest(&self.coming, envelope).filter(|(_, send)| self.early.contains(send));
        let Some(((_, turn), send)) = first else {
            self.ahead.remove(&(envelope.tag, envelope.source));
            return None;
        };
        if schedule.header().contents.has_wildcards {
            self.ahead.insert((envelope.tag, envelope.source));
        }
        let [own, of_tag, of_source, any] = envelope.widened();
        let named = [own, of_tag].into_iter().filter_map(|selector| oldest(&self.posted, selector));
        let (place, _) = named.min_by_key(|&((_, turn), _)| turn)?;
        let last_before = |selector| self.posted.range((selector, 0)..(selector, place.1)).next_back();
        if let Some(last) = [of_source, any].into_iter().filter_map(last_before).map(|(it, _)| it.1).max() {
            self.blocked.entry(last).or_default().insert(envelope);
            return None;
        }
        self.take_out(send, turn, schedule);
        Some((send, self.posted.remove(&place)?))
    }

    fn take_out(&mut self, send: OpId, turn: u32, schedule: &Schedule) {
        self.early.remove(&send);
        lanes(send, schedule).for_each(|lane| _ = self.coming.remove(&(lane, turn)));
    }

    /// The place of the oldest receive that would take a message.
    fn fitting(&self, send: OpId, schedule: &Schedule) -> Option<(Selector, u32)> {
        let fitting = selectors(send, schedule).filter_map(|selector| oldest(&self.posted, selector));
        fitting.map(|(place, _)| place).min_by_key(|&(_, turn)| turn)
    }

    fn offer(&mut self, send: OpId, schedule: &Schedule) -> Option<Posted> {
        if let Some(place) = self.fitting(send, schedule) {
            return self.posted.remove(&place);
        }
        let turn = self.turn();
        self.unexpected.extend(selectors(send, schedule).map(|selector| ((selector, turn), send)));
        None
    }

    /// Starts a receive, and returns its message if that is already here.
    pub fn post(&mut self, receive: Posted, selector: Selector, schedule: &Schedule) -> Option<OpId> {
        let Some(((_, turn), send)) = oldest(&self.unexpected, selector) else {
            let turn = self.turn();
            self.posted.insert((selector, turn), receive);
            let (tag, mut least) = match selector {
                _ if self.early.is_empty() || selector.tag == Selector::ANY_TAG => return None,
                Selector { source: Selector::ANY_SOURCE, tag } => (tag, 0),
                envelope => return self.pair_ahead(envelope, schedule).map(|(send, _)| send),
            };
            loop {
                let &(_, source) = self.ahead.range((tag, least)..=(tag, Selector::ANY_SOURCE)).next()?;
                if let Some((send, _)) = self.pair_ahead(Selector { source, tag }, schedule) {
                    return Some(send);
                }
                least = source + 1;
            }
        };
        selectors(send, schedule).for_each(|selector| _ = self.unexpected.remove(&(selector, turn)));
        Some(send)
    }
}

/// The queues in which a message keeps its order: that of its source and tag, and if receives may take any tag, that of its source.
fn lanes(send: OpId, schedule: &Schedule) -> impl Iterator<Item = Selector> {
    selectors(send, schedule).filter(|selector| selector.source != Selector::ANY_SOURCE)
}

fn selectors(send: OpId, schedule: &Schedule) -> impl Iterator<Item = Selector> {
    let all = schedule.envelope(send).into_iter().flat_map(Selector::widened);
    all.take(if schedule.header().contents.has_wildcards { usize::MAX } else { 1 })
}
