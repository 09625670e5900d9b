//! Ranks that are laid out on a grid.

use warpsim_model::Invalid;

use super::blueprint::Blueprint;

/// So many ranks, so far apart.
#[derive(Clone, Copy)]
pub struct Dimension {
    pub ranks: u32,
    pub stride: u32,
}

impl Dimension {
    pub fn place(self, rank: u32) -> u32 {
        rank / self.stride % self.ranks
    }

    /// The rank that is so many places further on, wrapping round.
    pub fn ahead(self, rank: u32, places: u32) -> u32 {
        let own = self.place(rank);
        rank - own * self.stride + (own + places) % self.ranks * self.stride
    }
}

/// Checks an entry's `dimensions`, and returns those of more than one rank, with the ranks in all.
pub fn new(given: &[u64], entry: &Blueprint) -> Result<(Vec<Dimension>, u32), Invalid> {
    let (keys, all) = (entry.keys, entry.members.count);
    let (mut dimensions, mut fitting, mut stride) = (Vec::new(), Vec::new(), 1);
    for &length in given {
        let ranks = keys.count("dimensions", length)?.min(all / stride);
        dimensions.extend((ranks > 1).then_some(Dimension { ranks, stride }));
        fitting.push(u64::from(ranks));
        stride *= ranks;
    }
    if given.is_empty() {
        return Err(keys.invalid(
            "dimensions",
            "there are none",
            format!("give one at least, as in [{all}]"),
        ));
    }
    if fitting != given {
        let problem = format!("a grid of {given:?} has more than the {all} ranks that take part");
        return Err(keys.invalid(
            "dimensions",
            problem,
            format!("give it more, or make it smaller, as in {fitting:?}"),
        ));
    }
    Ok((dimensions, stride))
}
