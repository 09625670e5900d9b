//! A run's folder belongs to one job, which `job.json` holds in full.

use std::fs;
use std::path::{Path, PathBuf};

use miette::miette;
use warpsim_cluster::{Folder, Publication, write_atomically};
use warpsim_runtime::Job;

use crate::failure::{Failure, While};

const JOB: &str = "job.json";

/// Makes the folder this job's, unless it is another's: then it is left untouched.
pub(crate) fn claim(out: &Path, job: &Job) -> Result<(), Failure> {
    let help = "give --out another folder, or remove this one";
    let refuse = |what: &str| Err(Failure::BadInput(miette!(help = help, "{} holds {what}", out.display())));
    // A run that is over has its job written first, so this must be looked at in the other order.
    let is_used = Publication::is_in(out) || out.join(JOB).exists();
    let has_our_checkpoints =
        || Folder::all(out).iter().any(|(_, host)| host.join(job.fingerprint()).exists());
    match job_in(out) {
        Ok(found) if found == *job => return Ok(()),
        Ok(found) if found.model == job.model && found.version != job.version => {
            return refuse(&format!(
                "a run of version {} of the model, and this is {}",
                found.version, job.version
            ));
        }
        Ok(_) => return refuse("the run of another scenario"),
        Err(_) if is_used && !has_our_checkpoints() => {
            return refuse(&format!("a run whose {JOB} is missing or damaged"));
        }
        Err(_) => {}
    }
    let text = serde_json::to_string_pretty(job).expect("all keys are strings") + "\n";
    write_atomically(out, JOB, text.as_bytes()).while_(format_args!("writing {}", out.join(JOB).display()))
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
pub(crate) fn job_in(out: &Path) -> std::io::Result<Job> {
    Ok(serde_json::from_slice(&fs::read(out.join(JOB))?)?)
}

/// Where a launcher keeps the run's secret, and the commits that it has heard of.
pub(crate) fn of_launcher(out: &Path) -> PathBuf {
    out.join("launcher")
}

/// The folders that hold checkpoints or commit records of the job with this fingerprint.
pub(crate) fn stores(out: &Path, job: &str) -> Vec<PathBuf> {
    let owners = Folder::all(out).into_iter().map(|(_, host)| host).chain([of_launcher(out)]);
    owners.map(|owner| owner.join(job)).filter(|store| store.exists()).collect()
}
