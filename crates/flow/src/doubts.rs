//! What a run may come upon that flows know little of.

use std::collections::BTreeSet;

use warpsim_model::{Time, Warning};
use warpsim_network::fluid::View;

use crate::demand::{Demand, Load};
use crate::fabric::Resources;
use crate::solver::Solver;

/// A NIC has an incast if it is sent so many times what it can take.
const INCAST: f64 = 2.5;
const FIRST_BUDGET: isize = 1 << 22;

/// The time that a flow takes across the fabric if it is alone, and how much of that is latency.
#[derive(Clone, Copy, Default)]
pub struct Travel {
    pub latency: f64,
    pub whole: f64,
}

pub struct Doubts {
    /// The sum over all flows.
    travel: Travel,
    /// Whether an incast could hold up other flows, and whether one has been seen to share a link with any.
    may_have_victims: bool,
    has_victims: bool,
    /// The NICs that have had an incast since the last look for victims.
    flooded: BTreeSet<u32>,
    /// How many more loads those looks may visit. Each flow adds to it, so that they take no longer than the flows do.
    budget: isize,
}

impl Doubts {
    pub fn new(view: View) -> Self {
        let (travel, has_victims, flooded) = Default::default();
        Self { travel, may_have_victims: view.is_lossless(), has_victims, flooded, budget: FIRST_BUDGET }
    }

    pub fn note_travel(&mut self, Travel { latency, whole }: Travel) {
        self.travel = Travel { latency: self.travel.latency + latency, whole: self.travel.whole + whole };
    }

    /// Notes a flow that has just started.
    pub fn note_flow(&mut self, demand: &Demand, solver: &Solver<impl Copy>, resources: &Resources) {
        if !self.may_have_victims || self.has_victims {
            return;
        }
        let is_flooded = |&nic: &u32| resources.is_receiving_nic(nic) && solver.pressure(nic) > INCAST;
        self.flooded.extend(demand.loads.iter().map(|load| load.0).filter(is_flooded));
        self.budget += demand.loads.len() as isize;
        if self.budget < 0 {
            return;
        }
        self.flooded.retain(is_flooded);
        for &nic in &self.flooded {
            let loads =
                solver.users(nic).flat_map(|demand| demand.loads.iter()).inspect(|_| self.budget -= 1);
            let links =
                BTreeSet::from_iter(loads.map(|load| load.0).filter(|&it| resources.is_between_routers(it)));
            let mut sharers = links.into_iter().flat_map(|link| solver.users(link));
            self.has_victims |= sharers.any(|demand| {
                self.budget -= demand.loads.len() as isize;
                !demand.loads.iter().any(|(resource, _): &Load| is_flooded(resource))
            });
        }
    }

    /// Those of a run that has come to this `end`.
    pub fn warnings(&self, end: Time, view: View) -> Vec<Warning> {
        let has_failures = view.outages().flat_map(|(.., times)| times).any(|it| it.start <= end);
        let doubts = [
            (
                self.has_victims,
                "incast_victims",
                "An incast shares links with other traffic. This fabric drops nothing, so its full buffers may hold that traffic \
                 up, for ten times as long as the estimate says.",
            ),
            (
                2.0 * self.travel.latency > self.travel.whole,
                "latency_bound",
                "Messages are so small that most of their time is latency. Flows have no queues, so the estimate may be short by half.",
            ),
            (
                has_failures,
                "failed_links",
                "Links are down in this run. The estimate has what they no longer carry, but little of the time that it takes to \
                 recover lost packets.",
            ),
        ];
        doubts
            .into_iter()
            .filter(|it| it.0)
            .map(|(_, code, text)| Warning { code, text: text.to_owned() })
            .collect()
    }
}
