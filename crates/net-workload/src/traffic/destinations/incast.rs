//! Many endpoints send to a few, which need not be among them.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Random};

use crate::ids::EndpointId;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::members::Members;
use crate::traffic::stream::Destinations;

pub const ABOUT: &str = "Many send to a few.";

#[derive(Deserialize, JsonSchema)]
pub struct IncastKeys {
    /// The endpoints that receive. The i-th sender uses the i-th, wrapping round.
    to: Vec<u64>,
}

pub struct Incast {
    to: Vec<EndpointId>,
}

impl Incast {
    #[inline]
    fn receiver(&self, rank: u32) -> EndpointId {
        self.to[rank as usize % self.to.len()]
    }
}

impl Destinations for Incast {
    type Keys = IncastKeys;

    const ARE_MEMBERS: bool = false;

    fn new(given: IncastKeys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let to = entry.keys.required("to", Some(given.to).filter(|to| !to.is_empty()))?;
        Ok(Self { to: to.into_iter().map(|number| entry.endpoint("to", number)).collect::<Result<_, _>>()? })
    }

    #[inline]
    fn draw(&self, rank: u32, _: &Members, _: &mut Random) -> EndpointId {
        self.receiver(rank)
    }

    fn sends(&self, rank: u32, members: &Members) -> bool {
        self.receiver(rank) != members.at(rank)
    }

    fn receivers(&self, _: &Members) -> u32 {
        self.to.len() as u32
    }
}
