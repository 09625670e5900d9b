//! Finds nodes that wait for each other, and so would never finish on any network.

use std::collections::BTreeMap;

use super::graph::Graph;
use crate::traffic::job::program::Task;

/// Some nodes that each wait for the next, and the last for the first, if there are any.
///
/// A collective waits for all that any of its members waits for, and a receive waits for its send.
pub fn find(graph: &Graph) -> Option<Vec<u32>> {
    let count = graph.nodes().len();
    // The members of a collective are merged into the first of them.
    let (mut merged, mut by_tag) = (Vec::with_capacity(count), BTreeMap::new());
    for (node, task) in graph.tasks() {
        merged.push(match task {
            Task::Collective { first_tag, .. } => *by_tag.entry(first_tag).or_insert(node),
            Task::Send { tag, .. } => {
                by_tag.insert(tag, node);
                node
            }
            _ => node,
        });
    }
    let (mut waits_for, mut waiters) = (vec![Vec::new(); count], vec![Vec::new(); count]);
    let mut add = |on: u32, waiter: u32| {
        waits_for[merged[waiter as usize] as usize].push(merged[on as usize]);
        waiters[merged[on as usize] as usize].push(merged[waiter as usize]);
    };
    for (node, task) in graph.tasks() {
        graph.waiters_of(node).for_each(|waiter| add(node, waiter));
        if let Task::Receive { tag } = task {
            add(by_tag[&tag], node);
        }
    }
    let mut missing = Vec::from_iter(waits_for.iter().map(Vec::len));
    let mut ready = Vec::from_iter((0..count).filter(|&node| missing[node] == 0));
    while let Some(node) = ready.pop() {
        for waiter in waiters[node].iter().map(|&waiter| waiter as usize) {
            missing[waiter] -= 1;
            ready.extend((missing[waiter] == 0).then_some(waiter));
        }
    }
    // Whatever is left waits for something else that is left, so a walk among those must come round.
    let mut node = missing.iter().position(|&inputs| inputs > 0)? as u32;
    let (mut path, mut places) = (Vec::new(), BTreeMap::new());
    while *places.entry(node).or_insert(path.len()) == path.len() {
        path.push(node);
        node = *waits_for[node as usize].iter().find(|&&other| missing[other as usize] > 0)?;
    }
    Some(path.split_off(places[&node]))
}
