//! Hot spots: a few endpoints are far more popular than the rest.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Random};

use crate::ids::EndpointId;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::members::Members;
use crate::traffic::shuffle::Shuffle;
use crate::traffic::stream::Destinations;
use crate::traffic::zipf::Zipf;

pub const ABOUT: &str = "Destinations follow a Zipf law over a random ranking, which makes hot spots.";

#[derive(Deserialize, JsonSchema)]
pub struct ZipfKeys {
    /// The k-th most popular destination is chosen in proportion to 1/k to this power.
    exponent: f64,
}

pub struct HotSpots {
    popularity: Zipf,
    ranking: Shuffle,
}

impl Destinations for HotSpots {
    type Keys = ZipfKeys;

    fn new(given: ZipfKeys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let popularity = Zipf::new(entry.members.count, given.exponent, entry.keys, entry.inputs)?;
        Ok(Self { popularity, ranking: Shuffle::new(entry.members.count, &mut entry.random) })
    }

    #[inline]
    fn draw(&self, rank: u32, members: &Members, random: &mut Random) -> EndpointId {
        members.at(self.ranking.at(self.popularity.draw(Some(self.ranking.place_of(rank)), random)))
    }
}
