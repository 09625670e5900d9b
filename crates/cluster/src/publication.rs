//! The files of a run that is over, on their way from one machine's folder to another's.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// A run is over once either of these is in its folder, so they are written last.
const VERDICTS: [&str; 2] = ["result.json", "diagnostic.json"];
const COMPANIONS: [&str; 2] = ["run.json", "summary.txt"];
const TABLES: &str = "tables";

/// Each file's name and contents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Publication {
    tables: Vec<(String, ByteBuf)>,
    files: Vec<(String, ByteBuf)>,
}

/// Where to prepare a file or a folder. Several hosts may be publishing into one folder.
pub fn draft_of(folder: &Path, name: &str) -> PathBuf {
    folder.join(format!(".{name}.{:x}.draft", warpsim_links::random()))
}

/// Writes a file that appears whole or not at all, and is synced.
pub fn write_atomically(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let draft = draft_of(folder, name);
    let write = || {
        let mut file = File::create(&draft)?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(&draft, folder.join(name))?;
        File::open(folder)?.sync_all()
    };
    write().inspect_err(|_| drop(fs::remove_file(&draft)))
}

impl Publication {
    /// Whether the run in this folder is over.
    pub fn is_in(out: &Path) -> bool {
        VERDICTS.iter().any(|name| out.join(name).exists())
    }

    /// Whether this folder has any table.
    pub fn has_tables(out: &Path) -> bool {
        fs::read_dir(out.join(TABLES)).is_ok_and(|mut tables| tables.next().is_some())
    }

    /// Reads what is published. It fails if nothing is, since the files may then be incomplete.
    pub fn read(out: &Path) -> io::Result<Self> {
        if !Self::is_in(out) {
            return Err(io::Error::other(format!("nothing is published in {}", out.display())));
        }
        let read = |path: PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            io::Result::Ok((name, fs::read(path)?.into()))
        };
        let tables = fs::read_dir(out.join(TABLES)).into_iter().flatten();
        let files =
            COMPANIONS.iter().chain(&VERDICTS).map(|name| out.join(name)).filter(|path| path.exists());
        Ok(Self {
            tables: tables.map(|entry| read(entry?.path())).collect::<Result<_, _>>()?,
            files: files.map(read).collect::<Result<_, _>>()?,
        })
    }

    /// Publishes the files in another folder, unless they are there.
    pub fn install(&self, out: &Path) -> io::Result<()> {
        warpsim_store::make_folder(out)?;
        if !self.tables.is_empty() && !Self::has_tables(out) {
            let draft = draft_of(out, TABLES);
            fs::create_dir(&draft)?;
            self.tables.iter().try_for_each(|(name, contents)| write_atomically(&draft, name, contents))?;
            Self::reveal_tables(&draft, out)?;
        }
        if Self::is_in(out) {
            return Ok(());
        }
        self.files.iter().try_for_each(|(name, contents)| write_atomically(out, name, contents))
    }

    /// Makes a draft folder the run's tables. Any that are there already have the same rows.
    pub fn reveal_tables(draft: &Path, out: &Path) -> io::Result<()> {
        match fs::rename(draft, out.join(TABLES)) {
            Err(_) if out.join(TABLES).is_dir() => fs::remove_dir_all(draft),
            renamed => renamed,
        }
    }

    /// The contents of a file other than a table.
    pub fn file(&self, name: &str) -> Option<&[u8]> {
        self.files.iter().find(|(found, _)| found == name).map(|(_, contents)| contents.as_slice())
    }

    pub(crate) fn table_bytes(&self) -> usize {
        self.tables.iter().map(|(_, contents)| contents.len()).sum()
    }

    pub(crate) fn without_tables(&self) -> Self {
        Self { tables: Vec::new(), files: self.files.clone() }
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("it is plain data")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_folder_does_not_pass_for_the_tables() {
        let out = tempfile::tempdir().unwrap();
        fs::create_dir(out.path().join(TABLES)).unwrap();
        let tables = vec![("links.parquet".to_owned(), ByteBuf::new())];
        Publication { tables, files: Vec::new() }.install(out.path()).unwrap();
        assert!(out.path().join("tables/links.parquet").exists());
    }
}
