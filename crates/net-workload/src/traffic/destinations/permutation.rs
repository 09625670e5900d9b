//! A random permutation: each endpoint sends to the next in a random circle, so none sends to itself.

use warpsim_model::{Invalid, Random};

use crate::ids::EndpointId;
use crate::scenario::key_set::NoKeys;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::members::Members;
use crate::traffic::shuffle::Shuffle;
use crate::traffic::stream::Destinations;

pub const ABOUT: &str = "Each endpoint sends to one fixed partner, drawn at random.";

pub struct Permutation {
    circle: Shuffle,
}

impl Destinations for Permutation {
    type Keys = NoKeys;

    fn new(_: NoKeys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        Ok(Self { circle: Shuffle::new(entry.members.count, &mut entry.random) })
    }

    #[inline]
    fn draw(&self, rank: u32, members: &Members, _: &mut Random) -> EndpointId {
        members.at(self.circle.at((self.circle.place_of(rank) + 1) % members.count))
    }
}
