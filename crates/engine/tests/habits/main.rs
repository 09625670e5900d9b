//! A model in safe Rust gives the sequential result, or is named by the check mode.

#![allow(clippy::disallowed_methods)]

mod advance;
mod credits;
mod finishing;
mod host;
mod losses;
mod planning;
mod sharing;
mod wires;

use warpsim_engine::Diagnostic;
use warpsim_engine::check::{self, Failure};
use warpsim_model::Model;

/// Checks that the check mode finds fault with a model, in these words.
#[track_caller]
fn assert_named<M: Model>(model: &M, words: &str) -> Diagnostic {
    let Err(Failure::Handler(diagnostic)) = check::simulate(model) else { panic!("nothing was named") };
    assert!(diagnostic.reason.contains(words), "{}", diagnostic.reason);
    *diagnostic
}
