//! Sorts flows by their source as they are read, in about a dozen bytes each.

use std::io;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Time};

use super::draft::Draft;
use super::fields::{Flaw, at};
use super::piles::Piles;
use super::section::{Compiler, Operation};
use crate::traffic::batches;
use crate::traffic::trace::operation::{Action, Place};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Flow {
    pub to: u32,
    pub size: Bytes,
    pub not_before: Time,
    pub line: u32,
}

impl Flow {
    pub fn labelled(self, label: &str) -> Operation<'_> {
        let Self { to, size, not_before, line } = self;
        Operation { label, action: Action::Flow { to, size, not_before }, line }
    }
}

/// Items go first into so many bins of neighbouring ranks, whose ends stay in the cache. Each bin is then sorted by itself.
const BINS: u32 = 256;

pub struct Spool<T> {
    /// How many places each rank has taken.
    counts: Vec<u32>,
    ranks_in_bin: u32,
    /// Items one after another, each with its rank's place in the bin.
    bins: Piles,
    items: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Spool<T> {
    /// For no more than so many ranks.
    pub fn new(ranks: u32) -> Self {
        let (counts, bins) = (vec![0; ranks as usize], Piles::new(BINS as usize));
        Self { counts, ranks_in_bin: ranks.div_ceil(BINS), bins, items: PhantomData }
    }

    pub fn push(&mut self, rank: u32, item: &T) -> Place {
        let entry = (rank % self.ranks_in_bin, item);
        self.bins.add((rank / self.ranks_in_bin) as usize, |bin| {
            _ = postcard::to_io(&entry, bin).expect("it is written to memory")
        });
        self.take_place(rank)
    }

    /// A rank's next place. Once all items have been pushed, it is for an operation that is to follow them.
    pub fn take_place(&mut self, rank: u32) -> Place {
        let count = &mut self.counts[rank as usize];
        Place { rank, index: std::mem::replace(count, count.saturating_add(1)) }
    }

    /// Has `fill` compile each rank that has any items.
    pub fn compile(
        mut self,
        mut draft: Draft,
        mtu: Bytes,
        fill: impl Fn(u32, &mut dyn Iterator<Item = T>, &mut Compiler) + Sync,
    ) -> Result<Draft, Flaw> {
        let ranks = self.ranks_in_bin as usize;
        let compile = |(first, bin): (u32, io::Result<Vec<u8>>)| {
            let bin = bin.map_err(|error| {
                at(1, "set TMPDIR to a sound disk")(format!("{error}, in a temporary file"))
            })?;
            let mut by_rank = vec![Vec::new(); ranks];
            entries::<T>(&bin).for_each(|(place, _, bytes)| by_rank[place as usize].extend_from_slice(bytes));
            drop(bin);
            let mut compiler = Compiler::new(mtu);
            let section = |(rank, own): (u32, Vec<u8>)| {
                fill(rank, &mut entries(&own).map(|(_, item, _)| item), &mut compiler);
                compiler.finish(rank)
            };
            Ok(Vec::from_iter((first..).zip(by_rank).filter(|(_, own)| !own.is_empty()).map(section)))
        };
        let bins = (0..BINS as usize).map(|bin| ((bin * ranks) as u32, self.bins.take(bin)));
        let bins = bins.filter(|(_, bin)| !bin.as_ref().is_ok_and(Vec::is_empty));
        batches::map(
            bins,
            |(_, bin)| bin.as_ref().map_or(0, Vec::len),
            compile,
            |all| all.into_iter().try_for_each(|it| draft.add(it)),
        )?;
        Ok(draft)
    }
}

/// Each has its rank's place in the bin, its item and all its bytes.
fn entries<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = (u32, T, &[u8])> {
    std::iter::from_fn(move || {
        let ((place, item), rest) = postcard::take_from_bytes(bytes).ok()?;
        Some((place, item, bytes.split_off(..bytes.len() - rest.len())?))
    })
}

/// A list of flows that wait only for their time. It has as many ranks as they name.
pub struct Flows {
    spool: Spool<Flow>,
    /// With the first line that names the last.
    ranks: (u32, u32),
}

impl Flows {
    pub fn new(endpoints: u32) -> Self {
        Self { spool: Spool::new(endpoints), ranks: (0, 0) }
    }

    /// Each comes with its source.
    pub fn extend(&mut self, flows: impl IntoIterator<Item = (u32, Flow)>) {
        for (from, flow) in flows {
            self.spool.push(from, &flow);
            if from.max(flow.to) >= self.ranks.0 {
                self.ranks = (from.max(flow.to) + 1, flow.line);
            }
        }
    }

    pub fn compile(self, mtu: Bytes) -> Result<Draft, Flaw> {
        self.spool.compile(Draft::new(self.ranks.0, self.ranks.1), mtu, |_, flows, compiler| {
            flows.for_each(|flow| compiler.add(flow.labelled(""), 0, []))
        })
    }
}
