//! Which moves a balancer asks for, given what hosts measure.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use warpsim_balance::{Balancer, Placement, Sharing};
use warpsim_catalog::HostId;
use warpsim_model::{Segment, Time};
use warpsim_partition::{Load, Profile};

const LPS: u32 = 1024;
const WORKERS: usize = 4;

/// A run whose hosts take turns at working and exchanging frames, in rounds of one lookahead.
struct Run {
    layout: Arc<[Segment]>,
    sharing: Arc<Sharing>,
    hosts: usize,
    /// The nanoseconds that each host takes over an event.
    event_times: Vec<f64>,
    /// How long a round's exchange takes, if several hosts work.
    exchange: Duration,
    now: Duration,
    moves: u32,
}

impl Run {
    /// With this lookahead in nanoseconds between groups of eight LPs, and within them.
    fn new(hosts: usize, [far, near]: [u64; 2], exchange: Duration) -> Self {
        let lookahead = |lp| Time::from_ns(if lp % 8 == 7 { far } else { near });
        let layout = (0..LPS).map(|lp| Segment { lps: 1, weight: 1, lookahead: lookahead(lp) }).collect();
        let (sharing, now, moves) = Default::default();
        Self { layout, sharing, hosts, event_times: vec![100.0; hosts], exchange, now, moves }
    }

    fn working(&self) -> Vec<(HostId, usize)> {
        (0..self.sharing.most_working.unwrap_or(self.hosts))
            .map(|host| (HostId(host as u32), WORKERS))
            .collect()
    }

    /// How many of these LPs each working host has.
    fn shares(&self, lps: Range<u32>) -> Vec<usize> {
        let partition = self.sharing.partition(&self.layout, &self.working());
        let count = |rank| {
            partition.owners().lps_of(rank).into_iter().flatten().filter(|lp| lps.contains(lp)).count()
        };
        (0..self.working().len()).map(count).collect()
    }

    fn measure(&self, (busy, events): (Range<u32>, u32)) -> Vec<Load> {
        let shares = self.shares(busy.clone());
        let work = |rank: usize| shares[rank] as f64 * f64::from(events) * self.event_times[rank] / 1e9;
        let longest = (0..shares.len()).map(work).fold(0.0, f64::max) / WORKERS as f64;
        let rounds = (longest + if shares.len() > 1 { self.exchange.as_secs_f64() } else { 0.0 }).recip();
        let partition = self.sharing.partition(&self.layout, &self.working());
        let load = |rank| {
            let lps = partition.owners().lps_of(rank).into_iter().flatten();
            let loads = Vec::from_iter(
                lps.map(|lp| u32::from(busy.contains(&lp)) * (f64::from(events) * rounds) as u32),
            );
            let work = Duration::from_secs_f64(work(rank) * rounds);
            // No two measurements are quite the same.
            let stride =
                Time((self.layout[7].lookahead.0 as f64 * rounds) as u64 + self.now.as_millis() as u64);
            Load {
                work,
                busy: work / WORKERS as u32,
                stride,
                rounds: rounds as u32,
                profile: Profile::of_lps(&loads, 256),
                traffic: Default::default(),
            }
        };
        (0..shares.len()).map(load).collect()
    }

    /// Goes on for a minute, in which `load` says for each review which LPs have how many events in a round.
    fn go_on(&mut self, load: impl Fn(u32) -> (Range<u32>, u32)) -> &mut Self {
        let mut current = None;
        for review in 0..300 {
            let placement = Placement {
                layout: self.layout.clone(),
                working: self.working(),
                sharing: self.sharing.clone(),
            };
            let balancer = current.get_or_insert(Balancer::new(self.now, placement, self.hosts, self.moves));
            self.now += Duration::from_millis(200);
            balancer.review(self.now, &Vec::from_iter(&self.measure(load(review))));
            let resize = balancer.resize(self.now, self.hosts).map(|resize| resize.migration);
            if let Some(migration) = balancer.even_out(self.now).or(resize) {
                (self.sharing, self.moves, current) = (migration.sharing.into(), self.moves + 1, None);
            }
        }
        self
    }
}

const TORUS: [u64; 2] = [50, 50];
const GROUPS: [u64; 2] = [500, 50];
const EXCHANGE: Duration = Duration::from_millis(1);

#[test]
fn an_even_and_dense_load_moves_nothing() {
    assert_eq!(Run::new(8, GROUPS, EXCHANGE).go_on(|_| (0..LPS, 5000)).moves, 0);
}

#[test]
fn a_lasting_hot_spot_on_a_torus_is_shared_in_single_ranges_and_a_wandering_one_is_dealt() {
    let ranges = |run: &Run| run.sharing.partition(&run.layout, &run.working()).owners().iter().count();
    let mut run = Run::new(4, TORUS, EXCHANGE);
    assert_eq!((run.go_on(|_| (0..256, 5000)).moves, ranges(&run)), (1, 4));
    assert!(run.shares(0..256).iter().all(|&share| share <= 96));
    let mut run = Run::new(4, TORUS, EXCHANGE);
    run.go_on(|review| (review % 4 * 256..review % 4 * 256 + 256, 5000));
    assert!(run.moves == 1 && ranges(&run) > 4);
}

#[test]
fn a_host_with_a_slow_processor_gets_a_share_that_suits_it() {
    let mut run = Run::new(4, GROUPS, EXCHANGE);
    run.event_times[2] *= 2.0;
    let shares = run.go_on(|_| (0..LPS, 5000)).shares(0..LPS);
    assert!(shares[2] * 7 <= LPS as usize * 5 / 4, "{shares:?}");
}

#[test]
fn what_a_move_would_have_saved_is_forgotten_when_the_traffic_thins_out() {
    let mut run = Run::new(4, GROUPS, Duration::from_millis(100));
    run.event_times[2] *= 2.0;
    // Each stretch of traffic is too short to pay for a move.
    assert_eq!(run.go_on(|review| (0..LPS, if review % 10 < 9 { 5000 } else { 50 })).moves, 0);
}

#[test]
fn a_group_that_is_too_hot_for_one_host_is_cut_unless_the_added_exchanges_cost_more() {
    let shares = |near| Run::new(4, [750, near], EXCHANGE).go_on(|_| (0..8, 200_000)).shares(0..8);
    assert_eq!(shares(250), [2; 4]);
    assert!(shares(5).contains(&8));
}

#[test]
fn thin_rounds_go_to_one_host_and_dense_ones_come_back_to_all() {
    let mut run = Run::new(8, GROUPS, EXCHANGE);
    assert_eq!((run.go_on(|_| (0..LPS, 1)).moves, run.working().len()), (1, 1));
    assert_eq!((run.go_on(|_| (0..LPS, 5000)).moves, run.working().len()), (2, 8));
}
