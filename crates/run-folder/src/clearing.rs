//! Removing what a run's hosts and its launcher keep for themselves.
//!
//! These files change all the time, so they have no receipts. A folder is emptied only if it shows that a host or a launcher
//! made it, and then only of the very names and kinds of file that such a process writes.

use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use warpsim_catalog::HostId;
use warpsim_files::{self as fs, Look};
use warpsim_store::{entries_of, own};

use crate::Lock;
use crate::atomic::drafted_name;
use crate::names::{HOSTS, INODE, LAUNCHER, LOCK};
use crate::remade::MARK;

const CONTROL: &str = "control";
const HOSTS_FILES: &[&str] = &[LOCK, "authority.json", "log", "machine", "peers", "probe", "uses-store"];
const LAUNCHERS_FILES: &[&str] = &["authority.json", "first-until", "launched", "run-id", "secret"];

/// The hosts' folders that can be seen from here.
pub fn host_folders(out: &Path) -> io::Result<Vec<(HostId, PathBuf)>> {
    Ok(entries_of(&out.join(HOSTS))?
        .into_iter()
        .filter(|entry| !entry.file_type().is_ok_and(|kind| !kind.is_dir()))
        .filter_map(|entry| Some((HostId(entry.file_name().to_str()?.parse().ok()?), entry.path())))
        .collect())
}

/// Removes the checkpoints, logs and notes in a run's folder, and the folders that this leaves empty.
/// It stops at the first failure, so what is left can still be told to be the run's.
pub(crate) fn remove_working_files(out: &Path) -> io::Result<()> {
    let hosts = own::inside(out, HOSTS)?;
    host_folders(out)?.iter().try_for_each(|(_, host)| empty(host, HOSTS_FILES))?;
    empty(&out.join(LAUNCHER), LAUNCHERS_FILES).or_else(unless_it_is_the_users)?;
    mark_in(&hosts).map_or(Ok(()), fs::remove_file)?;
    _ = fs::remove_dir(hosts);
    Ok(())
}

/// What that would remove. A folder that holds nothing else is listed itself, since one with another inode counts as a copy.
pub(crate) fn working_files(out: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::from_iter(mark_in(&own::inside(out, HOSTS)?));
    let hosts = host_folders(out)?.into_iter().map(|(_, host)| (host, HOSTS_FILES));
    for (folder, files) in hosts.chain([(out.join(LAUNCHER), LAUNCHERS_FILES)]) {
        if is_warpsims(&folder) {
            own::require(&folder, 0)?;
            let paths = entries_of(&folder)?.into_iter().map(|entry| entry.path());
            let (working, users): (Vec<_>, Vec<_>) = paths.partition(|path| is_working_file(path, files));
            found.extend(if users.is_empty() { vec![folder] } else { working });
        }
    }
    Ok(found)
}

fn mark_in(hosts: &Path) -> Option<PathBuf> {
    Some(hosts.join(MARK)).filter(|mark| own::read(mark).is_ok_and(|mark| mark.is_empty()))
}

/// Passes an error on, unless it shows that the name is free, or holds something that warpsim would not have put there.
fn unless_it_is_the_users(error: io::Error) -> io::Result<()> {
    use io::ErrorKind::{DirectoryNotEmpty, IsADirectory, NotADirectory, NotFound};
    let is_users = matches!(error.kind(), NotFound | DirectoryNotEmpty | IsADirectory | NotADirectory);
    if is_users || own::is_refusal(&error) { Ok(()) } else { Err(error) }
}

/// A file of the user's that a launcher would write over, or take for its own.
pub fn in_launchers_way(out: &Path) -> Option<PathBuf> {
    let folder = out.join(LAUNCHER);
    let taken = LAUNCHERS_FILES.iter().map(|name| folder.join(name)).find(|file| file.is_present());
    taken.filter(|_| !is_warpsims(&folder))
}

/// Removes the socket in a host's private subfolder.
pub fn remove_socket(folder: &Path) -> io::Result<()> {
    own::require(folder, 0)?;
    let is_socket = |entry: &fs::DirEntry| entry.file_type().is_ok_and(|kind| kind.is_socket());
    entries_of(folder)?.into_iter().filter(is_socket).try_for_each(|socket| fs::remove_file(socket.path()))
}

/// Whether a folder shows that a host or a launcher made it. Any other is left alone.
pub fn is_warpsims(folder: &Path) -> bool {
    let has_checkpoints = |entry: &fs::DirEntry| entry.file_name().to_str().is_some_and(is_saved_name);
    own::read_to_string(&folder.join(INODE)).is_ok_and(|note| note.parse::<u64>().is_ok())
        || entries_of(folder).unwrap_or_default().iter().any(has_checkpoints)
}

/// Whether it could be that of a job's and a build's checkpoints.
fn is_saved_name(name: &str) -> bool {
    let is_hash = |text: &str| text.len() == 32 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
    name.split_once('-').is_some_and(|(job, build)| is_hash(job) && is_hash(build))
}

/// Whether an entry of a host's or a launcher's folder has the name and the kind of one that it makes.
fn is_working_file(path: &Path, files: &[&str]) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let is_socket = |entry: &fs::DirEntry| entry.file_type().is_ok_and(|kind| kind.is_socket());
    if !path.is_folder() {
        let name = drafted_name(name).unwrap_or(name);
        Lock::name_of(name) == LOCK || name == INODE || files.contains(&name)
    } else if name == CONTROL || name.starts_with("marker-") {
        entries_of(path).is_ok_and(|entries| entries.iter().all(is_socket))
    } else {
        is_saved_name(name)
    }
}

fn empty(folder: &Path, files: &[&str]) -> io::Result<()> {
    if !is_warpsims(folder) {
        return Ok(());
    }
    // It is emptied as the open folder, since its name may be made to lead to another.
    let open = own::require(folder, 0).and_then(|()| own::open_folder(folder))?;
    let held = PathBuf::from(format!("/proc/self/fd/{}", open.as_raw_fd()));
    let entries = entries_of(&held)?.into_iter();
    let mut names = Vec::from_iter(entries.filter_map(|entry| entry.file_name().into_string().ok()));
    // What shows whose the folder is goes last, in case of a crash.
    names.sort_by_key(|name| name == INODE || is_saved_name(name));
    for name in &names {
        let path = held.join(name);
        let removed = match is_working_file(&path, files) {
            _ if name == CONTROL => remove_socket(&path).and_then(|()| fs::remove_dir(&path)),
            true if path.is_folder() => fs::remove_dir_all(path),
            true => fs::remove_file(path),
            false => Ok(()),
        };
        removed.or_else(unless_it_is_the_users)?;
    }
    _ = fs::remove_dir(folder);
    Ok(())
}
