//! One host's shards of one checkpoint, compressed and sealed.

use std::ops::Range;
use std::panic::resume_unwind;
use std::thread;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use warpsim_recovery::Label;

use crate::seal::{self, Damaged};

/// Fewer are not worth a thread.
const SHARDS_PER_THREAD: usize = 4;

/// A file that is known to be intact. It is the same on every disk and on the wire.
#[derive(Clone)]
pub struct Parcel {
    label: Label,
    file: Bytes,
}

/// Shards are compressed one by one, so that a host unpacks only those it takes over.
#[derive(Serialize, Deserialize)]
struct Packed {
    lps: Range<u32>,
    compressed: Bytes,
}

impl Parcel {
    /// Packs shards, each with the LPs that it holds.
    pub fn pack<S: Serialize + Sync>(
        label: Label,
        shards: impl IntoIterator<Item = (Range<u32>, S)>,
    ) -> Self {
        let pack = |(lps, shard): &(Range<u32>, S)| {
            let plain = postcard::to_stdvec(shard).expect("a shard is plain data");
            Packed { lps: lps.clone(), compressed: lz4_flex::block::compress_prepend_size(&plain).into() }
        };
        Self { label, file: seal::seal(&(label, side_by_side(&Vec::from_iter(shards), pack))) }
    }

    /// Checks that a file is intact, and is the parcel that it is said to be.
    pub fn check(label: Label, file: Bytes) -> Result<Self, Damaged> {
        seal::check(&file)?;
        (seal::read::<Label>(&file)? == label).then_some(Self { label, file }).ok_or(Damaged)
    }

    fn shards_of(&self, lps: &Range<u32>) -> Result<Vec<Packed>, Damaged> {
        let (_, mut shards): (Label, Vec<Packed>) = seal::read(&self.file)?;
        // A shard with no LPs goes with the LP at which its empty range begins.
        shards.retain(|shard| lps.contains(&shard.lps.start) || shard.lps.contains(&lps.start));
        Ok(shards)
    }

    /// A file of only the shards that hold any of these LPs, to be sent but never stored.
    pub fn excerpt(&self, lps: &Range<u32>) -> Result<Bytes, Damaged> {
        Ok(seal::seal(&(self.label, self.shards_of(lps)?)))
    }

    /// The shards that hold any of these LPs.
    pub fn unpack<S: DeserializeOwned + Send>(&self, lps: &Range<u32>) -> Result<Vec<S>, Damaged> {
        let unpack = |shard: &Packed| {
            postcard::from_bytes(&lz4_flex::block::decompress_size_prepended(&shard.compressed).ok()?).ok()
        };
        side_by_side(&self.shards_of(lps)?, unpack).into_iter().collect::<Option<_>>().ok_or(Damaged)
    }

    /// Its name.
    pub fn label(&self) -> Label {
        self.label
    }

    /// Its bytes.
    pub fn file(&self) -> &Bytes {
        &self.file
    }
}

/// Maps shards on several cores, since a new epoch waits for it.
fn side_by_side<A: Sync, B: Send>(shards: &[A], work: impl Fn(&A) -> B + Sync) -> Vec<B> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let parts = shards.chunks(shards.len().div_ceil(cores).max(SHARDS_PER_THREAD));
    thread::scope(|scope| {
        let threads =
            Vec::from_iter(parts.map(|part| scope.spawn(|| Vec::from_iter(part.iter().map(&work)))));
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
}
