//! Which numbers the endpoints have, and which router each hangs on.
//!
//! Built-in topologies number them router by router, so a division finds an endpoint's router. A graph keeps the
//! numbers of its file, which may come in any order and may have gaps.

use warpsim_model::Invalid;

use crate::divisor::Divisor;
use crate::ids::{EndpointId, RouterId};
use crate::keys::Keys;
use crate::topology::Topology;

pub enum Numbering {
    /// Router by router, where the routers that have endpoints come first and have equally many.
    Regular { per_router: Divisor, count: u32 },
    /// Sorted by endpoint.
    Listed(Vec<Home>),
}

/// An endpoint, its router, and its place among that router's endpoints.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Home(EndpointId, RouterId, u32);

impl Numbering {
    pub fn new(topology: &dyn Topology) -> Self {
        let routers = || (0..topology.shape().routers).map(RouterId);
        let each = topology.endpoints_at(RouterId(0));
        let counts = routers().map(|router| topology.endpoints_at(router));
        let is_even = each > 0 && counts.skip_while(|&count| count == each).all(|count| count == 0);
        let (given, count) = (topology.endpoint_numbers(), topology.shape().endpoints);
        if is_even && given.is_none_or(|given| given.iter().copied().eq((0..count).map(EndpointId))) {
            return Self::Regular { per_router: Divisor::new(each), count };
        }
        let places =
            routers().flat_map(|router| (0..topology.endpoints_at(router)).map(move |place| (router, place)));
        let number = |position: u32| given.map_or(EndpointId(position), |given| given[position as usize]);
        let mut homes: Vec<_> = (0..)
            .zip(places)
            .map(|(position, (router, place))| Home(number(position), router, place))
            .collect();
        homes.sort_unstable();
        Self::Listed(homes)
    }

    /// The router that an endpoint hangs on, and its place among that router's endpoints.
    #[inline]
    pub fn home(&self, endpoint: EndpointId) -> (RouterId, u32) {
        match self {
            Self::Regular { per_router, .. } => {
                let (router, place) = per_router.split(endpoint.0);
                (RouterId(router), place)
            }
            Self::Listed(homes) => {
                let Home(_, router, place) =
                    *find(homes, endpoint).expect("only endpoints that exist are named");
                (router, place)
            }
        }
    }

    pub fn count(&self) -> u32 {
        match self {
            Self::Regular { count, .. } => *count,
            Self::Listed(homes) => homes.len() as u32,
        }
    }

    /// The endpoint that has so many with lower numbers.
    pub fn nth(&self, position: u32) -> EndpointId {
        match self {
            Self::Regular { .. } => EndpointId(position),
            Self::Listed(homes) => homes[position as usize].0,
        }
    }

    pub fn last(&self) -> EndpointId {
        self.nth(self.count() - 1)
    }

    pub fn has_gaps(&self) -> bool {
        self.last().0 >= self.count()
    }

    /// The endpoint that a key of the scenario names.
    pub fn named(&self, keys: Keys, key: &str, value: Option<u64>) -> Result<EndpointId, Invalid> {
        let endpoint = EndpointId(keys.member(key, value, "endpoint", self.last().0 + 1)?);
        if matches!(self, Self::Listed(homes) if find(homes, endpoint).is_none()) {
            return Err(keys.invalid(
                key,
                format!("there is no {endpoint:?}"),
                "use one that `topology.file` names",
            ));
        }
        Ok(endpoint)
    }
}

#[inline(never)]
fn find(homes: &[Home], endpoint: EndpointId) -> Option<&Home> {
    let without_gaps = homes.get(endpoint.index()).filter(|home| home.0 == endpoint);
    without_gaps.or_else(|| Some(&homes[homes.binary_search_by_key(&endpoint, |home| home.0).ok()?]))
}
