//! Flows that leave one after another, as the messages of a connection do.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_network::fluid::View;

use crate::world::{Cargo, World};

/// Two ends, and a class.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Line([EndpointId; 2], u8);

impl Line {
    /// That of an entry's messages between two NICs, or else two ports of a scale-up switch, if they wait for each other.
    pub fn of(ends: [EndpointId; 2], is_switched: bool, entry: EntryId, view: View) -> Option<Self> {
        (is_switched || !view.has_own_connections(entry)).then(|| Self(ends, view.classes[entry.index()]))
    }
}

/// For each line that is busy, those that wait.
pub type Lines = HashMap<Line, VecDeque<Cargo>>;

impl World<'_> {
    /// Starts a flow once its line is free.
    pub fn line_up(&mut self, line: Option<Line>, cargo: Cargo) {
        match line.map(|line| self.lines.entry(line)) {
            Some(Entry::Occupied(mut line)) => return line.get_mut().push_back(cargo),
            Some(Entry::Vacant(line)) => _ = line.insert(VecDeque::new()),
            None => {}
        }
        self.start_flow(cargo, 1.0);
    }

    /// The first flow of a line has ended.
    pub fn move_up(&mut self, line: Option<Line>) {
        if let Some(Entry::Occupied(mut line)) = line.map(|line| self.lines.entry(line)) {
            match line.get_mut().pop_front() {
                Some(next) => self.start_flow(next, 1.0),
                None => _ = line.remove(),
            }
        }
    }
}
