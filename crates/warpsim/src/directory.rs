//! A run's folder belongs to one job, which `job.json` holds in full.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::{fs, io};

use miette::miette;
use serde::Serialize;
use serde::de::DeserializeOwned;
use warpsim_cluster::{Error, Folder, Publication, write_atomically, write_atomically_with};
use warpsim_runtime::Job;

use crate::failure::{Failure, While};
use crate::scenario::settings;

const JOB: &str = "job.json";
pub(crate) const TABLES: &str = "tables";
pub(crate) const PARTIAL: &str = "partial.json";
/// Lists the runs in a sweep's folder.
pub(crate) const SWEEP: &str = "sweep.json";
/// What runs and sweeps leave in their folders.
const OUTPUT: &[&str] = &[
    JOB,
    TABLES,
    SWEEP,
    "result.json",
    "diagnostic.json",
    PARTIAL,
    "run.json",
    "summary.txt",
    "report.html",
    "explanation.json",
    "explanation.trace.json",
    "hosts",
    "launcher",
    "runs",
    "beginnings",
    "results.csv",
    "results.parquet",
    "summary.csv",
    "saturation.json",
    ".table",
    ".claim",
];
const DIFFERENCES_SHOWN: usize = 8;

/// Makes the folder this job's, unless it is another's: then it is left untouched.
pub(crate) fn claim(out: &Path, job: &Job) -> Result<(), Failure> {
    if has_job(out, job) {
        return Ok(());
    }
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
        Ok(found) => format!("the run of another scenario{}", list_differences(&found, job)),
        Err(_) if has_our_checkpoints() => return write_job(out, job),
        Err(_) if is_used => format!("a run whose {JOB} is missing or damaged"),
        // Such tables would be mistaken for this run's, and published with its result.
        Err(_) if has_tables => "tables from elsewhere".to_owned(),
        Err(_) if out.join(SWEEP).exists() => "a sweep".to_owned(),
        Err(_) => return write_job(out, job),
    };
    Err(occupied(out, &what))
}

/// Writes the text of `job.json` a piece at a time, since it may hold a trace of many megabytes.
fn print_job(job: &Job, to: impl Write) -> io::Result<()> {
    let mut to = BufWriter::with_capacity(1 << 16, to);
    serde_json::to_writer_pretty(&mut to, job)?;
    writeln!(to).and_then(|()| to.flush())
}

fn write_job(out: &Path, job: &Job) -> Result<(), Failure> {
    write_atomically_with(out, JOB, |file| print_job(job, file))
        .while_(format_args!("writing {}", out.join(JOB).display()))
}

/// Whether `job.json` is just what this job would write. It takes far less memory than reading the file does.
pub(crate) fn has_job(out: &Path, job: &Job) -> bool {
    let is_same = || {
        let mut ours = blake3::Hasher::new();
        let theirs = blake3::Hasher::new().update_reader(fs::File::open(out.join(JOB))?)?.finalize();
        print_job(job, &mut ours).map(|()| ours.finalize() == theirs)
    };
    is_same().unwrap_or(false)
}

/// The first few keys in which the folder's job differs, a line each.
fn list_differences(found: &Job, job: &Job) -> String {
    let differences = settings::differences(found, job);
    let mut lines = Vec::from_iter(differences.iter().take(DIFFERENCES_SHOWN).cloned());
    if differences.len() > DIFFERENCES_SHOWN {
        lines.push(format!("and {} more", differences.len() - DIFFERENCES_SHOWN));
    }
    lines
        .iter()
        .enumerate()
        .map(|(at, line)| format!("{}\n  {line}", if at == 0 { ":" } else { "" }))
        .collect()
}

/// The refusal of a folder that holds `what`. It advises removing the folder only if nothing but
/// warpsim's own files would be lost.
pub(crate) fn occupied(out: &Path, what: &str) -> Failure {
    let help = match holds_only_output(out) {
        true => "give --out another folder, or remove this one to start afresh",
        false => "give --out another folder",
    };
    Failure::BadInput(miette!(help = help, "{} holds {what}", out.display()))
}

fn holds_only_output(out: &Path) -> bool {
    let is_output = |entry: io::Result<fs::DirEntry>| {
        let name = entry.map(|entry| entry.file_name().to_string_lossy().into_owned());
        name.is_ok_and(|name| OUTPUT.contains(&name.as_str()) || name.ends_with(".draft"))
    };
    // Without one of these, nothing shows that warpsim made the rest.
    let is_ours = out.join(JOB).exists() || out.join(SWEEP).exists();
    is_ours && fs::read_dir(out).is_ok_and(|mut entries| entries.all(is_output))
}

/// Makes the folder if need be, and locks it. An `exclusive` lock keeps every other process out, and a shared one only
/// those that want it exclusively.
pub(crate) fn lock(out: &Path, exclusive: bool) -> Result<fs::File, Failure> {
    warpsim_store::make_folder(out).map_err(|error| {
        let help = "give --out a folder that you can write to";
        match Error::of_path(format_args!("can't make the folder {}", out.display()), &error) {
            Error::BadInput(why) => Failure::BadInput(miette!(help = help, "{why}")),
            other => other.into(),
        }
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

/// The same, for a folder that the user has named as a run's.
pub(crate) fn require_job(out: &Path) -> Result<Job, Failure> {
    job_in(out).map_err(|error| {
        let help = match out.join(SWEEP).exists() {
            true => format!("this is a sweep; give one of the folders in {}", out.join("runs").display()),
            false => "give the folder that was a run's --out".to_owned(),
        };
        let problem = format!("{} holds no run: can't read its {JOB}: {error}", out.display());
        Failure::BadInput(miette!(help = help, "{problem}"))
    })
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
