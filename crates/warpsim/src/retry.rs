//! A run on one machine outlasts a passing shortage of processes by giving its own command again.
//!
//! Any thread may be refused, a library's too, so the process does not wait where that happens. It replaces itself, which frees
//! all its threads for other runs that are short of them, pauses, and resumes like any new command.

use std::env;
use std::ffi::CString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use miette::miette;
use rustix::process::{self, Signal, WaitOptions};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGINT, SIGTERM, SIGUSR1};
use warpsim_cluster::{Folder, last_recorded, saved_name};
use warpsim_model::Time;
use warpsim_runtime::Job;

use crate::failure::{Failure, stopped_by_signal};
use crate::host::TICK;
use crate::preemption::StopSignals;
use crate::{arguments, console};

/// A shortage that lasts longer is taken for a limit that is too low.
const PATIENCE: Duration = Duration::from_secs(30);
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const VARIABLE: &str = "WARPSIM_RETRY";

/// What a process tells the one that replaces it, in [`VARIABLE`].
#[derive(Serialize, Deserialize)]
struct Handover {
    /// The job's [`saved_name`].
    job: String,
    /// When the run was first refused since its `last_commit`.
    short_since: Duration,
    last_commit: Time,
    /// What `ps` has called it.
    process_name: CString,
}

impl Handover {
    fn received() -> Option<Self> {
        serde_json::from_str(&env::var(VARIABLE).ok()?).ok()
    }
}

struct Run {
    out: PathBuf,
    job: String,
    signals: StopSignals,
    /// These two belong to the main thread, and another may be the one that is refused.
    process_name: CString,
    parent_death_signal: Option<Signal>,
}

static RUN: OnceLock<Run> = OnceLock::new();

/// Unlike an `Instant`, it can be handed over.
fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// Waits, if this process has replaced one that was refused. The time is random, so that runs which were refused together take turns.
pub(crate) fn pause(signals: &StopSignals) -> Result<(), Failure> {
    let Some(Handover { short_since, process_name, .. }) = Handover::received() else { return Ok(()) };
    _ = rustix::thread::set_name(&process_name);
    let least = now().saturating_sub(short_since).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
    let pause = least.mul_f64(1.0 + warpsim_transport::random() as f64 / u64::MAX as f64);
    console::warn(&format!("There are too many processes, so the run tries again in {pause:.0?}."));
    let due = now() + pause;
    while now() < due && signals.strongest().is_none() {
        // Its former workers count against the limit until they are reaped.
        while let Ok(Some(_)) = process::wait(WaitOptions::NOHANG) {}
        std::thread::sleep(TICK);
    }
    signals.strongest().map_or(Ok(()), |_| Err(stopped_by_signal(None)))
}

/// From now on the run may [start again](start_again), unless an input is a pipe, which can be read only once. It fails if
/// this is such a start, and the scenario is no longer the one that the command was given for.
pub(crate) fn allow(arguments: &arguments::Run, job: &Job, signals: &StopSignals) -> Result<(), Failure> {
    if Handover::received().is_some_and(|former| former.job != saved_name(job)) {
        return Err(Failure::Other(miette!(
            "there were too many processes, and the run can't try again, since its scenario has been edited"
        )));
    }
    let scenario = &arguments.common.source.scenario;
    let named = job.files.keys().map(|name| scenario.parent().unwrap_or(Path::new("")).join(name));
    if arguments.claimed_job || named.chain([scenario.clone()]).all(warpsim_files::outside::is_file) {
        RUN.get_or_init(|| Run {
            out: arguments.common.out(),
            job: saved_name(job),
            signals: signals.clone(),
            process_name: rustix::thread::name().unwrap_or_default(),
            parent_death_signal: process::parent_process_death_signal().unwrap_or_default(),
        });
        warpsim_runtime::on_out_of_threads(start_again);
    }
    Ok(())
}

/// Replaces this process with the same command. It returns if the run is to fail instead.
pub(crate) fn start_again() {
    let Some(Run { out, job, signals, process_name, parent_death_signal }) = RUN.get() else { return };
    let hosts = Folder::all(out).unwrap_or_default();
    let last_commit = hosts.iter().flat_map(|(_, host)| last_recorded(host, job)).max().unwrap_or_default();
    let handover =
        Handover::received().filter(|former| former.last_commit >= last_commit).unwrap_or_else(|| Handover {
            job: job.clone(),
            short_since: now(),
            last_commit,
            process_name: process_name.clone(),
        });
    if now() > handover.short_since + PATIENCE {
        return;
    }
    // A signal that was only noted from here on would be forgotten.
    let is_leaving = Arc::new(AtomicBool::new(true));
    for signal in [SIGINT, SIGTERM, SIGUSR1] {
        _ = signal_hook::flag::register_conditional_default(signal, is_leaving.clone());
    }
    if signals.strongest().is_none() && process::set_parent_process_death_signal(*parent_death_signal).is_ok()
    {
        let handover = serde_json::to_string(&handover).expect("it is plain data");
        _ = warpsim_runtime::program_command().args(env::args_os().skip(1)).env(VARIABLE, handover).exec();
    }
    is_leaving.store(false, SeqCst);
}
