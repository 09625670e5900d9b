//! The endpoints that take part in something.

use std::sync::Arc;

use crate::divisor::Divisor;
use crate::ids::EndpointId;

/// Some endpoints, each with a *rank* among them, from 0.
#[derive(Clone, Debug)]
pub struct Members {
    /// At least one.
    pub count: u32,
    ranking: Ranking,
}

#[derive(Clone, Debug)]
enum Ranking {
    EvenlySpaced { first: u32, stride: Divisor },
    Listed(Arc<Listing>),
}

#[derive(Debug)]
struct Listing {
    by_rank: Vec<EndpointId>,
    /// In ascending order of the endpoints.
    ranks: Vec<(EndpointId, u32)>,
}

impl PartialEq for Members {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Members {
    pub(super) fn evenly_spaced(first: u32, stride: u32, count: u32) -> Self {
        Self { count, ranking: Ranking::EvenlySpaced { first, stride: Divisor::new(stride) } }
    }

    /// These endpoints, in the order of their ranks. It fails with one that is listed twice.
    pub(super) fn listed(by_rank: Vec<EndpointId>) -> Result<Self, EndpointId> {
        let mut ranks = Vec::from_iter(by_rank.iter().copied().zip(0..));
        ranks.sort_unstable();
        if let Some(pair) = ranks.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(pair[0].0);
        }
        Ok(Self { count: ranks.len() as u32, ranking: Ranking::Listed(Arc::new(Listing { by_rank, ranks })) })
    }

    /// An endpoint's rank, if it is one of them.
    #[inline]
    pub fn rank_of(&self, endpoint: EndpointId) -> Option<u32> {
        let rank = match &self.ranking {
            Ranking::EvenlySpaced { first, stride } => {
                let (rank, remainder) = stride.split(endpoint.0.checked_sub(*first)?);
                (remainder == 0).then_some(rank)?
            }
            Ranking::Listed(listing) => {
                listing.ranks[listing.ranks.binary_search_by_key(&endpoint, |pair| pair.0).ok()?].1
            }
        };
        (rank < self.count).then_some(rank)
    }

    /// The endpoint that has a rank.
    #[inline]
    pub fn at(&self, rank: u32) -> EndpointId {
        match &self.ranking {
            Ranking::EvenlySpaced { first, stride } => EndpointId(first + rank * stride.get()),
            Ranking::Listed(listing) => listing.by_rank[rank as usize],
        }
    }

    /// Those that are not among the `others`, if there are any.
    pub(super) fn without(&self, others: &Self) -> Option<Self> {
        let rest = self.iter().filter(|&endpoint| others.rank_of(endpoint).is_none());
        Self::listed(rest.collect()).ok().filter(|rest| rest.count > 0)
    }

    /// All of them, by rank.
    pub fn iter(&self) -> impl Iterator<Item = EndpointId> {
        (0..self.count).map(|rank| self.at(rank))
    }
}
