//! The other processes of `--check-handlers`, which [repeat the calls](warpsim_engine::check::Witness) of a checked run.
//!
//! The run starts one copy of the program, the *witness*. That builds the model as a host's template does, and calls
//! no handler itself. It forks a process for each list of calls, so each finds the model as it was built.

use std::hash::RandomState;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ExitStatus};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::process::{self, Pid, Signal, WaitOptions};
use serde::{Deserialize, Serialize};
use warpsim_engine::check::{PastCall, Repeater};
use warpsim_model::Model;

use crate::shared::shared_slice;
use crate::threads::{self, BUILD_BLOCKED, THREAD_LEFT};
use crate::{Job, OUT_OF_MEMORY_STATUS, ProcessFailure, control, fork, watch_this_thread};

/// The argument with which the program is started as a witness. It should then call [`Witness::receive`], build the
/// job's model, and call [`Simulation::witness`](crate::Simulation::witness).
pub const WITNESS_COMMAND: &str = "witness";

#[derive(Serialize, Deserialize)]
struct Config {
    #[serde(with = "crate::job::for_workers")]
    job: Job,
    handler_limit: Duration,
    run_pid: u32,
}

/// The place of the first call that did something else, or why that is not known.
type Answer = Result<Option<usize>, String>;

/// A witness, as the checked run sees it. It is killed when this is dropped.
pub struct WitnessProcess {
    child: Child,
    socket: UnixStream,
}

impl WitnessProcess {
    /// Starts one, and waits until it has built the model.
    pub fn start(job: &Job, handler_limit: Duration) -> io::Result<Self> {
        let (child, socket) = fork::spawn_copy(WITNESS_COMMAND)?;
        let (pid, witness) = (Pid::from_child(&child), Self { child, socket });
        let ((built, news), was_blocked) = (mpsc::channel(), &AtomicBool::new(false));
        let is_alone = thread::scope(|scope| {
            let _until_built = built;
            thread::Builder::new().stack_size(256 << 10).spawn_scoped(scope, move || {
                fork::kill_if_stuck(pid, &news, fork::LONGEST_WAIT, was_blocked)
            })?;
            control::write(
                &witness.socket,
                &Config { job: job.clone(), handler_limit, run_pid: std::process::id() },
            )?;
            let mut is_alone = [0];
            (&witness.socket).read_exact(&mut is_alone).map(|()| is_alone == [1]).map_err(ended)
        });
        match is_alone {
            _ if was_blocked.load(Relaxed) => Err(io::Error::other(BUILD_BLOCKED)),
            Ok(false) => Err(io::Error::other(THREAD_LEFT)),
            other => other.map(|_| witness),
        }
    }

    pub(crate) fn repeat(&mut self, calls: &[PastCall]) -> io::Result<Option<usize>> {
        control::write(&self.socket, &calls).map_err(ended)?;
        control::read::<Answer>(&self.socket).map_err(ended)?.map_err(io::Error::other)
    }
}

fn ended(error: io::Error) -> io::Error {
    io::Error::other(format!("it has ended ({error})"))
}

impl Drop for WitnessProcess {
    fn drop(&mut self) {
        _ = self.child.kill().and(self.child.wait());
    }
}

/// The process that builds the model, and forks those that repeat calls.
pub struct Witness {
    run: UnixStream,
    config: Config,
}

impl Witness {
    /// Reads its configuration from standard input, and ties this process's life to that of the checked run.
    pub fn receive() -> io::Result<Self> {
        let run = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        let config: Config = control::read(&run)?;
        fork::die_with(config.run_pid)?;
        threads::confine_rayon()?;
        Ok(Self { run, config })
    }

    /// The scenario that is checked.
    pub fn job(&self) -> &Job {
        &self.config.job
    }

    /// Answers until the run has gone.
    pub(crate) fn serve<M: Model>(self, model: &M) -> io::Result<()> {
        let (mut repeater, me) = (Repeater::new(model), std::process::id());
        let (agreed, is_alone) = (&shared_slice(1, |_| AtomicUsize::new(0))?[0], threads::is_alone());
        (&self.run).write_all(&[is_alone.into()])?;
        while is_alone && let Ok(calls) = control::read::<Vec<PastCall>>(&self.run) {
            agreed.store(0, Relaxed);
            // This moves the keys on, so a hash map that is made on first use has another order in each process.
            _ = RandomState::new();
            let Some(pid) = fork::fork()? else {
                fork::die_with(me)?;
                watch_this_thread(self.config.handler_limit, |failure| match failure {
                    ProcessFailure::OutOfMemory(_) => OUT_OF_MEMORY_STATUS,
                    _ => 0,
                })?;
                for _ in calls.iter().take_while(|call| repeater.agrees(call)) {
                    agreed.fetch_add(1, Relaxed);
                }
                signal_hook::low_level::exit(0)
            };
            let ending = rustix::io::retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()))?;
            let status = ExitStatus::from_raw(ending.map_or(0, |(_, status)| status.as_raw()));
            // A call that hangs or aborts only here has done something else too.
            let answer: Answer = match status.success() || status.signal() == Some(Signal::ABORT.as_raw()) {
                true => Ok(Some(agreed.load(Relaxed)).filter(|&place| place < calls.len())),
                false if status.code() == Some(OUT_OF_MEMORY_STATUS.into()) => {
                    Err("it ran out of memory".into())
                }
                false => Err(format!("it has ended ({status})")),
            };
            control::write(&self.run, &answer)?;
        }
        Ok(())
    }
}
