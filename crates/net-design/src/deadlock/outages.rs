//! When the scenario's links are held to be dead, and where that strands packets.
//!
//! The times at which links die or come back cut a run into *periods*.

use std::ops::Range;

use warpsim_net_base::containers::port_set::PortSet;
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_topology::routing::Detours;
use warpsim_net_topology::topology::classes_by_valleys;

use super::dependencies::Holder;
use super::ports::Ports;

/// The searches of the wiring times its ports may be so many.
const MOST_SEARCHED: usize = 1 << 26;

#[derive(Default)]
pub struct Outages {
    /// From the first death on.
    pub periods: usize,
    /// By router, if any link ever dies: its ports that do, and in which periods they are dead, in order.
    dead: Vec<Vec<(PortId, Range<usize>)>>,
}

/// Where a detour may begin, and from which period on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    at: RouterId,
    /// The input and the class by which the packet came, if it came from a router on this leg.
    came_by: Option<(PortId, u8)>,
    pub period: usize,
}

/// A packet that may find all its ways `to` a router dead.
pub struct Stranded {
    pub origin: Origin,
    pub to: RouterId,
}

impl Origin {
    pub fn new(Holder { at, previous }: Holder, period: usize) -> Self {
        Self { at, came_by: previous.map(|hop| (hop.input, hop.class)), period }
    }

    pub fn holder(self) -> Holder {
        let at = self.at;
        self.came_by
            .map_or(Holder { at, previous: None }, |(input, class)| Holder::arrived((at, input), class))
    }
}

impl Outages {
    pub fn new(detours: &Detours, ports: &Ports) -> Self {
        let mut dead = vec![Vec::new(); if detours.are_none() { 0 } else { ports.routers().len() }];
        detours.dead_periods().for_each(|(router, port, periods)| dead[router.index()].push((port, periods)));
        dead.iter_mut().for_each(|dead| dead.sort_by_key(|(port, periods)| (*port, periods.start)));
        Self { periods: detours.periods(), dead }
    }

    pub fn are_none(&self) -> bool {
        self.periods == 0
    }

    /// Whether even one search of the wiring in each period would take long.
    pub fn are_too_many(&self, ports: &Ports) -> bool {
        self.periods * ports.count() > MOST_SEARCHED
    }

    /// The first period in which all of these outputs are dead. At the instant when one dies, another may be about to come back.
    #[inline]
    pub fn first_without(&self, at: RouterId, outputs: &PortSet) -> Option<usize> {
        let dead = self.dead.get(at.index())?;
        let is_dead = |output, period| last_death(dead, output, period).is_some_and(|it| period <= it.end);
        let first_with = |port| {
            let deaths =
                dead[dead.partition_point(|&(it, _)| it < port)..].iter().take_while(|it| it.0 == port);
            deaths
                .map(|(_, periods)| periods.start)
                .find(|&period| outputs.iter().all(|it| is_dead(it, period)))
        };
        outputs.iter().filter(|_| !dead.is_empty()).filter_map(first_with).min()
    }

    /// Whether detours are too short to need more than so many classes.
    pub fn need_at_most(&self, classes: usize, ports: &Ports) -> bool {
        let fits = |links: u32| (classes_by_valleys(links) as usize <= classes).then_some(links);
        let add = |links, period| fits(links + self.most_links_in(period, ports));
        !self.are_too_many(ports) && (0..self.periods).try_fold(0, add).is_some()
    }

    /// No detour takes more links in one period. In the first, each begins beside a dead link. Later one may begin afresh
    /// anywhere, but no router is further from another than twice the greatest distance from a third.
    fn most_links_in(&self, period: usize, ports: &Ports) -> u32 {
        let origins = Vec::from_iter(ports.routers().filter(|router| !self.dead[router.index()].is_empty()));
        if period == 0 && origins.len() * ports.count() <= MOST_SEARCHED {
            return origins
                .iter()
                .map(|&root| self.measure(root, period, ports, &mut ports.unreached()))
                .max()
                .unwrap_or(0);
        }
        let mut distances = ports.unreached();
        2 * ports.routers().map(|root| self.measure(root, period, ports, &mut distances)).max().unwrap_or(0)
    }

    /// A router's live ports, and its neighbours there.
    pub fn live<'a>(
        &'a self,
        at: RouterId,
        period: usize,
        ports: &'a Ports,
    ) -> impl Iterator<Item = (PortId, RouterId)> {
        let dead = &self.dead[at.index()];
        ports
            .neighbours(at)
            .filter(move |(output, _)| last_death(dead, *output, period).is_none_or(|it| it.end <= period))
    }

    /// [Measures](Ports::measure) over the links that are live in a period.
    pub fn measure(&self, root: RouterId, period: usize, ports: &Ports, distances: &mut [u32]) -> u32 {
        Ports::measure(root, |router| self.live(router, period, ports), distances)
    }
}

/// Of a router's `dead` ports, the periods of this one's last death up to a `period`.
fn last_death(dead: &[(PortId, Range<usize>)], port: PortId, period: usize) -> Option<&Range<usize>> {
    let (last, periods) =
        dead[..dead.partition_point(|(it, periods)| (*it, periods.start) <= (port, period))].last()?;
    (*last == port).then_some(periods)
}
