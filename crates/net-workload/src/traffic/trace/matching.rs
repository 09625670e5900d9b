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
        while let Some(((_, turn), next)) = oldest(&self.coming, widest)
            && self.early.contains(&next)
        {
            self.take_out(next, turn, schedule);
            pairs.extend(self.offer(next, schedule).map(|receive| (next, receive)));
        }
        if schedule.header().contents.has_wildcards {
            // A receive for any tag may have stood between any message and its own.
            let waiting =
                if pairs.is_empty() { vec![send] } else { Vec::from_iter(self.early.iter().copied()) };
            for envelope in waiting.into_iter().filter_map(|send| schedule.envelope(send)) {
                pairs.extend(std::iter::from_fn(|| self.pair_ahead(envelope, schedule)));
            }
        }
        pairs
    }

    /// Pairs the first message with this envelope if it has arrived, and its receive names its tag. No message that it has
    /// overtaken could have had that receive.
    fn pair_ahead(&mut self, envelope: Selector, schedule: &Schedule) -> Option<(OpId, Posted)> {
        let ((_, turn), send) =
            oldest(&self.coming, envelope).filter(|(_, send)| self.early.contains(send))?;
        let place = self.fitting(send, schedule).filter(|(selector, _)| selector.tag != Selector::ANY_TAG)?;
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
            let envelopes = match selector {
                _ if self.early.is_empty() || selector.tag == Selector::ANY_TAG => return None,
                Selector { source: Selector::ANY_SOURCE, tag } => self
                    .early
                    .iter()
                    .filter_map(|&send| schedule.envelope(send))
                    .filter(|it| it.tag == tag)
                    .collect(),
                envelope => vec![envelope],
            };
            return envelopes.into_iter().find_map(|it| self.pair_ahead(it, schedule)).map(|(send, _)| send);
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
