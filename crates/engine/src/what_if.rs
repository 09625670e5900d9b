//! Turning a checkpoint of one design into the checkpoint that another would have reached at that time.
//!
//! The result is an ordinary checkpoint, so nothing that runs or recovers from it knows where it came from.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_model::kernel::{Call, Counters, Effects, Envelope, Key};
use warpsim_model::{Change, Divergence, Event, LpId, Model, Output, Table, TableId, Time};

use crate::block::shard::{OpenShard, Shard};
use crate::count_lps;
use crate::execution::Process;
use crate::ledger::fingerprint;
use crate::lookahead::Lookaheads;
use crate::panics::silence_model_panics;

const BEGINS_OTHERWISE: &str = "has begun otherwise";

/// Converts the checkpoints of an old design for a new one.
pub trait Converter: Sync {
    /// No later checkpoint can be converted.
    fn divergence(&self) -> Divergence;

    /// Converts one shard of the checkpoint at `time`, or says in a clause why that checkpoint is of no use.
    fn convert(&self, shard: Shard, time: Time) -> Result<Shard, String>;

    /// Whether a real event is pending in a converted shard. If that holds for none, the new design's run has ended
    /// before the checkpoint, which is then of no use.
    fn goes_on(&self, shard: &Shard, time: Time) -> bool;
}

/// The converter between two designs whose scenarios differ in these `keys`, unless they differ from time zero.
pub fn converter<'m, M: Model>(
    old: &'m M,
    new: &'m M,
    keys: &[String],
) -> Result<Box<dyn Converter + 'm>, Divergence> {
    silence_model_panics();
    let change = (!keys.is_empty()).then(|| new.change_from(old, keys)).transpose()?;
    let layout = new.layout();
    assert!(layout == old.layout(), "a change that alters the layout must act from time zero");
    let lps = count_lps(&layout);
    Ok(Box::new(Designs { old, new, change, lps, lookaheads: Lookaheads::new(&layout, 0..lps) }))
}

struct Designs<'m, M: Model> {
    old: &'m M,
    new: &'m M,
    /// There is none if the scenarios are the same.
    change: Option<Box<dyn Change<M::Lp> + 'm>>,
    lps: u32,
    lookaheads: Lookaheads,
}

/// An LP as one design starts it. Its first events are listed by their keys and their hashes.
struct Start<M: Model> {
    counters: Counters,
    state: M::Lp,
    events: BTreeMap<(Key, u128), Envelope<M::Event>>,
}

impl<M: Model> Start<M> {
    fn events_not_in<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Envelope<M::Event>> {
        self.events.iter().filter(|(name, _)| !other.events.contains_key(name)).map(|(_, envelope)| envelope)
    }
}

impl<M: Model> Converter for Designs<'_, M> {
    fn divergence(&self) -> Divergence {
        self.change.as_ref().map_or(Divergence::NEVER, |change| change.divergence())
    }

    fn convert(&self, shard: Shard, time: Time) -> Result<Shard, String> {
        let open = || shard.open::<M>(time).map_err(|error| error.to_string());
        let ids = shard.lps.clone().map(LpId);
        let Some(change) = self.change.as_deref() else { return Ok(shard) };
        if shard.lps.is_empty() {
            return self.check_rows(&open()?.ledger.output).map(|()| shard);
        } else if !ids.clone().any(|id| change.may_affect(id)) {
            return Ok(shard);
        }
        let OpenShard { mut processes, mut pending, .. } = open()?;
        let (mut withdrawn, mut added, effects) = (BTreeSet::new(), Vec::new(), &mut Effects::new(self.lps));
        for (id, process) in ids.zip(&mut processes).filter(|&(id, _)| change.may_affect(id)) {
            let [old, new] = self
                .convert_lp(change, id, process, time, effects)
                .map_err(|why| format!("{} {why}", self.new.name(id)))?;
            withdrawn.extend(old.events_not_in(&new).map(|event| event.key));
            added.extend(new.events_not_in(&old).copied());
        }
        pending.retain(|event| !withdrawn.contains(&event.key));
        pending.append(&mut added);
        Ok(Shard::of_lps(shard.lps, processes.iter(), pending))
    }

    fn goes_on(&self, shard: &Shard, time: Time) -> bool {
        shard.open::<M>(time).is_ok_and(|shard| shard.pending.iter().any(|it| !it.event.is_maintenance()))
    }
}

impl<M: Model> Designs<'_, M> {
    /// Converts an LP's state, and returns its old start and its new one.
    fn convert_lp(
        &self,
        change: &dyn Change<M::Lp>,
        id: LpId,
        process: &mut Process<M>,
        time: Time,
        effects: &mut Effects<M>,
    ) -> Result<[Start<M>; 2], String> {
        let mut start = |model| self.start(model, id, effects);
        let (mut old, new) = (start(self.old)?, start(self.new)?);
        let is_to_come = |event: &Envelope<_>| event.to == id && event.key.time() >= time;
        let otherwise = || match change.advice_on_random_numbers() {
            Some(advice) if !old.counters.has_drawn_as(&new.counters) => {
                format!(
                    "has had other random numbers. The change reaches back further than it seems to: {advice}"
                )
            }
            _ => BEGINS_OTHERWISE.into(),
        };
        if !old.events_not_in(&new).chain(new.events_not_in(&old)).all(is_to_come)
            || !process.counters.rebase(&old.counters, &new.counters)
        {
            return Err(otherwise());
        }
        change.apply(&mut process.state, start(self.new)?.state, time)?;
        // Whatever else the two starts differ in would be missing from the converted state.
        change.apply(&mut old.state, start(self.new)?.state, time)?;
        match postcard::to_stdvec(&old.state) == postcard::to_stdvec(&new.state) {
            true => Ok([old, new]),
            false => Err(BEGINS_OTHERWISE.into()),
        }
    }

    fn start(&self, model: &M, id: LpId, effects: &mut Effects<M>) -> Result<Start<M>, String> {
        let call = &mut Call { model, effects, output: &mut Output::default() };
        let Process { counters, state } =
            Process::start(id, &self.lookaheads, call).map_err(|_| "can't start")?;
        let events = effects
            .sends
            .drain(..)
            .map(|envelope| ((envelope.key, fingerprint(&envelope)), envelope))
            .collect();
        Ok(Start { counters, state, events })
    }

    /// The rows that are stored so far must fit the new design's tables.
    fn check_rows(&self, output: &Output<M::Statistics>) -> Result<(), String> {
        let headings =
            |table: &Table| (table.name, Vec::from_iter(table.columns.iter().map(|column| column.name)));
        let (old, new) = (self.old.tables(), self.new.tables());
        let mut written = old.iter().enumerate().filter(|&(id, _)| output.size(TableId(id)).rows > 0);
        match written.find(|&(id, table)| new.get(id).map(headings) != Some(headings(table))) {
            Some((_, table)) => Err(format!("the `{}` table has rows with other columns", table.name)),
            None => Ok(()),
        }
    }
}
