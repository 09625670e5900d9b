//! Partitions that follow a job's phases and its traffic, which the layout says nothing of.

use std::sync::Arc;
use std::time::Duration;

use warpsim_balance::{Balancer, Placement, Sharing};
use warpsim_catalog::{HostId, Owners};
use warpsim_model::{LpId, Random, Segment, Time};
use warpsim_partition::Outlook;
use warpsim_partition::{Load, Profile, Traffic};

const HOSTS: u32 = 8;
const STAGES: u32 = 4;
const STAGE: u32 = 64;
/// A busy LP's events in a second.
const EVENTS: u32 = 100_000;

/// Runs a pipeline whose stages are busy in turn, and returns its last partition. A busy LP gets a third of its events
/// from `sender`.
fn run_pipeline(sender: impl Fn(u32, &mut Random) -> u32) -> Owners {
    let lookahead = |lp| Time::from_ns(if lp % STAGE == STAGE - 1 { 1000 } else { 700 });
    let segment = |lp| Segment { lps: 1, weight: 1, lookahead: lookahead(lp) };
    let layout = Arc::from_iter((0..STAGES * STAGE).map(segment));
    let working = Vec::from_iter((0..HOSTS).map(|host| (HostId(host), 1)));
    let (mut sharing, mut moves, mut current) = (Arc::<Sharing>::default(), 0, None);
    let mut random = Random::new(1, 0);
    for review in 0..400 {
        let (now, partition) = (Duration::from_millis(200) * review, sharing.partition(&layout, &working));
        let is_busy = |lp: &u32| lp / STAGE == review / 10 % STAGES;
        let load = |rank| {
            let lps = partition.owners().lps_of(rank).into_iter().flatten();
            let loads = Vec::from_iter(lps.clone().map(|lp| u32::from(is_busy(&lp)) * EVENTS));
            let sample =
                Vec::from_iter(lps.filter(is_busy).map(|lp| [sender(lp, &mut random), lp].map(LpId)));
            let busy = Duration::from_millis(if sample.is_empty() { 0 } else { 900 });
            let traffic = Traffic { events: sample.len() as u64 * u64::from(EVENTS) / 3, sample };
            let (stride, profile) = (Time::from_ns(review.into()), Profile::of_lps(&loads, 256));
            Load { work: busy, busy, stride, rounds: 100, profile, traffic }
        };
        let loads = Vec::from_iter((0..working.len()).map(load));
        let placement =
            Placement { layout: layout.clone(), working: working.clone(), sharing: sharing.clone() };
        let balancer = current.get_or_insert_with(|| Balancer::new(now, placement, working.len(), moves));
        balancer.review(now, &Vec::from_iter(&loads));
        if let Some(migration) = balancer.even_out(now) {
            (sharing, moves, current) = (migration.sharing.into(), moves + 1, None);
        }
    }
    assert!(moves <= 2 * STAGES, "{moves} moves");
    sharing.partition(&layout, &working).owners().clone()
}

/// The most LPs of one stage that one host has.
fn most_of_a_stage(owners: &Owners) -> u32 {
    let mut counts = [[0; HOSTS as usize]; STAGES as usize];
    (0..STAGES * STAGE).for_each(|lp| counts[(lp / STAGE) as usize][owners.rank_of(lp).unwrap()] += 1);
    counts.into_iter().flatten().max().unwrap()
}

#[test]
fn stages_that_are_busy_in_turn_are_each_shared_by_all_hosts_though_their_sum_is_even() {
    let owners = run_pipeline(|lp, random| lp / STAGE * STAGE + random.below(STAGE.into()) as u32);
    assert_eq!(most_of_a_stage(&owners), STAGE / HOSTS);
}

#[test]
fn rings_end_up_on_one_host_each_whichever_lps_of_a_stage_they_join() {
    // The places of a stage are shuffled by an odd factor, and then each eighth place is on one ring.
    for (factor, inverse) in [(1, 1), (5, 13)] {
        let before = move |lp: u32| {
            let shuffle = |place: u32| place ^ (place / 8 * u32::from(factor > 1));
            lp / STAGE * STAGE + shuffle((shuffle(lp * factor % STAGE) + HOSTS) % STAGE) * inverse % STAGE
        };
        let owners = run_pipeline(|lp, _| before(lp));
        assert_eq!(most_of_a_stage(&owners), STAGE / HOSTS);
        assert!((0..STAGES * STAGE).all(|lp| owners.rank_of(lp) == owners.rank_of(before(lp))));
    }
}

/// The first partition of two pods, each of 16 leaves with a spine after every second one, for a model that expects flows
/// from each leaf to its `partner`.
fn first_partition(hosts: u32, partner: impl Fn(u32) -> u32) -> Vec<[usize; 3]> {
    let lookahead = |lp| Time::from_ns(if lp % 24 == 23 { 1000 } else { 700 });
    let layout = Vec::from_iter((0..48).map(|lp| Segment { lps: 1, weight: 1, lookahead: lookahead(lp) }));
    let flows = (0..32).map(|leaf| [leaf, partner(leaf)].map(|leaf| LpId(leaf + leaf / 2)));
    let outlook = Arc::new(Outlook { flows: flows.collect() });
    let working = Vec::from_iter((0..hosts).map(|host| (HostId(host), 1)));
    let partition = Sharing::default().expecting(&outlook).partition(&layout, &working);
    Vec::from_iter((0..48).filter_map(|lp| partition.owners().rank_of(lp))).as_chunks().0.to_vec()
}

#[test]
fn each_host_starts_with_one_rail_and_one_spine_of_each_pod() {
    let hosts = first_partition(HOSTS, |leaf| leaf ^ 8);
    assert!(hosts.into_iter().enumerate().all(|(nth, it)| it == [2 * nth % 8, (2 * nth + 1) % 8, nth % 8]));
}

#[test]
fn the_spines_of_one_index_share_a_host_however_many_hosts_there_are() {
    for count in 2..=HOSTS {
        let spines = Vec::from_iter(first_partition(count, |leaf| leaf ^ 8).into_iter().map(|it| it[2]));
        assert_eq!(spines[..8], spines[8..], "{count} hosts");
        assert!((0..count as usize).all(|host| spines.contains(&host)));
    }
}

#[test]
fn flows_that_make_fewer_islands_than_there_are_hosts_leave_neighbours_together() {
    let hosts = first_partition(HOSTS, |leaf| leaf / 16 * 16 + (leaf + 1) % 16);
    assert!(hosts.as_flattened().is_sorted());
}
