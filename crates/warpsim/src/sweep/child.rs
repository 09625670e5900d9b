//! One run of a sweep while it goes on: a `warpsim run`, which dies with the sweep.

use std::ffi::OsString;
use std::io::{BufRead, BufReader};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use warpsim_model::Time;
use warpsim_store::{held, own};

use super::point::Point;
use super::scheduler::Resources;
use crate::claim::Claim;
use crate::directory::{self, LOG};
use crate::failure::{Failure, While};
use crate::slurm::Allocation;

/// How often a sweep looks for runs that have ended.
pub(super) const TICK: Duration = Duration::from_millis(10);

pub(super) struct ChildRun {
    /// Its place in the plan.
    pub index: usize,
    pub resources: Resources,
    folder: PathBuf,
    child: Child,
    progress: Arc<Mutex<ChildProgress>>,
    listener: JoinHandle<()>,
}

/// What a run's JSON lines have said.
#[derive(Clone, Copy, Default)]
pub(super) struct ChildProgress {
    /// Whether its workers have started.
    pub has_started: bool,
    pub time: Time,
    /// How much of it is done, as it last estimated.
    pub share: f64,
    /// The last checkpoint that it committed or resumed from.
    pub committed: Time,
    is_preempted: bool,
}

impl ChildRun {
    pub fn start(
        index: usize,
        point: &Point,
        folder: &Path,
        resources: Resources,
        flags: &[OsString],
    ) -> Result<Self, Failure> {
        // The run reads the scenario again, and is so refused if that has been edited meanwhile.
        Claim::new(folder, &point.job)?;
        // Not the program's path, at which another build may have been installed since.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(std::env::args_os().next().unwrap_or_default());
        command.arg("run").arg(&point.source.scenario).arg("--out").arg(held::name_of(folder));
        command.args(point.source.overrides.iter().map(|setting| format!("--set={setting}")));
        command.args(["--json", "--lenient", &format!("--workers={}", resources.cores)]).args(flags);
        Allocation::hide_from(&mut command);
        let log = directory::start_log(folder)?;
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);
        let mut child = warpsim_cluster::die_with_parent(&mut command).spawn().while_("starting it")?;

        let (lines, progress) =
            (child.stdout.take().expect("it was just asked for"), Arc::<Mutex<ChildProgress>>::default());
        let shared = progress.clone();
        let listener = thread::spawn(move || listen(lines, &shared));
        Ok(Self { index, resources, folder: folder.into(), child, progress, listener })
    }

    pub fn progress(&self) -> ChildProgress {
        *lock(&self.progress)
    }

    /// Has it take a checkpoint and stop.
    pub fn preempt(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            _ = kill_process(Pid::from_child(&self.child), Signal::USR1);
        }
    }

    /// Whether it has exited, and all its lines have been read.
    pub fn has_ended(&mut self) -> bool {
        self.listener.is_finished() && !matches!(self.child.try_wait(), Ok(None))
    }

    /// Why it has failed, unless it has ended well or was asked to stop.
    pub fn failure(&mut self) -> Option<String> {
        let requests = [Signal::INT, Signal::TERM, Signal::USR1].map(|signal| Some(signal.as_raw()));
        let is_preempted = self.progress().is_preempted;
        let is_expected =
            |status: &ExitStatus| status.success() || is_preempted || requests.contains(&status.signal());
        let status = self.child.wait().ok().filter(|status| !is_expected(status))?;
        let log = own::read_to_string(&self.folder.join(LOG)).unwrap_or_default();
        Some(status.code().and_then(|_| last_error(&log)).unwrap_or_else(|| status.to_string()))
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
    let words = log[start..].split_whitespace().filter(|word| !["│", "|"].contains(word));
    Some(Vec::from_iter(words).join(" "))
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
