//! Removing a run's files, and none of its user's.

use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use warpsim_files as fs;
use warpsim_store::{entries_of, is_absent, own};

use crate::atomic::drafted_name;
use crate::clearing::remove_working_files;
use crate::names::*;
use crate::{Lock, fence, report_page, withdraw_output};

const LOCKS: &[&str] = &[LOCK, ".table", ".claim"];

fn is_output(name: &str) -> bool {
    let lists = [VERDICT, BY_PRODUCTS, EXPLANATIONS, SWEEP_TABLES, SWEEP_FOLDERS, SWEEP_NOTES];
    [JOB, SWEEP, HOSTS, LAUNCHER, RECEIPTS, REPORT].contains(&name)
        || LOCKS.contains(&Lock::name_of(name))
        || lists.iter().any(|list| list.contains(&name))
}

fn is_draft(name: &str) -> bool {
    drafted_name(name).is_some_and(is_output)
}

/// Removes what a crash left half published. Nobody else may be using the folder.
pub fn remove_drafts(out: &Path) {
    remove_where(out, is_draft);
}

/// Removes the drafts of a run that may yet rename them, if the folder has lost all these `signs` of that run.
pub fn revoke_drafts(out: &Path, signs: &[&str]) {
    let is_runs = |name: &str| [VERDICT, BY_PRODUCTS].concat().contains(&name);
    // Another host may have come by now. A draft that is listed before there is a sign of its run is not that run's.
    let is_vacant = || signs.iter().all(|sign| is_absent(&out.join(sign)));
    remove_where(out, |name| drafted_name(name).is_some_and(is_runs) && is_vacant());
}

/// The names of a run's outputs that have receipts, the verdict's first.
pub(crate) fn outputs_of_run() -> Vec<&'static str> {
    [&FINAL_FILES, VERDICT, BY_PRODUCTS, EXPLANATIONS, SWEEP_NOTES].concat()
}

pub(crate) fn receipts_in(out: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = entries_of(&own::inside(out, RECEIPTS)?)?.into_iter();
    Ok(entries.filter(|it| it.file_name().to_str().is_some_and(is_receipt)).map(|it| it.path()).collect())
}

/// Removes a run's files, but for those that its user has added or edited. Nobody else may be using the folder.
///
/// The verdict goes first and the job last, so a crash leaves an unfinished run, which can be removed again.
pub fn remove_files_of_run(out: &Path) -> io::Result<()> {
    remove_files_with(out, outputs_of_run())
}

fn remove_files_with(out: &Path, outputs: Vec<&str>) -> io::Result<()> {
    fence()?;
    for name in outputs {
        withdraw_output(out, name)?;
    }
    match report_page::withdraw(out) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        withdrawn => withdrawn?,
    }
    remove_where(out, |name| is_draft(name) || (name == LOG && is_own_log(out)));
    remove_working_files(out)?;
    let receipts = own::inside(out, RECEIPTS)?;
    remove_where(&receipts, is_receipt);
    _ = fs::remove_dir(receipts);
    fs::remove_file(out.join(JOB))
}

/// Likewise, with its lock, for a run that was refused before it began. An empty folder is not its output.
pub fn remove_refused_run(out: &Path) {
    let is_empty =
        |name: &str| fs::read_dir(out.join(name)).is_ok_and(|mut entries| entries.next().is_none());
    let outputs = outputs_of_run().into_iter().filter(|name| !is_empty(name)).collect();
    remove_with_locks(out, outputs, &[LOCK]);
}

fn remove_with_locks(out: &Path, outputs: Vec<&str>, locks: &[&str]) {
    if remove_files_with(out, outputs).is_ok() || fence().is_ok() {
        remove_where(out, |name| locks.contains(&Lock::name_of(name)));
    }
}

/// Likewise for one of a sweep's runs, whose folder goes too if that leaves it empty.
pub fn remove_run(out: &Path) {
    remove_with_locks(out, outputs_of_run(), LOCKS);
    _ = fs::remove_dir(out);
}

/// For a folder in which only warpsim writes, and which has a damaged file: its run can then go on from its checkpoints.
pub fn remove_all_but_checkpoints(out: &Path) -> io::Result<()> {
    fence().map(|()| remove_where(out, |name| name != HOSTS))
}

fn is_receipt(name: &str) -> bool {
    let hash = drafted_name(name).unwrap_or(name).trim_end_matches(".tables");
    hash.len() == 32 && hash.bytes().all(|digit| digit.is_ascii_hexdigit())
}

fn is_own_log(out: &Path) -> bool {
    own::read(&out.join(LOG)).is_ok_and(|log| log.starts_with(LOG_HEADING.as_bytes()))
}

fn remove_where(out: &Path, is_unwanted: impl Fn(&str) -> bool) {
    // It is listed and emptied as the open folder, since its name may be made to lead to another.
    let Ok(folder) = own::open_folder(out) else { return };
    for entry in fs::read_dir(format!("/proc/self/fd/{}", folder.as_raw_fd())).into_iter().flatten().flatten()
    {
        if entry.file_name().to_str().is_some_and(&is_unwanted) {
            _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
        }
    }
}
