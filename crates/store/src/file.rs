//! The contents of checkpoint files and of pieces.

use std::borrow::Cow;
use std::ops::Range;
use std::panic::resume_unwind;
use std::thread::{self, ScopedJoinHandle};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use warpsim_catalog::{CheckpointFileId, CheckpointId, Owners, PieceId};

use crate::checksum::{self, Damaged};

/// Fewer are not worth a thread.
const SHARDS_PER_THREAD: usize = 4;

/// The name of a [`DataFile`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileId {
    /// The state of one host's LPs at a checkpoint.
    Checkpoint(CheckpointFileId),
    /// Rows of tables.
    Piece(PieceId),
}

/// Any file of a store that has a checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Entry {
    /// A piece or a checkpoint file.
    File(FileId),
    /// A commit record.
    Record(CheckpointId),
}

impl From<FileId> for Entry {
    fn from(id: FileId) -> Self {
        Self::File(id)
    }
}

/// A file that is known to be intact. It is the same on every disk and on the wire.
#[derive(Clone)]
pub struct DataFile {
    id: FileId,
    bytes: Bytes,
}

/// Shards are compressed one by one, so that a host unpacks only those it takes over.
#[derive(Serialize, Deserialize)]
struct CompressedShard<'file> {
    lps: Range<u32>,
    #[serde(borrow, with = "serde_bytes")]
    bytes: Cow<'file, [u8]>,
}

impl DataFile {
    fn new(id: FileId, contents: &impl Serialize) -> Self {
        Self { id, bytes: checksum::wrap(&(id, contents)) }
    }

    /// A checkpoint file of these shards, each with the LPs that it holds. `owners` says which file has each LP.
    pub fn of_shards<S: Serialize + Sync>(
        id: CheckpointFileId,
        owners: &Owners,
        shards: &[(Range<u32>, S)],
    ) -> Self {
        let compress = |(lps, shard): &(Range<u32>, S)| {
            let plain = postcard::to_stdvec(shard).expect("a shard is plain data");
            CompressedShard { lps: lps.clone(), bytes: lz4_flex::block::compress_prepend_size(&plain).into() }
        };
        Self::new(FileId::Checkpoint(id), &(owners, map_in_parallel(shards, compress)))
    }

    /// A piece of these packed rows.
    pub fn of_rows(id: PieceId, rows: Vec<u8>) -> Self {
        Self::new(FileId::Piece(id), &Bytes::from(rows))
    }

    /// Checks that the bytes are intact, and are the file that they are said to be.
    pub fn check(id: FileId, bytes: Bytes) -> Result<Self, Damaged> {
        checksum::check(&bytes)?;
        (checksum::read::<FileId>(&bytes)? == id).then_some(Self { id, bytes }).ok_or(Damaged)
    }

    /// Its name.
    pub fn id(&self) -> FileId {
        self.id
    }

    /// Its bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The packed rows of a piece.
    pub fn rows(&self) -> Result<&[u8], Damaged> {
        checksum::read::<(FileId, &[u8])>(&self.bytes).map(|(_, rows)| rows)
    }

    /// Which file of this one's checkpoint has each LP.
    pub fn owners(&self) -> Result<Owners, Damaged> {
        checksum::read::<(FileId, Owners)>(&self.bytes).map(|(_, owners)| owners)
    }

    /// The shards of a checkpoint file that hold any of these LPs.
    pub fn shards<S: DeserializeOwned + Send>(&self, lps: &[Range<u32>]) -> Result<Vec<S>, Damaged> {
        let decompress = |shard: &CompressedShard| {
            postcard::from_bytes(&lz4_flex::block::decompress_size_prepended(&shard.bytes).ok()?).ok()
        };
        map_in_parallel(&self.compressed_shards(lps)?, decompress)
            .into_iter()
            .collect::<Option<_>>()
            .ok_or(Damaged)
    }

    /// A checkpoint file of only those shards, to be sent but never stored.
    pub fn excerpt(&self, lps: &[Range<u32>]) -> Result<Self, Damaged> {
        Ok(Self::new(self.id, &(self.owners()?, self.compressed_shards(lps)?)))
    }

    fn compressed_shards(&self, lps: &[Range<u32>]) -> Result<Vec<CompressedShard<'_>>, Damaged> {
        let (_, _, mut shards): (FileId, Owners, Vec<CompressedShard>) = checksum::read(&self.bytes)?;
        // A shard with no LPs goes with the LP at which its empty range begins.
        shards.retain(|shard| {
            lps.iter().any(|lps| lps.contains(&shard.lps.start) || shard.lps.contains(&lps.start))
        });
        Ok(shards)
    }
}

/// Uses several cores, since a new epoch waits for it.
fn map_in_parallel<A: Sync, B: Send>(shards: &[A], work: impl Fn(&A) -> B + Sync) -> Vec<B> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let parts = shards.chunks(shards.len().div_ceil(cores).max(SHARDS_PER_THREAD));
    let map = &|part: &[A]| Vec::from_iter(part.iter().map(&work));
    thread::scope(|scope| {
        // Other programs may have used up the limit on processes for a moment. Then this thread does the work.
        let start = |part| thread::Builder::new().spawn_scoped(scope, move || map(part)).map_err(|_| part);
        let threads = Vec::from_iter(parts.map(start));
        let join = |thread: ScopedJoinHandle<_>| thread.join().unwrap_or_else(|panic| resume_unwind(panic));
        threads.into_iter().flat_map(|thread| thread.map_or_else(map, join)).collect()
    })
}
