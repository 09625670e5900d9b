//! Finding the events that led to an impossible state, by running the model again. The run is the sequential one, so it is the very run
//! that was published, and nothing has to be recorded beforehand.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::iter::successors;
use std::rc::Rc;

use serde::Serialize;
use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{LpId, Model, Time};

use crate::diagnostic::show;
use crate::sequential::{Pause, Sequential};
use crate::{Diagnostic, count_lps};

/// How many events happen between two reports of progress.
const EVENTS_PER_UPDATE: u64 = 1 << 18;
/// How many events are shown of the chain that ends in an impossible state, and of the LP's own last events.
const CHAIN: usize = 12;
const RECENT: usize = 6;

/// Is told the virtual time, and how many events have happened.
pub type OnProgress<'a> = &'a mut dyn FnMut(Time, u64);

/// Runs a whole model. `watch` is given each event, with what its handler sent, even if it failed.
/// It is first called with no event, and with all that the LPs sent as they started.
fn watch_run<M: Model>(
    model: &M,
    progress: OnProgress,
    mut watch: impl FnMut(Option<&Envelope<M::Event>>, &[Envelope<M::Event>]),
) -> Result<(), Box<Diagnostic>> {
    let mut run = Sequential::new(model);
    let mut first_events = Vec::from_iter(run.pending().copied());
    first_events.sort_unstable_by_key(|envelope| envelope.key);
    watch(None, &first_events);
    drop(first_events);
    while let Pause::BudgetSpent(time) =
        run.run_with(Time::MAX, EVENTS_PER_UPDATE, |lp, envelope, call| {
            let outcome = lp.handle(envelope, call);
            watch(Some(envelope), &call.effects.sends);
            outcome
        })?
    {
        run.take_rows();
        progress(time, run.totals().events());
    }
    Ok(())
}

/// An event on the way to an impossible state.
#[derive(Debug, Serialize)]
pub struct PastEvent {
    /// When it happened.
    pub time_ps: u64,
    /// Where.
    pub lp: String,
    /// What it was.
    pub event: String,
    /// The LP that sent it.
    pub sender: String,
    /// Whether it is in the chain, in which each event sent the next. If not, it only shaped the failed LP's state.
    pub in_chain: bool,
    /// For one in the chain: how many equal events one handler sent to this LP, counting this one.
    pub copies: usize,
}

/// An event, and the one whose handler sent it.
struct Ancestor<E> {
    envelope: Envelope<E>,
    copies: usize,
    parent: Option<Rc<Self>>,
    /// How many are kept, from this one back.
    depth: usize,
}

impl<E: Copy> Ancestor<E> {
    fn new(envelope: Envelope<E>, copies: usize, parent: Option<Rc<Self>>) -> Rc<Self> {
        let depth = 1 + parent.as_ref().map_or(0, |parent| parent.depth);
        Rc::new(Self { envelope, copies, parent, depth })
    }

    /// The part of its chain that is shown, from this one back.
    fn chain(&self) -> impl Iterator<Item = &Self> {
        successors(Some(self), |event| event.parent.as_deref()).take(CHAIN)
    }

    /// Copies that part now and then, so that the rest can be freed.
    fn pruned(self: Rc<Self>) -> Option<Rc<Self>> {
        if self.depth < 2 * CHAIN {
            return Some(self);
        }
        let kept = Vec::from_iter(self.chain());
        kept.iter().rfold(None, |parent, event| Some(Self::new(event.envelope, event.copies, parent)))
    }
}

/// The events that led to a `bug`, in order, ending with the one that failed. The list is empty if the model failed
/// outside any event. There is none if the run does not meet this bug.
pub fn events_before<M: Model>(model: &M, bug: &Diagnostic, progress: OnProgress) -> Option<Vec<PastEvent>> {
    let name = |lp| show(|| model.name(lp));
    let failed_lp = (0..count_lps(&model.layout())).map(LpId).find(|&lp| name(lp) == bug.lp);
    let (mut pending, mut recent, mut last) = (HashMap::<Key, _>::new(), VecDeque::new(), None);
    let hasher = RandomState::new();
    let outcome = watch_run(model, progress, |event, sends| {
        last = event.and_then(|event| pending.remove(&event.key)).and_then(Ancestor::pruned);
        recent.extend(event.filter(|event| Some(event.to) == failed_lp).copied());
        recent.drain(..recent.len().saturating_sub(RECENT));
        let identity =
            |sent: &Envelope<M::Event>| hasher.hash_one((sent.key.owner(model), sent.to, sent.event));
        let mut copies = HashMap::<u64, usize>::new();
        sends.iter().for_each(|sent| *copies.entry(identity(sent)).or_default() += 1);
        for sent in sends {
            pending.insert(sent.key, Ancestor::new(*sent, copies[&identity(sent)], last.clone()));
        }
    });
    match outcome {
        Ok(()) => return bug.is_outside_events().then(Vec::new),
        Err(found) if *found != *bug => return None,
        Err(_) => {}
    }
    let describe = |Envelope { key, to, event }: Envelope<M::Event>, in_chain, copies| {
        let (lp, event, sender) =
            (name(to), show(|| format!("{event:?}")), show(|| model.name(key.sender(model))));
        (key, PastEvent { time_ps: key.time().0, lp, event, sender, in_chain, copies })
    };
    let mut events = BTreeMap::from_iter(recent.into_iter().map(|envelope| describe(envelope, false, 1)));
    let chain = last.iter().flat_map(|last| last.chain());
    events.extend(chain.map(|event| describe(event.envelope, true, event.copies)));
    Some(events.into_values().collect())
}
