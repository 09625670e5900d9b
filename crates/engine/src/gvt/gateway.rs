//! A host's door to the others: it batches its workers' events by host, relays over the [`Grid`], and
//! stands for the whole host in the rounds between hosts.
//!
//! A *frame* is a squeezed batch, then perhaps a report, then that report's length in one byte. A round
//! between hosts is a step of frames for each of the grid's dimensions, each of which merges the
//! reports it passes on. So every host is the root of a tree, and none has more to do than another.

use std::collections::{BTreeMap, VecDeque};

use warpsim_model::{Key, Time};

use super::{Grid, Report, Round, horizon};
use crate::directory::Directory;
use crate::partition::HostPlan;
use crate::wire::{self, Malformed, Outbox, Press, Word};

/// A batch does not wait for its report once it is this long, so that the network works while the
/// workers do.
const FRAME_BYTES: usize = 128 << 10;

/// One host's part in a run on several.
pub struct Gateway {
    directory: Directory<Hop>,
    lps: u32,
    lookahead: Time,
    to_workers: Outbox,
    /// Batches in the making, by the peer's rank.
    to_peers: Vec<Vec<u8>>,
    /// Batches that are to be sent, each with its peer and perhaps a report. They are squeezed only when
    /// asked for, so that the first is on its way meanwhile.
    due: VecDeque<(usize, Vec<u8>, Option<Report>)>,
    spare: Vec<Vec<u8>>,
    press: Press,
    expanded: Vec<Word>,
    /// Reports received and not yet used, by peer. A peer may be one round ahead.
    heard: BTreeMap<usize, VecDeque<Report>>,
    steps: Vec<Step>,
    stage: Stage,
    /// The earliest event exported since this host last reported.
    exported: Key,
    contribution: Option<Round>,
}

/// The peers that this host sends to in one step of a round, and those that it waits for.
struct Step {
    targets: Vec<usize>,
    sources: Vec<usize>,
}

#[derive(Clone, Copy)]
enum Hop {
    Worker(usize),
    Peer(usize),
}

#[derive(Clone, Copy)]
enum Stage {
    /// The workers are working through all that is safe, up to `goal`, and have got to `reached`.
    Working { goal: Key, reached: Key },
    /// This host has passed on all the reports that it has, and waits for those of the `step`.
    Relaying { step: usize, report: Report },
}

impl Gateway {
    /// The gateway of the host that `plan` describes.
    pub fn new(plan: &HostPlan, grid: Grid) -> Self {
        let me = plan.rank;
        let mut ranges = Vec::new();
        for (host, &end) in plan.hosts[1..].iter().enumerate() {
            if host == me {
                ranges.extend(
                    (0..plan.workers()).map(|worker| (plan.worker_lps(worker).end, Hop::Worker(worker))),
                );
            } else {
                ranges.push((end, Hop::Peer(grid.next_hop(me, host))));
            }
        }
        let step = |step| Step { targets: grid.targets(me, step), sources: grid.sources(me, step) };
        let steps: Vec<_> = (0..grid.steps()).map(step).collect();
        Self {
            directory: Directory::new(ranges),
            lps: plan.all_lps(),
            lookahead: plan.far,
            to_workers: Outbox::new(plan.workers()),
            to_peers: vec![Vec::new(); plan.host_count()],
            due: VecDeque::new(),
            spare: Vec::new(),
            press: Press::default(),
            expanded: Vec::new(),
            heard: steps.iter().flat_map(|step| &step.sources).map(|&peer| (peer, VecDeque::new())).collect(),
            steps,
            stage: Stage::Working { goal: Key::ZERO, reached: Key::ZERO },
            exported: Key::MAX,
            contribution: Some(Round { host: Report::EMPTY, run: None }),
        }
    }

    /// Takes a batch from one of this host's workers.
    pub fn handle_batch(&mut self, mut batch: &[u8]) -> Result<(), Malformed> {
        while !batch.is_empty() {
            let entry = wire::take_entry(&mut batch)?;
            if entry.to.0 >= self.lps {
                return Err(Malformed::Route(entry.key));
            }
            match self.directory.find(entry.to) {
                Hop::Worker(worker) => self.to_workers.push_entry(worker, &entry),
                Hop::Peer(peer) => {
                    entry.copy_to(&mut self.to_peers[peer]);
                    if self.to_peers[peer].len() >= FRAME_BYTES {
                        self.close_frame(peer, None);
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes a frame from another host.
    pub fn handle_frame(&mut self, peer: usize, frame: &[u8]) -> Result<(), Malformed> {
        let (&length, rest) = frame.split_last().ok_or(Malformed::Framing)?;
        let (squeezed, report) =
            rest.split_at(rest.len().checked_sub(length.into()).ok_or(Malformed::Framing)?);
        if !squeezed.is_empty() {
            let mut batch = std::mem::take(&mut self.expanded);
            self.press.expand(squeezed, &mut batch)?;
            self.handle_batch(batch.as_flattened())?;
            self.expanded = batch;
        }
        if !report.is_empty() {
            let report = postcard::from_bytes(report).map_err(|_| Malformed::Framing)?;
            self.heard.get_mut(&peer).ok_or(Malformed::Framing)?.push_back(report);
            self.relay();
        }
        Ok(())
    }

    /// Takes the result of a round within this host.
    pub fn handle_round(&mut self, round: &Round) {
        let Stage::Working { goal, reached } = self.stage else {
            unreachable!("a round closed without the gateway")
        };
        self.exported = self.exported.min(round.host.exported);
        let now = round.host.gvt();
        // The round that brings the run's report holds reports from before the workers saw it.
        if round.run.is_some() || (reached < now && now < goal) {
            self.stage = Stage::Working { goal, reached: now };
            self.contribution = Some(Round { host: Report::EMPTY, run: None });
            return;
        }
        let floor = round.host.floor.min(std::mem::replace(&mut self.exported, Key::MAX));
        self.begin_step(0, Report { floor, exported: Key::MAX, ..round.host });
        self.relay();
    }

    /// Takes the round between hosts as far as the reports that have come allow.
    fn relay(&mut self) {
        while let Stage::Relaying { step, report } = self.stage
            && let Some(merged) = gather(&mut self.heard, &self.steps[step].sources, report)
        {
            if step + 1 < self.steps.len() {
                self.begin_step(step + 1, merged);
                continue;
            }
            // What has just come in is in no worker's report yet, so the gateway vouches for it.
            let gvt = merged.gvt();
            self.contribution =
                Some(Round { host: Report { floor: gvt, ..Report::EMPTY }, run: Some(merged) });
            self.stage = Stage::Working { goal: horizon(gvt, self.lookahead), reached: gvt };
        }
    }

    fn begin_step(&mut self, step: usize, report: Report) {
        for peer in self.steps[step].targets.clone() {
            self.close_frame(peer, Some(&report));
        }
        self.stage = Stage::Relaying { step, report };
    }

    fn close_frame(&mut self, peer: usize, report: Option<&Report>) {
        self.due.push_back((
            peer,
            std::mem::replace(&mut self.to_peers[peer], self.spare.pop().unwrap_or_default()),
            report.copied(),
        ));
    }

    /// The next frame to send, and the rank of the host to send it to.
    pub fn poll_frame(&mut self) -> Option<(usize, Vec<u8>)> {
        let (peer, mut batch, report) = self.due.pop_front()?;
        let mut frame = Vec::with_capacity(batch.len() / 2 + 256);
        if !batch.is_empty() {
            self.press.squeeze(&batch, &mut frame);
        }
        batch.clear();
        self.spare.push(batch);
        let squeezed = frame.len();
        report.inspect(|report| wire::append(report, &mut frame));
        frame.push(u8::try_from(frame.len() - squeezed).expect("a report's length fits in a byte"));
        Some((peer, frame))
    }

    /// Hands over the batches for this host's workers, and then the gateway's part in the host's
    /// next round, if that is due. While it waits for other hosts, it holds that round up.
    pub fn poll_output(&mut self, send: impl FnMut(usize, &[u8])) -> Option<Round> {
        match self.contribution {
            Some(_) => self.to_workers.flush(send),
            None => self.to_workers.flush_full(send),
        }
        self.contribution.take()
    }
}

/// Merges the next report of each of `peers` into `report`, once they have all come.
fn gather(heard: &mut BTreeMap<usize, VecDeque<Report>>, peers: &[usize], report: Report) -> Option<Report> {
    if peers.iter().any(|peer| heard[peer].is_empty()) {
        return None;
    }
    Some(peers.iter().filter_map(|peer| heard.get_mut(peer)?.pop_front()).fold(report, Report::merge))
}
