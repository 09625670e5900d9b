//! Shortest paths round the links that routers hold to be dead, and round dark circuits.
//!
//! A router that has no live way on becomes the *origin* of a detour, and each hop of the detour finds the
//! same path from that origin again. What the [searches](search) learn is cached, which changes no answer.
//! No LP refers to the cache, so each process has its own, and an LP that moves gets the same routes from any.

mod ball;
mod map;
mod search;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use warpsim_model::Time;

use self::map::{DeadPorts, Map, Table};
use self::search::Search;
use crate::ids::{PortId, RouterId};
use crate::spans::{coalesce, is_within};
use crate::topology::{Topology, Trip};

/// How many distances are cached before all are forgotten. That is about 64 MiB of them.
const CACHED_DISTANCES: usize = 4 << 20;
/// What an empty search takes, counted in distances.
const SEARCH_OVERHEAD: usize = 32;

#[derive(Default)]
#[doc(hidden)]
pub struct Detours {
    dead: DeadPorts,
    /// The times at which any port dies or comes back, ascending.
    changes: Vec<Time>,
    cache: Mutex<Cache>,
    /// Whether each search starts afresh, and nothing is cached.
    pub is_forgetful: bool,
}

#[derive(Default)]
struct Cache {
    /// By the number of changes so far, and the origin.
    searches: Table<(usize, RouterId), Search>,
    distances: usize,
}

impl Detours {
    #[doc(hidden)]
    pub fn new(mut dead: BTreeMap<(RouterId, PortId), Vec<Range<Time>>>) -> Self {
        let mut changes: Vec<_> = dead.values().flatten().flat_map(|span| [span.start, span.end]).collect();
        changes.sort_unstable();
        changes.dedup();
        dead.values_mut().for_each(coalesce);
        Self { dead: dead.into_iter().collect(), changes, ..Self::default() }
    }

    /// Whether no link is ever held to be dead.
    pub fn are_none(&self) -> bool {
        self.changes.is_empty()
    }

    /// Whether a router trusts the link of one of its ports at this time.
    pub fn is_live(&self, router: RouterId, port: PortId, time: Time) -> bool {
        map::is_live(&self.dead, router, port, time)
    }

    /// When a link next dies or comes back, or [`Time::MAX`].
    #[inline]
    pub fn next_change(&self, now: Time) -> Time {
        self.changes.get(self.changes.partition_point(|&change| change <= now)).copied().unwrap_or(Time::MAX)
    }

    /// When a link last died or came back, or zero.
    pub fn last_change(&self, now: Time) -> Time {
        self.changes[..self.changes.partition_point(|&change| change <= now)]
            .last()
            .copied()
            .unwrap_or_default()
    }

    #[doc(hidden)]
    pub fn is_any_dead(&self, now: Time) -> bool {
        self.dead.values().any(|spans| is_within(spans, now))
    }

    /// How many periods begin with the death or the return of a link.
    pub fn periods(&self) -> usize {
        self.changes.partition_point(|&change| change < Time::MAX)
    }

    /// Each port that is ever held to be dead, with a run of the periods in which it is.
    pub fn dead_periods(&self) -> impl Iterator<Item = (RouterId, PortId, Range<usize>)> {
        let period = |time| self.changes.partition_point(|&change| change < time);
        self.dead.iter().flat_map(move |(&(router, port), spans)| {
            spans.iter().map(move |span| (router, port, period(span.start)..period(span.end)))
        })
    }

    /// The next hop of a trip's path from `origin`, if there is a path at this time and the packet is on it.
    pub fn next_hop(
        &self,
        topology: &dyn Topology,
        now: Time,
        origin: RouterId,
        trip: Trip,
    ) -> Option<PortId> {
        let key = (self.changes.partition_point(|&change| change <= now), origin);
        // A search is out of the cache while it runs, so that a panic can't leave it there half done.
        let mut search = self.cache().take(key).unwrap_or_else(|| Search::new(origin));
        let path = search.path(&Map { dead: &self.dead, topology, now }, trip.to, (trip.salt >> 32) as u32);
        if !self.is_forgetful {
            self.cache().put(key, search);
        }
        path?.iter().find(|step| step.router == trip.at).and_then(|step| step.onward)
    }

    fn cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Cache {
    fn take(&mut self, key: (usize, RouterId)) -> Option<Search> {
        self.searches.remove(&key).inspect(|search| self.distances -= SEARCH_OVERHEAD + search.distances())
    }

    fn put(&mut self, key: (usize, RouterId), search: Search) {
        if self.distances > CACHED_DISTANCES {
            *self = Self::default();
        }
        self.distances += SEARCH_OVERHEAD + search.distances();
        self.searches.insert(key, search);
    }
}
