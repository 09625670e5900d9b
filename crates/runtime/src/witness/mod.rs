//! The other processes of `--check-handlers`, which [repeat the calls](warpsim_engine::check::Witness) of a checked run.
//!
//! The run starts one copy of the program, the *witness*. That builds the model as a host's template does, and calls
//! no handler itself. For each batch of calls it [searches](search) for one that does something else, in processes that
//! it forks. They have an empty environment, as another host's workers may.
#![allow(unsafe_code)]

mod pass;
mod search;

use std::hash::RandomState;
use std::io;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use warpsim_engine::catch_hook_panics;
use warpsim_engine::check::{Finding, PastCall, Repeater};
use warpsim_model::Model;

use self::pass::Passes;
use self::search::Search;
use crate::Job;
use crate::helper::{Config, Helper};
use crate::pool::control;
use crate::threads;
use crate::threads::THREAD_LEFT;

/// The argument with which the program is started as a witness. It should then call [`Witness::receive`], build the
/// job's model, and call [`Simulation::witness`](crate::Simulation::witness).
pub const WITNESS_COMMAND: &str = "witness";

const TUNABLES: &str = "GLIBC_TUNABLES";

/// What was found, or why nothing is known.
type Answer = Result<Finding, String>;

/// A witness, as the checked run sees it. It is killed when this is dropped.
pub struct WitnessProcess(Helper);

impl WitnessProcess {
    /// Starts one, and waits until it has built the model.
    pub fn start(job: &Job, handler_limit: Duration) -> io::Result<Self> {
        let others = std::env::var(TUNABLES).map(|others| others + ":").unwrap_or_default();
        let command = (WITNESS_COMMAND, Some((TUNABLES, others + crate::shared::undo::GLIBC_TUNABLE)));
        let (helper, is_alone) = Helper::start(command, job, handler_limit)?;
        if is_alone { Ok(Self(helper)) } else { Err(io::Error::other(THREAD_LEFT)) }
    }

    pub(crate) fn repeat(&mut self, calls: &[PastCall]) -> io::Result<Finding> {
        self.0.ask_unwatched::<Answer>(|socket| control::write(socket, &calls))?.map_err(io::Error::other)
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
        let (config, run) = Config::receive()?;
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
        if is_alone {
            // SAFETY: the process has no other thread, which could be reading the environment.
            unsafe { libc::clearenv() };
        }
        control::write(&self.run, &is_alone)?;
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
