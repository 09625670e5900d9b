//! The seeded simulation test: Time Warp, as shipped, against the sequential reference.
//!
//! A seed chooses a [model](tangle), the [hosts and options](setup) that run it, and the timing of every
//! step and frame in a simulated [cluster]. A [trial] runs it to its end, through cuts and restarts, and compares
//! all that it commits with the reference.
//!
//! ```text
//! WARPSIM_SEED=1234     cargo test -p warpsim-engine --test simulation -- --nocapture  # replay one
//! WARPSIM_SEEDS=1000000 cargo test -p warpsim-engine --test simulation -- --nocapture  # try more
//! ```

#![allow(clippy::disallowed_methods)]

mod after_report;
mod cluster;
mod coverage;
mod design;
mod dice;
mod extras;
mod host;
mod layering;
mod network;
mod progress;
mod setup;
mod tangle;
mod trial;
mod wallet;

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{env, panic, thread};

use coverage::{Coverage, Situation};
use rayon::prelude::*;
use warpsim_engine::check;

const DEFAULT_SEEDS: u64 = 30_000;
/// No more seeds are begun after this many have failed.
const MAX_FAILURES: usize = 3;

#[test]
fn time_warp_commits_exactly_what_the_sequential_reference_does() {
    if let Some(seed) = number_in("WARPSIM_SEED") {
        println!("{:#?}\n{:#?}", design::Design::random(seed), extras::Extras::random(seed));
        println!("{}", trial::run(seed));
        return;
    }
    let seeds = number_in("WARPSIM_SEEDS").unwrap_or(DEFAULT_SEEDS);
    let (coverage, failures) = try_seeds(0..seeds);
    println!("{coverage}");
    if let Some(first) = failures.iter().min() {
        panic!("seeds {failures:?} failed; replay the first with WARPSIM_SEED={first}");
    }
    if seeds >= DEFAULT_SEEDS {
        coverage.assert_complete(Situation::RollbackCascade..=Situation::Resume);
    }
}

#[test]
fn no_credit_is_lost_or_counted_twice() {
    let (first, seeds) = (design::FIRST_DISTINCT_SEED, number_in("WARPSIM_SEEDS").unwrap_or(DEFAULT_SEEDS));
    if number_in("WARPSIM_SEED").is_none() {
        assert_eq!(try_seeds(first..first + seeds / 5).1, [0; 0], "replay one with WARPSIM_SEED");
    }
}

#[test]
fn no_optional_method_and_no_key_that_is_reused_on_a_wrong_guess_changes_how_a_run_ends() {
    let (first, seeds) = (extras::SEEDS.start, number_in("WARPSIM_SEEDS").unwrap_or(DEFAULT_SEEDS));
    if number_in("WARPSIM_SEED").is_none() {
        let (coverage, failures) = try_seeds(first..first + seeds / 5);
        println!("{coverage}");
        assert_eq!(failures, [0; 0], "replay one with WARPSIM_SEED");
        if seeds >= DEFAULT_SEEDS {
            coverage.assert_complete(Situation::Advance..=Situation::FailedFinish);
        }
    }
}

#[test]
fn hosts_may_differ_in_their_optimism() {
    let (first, seeds) = (layering::MIXED_SEEDS.start, number_in("WARPSIM_SEEDS").unwrap_or(DEFAULT_SEEDS));
    if number_in("WARPSIM_SEED").is_none() {
        assert_eq!(try_seeds(first..first + seeds / 15).1, [0; 0], "replay one with WARPSIM_SEED");
    }
}

#[test]
fn the_test_model_keeps_the_rules_of_the_model_api() {
    let seeds = (0..1000)
        .chain(layering::SEEDS.take(100))
        .chain(extras::SEEDS.take(400).filter(|&seed| !extras::Extras::random(seed).has_flawed_fast_path()));
    seeds.par_bridge().for_each(|seed| {
        let ending = check::simulate(&tangle::Tangle::new(seed));
        assert!(!matches!(ending, Err(check::Failure::Handler(_))), "seed {seed}: {:?}", ending.err());
    });
}

/// Runs the trials of these seeds on all cores. Returns what they reached, and the seeds that failed.
fn try_seeds(seeds: Range<u64>) -> (Coverage, Vec<u64>) {
    let next = AtomicU64::new(seeds.start);
    let (coverage, failures) = (Mutex::new(Coverage::default()), Mutex::new(Vec::new()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&seed| seed < seeds.end) {
            if failures.lock().unwrap().len() >= MAX_FAILURES {
                return;
            } else if seed >= design::FIRST_DISTINCT_SEED && !tangle::Tangle::new(seed).has_credits() {
                continue;
            }
            match panic::catch_unwind(|| trial::run(seed)) {
                Ok(reached) => coverage.lock().unwrap().merge(reached),
                Err(_) => {
                    eprintln!("seed {seed} failed");
                    failures.lock().unwrap().push(seed);
                }
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..cores).for_each(|_| drop(scope.spawn(work))));
    (coverage.into_inner().unwrap(), failures.into_inner().unwrap())
}

fn number_in(variable: &str) -> Option<u64> {
    let text = env::var(variable).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{variable} must be a whole number, not {text:?}")))
}
