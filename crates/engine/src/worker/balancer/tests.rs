//! The balancer under made-up loads, on 32 workers.

use std::collections::BTreeSet;
use std::ops::Range;

use super::*;
use crate::partition::{ClusterShape, Partition};

const WORKERS: usize = 32;
const LOCAL: Time = Time::from_ns(40);
const GLOBAL: Time = Time::from_ns(400);

struct Host {
    balancer: Balancer,
    now: Time,
    recuts: usize,
}

impl Host {
    /// This many groups of 32 LPs, with `inside` between the LPs of a group.
    fn new(groups: u32, inside: Time) -> Self {
        let segment =
            |lp| Segment { lps: 1, weight: 250, lookahead: if lp % 32 == 31 { GLOBAL } else { inside } };
        let (layout, tuning) = (Vec::from_iter((0..32 * groups).map(segment)), Tuning::default());
        let plan = Partition::new(&layout, &ClusterShape::even(1, WORKERS)).plan(0, tuning.block_weight);
        Self { balancer: Balancer::new(&layout, &plan, 0, tuning, Time::ZERO), now: Time::ZERO, recuts: 0 }
    }

    /// Runs for this many microseconds, in each of which an LP has `load` events. Returns the share of the
    /// last round's events that the busiest worker had, as a multiple of the fair one.
    fn run(&mut self, microseconds: u64, load: impl Fn(u32) -> u64) -> f64 {
        let (end, balancer) = (self.now + Time::from_ns(1000 * microseconds), &mut self.balancer);
        let (mut reviewed, of) = (self.now, |part: &Part| part.lps.clone().map(&load).sum::<u64>());
        let all: u64 = balancer.parts.iter().map(of).sum();
        let by_worker = |parts: &[Part]| {
            let mut events = [0; WORKERS];
            parts.iter().for_each(|part| events[part.worker] += of(part));
            events
        };
        while self.now < end {
            self.now += balancer.lookahead;
            let events = by_worker(&balancer.parts).map(|events| events * balancer.lookahead.0 / 1_000_000);
            if balancer.note_round(events.iter().sum(), events.into_iter().max().unwrap()) {
                let span = self.now - std::mem::replace(&mut reviewed, self.now);
                let events = Vec::from_iter(balancer.parts.iter().map(|part| of(part) * span.0 / 1_000_000));
                if let Some(mut plan) = balancer.review(self.now, |task| (events[task], 0.0)) {
                    plan.iter_mut().zip(0..).for_each(|(part, task)| part.task = Some(task));
                    balancer.adopt(plan);
                    self.recuts += 1;
                }
                assert_eq!(balancer.deal().len(), balancer.parts.len());
            }
        }
        by_worker(&balancer.parts).into_iter().max().unwrap() as f64 * WORKERS as f64 / all as f64
    }
}

fn hot(lps: Range<u32>) -> impl Fn(u32) -> u64 {
    move |lp| if lps.contains(&lp) { 10_000 } else { 300 }
}

#[test]
fn an_even_load_is_left_alone() {
    for (groups, inside, load) in [(460, LOCAL, 700), (32, GLOBAL, 5), (32, GLOBAL, 100)] {
        let mut host = Host::new(groups, inside);
        assert!(host.run(2000, |_| load) < 1.1);
        assert_eq!((host.recuts, host.balancer.lookahead), (0, GLOBAL));
    }
}

#[test]
fn busy_neighbours_are_dealt_to_all_workers_without_being_cut() {
    let mut host = Host::new(640, LOCAL);
    assert!(host.run(20, hot(0..128 * 32)) < 1.1);
    assert_eq!(host.balancer.lookahead, GLOBAL);
}

#[test]
fn a_hot_spot_is_followed_as_it_moves_and_the_blocks_that_it_leaves_are_merged() {
    let mut host = Host::new(96, GLOBAL);
    for first in (0..30).map(|phase| phase * 1100 % 3000) {
        assert!(host.run(400, hot(first..first + 40)) < 1.2);
        assert!(host.balancer.parts.len() < 250, "{} blocks", host.balancer.parts.len());
    }
}

#[test]
fn a_hot_spot_that_keeps_coming_back_soon_finds_its_blocks_still_cut() {
    let mut host = Host::new(96, GLOBAL);
    let mut recuts_in = |cycles: usize| {
        for first in [0, 1000, 2000].into_iter().cycle().take(3 * cycles) {
            assert!(host.run(400, hot(first..first + 40)) < 1.2);
        }
        std::mem::take(&mut host.recuts)
    };
    assert!(recuts_in(4) >= 6);
    assert_eq!(recuts_in(10), 0);
}

#[test]
fn evenly_busy_blocks_are_cut_for_the_cache_only_if_their_lps_are_advanced() {
    let blocks = |is_advancing| {
        let mut host = Host::new(32, GLOBAL);
        host.balancer.set_advancing(is_advancing);
        host.run(200, |_| 2000);
        host.balancer.parts.len()
    };
    assert_eq!(blocks(false), WORKERS);
    assert!(blocks(true) >= 8 * WORKERS, "{} blocks", blocks(true));
}

#[test]
fn a_lone_worker_cuts_for_the_events_of_one_lookahead_and_not_for_those_of_a_long_window() {
    let is_cut = |lookaheads: u64| {
        let layout = vec![Segment { lps: 1, weight: 250, lookahead: GLOBAL }; 1024];
        let tuning = Tuning::default();
        let plan = Partition::new(&layout, &ClusterShape::even(1, 1)).plan(0, tuning.block_weight);
        let mut balancer = Balancer::new(&layout, &plan, 0, tuning, Time::ZERO);
        balancer.set_advancing(true);
        (1..=100).any(|round| {
            balancer.note_round(100_000, 100_000);
            let work_of = |task| (if task == 0 { 100_000 } else { 0 }, 0.0);
            balancer.review(Time(round * lookaheads * GLOBAL.0), work_of).is_some()
        })
    };
    assert_eq!([1, 1000].map(is_cut), [true, false]);
}

#[test]
fn a_hot_group_is_cut_for_as_long_as_shorter_rounds_pay() {
    let mut host = Host::new(192, LOCAL);
    assert!(host.run(100, hot(64..128)) < 1.2);
    assert_eq!(host.balancer.lookahead, LOCAL);
    host.run(400, |_| 300);
    assert_eq!(host.balancer.lookahead, GLOBAL);
}

#[test]
fn a_hot_group_stays_whole_if_its_rounds_would_be_empty() {
    let mut host = Host::new(192, Time(10));
    host.run(100, hot(64..128));
    assert_eq!(host.balancer.lookahead, GLOBAL);
}

#[test]
fn blocks_that_were_merged_for_one_worker_are_cut_as_before() {
    let mut host = Host::new(2, GLOBAL);
    let blocks = |host: &Host| Vec::from_iter(host.balancer.parts.iter().map(|part| part.lps.clone()));
    let before = blocks(&host);
    host.balancer.want_merged(true);
    host.run(1000, |_| 1);
    assert_eq!((before.len(), blocks(&host).len()), (WORKERS, 2));
    host.balancer.want_merged(false);
    host.run(1000, |_| 1);
    assert_eq!(blocks(&host), before);
}

#[test]
fn workers_are_on_duty_only_while_there_are_busy_blocks_for_them() {
    let mut host = Host::new(64, Time(10));
    let mut crew_after = |busy: u32| {
        host.run(2000, |lp| if lp < busy * 32 { 300 } else { 0 });
        BTreeSet::from_iter(host.balancer.deal().into_iter().map(|(worker, _)| worker)).len()
    };
    assert_eq!([crew_after(4), crew_after(64), crew_after(7)], [4, WORKERS, 7]);
}
