//! Copying a publication's tables from one folder to another in chunks, since they may not fit in memory.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use warpsim_files::Look;
use warpsim_store::{own, sync_and_close};

use crate::job_file::removed;
use crate::manifest::Table;
use crate::{Draft, PARTIAL, Publication, withdraw_output};

const CHUNK_BYTES: u64 = 1 << 20;

/// The bytes of a publication's tables, one table after another. No chunk spans two tables. The last chunk of a table
/// that is not as it was published is an error.
pub struct TableChunks {
    out: PathBuf,
    /// The tables that have not been opened, the next one last.
    unopened: Vec<Table>,
    open: Option<OpenTable>,
}

/// A table that is being read or written.
struct OpenTable {
    table: Table,
    file: File,
    so_far: blake3::Hasher,
}

impl OpenTable {
    fn new(table: Table, file: File) -> Self {
        Self { table, file, so_far: blake3::Hasher::new() }
    }

    fn bytes_left(&self) -> u64 {
        self.table.size - self.so_far.count()
    }

    /// Counts a chunk. It fails at the last, if they were not the table's.
    fn pass(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.so_far.update(chunk);
        if self.bytes_left() == 0 { self.table.require_bytes(&self.so_far) } else { Ok(()) }
    }
}

/// Writes a publication into a folder as its chunks arrive. If it is dropped before it is finished, it leaves nothing.
pub struct PublicationWriter {
    publication: Publication,
    out: PathBuf,
    /// The tables that are still to be written, the next one last.
    to_come: Vec<Table>,
    chunks_written: u64,
    open: Option<OpenTable>,
    draft: Draft,
}

impl Publication {
    /// Reads the tables from the folder that this was read from.
    pub fn table_chunks(&self, out: &Path) -> TableChunks {
        TableChunks { out: out.to_owned(), unopened: self.tables.iter().rev().cloned().collect(), open: None }
    }
}

impl TableChunks {
    /// The next chunk, or nothing after the last.
    pub fn read(&mut self) -> io::Result<Option<Vec<u8>>> {
        loop {
            if let Some(open) = self.open.as_mut().filter(|open| open.bytes_left() > 0) {
                let mut chunk = vec![0; open.bytes_left().min(CHUNK_BYTES) as usize];
                open.file.read_exact(&mut chunk)?;
                return open.pass(&chunk).map(|()| Some(chunk));
            }
            let Some(table) = self.unopened.pop() else { return Ok(None) };
            let file = own::open(&self.out.join(table.path()))?;
            self.open = Some(OpenTable::new(table, file));
        }
    }
}

impl PublicationWriter {
    /// Begins to publish in another folder.
    pub fn begin(publication: Publication, out: &Path) -> io::Result<Self> {
        warpsim_store::make_folder(out)?;
        // From now on the tables that it has are not replaced.
        let mut draft = Draft::for_verdict(out)?;
        let mut to_come = Vec::from_iter(publication.tables.iter().rev().cloned());
        // What is in a folder that has its verdict is for its user to change.
        if Publication::is_in(out) {
            if to_come.iter().all(|table| out.join(table.path()).is_present()) {
                to_come.clear();
            }
        } else if to_come.iter().all(|table| table.require_in(out).is_ok()) {
            to_come.drain(..).rev().try_for_each(|table| draft.keep_table(table.path()))?;
        }
        let mut writer =
            Self { publication, out: out.to_owned(), to_come, chunks_written: 0, open: None, draft };
        writer.open_next_table()?;
        Ok(writer)
    }

    /// Whether more of the [`TableChunks`] must be written before it can be finished.
    pub fn needs_chunk(&self) -> bool {
        self.open.is_some()
    }

    /// How many chunks have been written.
    pub fn chunks_written(&self) -> u64 {
        self.chunks_written
    }

    /// Writes the next chunk. It fails with [`io::ErrorKind::InvalidData`] if that ends a table which is not the one listed.
    pub fn write(&mut self, chunk: &[u8]) -> io::Result<()> {
        let open = self.open.as_mut().filter(|open| chunk.len() as u64 <= open.bytes_left());
        let open = open.ok_or_else(|| io::Error::other("a table is longer than it was said to be"))?;
        open.file.write_all(chunk)?;
        open.pass(chunk)?;
        self.chunks_written += 1;
        self.open_next_table()
    }

    /// Syncs each table that is complete, and goes on to the first that is not.
    fn open_next_table(&mut self) -> io::Result<()> {
        while self.open.as_ref().is_none_or(|open| open.bytes_left() == 0) {
            if let Some(OpenTable { table, file, .. }) = self.open.take() {
                sync_and_close(file).and_then(|()| self.draft.add_table(table.name.as_str()))?;
            }
            let Some(table) = self.to_come.pop() else { break };
            let file = own::create(&self.draft.tables()?.join(table.name.as_str()))?;
            self.open = Some(OpenTable::new(table, file));
        }
        Ok(())
    }

    /// Publishes it. A verdict that the folder has already is kept.
    pub fn finish(mut self) -> io::Result<()> {
        if self.needs_chunk() {
            return Err(io::Error::other("the tables have not all arrived"));
        }
        if Publication::is_in(&self.out) {
            return withdraw_output(&self.out, PARTIAL).and_then(|()| self.draft.mend());
        }
        if self.draft.count() != self.publication.tables.len() {
            return Err(removed("the verdict that was here"));
        }
        self.publication
            .files
            .iter()
            .try_for_each(|(name, contents)| self.draft.write(name.as_str(), contents))?;
        self.draft.publish()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::fs;

    use tempfile::TempDir;

    use super::*;
    use crate::names::{JOB, TABLES};
    use crate::{rename, write_output};

    const SIZES: [(&str, u64); 3] = [("a.parquet", 2 * CHUNK_BYTES + 1), ("b.parquet", 0), ("c.parquet", 9)];

    pub fn published() -> TempDir {
        published_with(&SIZES)
    }

    fn published_with(sizes: &[(&str, u64)]) -> TempDir {
        let out = claimed();
        let mut draft = Draft::for_verdict(out.path()).unwrap();
        for &(name, size) in sizes {
            let contents = Vec::from_iter((0..size).map(|place| (place % 251) as u8));
            fs::write(draft.tables().unwrap().join(name), contents).unwrap();
            draft.add_table(name).unwrap();
        }
        ["summary.txt", "run.json", "result.json"].iter().for_each(|name| draft.write(name, b"{}").unwrap());
        draft.publish().unwrap();
        out
    }

    pub fn claimed() -> TempDir {
        let out = TempDir::new().unwrap();
        fs::write(out.path().join(JOB), "{}").unwrap();
        out
    }

    fn copy(from: &Path, to: &Path, most_chunks: usize) -> io::Result<()> {
        let publication = Publication::read(from)?;
        let mut chunks = publication.table_chunks(from);
        let mut writer = PublicationWriter::begin(publication, to)?;
        for chunk in std::iter::from_fn(|| chunks.read().unwrap()).take(most_chunks) {
            assert!(chunk.len() as u64 <= CHUNK_BYTES);
            writer.write(&chunk)?;
        }
        writer.finish()
    }

    #[test]
    fn tables_arrive_whole_even_where_an_empty_folder_has_their_name() {
        let (from, to) = (published(), claimed());
        fs::create_dir(to.path().join(TABLES)).unwrap();
        copy(from.path(), to.path(), usize::MAX).unwrap();
        let table = |out: &TempDir, name| fs::read(out.path().join(TABLES).join(name)).unwrap();
        assert!(SIZES.iter().all(|(name, _)| table(&from, name) == table(&to, name)));
        assert!(Publication::is_in(to.path()));
    }

    #[test]
    fn a_folder_that_lacks_one_table_gets_it() {
        let (from, to) = (published(), claimed());
        copy(from.path(), to.path(), usize::MAX).unwrap();
        let table = to.path().join(TABLES).join(SIZES[0].0);
        fs::remove_file(&table).unwrap();
        copy(from.path(), to.path(), usize::MAX).unwrap();
        assert!(table.is_present());
    }

    #[test]
    fn a_verdict_that_is_copied_takes_the_place_of_a_partial_result() {
        let (from, to) = (published(), claimed());
        write_output(to.path(), PARTIAL, b"{}").unwrap();
        copy(from.path(), to.path(), usize::MAX).unwrap();
        assert!(Publication::is_in(to.path()) && !to.path().join(PARTIAL).is_present());
    }

    #[test]
    fn a_diagnostic_that_is_copied_leaves_no_partial_tables() {
        let (from, to) = (claimed(), published());
        ["run.json", "diagnostic.json"]
            .iter()
            .for_each(|name| write_output(from.path(), name, b"{}").unwrap());
        fs::remove_file(to.path().join("result.json")).unwrap();
        copy(from.path(), to.path(), usize::MAX).unwrap();
        assert!(Publication::is_in(to.path()) && !to.path().join(TABLES).is_present());
    }

    #[test]
    fn no_verdict_is_copied_to_a_folder_that_has_just_lost_its_job_or_its_tables() {
        for lost in [JOB, TABLES] {
            let (from, to) = (published(), claimed());
            copy(from.path(), to.path(), usize::MAX).unwrap();
            fs::remove_file(to.path().join("result.json")).unwrap();
            let writer =
                PublicationWriter::begin(Publication::read(from.path()).unwrap(), to.path()).unwrap();
            rename(&to.path().join(lost), &from.path().join("lost")).unwrap();
            assert!(writer.finish().is_err() && !to.path().join("result.json").is_present(), "{lost}");
        }
    }

    #[test]
    fn damage_that_no_receipt_shows_is_neither_sent_nor_taken_nor_kept() {
        let sizes = [("a.parquet", 17 * CHUNK_BYTES)];
        let (sound, damaged, to) = (published_with(&sizes), published_with(&sizes), claimed());
        own::overwrite(&damaged.path().join("tables/a.parquet")).unwrap().write_all(b"rot").unwrap();
        assert!(Publication::read_checked(damaged.path()).is_err());

        let publication = Publication::read(damaged.path()).unwrap();
        let mut chunks = publication.table_chunks(damaged.path());
        assert!((0..17).any(|_| chunks.read().is_err()));
        let mut writer = PublicationWriter::begin(publication, to.path()).unwrap();
        let bytes = fs::read(damaged.path().join("tables/a.parquet")).unwrap();
        assert!(bytes.chunks(CHUNK_BYTES as usize).any(|chunk| writer.write(chunk).is_err()));
        assert!(writer.finish().is_err());

        fs::remove_file(damaged.path().join("result.json")).unwrap();
        copy(sound.path(), damaged.path(), usize::MAX).unwrap();
        let [sound, mended] =
            [sound, damaged].map(|out| fs::read(out.path().join("tables/a.parquet")).unwrap());
        assert!(sound == mended);
    }

    #[test]
    fn a_copy_that_is_cut_short_leaves_nothing() {
        let (from, to) = (published(), TempDir::new().unwrap());
        assert!(copy(from.path(), to.path(), 3).is_err());
        assert_eq!(fs::read_dir(to.path()).unwrap().count(), 0);
    }
}
