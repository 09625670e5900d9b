//! The order of the queues' turns. Heads that want the same channels form a *line*, and in a crowded router only the oldest
//! of each line are offered turns. So an event costs no more if thousands wait behind those.

use std::collections::VecDeque;

use warpsim_net_design::Network;
use warpsim_net_figures::occupancy::Lane;

use super::{FlitQueue, FlitQueues, Line};
use crate::model::Context;

/// A router is crowded once so many queues have turns.
const CROWD: usize = 64;
/// A head that has so many ahead of it in its line could go only if the inputs of all those were busy.
const ON_OFFER: usize = 16;

impl FlitQueues {
    /// Puts a queue behind the others of its class, if it has a packet.
    pub(super) fn await_turn(&mut self, lane: Lane, network: &Network, cx: &Context) {
        let queue = self.queues.at(lane.0, lane.1);
        if queue.worms.is_empty() {
            *queue = FlitQueue { to_discard: queue.to_discard, ..FlitQueue::default() };
            return;
        }
        queue.waits_since = cx.now();
        match self.line_of(lane, network).filter(|&line| self.is_long(line, network)) {
            Some(line) => self.lines.entry(line).or_default().push_back(lane),
            None => self.give_turns(lane, network),
        }
    }

    /// That of a queue whose next flit is a head.
    pub(super) fn line_of(&self, (input, channel): Lane, network: &Network) -> Option<Line> {
        let hop = self.queues.get(input, channel)?.worms.front().filter(|worm| !worm.has_begun())?.whole.hop;
        Some((hop.output, network.priorities.of_channel(channel).0, hop.class))
    }

    fn is_long(&self, line: Line, network: &Network) -> bool {
        let on_offer = self.turns.iter().filter(|&&other| self.line_of(other, network) == Some(line));
        self.lines.contains_key(&line) || self.turns.len() >= CROWD && on_offer.count() >= ON_OFFER
    }

    /// Gives the next of a line its turns, now that a head has left that.
    pub(super) fn move_up(&mut self, line: Line, network: &Network) {
        let Some(next) = self.lines.get_mut(&line).and_then(VecDeque::pop_front) else { return };
        if self.lines[&line].is_empty() {
            self.lines.remove(&line);
        }
        self.give_turns(next, network);
    }

    fn give_turns(&mut self, lane: Lane, network: &Network) {
        let rank = |(input, channel): Lane| {
            let since = self.queues.get(input, channel).map(|queue| queue.waits_since);
            (std::cmp::Reverse(network.priorities.of_channel(channel)), since)
        };
        let own = rank(lane);
        let place = self.turns.iter().rposition(|&other| rank(other) <= own).map_or(0, |before| before + 1);
        self.turns.insert(place, lane);
    }
}
