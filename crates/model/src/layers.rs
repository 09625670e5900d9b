//! The order in which events pass through a model, by which hosts can exchange them less often.

use crate::Time;

/// A model's LPs in a few *layers*, such as the hops of a path through a tree, and the least delays from one to another.
///
/// Hosts exchange events once in each lookahead. But an event that has come from another host may have to pass several layers
/// before it can affect what is sent back. Those layers then run ahead, and one exchange covers all their delays.
#[derive(Clone, Debug)]
pub struct Layers {
    /// The layer of each LP.
    pub of_lps: Vec<u8>,
    /// Each event that a handler sends must have one of these, unless its sender, its receiver and all LPs between them
    /// are in one segment and one layer.
    pub passages: Vec<Passage>,
}

/// Some events that go from one layer to another, or to the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passage {
    /// The layer of their senders.
    pub from: u8,
    /// That of their receivers.
    pub to: u8,
    /// None takes less.
    pub delay: Time,
    /// Whether any of them may go to another host.
    pub crosses: bool,
}

impl Layers {
    /// Whether an event between two layers has a passage.
    pub fn allow(&self, ends: [u8; 2], delay: Time, crosses: bool) -> bool {
        self.passages.iter().any(|it| [it.from, it.to] == ends && it.delay <= delay && it.crosses >= crosses)
    }
}
