//! A host's part in the rounds between hosts.
//!
//! A host begins a round by running all that is safe up to a *goal*, and then it reports. The round has a step for
//! each of the [`Grid`]'s dimensions. In each step a host sends some peers its report, waits for those of some
//! others, and merges them for the next step. So every host is the root of a reduction tree, and none has more to
//! do than another.
//!
//! Where frames are large, a goal is only a part of the lookahead away, and the host begins the next round without
//! waiting. The network then works while the workers do. [`Pipeline`] says how many rounds may be in flight.

use std::collections::{BTreeMap, VecDeque};

use warpsim_model::Key;

use super::pipeline::{MOST_IN_FLIGHT, Pipeline};
use super::{Grid, Report, horizon};

pub(crate) struct Exchange {
    pub pipeline: Pipeline,
    /// The peers that this host waits for in each step.
    sources: Vec<Vec<usize>>,
    /// Reports received and not yet used, by peer.
    received: BTreeMap<usize, VecDeque<Report>>,
    /// The round that the workers are working on, if any, and the goal of the latest that they began.
    working: Option<Working>,
    goal: Key,
    /// The earliest event or anti-message sent to another host since this one last reported.
    exported: Key,
    /// The rounds in which it has reported and whose GVT it has not yet given, the oldest first.
    in_flight: VecDeque<InFlight>,
    /// The earliest that any host exported in each of the rounds before those, the latest first.
    earlier_exports: [Key; MOST_IN_FLIGHT],
}

#[derive(Clone, Copy)]
struct Working {
    /// How far the workers have got.
    reached: Key,
    /// See [`Report::lag`].
    lag: u8,
}

/// This host has sent `report`, and waits for its peers' reports of the same `step`, if there is such a step.
struct InFlight {
    step: usize,
    report: Report,
}

impl Exchange {
    pub fn new(grid: &Grid, me: usize, pipeline: Pipeline) -> Self {
        Self {
            pipeline,
            sources: (0..grid.steps()).map(|step| grid.sources(me, step)).collect(),
            received: BTreeMap::new(),
            working: Some(Working { reached: Key::ZERO, lag: 0 }),
            goal: Key::ZERO,
            exported: Key::MAX,
            in_flight: VecDeque::new(),
            earlier_exports: [Key::MAX; MOST_IN_FLIGHT],
        }
    }

    /// Takes a peer's report. The events that came before it must be in this host's mail by now.
    pub fn receive(&mut self, peer: usize, report: Report) {
        self.received.entry(peer).or_default().push_back(report);
    }

    /// Whether the workers have no goal to work towards.
    pub fn is_waiting(&self) -> bool {
        self.working.is_none()
    }

    /// The peers without whose reports the oldest round can't go on.
    pub fn awaited(&self) -> impl Iterator<Item = usize> {
        let sources = self.in_flight.front().and_then(|oldest| self.sources.get(oldest.step));
        sources.into_iter().flatten().copied().filter(|peer| !has_report(&self.received, peer))
    }

    /// Begins another round if one may begin, and returns the goal. All before `safe` is known to be safe.
    pub fn goal(&mut self, gvt: Key, safe: Key) -> Key {
        let lag = self.in_flight.len();
        if self.working.is_none() && (lag == 0 || (lag < self.pipeline.depth() && safe > self.goal)) {
            self.goal = safe.min(horizon(self.goal.max(gvt), self.pipeline.stride()));
            self.working = Some(Working { reached: gvt, lag: lag as u8 });
        }
        self.goal
    }

    /// Takes the result of a round within this host, and adds the reports that are now due to `to_send`, each
    /// with its step. Returns the report of the whole run in the oldest round, once that is known.
    pub fn advance(&mut self, host: &Report, to_send: &mut Vec<(usize, Report)>) -> Option<Report> {
        self.exported = self.exported.min(host.exported);
        self.report_if_done(host, to_send);
        for InFlight { step, report } in &mut self.in_flight {
            while let Some(peers) = self.sources.get(*step)
                && peers.iter().all(|peer| has_report(&self.received, peer))
            {
                let reports = peers.iter().filter_map(|peer| self.received.get_mut(peer)?.pop_front());
                (*step, *report) = (*step + 1, reports.fold(*report, Report::merge));
                to_send.extend((*step < self.sources.len()).then_some((*step, *report)));
            }
        }
        let finished = self.in_flight.pop_front_if(|oldest| oldest.step == self.sources.len())?;
        Some(self.conclude(finished.report))
    }

    /// Reports once the workers have reached their goal, or can get no nearer.
    fn report_if_done(&mut self, host: &Report, to_send: &mut Vec<(usize, Report)>) {
        let (Some(Working { reached, lag }), now) = (self.working, host.gvt()) else { return };
        self.working = (reached < now && now < self.goal).then_some(Working { reached: now, lag });
        if self.working.is_none() {
            let report = Report { exported: std::mem::replace(&mut self.exported, Key::MAX), lag, ..*host };
            self.in_flight.push_back(InFlight { step: 0, report });
            to_send.push((0, report));
        }
    }

    /// Lowers the floor to all that some host may not have received when it reported.
    fn conclude(&mut self, run: Report) -> Report {
        self.earlier_exports.rotate_right(1);
        self.earlier_exports[0] = run.exported;
        let unseen = self.earlier_exports.iter().take(usize::from(run.lag) + 1);
        let run = Report { floor: unseen.copied().fold(run.floor, Key::min), ..run };
        self.pipeline.note_round(run.frame_bytes, run.gvt().time());
        run
    }
}

fn has_report(received: &BTreeMap<usize, VecDeque<Report>>, peer: &usize) -> bool {
    received.get(peer).is_some_and(|reports| !reports.is_empty())
}
