//! Naming a deadlock. When a run ends, every credit has come home, so a packet that is still in a
//! buffer waits for room in another buffer that holds such packets too. Following them leads round a cycle.

use std::collections::BTreeMap;

use warpsim_model::{Set, statistics};
use warpsim_net_design::deadlock::buffer::Buffer;

statistics! {
    /// Who waits for whom among the buffers that are stuck.
    pub struct WaitTally => Waits {
        /// Each such buffer, with one that it waits for.
        pairs: Set<(Buffer, Buffer)>,
    }
}

impl WaitTally {
    pub fn add_pair(&mut self, holder: Buffer, awaited: Buffer) {
        self.pairs.insert((holder, awaited));
    }
}

impl Waits {
    /// Buffers that each wait for the next, and the last for the first. Empty if nothing is stuck.
    pub fn cycle(&self) -> Vec<Buffer> {
        let (mut path, mut places) = (Vec::new(), BTreeMap::new());
        let awaited = BTreeMap::from_iter(self.pairs.iter().copied());
        let mut next = awaited.keys().next();
        while let Some(&buffer) = next {
            if let Some(place) = places.insert(buffer, path.len()) {
                return path.split_off(place);
            }
            path.push(buffer);
            next = awaited.get(&buffer);
        }
        path
    }
}
