//! The folder of a run or a sweep, with failures that tell the user what to do. `claim` says whose it is.

use std::fmt::Display;
use std::io;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use miette::miette;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use warpsim_cluster::Error;
use warpsim_files::{self as fs, Look};
pub use warpsim_run_folder::names::*;
pub use warpsim_run_folder::{remove_drafts, remove_run};
use warpsim_run_folder::{require_outputs, write_atomically, write_once, write_output, write_output_of_run};
use warpsim_store::{held, own};

use crate::failure::{Failure, While};

/// The first of these names that is taken. An empty folder is in nobody's way.
pub fn first_taken<'a>(out: &Path, names: &[&'a str]) -> Result<Option<&'a str>, Failure> {
    for name in names {
        let path = out.join(name);
        let is_empty = || fs::read_dir(&path).is_ok_and(|mut entries| entries.next().is_none());
        let unseen = |error| unusable(format_args!("can't look for {}", path.display()), error);
        if !out.is_plain_file() && path.try_is_present().map_err(unseen)? && !is_empty() {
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
    publishing(out, name, || write_output(out, name, contents.as_ref()))
}

/// Likewise for one that must not appear in a folder that has been wiped, or has become another run's.
pub fn publish_for_run(out: &Path, name: &str, contents: impl AsRef<[u8]>) -> Result<(), Failure> {
    publishing(out, name, || write_output_of_run(out, name, contents.as_ref()))
}

/// Takes a step towards the output of this `name`.
pub(crate) fn publishing<T>(
    out: &Path,
    name: &str,
    step: impl FnOnce() -> io::Result<T>,
) -> Result<T, Failure> {
    let _slow = warn_if_file_is_slow(out.join(name).display().to_string());
    blame_users_file(out, step(), format_args!("writing {name} in {}", out.display()))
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
