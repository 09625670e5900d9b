//! Max-min fair rates, and the times at which flows end.
//!
//! A resource is *tight* if its flows would overfill it, each at the rate that it has when alone. Only tight resources make
//! flows depend on each other, so rates are worked out again only for those that they join to a flow which has come or gone.

mod pruning;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;

use slab::Slab;
use warpsim_model::Time;

use self::pruning::Known;
use crate::calendar::Calendar;
use crate::demand::{Demand, Load};

/// Rates may be out of date for this share of the time of the flow that has changed them, so that changes which are close
/// together cost one solution.
const SLACK: f64 = 0.01;
/// An end is rounded to about one part in so many of its flow's time, so that those which are alike fall together.
const PRECISION: f64 = 4096.0;
/// Sums of loads are known to this share.
const TOLERANCE: f64 = 1e-6;

struct Flow<T> {
    demand: Rc<Demand>,
    /// Those of its demand that count.
    loads: Rc<[Load]>,
    cargo: T,
    /// No other flow with its number has this.
    life: u32,
    born: Time,
    rate: f64,
    /// It had so many bytes left at that time.
    left: f64,
    since: Time,
    end: Time,
    /// When it is next looked at, which is no later than its end.
    alarm: Time,
    /// Whether its rate is to be worked out, and whether that is its first.
    is_open: bool,
    is_fresh: bool,
}

#[derive(Clone, Copy)]
struct User {
    flow: usize,
    life: u32,
    load: f32,
}

#[derive(Default)]
struct Resource {
    capacity: f64,
    wanted: f64,
    /// Some may have ended, and only so many have not.
    users: Vec<User>,
    live: u32,
    /// While rates are worked out: whether it takes part, what is left of it, and the loads of its open flows.
    is_seen: bool,
    room: f64,
    open_load: f64,
}

impl Resource {
    fn is_tight(&self) -> bool {
        self.wanted > self.capacity * (1.0 + TOLERANCE)
    }

    /// The rate at which its open flows would fill it.
    fn share(&self) -> f64 {
        self.room.max(0.0) / self.open_load
    }
}

pub struct Ended<T> {
    pub cargo: T,
    pub demand: Rc<Demand>,
    pub born: Time,
}

/// Each flow has a cargo, which is given back at its end.
pub struct Solver<T> {
    resources: Vec<Resource>,
    flows: Slab<Flow<T>>,
    lives: u32,
    known: Known,
    alarms: Calendar<usize>,
    /// The resources whose flows need new rates, by when.
    changed: Vec<u32>,
    due: Time,
    /// Room for a solution.
    open: Vec<usize>,
    ringing: Vec<usize>,
}

impl<T: Copy> Solver<T> {
    pub fn new(capacities: &[f64]) -> Self {
        let resources =
            capacities.iter().map(|&capacity| Resource { capacity, ..Resource::default() }).collect();
        let (flows, lives, known, alarms, changed, open, ringing) = Default::default();
        Self { resources, flows, lives, known, alarms, changed, due: Time::MAX, open, ringing }
    }

    pub fn is_idle(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn next_time(&self) -> Time {
        self.alarms.next_time().min(self.due)
    }

    /// Starts a flow that has this `share` of its bytes still to go.
    pub fn start(&mut self, demand: Rc<Demand>, share: f64, cargo: T, now: Time) {
        let loads =
            self.known.loads_of(&demand).inspect(|loads| self.known.repeat(loads)).unwrap_or_else(|| {
                self.count_all_loads();
                self.known.add(&demand);
                demand.loads.clone()
            });
        self.lives = self.lives.wrapping_add(1);
        let (life, left, most, never) = (self.lives, demand.bytes * share, demand.most, Time::MAX);
        let id = self.flows.insert(Flow {
            demand,
            loads,
            cargo,
            life,
            born: now,
            rate: 0.0,
            left,
            since: now,
            end: never,
            alarm: never,
            is_open: false,
            is_fresh: true,
        });
        match self.put_on_resources(id) {
            Some(number) => self.note_change(number, now, left / most),
            None => self.set_rate(id, most, now),
        }
    }

    /// It returns one of them that is tight, if any is.
    fn put_on_resources(&mut self, id: usize) -> Option<u32> {
        let (flow, mut tight) = (&self.flows[id], None);
        for &(number, load) in flow.loads.iter() {
            let resource = &mut self.resources[number as usize];
            resource.wanted += f64::from(load) * flow.demand.most;
            resource.live += 1;
            resource.users.push(User { flow: id, life: flow.life, load });
            tight = if resource.is_tight() { Some(number) } else { tight };
        }
        tight
    }

    fn ids(&self) -> Vec<usize> {
        self.flows.iter().map(|(id, _)| id).collect()
    }

    fn count_all_loads(&mut self) {
        if self.known.restore() {
            self.load_afresh();
        }
    }

    /// Gives each flow the loads that now count. No rate changes.
    fn load_afresh(&mut self) {
        for resource in &mut self.resources {
            (resource.wanted, resource.live) = (0.0, 0);
            resource.users.clear();
        }
        for id in self.ids() {
            let flow = &mut self.flows[id];
            flow.loads = self.known.loads_of(&flow.demand).expect("a flow's demand is known");
            self.put_on_resources(id);
        }
    }

    fn note_change(&mut self, resource: u32, now: Time, time_of_flow: f64) {
        // It is seen when the others are, so the mark keeps it from being listed twice.
        if !std::mem::replace(&mut self.resources[resource as usize].is_seen, true) {
            self.changed.push(resource);
        }
        self.due = self.due.min(now.saturating_add(Time((SLACK * time_of_flow) as u64)));
    }

    pub fn set_capacity(&mut self, resource: u32, capacity: f64, now: Time) {
        if std::mem::replace(&mut self.resources[resource as usize].capacity, capacity) != capacity {
            self.count_all_loads();
            self.note_change(resource, now, 0.0);
        }
    }

    /// Adds each flow that has `ended` by now.
    pub fn take_ended(&mut self, now: Time, ended: &mut Vec<Ended<T>>) {
        let mut ringing = std::mem::take(&mut self.ringing);
        self.alarms.take(now, &mut ringing);
        for &id in &ringing {
            let Some(&Flow { end, .. }) = self.flows.get(id).filter(|flow| flow.alarm == now) else {
                continue;
            };
            if end <= now {
                let Flow { cargo, demand, born, .. } = self.remove(id, now);
                ended.push(Ended { cargo, demand, born });
            } else {
                self.flows[id].alarm = end;
                self.alarms.push(end, id);
            }
        }
        self.ringing = ringing;
    }

    /// Stops all flows, and returns their cargoes, each with the share of its bytes that is still to go.
    pub fn take_all(&mut self, now: Time) -> Vec<(T, f64)> {
        let ids = self.ids();
        let take = |id| {
            let flow = self.remove(id, now);
            let left = flow.left - flow.rate * (now - flow.since).0 as f64;
            (flow.cargo, left.max(0.0) / flow.demand.bytes)
        };
        ids.into_iter().map(take).collect()
    }

    /// Those of the flows that load a resource.
    pub fn users(&self, resource: u32) -> impl Iterator<Item = &Demand> {
        let users = self.resources[resource as usize].users.iter();
        users
            .filter_map(|user| self.flows.get(user.flow).filter(|flow| flow.life == user.life))
            .map(|flow| &*flow.demand)
    }

    /// How many times over its flows would fill a resource.
    pub fn pressure(&self, resource: u32) -> f64 {
        let Resource { wanted, capacity, .. } = self.resources[resource as usize];
        wanted / capacity
    }

    fn remove(&mut self, id: usize, now: Time) -> Flow<T> {
        let flow = self.flows.remove(id);
        for &(number, load) in flow.loads.iter() {
            let resource = &mut self.resources[number as usize];
            let was_tight = resource.is_tight();
            resource.wanted -= f64::from(load) * flow.demand.most;
            resource.live -= 1;
            if resource.live == 0 {
                resource.wanted = 0.0;
                resource.users.clear();
                continue;
            }
            if resource.users.len() > 2 * resource.live as usize + 8 {
                drop_ended(&mut resource.users, &self.flows);
            }
            if was_tight {
                self.note_change(number, now, (now - flow.born).0 as f64);
            }
        }
        flow
    }

    pub fn solve_if_due(&mut self, now: Time) {
        if self.due <= now {
            self.solve(now);
        }
        if self.changed.is_empty() && self.known.is_worth_pruning(self.resources.len()) {
            self.known.prune(&Vec::from_iter(self.resources.iter().map(|resource| resource.capacity)));
            self.load_afresh();
        }
    }

    fn solve(&mut self, now: Time) {
        self.due = Time::MAX;
        let (mut open, mut seen) = (std::mem::take(&mut self.open), std::mem::take(&mut self.changed));
        self.gather(&mut open, &mut seen);
        let key = |flow: &Flow<T>| (Reverse(flow.demand.class), flow.demand.most.to_bits());
        open.sort_by_cached_key(|&id| key(&self.flows[id]));
        let mut rest = &open[..];
        while let Some(&first) = rest.first() {
            let class = self.flows[first].demand.class;
            let (own, lower) =
                rest.split_at(rest.partition_point(|&id| self.flows[id].demand.class == class));
            self.fill(own, &seen, class, now);
            rest = lower;
        }
        seen.drain(..).for_each(|number| self.resources[number as usize].is_seen = false);
        open.clear();
        (self.open, self.changed) = (open, seen);
    }

    /// Opens the flows of the resources that are `seen`, and sees the tight resources of those, and so on.
    fn gather(&mut self, open: &mut Vec<usize>, seen: &mut Vec<u32>) {
        let mut visited = 0;
        while let Some(&number) = seen.get(visited) {
            visited += 1;
            let (resource, first) = (&mut self.resources[number as usize], open.len());
            resource.room = resource.capacity;
            if resource.users.len() > resource.live as usize {
                drop_ended(&mut resource.users, &self.flows);
            }
            let users = resource.users.iter().map(|user| user.flow);
            open.extend(users.filter(|&id| !std::mem::replace(&mut self.flows[id].is_open, true)));
            for &(number, _) in open[first..].iter().flat_map(|&id| self.flows[id].loads.iter()) {
                let resource = &mut self.resources[number as usize];
                if !resource.is_seen && resource.is_tight() {
                    resource.is_seen = true;
                    seen.push(number);
                }
            }
        }
    }

    /// Raises the rates of a class's `open` flows together, each until it has its most or has filled a resource. They
    /// are in the order of their mosts.
    fn fill(&mut self, open: &[usize], seen: &[u32], class: u8, now: Time) {
        let mut shares = Vec::with_capacity(seen.len());
        for &number in seen {
            let resource = &mut self.resources[number as usize];
            let own = resource.users.iter().filter(|user| self.flows[user.flow].demand.class == class);
            resource.open_load = own.map(|user| f64::from(user.load)).sum();
            if resource.is_tight() && resource.open_load > 0.0 {
                shares.push(Reverse((resource.share().to_bits(), number)));
            }
        }
        let (mut shares, mut capped) = (BinaryHeap::from(shares), open.iter().copied().peekable());
        let mut unfixed = open.len();
        while let Some(Reverse((bits, number))) = shares.pop().filter(|_| unfixed > 0) {
            let level = f64::from_bits(bits);
            while let Some(id) = capped.next_if(|&id| self.flows[id].demand.most <= level) {
                unfixed -= usize::from(self.fix(id, level, now));
            }
            let resource = &self.resources[number as usize];
            let is_open = |user: &User| {
                let flow = &self.flows[user.flow];
                flow.is_open && flow.demand.class == class
            };
            if !resource.users.iter().any(is_open) {
                continue;
            }
            if resource.open_load > 0.0 && resource.share() > level * (1.0 + TOLERANCE) {
                shares.push(Reverse((resource.share().to_bits(), number)));
                continue;
            }
            for nth in 0..resource.users.len() {
                let id = self.resources[number as usize].users[nth].flow;
                unfixed -= usize::from(self.flows[id].demand.class == class && self.fix(id, level, now));
            }
        }
        capped.for_each(|id| _ = self.fix(id, f64::INFINITY, now));
    }

    /// Gives a flow this rate, or its most, if it is open. It returns whether it was.
    fn fix(&mut self, id: usize, rate: f64, now: Time) -> bool {
        let flow = &mut self.flows[id];
        if !std::mem::replace(&mut flow.is_open, false) {
            return false;
        }
        let rate = rate.min(flow.demand.most);
        for &(number, load) in flow.loads.iter() {
            let resource = &mut self.resources[number as usize];
            resource.room -= f64::from(load) * rate;
            resource.open_load -= f64::from(load);
        }
        self.set_rate(id, rate, now);
        true
    }

    /// A flow has its first rate from its start.
    fn set_rate(&mut self, id: usize, rate: f64, now: Time) {
        let flow = &mut self.flows[id];
        if !std::mem::replace(&mut flow.is_fresh, false) {
            if (rate - flow.rate).abs() <= TOLERANCE * rate {
                return;
            }
            (flow.left, flow.since) = ((flow.left - flow.rate * (now - flow.since).0 as f64).max(0.0), now);
        }
        flow.rate = rate;
        flow.end = match rate > TOLERANCE * flow.demand.most {
            true => rounded(flow.since.saturating_add(Time((flow.left / rate) as u64)), flow.born).max(now),
            false => Time::MAX,
        };
        if flow.end < flow.alarm {
            flow.alarm = flow.end;
            self.alarms.push(flow.end, id);
        }
    }
}

fn drop_ended<T>(users: &mut Vec<User>, flows: &Slab<Flow<T>>) {
    users.retain(|user| flows.get(user.flow).is_some_and(|flow| flow.life == user.life));
}

/// The `end` of what began at `start`, to the nearest multiple of a power of two.
pub fn rounded(end: Time, start: Time) -> Time {
    let grid = 1 << (((end - start).0 as f64 / PRECISION) as u64).max(1).ilog2();
    end.0.checked_add(grid / 2).map_or(Time::MAX, |time| Time(time & !(grid - 1)))
}
