//! `run --overwrite`: clears another job's run out of a folder, and leaves all that is the user's.

use std::fs;
use std::path::Path;
use std::time::Instant;

use miette::miette;
use warpsim_cluster::{FINAL_FILES, Folder, LOCK, Publication, RECEIPTS, REPORT, drafted_name};
use warpsim_runtime::Job;
use warpsim_store::{Lock, entries_of};

use crate::claim::holds_another_run;
use crate::directory::{self, ADDITIONS, BY_PRODUCTS, HOSTS, JOB, LAUNCHER, TABLES, VERDICT, remove_where};
use crate::failure::{Failure, While};
use crate::publish::withdraw;

/// What a host or a launcher keeps in its folder, besides checkpoints.
const KEPT_BY_HOSTS: &[&str] = &[
    LOCK,
    "authority.json",
    "control",
    "first-until",
    "inode",
    "launched",
    "log",
    "machine",
    "peers",
    "probe",
    "run-id",
    "secret",
    "uses-store",
];

/// Does nothing unless the folder holds a run of another job or build. If the new run would be refused there even
/// afterwards, so is this, and nothing is removed.
pub(crate) fn remove_other_run(out: &Path, job: &Job) -> Result<(), Failure> {
    if !holds_another_run(out, job)? {
        return Ok(());
    }
    directory::require_own(out, &[&[JOB, HOSTS, LAUNCHER, RECEIPTS], VERDICT, BY_PRODUCTS].concat())?;
    let out = &directory::hold(out)?;
    let hosts = Folder::all(out).while_(format_args!("looking into {}", out.display()))?;
    let hosts = Vec::from_iter(hosts.into_iter().map(|(_, folder)| folder));
    let locked = [out].into_iter().chain(hosts.iter().filter(|host| host.join(LOCK).exists()));
    let locks = Result::<Vec<_>, _>::from_iter(locked.map(|folder| warpsim_cluster::lock(folder, true)));
    // Another host of the new run may have been quicker, and have the lock for that run.
    if !holds_another_run(out, job)? {
        return Ok(());
    }
    let _locks = locks?;
    // Hosts that have disks of their own hold no lock here.
    if hosts.is_empty() && directory::sign_of_launched_hosts(out).exists() && !Publication::is_in(out) {
        return Err(Failure::BadInput(miette!(
            help = "give that run's command again and stop it with Ctrl-C, or give --out another folder",
            "{} holds a run whose launcher was lost, and whose hosts may still be at work",
            out.display()
        )));
    }

    // The verdict goes first and the job last, so a crash leaves an unfinished run, which the same command removes.
    let mut outputs = [&FINAL_FILES, VERDICT, BY_PRODUCTS, ADDITIONS].concat();
    let has_report = Publication::has_report(out);
    outputs.retain(|&name| name != REPORT || !has_report);
    directory::require_replaceable(out, &outputs)?;
    let tables = entries_of(&out.join(TABLES)).unwrap_or_default();
    if let Some(file) =
        tables.iter().find(|file| file.path().extension().is_none_or(|kind| kind != "parquet"))
    {
        let name = file.file_name();
        return Err(directory::occupied(
            out,
            &format!("{TABLES}/{}, which warpsim did not write", name.display()),
        ));
    }
    withdraw(out, &outputs)?;
    remove_where(out, |name| name == REPORT && has_report);
    directory::remove_drafts(out);
    for folder in hosts.iter().chain([&directory::of_launcher(out)]) {
        empty(folder, |name| {
            let name = drafted_name(name).unwrap_or(name);
            KEPT_BY_HOSTS.contains(&Lock::name_of(name))
                || name.strip_prefix("marker-").is_some_and(|number| number.parse::<u64>().is_ok())
                || begins_with_hash(name)
        });
    }
    empty(&out.join(HOSTS), |name| name == "remade");
    empty(&out.join(RECEIPTS), begins_with_hash);
    fs::remove_file(out.join(JOB)).while_(format_args!("removing {}", out.join(JOB).display()))
}

/// Likewise on a launched host's own disk. A run that began after the `launch` is none that its user meant to replace.
pub(crate) fn remove_earlier_run(out: &Path, job: &Job, launch: Instant) -> Result<(), Failure> {
    let age = fs::metadata(out.join(JOB)).ok().and_then(|file| file.modified().ok()?.elapsed().ok());
    if age > Some(launch.elapsed()) { remove_other_run(out, job) } else { Ok(()) }
}

/// Removes the folder too, unless something of the user's is left in it.
fn empty(folder: &Path, is_ours: impl Fn(&str) -> bool) {
    remove_where(folder, is_ours);
    _ = fs::remove_dir(folder);
}

/// As do the names of receipts, and those of the folders of checkpoints.
fn begins_with_hash(name: &str) -> bool {
    name.bytes().take_while(u8::is_ascii_hexdigit).count() == 32
}
