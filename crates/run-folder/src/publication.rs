//! The files of a run that is over, on their way from one machine's folder to another's.

use std::io::{self, Cursor};
use std::path::Path;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_files::{self as fs, Look};
use warpsim_store::{is_absent, own, unless_absent};

use crate::manifest::{Changed, Table, changed};
use crate::names::{EARLIER_FILES, FINAL_FILES};
use crate::{receipts, rename};

/// The published files. Tables may be large, so their bytes travel apart: see [`PublicationWriter`](crate::PublicationWriter).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Publication {
    pub(crate) tables: Vec<Table>,
    /// Each other file's name and contents.
    pub(crate) files: Vec<(FileName, ByteBuf)>,
}

/// The name of one of the files that a run publishes beside its tables. A publication may come from
/// another machine, and one with any other name in it can't be deserialised.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct FileName(String);

impl FileName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for FileName {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        let is_known = EARLIER_FILES.iter().chain(&FINAL_FILES).any(|known| *known == name);
        is_known.then_some(Self(name)).ok_or("a run publishes no such file")
    }
}

impl Publication {
    /// Whether this folder has a verdict, whoever put it there.
    pub fn look_in(out: &Path) -> io::Result<bool> {
        FINAL_FILES.iter().try_fold(false, |is_over, name| Ok(is_over || out.join(name).try_is_present()?))
    }

    /// Whether its run is seen to be over, by a verdict of its own. This is for those who otherwise look again, or fetch or compute the files.
    pub fn is_in(out: &Path) -> bool {
        Self::look_in(out).unwrap_or(false) && receipts::require_outputs(out, &FINAL_FILES).is_ok()
    }

    /// Reads what is published, to hand it on. It fails if nothing is, or if a file has since been damaged, edited or
    /// removed. Tables are judged by their receipts here, and by all their bytes as they are sent.
    pub fn read(out: &Path) -> io::Result<Self> {
        let read = |name: &str| {
            let contents = unless_absent(own::read(&out.join(name)))?.ok_or_else(|| changed(name))?;
            match receipts::covers(out, name, Cursor::new(&contents))? {
                true => Ok((FileName(name.into()), ByteBuf::from(contents))),
                false => Err(changed(name)),
            }
        };
        let [result, diagnostic] = FINAL_FILES;
        let (name, earlier) = match () {
            () if out.join(result).try_is_present()? => (result, &EARLIER_FILES[..]),
            () if out.join(diagnostic).try_is_present()? => (diagnostic, &EARLIER_FILES[..1]),
            () => return Err(io::Error::other(format!("nothing is published in {}", out.display()))),
        };
        let verdict = read(name)?;
        let tables = receipts::tables_of(out, (name, &verdict.1))?;
        for path in tables.iter().map(Table::path) {
            if !receipts::is_written(out, &path)? {
                return Err(changed(&path));
            }
        }
        let files = earlier.iter().copied().map(read).chain([Ok(verdict)]);
        Ok(Self { tables, files: files.collect::<io::Result<_>>()? })
    }

    /// The same, but it checks every byte of the tables now. This is for a copy that may have lain on the disk for long.
    pub fn read_checked(out: &Path) -> io::Result<Self> {
        let read = Self::read(out)?;
        read.tables.iter().try_for_each(|table| table.require_in(out)).map(|()| read)
    }

    /// Fails with [`io::ErrorKind::AlreadyExists`] if a table beside the result is one that the run wrote earlier, for a partial
    /// result. That has a receipt too, and comes back with a backup.
    pub fn refuse_earlier_tables(out: &Path) -> io::Result<()> {
        let result = own::read(&out.join(FINAL_FILES[0]));
        let tables = result.and_then(|result| receipts::tables_of(out, (FINAL_FILES[0], &result)));
        let is_earlier = |table: &Table| {
            let differs = |found: fs::Metadata| {
                found.len() != table.size
                    || table.size <= receipts::MOST_HASHED
                        && table
                            .require_in(out)
                            .is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
            };
            fs::symlink_metadata(out.join(table.path())).is_ok_and(differs)
                && receipts::is_written(out, &table.path()).unwrap_or(false)
        };
        let Some(table) = tables.unwrap_or_default().into_iter().find(is_earlier) else { return Ok(()) };
        let why = format!(
            "{} is of an earlier, partial result, and not of the result beside it. A run with --sequential makes it again",
            out.join(table.path()).display()
        );
        Err(io::Error::new(io::ErrorKind::AlreadyExists, why))
    }

    /// Removes a page that `warpsim report` drew before the run was over. Call it too before a sweep's table changes.
    pub fn withdraw_report(out: &Path) {
        if !Self::is_in(out) {
            _ = crate::report_page::withdraw(out);
        }
    }

    /// Gives another name to a file that is not as it was published, if there is one. Returns both names.
    pub fn set_changed_file_aside(out: &Path) -> Option<(String, String)> {
        let Changed(path) = Self::read(out).err()?.downcast().ok()?;
        let name = Path::new(&path).file_name()?.display();
        let aside =
            (1..100).map(|count| format!("changed-{count}-{name}")).find(|it| is_absent(&out.join(it)))?;
        rename(&out.join(&path), &out.join(&aside)).ok().map(|()| (path, aside))
    }

    /// The contents of a file other than a table.
    pub fn file(&self, name: &str) -> Option<&[u8]> {
        self.files.iter().find(|(found, _)| found.0 == name).map(|(_, contents)| contents.as_slice())
    }

    /// The size of all its tables.
    pub fn table_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.size).sum()
    }

    /// Its other files alone.
    pub fn without_tables(&self) -> Self {
        Self { tables: Vec::new(), files: self.files.clone() }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::PathBuf;

    use super::*;
    use crate::names::TABLES;
    use crate::publication_writer::tests::published;

    #[test]
    fn a_file_or_a_folder_that_cannot_be_read_is_not_left_out() {
        for name in [TABLES, "summary.txt"] {
            let out = published();
            assert!(Publication::read(out.path()).is_ok());
            rename(&out.path().join(name), &out.path().join("moved")).unwrap();
            // Any call on a link to itself fails.
            std::os::unix::fs::symlink(name, out.path().join(name)).unwrap();
            assert!(Publication::read(out.path()).is_err(), "{name}");
        }
    }

    #[test]
    fn a_publication_with_a_missing_or_changed_file_is_not_handed_on() {
        let spoilers: [fn(PathBuf) -> io::Result<()>; 2] = [fs::remove_file, |file| fs::write(file, "mine")];
        for name in ["tables/c.parquet", "summary.txt", "run.json", "result.json"] {
            for spoil in spoilers {
                let out = published();
                spoil(out.path().join(name)).unwrap();
                assert!(Publication::read(out.path()).is_err(), "{name}");
            }
        }
    }

    #[test]
    fn a_table_that_the_user_has_added_stays_behind() {
        let out = published();
        fs::write(out.path().join("tables/mine.parquet"), "mine").unwrap();
        assert_eq!(Publication::read_checked(out.path()).unwrap().tables.len(), 3);
    }

    #[test]
    fn a_peer_can_name_no_path_and_no_file_that_a_run_does_not_publish() {
        let is_accepted = |table: &str, file: &str| {
            let sent = postcard::to_stdvec(&(vec![(table, 4u64, [0u8; 32])], vec![(file, "text")])).unwrap();
            postcard::from_bytes::<Publication>(&sent).is_ok()
        };
        assert!(is_accepted("links.parquet", "result.json"));
        for name in
            ["/../../a.parquet", "../a.parquet", "/tmp/a.parquet", "..", "", "job.json", "design.toml"]
        {
            assert!(!is_accepted(name, "result.json") && !is_accepted("links.parquet", name), "{name}");
        }
    }
}
