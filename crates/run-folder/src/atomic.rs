//! Writing a working file under another name first, so that it appears whole or not at all.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use warpsim_files as fs;
use warpsim_store::sync_and_close;

use crate::fence;

/// Renames a file or a folder, unless this process has lost a lock. Nothing else does so in a run's folder, but a store.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fence().and_then(|()| fs::rename(from, to))
}

/// Where to prepare a file or a folder. Several hosts may be publishing into one folder.
pub(crate) fn draft_of(folder: &Path, name: &str) -> PathBuf {
    folder.join(format!(".{name}.{:016x}.draft", warpsim_transport::random()))
}

/// The name that a draft is for, if `draft` is just what [`draft_of`] makes.
pub(crate) fn drafted_name(draft: &str) -> Option<&str> {
    let (name, number) = draft.strip_prefix('.')?.strip_suffix(".draft")?.rsplit_once('.')?;
    (number.len() == 16 && number.bytes().all(|digit| digit.is_ascii_hexdigit())).then_some(name)
}

/// Writes a file that appears whole or not at all, and is synced.
pub fn write_atomically(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    write_and_place(folder, name, |file| file.write_all(contents), rename)
}

/// The same, for a file that only its owner may read.
pub fn write_privately(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    let fill = |file: &mut File| {
        // Some file systems have no modes.
        _ = file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o600));
        file.write_all(contents)
    };
    write_and_place(folder, name, fill, rename)
}

/// Like [`write_atomically`], unless the file is there already: of several processes that write it at once, the first wins.
pub fn write_once(
    folder: &Path,
    name: &str,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    write_and_place(folder, name, fill, |draft, file| {
        fence().and_then(|()| warpsim_transport::place_once(draft, file))
    })
}

/// The same, with another way to give the draft its name.
pub fn write_and_place(
    folder: &Path,
    name: &str,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
    place: impl FnOnce(&Path, &Path) -> io::Result<()>,
) -> io::Result<()> {
    let draft = draft_of(folder, name);
    let write = || {
        let mut file = fs::create_new(&draft)?;
        fill(&mut file)?;
        sync_and_close(file)?;
        place(&draft, &folder.join(name))?;
        fs::open_dir(folder)?.sync_all()
    };
    write().inspect_err(|_| drop(fs::remove_file(&draft)))
}
