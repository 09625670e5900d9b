//! When hosts come and go, the partition changes only where it must.

use std::collections::BTreeSet;

use warpsim_balance::Sharing;
use warpsim_catalog::HostId;
use warpsim_model::{Random, Segment, Time};

const LPS: usize = 4096;

struct Run {
    layout: Vec<Segment>,
    sharing: Sharing,
}

impl Run {
    /// With groups of four LPs that have this lookahead inside, and 500 ns between them.
    fn new(inside: u64) -> Self {
        let lookahead = |lp| Time::from_ns(if lp % 4 == 3 { 500 } else { inside });
        let layout = (0..LPS).map(|lp| Segment { lps: 1, weight: 1, lookahead: lookahead(lp) }).collect();
        Self { layout, sharing: Sharing::default() }
    }

    /// Begins an epoch, checks that it is fair, and returns the host of each LP.
    fn on(&mut self, hosts: impl IntoIterator<Item = u32>) -> Vec<u32> {
        let working = Vec::from_iter(hosts.into_iter().map(|host| (HostId(host), 2)));
        self.sharing = self.sharing.settled(&self.layout, &working);
        let partition = self.sharing.partition(&self.layout, &working);
        assert!(partition.unevenness() < 1.2, "{working:?}");
        assert_eq!(partition.between_hosts(), (working.len() > 1).then_some(Time::from_ns(500)));
        (0..LPS as u32).map(|lp| working[partition.owners().rank_of(lp).unwrap()].0.0).collect()
    }
}

#[test]
fn only_the_lps_of_a_host_that_is_lost_or_that_joins_change_hands() {
    for inside in [50, 500] {
        let mut run = Run::new(inside);
        let mut before = run.on(0..8);
        for (hosts, changed) in
            [(1..8, 0), (2..8, 1), (3..8, 2), (3..9, 8), (3..10, 9), (3..11, 10), (3..12, 11)]
        {
            let after = run.on(hosts);
            assert!(
                before.iter().zip(&after).all(|(&was, &is)| was == is || was == changed || is == changed)
            );
            before = after;
        }
    }
}

#[test]
fn hosts_that_return_get_back_what_they_had() {
    let mut run = Run::new(50);
    let first = run.on(0..8);
    for hosts in [1..8, 1..7, 0..7] {
        run.on(hosts);
    }
    assert!(run.on(0..8) == first);
}

#[test]
fn a_spare_takes_over_exactly_the_lps_of_the_host_that_it_stands_in_for() {
    let mut run = Run::new(50);
    let expected = Vec::from_iter(run.on(0..8).into_iter().map(|host| if host == 0 { 8 } else { host }));
    assert!(run.on(1..9) == expected);
}

#[test]
fn shares_stay_fair_and_ranges_few_through_any_coming_and_going() {
    let (mut run, mut hosts, mut random) = (Run::new(50), BTreeSet::from([0]), Random::new(1, 0));
    for _ in 0..500 {
        let host = 1 + random.below(12) as u32;
        _ = hosts.remove(&host) || hosts.insert(host);
        let ranges = run.on(hosts.iter().copied()).chunk_by(|a, b| a == b).count();
        assert!(ranges < 400, "{ranges}");
    }
}
