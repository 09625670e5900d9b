//! The run's id in a launcher's folder. A copy or a backup of the folder may lack later commits, so it draws another.
//!
//! The id's file also holds the times at which it and the folder were made, which no copy keeps. It is made anew with each
//! commit, so a backup that is put back in place can't leave it as it is either. A backup of hard links has that very file,
//! though. So the file also names a *marker*: an empty folder, which can't be linked, and which goes when the file is replaced.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use warpsim_catalog::RunId;
use warpsim_files as fs;
use warpsim_model::Time;
use warpsim_run_folder::{rename, write_and_place};
use warpsim_store::{Store, own};

use crate::Folder;

const FILE: &str = "run-id";

/// The run's id, as a launcher's folder has it.
#[derive(Clone, Copy)]
pub struct LauncherId {
    /// The id itself.
    pub run: RunId,
    /// The one that the folder came with, if it is a copy.
    pub copy_of: Option<RunId>,
}

/// The marker that the text of the file names on its first line.
fn marker_of(folder: &Path, text: &str) -> Option<PathBuf> {
    Some(marker_in(folder, text.lines().next()?.parse().ok()?))
}

fn marker_in(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("marker-{number}"))
}

/// What a copy of this file does not have, and what no change of its owner, mode or times touches.
///
/// Not every file system knows when a file was made. A backup that is put back there may get the very inodes that it had. It is then
/// what a disk that has been rolled back is, and the run's machines tell it of later commits.
fn provenance(out: &Path, file: &File, marker: &Path) -> io::Result<String> {
    let (file, marker) = (file.metadata()?, fs::symlink_metadata(marker)?);
    let folder = fs::metadata(Folder::of_launcher(out))?;
    if let (Ok(file), Ok(marker), Ok(folder)) = (file.created(), marker.created(), folder.created()) {
        return Ok(format!("{file:?} {marker:?} {folder:?}"));
    }
    let secret = fs::metadata(Folder::launchers_secret(out))?;
    Ok(format!("{:?}", [file, marker, folder, secret].map(|it| it.ino())))
}

impl LauncherId {
    /// The folder's id, if it has one that was made where it is, and has lost no record since.
    pub fn read(out: &Path) -> Option<Self> {
        let folder = Folder::of_launcher(out);
        let read = || {
            let file = own::open(&folder.join(FILE)).ok()?;
            let text = io::read_to_string(&file).ok()?;
            let marker = marker_of(&folder, &text)?;
            let [_, number, made, records, time] = Vec::from_iter(text.split('\n')).try_into().ok()?;
            let has_records = Store::last_recorded(&folder.join(records)).ok()? >= Time(time.parse().ok()?);
            Self::parse(number)
                .filter(|_| has_records && provenance(out, &file, &marker).is_ok_and(|found| found == made))
        };
        // A launcher may just have replaced it.
        read().or_else(read)
    }

    /// One for a folder that has none.
    pub fn draw(out: &Path) -> Self {
        let text = own::read_to_string(&Folder::of_launcher(out).join(FILE)).unwrap_or_default();
        let copy_of = text.lines().nth(1).and_then(Self::parse).map(|original| original.run);
        let run = RunId(warpsim_transport::random());
        Self { run: copy_of.map_or(run, |original| run.as_copy_of(original)), copy_of }
    }

    fn parse(line: &str) -> Option<Self> {
        let mut ids = line.split(' ').map(|number| number.parse().ok().map(RunId));
        Some(Self { run: ids.next()??, copy_of: ids.next().flatten() })
    }

    /// Syncs it to a new file. It vouches for a record of this `time` in the subfolder `records`.
    pub fn renew(self, out: &Path, records: &str, time: Time) -> io::Result<()> {
        let folder = Folder::of_launcher(out);
        let number = warpsim_transport::random();
        let marker = marker_in(&folder, number);
        fs::create_dir(&marker)?;
        let fill = |file: &mut File| {
            let ids = Vec::from_iter([self.run].into_iter().chain(self.copy_of).map(|id| id.0.to_string()))
                .join(" ");
            let text = format!("{number}\n{ids}\n{}\n{records}\n{}", provenance(out, file, &marker)?, time.0);
            file.write_all(text.as_bytes())
        };
        let mut unused = Some(marker.clone());
        let place = |draft: &Path, file: &Path| {
            let former = own::read_to_string(file).ok().and_then(|text| marker_of(&folder, &text));
            rename(draft, file).map(|()| unused = former)
        };
        let written = write_and_place(&folder, FILE, fill, place);
        _ = unused.map(fs::remove_dir);
        written
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;

    use super::*;

    /// Whether the folder keeps its id through a backup, two commits, and then this.
    fn is_kept(backup: &str, then: &str) -> bool {
        let out = tempfile::TempDir::new().unwrap();
        let shell = |script: &str| {
            let script = format!("sleep 0.05; {script}");
            assert!(Command::new("sh").args(["-c", &script]).current_dir(&out).status().unwrap().success())
        };
        shell("mkdir -p launcher/job/commits; touch launcher/secret launcher/job/commits/5-1");
        let id = LauncherId::draw(out.path());
        for script in [backup, "true", then] {
            id.renew(out.path(), "job", Time(5)).unwrap();
            shell(script);
        }
        LauncherId::read(out.path()).is_some_and(|found| found.run == id.run)
    }

    #[test]
    fn no_backup_is_taken_for_the_folder_however_it_is_put_back() {
        assert!(!is_kept("cp -a launcher old", "cp -a old/run-id launcher"));
        assert!(!is_kept("cp -a launcher old", "mv old/run-id launcher"));
        assert!(!is_kept("cp -al launcher old", "rm -r launcher; mv old launcher"));
        assert!(!is_kept("cp -al launcher old", "mv old/run-id launcher"));
        assert!(!is_kept("cp -al launcher old", "rm -r launcher/*; mv old/* launcher"));
        assert!(!is_kept("cp -al launcher old", "cp -alf old/* launcher"));
        assert!(!is_kept("true", "mv launcher/job/commits/5-1 launcher/job/commits/4-1"));
    }

    #[test]
    fn a_folder_keeps_its_id_if_it_is_linked_or_touched() {
        assert!(is_kept("cp -al launcher old", "touch launcher/*; chmod -R u+r launcher"));
    }

    #[test]
    fn a_folder_keeps_its_id_if_a_copy_of_hard_links_gets_an_id_of_its_own() {
        let root = tempfile::TempDir::new().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| root.path().join(name));
        let shell = |script| {
            assert!(Command::new("sh").args(["-c", script]).current_dir(&root).status().unwrap().success())
        };
        shell("mkdir -p original/launcher; touch original/launcher/secret");
        LauncherId::draw(&original).renew(&original, "", Time::ZERO).unwrap();
        shell("sleep 0.05; cp -al original copy");
        assert!(LauncherId::read(&copy).is_none());
        (0..3).for_each(|_| LauncherId::draw(&copy).renew(&copy, "", Time::ZERO).unwrap());
        assert_eq!([&original, &copy].map(|out| LauncherId::read(out).is_some()), [true, true]);
        assert_eq!(fs::read_dir(Folder::of_launcher(&copy)).unwrap().count(), 3, "markers are left over");
    }
}
