//! Which numbers the endpoints have, and which router each hangs on.
//!
//! Built-in topologies number them router by router, so a division finds an endpoint's router. A graph keeps the
//! numbers of its file, which may come in any order and may have gaps.

use foldhash::HashMap;
use warpsim_model::Invalid;

use crate::divisor::SmallDivisor;
use crate::ids::{EndpointId, RouterId};
use crate::scenario::keys::Keys;
use crate::topology::Topology;

#[derive(Clone)]
pub enum Numbering {
    /// Router by router, where the routers that have endpoints come first and have equally many.
    Regular {
        per_router: SmallDivisor,
        count: u32,
    },
    /// The same, but consecutive endpoints are dealt out over a run of as many routers as there are `rails`, until those are full.
    Railed {
        rails: SmallDivisor,
        per_router: SmallDivisor,
        count: u32,
    },
    Listed(Box<Listing>),
}

/// Evaluates an expression with a function that does what [`Numbering::home`] does, and that is made for one kind of numbering. A loop
/// then keeps that kind's numbers in registers.
#[macro_export]
macro_rules! with_homes {
    ($numbering:expr, |$home:ident| $body:expr) => {{
        use $crate::layout::numbering::Numbering;
        match $numbering {
            Numbering::Regular { per_router, .. } => {
                let $home = move |endpoint| Numbering::regular_home(per_router, endpoint);
                $body
            }
            Numbering::Railed { rails, per_router, .. } => {
                let $home = move |endpoint| Numbering::railed_home([rails, per_router], endpoint);
                $body
            }
            Numbering::Listed(ref listing) => {
                let $home = move |endpoint| listing.home(endpoint);
                $body
            }
        }
    }};
}

/// An endpoint's router, and its place among that router's endpoints.
type Home = (RouterId, u32);

#[derive(Clone)]
pub struct Listing {
    ascending: Vec<EndpointId>,
    /// By endpoint, for the numbers that are below [`SPREAD`] times the count of endpoints.
    homes: Vec<Home>,
    /// The rest, so that one large number does not make a large table.
    outliers: HashMap<EndpointId, Home>,
}

const SPREAD: usize = 4;

impl Numbering {
    /// A plane has so many `routers`. Their endpoints are `given` in their order, unless they are numbered in it.
    pub fn new(topology: &dyn Topology, routers: u32, given: Option<&[EndpointId]>) -> Self {
        let routers = || (0..routers).map(RouterId);
        let each = topology.endpoints_at(RouterId(0));
        let counts = routers().map(|router| topology.endpoints_at(router));
        let is_even = each > 0 && counts.skip_while(|&count| count == each).all(|count| count == 0);
        let count = topology.shape().endpoints;
        if is_even && given.is_none_or(|given| given.iter().copied().eq((0..count).map(EndpointId))) {
            return Self::Regular { per_router: SmallDivisor::new(each), count };
        }
        let places =
            routers().flat_map(|router| (0..topology.endpoints_at(router)).map(move |place| (router, place)));
        let number = |position: u32| given.map_or(EndpointId(position), |given| given[position as usize]);
        let has_rails = |rails: &u32| is_even && (2..=1 << 16).contains(rails) && each <= 1 << 16;
        if let Some(rails) = given.and_then(|given| Some(given.get(1)?.0)).filter(has_rails) {
            let railed =
                Self::Railed { rails: SmallDivisor::new(rails), per_router: SmallDivisor::new(each), count };
            let fits =
                |(endpoint, home): (EndpointId, Home)| endpoint.0 < count && railed.home(endpoint) == home;
            if (0..count).map(number).zip(places.clone()).all(fits) {
                return railed;
            }
        }
        let mut ascending = Vec::from_iter((0..count).map(number));
        ascending.sort_unstable();
        let listed = ascending.last().map_or(0, |last| last.index() + 1).min(SPREAD * ascending.len());
        let mut listing =
            Listing { ascending, homes: vec![Home::default(); listed], outliers: HashMap::default() };
        for (endpoint, home) in (0..count).map(number).zip(places) {
            match listing.homes.get_mut(endpoint.index()) {
                Some(listed) => *listed = home,
                None => _ = listing.outliers.insert(endpoint, home),
            }
        }
        Self::Listed(Box::new(listing))
    }

    /// The router that an endpoint hangs on, and its place among that router's endpoints.
    #[inline(always)]
    pub fn home(&self, endpoint: EndpointId) -> Home {
        with_homes!(*self, |home| home(endpoint))
    }

    #[inline(always)]
    pub fn regular_home(per_router: SmallDivisor, endpoint: EndpointId) -> Home {
        let (router, place) = per_router.split(endpoint.0);
        (RouterId(router), place)
    }

    #[inline(always)]
    pub fn railed_home([rails, per_router]: [SmallDivisor; 2], endpoint: EndpointId) -> Home {
        let (server, rail) = rails.split(endpoint.0);
        let (run, place) = per_router.split(server);
        (RouterId(run * rails.get() + rail), place)
    }

    pub fn count(&self) -> u32 {
        match self {
            Self::Regular { count, .. } | Self::Railed { count, .. } => *count,
            Self::Listed(listing) => listing.ascending.len() as u32,
        }
    }

    /// The endpoint that has so many with lower numbers.
    pub fn nth(&self, position: u32) -> EndpointId {
        match self {
            Self::Regular { .. } | Self::Railed { .. } => EndpointId(position),
            Self::Listed(listing) => listing.ascending[position as usize],
        }
    }

    /// How many endpoints have lower numbers, if this one exists.
    pub fn position(&self, endpoint: EndpointId) -> Option<u32> {
        match self {
            Self::Regular { count, .. } | Self::Railed { count, .. } => {
                Some(endpoint.0).filter(|number| number < count)
            }
            Self::Listed(listing) => {
                listing.ascending.binary_search(&endpoint).ok().map(|place| place as u32)
            }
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
        if self.position(endpoint).is_none() {
            return Err(keys.invalid(
                key,
                format!("there is no {endpoint:?}"),
                "use one that `topology.file` names",
            ));
        }
        Ok(endpoint)
    }
}

impl Listing {
    #[inline(always)]
    pub fn home(&self, endpoint: EndpointId) -> Home {
        self.homes.get(endpoint.index()).copied().unwrap_or_else(|| self.outlier(endpoint))
    }

    #[inline(never)]
    fn outlier(&self, endpoint: EndpointId) -> Home {
        *self.outliers.get(&endpoint).expect("only endpoints that exist are named")
    }
}
