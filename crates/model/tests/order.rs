//! Statistics add up to the same in any order, even where the model's own types and intervals invite another outcome.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use warpsim_model::{Keyed, Max, Min, Random, Series, Set, Statistics, Sum, Time};

/// It is compared by its latency alone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Delivery {
    latency: u64,
    at: u64,
}

impl Ord for Delivery {
    fn cmp(&self, other: &Self) -> Ordering {
        self.latency.cmp(&other.latency)
    }
}

impl PartialOrd for Delivery {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Delivery {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Delivery {}

/// Adds the same deliveries in many orders and partitions.
#[track_caller]
fn assert_independent_of_order<S: Statistics>(add: impl Fn(&mut S, Delivery)) {
    let mut random = Random::new(1, 0);
    let mut deliveries = Vec::from_iter((0..200).map(|at| Delivery { latency: at % 4, at }));
    let mut total_in = |parts: u64| {
        deliveries.sort_by_cached_key(|_| random.bits());
        let (mut parts, mut whole) = (Vec::from_iter((0..parts).map(|_| S::default())), S::default());
        for &delivery in &deliveries {
            let part = random.below(parts.len() as u64) as usize;
            add(&mut parts[part], delivery);
        }
        parts.into_iter().for_each(|part| whole.merge(part));
        format!("{:?}", whole.total())
    };
    let expected = total_in(1);
    [1, 1, 1, 2, 3, 50].into_iter().for_each(|parts| assert_eq!(total_in(parts), expected));
}

#[test]
fn of_equal_extremes_the_same_one_is_kept() {
    assert_independent_of_order(Max::record);
    assert_independent_of_order(Min::record);
}

#[test]
fn of_equal_members_the_same_one_is_kept() {
    assert_independent_of_order(Set::insert);
    assert_independent_of_order(|set: &mut Set<Delivery>, delivery| set.extend(&[delivery]));
}

#[test]
fn of_equal_keys_the_same_one_is_kept() {
    assert_independent_of_order(|keyed: &mut Keyed<Delivery, Sum>, delivery| *keyed.at(delivery) += 1);
}

#[test]
fn an_interval_begins_at_a_multiple_of_its_length_whichever_was_used_before() {
    assert_independent_of_order(|series: &mut Series<Sum>, Delivery { latency, at }| match latency {
        0 => *series.at(Time(at)) += 1,
        _ => *series.containing(Time(at), Time(if at < 50 { 10 } else { 100 })) += 1,
    });
}
