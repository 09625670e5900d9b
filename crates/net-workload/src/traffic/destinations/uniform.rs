//! Uniform random traffic.

use warpsim_model::{Invalid, Random};

use crate::ids::EndpointId;
use crate::scenario::key_set::NoKeys;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::members::Members;
use crate::traffic::stream::Destinations;

pub const ABOUT: &str = "Each message goes to a random other endpoint.";

pub struct Uniform;

impl Destinations for Uniform {
    type Keys = NoKeys;

    fn new(_: NoKeys, _: &mut Blueprint) -> Result<Self, Invalid> {
        Ok(Self)
    }

    #[inline]
    fn draw(&self, rank: u32, members: &Members, random: &mut Random) -> EndpointId {
        let other = random.below((members.count - 1).into()) as u32;
        members.at(other + u32::from(other >= rank))
    }
}
