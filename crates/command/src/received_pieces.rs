//! The pieces of rows that hosts send their launcher at `--until`. They may be gigabytes, so they wait on its disk.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use warpsim_catalog::PieceId;
use warpsim_files as fs;

#[derive(Default)]
pub(crate) struct ReceivedPieces {
    /// It has no name, and is made for the first piece.
    file: Option<File>,
    length: u64,
    extents: BTreeMap<PieceId, Range<u64>>,
}

impl ReceivedPieces {
    /// Keeps a piece on the disk of the `scratch` folder, unless it has come before.
    pub fn add(&mut self, id: PieceId, rows: &[u8], scratch: &Path) -> io::Result<()> {
        if !self.contains(id) {
            let file = self.file.take().map_or_else(|| fs::unnamed_file_in(scratch), Ok)?;
            self.file.insert(file).write_all_at(rows, self.length)?;
            self.extents.insert(id, self.length..self.length + rows.len() as u64);
            self.length += rows.len() as u64;
        }
        Ok(())
    }

    pub fn contains(&self, id: PieceId) -> bool {
        self.extents.contains_key(&id)
    }

    pub fn read(&self, id: PieceId) -> io::Result<Vec<u8>> {
        let (file, extent) = self.file.as_ref().zip(self.extents.get(&id)).ok_or(io::ErrorKind::NotFound)?;
        let mut rows = vec![0; (extent.end - extent.start) as usize];
        file.read_exact_at(&mut rows, extent.start).map(|()| rows)
    }
}
