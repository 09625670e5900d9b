//! Copying a publication's tables from one folder to another in chunks, since they may not fit in memory.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use warpsim_store::{own, sync_and_close};

use crate::publication::{TABLES, TableName};
use crate::{JOB, PARTIAL, Publication, draft_of, withdraw_output, write_output_after};

const CHUNK_BYTES: u64 = 1 << 20;

/// The bytes of a publication's tables, one table after another. No chunk spans two tables.
pub struct TableChunks {
    folder: PathBuf,
    /// The tables that have not been opened, the next one last.
    unopened: Vec<(TableName, u64)>,
    open: Option<io::Take<File>>,
}

/// Writes a publication into a folder as its chunks arrive. If it is dropped before it is finished, it leaves nothing.
pub struct PublicationWriter {
    publication: Publication,
    out: PathBuf,
    /// Where the tables are written, unless the folder has them already.
    draft: Option<PathBuf>,
    chunks_written: u64,
    /// How many tables have been started.
    started: usize,
    /// The last of those, and how many bytes it lacks.
    open: Option<(File, u64)>,
}

impl Publication {
    /// Reads the tables from the folder that this was read from.
    pub fn table_chunks(&self, out: &Path) -> TableChunks {
        TableChunks {
            folder: out.join(TABLES),
            unopened: self.tables.iter().rev().cloned().collect(),
            open: None,
        }
    }
}

impl TableChunks {
    /// The next chunk, or nothing after the last.
    pub fn read(&mut self) -> io::Result<Option<Vec<u8>>> {
        loop {
            if let Some(file) = self.open.as_mut().filter(|file| file.limit() > 0) {
                let mut chunk = vec![0; file.limit().min(CHUNK_BYTES) as usize];
                return file.read_exact(&mut chunk).map(|()| Some(chunk));
            }
            let Some((name, size)) = self.unopened.pop() else { return Ok(None) };
            self.open = Some(own::open(&self.folder.join(name.as_str()))?.take(size));
        }
    }
}

impl PublicationWriter {
    /// Begins to publish in another folder.
    pub fn begin(publication: Publication, out: &Path) -> io::Result<Self> {
        warpsim_store::make_folder(out)?;
        let is_missing = |name: &str| !out.join(TABLES).join(name).exists();
        let needs_tables = publication.tables.iter().any(|(name, _)| is_missing(name.as_str()));
        let draft = needs_tables.then(|| draft_of(out, TABLES));
        draft.as_ref().map_or(Ok(()), fs::create_dir)?;
        let mut writer =
            Self { publication, out: out.to_owned(), draft, chunks_written: 0, started: 0, open: None };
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

    /// Writes the next chunk.
    pub fn write(&mut self, chunk: &[u8]) -> io::Result<()> {
        let open = self.open.as_mut().filter(|(_, missing)| chunk.len() as u64 <= *missing);
        let (file, missing) =
            open.ok_or_else(|| io::Error::other("a table is longer than it was said to be"))?;
        file.write_all(chunk)?;
        *missing -= chunk.len() as u64;
        self.chunks_written += 1;
        self.open_next_table()
    }

    /// Syncs each table that is complete, and goes on to the first that is not.
    fn open_next_table(&mut self) -> io::Result<()> {
        let Some(draft) = &self.draft else { return Ok(()) };
        while self.open.as_ref().is_none_or(|&(_, missing)| missing == 0) {
            self.open.take().map_or(Ok(()), |(file, _)| sync_and_close(file))?;
            let Some((name, size)) = self.publication.tables.get(self.started) else { break };
            self.open = Some((own::create(&draft.join(name.as_str()))?, *size));
            self.started += 1;
        }
        Ok(())
    }

    /// Renames the tables into place, and then writes the other files. Files that the folder has already are kept.
    pub fn finish(self) -> io::Result<()> {
        if self.needs_chunk() {
            return Err(io::Error::other("the tables have not all arrived"));
        }
        if let Some(draft) = &self.draft {
            File::open(draft)?.sync_all()?;
            Publication::reveal_tables(draft, &self.out)?;
        }
        if Publication::is_in(&self.out) {
            return Ok(());
        }
        // Nothing would remove it after a crash, once the verdict is here.
        withdraw_output(&self.out, PARTIAL)?;
        Publication::withdraw_report(&self.out);
        let tables = self.publication.tables.iter().map(|(name, _)| format!("{TABLES}/{}", name.as_str()));
        let tables = Vec::from_iter(tables);
        let mut earlier = Vec::from_iter([JOB].into_iter().chain(tables.iter().map(String::as_str)));
        for (name, contents) in &self.publication.files {
            write_output_after(&earlier, &self.out, name.as_str(), contents)?;
            earlier.push(name.as_str());
        }
        Ok(())
    }
}

impl Drop for PublicationWriter {
    fn drop(&mut self) {
        _ = self.draft.as_ref().map(fs::remove_dir_all);
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::write_output;

    const SIZES: [(&str, u64); 3] = [("a.parquet", 2 * CHUNK_BYTES + 1), ("b.parquet", 0), ("c.parquet", 9)];

    fn published() -> TempDir {
        let out = TempDir::new().unwrap();
        fs::create_dir(out.path().join(TABLES)).unwrap();
        for (name, size) in SIZES {
            let contents = Vec::from_iter((0..size).map(|place| (place % 251) as u8));
            fs::write(out.path().join(TABLES).join(name), contents).unwrap();
        }
        fs::write(out.path().join("result.json"), "{}").unwrap();
        out
    }

    fn claimed() -> TempDir {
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
        assert!(table.exists());
    }

    #[test]
    fn a_verdict_that_is_copied_takes_the_place_of_a_partial_result() {
        let (from, to) = (published(), claimed());
        write_output(to.path(), PARTIAL, b"{}").unwrap();
        copy(from.path(), to.path(), usize::MAX).unwrap();
        assert!(Publication::is_in(to.path()) && !to.path().join(PARTIAL).exists());
    }

    #[test]
    fn no_verdict_is_copied_to_a_folder_that_has_just_lost_its_job_or_its_tables() {
        for lost in [JOB, TABLES] {
            let (from, to) = (published(), claimed());
            copy(from.path(), to.path(), usize::MAX).unwrap();
            fs::remove_file(to.path().join("result.json")).unwrap();
            let writer =
                PublicationWriter::begin(Publication::read(from.path()).unwrap(), to.path()).unwrap();
            fs::rename(to.path().join(lost), from.path().join("lost")).unwrap();
            assert!(writer.finish().is_err() && !to.path().join("result.json").exists(), "{lost}");
        }
    }

    #[test]
    fn a_copy_that_is_cut_short_leaves_nothing() {
        let (from, to) = (published(), TempDir::new().unwrap());
        assert!(copy(from.path(), to.path(), 3).is_err());
        assert_eq!(fs::read_dir(to.path()).unwrap().count(), 0);
    }
}
