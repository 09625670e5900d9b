//! What tells a launcher's folder from a copy or a backup of it, which may lack later commits.
//!
//! The *seal* is a file with a random number, and the times at which the file itself and the folder were made. No copy keeps
//! those. It is made anew with each commit, so a backup that is put back in place can't leave it as it is either.
//!
//! A backup of hard links has that very file, though. So each seal also names a *stamp*: an empty folder, which can't be
//! linked, and which is removed when the seal is replaced.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use warpsim_model::Time;
use warpsim_store::{Store, own};
use warpsim_transport::Secret;

use crate::Folder;
use crate::publication::write_and_place;

const SEAL: &str = "seal";

/// The number in a launcher's seal.
#[derive(Clone, Copy)]
pub struct Seal(u64);

/// The stamp that the text of a seal names on its first line.
fn stamp_of(folder: &Path, text: &str) -> Option<PathBuf> {
    Some(stamp_in(folder, text.lines().next()?.parse().ok()?))
}

fn stamp_in(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("stamp-{number}"))
}

/// What no copy of this seal has. Not every file system knows when a file was made.
fn provenance(out: &Path, seal: &File, stamp: &Path) -> io::Result<String> {
    let (seal, stamp) = (seal.metadata()?, fs::symlink_metadata(stamp)?);
    let folder = fs::metadata(Folder::of_launcher(out))?;
    if let (Ok(seal), Ok(stamp), Ok(folder)) = (seal.created(), stamp.created(), folder.created()) {
        return Ok(format!("{seal:?} {stamp:?} {folder:?}"));
    }
    let secret = fs::metadata(Folder::launchers_secret(out))?;
    Ok(format!("{} {} {}.{}", seal.ino(), stamp.ino(), secret.ctime(), secret.ctime_nsec()))
}

impl Seal {
    /// The folder's seal, if it has one that was made where it is, and has lost no record since.
    pub fn read(out: &Path) -> Option<Self> {
        let folder = Folder::of_launcher(out);
        let read = || {
            let file = own::open(&folder.join(SEAL)).ok()?;
            let text = io::read_to_string(&file).ok()?;
            let stamp = stamp_of(&folder, &text)?;
            let [_, number, made, records, time] = Vec::from_iter(text.split('\n')).try_into().ok()?;
            let has_records = Store::last_recorded(&folder.join(records)).ok()? >= Time(time.parse().ok()?);
            number
                .parse()
                .ok()
                .filter(|_| has_records && provenance(out, &file, &stamp).is_ok_and(|found| found == made))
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
        let number = warpsim_transport::random();
        let stamp = stamp_in(&folder, number);
        fs::create_dir(&stamp)?;
        let fill = |file: &mut File| {
            let text =
                format!("{number}\n{}\n{}\n{records}\n{}", self.0, provenance(out, file, &stamp)?, time.0);
            file.write_all(text.as_bytes())
        };
        let mut unused = Some(stamp.clone());
        let place = |draft: &Path, file: &Path| {
            let former = own::read_to_string(file).ok().and_then(|text| stamp_of(&folder, &text));
            fs::rename(draft, file).map(|()| unused = former)
        };
        let written = write_and_place(&folder, SEAL, fill, place);
        _ = unused.map(fs::remove_dir);
        written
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
        assert!(!is_kept("cp -al launcher old", "rm -r launcher/*; mv old/* launcher"));
        assert!(!is_kept("cp -al launcher old", "cp -alf old/* launcher"));
        assert!(!is_kept("true", "mv launcher/job/commits/5-1 launcher/job/commits/4-1"));
    }

    #[test]
    fn but_the_folder_stays_itself_if_it_is_linked_or_touched() {
        let knows_births = fs::metadata(std::env::temp_dir()).unwrap().created().is_ok();
        assert_eq!(is_kept("cp -al launcher old", "touch launcher/*; chmod -R u+r launcher"), knows_births);
    }

    #[test]
    fn or_if_a_copy_of_hard_links_gets_a_seal_of_its_own() {
        let root = tempfile::TempDir::new().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| root.path().join(name));
        let shell = |script| {
            assert!(Command::new("sh").args(["-c", script]).current_dir(&root).status().unwrap().success())
        };
        shell("mkdir -p original/launcher; touch original/launcher/secret");
        Seal::draw().renew(&original, "", Time::ZERO).unwrap();
        shell("sleep 0.05; cp -al original copy");
        assert!(Seal::read(&copy).is_none());
        (0..3).for_each(|_| Seal::draw().renew(&copy, "", Time::ZERO).unwrap());
        let knows_births = fs::metadata(&root).unwrap().created().is_ok();
        assert_eq!([&original, &copy].map(|out| Seal::read(out).is_some()), [knows_births, true]);
        assert_eq!(fs::read_dir(Folder::of_launcher(&copy)).unwrap().count(), 3, "stamps are left over");
    }
}
