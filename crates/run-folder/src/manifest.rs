//! The list of the tables that were published with a verdict, with a hash of the whole of each.
//!
//! A receipt can't show that a table is missing, and covers only the end of a large one. The manifest is synced among the
//! receipts before the verdict gets its name. A folder's files are handed on only if they are as it says.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;

use serde::{Deserialize, Serialize};
use warpsim_store::{own, unless_absent};

use crate::names::{RECEIPTS, TABLES};

/// The name of a table's file. Models name their tables, so it is any `NAME.parquet` that is not a path.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct TableName(String);

impl TableName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for TableName {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        let is_table = name.ends_with(".parquet") && !name.contains(['/', '\0']);
        is_table.then_some(Self(name)).ok_or("it is not the name of a table's file")
    }
}

/// A table as it was published.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Table {
    pub name: TableName,
    pub size: u64,
    hash: [u8; 32],
}

impl Table {
    fn describe(name: TableName, mut file: &File) -> io::Result<Self> {
        let mut hasher = blake3::Hasher::new();
        file.rewind()?;
        hasher.update_reader(file)?;
        Ok(Self { name, size: hasher.count(), hash: hasher.finalize().into() })
    }

    /// Its path from the run's folder.
    pub fn path(&self) -> String {
        format!("{TABLES}/{}", self.name.as_str())
    }

    /// Fails unless the bytes that were hashed are this table's.
    pub fn require_bytes(&self, hashed: &blake3::Hasher) -> io::Result<()> {
        if hashed.finalize() == self.hash { Ok(()) } else { Err(changed(&self.path())) }
    }

    /// Fails unless a run's folder has this table. It reads all of it.
    pub fn require_in(&self, out: &Path) -> io::Result<()> {
        self.require_bytes(blake3::Hasher::new().update_reader(own::open(&out.join(self.path()))?)?)
    }
}

/// A file that has been damaged, edited or removed, by its path from the run's folder.
#[derive(Debug, thiserror::Error)]
#[error("{0} is missing, or is not as it was published")]
pub(crate) struct Changed(pub String);

/// The error of such a file.
pub(crate) fn changed(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, Changed(name.into()))
}

/// It is named after the verdict's receipt, and so belongs to one job.
fn name_of(receipt: &str) -> String {
    format!("{receipt}.tables")
}

fn checksum(verdict: &[u8], list: &[u8]) -> [u8; 32] {
    blake3::Hasher::new().update(verdict).update(list).finalize().into()
}

/// The name among the receipts, and the contents, of the manifest of a verdict. It lists the tables among the `outputs`.
pub(crate) fn make<'a>(
    receipt: &str,
    mut verdict: &File,
    outputs: impl Iterator<Item = (&'a str, &'a File)>,
) -> io::Result<(String, Vec<u8>)> {
    let tables = outputs.filter_map(|(path, file)| {
        let name = path.strip_prefix(TABLES)?.strip_prefix('/')?.to_owned();
        Some(TableName::try_from(name).map_err(io::Error::other).and_then(|name| Table::describe(name, file)))
    });
    let list = postcard::to_stdvec(&io::Result::<Vec<_>>::from_iter(tables)?).map_err(io::Error::other)?;
    let mut contents = Vec::new();
    verdict.rewind().and_then(|()| verdict.read_to_end(&mut contents))?;
    Ok((name_of(receipt), [&checksum(&contents, &list)[..], &list].concat()))
}

/// The tables that were published with the verdict that has this `receipt`.
pub(crate) fn read(out: &Path, receipt: &str, verdict: (&str, &[u8])) -> io::Result<Vec<Table>> {
    let path = format!("{RECEIPTS}/{}", name_of(receipt));
    let contents = unless_absent(own::read(&out.join(&path)))?.unwrap_or_default();
    let intact = contents.split_first_chunk().filter(|(sum, list)| checksum(verdict.1, list) == **sum);
    let tables = intact.and_then(|(_, list)| postcard::from_bytes(list).ok());
    tables.ok_or_else(|| changed(&format!("{} or its manifest, {path},", verdict.0)))
}
