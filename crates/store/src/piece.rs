//! Pieces: the immutable files that hold the rows of tables, which checkpoints list and do not contain.

use std::collections::BTreeSet;
use std::sync::{MutexGuard, PoisonError};

use bytes::Bytes;
use warpsim_recovery::{PieceId, PieceRange};

use crate::seal::{self, Damaged};
use crate::{Error, Store, name};

/// A piece's file, which is known to be intact. It is the same on every disk and on the wire.
#[derive(Clone)]
pub struct Piece {
    id: PieceId,
    file: Bytes,
}

impl Piece {
    /// Wraps packed rows with their name and a checksum.
    pub fn new(id: PieceId, rows: Vec<u8>) -> Self {
        Self { id, file: seal::seal(&(id, Bytes::from(rows))) }
    }

    /// Checks that a file is intact, and is the piece that it is said to be.
    pub fn check(id: PieceId, file: Bytes) -> Result<Self, Damaged> {
        seal::check(&file)?;
        let (found, _): (PieceId, &[u8]) = seal::read(&file)?;
        (found == id).then_some(Self { id, file }).ok_or(Damaged)
    }

    /// Its name.
    pub fn id(&self) -> PieceId {
        self.id
    }

    /// Its bytes.
    pub fn file(&self) -> &Bytes {
        &self.file
    }

    /// The packed rows.
    pub fn rows(&self) -> &[u8] {
        seal::read::<(PieceId, &[u8])>(&self.file).expect("the file has been checked").1
    }
}

impl Store {
    /// Writes a piece, and returns once it is synced.
    pub async fn put_piece(&self, piece: &Piece) -> Result<(), Error> {
        self.write(&name::of_piece(piece.id), piece.file.clone()).await?;
        self.expected_pieces().insert(piece.id);
        Ok(())
    }

    /// Reads a piece.
    pub async fn get_piece(&self, id: PieceId) -> Result<Piece, Error> {
        self.read(&name::of_piece(id), |file| Piece::check(id, file)).await
    }

    /// Removes a piece that can't be read, as far as it can.
    pub async fn remove_piece(&self, id: PieceId) {
        self.remove_files([name::of_piece(id)]).await;
    }

    /// The pieces that are here.
    pub async fn pieces(&self) -> Result<Vec<PieceRange>, Error> {
        let pieces = self.list(name::ROWS, name::to_piece).await?;
        let ranges = PieceRange::covering(&pieces);
        *self.expected_pieces() = pieces;
        Ok(ranges)
    }

    /// Whether any piece is gone that [`Self::pieces`] last listed, or that has been written since.
    pub async fn has_lost_pieces(&self) -> Result<bool, Error> {
        let expected = self.expected_pieces().clone();
        Ok(!expected.is_empty() && !expected.is_subset(&self.list(name::ROWS, name::to_piece).await?))
    }

    fn expected_pieces(&self) -> MutexGuard<'_, BTreeSet<PieceId>> {
        self.expected_pieces.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use warpsim_recovery::Round;

    use super::*;

    const LOG: PieceRange = PieceRange { round: Round(7), rank: 2, first: 0, end: 3 };

    #[test]
    fn a_torn_piece_or_one_under_another_name_is_noticed() {
        let piece = Piece::new(LOG.next(), vec![1, 2, 3]);
        assert_eq!(Piece::check(piece.id, piece.file.clone()).unwrap().rows(), [1, 2, 3]);
        assert!(Piece::check(piece.id, piece.file.slice(..piece.file.len() - 1)).is_err());
        assert!(Piece::check(PieceId { index: 0, ..piece.id }, piece.file).is_err());
    }

    #[tokio::test]
    async fn a_piece_that_vanishes_is_missed_until_the_next_inventory() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::folder(folder.path()).unwrap();
        for id in LOG.ids() {
            store.put_piece(&Piece::new(id, Vec::new())).await.unwrap();
        }
        assert!(!store.has_lost_pieces().await.unwrap());
        std::fs::remove_file(folder.path().join("rows/7-2-0")).unwrap();
        assert!(store.has_lost_pieces().await.unwrap());
        assert_eq!(store.pieces().await.unwrap(), [PieceRange { first: 1, ..LOG }]);
        assert!(!store.has_lost_pieces().await.unwrap());
    }
}
