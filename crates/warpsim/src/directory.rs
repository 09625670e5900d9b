//! A run's folder belongs to one job, which `job.json` holds in full.

use std::path::{Path, PathBuf};
use std::{fs, io};

use miette::miette;
use serde::Serialize;
use serde::de::DeserializeOwned;
use warpsim_cluster::{Folder, Publication, write_atomically};
use warpsim_runtime::Job;

use crate::failure::{Failure, While};

const JOB: &str = "job.json";
pub(crate) const TABLES: &str = "tables";
/// Lists the runs in a sweep's folder.
pub(crate) const SWEEP: &str = "sweep.json";

/// Makes the folder this job's, unless it is another's: then it is left untouched.
pub(crate) fn claim(out: &Path, job: &Job) -> Result<(), Failure> {
    // Another host may be claiming it now, so these are looked at before the job is read.
    let is_used = Publication::is_in(out) || out.join(JOB).exists();
    let has_tables = Publication::has_tables(out);
    let has_our_checkpoints =
        || Folder::all(out).iter().any(|(_, host)| host.join(job.fingerprint()).exists());
    let what = match job_in(out) {
        Ok(found) if found == *job => return Ok(()),
        Ok(found) if found.model == job.model && found.version != job.version => {
            format!("a run of version {} of the model, and this is {}", found.version, job.version)
        }
        Ok(_) => "the run of another scenario".to_owned(),
        Err(_) if has_our_checkpoints() => return write(out, JOB, pretty(job)),
        Err(_) if is_used => format!("a run whose {JOB} is missing or damaged"),
        // They would be taken for this run's, and kept.
        Err(_) if has_tables => "tables from elsewhere".to_owned(),
        Err(_) if out.join(SWEEP).exists() => "a sweep".to_owned(),
        Err(_) => return write(out, JOB, pretty(job)),
    };
    Err(occupied(out, &what))
}

/// The refusal of a folder that holds `what`.
pub(crate) fn occupied(out: &Path, what: &str) -> Failure {
    let help = "give --out another folder, or remove this one";
    Failure::BadInput(miette!(help = help, "{} holds {what}", out.display()))
}

/// Makes the folder if need be, and locks it: against all others, or against those who need it all.
pub(crate) fn lock(out: &Path, exclusive: bool) -> Result<fs::File, Failure> {
    warpsim_store::make_folder(out).map_err(|error| {
        let help = "give --out a folder that you can write to";
        Failure::BadInput(miette!(help = help, "can't make the folder {}: {error}", out.display()))
    })?;
    Ok(warpsim_cluster::lock(out, exclusive)?)
}

/// Removes what a crash left half published. Nobody else may be using the folder.
pub(crate) fn remove_drafts(out: &Path) {
    for entry in fs::read_dir(out).into_iter().flatten().flatten() {
        if entry.file_name().to_str().is_some_and(|name| name.starts_with('.') && name.ends_with(".draft")) {
            _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
        }
    }
}

/// The job that the folder belongs to.
pub(crate) fn job_in(out: &Path) -> io::Result<Job> {
    read_json(&out.join(JOB))
}

/// Where a launcher keeps the run's secret, and the commits that it has heard of.
pub(crate) fn of_launcher(out: &Path) -> PathBuf {
    out.join("launcher")
}

/// Writes a file that appears whole or not at all.
pub(crate) fn write(out: &Path, name: &str, contents: impl AsRef<[u8]>) -> Result<(), Failure> {
    write_atomically(out, name, contents.as_ref())
        .while_(format_args!("writing {}", out.join(name).display()))
}

/// The text of a JSON file.
pub(crate) fn pretty(value: &impl Serialize) -> String {
    serde_json::to_string_pretty(value).expect("all keys are strings") + "\n"
}

pub(crate) fn read_json<T: DeserializeOwned>(file: &Path) -> io::Result<T> {
    Ok(serde_json::from_slice(&fs::read(file)?)?)
}
