//! A switch's scheduler that serves the longest queue, for some packets at a time.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Invalid, Portable};
use warpsim_network::scheduling::{KEYS, Scheduler, Waiting};

pub const ABOUT: &str = "The class that has most bytes waiting.";

#[derive(Deserialize, JsonSchema)]
pub struct LongestKeys {
    /// A class that is chosen may send so many packets in a row. Default: `4`.
    burst: Option<u64>,
}

pub struct Longest {
    burst: u32,
}

/// What a switch remembers of an output.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Turn {
    class: u8,
    packets_left: u32,
}

impl Longest {
    pub fn new(given: LongestKeys) -> Result<Self, Invalid> {
        Ok(Self { burst: KEYS.repeats("burst", given.burst.unwrap_or(4))? })
    }
}

impl Scheduler for Longest {
    type State = Turn;

    fn choose(&self, turn: &mut Turn, waiting: &Waiting) -> u8 {
        if turn.packets_left == 0 || waiting.ready().all(|(class, _)| class != turn.class) {
            let longest = waiting.ready().max_by_key(|(_, backlog)| backlog.bytes);
            *turn = Turn { class: longest.expect("a class is ready").0, packets_left: self.burst };
        }
        turn.packets_left -= 1;
        turn.class
    }
}
