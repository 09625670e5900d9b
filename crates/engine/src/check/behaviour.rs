//! What a handler did, in a form that can be compared with what it does the next time.

use std::hash::{DefaultHasher, Hash, Hasher};

use warpsim_model::kernel::Effects;
use warpsim_model::{Impossible, Model, impossible};

use crate::execution::Process;
use crate::panics::hook;

/// All that one run of a handler did.
#[derive(PartialEq)]
pub struct Behaviour {
    pub verdict: Result<(), Impossible>,
    pub effects: u64,
    pub state: Vec<u8>,
}

impl Behaviour {
    pub fn new<M: Model>(
        verdict: Result<(), Impossible>,
        effects: &Effects<M>,
        lp: &Process<M>,
    ) -> Result<Self, Impossible> {
        let mut hasher = DefaultHasher::new();
        effects.sends.iter().for_each(|sent| (sent.key, sent.to, sent.event).hash(&mut hasher));
        effects.observations.iter().for_each(|observation| format!("{observation:?}").hash(&mut hasher));
        Ok(Self { verdict, effects: hasher.finish(), state: save(lp)? })
    }
}

pub fn save<M: Model>(lp: &Process<M>) -> Result<Vec<u8>, Impossible> {
    hook("a state's `Serialize`", || postcard::to_stdvec(lp))
        .map_err(|error| impossible!("its state can't be saved: {error}"))
}
