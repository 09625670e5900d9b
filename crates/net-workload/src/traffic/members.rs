//! The endpoints that take part in something.

use std::sync::Arc;

use super::slots::Slots;
use crate::ids::EndpointId;
use warpsim_net_topology::divisor::Divisor;

/// Some endpoints, each with a *rank* among them, from 0. Only built-in kinds let an endpoint have several.
#[derive(Clone, Debug)]
pub struct Members {
    /// At least one.
    pub count: u32,
    ranking: Ranking,
    slots: Slots,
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
        Self {
            count,
            ranking: Ranking::EvenlySpaced { first, stride: Divisor::new(stride) },
            slots: Slots::new(1),
        }
    }

    /// These endpoints, in the order of their ranks. It fails with one that is listed twice.
    pub(super) fn listed(by_rank: Vec<EndpointId>) -> Result<Self, EndpointId> {
        Self::sharing(by_rank, 1)
    }

    /// The same, where an endpoint may have up to so many ranks.
    pub(super) fn sharing(by_rank: Vec<EndpointId>, most: u32) -> Result<Self, EndpointId> {
        let (mut ranks, mut fullest) = (Vec::from_iter(by_rank.iter().copied().zip(0..)), 1);
        ranks.sort_unstable();
        for own in ranks.chunk_by(|a, b| a.0 == b.0) {
            fullest = Some(fullest.max(own.len() as u32)).filter(|&it| it <= most).ok_or(own[0].0)?;
        }
        let (count, slots) = (ranks.len() as u32, Slots::new(fullest));
        Ok(Self { count, slots, ranking: Ranking::Listed(Arc::new(Listing { by_rank, ranks })) })
    }

    pub(super) fn slots(&self) -> Slots {
        self.slots
    }

    /// An endpoint's ranks, by slot.
    pub(super) fn ranks_at(&self, endpoint: EndpointId) -> Vec<u32> {
        match &self.ranking {
            Ranking::Listed(listing) if self.slots.are_several() => {
                let later = &listing.ranks[listing.ranks.partition_point(|pair| pair.0 < endpoint)..];
                later.iter().take_while(|pair| pair.0 == endpoint).map(|pair| pair.1).collect()
            }
            _ => Vec::from_iter(self.rank_of(endpoint)),
        }
    }

    pub(super) fn slot_of(&self, rank: u32) -> u32 {
        match &self.ranking {
            Ranking::Listed(listing) if self.slots.are_several() => {
                let [first, own] =
                    [0, rank].map(|it| listing.ranks.partition_point(|&pair| pair < (self.at(rank), it)));
                (own - first) as u32
            }
            _ => 0,
        }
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
