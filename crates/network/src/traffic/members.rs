//! The endpoints that take part in something.

use std::sync::Arc;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::Invalid;

use crate::divisor::Divisor;
use crate::ids::EndpointId;
use crate::keys::Keys;
use crate::numbering::Numbering;

/// Evenly spaced endpoints.
#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Selection {
    /// The number of the first endpoint. Default: `0`.
    first: u64,
    /// How many there are. Default: as many as fit.
    count: Option<u64>,
    /// The step from one number to the next. Default: `1`.
    stride: Option<u64>,
}

/// Some endpoints, each with a *rank* among them, from 0.
#[derive(Clone, Debug)]
pub struct Members {
    /// At least one.
    pub count: u32,
    ranking: Ranking,
}

#[derive(Clone, Debug)]
enum Ranking {
    EvenlySpaced {
        first: u32,
        stride: Divisor,
    },
    /// In ascending order.
    Listed(Arc<[EndpointId]>),
}

impl Members {
    /// Where the network's numbers have gaps, a selection passes over those that no endpoint has.
    pub(super) fn new(
        given: Selection,
        keys: Keys,
        key: &str,
        numbering: &Numbering,
    ) -> Result<Self, Invalid> {
        let numbers = numbering.last().0 + 1;
        let first = keys.member(&format!("{key}.first"), Some(given.first), "endpoint", numbers)?;
        let stride = keys.count(&format!("{key}.stride"), given.stride.or(Some(1)))?;
        let mut all = Self {
            count: (numbers - first).div_ceil(stride),
            ranking: Ranking::EvenlySpaced { first, stride: Divisor::new(stride) },
        };
        if numbering.has_gaps() {
            let endpoints = (0..numbering.count()).map(|position| numbering.nth(position));
            let listed: Arc<[_]> = endpoints.filter(|&endpoint| all.rank_of(endpoint).is_some()).collect();
            all = Self { count: listed.len() as u32, ranking: Ranking::Listed(listed) };
        }
        if all.count == 0 {
            return Err(keys.invalid(
                &format!("{key}.first"),
                "no endpoint is selected",
                "use one that `topology.file` names",
            ));
        }
        let key = format!("{key}.count");
        let count = keys.count(&key, given.count.or(Some(all.count.into())))?;
        if count > all.count {
            let problem =
                format!("the selection runs past the network's last endpoint, which is {}", numbers - 1);
            return Err(keys.invalid(&key, problem, format!("use {} at most", all.count)));
        }
        Ok(Self { count, ..all })
    }

    /// An endpoint's rank, if it is one of them.
    #[inline]
    pub fn rank_of(&self, endpoint: EndpointId) -> Option<u32> {
        let rank = match &self.ranking {
            Ranking::EvenlySpaced { first, stride } => {
                let (rank, remainder) = stride.split(endpoint.0.checked_sub(*first)?);
                (remainder == 0).then_some(rank)?
            }
            Ranking::Listed(endpoints) => endpoints.binary_search(&endpoint).ok()? as u32,
        };
        (rank < self.count).then_some(rank)
    }

    /// The endpoint that has a rank.
    #[inline]
    pub fn at(&self, rank: u32) -> EndpointId {
        match &self.ranking {
            Ranking::EvenlySpaced { first, stride } => EndpointId(first + rank * stride.get()),
            Ranking::Listed(endpoints) => endpoints[rank as usize],
        }
    }
}
