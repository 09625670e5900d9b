//! A cut at an exact virtual time, saved by ranges of LPs so that any partition can load it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use warpsim_model::kernel::{Envelope, Key, snapshot};
use warpsim_model::{Event, LpId, Model, Output, Time};

use super::{Lp, Turn, packing};
use crate::execution::Process;
use crate::panics::{attempt, hook};
use crate::wire::{self, Codec, Dictionary, Entry, Malformed};
use crate::{Ledger, Totals};

/// Some or all of a run's state just before `time`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Exactly the events before this time have happened.
    pub time: Time,
    /// In any order.
    pub shards: Vec<Shard>,
}

/// One block's LPs and the events that are pending at them, or else one worker's part of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The LPs. A part of the ledger has none, and goes with the LP at which its empty range begins.
    pub lps: Range<u32>,
    /// The totals of its part of the ledger. Those of a whole checkpoint add up to the run's so far.
    pub totals: Totals,
    /// The rest, which only a worker can read.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// Shards that do not hold what a worker needs.
#[derive(Debug, thiserror::Error)]
#[error("the checkpoint is damaged or incomplete at LP {0}")]
pub struct Damaged(pub(crate) u32);

/// What a shard's bytes begin with. The pending events are [batches](wire), which take half the room that serde would.
type Head<'b, M> = (&'b [u8], Option<Output<<M as Model>::Statistics>>);

/// Its LPs follow in *runs*: how many they are, and their states, [packed](packing). A run ends once it has this many bytes, so
/// that it stays in the cache, and a block that has only a part of the shard can pass over the rest.
const RUN: usize = 256 << 10;

/// What a shard holds.
pub(crate) struct OpenShard<M: Model> {
    pub processes: Vec<Process<M>>,
    pub pending: Vec<Envelope<M::Event>>,
    pub ledger: Ledger<M::Statistics>,
}

impl Shard {
    /// Whether those who run `lps` need it.
    pub fn overlaps(&self, lps: &Range<u32>) -> bool {
        lps.contains(&self.lps.start) || self.lps.start.max(lps.start) < self.lps.end.min(lps.end)
    }

    /// What it adds to the partial result of its checkpoint, which was taken at `time`.
    pub fn partial_ledger<M: Model>(&self, model: &M, time: Time) -> Result<Ledger<M::Statistics>, Damaged> {
        let damaged = || Damaged(self.lps.start);
        let ((_, output), runs) = self.split::<M>().ok_or_else(damaged)?;
        let mut ledger = Ledger { totals: self.totals, ..Ledger::default() };
        // One LP at a time takes no memory but that of the last, so threads do not wait for each other's allocations.
        let finish = |id, lp: Process<M>| ledger.finish_early(model, std::iter::once((id, &lp.state)), time);
        self.read_lps(runs, &self.lps, finish).ok_or_else(damaged)?;
        ledger.output.merge(output.unwrap_or_default());
        Ok(ledger)
    }

    /// The shard of some LPs, and the events that are pending at them.
    pub(crate) fn of_lps<'a, M: Model>(
        lps: Range<u32>,
        processes: impl Iterator<Item = &'a Process<M>>,
        pending: Vec<Envelope<M::Event>>,
    ) -> Self {
        let mut processes = processes.peekable();
        let (mut bytes, mut plain, mut ends, mut packed) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        hook("a state's or an event's `Serialize`", || {
            wire::append(&(Bytes::new(&encode(pending)), None::<()>), &mut bytes);
            while let Some(process) = processes.next() {
                snapshot::save(process, &mut plain).expect("states must be serialisable");
                ends.push(plain.len());
                if plain.len() >= RUN || processes.peek().is_none() {
                    packing::pack(&mut plain, &ends, &mut packed);
                    wire::append(&(ends.len(), Bytes::new(&packed)), &mut bytes);
                    plain.clear();
                    ends.clear();
                    packed.clear();
                }
            }
        });
        bytes.shrink_to_fit();
        Self { lps, totals: Totals::default(), bytes }
    }

    /// A part of the ledger, to be loaded with the LP `beside`.
    pub(crate) fn of_ledger<M: Model>(ledger: &Ledger<M::Statistics>, beside: u32) -> Self {
        let mut bytes = Vec::new();
        wire::append(&(Bytes::new(&[]), Some(&ledger.output)), &mut bytes);
        Self { lps: beside..beside, totals: ledger.totals, bytes }
    }

    /// Reads a shard of the checkpoint at `time`.
    pub(crate) fn open<M: Model>(&self, time: Time) -> Result<OpenShard<M>, Damaged> {
        let mut processes = Vec::new();
        let rest = self.open_part(time, &self.lps, |_, process| processes.push(process));
        rest.map(|rest| OpenShard { processes, ..rest }).ok_or(Damaged(self.lps.start))
    }

    /// Likewise, but only the `wanted` LPs are read, and handed over one by one.
    fn open_part<M: Model>(
        &self,
        time: Time,
        wanted: &Range<u32>,
        take: impl FnMut(u32, Process<M>),
    ) -> Option<OpenShard<M>> {
        let ((pending, output), runs) = self.split::<M>()?;
        self.read_lps(runs, wanted, take)?;
        let pending = attempt(|| decode(pending))?;
        let belongs =
            |envelope: &Envelope<_>| self.lps.contains(&envelope.to.0) && envelope.key.time() >= time;
        let ledger = Ledger { totals: self.totals, output: output.unwrap_or_default(), failure: None };
        pending.iter().all(belongs).then_some(OpenShard { processes: Vec::new(), pending, ledger })
    }

    fn split<M: Model>(&self) -> Option<(Head<'_, M>, &[u8])> {
        attempt(|| postcard::take_from_bytes(&self.bytes).ok())
    }

    /// It fails unless the `runs` have as many LPs as the shard.
    fn read_lps<M: Model>(
        &self,
        mut runs: &[u8],
        wanted: &Range<u32>,
        mut take: impl FnMut(u32, Process<M>),
    ) -> Option<()> {
        let (mut next, mut plain) = (self.lps.start, Vec::new());
        while !runs.is_empty() {
            let ((count, packed), rest): ((u32, &[u8]), _) = postcard::take_from_bytes(runs).ok()?;
            let ids = next..next.checked_add(count).filter(|&end| end <= self.lps.end)?;
            (next, runs) = (ids.end, rest);
            if ids.start < wanted.end && wanted.start < ids.end {
                packing::unpack(packed, &mut plain)?;
                let mut rest = &plain[..];
                for id in ids {
                    let process = attempt(|| snapshot::load(&mut rest).ok())?;
                    if wanted.contains(&id) {
                        take(id, process);
                    }
                }
            }
        }
        (next == self.lps.end).then_some(())
    }
}

impl<M: Model> Turn<'_, M> {
    /// Saves the block, in which exactly the events before `time` have happened. Only a false report can leave any undone.
    pub fn cut(&mut self, time: Time) -> Result<Shard, Malformed> {
        self.disband_groups();
        self.commit_before(Key::at(time));
        let (block, pending) = (&*self.block, self.block.calendar.events());
        if !block.history.is_empty() || pending.iter().any(|envelope| envelope.key.time() < time) {
            return Err(Malformed::Cut(Key::at(time)));
        }
        Ok(Shard::of_lps(block.ids.clone(), block.lps.iter().map(|lp| &lp.process), pending))
    }

    /// Loads the block from a checkpoint that has at least the shards that overlap it.
    pub fn resume(&mut self, checkpoint: &Checkpoint) -> Result<(), Damaged> {
        let mine = self.block.ids.clone();
        self.block.lps.reserve_exact(mine.len());
        let mut shards = Vec::from_iter(checkpoint.shards.iter().filter(|shard| shard.overlaps(&mine)));
        shards.sort_by_key(|shard| (shard.lps.start, shard.lps.end));
        let mut next = mine.start;
        for shard in shards {
            if shard.lps.start.max(mine.start) != next {
                return Err(Damaged(next));
            }
            attempt(|| self.load(shard, checkpoint.time)).ok_or(Damaged(next))?;
            next = shard.lps.end.min(mine.end);
        }
        if next == mine.end { Ok(()) } else { Err(Damaged(next)) }
    }

    fn load(&mut self, shard: &Shard, time: Time) -> Option<()> {
        let mine = self.block.ids.clone();
        let OpenShard { mut pending, ledger, .. } =
            shard.open_part::<M>(time, &mine, |_, process| self.block.lps.push(Lp::new(process)))?;
        pending.retain(|envelope| mine.contains(&envelope.to.0));
        let real = pending.iter().filter(|envelope| !envelope.event.is_maintenance());
        self.worker.last_real = real.map(|envelope| envelope.key).fold(self.worker.last_real, Key::max);
        self.block.calendar.extend(&pending);
        if mine.contains(&shard.lps.start) {
            self.worker.ledger.merge(ledger);
        }
        Some(())
    }
}

/// Events that follow each other on a link differ least, so they are put in that order.
fn encode<E: Event>(events: Vec<Envelope<E>>) -> Vec<u8> {
    let link = |event: &Envelope<E>| {
        u64::from(event.to.0) << 32 | (event.key.to_plain()[1] % u64::from(LpId::LIMIT))
    };
    let mut order = Vec::from_iter(events.iter().map(|event| (link(event), event)));
    order.sort_by_key(|&(link, _)| link);
    let (mut codec, mut dictionary, mut batches) = (Codec::new(true), Dictionary::default(), Vec::new());
    order.into_iter().for_each(|(_, &event)| codec.push(Entry::Event(event), &mut dictionary, &mut batches));
    codec.finish(&mut dictionary, &mut batches);
    batches
}

fn decode<E: Event>(batches: &[u8]) -> Option<Vec<Envelope<E>>> {
    let mut events = Vec::new();
    let collect = |entry| match entry {
        Entry::Event(event) => {
            events.push(event);
            Ok(())
        }
        _ => Err(Malformed::Framing),
    };
    Codec::default().read(batches, &mut Dictionary::default(), collect).ok().map(|()| events)
}
