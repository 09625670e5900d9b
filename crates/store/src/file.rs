//! The contents of checkpoint files and of pieces.

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use warpsim_catalog::{CheckpointFileId, CheckpointId, Owners, PieceId};

use crate::checksum::{self, Damaged};

/// The name of a [`DataFile`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FileId {
    /// The state of one host's LPs at a checkpoint.
    Checkpoint(CheckpointFileId),
    /// Rows of tables.
    Piece(PieceId),
}

impl FileId {
    /// The piece that it is, if any.
    pub fn piece(self) -> Option<PieceId> {
        if let Self::Piece(id) = self { Some(id) } else { None }
    }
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

/// Says which scenario and build a [`DataFile`] is of. It is under the file's checksum, so it goes wherever that is copied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobMark([u8; 16]);

impl JobMark {
    /// That of the job whose work is saved under this name.
    pub fn new(saved_name: &str) -> Self {
        Self(*blake3::hash(saved_name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// A file that is known to be intact. It is the same on every disk and on the wire.
#[derive(Clone)]
pub struct DataFile {
    id: FileId,
    job: JobMark,
    bytes: Bytes,
}

/// Shards are encoded one by one, so that a host decodes only those it takes over.
#[derive(Serialize, Deserialize)]
struct EncodedShard<'file> {
    lps: Range<u32>,
    #[serde(with = "serde_bytes")]
    bytes: &'file [u8],
}

impl DataFile {
    fn new(job: JobMark, id: FileId, contents: &impl Serialize) -> Self {
        Self { id, job, bytes: checksum::wrap(&(id, job, contents)) }
    }

    /// A checkpoint file of these shards, each with the LPs that it holds. `owners` says which file has each LP.
    pub fn of_shards<S: Serialize>(
        job: JobMark,
        id: CheckpointFileId,
        owners: &Owners,
        shards: &[(Range<u32>, S)],
    ) -> Self {
        Self::of_shards_in(Vec::new(), job, id, owners, shards)
    }

    /// Likewise in the [`room`](Self::into_room) of another file.
    pub fn of_shards_in<S: Serialize>(
        room: Vec<u8>,
        job: JobMark,
        id: CheckpointFileId,
        owners: &Owners,
        shards: &[(Range<u32>, S)],
    ) -> Self {
        // With its length before it, a shard reads back as an `EncodedShard`, and is copied only once.
        let shards =
            Vec::from_iter(shards.iter().map(|(lps, shard)| (lps, checksum::encoded_size(shard), shard)));
        let id = FileId::Checkpoint(id);
        Self { id, job, bytes: checksum::wrap_in(room, &(id, job, (owners, shards))) }
    }

    /// Its memory, emptied, unless that is still in use.
    pub fn into_room(self) -> Option<Vec<u8>> {
        let mut room = Vec::from(self.bytes.try_into_mut().ok()?);
        room.clear();
        Some(room)
    }

    /// A piece of these packed rows.
    pub fn of_rows(job: JobMark, id: PieceId, rows: Vec<u8>) -> Self {
        Self::new(job, FileId::Piece(id), &Bytes::from(rows))
    }

    /// Checks that the bytes are intact, and are the file that they are said to be.
    pub fn check(id: FileId, bytes: Bytes) -> Result<Self, Damaged> {
        checksum::check(&bytes)?;
        let (name, job): (FileId, JobMark) = checksum::read(&bytes)?;
        (name == id).then_some(Self { id, job, bytes }).ok_or(Damaged)
    }

    /// Whose it is.
    pub fn job(&self) -> JobMark {
        self.job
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
        checksum::read::<(FileId, JobMark, &[u8])>(&self.bytes).map(|(.., rows)| rows)
    }

    /// Which file of this one's checkpoint has each LP.
    pub fn owners(&self) -> Result<Owners, Damaged> {
        checksum::read::<(FileId, JobMark, Owners)>(&self.bytes).map(|(.., owners)| owners)
    }

    /// The shards of a checkpoint file that hold any of these LPs.
    pub fn shards<S: DeserializeOwned>(&self, lps: &[Range<u32>]) -> Result<Vec<S>, Damaged> {
        let decode = |shard: EncodedShard| postcard::from_bytes(shard.bytes).map_err(|_| Damaged);
        self.encoded_shards(lps)?.into_iter().map(decode).collect()
    }

    /// A checkpoint file of only those shards, to be sent but never stored.
    pub fn excerpt(&self, lps: &[Range<u32>]) -> Result<Self, Damaged> {
        Ok(Self::new(self.job, self.id, &(self.owners()?, self.encoded_shards(lps)?)))
    }

    fn encoded_shards(&self, lps: &[Range<u32>]) -> Result<Vec<EncodedShard<'_>>, Damaged> {
        let (.., mut shards): (FileId, JobMark, Owners, Vec<EncodedShard>) = checksum::read(&self.bytes)?;
        // A shard with no LPs goes with the LP at which its empty range begins.
        shards.retain(|shard| {
            lps.iter().any(|lps| lps.contains(&shard.lps.start) || shard.lps.contains(&lps.start))
        });
        Ok(shards)
    }
}
