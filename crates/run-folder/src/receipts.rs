//! Telling a run's outputs from files that its user has put in their place, or has edited.
//!
//! Before an output gets its name, an empty file that is named for its contents is synced among the receipts. So whatever a
//! crash leaves has a receipt, and only a file that has one is ever replaced, removed or taken for the run's verdict. Receipts
//! stay, since hosts that share the folder may be publishing at once.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use blake3::{Hash, Hasher};
use serde_json::{Map, Value};
use warpsim_files::{self as fs, Look};
use warpsim_store::{entries_of, own, unless_absent};

use crate::names::{FINAL_FILES, JOB, PARTIAL, RECEIPTS};
use crate::{fence, manifest, write_atomically};

/// A table may be huge, and is known well enough by its length and its end, which has its index.
pub(crate) const MOST_HASHED: u64 = 16 << 20;

fn receipt(out: &Path, name: &Path, contents: impl Read + Seek) -> io::Result<PathBuf> {
    Ok(out.join(RECEIPTS).join(name_of(out, name, contents)?))
}

/// The name of an output's receipt.
pub(crate) fn name_of(out: &Path, name: &Path, contents: impl Read + Seek) -> io::Result<String> {
    name_under(unless_absent(own::open(&out.join(JOB)))?.as_ref(), name, contents)
}

fn name_under(job: Option<&File>, name: &Path, mut contents: impl Read + Seek) -> io::Result<String> {
    let (mut hasher, length) = (blake3::Hasher::new(), contents.seek(SeekFrom::End(0))?);
    // Another job's receipts count for nothing, should they be copied here or left behind.
    if let Some(job) = job {
        hasher.update(hash_job(job)?.as_bytes());
    }
    contents.seek(SeekFrom::Start(length.saturating_sub(MOST_HASHED)))?;
    hasher.update(&length.to_le_bytes()).update(name.as_os_str().as_encoded_bytes());
    Ok(hasher.update_reader(contents)?.finalize().to_hex()[..32].to_owned())
}

/// A hash of the values in a `job.json`, however it is laid out. It is part of stored receipts, so it must never change.
pub(crate) fn hash_job(mut job: &File) -> io::Result<Hash> {
    hash_job_by(job.rewind().and_then(|()| job.try_clone())?, |job| {
        match serde_json::from_reader(BufReader::new(job)) {
            Err(error) if error.is_io() => Err(error.into()),
            object => Ok(object.unwrap_or_default()),
        }
    })
}

/// Spares this process the parsing of a `job.json` for its receipts, if there is a quicker way to the `values` in it.
pub fn prepare_receipts(job: File, values: impl FnOnce(File) -> Option<Map<String, Value>>) {
    _ = hash_job_by(job, |job| values(job).ok_or(io::ErrorKind::Other.into()));
}

fn hash_job_by(job: File, values: impl FnOnce(File) -> io::Result<Map<String, Value>>) -> io::Result<Hash> {
    /// By the file's device, inode, size and time of change, since it may hold a large trace.
    static KNOWN: Mutex<BTreeMap<[u64; 5], Hash>> = Mutex::new(BTreeMap::new());
    let known = || KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
    let version =
        job.metadata().map(|it| [it.dev(), it.ino(), it.len(), it.ctime() as u64, it.ctime_nsec() as u64])?;
    if let Some(&hash) = known().get(&version) {
        return Ok(hash);
    }
    let mut members = hash_members(&values(job)?, 1);
    members.sort_unstable();
    Ok(*known().entry(version).or_insert(blake3::hash(members.as_flattened())))
}

fn hash_members(object: &Map<String, Value>, depth: u64) -> Vec<[u8; blake3::OUT_LEN]> {
    /// No UTF-8 text has this byte.
    const QUOTE: &[u8] = &[0xff];
    let mut members = Vec::new();
    for (key, value) in object {
        let mut member = Hasher::new();
        member.update(QUOTE).update(key.as_bytes()).update(QUOTE).update(b":");
        match value {
            Value::Object(inner) => members.extend(hash_members(inner, depth + 1)),
            Value::String(text) => _ = member.update(QUOTE).update(text.as_bytes()).update(QUOTE),
            other => _ = member.update(other.to_string().as_bytes()),
        }
        members.push(member.update(&depth.to_le_bytes()).finalize().into());
    }
    members
}

/// The tables that were published with a verdict.
pub(crate) fn tables_of(out: &Path, (name, contents): (&str, &[u8])) -> io::Result<Vec<manifest::Table>> {
    manifest::read(out, &name_of(out, name.as_ref(), io::Cursor::new(contents))?, (name, contents))
}

/// Whether warpsim wrote these contents under this name.
pub(crate) fn covers(out: &Path, name: &str, contents: impl Read + Seek) -> io::Result<bool> {
    receipt(out, name.as_ref(), contents)?.try_is_present()
}

/// It follows no link, and never makes `out` again.
pub(crate) fn make_subfolder(out: &Path, name: &str) -> io::Result<PathBuf> {
    let folder = own::inside(out, name)?;
    match fs::create_dir(&folder) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists && fs::metadata(&folder)?.is_dir() => {}
        made => made?,
    }
    Ok(folder)
}

/// Leaves a receipt for the folder's job itself, so that a run which has no output yet [has receipts](has_receipts).
pub fn note_claim(out: &Path) -> io::Result<()> {
    make_subfolder(out, RECEIPTS)?;
    own::overwrite(&receipt(out, JOB.as_ref(), io::empty())?).map(drop)
}

/// Whether the folder has its job's receipts. A copy may have been made without them.
pub fn has_receipts(out: &Path) -> io::Result<bool> {
    let is_claimed = covers(out, JOB, io::empty())?;
    ["run.json", PARTIAL].iter().try_fold(is_claimed, |has_any, name| Ok(has_any || is_written(out, name)?))
}

/// Those of a draft's outputs as they were written, whatever is done to them once they have their names.
pub(crate) struct Receipts {
    names: Vec<String>,
    /// The name and the contents of a verdict's.
    manifest: Option<(String, Vec<u8>)>,
}

impl Receipts {
    /// They are under this `job`, or else the folder's, if it has one.
    pub fn of<'a>(
        out: &Path,
        job: Option<&File>,
        outputs: impl Iterator<Item = (&'a str, &'a File)> + Clone,
    ) -> io::Result<Self> {
        let name = |(name, file): (&str, &File)| match job {
            Some(_) => name_under(job, name.as_ref(), file),
            None => name_of(out, name.as_ref(), file),
        };
        let names = outputs.clone().map(name).collect::<io::Result<Vec<_>>>()?;
        let verdict = outputs.clone().zip(&names).find(|((name, _), _)| FINAL_FILES.contains(name));
        let manifest =
            verdict.map(|((_, file), receipt)| manifest::make(receipt, file, outputs)).transpose()?;
        Ok(Self { names, manifest })
    }

    /// Syncs them in the folder.
    pub fn issue(&self, out: &Path) -> io::Result<()> {
        let folder = make_subfolder(out, RECEIPTS)?;
        // All are empty, so they are names of one file where that can be, which is then made and synced only once.
        let mut files = Vec::<(PathBuf, File)>::new();
        for receipt in self.names.iter().map(|name| folder.join(name)) {
            if files.first().is_none_or(|(first, _)| fs::hard_link(first, &receipt).is_err()) {
                files.push((receipt.clone(), own::overwrite(&receipt)?));
            }
        }
        files.iter().try_for_each(|(_, file)| file.sync_all())?;
        match &self.manifest {
            Some((name, manifest)) => write_atomically(&folder, name, manifest)?,
            None => fs::open_dir(&folder)?.sync_all()?,
        }
        fs::open_dir(out)?.sync_all()
    }
}

/// Whether something that has no receipt has this name.
fn is_users(out: &Path, name: &Path) -> io::Result<bool> {
    match unless_absent(own::open(&out.join(name))) {
        Ok(None) => Ok(false),
        Ok(Some(file)) => Ok(!receipt(out, name, file)?.try_is_present()?),
        Err(error) if own::is_refusal(&error) => Ok(true),
        Err(error) => Err(error),
    }
}

/// The name itself, or for a folder those of the tables in it.
fn files_under(out: &Path, name: &str) -> io::Result<Vec<PathBuf>> {
    // If it is absent it is not looked for again, since another host's folder of tables may get the name meanwhile.
    let Some(found) = unless_absent(fs::symlink_metadata(out.join(name)))? else { return Ok(Vec::new()) };
    if !found.is_dir() {
        return Ok(vec![name.into()]);
    }
    let files = entries_of(&out.join(name))?.into_iter().map(|entry| Path::new(name).join(entry.file_name()));
    Ok(files.filter(|file| file.extension().is_some_and(|kind| kind == "parquet")).collect())
}

/// Whether warpsim wrote the file that has this name.
pub fn is_written(out: &Path, name: &str) -> io::Result<bool> {
    Ok(out.join(name).try_is_present()? && !is_users(out, name.as_ref())?)
}

/// Fails with [`io::ErrorKind::AlreadyExists`] if a user's file has one of these names.
pub fn require_outputs(out: &Path, names: &[&str]) -> io::Result<()> {
    for name in names {
        for file in files_under(out, name)? {
            if is_users(out, &file)? {
                return Err(in_the_way(&file));
            }
        }
    }
    Ok(())
}

pub(crate) fn in_the_way(file: &Path) -> io::Error {
    let why = format!("{} is not as warpsim wrote it, and is in the way", file.display());
    io::Error::new(io::ErrorKind::AlreadyExists, why)
}

/// Removes an output or a folder of tables, but for what is the user's.
pub fn withdraw_output(out: &Path, name: &str) -> io::Result<()> {
    withdraw_by(out, name, |file| fence().and_then(|()| fs::remove_file(file)))
}

/// The same, with another way to `remove` a file.
pub(crate) fn withdraw_by(
    out: &Path,
    name: &str,
    remove: impl Fn(PathBuf) -> io::Result<()>,
) -> io::Result<()> {
    for file in files_under(out, name)? {
        if !is_users(out, &file)? {
            unless_absent(remove(out.join(file)))?;
        }
    }
    _ = fs::remove_dir(out.join(name));
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::write_output;

    fn write_job(out: &Path, trace: &str) {
        let job = format!(r#"{{"model": "a", "version": 1, "scenario": "", "files": {{"a": "{trace}"}}}}"#);
        fs::write(out.join(JOB), job).unwrap();
    }

    fn bytes_read_by_this_thread() -> usize {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.split_whitespace().nth(1).unwrap().parse().unwrap()
    }

    #[test]
    fn a_job_is_read_once_for_all_its_receipts_and_again_if_it_changes() {
        let (out, trace) = (tempfile::tempdir().unwrap(), "1 23".repeat(1 << 18));
        write_job(out.path(), &trace);
        let before = bytes_read_by_this_thread();
        for name in ["summary.txt", "run.json"] {
            write_output(out.path(), name, b"text").unwrap();
            assert!(is_written(out.path(), name).unwrap());
        }
        assert!(bytes_read_by_this_thread() - before < 2 * trace.len());
        write_job(out.path(), &trace.replace(' ', ""));
        assert!(!is_written(out.path(), "run.json").unwrap());
    }
}
