//! Estimates how long a network's traffic takes, as flows that share links fairly. `docs/estimates.md` describes it.
//!
//! The traffic patterns are those that packets have. They run on another [host], which sends no packets:
//!
//! ```text
//!                      ┌─▶ gatherings ─▶ plan ─┐
//!  run ─▶ pattern ─▶ host                      ├─▶ fabric (what is loaded) ─▶ solver (how fast) ─▶ run
//!                      └─▶ messages ───────────┘
//! ```
//!
//! It is one sequential loop, so a scenario always has the same estimate. Times are in picoseconds, and rates in bytes
//! for each of those.

mod calendar;
mod demand;
mod doubts;
mod event;
mod fabric;
mod gatherings;
mod host;
mod lines;
mod losses;
mod medium;
mod messages;
mod plan;
mod run;
mod solver;
mod summary;
mod world;

use std::any::Any;
use std::sync::Arc;

use warpsim_model::{Estimator, Impossible, Invalid, Screening, Summary};
use warpsim_network::Network;
use warpsim_network::fluid::View;

/// The estimator of a model, if that is a network's.
pub fn estimator(model: Arc<dyn Any + Send + Sync>) -> Option<Arc<dyn Estimator>> {
    Network::of_model(&*model).is_some().then(|| Arc::new(Flows(model)) as _)
}

struct Flows(Arc<dyn Any + Send + Sync>);

impl Flows {
    fn view(&self) -> View<'_> {
        View::of(Network::of_model(&*self.0).expect("it was made for a network"))
    }
}

impl Estimator for Flows {
    fn screen(&self) -> Result<Screening, Invalid> {
        summary::check_expectations(self.view())?;
        self.view().screen()
    }

    fn estimate(&self) -> Result<Summary, Impossible> {
        let view = self.view();
        Ok(summary::of(view, view.screen().unwrap_or_default(), run::run(view)?))
    }

    fn blank(&self) -> Option<Summary> {
        Some(summary::blank(self.view()))
    }
}
