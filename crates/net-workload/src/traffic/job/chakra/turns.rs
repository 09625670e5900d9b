//! Puts the collectives of each group in the order in which they run, one at a time.
//!
//! All members must keep the same order, or each could wait in a different collective. That of the files won't do: a
//! generated trace may list a collective ahead of one that it depends on. So the trace is played once on an idle network,
//! and the order is that in which they become ready there. It is one in which all can run, so it adds no cycle.
//!
//! Played on a network that takes no time, it also tells how much of an iteration no network could save.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;
use warpsim_model::{Bytes, Time};

use super::graph::Graph;
use crate::scenario::keys::LONGEST_DELAY;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::Collective;
use crate::traffic::job::estimate::Estimate;
use crate::traffic::job::program::{Bookings, Resource, Task};
use crate::traffic::volume::LONGEST;

struct Play<'a, B> {
    graph: &'a Graph<B>,
    /// By node: how many inputs it lacks, and when it had the latest.
    missing: Vec<(u32, Time)>,
    /// By time. Collectives go after all else of their moment, so that those of one moment keep the order of their ids.
    ready: BinaryHeap<Reverse<(Time, bool, u32)>>,
    end: Time,
}

/// It returns false, and changes nothing, if the graph has a cycle.
pub fn assign(graph: &mut Graph, entry: &Blueprint) -> bool {
    let Some((turns, _)) = play(graph, Some(entry)) else { return false };
    turns.into_iter().for_each(|(earlier, later)| graph.put_in_turn(earlier, later));
    true
}

/// How long it takes if its communication takes no time.
pub fn ideal_time(graph: &Graph<impl AsRef<[u8]>>) -> Time {
    play(graph, None).map_or(Time::ZERO, |(_, end)| end)
}

/// The pairs of nodes that follow each other in a group, and the end, unless it has a cycle. Without an `entry`, the network
/// takes no time.
fn play(graph: &Graph<impl AsRef<[u8]>>, entry: Option<&Blueprint>) -> Option<(Vec<(u32, u32)>, Time)> {
    let mut bookings = vec![Bookings::default(); graph.outline.ranks.len()];
    let (mut missing, mut receives) = (Vec::with_capacity(graph.nodes().len()), HashMap::default());
    for ((node, task), vertex) in graph.tasks().zip(graph.nodes()) {
        missing.push((vertex.inputs, Time::ZERO));
        if let Task::Receive { tag } = task {
            receives.insert(tag, node);
            missing[node as usize].0 += 1;
        }
    }
    let mut play = Play { graph, missing, ready: BinaryHeap::new(), end: Time::ZERO };
    (0..play.missing.len() as u32).for_each(|node| play.offer(node));
    // The members that have come to each collective, by its tag. And each group's latest collective, with its end.
    let (mut gathered, mut latest) =
        (HashMap::<_, Vec<_>>::default(), HashMap::<_, (Vec<u32>, Time)>::default());
    let mut turns = Vec::new();
    while let Some(Reverse((now, _, node))) = play.ready.pop() {
        let task = play.graph.task(node);
        match task {
            Task::Compute(time) | Task::Occupy(_, time) => {
                let start = bookings[play.graph.rank_of(node) as usize].book(task.resource(), now, time);
                play.finish(node, start.saturating_add(time));
            }
            Task::Send { to, size, tag } => {
                let from = play.graph.rank_of(node);
                let (port, time) =
                    entry.map_or((Resource::Nic, Time::ZERO), |it| sending([from, to], size, it));
                let end = bookings[from as usize].book(Some(port), now, time).saturating_add(time);
                play.finish(node, end);
                play.give_input(receives[&tag], end);
            }
            Task::Collective { collective, group, first_tag, .. } => {
                let members = gathered.entry(first_tag).or_default();
                members.push(node);
                if members.len() == collective.ranks as usize {
                    let mut members = gathered.remove(&first_tag).unwrap_or_default();
                    members.sort_unstable();
                    let (before, free_at) = latest.remove(&group.first).unwrap_or_default();
                    let end = now.max(free_at) + entry.map_or(Time::ZERO, |it| duration(&collective, it));
                    members.iter().for_each(|&member| play.finish(member, end));
                    turns.extend(before.into_iter().zip(members.iter().copied()));
                    latest.insert(group.first, (members, end.min(LONGEST)));
                }
            }
            _ => play.finish(node, now),
        }
    }
    play.missing.iter().all(|&(inputs, _)| inputs == 0).then_some((turns, play.end))
}

/// The port by which a message between two ranks leaves, and how long that takes.
fn sending(ranks: [u32; 2], size: Bytes, entry: &Blueprint) -> (Resource, Time) {
    let [from, to] = ranks.map(|rank| entry.members.at(rank));
    match entry.servers().switch_between(from, to) {
        Some(switch) => (Resource::ScaleUpPort, switch.bandwidth.time_for(size)),
        None => {
            let headers = entry.header().0.saturating_mul(size.0.div_ceil(entry.mtu().0));
            (Resource::Nic, entry.bandwidth_of(from).time_for(Bytes(size.0.saturating_add(headers))))
        }
    }
}

fn duration(collective: &Collective, entry: &Blueprint) -> Time {
    let mut estimate = Estimate::default();
    estimate.collective(1.0, collective, entry);
    Time(estimate.time_of_each(collective.ranks) as u64).min(LONGEST_DELAY)
}

impl<B: AsRef<[u8]>> Play<'_, B> {
    fn finish(&mut self, node: u32, time: Time) {
        self.end = self.end.max(time);
        for waiter in self.graph.waiters_of(node) {
            self.give_input(waiter, time);
        }
    }

    fn give_input(&mut self, node: u32, time: Time) {
        let (count, latest) = &mut self.missing[node as usize];
        (*count, *latest) = (*count - 1, time.max(*latest).min(LONGEST));
        self.offer(node);
    }

    fn offer(&mut self, node: u32) {
        if let (0, time) = self.missing[node as usize] {
            let is_collective = matches!(self.graph.task(node), Task::Collective { .. });
            self.ready.push(Reverse((time, is_collective, node)));
        }
    }
}
