//! Naming a deadlock. When a run ends, every credit has come home, so a packet that is still in a
//! buffer waits for room in another buffer that holds such packets too. Following them leads round a cycle.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Network;
use crate::ids::{Channel, PortId, RouterId};
use crate::router::Router;
use crate::topology::far_end;

/// One virtual channel of one input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Buffer {
    pub router: RouterId,
    pub input: PortId,
    pub channel: Channel,
}

impl Buffer {
    pub fn name(self, network: &Network) -> String {
        let Self { router, input, channel } = self;
        match far_end(&*network.topology, router, input) {
            Some(wire) => format!("{router:?}, {channel:?} of {input:?} (from {:?})", wire.router),
            None => format!("{router:?}, {channel:?} of {input:?}"),
        }
    }
}

/// For each buffer that is stuck, one that it waits for.
#[derive(Default, Serialize, Deserialize)]
pub struct Waits(BTreeMap<Buffer, Buffer>);

impl Waits {
    pub fn add(&mut self, router: &Router, network: &Network) {
        for blocked in router.blocked() {
            let holder =
                Buffer { router: router.id, input: blocked.packet.input, channel: blocked.input_channel };
            if let Some(wire) = far_end(&*network.topology, router.id, blocked.output) {
                self.0.entry(holder).or_insert(Buffer {
                    router: wire.router,
                    input: wire.port,
                    channel: blocked.channel,
                });
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Buffers that each wait for the next, and the last for the first. Empty if nothing is stuck.
    pub fn cycle(&self) -> Vec<Buffer> {
        let (mut path, mut places) = (Vec::new(), BTreeMap::new());
        let mut next = self.0.keys().next();
        while let Some(&buffer) = next {
            if let Some(place) = places.insert(buffer, path.len()) {
                return path.split_off(place);
            }
            path.push(buffer);
            next = self.0.get(&buffer);
        }
        path
    }
}
