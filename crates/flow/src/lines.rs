//! Flows that leave one after another, as the messages of a connection do.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_network::fluid::View;

use crate::event::Cargo;

/// Two ends, and a class.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Line([EndpointId; 2], u8);

impl Line {
    /// That of an entry's messages between two NICs, or else two ports of a scale-up switch, if they wait for each other.
    pub fn of(ends: [EndpointId; 2], is_switched: bool, entry: EntryId, view: View) -> Option<Self> {
        (is_switched || !view.has_own_connections(entry)).then(|| Self(ends, view.classes[entry.index()]))
    }

    /// The one that has all of its source's messages, wherever they go.
    pub fn for_any_destination(self) -> Self {
        let Self([from, _], class) = self;
        Self([from, EndpointId(u32::MAX)], class)
    }
}

/// For each line that is busy, those that wait.
#[derive(Default)]
pub struct Lines(HashMap<Line, VecDeque<Cargo>>);

impl Lines {
    /// Returns whether the flow can start at once.
    pub fn enter(&mut self, line: Line, cargo: Cargo) -> bool {
        let mut was_free = true;
        self.0
            .entry(line)
            .and_modify(|waiting| {
                waiting.push_back(cargo);
                was_free = false;
            })
            .or_default();
        was_free
    }

    /// The first flow of a line has ended. This returns the next.
    pub fn leave(&mut self, line: Line) -> Option<Cargo> {
        let Entry::Occupied(mut waiting) = self.0.entry(line) else { return None };
        let next = waiting.get_mut().pop_front();
        if next.is_none() {
            waiting.remove();
        }
        next
    }
}
