//! A host's part in the rounds between hosts.
//!
//! Such a round has a step for each of the [`Grid`]'s dimensions. In each step a host sends some peers its
//! report, waits for those of some others, and merges them for the next step. So every host is the root of a
//! reduction tree, and none has more to do than another.

use std::collections::{BTreeMap, VecDeque};

use warpsim_model::{Key, Time};

use super::{Grid, Report, horizon};

pub(crate) struct Exchange {
    lookahead: Time,
    /// The peers that this host waits for in each step.
    sources: Vec<Vec<usize>>,
    /// Reports received and not yet used, by peer. A peer may be one round ahead.
    received: BTreeMap<usize, VecDeque<Report>>,
    stage: Stage,
    /// The earliest event or anti-message sent to another host since this one last reported.
    exported: Key,
}

#[derive(Clone, Copy)]
enum Stage {
    /// The workers are running all that is safe, up to `goal`, and have got to `reached`.
    Working { goal: Key, reached: Key },
    /// This host has sent `report`, and waits for its peers' reports of the same `step`.
    Waiting { step: usize, report: Report },
}

impl Exchange {
    pub fn new(grid: &Grid, me: usize, lookahead: Time) -> Self {
        Self {
            lookahead,
            sources: (0..grid.steps()).map(|step| grid.sources(me, step)).collect(),
            received: BTreeMap::new(),
            stage: Stage::Working { goal: Key::ZERO, reached: Key::ZERO },
            exported: Key::MAX,
        }
    }

    /// Takes a peer's report. The events that came before it must be in this host's mail by now.
    pub fn receive(&mut self, peer: usize, report: Report) {
        self.received.entry(peer).or_default().push_back(report);
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.stage, Stage::Waiting { .. })
    }

    /// Takes the result of a round within this host, and adds the reports that are now due to `to_send`, each
    /// with its step. Returns the report of the whole run, once that is known.
    pub fn advance(
        &mut self,
        host: &Report,
        exported: Key,
        to_send: &mut Vec<(usize, Report)>,
    ) -> Option<Report> {
        self.exported = self.exported.min(exported);
        if let Stage::Working { goal, reached } = self.stage {
            let now = host.gvt();
            if reached < now && now < goal {
                self.stage = Stage::Working { goal, reached: now };
                return None;
            }
            let report =
                Report { floor: host.floor.min(std::mem::replace(&mut self.exported, Key::MAX)), ..*host };
            self.stage = Stage::Waiting { step: 0, report };
            to_send.push((0, report));
        }
        while let Stage::Waiting { step, report } = self.stage {
            let report = self.merge_step(step, report)?;
            if step + 1 == self.sources.len() {
                let gvt = report.gvt();
                self.stage = Stage::Working { goal: horizon(gvt, self.lookahead), reached: gvt };
                return Some(report);
            }
            self.stage = Stage::Waiting { step: step + 1, report };
            to_send.push((step + 1, report));
        }
        None
    }

    /// Merges the peers' reports of a step into `report`, once they have all come.
    fn merge_step(&mut self, step: usize, report: Report) -> Option<Report> {
        let (peers, received) = (&self.sources[step], &mut self.received);
        if peers.iter().any(|peer| received.get(peer).is_none_or(VecDeque::is_empty)) {
            return None;
        }
        Some(peers.iter().filter_map(|peer| received.get_mut(peer)?.pop_front()).fold(report, Report::merge))
    }
}
