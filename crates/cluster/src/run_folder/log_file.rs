//! A host's log. It is the one file of a host's that grows, and a backup of hard links must not grow with it.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use warpsim_run_folder::{rename, write_and_place};
use warpsim_store::own;

pub(crate) const LOG: &str = "log";

pub(crate) struct LogFile {
    folder: PathBuf,
    file: File,
}

impl LogFile {
    pub fn open(folder: &Path) -> io::Result<Self> {
        Ok(Self { folder: folder.into(), file: own::append(&folder.join(LOG))? })
    }

    /// Goes on in a copy, if the file has another name too.
    fn leave_links(&mut self) -> io::Result<()> {
        let path = self.folder.join(LOG);
        if self.file.metadata()?.nlink() > 1 && !own::has_lost_name(&self.file, &path) {
            let fill = |copy: &mut File| io::copy(&mut own::open(&path)?, copy).map(drop);
            let mut copy = None;
            let place = |draft: &Path, path: &Path| {
                let opened = own::append(draft)?;
                rename(draft, path).map(|()| copy = Some(opened))
            };
            let placed = write_and_place(&self.folder, LOG, fill, place);
            copy.into_iter().for_each(|copy| self.file = copy);
            placed?;
        }
        Ok(())
    }
}

impl Write for LogFile {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.leave_links()?;
        self.file.write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_link_to_a_log_that_is_open_does_not_grow_with_it() {
        let folder = tempfile::tempdir().unwrap();
        let (mut log, backup) = (LogFile::open(folder.path()).unwrap(), folder.path().join("backup"));
        write!(log, "one").unwrap();
        fs::hard_link(folder.path().join(LOG), &backup).unwrap();
        write!(log, " two").and_then(|()| write!(log, " three")).unwrap();
        let texts = [backup, folder.path().join(LOG)].map(|file| fs::read_to_string(file).unwrap());
        assert_eq!(texts, ["one", "one two three"]);
    }
}
