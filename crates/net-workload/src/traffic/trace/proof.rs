//! Proving that a GOAL schedule finishes whatever its timing, which takes a small part of the time of a dry run.
//!
//! A *channel* is a source, a destination and a tag. Without wildcards, the n-th receive that starts on a channel takes its n-th
//! message. Timing may decide which receive is the n-th, but none comes after those that wait for it. That gives each one a latest
//! turn, and it is sure to finish once so many sends have started. The same goes for a send that waits for its receive.

use std::ops::Range;

use warpsim_model::Bandwidth;

use super::format::Format;
use super::operation::{Action, Milestone};
use super::replay::Replay;
use crate::traffic::batches;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::volume::LONGEST;

/// To find the order on a channel takes a pass over the rank, so it is done for no more channels of a rank than this.
const MOST_ORDERED: usize = 64;

/// Whether every operation is sure to finish, and every message to be taken, in the time that a run may last.
pub fn always_finishes(replay: &Replay, entry: &Blueprint) -> bool {
    let (header, bandwidth) = (replay.schedule.header(), entry.given_bandwidth());
    if header.format != Format::Goal || header.contents.has_wildcards {
        return false;
    }
    let mut ranks = Vec::new();
    let all = batches::map(
        0..header.ranks,
        |&rank| replay.schedule.operations_of(rank).len() * size_of::<Node>(),
        |rank| Graph::new(replay, rank, bandwidth).ok_or(()),
        |graph| {
            ranks.push(graph);
            Ok(())
        },
    );
    all.is_ok() && ranks.iter().map(|rank| rank.work).sum::<f64>() <= LONGEST.0 as f64 && walk(&mut ranks)
}

/// Passes all the milestones that are sure to be reached, and says whether none is left.
fn walk(ranks: &mut [Graph]) -> bool {
    let mut due = Vec::from_iter(0..ranks.len() as u32);
    while let Some(rank) = due.pop() {
        while let Some(started) = ranks[rank as usize].next_start() {
            let peer = &mut ranks[started.peer as usize];
            let was_idle = peer.reached.is_empty();
            if peer.note_start(EndKey { sends: !started.sends, peer: rank, ..started }).is_none() {
                return false;
            }
            due.extend((was_idle && !peer.reached.is_empty()).then_some(started.peer));
        }
    }
    ranks.iter().all(|rank| rank.unfinished == 0)
}

/// One rank's operations, by their places in it.
#[derive(Default)]
struct Graph {
    nodes: Vec<Node>,
    waiters: Vec<(Milestone, u32)>,
    /// In the order of their keys.
    ends: Vec<End>,
    /// The latest turn and the place of each that needs a partner, by end and then by turn.
    turns: Vec<(u32, u32)>,
    /// The milestones from which nothing has followed yet.
    reached: Vec<(Milestone, u32)>,
    unfinished: usize,
    /// The picoseconds that they would take on an ideal network, one at a time.
    work: f64,
}

struct Node {
    /// How many things have yet to happen before it starts, and before it finishes.
    missing: [u32; 2],
    waiters: Range<usize>,
    end: Option<EndKey>,
}

/// Names one end of a channel, at its rank.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct EndKey {
    sends: bool,
    peer: u32,
    tag: u64,
}

struct End {
    key: EndKey,
    /// Those of the rank's turns that are its own, and may still lack a partner.
    unmatched: Range<usize>,
    /// How many operations it has, and how many have started at the other end.
    count: u32,
    partners: u32,
}

impl Graph {
    /// There is none if the rank has a cycle.
    fn new(replay: &Replay, rank: u32, bandwidth: Bandwidth) -> Option<Self> {
        let (schedule, mut this) = (&replay.schedule, Self::default());
        this.unfinished = schedule.operations_of(rank).len();
        this.nodes.reserve_exact(this.unfinished);
        this.waiters.reserve(2 * this.unfinished);
        for (place, op) in (0..).zip(schedule.operations_of(rank)) {
            let (end, needs_partner) = match schedule.action(op) {
                Action::Send { to: peer, size, tag, eager, .. } => {
                    this.work += replay.longest_ideal_time(rank, peer, size, bandwidth);
                    (Some(EndKey { sends: true, peer, tag }), !eager)
                }
                Action::Receive { selector, .. } => {
                    (Some(EndKey { sends: false, peer: selector.source, tag: selector.tag }), true)
                }
                Action::Compute { time, .. } => {
                    this.work += time.0 as f64;
                    (None, false)
                }
                _ => return None,
            };
            let first = this.waiters.len();
            this.waiters.extend(schedule.all_waiters(op).map(|(at, waiter)| (at, waiter.0 + place - op.0)));
            let missing = [schedule.inputs(op), 1 + u32::from(needs_partner)];
            this.nodes.push(Node { missing, waiters: first..this.waiters.len(), end });
        }
        let roots = (0..).zip(&this.nodes).filter(|(_, node)| node.is_root());
        this.reached = roots.map(|(place, _)| (Milestone::Started, place)).collect();
        this.find_turns(&this.topological_order()?);
        Some(this)
    }

    fn waiters_of(&self, place: u32) -> &[(Milestone, u32)] {
        &self.waiters[self.nodes[place as usize].waiters.clone()]
    }

    fn topological_order(&self) -> Option<Vec<u32>> {
        let mut missing = Vec::from_iter(self.nodes.iter().map(|node| node.missing[0]));
        let mut order = Vec::with_capacity(self.nodes.len());
        order.extend(self.reached.iter().map(|&(_, root)| root));
        for nth in 0..self.nodes.len() {
            for &(_, waiter) in self.waiters_of(*order.get(nth)?) {
                missing[waiter as usize] -= 1;
                order.extend((missing[waiter as usize] == 0).then_some(waiter));
            }
        }
        Some(order)
    }

    fn find_turns(&mut self, order: &[u32]) {
        let mut all = Vec::with_capacity(self.nodes.len());
        all.extend((0..).zip(&self.nodes).filter_map(|(place, node)| Some((node.end?, place))));
        all.sort_unstable();
        self.turns.reserve_exact(all.len());
        let (mut followers, mut ordered) = (vec![0; self.nodes.len()], 0);
        for members in all.chunk_by(|one, other| one.0 == other.0) {
            let (key, first, count) = (members[0].0, self.turns.len(), members.len() as u32);
            // Receives that wait for nothing start in their order, before all others.
            let is_first = |place: u32| !key.sends && self.nodes[place as usize].is_root();
            let matters = |&(_, place): &(EndKey, u32)| {
                let is_awaited = self.waiters_of(place).iter().any(|&(at, _)| at == Milestone::Finished);
                is_awaited && self.nodes[place as usize].needs_partner() && !is_first(place)
            };
            let is_ordered = count > 1 && ordered < MOST_ORDERED && members.iter().any(matters);
            if is_ordered {
                ordered += 1;
                self.count_followers(key, order, &mut followers);
            }
            let mut roots = 0;
            for &(_, place) in members.iter().filter(|it| self.nodes[it.1 as usize].needs_partner()) {
                roots += u32::from(is_first(place));
                let later = if is_ordered { followers[place as usize] } else { 0 };
                self.turns.push((if is_first(place) { roots } else { count - later }, place));
            }
            self.turns[first..].sort_unstable();
            self.ends.push(End { key, count, unmatched: first..self.turns.len(), partners: 0 });
        }
    }

    /// Finds for each operation the longest chain of one end's operations that waits for it.
    fn count_followers(&self, end: EndKey, order: &[u32], followers: &mut [u32]) {
        for &place in order.iter().rev() {
            let through = |&(_, waiter): &(Milestone, u32)| {
                followers[waiter as usize] + u32::from(self.nodes[waiter as usize].end == Some(end))
            };
            followers[place as usize] = self.waiters_of(place).iter().map(through).max().unwrap_or(0);
        }
    }

    /// Goes on until a send or a receive starts.
    fn next_start(&mut self) -> Option<EndKey> {
        loop {
            let (milestone, place) = self.reached.pop()?;
            for nth in self.nodes[place as usize].waiters.clone() {
                if self.waiters[nth].0 == milestone {
                    self.advance(self.waiters[nth].1, Milestone::Started);
                }
            }
            if milestone == Milestone::Finished {
                self.unfinished -= 1;
                continue;
            }
            self.advance(place, Milestone::Finished);
            if let Some(end) = self.nodes[place as usize].end {
                return Some(end);
            }
        }
    }

    /// Notes that an operation has started at the other end of a channel. It fails if this end has too few.
    fn note_start(&mut self, key: EndKey) -> Option<()> {
        let nth = self.ends.binary_search_by_key(&key, |end| end.key).ok()?;
        let end = &mut self.ends[nth];
        end.partners = Some(end.partners + 1).filter(|&partners| partners <= end.count)?;
        let first = end.unmatched.start;
        end.unmatched.start += self.turns[end.unmatched.clone()].partition_point(|it| it.0 <= end.partners);
        (first..end.unmatched.start).for_each(|turn| self.advance(self.turns[turn].1, Milestone::Finished));
        Some(())
    }

    /// One of the things has happened that an operation needs for a milestone.
    fn advance(&mut self, place: u32, milestone: Milestone) {
        let missing = &mut self.nodes[place as usize].missing[milestone as usize];
        *missing -= 1;
        self.reached.extend((*missing == 0).then_some((milestone, place)));
    }
}

/// These hold until the walk begins.
impl Node {
    fn is_root(&self) -> bool {
        self.missing[0] == 0
    }

    fn needs_partner(&self) -> bool {
        self.missing[1] > 1
    }
}
