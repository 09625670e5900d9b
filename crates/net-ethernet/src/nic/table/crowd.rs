//! A peer that has several connections at once.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_design::part::Lane;

use super::listed::{Key, Listed};

/// The slots of one peer's connections.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Crowd {
    /// By the sequence numbers with which their parts begin, and with which they got busy.
    by_first: VecDeque<(u32, u32)>,
    /// Of those that further messages may join, in order.
    by_lane: Vec<(Lane, u32)>,
}

impl Crowd {
    pub fn of(connection: &impl Listed, slot: u32) -> Self {
        let first = connection.first();
        let firsts = std::iter::once(first).chain(connection.firsts().filter(|&other| other != first));
        Self {
            by_first: firsts.map(|first| (first, slot)).collect(),
            by_lane: Vec::from_iter(connection.key().lane.map(|lane| (lane, slot))),
        }
    }

    fn place_of(&self, sequence: u32) -> Option<usize> {
        self.by_first.partition_point(|&(first, _)| first <= sequence).checked_sub(1)
    }

    pub fn unlist(&mut self, first: u32) {
        self.place_of(first).map(|place| self.by_first.remove(place));
        self.by_first.release_spare();
    }

    /// Lists a new connection.
    pub fn add(&mut self, Key { lane, first, .. }: Key, slot: u32) {
        if let Some(lane) = lane {
            self.by_lane.insert(self.by_lane.partition_point(|it| it.0 < lane), (lane, slot));
        }
        self.by_first.push_back((first, slot));
    }

    /// Lists a new part with the connection of its `lane`, if that is busy.
    pub fn join(&mut self, lane: Lane, first: u32) -> Option<u32> {
        let (_, slot) = self.by_lane[self.by_lane.binary_search_by_key(&lane, |it| it.0).ok()?];
        self.by_first.push_back((first, slot));
        Some(slot)
    }

    /// Forgets the connection that got busy with the packet `first`.
    pub fn remove(&mut self, first: u32, slot: u32) {
        self.unlist(first);
        self.by_lane.retain(|&(_, other)| other != slot);
    }

    /// The only one that can have the packet with a `sequence` number.
    pub fn find(&self, sequence: u32) -> Option<u32> {
        Some(self.by_first[self.place_of(sequence)?].1)
    }

    /// The one that has been busy for longest, unless none is left.
    pub fn oldest(&self) -> Option<u32> {
        self.by_first.front().map(|&(_, slot)| slot)
    }
}
