//! The folder of a run or a sweep, and the names of the files that they leave in it. `claim` says whose it is.

use std::fmt::Display;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::{fs, io};

use miette::miette;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use warpsim_cluster::{
    Error, FINAL_FILES, LOCK, PARTIAL_TABLES, RECEIPTS, REPORT, SPARE_LINKS, drafted_name,
    remove_working_files, report_page, require_outputs, withdraw_output, write_atomically, write_once,
    write_output_after,
};
use warpsim_store::{Lock, entries_of, held, is_absent, own};

use crate::failure::{Failure, While};

pub const JOB: &str = warpsim_cluster::JOB;
pub const TABLES: &str = "tables";
pub const PARTIAL: &str = warpsim_cluster::PARTIAL;
pub const HOSTS: &str = "hosts";
pub const LAUNCHER: &str = "launcher";
/// Lists the runs in a sweep's folder.
pub const SWEEP: &str = "sweep.json";

/// What a run publishes when it is over, and would take for its own if it found it.
pub const VERDICT: &[&str] = &[TABLES, "result.json", "diagnostic.json"];
/// The other files that a run writes over.
pub const BY_PRODUCTS: &[&str] = &[PARTIAL, "run.json", "summary.txt"];
/// What `explain` adds to a folder. A colleague may have run that, as they may have drawn the report.
pub const EXPLANATIONS: &[&str] = &["explanation.json", "explanation.trace.json"];
pub const RESULT_TABLES: [&str; 3] = ["results.csv", "results.parquet", "summary.csv"];
/// What a sweep or a search for saturation writes over.
pub const SWEEP_TABLES: &[&str] = &[RESULT_TABLES[0], RESULT_TABLES[1], RESULT_TABLES[2], "saturation.json"];
/// The folders of a sweep's runs.
pub const SWEEP_FOLDERS: &[&str] = &["runs", "beginnings"];
/// What a sweep adds to the folder of each of its runs.
const SWEEP_NOTES: &[&str] = &[LOG, "failure.txt", "probe.json"];
/// Gets such a run's standard error. It grows, so it is known by its first line and not by a receipt.
pub const LOG: &str = "log.txt";
pub const LOG_HEADING: &str = "warpsim: this run's standard error follows.\n";
const LOCKS: &[&str] = &[LOCK, ".table", ".claim"];

fn is_output(name: &str) -> bool {
    let lists = [VERDICT, BY_PRODUCTS, EXPLANATIONS, SWEEP_TABLES, SWEEP_FOLDERS, SWEEP_NOTES];
    [JOB, SWEEP, HOSTS, LAUNCHER, RECEIPTS, REPORT].contains(&name)
        || LOCKS.contains(&Lock::name_of(name))
        || lists.iter().any(|list| list.contains(&name))
}

fn is_draft(name: &str) -> bool {
    drafted_name(name).is_some_and(|name| is_output(name) || [PARTIAL_TABLES, SPARE_LINKS].contains(&name))
}

/// The first of these names that is taken. An empty folder is in nobody's way.
pub fn first_taken<'a>(out: &Path, names: &[&'a str]) -> Result<Option<&'a str>, Failure> {
    for name in names {
        let path = out.join(name);
        let is_empty = || fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_none());
        let unseen = |error| unusable(format_args!("can't look for {}", path.display()), error);
        if !out.is_file() && path.try_exists().map_err(unseen)? && !is_empty() {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

/// The refusal of a folder that holds `what`.
pub fn occupied(out: &Path, what: &str) -> Failure {
    Failure::BadInput(miette!(help = "give --out another folder", "{} holds {what}", out.display()))
}

/// Refuses a folder that is another user's, or in which one of these names is a link or another user's.
pub fn require_own(out: &Path, names: &[&str]) -> Result<(), Failure> {
    // Each host checks what is in its own folder, and a sweep each of its runs.
    let levels = |name| if [TABLES, LAUNCHER].contains(name) { 2 } else { 0 };
    let checked = own::open_folder(out)
        .and_then(|_| names.iter().try_for_each(|name| own::require(&out.join(name), levels(name))));
    match checked {
        Err(error) if own::is_refusal(&error) => Err(foreign(error)),
        _ => Ok(()),
    }
}

/// Refuses anybody's run if one of its subfolders is a link. Those to files are refused as they are opened.
pub fn refuse_linked_folders(out: &Path) -> io::Result<()> {
    [TABLES, HOSTS, LAUNCHER, RECEIPTS].iter().try_for_each(|name| own::inside(out, name).map(drop))
}

/// The folders of the runs that a list in a sweep's or a search's file names.
pub fn listed_runs<'a>(out: &'a Path, list: &'a Value) -> impl Iterator<Item = io::Result<PathBuf>> {
    let folders = list.as_array().into_iter().flatten().filter_map(|run| run["folder"].as_str());
    folders.map(move |folder| own::inside(out, folder))
}

fn foreign(refusal: io::Error) -> Failure {
    Failure::BadInput(miette!(help = "give --out a folder of your own, by its real path", "{refusal}"))
}

/// Refuses a folder in which the user has put a file under one of these names, or has edited one.
pub fn require_replaceable(out: &Path, names: &[&str]) -> Result<(), Failure> {
    blame_users_file(out, require_outputs(out, names), format_args!("looking into {}", out.display()))
}

/// Says how to go on if a user's file was in the way.
pub fn blame_users_file<T>(out: &Path, outcome: io::Result<T>, doing: impl Display) -> Result<T, Failure> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            let help = "move that file, and give the same command again";
            Err(Failure::BadInput(miette!(help = help, "in {}, {error}", out.display())))
        }
        outcome => outcome.while_(doing),
    }
}

/// Makes the folder if need be.
pub fn make(out: &Path) -> Result<(), Failure> {
    own::make(out).map_err(|error| unusable(format_args!("can't make the folder {}", out.display()), error))
}

/// Likewise, and returns the path to use it by, since its name may be another user's to change.
pub fn hold(name: &Path) -> Result<PathBuf, Failure> {
    held::hold(name)
        .map_err(|error| unusable(format_args!("can't make the folder {}", name.display()), error))
}

/// Writes the file that claims a folder, unless another process has been quicker.
pub fn write_first(
    out: &Path,
    name: &str,
    fill: impl FnOnce(&mut fs::File) -> io::Result<()>,
) -> Result<(), Failure> {
    write_once(out, name, fill)
        .map_err(|error| unusable(format_args!("can't write {}", out.join(name).display()), error))
}

pub(crate) fn unusable(what: impl Display, error: io::Error) -> Failure {
    match Error::of_path(what, &error) {
        _ if own::is_refusal(&error) => foreign(error),
        Error::BadInput(why) => {
            Failure::BadInput(miette!(help = "give --out a folder that you can write to", "{why}"))
        }
        other => other.into(),
    }
}

/// Removes what a crash left half published. Nobody else may be using the folder.
pub fn remove_drafts(out: &Path) {
    remove_where(out, is_draft);
}

/// Removes the drafts of a run that may yet rename them, if the folder has lost all these `signs` of that run.
pub(crate) fn revoke_drafts(out: &Path, signs: &[&str]) {
    let is_runs = |name: &str| [VERDICT, BY_PRODUCTS, &[PARTIAL_TABLES]].concat().contains(&name);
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
pub(crate) fn remove_files_of_run(out: &Path) -> Result<(), Failure> {
    let remove = || {
        for name in outputs_of_run() {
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
    };
    remove().while_(format_args!("removing the run in {}", out.display()))
}

/// Likewise for one of a sweep's runs, whose folder goes too if that leaves it empty.
pub fn remove_run(out: &Path) {
    _ = remove_files_of_run(out);
    remove_where(out, |name| LOCKS.contains(&Lock::name_of(name)));
    _ = fs::remove_dir(out);
}

fn is_receipt(name: &str) -> bool {
    let hash = drafted_name(name).unwrap_or(name).trim_end_matches(".tables");
    hash.len() == 32 && hash.bytes().all(|digit| digit.is_ascii_hexdigit())
}

fn is_own_log(out: &Path) -> bool {
    own::read(&out.join(LOG)).is_ok_and(|log| log.starts_with(LOG_HEADING.as_bytes()))
}

fn has_users_log(out: &Path) -> io::Result<bool> {
    match own::read(&out.join(LOG)) {
        Ok(log) => Ok(!log.is_empty() && !log.starts_with(LOG_HEADING.as_bytes())),
        Err(error) if error.kind() == io::ErrorKind::NotFound || own::is_refusal(&error) => Ok(false),
        Err(error) => Err(error),
    }
}

/// Begins the log of one of a sweep's runs afresh, unless a file of the user's has its name.
pub fn start_log(out: &Path) -> Result<fs::File, Failure> {
    let start = || {
        if has_users_log(out)? {
            let why = format!("{LOG} is not as warpsim wrote it, and is in the way");
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, why));
        }
        // A heading that a failure had cut short would make it the user's for good.
        write_atomically(out, LOG, LOG_HEADING.as_bytes())?;
        own::append(&out.join(LOG))
    };
    blame_users_file(out, start(), format_args!("opening the log in {}", out.display()))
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

/// Where a launcher keeps the run's secret, and the commits that it has heard of.
pub fn of_launcher(out: &Path) -> PathBuf {
    warpsim_cluster::Folder::of_launcher(out)
}

/// The file in which a launcher keeps the secret of hosts that are not its children.
pub fn secret(out: &Path) -> PathBuf {
    warpsim_cluster::Folder::launchers_secret(out)
}

/// Writes a file that appears whole or not at all.
pub fn write(out: &Path, name: &str, contents: impl AsRef<[u8]>) -> Result<(), Failure> {
    let _slow = warn_if_file_is_slow(out.join(name).display().to_string());
    write_atomically(out, name, contents.as_ref())
        .while_(format_args!("writing {}", out.join(name).display()))
}

/// Likewise for an output, which never replaces a file of the user's.
pub fn publish(out: &Path, name: &str, contents: impl AsRef<[u8]>) -> Result<(), Failure> {
    publish_after(&[], out, name, contents)
}

/// Likewise for one that must not outlive these `earlier` ones, should the folder be wiped meanwhile.
pub fn publish_after(
    earlier: &[&str],
    out: &Path,
    name: &str,
    contents: impl AsRef<[u8]>,
) -> Result<(), Failure> {
    let _slow = warn_if_file_is_slow(out.join(name).display().to_string());
    blame_users_file(
        out,
        write_output_after(earlier, out, name, contents.as_ref()),
        format_args!("writing {name} in {}", out.display()),
    )
}

/// Where a launcher keeps its copy of a checkpoint.
pub fn gathered(out: &Path, job: &warpsim_runtime::Job) -> PathBuf {
    of_launcher(out).join(warpsim_cluster::saved_name(job)).join("gathered")
}

/// Says that a file is being waited for, unless the guard is dropped within seconds. A process that works alone can't go
/// on without it.
pub fn warn_if_file_is_slow(file: String) -> impl Sized {
    let wait = Arc::new(());
    let named = Arc::downgrade(&wait);
    let say = move |text: String| {
        *NAMED_WAIT.lock().unwrap_or_else(PoisonError::into_inner) = named;
        _ = writeln!(io::stderr(), "{}", held::named(&text));
    };
    (wait, warpsim_cluster::say_if_slow(file, say))
}

/// The last wait that has been told of, for as long as it lasts.
static NAMED_WAIT: Mutex<Weak<()>> = Mutex::new(Weak::new());

/// Whether this process has said so, and still waits.
pub fn is_waiting_for_a_file() -> bool {
    NAMED_WAIT.lock().unwrap_or_else(PoisonError::into_inner).strong_count() > 0
}

/// A temporary folder that no other user can look into.
pub fn scratch() -> io::Result<tempfile::TempDir> {
    tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir()
}

/// The text of a JSON file.
pub fn pretty(value: &impl Serialize) -> String {
    serde_json::to_string_pretty(value).expect("all keys are strings") + "\n"
}

pub fn read_json<T: DeserializeOwned>(file: &Path) -> io::Result<T> {
    Ok(serde_json::from_slice(&own::read(file)?)?)
}
