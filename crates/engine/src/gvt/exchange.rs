//! A host's part in the rounds between hosts.
//!
//! A host begins a round by running all that is safe or in its window, and then it reports. The round has a step for
//! each of the [`Grid`]'s dimensions. In each step a host sends some peers its report, waits for those of some others,
//! and merges them for the next step. So every host is the root of a reduction tree, and none has more to do than another.

use std::collections::{BTreeMap, VecDeque};

use warpsim_model::kernel::Key;

use super::Grid;
use super::report::Report;

pub(crate) struct Exchange {
    /// The channels whose reports this host waits for in each step.
    sources: Vec<Vec<usize>>,
    /// Reports received and not yet used, by channel.
    received: BTreeMap<usize, VecDeque<Report>>,
    /// The earliest event or anti-message sent to another host since this one last reported.
    exported: Key,
    /// Once this host has reported: the step whose reports it waits for, and what it sent in that step.
    sent: Option<(usize, Report)>,
}

impl Exchange {
    pub fn new(grid: &Grid, me: usize) -> Self {
        Self {
            sources: (0..grid.steps()).map(|step| grid.sources(me, step)).collect(),
            received: BTreeMap::new(),
            exported: Key::MAX,
            sent: None,
        }
    }

    /// Takes a report from a channel. The events that came before it must be in this host's mail by now.
    pub fn receive(&mut self, channel: usize, report: Report) {
        self.received.entry(channel).or_default().push_back(report);
    }

    /// Whether this host has reported, and waits for others.
    pub fn is_waiting(&self) -> bool {
        self.sent.is_some()
    }

    /// The step whose reports it then waits for.
    pub fn step(&self) -> Option<usize> {
        self.sent.as_ref().map(|&(step, _)| step)
    }

    /// The channels without whose reports the round can't go on.
    pub fn awaited(&self) -> impl Iterator<Item = usize> {
        let sources = self.sent.iter().flat_map(|&(step, _)| &self.sources[step]);
        sources.copied().filter(|channel| self.received.get(channel).is_none_or(VecDeque::is_empty))
    }

    /// Takes the result of a round within this host, which reports if it `is_done` and has not yet. Adds the reports
    /// that are now due to `to_send`, each with its step. Returns the report of the whole run, once that is known.
    pub fn advance(
        &mut self,
        host: &Report,
        is_done: bool,
        to_send: &mut Vec<(usize, Report)>,
    ) -> Option<Report> {
        self.exported = self.exported.min(host.exported);
        if is_done && self.sent.is_none() {
            self.sent =
                Some((0, Report { exported: std::mem::replace(&mut self.exported, Key::MAX), ..*host }));
            to_send.extend(self.sent);
        }
        while self.awaited().next().is_none() {
            let (step, own) = self.sent.take()?;
            let reports =
                self.sources[step].iter().filter_map(|channel| self.received.get_mut(channel)?.pop_front());
            let merged = reports.fold(own, Report::merge);
            if step + 1 == self.sources.len() {
                // A host may not have received what the others sent in this round when it reported.
                return Some(Report { floor: merged.floor.min(merged.exported), ..merged });
            }
            self.sent = Some((step + 1, merged));
            to_send.extend(self.sent);
        }
        None
    }
}
