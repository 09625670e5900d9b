//! Each endpoint sends to the one that is a fixed number of places ahead.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Random};

use crate::ids::EndpointId;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::members::Members;
use crate::traffic::stream::Destinations;

pub const ABOUT: &str = "The i-th endpoint sends to the (i + `by`)-th, wrapping round.";

#[derive(Deserialize, JsonSchema)]
pub struct ShiftKeys {
    /// How many places further on the destination is. It may be negative, but must not lead back to the sender.
    by: i64,
}

pub struct Shift {
    ahead: u32,
}

impl Destinations for Shift {
    type Keys = ShiftKeys;

    fn new(ShiftKeys { by }: ShiftKeys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let count = entry.members.count;
        let ahead = by.rem_euclid(count.into()) as u32;
        if ahead == 0 {
            let problem = format!("with a shift of {by}, each of the {count} endpoints would send to itself");
            return Err(entry.keys.invalid("by", problem, format!("use a value from 1 to {}", count - 1)));
        }
        Ok(Self { ahead })
    }

    #[inline]
    fn draw(&self, rank: u32, members: &Members, _: &mut Random) -> EndpointId {
        members.at((rank + self.ahead) % members.count)
    }
}
