//! Estimates a collective's time by playing its own steps, a message at a time, on a sketch of the network.
//!
//! Where steps, ranks or peers are all alike, a sample stands for them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use foldhash::HashMap;
use warpsim_model::Bytes;

use super::message::{Message, Queue, Queues, loads};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::job::collective::{Collective, Step};
use crate::traffic::job::layout::Layout;
use crate::traffic::job::phase::{Exchange, Phase};
use crate::traffic::job::rings::Rings;

/// Of a rank's peers in a direct exchange, and of the steps of a pairwise one.
const SAMPLES: u32 = 32;

pub struct Play<'a, 'b> {
    layout: &'a Layout,
    entry: &'a Blueprint<'b>,
    /// By place: when each rank can take its next step.
    clocks: Vec<f64>,
    queues: Queues,
}

impl<'a, 'b> Play<'a, 'b> {
    pub fn time(whole: Collective, layout: &'a Layout, entry: &'a Blueprint<'b>) -> f64 {
        let clocks = vec![whole.preparation(entry.host_costs()).0 as f64; whole.ranks as usize];
        let (mut play, mut first) = (Self { layout, entry, clocks, queues: Queues::default() }, 0);
        let collective = &whole.shared_among(whole.rings());
        for (_, phase) in collective.phases().into_iter().filter(|(_, phase)| phase.ranks > 1) {
            let steps = first..first + phase.steps();
            match phase.exchange {
                Exchange::Ring | Exchange::Chain(_) => play.rings(collective, &phase, first, whole.rings()),
                Exchange::DoubleTree => play.double_tree(collective, &phase),
                Exchange::Pairwise => {
                    let (start, (sampled, weight)) = (play.end(), sample(phase.steps()));
                    sampled.for_each(|step| play.step_of_all(collective, first + step));
                    play.end_at(start + weight * (play.end() - start));
                }
                Exchange::Binomial(_) | Exchange::Subtrees(_) | Exchange::Binary(_) | Exchange::Star(_) => {
                    play.tree(collective, steps, None, drop)
                }
                _ => steps.for_each(|step| play.step_of_all(collective, step)),
            }
            first += phase.steps();
        }
        play.end()
    }

    fn end(&self) -> f64 {
        greatest(self.clocks.iter().copied())
    }

    fn end_at(&mut self, time: f64) {
        self.clocks.fill(time);
    }

    fn message(&self, places: [u32; 2], size: Bytes, flows: f64) -> Message {
        Message::new(
            places,
            places.map(|place| self.layout.endpoints[place as usize]),
            size,
            flows,
            self.entry,
        )
    }

    /// One in which every rank does alike. Those that are not watched are taken to end it with the last that is.
    fn step_of_all(&mut self, collective: &Collective, number: u32) {
        let (mut messages, mut copies, mut work) = (Vec::new(), 1.0_f64, 0);
        for &place in &self.layout.watched {
            let step = step(collective, place, number);
            let peers = Vec::from_iter(step.peers());
            let (sampled, weight) = sample(peers.len() as u32);
            messages.extend(sampled.map(|nth| self.message([place, peers[nth as usize]], step.size, weight)));
            (copies, work) = (copies.max(weight), work.max(step.work(self.entry.host_costs()).0));
        }
        self.exchange(&mut messages, copies);
        let answers = self.acknowledging(
            &messages,
            copies,
            step(collective, 0, number).size,
            number + 1 == collective.steps(),
        );
        self.clocks.iter_mut().for_each(|clock| *clock += answers + work as f64);
        if self.layout.watched.len() < self.clocks.len() {
            self.end_at(self.end());
        }
    }

    /// What acknowledgements add to such a step. They share the links with all that has not left when the first messages arrive.
    fn acknowledging(&self, messages: &[Message], copies: f64, size: Bytes, is_last: bool) -> f64 {
        let (loads, first) = (loads(messages), greatest(messages.iter().map(|it| it.alone)));
        let load = |is_of: fn(&Queue) -> bool| {
            copies * greatest(loads.iter().filter(|it| is_of(it.0)).map(|it| *it.1))
        };
        let at_nics = load(|it| matches!(it, Queue::Nic(..)));
        let on_links = at_nics.max(load(|it| matches!(it, Queue::Fabric(..))));
        // What already waits in the routers is ahead of them, so its share of them holds up only the next step.
        let shared = if is_last { on_links * (1.0 - first / at_nics.max(first)) } else { on_links - first };
        let data = self.entry.cost(size);
        let answers = self.entry.cost_of(0.0, data.packets * f64::from(self.entry.acknowledges()));
        shared.max(0.0) * answers.wire_time / data.wire_time
    }

    /// Few ranks have a part in each step, so each goes on as soon as it can. Its messages may be given another `size`.
    fn tree(
        &mut self,
        collective: &Collective,
        steps: Range<u32>,
        size: Option<Bytes>,
        mut on_sent: impl FnMut(Message),
    ) {
        let turn = |time: f64, place: u32, number: u32| Reverse((time as u64, place, number));
        let mut turns = BinaryHeap::from_iter(
            (0..).zip(&self.clocks).map(|(place, &time)| turn(time, place, steps.start)),
        );
        let step = |place, number| {
            let mut step = step(collective, place, number);
            step.size = size.unwrap_or(step.size);
            step
        };
        // By place and step: how many of the rank itself and its messages have come, and when the last did.
        let mut present = HashMap::<_, (u32, f64)>::default();
        while let Some(Reverse((_, place, first))) = turns.pop() {
            let (now, mut comings) = (self.clocks[place as usize], Vec::new());
            for number in first..steps.end {
                let step = step(place, number);
                for peer in step.peers() {
                    let mut message = self.message([place, peer], step.size, 1.0);
                    message.limit_crowding(1.0);
                    message.alongside(self.layout.alongside);
                    comings.push((peer, number, self.queues.send(&message, 1.0, now)));
                    on_sent(message);
                }
                if step.receives() > 0 {
                    comings.push((place, number, now));
                    break;
                }
            }
            for (place, number, time) in comings {
                let ((count, latest), step) =
                    (present.remove(&(place, number)).unwrap_or_default(), step(place, number));
                if count < step.receives() {
                    present.insert((place, number), (count + 1, latest.max(time)));
                } else {
                    self.clocks[place as usize] =
                        latest.max(time) + step.work(self.entry.host_costs()).0 as f64;
                    turns.push(turn(self.clocks[place as usize], place, number + 1));
                }
            }
        }
    }

    /// Sends a step's messages, each of which stands for so many `copies`, and has their receivers wait for them.
    fn exchange(&mut self, messages: &mut [Message], copies: f64) {
        let count = messages.len() as f64;
        let mut in_order =
            Vec::from_iter(messages.iter_mut().map(|it| (self.clocks[it.places[0] as usize], it)));
        in_order.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (sent, message) in in_order {
            message.limit_crowding(count);
            message.alongside(self.layout.alongside);
            let clock = &mut self.clocks[message.places[1] as usize];
            *clock = clock.max(self.queues.send(message, copies, sent));
        }
    }

    /// The first chunk finds the trees empty. Each later one adds a step in which all their links are busy.
    fn double_tree(&mut self, collective: &Collective, phase: &Phase) {
        let (one_chunk, size) = (Collective { vector: Bytes(1), ..*collective }, phase.size(0));
        let mut messages = Vec::new();
        self.tree(&one_chunk, 0..one_chunk.steps(), Some(size), |message| messages.push(message));
        let longest = greatest(messages.iter().map(|message| message.alone));
        let each = longest
            + greatest(loads(&messages).into_values())
            + phase.work(size * 2, self.entry.host_costs()).0 as f64;
        self.end_at(self.end() + f64::from(phase.steps() - one_chunk.steps()) * each);
    }

    /// A block takes every hop in turn, so a step takes the mean hop's time, unless some queue needs longer for its blocks.
    fn rings(&mut self, collective: &Collective, phase: &Phase, first: u32, count: u32) {
        let rings = (count > 1).then(|| Rings::new(&self.layout.endpoints, self.entry.servers())).flatten();
        let successor = |ring, place| match &rings {
            Some(rings) => rings.seat(ring, place).successor,
            None => step(collective, place, first).peers().next().unwrap_or((place + 1) % collective.ranks),
        };
        let (size, seats) =
            (phase.size(0), (0..count).flat_map(|ring| (0..collective.ranks).map(move |it| (ring, it))));
        let mut hops = Vec::from_iter(
            seats.map(|(ring, place)| self.message([place, successor(ring, place)], size, 1.0)),
        );
        hops.iter_mut().for_each(|hop| hop.alongside(self.layout.alongside));
        let work = phase.work(size, self.entry.host_costs()).0 as f64;
        let mean = |of: fn(&Message) -> f64| hops.iter().map(of).sum::<f64>() / hops.len() as f64 + work;
        let (hop, gap) =
            (mean(|hop| hop.alone), greatest(loads(&hops).into_values()).max(f64::from(count) * work));
        let (steps, links) = (f64::from(phase.steps()), f64::from(phase.ranks - 1));
        let time = if phase.exchange == Exchange::Ring {
            steps * hop.max(gap)
        } else {
            // The first chunk waits for half of the other rings at each rank.
            let service = mean(|hop| hop.services.iter().map(|it| it.1).fold(0.0, f64::max));
            links * (hop + f64::from(count - 1) * service / 2.0) + (steps - links) * gap
        };
        self.end_at(self.end() + time);
    }
}

fn greatest(times: impl Iterator<Item = f64>) -> f64 {
    times.fold(0.0, f64::max)
}

fn step(collective: &Collective, place: u32, number: u32) -> Step {
    collective.step(place, number).expect("its phases have so many steps")
}

/// Some numbers below `count`, and how many each stands for. They are unevenly spaced, so as not to keep to one rail.
fn sample(count: u32) -> (impl Iterator<Item = u32>, f64) {
    let taken = count.min(SAMPLES);
    let start = move |nth: u32| (u64::from(nth) * u64::from(count) / u64::from(taken)) as u32;
    (
        (0..taken).map(move |nth| start(nth) + nth % (count / taken)),
        f64::from(count) / f64::from(taken.max(1)),
    )
}
