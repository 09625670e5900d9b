//! The one account of an instance's memory for caches. Its leader keeps it, for all of its batches.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

/// What the ranks at one place in the expert groups hold, in tokens.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Caches {
    held: u64,
    /// The requests that wait for room, each with its whole cache.
    waiting: VecDeque<(u32, u64)>,
}

impl Caches {
    pub fn ask(&mut self, request: u32, tokens: u64) {
        self.waiting.push_back((request, tokens));
    }

    pub fn free(&mut self, tokens: u64) {
        self.held -= tokens;
    }

    /// The request that has waited longest, if it now has room. One that is larger than all the `room` goes by itself.
    pub fn admit(&mut self, room: u64) -> Option<u32> {
        let &(request, tokens) =
            self.waiting.front().filter(|it| self.held == 0 || self.held + it.1 <= room)?;
        self.waiting.pop_front();
        self.held += tokens;
        Some(request)
    }
}
