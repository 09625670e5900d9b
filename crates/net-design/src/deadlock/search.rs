//! Building the graph a few destinations at a time, on all cores, until it has a cycle or is whole.
//!
//! Its work is counted in steps and not in seconds, so that every machine comes to the same verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use warpsim_net_base::containers::port_set::bits;
use warpsim_net_base::ids::RouterId;

use super::dependencies::{Dependencies, Holder};
use super::outages::{Outages, Stranded};
use super::ports::{Ports, Visits};
use crate::deadlock::buffer::Buffer;
use crate::network::Network;

/// A step is one packet at one router, and takes from 20 to 200 ns.
pub const MOST_STEPS: u64 = 1 << 28;
/// A graph that would take more than that is searched for about so long all the same, since most cycles soon show.
const MOST_STEPS_FOR_A_PART: u64 = MOST_STEPS / 16;
/// The multiples of this, less their whole parts, are spread evenly however many are taken.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;
/// A thread is started for each so many steps.
const STEPS_OF_A_THREAD: u64 = 1 << 18;

/// Why a search has not proved that there is no cycle.
pub enum Finding {
    Cycle(Vec<Buffer>),
    TooLarge,
}

pub struct Search<'a> {
    pub network: &'a Network,
    pub ports: &'a Ports,
    pub outages: &'a Outages,
    pub dependencies: Dependencies<'a>,
    /// For each plane, the routers at which a leg can begin or end.
    ends: BTreeMap<RouterId, Vec<RouterId>>,
    /// Those of all that its walks have found so far.
    turns: Vec<Holder>,
    stranded: Vec<Stranded>,
}

/// One thread's part of a search.
pub struct Walker {
    pub ports: Visits,
    pub routers: Visits,
    /// The ways in which packets can come to their waypoints.
    pub turns: Vec<Holder>,
    pub stranded: Vec<Stranded>,
    pub steps: u64,
    /// Whether it has left a walk unfinished.
    pub has_given_up: bool,
}

impl<'a> Search<'a> {
    /// It is `None` if the graph is plainly too large.
    pub fn new(
        network: &'a Network,
        ports: &'a Ports,
        outages: &'a Outages,
        channels: usize,
    ) -> Option<Self> {
        let topology = &*network.topology;
        // A topology with tables searches its whole wiring for each router's that is asked for.
        let needs_tables = topology.table_bytes() > 0 && !topology.offers_every_shortest_path();
        let for_tables = u64::from(needs_tables) * u64::from(topology.shape().routers);
        if for_tables.saturating_mul(topology.shape().links) > MOST_STEPS || outages.are_too_many(ports) {
            return None;
        }
        let waypoints =
            if network.routing.traits.waypoints_from.is_some() { topology.waypoints() } else { 0 };
        let (dependencies, mut ends) = (Dependencies::new(ports, channels), BTreeMap::<_, Vec<_>>::new());
        for (router, first) in ports.routers().map(|router| (router, topology.first_of_plane(router))) {
            if dependencies.covers(router)
                && (topology.endpoints_at(router) > 0 || router.0 - first.0 < waypoints)
            {
                ends.entry(first).or_default().push(router);
            }
        }
        Some(Self { network, ports, outages, dependencies, ends, turns: Vec::new(), stranded: Vec::new() })
    }

    /// Succeeds if the whole graph has no cycle.
    pub fn run(mut self) -> Result<(), Finding> {
        let ends = Vec::from_iter(self.ends.values().flatten().copied());
        let salt_bits = self.network.topology.salt_bits();
        let salts = 1_usize.checked_shl(salt_bits.count_ones()).ok_or(Finding::TooLarge)?;
        self.walk_all(ends.len().saturating_mul(salts), |search, walker, number| {
            let (nth_salt, to) = (number / ends.len(), ends[number % ends.len()]);
            let salt =
                (0..).zip(bits(salt_bits)).map(|(place, bit)| (nth_salt as u64 >> place & 1) << bit).sum();
            search.follow_paths(walker, to, salt);
        })?;

        // A detour leaves a waypoint out, so a packet that was making for one may have any goal.
        let any_goal = self.network.routing.traits.waypoints_from.is_some();
        let mut by_goal = BTreeMap::<_, BTreeSet<_>>::new();
        for stranded in std::mem::take(&mut self.stranded) {
            by_goal.entry((!any_goal).then_some(stranded.to)).or_default().insert(stranded.origin);
        }
        let origins = |goal: RouterId| Some((goal, by_goal.get(&(!any_goal).then_some(goal))?));
        let goals = Vec::from_iter(ends.into_iter().filter_map(origins));
        let most = (MOST_STEPS / goals.len().max(1) as u64).max(MOST_STEPS_FOR_A_PART);
        self.walk_all(goals.len(), |search, walker, number| {
            search.follow_detours(walker, goals[number], most)
        })?;
        self.ports
            .routers()
            .all(|router| self.dependencies.covers(router))
            .then_some(())
            .ok_or(Finding::TooLarge)
    }

    /// The routers from which a leg can lead to this one.
    pub fn sources(&self, to: RouterId) -> impl Iterator<Item = RouterId> {
        self.ends[&self.network.topology.first_of_plane(to)]
            .iter()
            .copied()
            .filter(move |&source| source != to)
    }

    /// Takes so many walks, or else the first few and a few from all over. A tight cycle needs destinations that are near each
    /// other, and one round a long ring needs them far apart.
    fn walk_all(
        &mut self,
        count: usize,
        walk: impl Fn(&Self, &mut Walker, usize) + Sync,
    ) -> Result<(), Finding> {
        let in_order = self.in_rounds(count, &walk);
        if let Err(Finding::TooLarge) = in_order {
            let scattered =
                |number: usize| (((number + 1) as f64 * GOLDEN_RATIO).fract() * count as f64) as usize;
            self.in_rounds(count, |search, walker, number| walk(search, walker, scattered(number)))?;
        }
        in_order
    }

    /// Takes so many walks, in ever longer rounds, and looks for a cycle after each round.
    fn in_rounds(
        &mut self,
        count: usize,
        walk: impl Fn(&Self, &mut Walker, usize) + Sync,
    ) -> Result<(), Finding> {
        let (mut done, mut steps, mut has_given_up) = (0, 0, false);
        while done < count {
            let (each, end) = (steps / done.max(1) as u64, (4 * done).clamp(1, count));
            if each.saturating_mul(count as u64) > MOST_STEPS && steps > MOST_STEPS_FOR_A_PART / 4 {
                return Err(Finding::TooLarge);
            }
            for walker in self.side_by_side(done..end, each * (end - done) as u64 / STEPS_OF_A_THREAD, &walk)
            {
                steps += walker.steps;
                has_given_up |= walker.has_given_up;
                self.turns.extend(walker.turns);
                self.stranded.extend(walker.stranded);
            }
            self.turns.iter().for_each(|&holder| self.dependencies.add_turn(holder));
            self.dependencies.cycle().map_or(Ok(()), |cycle| Err(Finding::Cycle(cycle)))?;
            if has_given_up {
                return Err(Finding::TooLarge);
            }
            done = end;
        }
        Ok(())
    }

    /// This thread takes part too, so it does all if no other can be had.
    fn side_by_side(
        &self,
        numbers: Range<usize>,
        useful_threads: u64,
        walk: &(impl Fn(&Self, &mut Walker, usize) + Sync),
    ) -> Vec<Walker> {
        let next = AtomicUsize::new(numbers.start);
        let work = || {
            let (ports, routers) = (Visits::new(self.ports.count()), Visits::new(self.ports.routers().len()));
            let mut walker = Walker {
                ports,
                routers,
                turns: Vec::new(),
                stranded: Vec::new(),
                steps: 0,
                has_given_up: false,
            };
            let taken = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            taken
                .take_while(|&number| number < numbers.end)
                .for_each(|number| walk(self, &mut walker, number));
            walker
        };
        let threads = thread::available_parallelism().map_or(1, usize::from).min(useful_threads as usize);
        thread::scope(|scope| {
            let others =
                Vec::from_iter((1..threads).flat_map(|_| thread::Builder::new().spawn_scoped(scope, work)));
            let own = work();
            let joined = others.into_iter().map(|other| other.join());
            joined
                .map(|walker| walker.unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
                .chain([own])
                .collect()
        })
    }
}
