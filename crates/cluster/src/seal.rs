//! What tells a launcher's folder from a copy or a backup of it, which may lack later commits.
//!
//! The *seal* is a file with a random number, and the times at which the file itself and the folder were made. No copy keeps
//! those. It is made anew with each commit, so a backup that is put back in place can't leave it as it is either.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use warpsim_model::Time;
use warpsim_store::{Store, is_absent, own};
use warpsim_transport::Secret;

use crate::Folder;
use crate::publication::write_and_place;

const SEAL: &str = "seal";

/// The number in a launcher's seal.
#[derive(Clone, Copy)]
pub struct Seal(u64);

/// What no copy of this seal has. Not every file system knows when a file was made.
fn provenance(out: &Path, seal: &File) -> io::Result<String> {
    let (seal, folder) = (seal.metadata()?, fs::metadata(Folder::of_launcher(out))?);
    if let (Ok(seal), Ok(folder)) = (seal.created(), folder.created()) {
        return Ok(format!("{seal:?} {folder:?}"));
    }
    let secret = fs::metadata(Folder::launchers_secret(out))?;
    Ok(format!("{} {}.{}", seal.ino(), secret.ctime(), secret.ctime_nsec()))
}

impl Seal {
    /// The folder's seal, if it has one that was made where it is, and has lost no record since.
    pub fn read(out: &Path) -> Option<Self> {
        let folder = Folder::of_launcher(out);
        let read = || {
            let file = own::open(&folder.join(SEAL)).ok()?;
            let text = io::read_to_string(&file).ok()?;
            let [number, made, records, time] = Vec::from_iter(text.split('\n')).try_into().ok()?;
            let has_records = Store::last_recorded(&folder.join(records)).ok()? >= Time(time.parse().ok()?);
            number
                .parse()
                .ok()
                .filter(|_| has_records && provenance(out, &file).is_ok_and(|found| found == made))
        };
        // A launcher may just have replaced it.
        read().or_else(read).map(Self)
    }

    /// One for a folder that has none.
    pub fn draw() -> Self {
        Self(warpsim_transport::random())
    }

    /// Syncs it to a new file. It vouches for a record of this `time` in the subfolder `records`.
    pub fn renew(self, out: &Path, records: &str, time: Time) -> io::Result<()> {
        let folder = Folder::of_launcher(out);
        let fill = |file: &mut File| {
            let text = format!("{}\n{}\n{records}\n{}", self.0, provenance(out, file)?, time.0);
            file.write_all(text.as_bytes())
        };
        let former = (!is_absent(&folder.join(SEAL))).then(|| own::overwrite(&folder.join(SEAL)));
        write_and_place(&folder, SEAL, fill, |draft, file| fs::rename(draft, file))?;
        // A backup of hard links has that very file.
        _ = former.map(|former| former?.set_len(0));
        Ok(())
    }

    /// Names the folder. Its secret is made with it, and lost with it.
    pub fn name_of_folder(self, out: &Path) -> io::Result<u64> {
        Ok(Secret::read(&Folder::launchers_secret(out))?.derive(&self.0.to_le_bytes()).public_name())
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Whether the folder keeps its seal through a backup, two commits, and then this.
    fn is_kept(backup: &str, then: &str) -> bool {
        let out = tempfile::TempDir::new().unwrap();
        let shell = |script: &str| {
            let script = format!("sleep 0.05; {script}");
            assert!(Command::new("sh").args(["-c", &script]).current_dir(&out).status().unwrap().success())
        };
        shell("mkdir -p launcher/job/commits; touch launcher/secret launcher/job/commits/5-1");
        let seal = Seal::draw();
        for script in [backup, "true", then] {
            seal.renew(out.path(), "job", Time(5)).unwrap();
            shell(script);
        }
        Seal::read(out.path()).is_some_and(|found| found.0 == seal.0)
    }

    #[test]
    fn no_backup_is_taken_for_the_folder_however_it_is_put_back() {
        assert!(!is_kept("cp -a launcher old", "cp -a old/seal launcher"));
        assert!(!is_kept("cp -a launcher old", "mv old/seal launcher"));
        assert!(!is_kept("cp -al launcher old", "rm -r launcher; mv old launcher"));
        assert!(!is_kept("cp -al launcher old", "mv old/seal launcher"));
        assert!(!is_kept("true", "mv launcher/job/commits/5-1 launcher/job/commits/4-1"));
    }

    #[test]
    fn but_the_folder_stays_itself_if_it_is_linked_or_touched() {
        let knows_births = fs::metadata(std::env::temp_dir()).unwrap().created().is_ok();
        assert_eq!(is_kept("cp -al launcher old", "touch launcher/*; chmod -R u+r launcher"), knows_births);
    }
}
