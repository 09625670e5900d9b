//! Replaying a finished run on all the cores of one process, while every event is watched.
//!
//! A watcher can't be rolled back, so this engine never speculates. The model is cut into parts, which each run one
//! lookahead of virtual time, and then exchange their mail.

mod cutting;
mod part;
mod watcher;

use std::ops::Range;
use std::sync::Mutex;

use rayon::prelude::*;
use warpsim_model::kernel::Key;
use warpsim_model::{Model, Time};

use self::part::{Part, Scratch, Shared};
pub use self::watcher::Watcher;
use crate::Totals;
use crate::block::shard::Checkpoint;
use crate::lookahead::Lookaheads;
use crate::panics::silence_model_panics;
use crate::retrace::OnProgress;

/// After a round with fewer events than this, the next is left to one thread.
const SOLO_ROUND: u64 = 1000;
/// A run takes at least so many rounds, so that its progress can be shown.
const FEWEST_ROUNDS: u64 = 100;

/// The run that is replayed.
pub struct Original<'a> {
    /// How many real events it had.
    pub events: u64,
    /// The time of the last.
    pub end: Time,
    /// One of its checkpoints, to start from in place of time zero.
    pub checkpoint: Option<&'a Checkpoint>,
}

/// Replays a run, with a watcher for each range of LPs. It returns them in order with the totals of the whole run, unless the
/// model fails or the checkpoint is damaged.
pub fn replay<M: Model<Lp: Send, Event: Send, Observation: Send, Statistics: Send>, W: Watcher<M>>(
    model: &M,
    Original { events, end, checkpoint }: Original,
    watcher_of: impl Fn(Range<u32>) -> W + Sync,
    progress: OnProgress,
) -> Option<(Vec<W>, Totals)> {
    silence_model_panics();
    let layout = model.layout();
    let (bounds, lookahead) = cutting::cut(&layout);
    let (ranges, lps) = (Vec::from_iter(bounds.windows(2).map(|pair| pair[0]..pair[1])), *bounds.last()?);
    let homes = (0..).zip(&ranges).flat_map(|(part, ids)| ids.clone().map(move |_| part)).collect();
    let shared = &Shared { model, lookaheads: Lookaheads::new(&layout, 0..lps), homes };
    let scratch = Vec::from_iter((0..rayon::current_num_threads()).map(|_| Mutex::new(Scratch::new(lps))));
    let own_scratch = || scratch[rayon::current_thread_index().unwrap_or(0)].lock().ok();

    let begin = |ids: &Range<u32>| {
        let now = checkpoint.map_or(Time::ZERO, |checkpoint| checkpoint.time);
        let mut part = Part::new(ids.clone(), ranges.len(), watcher_of(ids.clone()), now);
        match checkpoint {
            Some(checkpoint) => part.load(checkpoint)?,
            None => part.start(shared, &mut *own_scratch()?)?,
        }
        Some(part)
    };
    let mut parts: Vec<_> = ranges.par_iter().map(begin).collect::<Option<_>>()?;

    let (step, mut events_before) = (lookahead.min(Time(end.0 / FEWEST_ROUNDS + 1)), 0);
    loop {
        let (has_mail, mut totals) = (deliver(&mut parts), Totals::default());
        parts.iter().for_each(|part| totals.merge(part.totals));
        let next = parts.iter().map(|part| part.next).min().unwrap_or(Key::MAX);
        let horizon = match next.time() {
            now if now < end => Key::at(end.min(now.saturating_add(step))),
            // Maintenance events that follow the last real one never happen, so the last instant is taken event by event.
            now if now == end && totals.events() < events => next.next(),
            _ if has_mail => Key::ZERO,
            _ => return Some((parts.into_iter().map(|part| part.watcher).collect(), totals)),
        };
        progress(next.time().min(end), totals.events());
        let turn = |part: &mut Part<M, W>| match part.next < horizon || !part.inbox.in_use.is_empty() {
            true => part.turn(horizon, shared, &mut *own_scratch()?),
            false => Some(()),
        };
        match totals.events() - std::mem::replace(&mut events_before, totals.events()) {
            ..SOLO_ROUND => parts.iter_mut().try_for_each(turn)?,
            _ => parts.par_iter_mut().with_max_len(1).try_for_each(turn)?,
        }
    }
}

/// Exchanges each full parcel for the recipient's empty one, and says whether there were any.
fn deliver<M: Model, W: Watcher<M>>(parts: &mut [Part<M, W>]) -> bool {
    let mut has_mail = false;
    for sender in 0..parts.len() {
        while let Some(recipient) = parts[sender].outbox.in_use.pop() {
            let [from, to] = parts.get_disjoint_mut([sender, recipient]).expect("mail is for other parts");
            std::mem::swap(&mut from.outbox.parcels[recipient], &mut to.inbox.parcels[sender]);
            to.inbox.in_use.push(sender);
            has_mail = true;
        }
    }
    has_mail
}
