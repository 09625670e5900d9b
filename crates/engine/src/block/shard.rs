//! A cut at an exact virtual time, saved by ranges of LPs so that any partition can load it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{Event, LpId, Model, Output, Time};

use super::{Lp, Turn};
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
    /// The rest, which only a worker can read. The worker compresses it, while it is still in its cache.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// Shards that do not hold what a worker needs.
#[derive(Debug, thiserror::Error)]
#[error("the checkpoint is damaged or incomplete at LP {0}")]
pub struct Damaged(pub(crate) u32);

/// What a shard's bytes hold. The pending events are [batches](wire), which take half the room that serde would.
type Contents<'b, M> = (Vec<Process<M>>, &'b [u8], Option<Output<<M as Model>::Statistics>>);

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
        let plain = decompress(&self.bytes).ok_or(Damaged(self.lps.start))?;
        let mut rest = &plain[..];
        let mut ledger = Ledger { totals: self.totals, ..Ledger::default() };
        // One LP at a time takes no memory but that of the last, so threads do not wait for each other's allocations.
        for id in self.lps.clone().take(self.take(&mut rest)?) {
            let lp: Process<M> = self.take(&mut rest)?;
            ledger.finish_early(model, std::iter::once((id, &lp.state)), time);
        }
        let (_, output): (&[u8], Option<Output<M::Statistics>>) = self.take(&mut rest)?;
        ledger.output.merge(output.unwrap_or_default());
        Ok(ledger)
    }

    /// Takes the next part of its [`Contents`] off the `rest` of them.
    fn take<'b, T: Deserialize<'b>>(&self, rest: &mut &'b [u8]) -> Result<T, Damaged> {
        let (part, after) =
            attempt(|| postcard::take_from_bytes(rest).ok()).ok_or(Damaged(self.lps.start))?;
        *rest = after;
        Ok(part)
    }

    /// The shard of some LPs, and the events that are pending at them.
    pub(crate) fn of_lps<'a, M: Model>(
        lps: Range<u32>,
        processes: impl Iterator<Item = &'a Process<M>>,
        pending: Vec<Envelope<M::Event>>,
    ) -> Self {
        let (processes, mut bytes) = (Vec::from_iter(processes), Vec::new());
        hook("a state's or an event's `Serialize`", || {
            wire::append(&(processes, Bytes::new(&encode(pending)), None::<()>), &mut bytes)
        });
        Self { lps, totals: Totals::default(), bytes: compress(&bytes) }
    }

    /// Reads a shard of the checkpoint at `time`.
    pub(crate) fn open<M: Model>(&self, time: Time) -> Result<OpenShard<M>, Damaged> {
        let read = || {
            let plain = decompress(&self.bytes)?;
            let (processes, pending, output): Contents<M> = postcard::from_bytes(&plain).ok()?;
            let pending = decode(pending)?;
            let belongs =
                |envelope: &Envelope<_>| self.lps.contains(&envelope.to.0) && envelope.key.time() >= time;
            let is_whole = self.lps.start <= self.lps.end
                && processes.len() == self.lps.len()
                && pending.iter().all(belongs);
            let ledger = Ledger { totals: self.totals, output: output.unwrap_or_default(), failure: None };
            is_whole.then_some(OpenShard { processes, pending, ledger })
        };
        attempt(read).ok_or(Damaged(self.lps.start))
    }

    /// A part of the ledger, to be loaded with the LP `beside`.
    pub(crate) fn of_ledger<M: Model>(ledger: &Ledger<M::Statistics>, beside: u32) -> Self {
        let (none, mut bytes): (&[()], _) = (&[], Vec::new());
        wire::append(&(none, none, Some(&ledger.output)), &mut bytes);
        Self { lps: beside..beside, totals: ledger.totals, bytes: compress(&bytes) }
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
        let OpenShard { processes, mut pending, ledger } = shard.open::<M>(time).ok()?;
        let processes = shard.lps.clone().zip(processes).filter(|(id, _)| mine.contains(id));
        self.block.lps.extend(processes.map(|(_, process)| Lp::new(process)));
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

fn compress(plain: &[u8]) -> Vec<u8> {
    let mut bytes = lz4_flex::block::compress_prepend_size(plain);
    bytes.shrink_to_fit();
    bytes
}

fn decompress(bytes: &[u8]) -> Option<Vec<u8>> {
    /// LZ4 can do no better, so a greater stated size is false.
    const BEST_RATIO: usize = 255;
    let (size, compressed) = lz4_flex::block::uncompressed_size(bytes).ok()?;
    (size <= compressed.len() * BEST_RATIO).then(|| lz4_flex::block::decompress(compressed, size).ok())?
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
