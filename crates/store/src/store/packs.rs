//! Many small pieces in one file. A run leaves a piece on each disk at each checkpoint, and a file costs a sync, a link and a
//! line of every listing, however small it is. Only a host's disk has packs, and a piece is read and listed alike wherever it is.
//!
//! ```text
//! the header's length | the header: each piece's name and length, with a checksum | the pieces, as their own files would be
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::pin::pin;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::{Either, select};
use futures_util::{TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rustix::fs::{Advice, fadvise};
use tokio::sync::oneshot;
use warpsim_catalog::PieceId;

use super::{Store, lock};
use crate::error::explain;
use crate::{DataFile, Error, FileId, checksum, name, own};

/// A pack has at most so many pieces, and ends once it has so many bytes.
pub const PIECES_IN_A_PACK: usize = 256;
const BYTES_IN_A_PACK: usize = 8 << 20;
/// A larger piece costs its bytes, so it stays a file.
const SMALL: u64 = 256 << 10;
/// A listing of packs is trusted for this long. Another process's merge leaves the pieces' own files for longer.
const FRESH: Duration = Duration::from_secs(1);
/// So many packs may hang at once, and hold a listing up no longer than one.
const HEADERS_AT_ONCE: usize = 8;

/// What one [merge](Store::merge_pieces) leaves for the next.
#[derive(Default)]
pub struct Merging {
    packed: Vec<PieceId>,
    passed_over: BTreeSet<PieceId>,
}

/// A pack that is open, with the place and the length of each piece.
struct Pack(File, Vec<(PieceId, u64, usize)>);

impl Pack {
    /// One whose header is damaged has no pieces.
    fn open(path: &std::path::Path) -> io::Result<Self> {
        let (file, mut length, mut header) = (own::open(path)?, Vec::new(), Vec::new());
        (&file).take(2).read_to_end(&mut length)?;
        (&file).take(length.try_into().map_or(0, u16::from_le_bytes).into()).read_to_end(&mut header)?;
        let pieces = checksum::check(&header).and_then(|()| checksum::read::<Vec<(PieceId, usize)>>(&header));
        let mut end = 2 + header.len() as u64;
        let place = |(id, length)| {
            end += length as u64;
            (id, end - length as u64, length)
        };
        Ok(Self(file, pieces.unwrap_or_default().into_iter().map(place).collect()))
    }

    /// There is none if it is damaged.
    fn read(&self, id: PieceId) -> io::Result<Option<DataFile>> {
        let Ok(found) = self.1.binary_search_by_key(&id, |&(id, ..)| id) else { return Ok(None) };
        let ((_, place, length), id) = (self.1[found], FileId::Piece(id));
        let mut bytes = vec![0; length];
        match self.0.read_exact_at(&mut bytes, place) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            read => read.map(|()| DataFile::check(id, bytes.into()).ok()),
        }
    }
}

fn read_if_small(path: &std::path::Path, id: PieceId) -> Option<DataFile> {
    let (file, mut bytes) = (own::open(path).ok()?, Vec::new());
    file.metadata().ok().filter(|found| found.len() <= SMALL)?;
    (&file).read_to_end(&mut bytes).ok()?;
    DataFile::check(FileId::Piece(id), bytes.into()).ok()
}

impl Store {
    fn folder_with_packs(&self) -> Option<&PathBuf> {
        self.folder.as_ref().filter(|_| !self.is_shared())
    }

    fn packs_with(&self, id: PieceId) -> Vec<Path> {
        let packs = lock(&self.packs);
        let with_it = packs.contents.iter().filter(|(_, pieces)| pieces.binary_search(&id).is_ok());
        with_it.map(|(path, _)| path.clone()).collect()
    }

    async fn use_pack<T: Send + 'static>(
        &self,
        path: &Path,
        task: impl Fn(Pack) -> io::Result<T> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let attempt = || {
            let (file, task) = (self.folder.clone().unwrap_or_default().join(path.as_ref()), task.clone());
            let (work, (sender, receiver)) = (move || task(Pack::open(&file)?), oneshot::channel());
            // A runtime would wait for a thread of its own as it ends, and this one may hang.
            let apart = work.clone();
            let thread = thread::Builder::new().spawn(move || _ = sender.send(apart()));
            async move {
                let done = match thread {
                    Ok(_) => receiver.await.unwrap_or_else(|error| Err(io::Error::other(error))),
                    Err(_) => work(),
                };
                done.map_err(|error| explain(format!("{}/{path}", self.place), error.into()))
            }
        };
        self.patiently(attempt).await.map_err(|error| match error {
            Error::Other(file, cause) => Error::Unreadable(file, cause),
            error => error,
        })
    }

    async fn pieces_in(&self, path: &Path) -> Result<Vec<PieceId>, Error> {
        let pieces = self.use_pack(path, |pack| Ok(Vec::from_iter(pack.1.iter().map(|it| it.0)))).await?;
        if pieces.is_empty() { Err(Error::Damaged(format!("{}/{path}", self.place))) } else { Ok(pieces) }
    }

    /// Reads the headers that have failed again. Returns the name of one that no longer does.
    pub async fn try_packs_again(&self) -> Option<String> {
        let (failed, mut returned) = (lock(&self.packs).failed.clone(), None);
        for path in failed {
            match self.pieces_in(&path).await {
                Ok(pieces) => {
                    lock(&self.packs).contents.insert(path.clone(), pieces);
                    returned = Some(format!("{}/{path}", self.place));
                }
                Err(Error::Missing(_)) => {}
                Err(_) => continue,
            }
            lock(&self.packs).failed.remove(&path);
        }
        returned
    }

    /// Reads which pieces a pack has. One that is damaged, can't be read or hangs has none, until it is tried again.
    async fn list_pack(&self, path: Path) -> Result<(), Error> {
        let read = pin!(self.pieces_in(&path));
        let read = match select(read, pin!(self.hangs.overdue("read its header", 0, || {}, || false))).await {
            Either::Left((read, _)) => read,
            Either::Right(((_, why), _)) => {
                Err(Error::Unreadable(format!("{}/{path}", self.place), format!("the host {why}").into()))
            }
        };
        let mut packs = lock(&self.packs);
        let pieces = match read {
            Err(Error::Missing(_)) => Vec::new(),
            Err(error @ (Error::Damaged(_) | Error::Unreadable(..))) => {
                packs.failed.insert(path.clone());
                packs.unread.push(error);
                Vec::new()
            }
            read => read?,
        };
        packs.contents.insert(path.clone(), pieces);
        Ok(())
    }

    /// All pieces, in files of their own or in packs.
    pub(super) async fn list_pieces(&self) -> Result<BTreeSet<PieceId>, Error> {
        let known = BTreeSet::from_iter(lock(&self.packs).contents.keys().cloned());
        let paths = self.patiently(|| self.paths_in(name::ROWS)).await?;
        let may_be_pack = |path: &&Path| self.folder_with_packs().is_some() && name::is_pack(path);
        let found = BTreeSet::from_iter(paths.iter().filter(may_be_pack).cloned());
        let new = Vec::from_iter(found.difference(&known).cloned().map(Ok));
        stream::iter(new).try_for_each_concurrent(HEADERS_AT_ONCE, |path| self.list_pack(path)).await?;
        let mut packs = lock(&self.packs);
        packs.contents.retain(|path, _| found.contains(path) || !known.contains(path));
        packs.listed_at = Some(Instant::now());
        Ok(paths
            .iter()
            .filter_map(name::to_piece)
            .chain(packs.contents.values().flatten().copied())
            .collect())
    }

    /// Reads a piece whose own file has failed with this error.
    pub(super) async fn get_packed(&self, id: PieceId, error: Error) -> Result<DataFile, Error> {
        let is_fresh = lock(&self.packs).listed_at.is_some_and(|at| at.elapsed() < FRESH);
        if !is_fresh
            && matches!(error, Error::Missing(_))
            && self.folder_with_packs().is_some()
            && self.packs_with(id).is_empty()
        {
            self.list_pieces().await?;
        }
        let mut outcome = Err(error);
        for path in self.packs_with(id) {
            let damaged = || Error::Damaged(format!("{} in {path}", self.name_of(FileId::Piece(id))));
            if outcome.is_err() {
                outcome = self
                    .use_pack(&path, move |it| it.read(id))
                    .await
                    .and_then(|it| it.filter(|it| self.is_for(it)).ok_or_else(damaged));
            }
        }
        outcome
    }

    /// Has the next read of a packed piece come from the disk, and not from the kernel's copy.
    pub(crate) async fn forget_packs_with(&self, id: PieceId) {
        for path in self.packs_with(id) {
            _ = self.use_pack(&path, |pack| Ok(fadvise(&pack.0, 0, None, Advice::DontNeed)?)).await;
        }
    }

    /// Reads these in turn, until they would fill a pack. It leaves out any that is large, or that only [`Self::get`] can say is lost.
    pub async fn small_pieces(&self, ids: &[PieceId]) -> Vec<DataFile> {
        let Some(folder) = self.folder_with_packs().cloned() else { return Vec::new() };
        let places = Vec::from_iter(ids.iter().take(PIECES_IN_A_PACK).map(|&id| (id, self.packs_with(id))));
        let read_all = move || {
            let (mut open, mut bytes) = (None::<(Path, Pack)>, 0);
            let read = |(id, packs): (PieceId, Vec<Path>)| {
                let mut from_pack = |path: Path| {
                    if open.as_ref().is_none_or(|(last, _)| *last != path) {
                        open = Some((path.clone(), Pack::open(&folder.join(path.as_ref())).ok()?));
                    }
                    open.as_ref()?.1.read(id).ok()?
                };
                let own_file = || folder.join(name::of_file(FileId::Piece(id)).as_ref());
                packs.into_iter().find_map(&mut from_pack).or_else(|| read_if_small(&own_file(), id))
            };
            let has_room = |piece: &DataFile| {
                bytes += piece.bytes().len();
                bytes <= BYTES_IN_A_PACK
            };
            places.into_iter().filter_map(read).take_while(has_room).collect()
        };
        tokio::task::spawn_blocking(read_all).await.unwrap_or_default()
    }

    /// Writes [such pieces](Self::small_pieces) as one file, and returns once that is synced.
    pub async fn put_pack(&self, files: &[DataFile]) -> Result<(), Error> {
        let pieces = BTreeMap::from_iter(files.iter().filter_map(|it| Some((it.id().piece()?, it.bytes()))));
        let header = checksum::wrap(&Vec::from_iter(pieces.iter().map(|(id, bytes)| (id, bytes.len()))));
        let length = u16::try_from(header.len()).expect("a pack has few pieces").to_le_bytes();
        let parts = [&length[..], &header].into_iter().chain(pieces.values().map(|bytes| &bytes[..]));
        let path = name::of_pack(blake3::hash(&header));
        self.write(&path, Bytes::from(Vec::from_iter(parts).concat())).await?;
        lock(&self.packs).failed.remove(&path);
        lock(&self.packs).contents.insert(path, pieces.keys().copied().collect());
        pieces.keys().for_each(|&id| _ = self.readmit(FileId::Piece(id)));
        lock(&self.expected_pieces).extend(pieces.keys());
        Ok(())
    }

    /// Writes the packs that have this piece again, with their other sound ones.
    pub(super) async fn remove_packed(&self, id: PieceId) -> Result<(), Error> {
        for path in self.packs_with(id) {
            let others = move |pack: Pack| {
                let others = pack.1.iter().filter(|other| other.0 != id);
                others.filter_map(|other| pack.read(other.0).transpose()).collect::<io::Result<Vec<_>>>()
            };
            let others = self.use_pack(&path, others).await?;
            if !others.is_empty() {
                self.put_pack(&others).await?;
            }
            self.objects.delete(&path).await.map_err(|error| self.failure(&path, error))?;
            lock(&self.packs).contents.remove(&path);
        }
        Ok(())
    }

    /// Packs the small pieces that have files of their own, while there are enough for a pack. Their files go only at the next call,
    /// which must be seconds later: a listing, or a copy of the folder, might otherwise miss both.
    pub async fn merge_pieces(&self, Merging { packed, passed_over }: &mut Merging) -> Result<(), Error> {
        let mut own_files = std::mem::take(packed);
        own_files.retain(|&id| !self.packs_with(id).is_empty());
        self.remove_files(own_files.into_iter().map(FileId::Piece)).await?;
        let mut loose = Vec::from_iter(&self.list(name::ROWS, name::to_piece).await? - passed_over);
        while loose.len() >= PIECES_IN_A_PACK {
            let pieces = self.small_pieces(&loose).await;
            let ids = Vec::from_iter(pieces.iter().filter_map(|piece| piece.id().piece()));
            let tried = ids.last().map_or(PIECES_IN_A_PACK, |last| loose.partition_point(|id| id <= last));
            passed_over.extend(loose.drain(..tried).filter(|id| ids.binary_search(id).is_err()));
            if !pieces.is_empty() {
                self.put_pack(&pieces).await?;
                packed.extend(ids);
            }
        }
        Ok(())
    }
}
