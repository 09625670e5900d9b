//! Telling a slow run from one that is stuck.

use warpsim_model::Time;
use warpsim_model::kernel::Key;

/// The run's GVT must move within this many of its rounds.
const PATIENCE_ROUNDS: u64 = 8;
/// It must move within this many turns of each actor, unless some host is getting through its safe work or a long window.
/// With no lookahead between the host's blocks, that may take thousands of its own rounds.
const PATIENCE_TURNS: usize = 50_000;

/// Panics if the run stops moving.
pub struct Progress {
    /// Moving past this does not count, since keep-alives can do that for ever.
    end: Key,
    gvt: Key,
    finished: u32,
    idle_rounds: u64,
    idle_turns: usize,
}

impl Progress {
    /// For a run that should be over at `end`.
    pub fn new(end: Time) -> Self {
        Self { end: Key::at(end + Time(1)), gvt: Key::ZERO, finished: 0, idle_rounds: 0, idle_turns: 0 }
    }

    /// Takes the run's GVT and how many LPs are `finished`, each time that the first host has computed them.
    pub fn note_gvt(&mut self, gvt: Key, finished: u32) {
        self.idle_rounds += 1;
        if gvt.min(self.end) > self.gvt || finished > self.finished {
            (self.gvt, self.finished) = (gvt.min(self.end), finished);
            self.note_milestone();
        }
        assert!(self.idle_rounds < PATIENCE_ROUNDS, "rounds go by and the run stays at {:?}", self.gvt);
    }

    /// There are only so many safe events, or events of a long window, in a round of GVT. So they can't hide a run that is stuck.
    pub fn note_bounded_events(&mut self, events: u64) {
        if events > 0 {
            self.idle_turns = 0;
        }
    }

    pub fn note_milestone(&mut self) {
        (self.idle_rounds, self.idle_turns) = (0, 0);
    }

    pub fn note_turn(&mut self, actors: usize) {
        self.idle_turns += 1;
        assert!(self.idle_turns < PATIENCE_TURNS * actors, "a deadlock at {:?}", self.gvt);
    }
}
