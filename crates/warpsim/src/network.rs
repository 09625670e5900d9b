//! The network model, with engines that are already compiled.

use std::any::Any;
use std::sync::Arc;

use warpsim_model::{Estimator, Model};
use warpsim_network::Network;
use warpsim_runtime::Simulation;

use crate::scenario::{Engines, ModelKind};

/// The network model. It is `ModelKind::of::<Network>()`, but does not compile the engines again in your crate.
pub fn network() -> ModelKind {
    ModelKind::with_engines::<Network, Compiled>()
}

struct Compiled;

impl Engines for Compiled {
    fn simulation<M: Model>(model: Arc<M>) -> Arc<dyn Simulation> {
        let model: Arc<dyn Any + Send + Sync> = model;
        let with_credits = model.downcast().map(warpsim_sim_credit::simulation);
        with_credits
            .or_else(|model| model.downcast().map(warpsim_sim_ethernet::simulation))
            .expect("each kind of fabric has a crate of engines")
    }

    fn estimator<M: Model>(model: Arc<M>) -> Option<Arc<dyn Estimator>> {
        warpsim_flow::estimator(model)
    }
}
