//! The other processes of `--check-handlers`, which [repeat the calls](warpsim_engine::check::Witness) of a checked run.
//!
//! The run starts one copy of the program, the *witness*. That builds the model as a host's template does, and calls
//! no handler itself. For each batch of calls it [searches](search) for one that does something else, in processes that
//! it forks.

mod pass;
mod search;
pub(crate) mod undo;

use std::hash::RandomState;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::Child;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use warpsim_engine::catch_hook_panics;
use warpsim_engine::check::{Finding, PastCall, Repeater};
use warpsim_model::Model;

use self::pass::Passes;
use self::search::Search;
use crate::Job;
use crate::failures::process_limit::explain_refusal;
use crate::pool::{control, fork};
use crate::worker::threads::{self, BUILD_BLOCKED, THREAD_LEFT};

/// The argument with which the program is started as a witness. It should then call [`Witness::receive`], build the
/// job's model, and call [`Simulation::witness`](crate::Simulation::witness).
pub const WITNESS_COMMAND: &str = "witness";

const TUNABLES: &str = "GLIBC_TUNABLES";

#[derive(Serialize, Deserialize)]
struct Config {
    #[serde(with = "crate::job::for_workers")]
    job: Job,
    handler_limit: Duration,
    run_pid: u32,
}

/// What was found, or why nothing is known.
type Answer = Result<Finding, String>;

/// A witness, as the checked run sees it. It is killed when this is dropped.
pub struct WitnessProcess {
    child: Child,
    socket: UnixStream,
}

impl WitnessProcess {
    /// Starts one, and waits until it has built the model.
    pub fn start(job: &Job, handler_limit: Duration) -> io::Result<Self> {
        let others = std::env::var(TUNABLES).map(|others| others + ":").unwrap_or_default();
        let (child, socket) =
            fork::spawn_copy(WITNESS_COMMAND, Some((TUNABLES, others + undo::GLIBC_TUNABLE)))?;
        let (pid, witness) = (Pid::from_child(&child), Self { child, socket });
        let ((built, news), was_blocked) = (mpsc::channel(), &AtomicBool::new(false));
        let watch = move || fork::kill_if_stuck(pid, &news, fork::LONGEST_WAIT, was_blocked);
        let is_alone = thread::scope(|scope| {
            let _until_built = built;
            thread::Builder::new()
                .stack_size(256 << 10)
                .spawn_scoped(scope, watch)
                .map_err(explain_refusal)?;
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

    pub(crate) fn repeat(&mut self, calls: &[PastCall]) -> io::Result<Finding> {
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
        let (repeater, passes) = (Repeater::new(model), Passes::new(self.config.handler_limit)?);
        let is_alone = threads::is_alone();
        (&self.run).write_all(&[is_alone.into()])?;
        while is_alone && let Ok(calls) = control::read::<Vec<PastCall>>(&self.run) {
            // This moves the keys on, so a hash map that is made on first use has another order in each batch.
            _ = RandomState::new();
            let lps = Vec::from_iter(calls.iter().map(|call| call.lp::<M>()));
            let search = || Search::new(&passes, &|call| repeater.agrees(&calls[call])).run(&lps);
            // This keeps the model's panics off the terminal.
            let finding = catch_hook_panics(search).map_err(io::Error::other)?;
            control::write(&self.run, &finding.map_err(|error| error.to_string()))?;
        }
        Ok(())
    }
}
