//! `run --overwrite`: replaces another job's run in a folder, and leaves all that is the user's.
//!
//! The old run is only [set aside](set_aside) until the new one has *begun*, by a commit or a verdict. A command that fails before
//! that puts the old run back. If it is killed, the next command does, unless that goes on with the new run.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;

use miette::miette;
use warpsim_cluster::{Folder, Settings};
use warpsim_files::{self as fs, Look};
use warpsim_recovery::HostId;
use warpsim_run_folder::{
    LOCK, Lock, Publication, RECEIPTS, is_warpsims, remove_files_of_run, remove_refused_run, report_page,
    set_aside,
};
use warpsim_runtime::Job;
use warpsim_store::{Store, entries_of, is_absent};

use crate::claim::{Claim, another_run_in, has_job, job_and_build_in, require_claimable, users_folder};
use crate::console;
use crate::directory::{
    self, BY_PRODUCTS, ESTIMATE, EXPLANATIONS, HOSTS, JOB, LAUNCHER, SWEEP_FOLDERS, TABLES, VERDICT,
};
use crate::failure::{Failure, While};
use crate::launched_hosts::LaunchedHosts;
use crate::overwrite_order::Overwrite;

/// A command's run, as the successor of any that have been set aside in its folder.
pub struct Successor {
    out: PathBuf,
    job: Job,
    /// If not, the disk is not asked again, since it may hang by then.
    had_predecessor: AtomicBool,
    has_committed: AtomicBool,
    /// It is held while they are being removed.
    removal: Mutex<()>,
}

impl Successor {
    /// It first puts back a run that was set aside for another job, if that never began.
    pub fn enter(out: &Path, job: &Job) -> Result<Arc<Self>, Failure> {
        Self::enter_by(None, out, job)
    }

    fn enter_by(order: Option<u64>, out: &Path, job: &Job) -> Result<Arc<Self>, Failure> {
        // No launch may give up what another start has worked on.
        if set_aside::order_in(out).is_some_and(|noted| Some(noted) != order) {
            set_aside::forget_order(out).while_(format_args!("writing in {}", out.display()))?;
        }
        let outcome = put_back(out, |out| !has_job(out, job) && has_saved_nothing(out));
        if let Some(former) = set_aside::runs_in(out).pop().filter(|_| !has_job(out, job)) {
            let help = format!(
                "The former run is whole in {} until the one that replaces it commits. To keep it, move that folder elsewhere.",
                former.display()
            );
            match &outcome {
                // The usual way to stop hosts would have them commit.
                Err(Failure::BadInput(why)) => return Err(Failure::BadInput(miette!(help = help, "{why}"))),
                _ => console::warn(&help),
            }
        }
        outcome?;
        let (had_predecessor, has_committed, removal) = Default::default();
        Ok(Arc::new(Self { out: out.into(), job: job.clone(), had_predecessor, has_committed, removal }))
    }

    /// That of a launched host, which replaces the run on its own disk as far as its launcher's `order` goes.
    pub fn of_host(
        host: HostId,
        order: &Overwrite,
        Settings { out, job, .. }: &Settings,
    ) -> Result<Arc<Self>, Failure> {
        let successor = Self::enter_by(Some(order.id), out, job)?;
        if order.covers(host, || another_run_in(out, job).ok()?) {
            replace_other_run(out, job, Some(order.id), || Ok(()))?;
        }
        Ok(successor)
    }

    /// What to call at each commit. It never waits for the disk: another thread removes those runs.
    pub fn on_commit(self: &Arc<Self>) -> Box<dyn Fn() + Send + Sync> {
        self.had_predecessor.store(self.has_predecessor(), Relaxed);
        let this = self.clone();
        Box::new(move || {
            if !this.has_committed.swap(true, Relaxed) && this.had_predecessor.load(Relaxed) {
                let this = this.clone();
                _ = thread::Builder::new().spawn(move || drop(this.remove_predecessors()));
            }
        })
    }

    fn has_predecessor(&self) -> bool {
        !set_aside::runs_in(&self.out).is_empty()
    }

    pub fn has_begun(&self) -> bool {
        self.has_committed.load(Relaxed) || (Publication::is_in(&self.out) && has_job(&self.out, &self.job))
    }

    /// If the run has begun, it returns once they are gone.
    pub fn settle(&self) {
        if self.had_predecessor.load(Relaxed)
            && self.has_begun()
            && let Err(failure) = self.remove_predecessors()
        {
            console::warn(&failure.to_string());
        }
    }

    fn remove_predecessors(&self) -> Result<(), Failure> {
        let _alone = self.removal.lock();
        // This run may have been replaced in its turn.
        match self.has_predecessor() && has_job(&self.out, &self.job) {
            true => set_aside::remove_all(&directory::hold(&self.out)?)
                .while_(format_args!("removing the former run in {}", self.out.display())),
            false => Ok(()),
        }
    }
}

/// Puts back the run that a job has replaced, now that its start has failed. If it `keeps_checkpoints` and has any, both runs stay.
pub fn give_up(out: &Path, job: &Job, keeps_checkpoints: bool) -> Result<(), Failure> {
    put_back(out, |out| match has_job(out, job) {
        true if !keeps_checkpoints => Publication::look_in(out).is_ok_and(|is_over| !is_over),
        is_ours => (is_ours || is_absent(&out.join(JOB))) && has_saved_nothing(out),
    })
}

/// Ends a replacement whose command could not: the run that was set aside is removed if its successor has its verdict, and put back if that has saved nothing.
pub fn conclude(out: &Path) -> Result<(), Failure> {
    if set_aside::runs_in(out).is_empty() || !(Publication::is_in(out) || has_estimate(out)) {
        return put_back(out, has_saved_nothing);
    }
    let out = &hold(out)?;
    let _lock = warpsim_cluster::lock(out, true)?;
    set_aside::remove_all(out).while_(format_args!("removing the former run in {}", out.display()))
}

/// Whether a folder has nothing of any run.
pub fn is_unused(out: &Path) -> bool {
    [JOB, HOSTS, LAUNCHER, LOCK, RECEIPTS, set_aside::REPLACED].iter().all(|name| is_absent(&out.join(name)))
}

/// For a run that was refused in a folder which [was unused](is_unused): removes its files. Only by starting can it learn
/// whether other machines and services will have it.
pub fn withdraw(out: &Path, job: &Job) -> Result<(), Failure> {
    let is_due = |out: &Path| has_job(out, job) && has_saved_nothing(out);
    if is_due(out) {
        let out = &hold(out)?;
        let locks = Locks::take(out)?;
        if locks.require_ended(out).map(|()| is_due(out))? {
            remove_refused_run(out);
        }
    }
    Ok(())
}

fn has_estimate(out: &Path) -> bool {
    !is_absent(&out.join(ESTIMATE))
}

/// Whether the folder has the job's run. Its estimate is another run, which packets replace like any other.
fn has_packets_of(out: &Path, job: &Job) -> bool {
    has_job(out, job) && !has_estimate(out)
}

/// A name for the run in the folder, unless that is the job's packets.
fn other_run_in(out: &Path, job: &Job) -> Result<Option<String>, Failure> {
    let estimate =
        || has_estimate(out).then(|| job_and_build_in(out))?.map(|it| it.0.fingerprint() + ESTIMATE);
    Ok(another_run_in(out, job)?.or_else(estimate))
}

/// Puts back the last run that was set aside, if it `is_wanted` and its successor never began. It is for a run that this build has
/// no job for. If the folder is busy, [`Successor::enter`] will say so.
pub(crate) fn recall(out: &Path, is_wanted: impl Fn(&Path) -> bool) {
    _ = put_back(out, |out| {
        set_aside::runs_in(out).last().is_some_and(|run| is_wanted(run)) && has_saved_nothing(out)
    });
}

/// Whether the folder is seen to have no verdict or estimate, and no record of any job's commit.
fn has_saved_nothing(out: &Path) -> bool {
    let look = || {
        let hosts = Folder::all(out)?.into_iter().map(|(_, host)| host);
        for folder in hosts.chain([directory::of_launcher(out)]) {
            for store in entries_of(&folder)?.iter().map(|it| it.path()).filter(|it| !it.is_plain_file()) {
                if !Store::recorded_times(&store)?.is_empty() {
                    return Ok(true);
                }
            }
        }
        Publication::look_in(out)
    };
    look().is_ok_and(|has_saved| !has_saved) && is_absent(&out.join(directory::SWEEP)) && !has_estimate(out)
}

/// Undoes a move that was cut short. Then, if the folder's run `may_go`, the last that was set aside takes its place.
fn put_back(out: &Path, may_go: impl Fn(&Path) -> bool) -> Result<(), Failure> {
    let due = |out: &Path| set_aside::runs_in(out).pop().filter(|_| may_go(out));
    let has_work = |out: &Path| due(out).is_some() || set_aside::is_moving(out);
    if !has_work(out) {
        return Ok(());
    }
    let out = &hold(out)?;
    let locks = Locks::take(out);
    // Another host may have been at it, and have the lock for its run by now.
    if !has_work(out) {
        return Ok(());
    }
    let (locks, doing) = (locks?, format!("putting back the run that was in {}", out.display()));
    set_aside::make_whole(out).while_(&doing)?;
    if let Some(run) = due(out) {
        locks.require_ended(out)?;
        if !is_absent(&out.join(JOB)) {
            remove_files_of_run(out).while_(format_args!("removing the run in {}", out.display()))?;
        }
        set_aside::move_back(out, &run).while_(&doing)?;
        console::warn(&format!(
            "{} has its former run again, since the one to replace it never began.",
            out.display()
        ));
    }
    Ok(())
}

/// Does nothing unless the folder holds a run of another job or build, whose name it then returns. That is set aside once
/// the folder is known to be fit for the new run, and that has passed its `trial`.
pub fn replace_other_run(
    out: &Path,
    job: &Job,
    order: Option<u64>,
    trial: impl FnOnce() -> Result<(), Failure>,
) -> Result<Option<String>, Failure> {
    with_removable_run(out, job, |out| {
        trial()?;
        let doing = format!("setting the run in {} aside", out.display());
        set_aside::move_out(out).while_(&doing)?;
        // It is claimed under the lock, or another host would take it for abandoned.
        match set_aside::runs_in(out).iter().rfind(|run| has_packets_of(run, job)) {
            Some(own) => set_aside::move_back(out, own).while_(&doing),
            None => {
                Claim::new(out, job).map(|_| order.into_iter().for_each(|id| set_aside::note_order(out, id)))
            }
        }
    })
}

/// Whether the job has a run in the folder, or one that has been set aside there.
pub fn has_run_of(out: &Path, job: &Job) -> bool {
    has_packets_of(out, job) || set_aside::runs_in(out).iter().any(|run| has_packets_of(run, job))
}

/// Refuses a disk that a launched host could neither clear nor use as it is. It removes nothing.
pub fn try_disk(out: &Path, job: &Job) -> Result<(), Failure> {
    require_replaceable(out, job).and_then(|()| directory::hold(out)).map(drop)
}

/// The same, but it makes no folder.
pub(crate) fn require_replaceable(out: &Path, job: &Job) -> Result<(), Failure> {
    with_removable_run(out, job, |_| Ok(()))?.map_or_else(|| require_claimable(out, job), |_| Ok(()))
}

/// Calls `act` on the folder, locked, if it holds another run that may be removed. Returns that run's name.
fn with_removable_run(
    out: &Path,
    job: &Job,
    act: impl FnOnce(&Path) -> Result<(), Failure>,
) -> Result<Option<String>, Failure> {
    if other_run_in(out, job)?.is_none() {
        return Ok(None);
    }
    let above = fs::canonicalize(out.join("..")).while_("finding --out")?;
    if SWEEP_FOLDERS.iter().any(|name| above.ends_with(name))
        && above.with_file_name(directory::SWEEP).is_present()
    {
        return Err(directory::occupied(out, "one of a sweep's runs"));
    }
    let out = &hold(out)?;
    let locks = Locks::take(out);
    // Another host of the new run may have been quicker, and have the lock for that run.
    let Some(other) = other_run_in(out, job)? else { return Ok(None) };
    let locks = locks?;
    locks.require_ended(out)?;
    let mut left = Folder::all(out).while_(format_args!("looking into {}", out.display()))?;
    left.retain(|(_, host)| !is_warpsims(host));
    if let Some(name) = users_folder(out, &left) {
        return Err(directory::occupied(out, &format!("{name} from elsewhere")));
    }
    require_unedited(out)?;
    act(out).map(|()| Some(other))
}

fn hold(out: &Path) -> Result<PathBuf, Failure> {
    directory::require_own(out)?;
    directory::hold(out)
}

/// Those of a run's folder and of its hosts' folders.
struct Locks(Vec<(PathBuf, Lock)>);

impl Locks {
    fn take(out: &Path) -> Result<Self, Failure> {
        let hosts = Folder::all(out).while_(format_args!("looking into {}", out.display()))?;
        let folders =
            hosts.into_iter().map(|(_, folder)| folder).filter(|folder| folder.join(LOCK).is_present());
        let lock = |folder: PathBuf| Ok((folder.clone(), warpsim_cluster::lock(&folder, true)?));
        [out.into()].into_iter().chain(folders).map(lock).collect::<Result<_, _>>().map(Self)
    }

    fn require_ended(&self, out: &Path) -> Result<(), Failure> {
        let is_idle = |host: &Path| self.0.iter().any(|(folder, lock)| folder == host && lock.is_enforced);
        if Publication::is_in(out) { Ok(()) } else { LaunchedHosts::require_ended(out, is_idle) }
    }
}

fn require_unedited(out: &Path) -> Result<(), Failure> {
    directory::require_replaceable(out, &[VERDICT, BY_PRODUCTS, EXPLANATIONS].concat())?;
    directory::blame_users_file(out, report_page::require_replaceable(out), "reading the report")?;
    let tables = entries_of(&out.join(TABLES)).while_("listing the tables")?;
    match tables.iter().find(|file| file.path().extension().is_none_or(|kind| kind != "parquet")) {
        Some(file) => {
            let what = format!("{TABLES}/{}, which warpsim did not write", file.file_name().display());
            Err(directory::occupied(out, &what))
        }
        None => Ok(()),
    }
}
