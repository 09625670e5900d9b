//! One run of a sweep while it goes on: a `warpsim run`, which dies with the sweep.

use std::ffi::OsString;
use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use warpsim_model::Time;
use warpsim_runtime::{Job, explain_refusal};
use warpsim_store::{held, own};

use super::point::Point;
use super::scheduler::Resources;
use crate::claim::Claim;
use crate::directory::{self, JOB, LOG};
use crate::failure::{Failure, UNMET_STATUS, While};
use crate::scenario::Source;
use crate::slurm::Allocation;

/// How often a sweep looks for runs that have ended.
pub(super) const TICK: Duration = Duration::from_millis(10);

/// A run under way, on this machine or on a host.
pub(super) trait Run {
    /// Its place in the plan.
    fn index(&self) -> usize;

    fn resources(&self) -> Resources;

    fn progress(&self) -> ChildProgress;

    /// Has it take a checkpoint and stop.
    fn preempt(&mut self);

    /// The thread that started it is unparked once it has.
    fn has_ended(&mut self) -> bool;

    /// Why it has ended without its verdict, unless that was asked for.
    fn setback(&mut self) -> Option<Setback>;
}

pub(super) enum Setback {
    Failed(String),
    /// Its host was lost, or may be to blame, so it is to be dealt out again.
    HostFailed,
    /// The same, but it may be the cause, so other runs go first.
    KeepsLosingHosts,
}

/// Where a run's scenario comes from.
pub(super) enum Origin<'a> {
    File(&'a Source),
    /// From another machine. It may be given a folder for its temporary files.
    Sent {
        scratch: Option<&'a Path>,
    },
}

pub(super) struct ChildRun {
    index: usize,
    pub resources: Resources,
    folder: PathBuf,
    child: Child,
    progress: Arc<Mutex<ChildProgress>>,
}

/// What a run's JSON lines have said.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct ChildProgress {
    /// Whether its workers have started.
    pub has_started: bool,
    pub time: Time,
    /// How much of it is done, as it last estimated.
    pub share: f64,
    /// The last checkpoint that it committed or resumed from.
    pub committed: Time,
    is_preempted: bool,
    has_exited: bool,
}

/// A flag and its folder as one word, so that a name which begins with a dash is not taken for another flag.
pub(super) fn folder_flag(flag: &str, folder: &Path) -> OsString {
    [flag.as_ref(), held::name_of(folder).as_os_str()].join("=".as_ref())
}

/// A name for a file that is not taken for a flag.
fn as_operand(file: &Path) -> PathBuf {
    let has_dash = file.as_os_str().as_encoded_bytes().starts_with(b"-");
    if has_dash { Path::new(".").join(file) } else { file.into() }
}

impl ChildRun {
    pub fn start(
        index: usize,
        point: &Point,
        folder: &Path,
        resources: Resources,
        flags: &[OsString],
    ) -> Result<Self, Failure> {
        Self::start_job(index, (&point.job, Origin::File(&point.source)), folder, resources, flags)
    }

    /// The same, for a job whose scenario may not be on this machine.
    pub fn start_job(
        index: usize,
        (job, origin): (&Job, Origin),
        folder: &Path,
        resources: Resources,
        flags: &[OsString],
    ) -> Result<Self, Failure> {
        held::renew_if_removed(folder);
        // The run reads the scenario again, and is so refused if that has been edited meanwhile.
        Claim::new(folder, job)?;
        let mut command = warpsim_runtime::program_command();
        match origin {
            Origin::File(Source { scenario, overrides, .. }) => command
                .arg("run")
                .arg(as_operand(scenario))
                .args(overrides.iter().map(|setting| format!("--set={setting}"))),
            Origin::Sent { scratch } => command
                .args(["run", JOB, "--claimed-job"])
                .envs(scratch.map(|it| ("TMPDIR", held::name_of(it)))),
        };
        command.arg(folder_flag("--out", folder));
        command.args(["--json", "--lenient", &format!("--workers={}", resources.cores)]).args(flags);
        Allocation::hide_from(&mut command);
        let log = directory::start_log(folder)?;
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);

        let ((give_lines, lines), progress) = (mpsc::channel(), Arc::<Mutex<ChildProgress>>::default());
        let (shared, starter) = (progress.clone(), thread::current());
        let follow = move |(lines, pid)| {
            listen(lines, &shared);
            _ = rustix::io::retry_on_intr(|| {
                waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)
            });
            lock(&shared).has_exited = true;
            starter.unpark();
        };
        let started = thread::Builder::new()
            .spawn(move || _ = lines.recv().map(follow))
            .and_then(|_| warpsim_cluster::die_with_parent(&mut command).spawn());
        let mut child = started.map_err(explain_refusal).while_("starting it")?;
        _ = give_lines.send((child.stdout.take().expect("it was just asked for"), Pid::from_child(&child)));
        Ok(Self { index, resources, folder: folder.into(), child, progress })
    }

    pub fn log(&self) -> String {
        own::read_to_string(&self.folder.join(LOG)).unwrap_or_default()
    }

    pub fn has_succeeded(&mut self) -> bool {
        self.child.wait().is_ok_and(|status| status.success())
    }

    /// Why it has failed, unless it has ended well or was asked to stop.
    pub fn failure(&mut self) -> Option<String> {
        let requests = [Signal::INT, Signal::TERM, Signal::USR1].map(|signal| Some(signal.as_raw()));
        let is_preempted = self.progress().is_preempted;
        let is_expected = |status: &ExitStatus| {
            status.success()
                || status.code() == Some(UNMET_STATUS.into())
                || is_preempted
                || requests.contains(&status.signal())
        };
        let status = self.child.wait().ok().filter(|status| !is_expected(status))?;
        Some(status.code().and_then(|_| last_error(&self.log())).unwrap_or_else(|| status.to_string()))
    }
}

impl Run for ChildRun {
    fn index(&self) -> usize {
        self.index
    }

    fn resources(&self) -> Resources {
        self.resources
    }

    fn progress(&self) -> ChildProgress {
        *lock(&self.progress)
    }

    fn preempt(&mut self) {
        if !self.progress().has_exited {
            _ = kill_process(Pid::from_child(&self.child), Signal::USR1);
        }
    }

    fn has_ended(&mut self) -> bool {
        let has_ended = self.progress().has_exited;
        if has_ended {
            // It goes by the folder's name, so its files may be in one that it has made anew.
            held::renew_if_removed(&self.folder);
        }
        has_ended
    }

    fn setback(&mut self) -> Option<Setback> {
        self.failure().map(Setback::Failed)
    }
}

impl Drop for ChildRun {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// The last error in a run's log, on one line. Its report starts with a cross, and warnings may come before it.
fn last_error(log: &str) -> Option<String> {
    let start = ["  × ", "  x "].iter().filter_map(|cross| Some(log.rfind(cross)? + cross.len())).max()?;
    Some(on_one_line(&log[start..]))
}

fn on_one_line(report: &str) -> String {
    Vec::from_iter(report.split_whitespace().filter(|word| !["│", "|"].contains(word))).join(" ")
}

fn listen(lines: ChildStdout, progress: &Mutex<ChildProgress>) {
    let lines = BufReader::new(lines).lines().map_while(Result::ok);
    for line in lines.filter_map(|line| serde_json::from_str::<Value>(&line).ok()) {
        let (mut progress, time) = (lock(progress), Time(line["time_ps"].as_u64().unwrap_or(0)));
        progress.time = progress.time.max(time);
        progress.share = line["share_done"].as_f64().unwrap_or(progress.share);
        progress.has_started |= line["type"] == "started";
        progress.is_preempted |= line["type"] == "preempted";
        if let Some("commit" | "resumed") = line["type"].as_str() {
            progress.committed = time;
        }
    }
}

fn lock(progress: &Mutex<ChildProgress>) -> MutexGuard<'_, ChildProgress> {
    progress.lock().expect("nothing panics with the lock")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_is_told_without_the_warnings_before_it() {
        let log = "  ⚠ routing.bias: this is ignored\n  help: leave it out\n\n  × the disk\n  │ is full\n";
        assert_eq!(last_error(log).unwrap(), "the disk is full");
        assert_eq!(last_error("  ⚠ routing.bias: this is ignored\n"), None);
    }
}
