//! What a handler did, in a form that can be compared with what it does the next time.

use std::error::Error;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use warpsim_model::kernel::{self, Call, Effects, Envelope, snapshot};
use warpsim_model::{Impossible, Model, impossible};

use super::travel::fingerprint;
use crate::current_event::CurrentEvent;
use crate::execution::Process;
use crate::panics::{catch, hook};

/// All that one run of a handler did.
#[derive(PartialEq)]
pub struct Behaviour {
    pub verdict: Result<(), Impossible>,
    pub effects: u64,
    pub state: Vec<u8>,
}

impl Behaviour {
    /// Runs an event. The call stays marked as [current](CurrentEvent), so that it is named if the state that it has
    /// left is too deep to be saved.
    pub fn of_event<M: Model>(
        lp: &mut Process<M>,
        envelope: &Envelope<M::Event>,
        call: &mut Call<M>,
    ) -> Result<Self, Impossible> {
        let verdict = lp.handle(envelope, call);
        CurrentEvent::installed().marker()(envelope.key, envelope.to);
        Self::new(verdict, call.effects, lp)
    }

    /// The same by way of the model's [hop](warpsim_model::FastPaths::hop), if it takes the event.
    pub fn of_hop<M: Model>(
        lp: &mut Process<M>,
        envelope: &Envelope<M::Event>,
        call: &mut Call<M>,
    ) -> Result<Self, Impossible> {
        let cx = &mut kernel::context(call, envelope.to, envelope.key, &mut lp.counters);
        let verdict = catch("the handler", || kernel::hop_or_deliver(&mut lp.state, envelope, cx)).flatten();
        Self::new(verdict, call.effects, lp)
    }

    pub fn new<M: Model>(
        verdict: Result<(), Impossible>,
        effects: &Effects<M>,
        lp: &Process<M>,
    ) -> Result<Self, Impossible> {
        let mut hasher = DefaultHasher::new();
        effects.sends.iter().for_each(|sent| (sent.key, sent.to, fingerprint(&sent.event)).hash(&mut hasher));
        hash_in_any_order(effects.observations.iter().map(|seen| format!("{seen:?}"))).hash(&mut hasher);
        Ok(Self { verdict, effects: hasher.finish(), state: save(lp)? })
    }

    pub fn fingerprint(&self) -> u64 {
        hash_in_any_order([(self.verdict.is_ok(), self.effects, &self.state)])
    }
}

pub fn hash_in_any_order(items: impl IntoIterator<Item: Hash>) -> u64 {
    let hash = |item| BuildHasherDefault::<DefaultHasher>::new().hash_one(item);
    items.into_iter().map(hash).fold(0, u64::wrapping_add)
}

pub fn save<M: Model>(lp: &Process<M>) -> Result<Vec<u8>, Impossible> {
    hook("a state's `Serialize`", || postcard::to_stdvec(lp))
        .map_err(|error| impossible!("its state can't be saved: {error}"))
}

pub fn reload<M: Model>(saved: &[u8]) -> Result<Process<M>, Impossible> {
    hook("a state's `Deserialize`", || load(saved))
        .map_err(|error| impossible!("its state does not come back: {error}"))
}

/// Loads an LP field by field, as a checkpoint does, and then as in a rollback.
fn load<M: Model>(saved: &[u8]) -> Result<Process<M>, Box<dyn Error>> {
    let (lp, mut bytes): (Process<M>, _) = (postcard::from_bytes(saved)?, Vec::new());
    snapshot::take(&lp, &mut bytes)?;
    Ok(snapshot::restore(&bytes)?)
}
