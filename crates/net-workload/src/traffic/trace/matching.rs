//! Pairing messages with receives, as MPI does: the oldest that fits, and no message overtakes another
//! from the same source. A message is known by its send.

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
    /// The messages that each source has sent, and that have yet to be offered to receives.
    coming: Queues<u32>,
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
        let (source, turn) = (schedule.rank(send), self.turn());
        self.coming.insert((source, turn), send);
        self.offer_in_order(source, schedule)
    }

    /// Takes a message in, and returns the pairs of send and receive that this makes.
    pub fn arrive(&mut self, send: OpId, schedule: &Schedule) -> Vec<(OpId, Posted)> {
        self.early.insert(send);
        self.offer_in_order(schedule.rank(send), schedule)
    }

    fn offer_in_order(&mut self, source: u32, schedule: &Schedule) -> Vec<(OpId, Posted)> {
        let mut pairs = Vec::new();
        while let Some((place, next)) = oldest(&self.coming, source)
            && self.early.remove(&next)
        {
            self.coming.remove(&place);
            pairs.extend(self.offer(next, schedule).map(|receive| (next, receive)));
        }
        pairs
    }

    fn offer(&mut self, send: OpId, schedule: &Schedule) -> Option<Posted> {
        let fitting = selectors(send, schedule).filter_map(|selector| oldest(&self.posted, selector));
        if let Some((place, _)) = fitting.min_by_key(|&((_, turn), _)| turn) {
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
            return None;
        };
        selectors(send, schedule).for_each(|selector| _ = self.unexpected.remove(&(selector, turn)));
        Some(send)
    }
}

fn selectors(send: OpId, schedule: &Schedule) -> impl Iterator<Item = Selector> {
    let all = schedule.envelope(send).into_iter().flat_map(Selector::widened);
    all.take(if schedule.header().contents.has_wildcards { usize::MAX } else { 1 })
}
