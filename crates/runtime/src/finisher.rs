//! The *finisher*: the [helper](crate::helper) that calls a model's `finish` for a partial result.
//!
//! It does as a sequential run does: it takes the LPs in order, on its main thread and under the watchdog, and stops
//! at the first that fails. Of the failures in a checkpoint's files, that of the lowest LP counts.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_engine::worker::Shard;
use warpsim_model::Time;

use crate::helper::{Config, Helper};
use crate::pool::control;
use crate::{FailedFinish, Job, ProcessFailure, Simulation, watch_this_thread};

/// The argument with which the program is started as a finisher. It should then call [`Finisher::receive`], build the
/// job's model, and call [`Finisher::serve`].
pub const FINISHER_COMMAND: &str = "finisher";

/// A finisher that ends with no word may have been killed from outside, so another is tried, this often.
const RETRIES: usize = 4;

/// What some shards add to a partial result.
#[derive(Serialize, Deserialize)]
pub struct Finished {
    /// Their ledger, with what their LPs know, for [`Simulation::conclude_partial`].
    pub ledger: ByteBuf,
    /// The rows that those LPs add to the tables, [packed](warpsim_rows::pack).
    pub rows: ByteBuf,
}

type Answer = Result<Result<Finished, FailedFinish>, String>;

/// The finisher of one checkpoint, as its parent sees it. It is started when it is first needed.
pub struct FinisherProcess<'a> {
    job: &'a Job,
    handler_limit: Duration,
    until: Time,
    helper: Option<Helper>,
    /// That of the lowest LP so far. Later LPs no longer matter.
    failure: Option<FailedFinish>,
}

impl<'a> FinisherProcess<'a> {
    /// For the checkpoint at `until`.
    pub fn new(job: &'a Job, handler_limit: Duration, until: Time) -> Self {
        Self { job, handler_limit, until, helper: None, failure: None }
    }

    /// Finishes the LPs of some shards. Once any LP has failed, it returns the failure of the lowest.
    pub fn finish(&mut self, mut shards: Vec<Shard>) -> io::Result<Result<Finished, FailedFinish>> {
        if let Some(failure) = &self.failure {
            shards.retain(|shard| shard.lps.start < failure.lp.0);
            if shards.is_empty() {
                return Ok(Err(failure.clone()));
            }
        }
        let answer = (0..RETRIES).fold(self.ask(&shards), |answer, _| answer.or_else(|_| self.ask(&shards)));
        let failed = |error| io::Error::other(format!("the process that calls `finish` has failed: {error}"));
        let finished = answer.map_err(failed)?.map_err(io::Error::other)?;
        if let Err(failure) = &finished {
            // A panic may have poisoned a lock.
            (self.helper, self.failure) = (None, Some(failure.clone()));
        }
        Ok(self.failure.clone().map_or(finished, Err))
    }

    fn ask(&mut self, shards: &[Shard]) -> io::Result<Answer> {
        let helper = match self.helper.take() {
            Some(helper) => helper,
            None => Helper::start::<()>((FINISHER_COMMAND, None), self.job, self.handler_limit)?.0,
        };
        let answer = helper
            .ask(|socket| control::write_origin(socket, Some((self.until, shards.iter().collect()))))?;
        self.helper = Some(helper);
        Ok(answer)
    }
}

/// The process itself.
pub struct Finisher {
    parent: UnixStream,
    config: Config,
}

impl Finisher {
    /// Reads its configuration from standard input, and ties this process's life to its parent's.
    pub fn receive() -> io::Result<Self> {
        let (config, parent) = Config::receive()?;
        crate::start_rayon();
        Ok(Self { parent, config })
    }

    /// The scenario whose checkpoint it finishes.
    pub fn job(&self) -> &Job {
        &self.config.job
    }

    /// Answers until its parent has gone.
    pub fn serve(self, simulation: Arc<dyn Simulation>) -> io::Result<()> {
        let (parent, model) = (self.parent.try_clone()?, simulation.clone());
        let report = move |failure: ProcessFailure| {
            let why = failure.explain(|call| model.describe_call(call));
            let answer: Answer = match failure.call() {
                Some(call) => Ok(Err(FailedFinish { lp: call.lp, is_panic: false, why })),
                None => Err(why),
            };
            _ = control::write(&parent, &answer);
            1
        };
        watch_this_thread(self.config.handler_limit, report)?;
        control::write(&self.parent, &())?;
        while let Ok(Some(checkpoint)) = control::read_origin(&self.parent) {
            let pack = |(ledger, rows): (Vec<u8>, _)| Finished {
                ledger: ledger.into(),
                rows: warpsim_rows::pack(&simulation.tables(), &rows).into(),
            };
            let answer: Answer = match simulation.partial_ledger(&checkpoint.shards, checkpoint.time) {
                Ok(finished) => Ok(finished.map(pack)),
                Err(error) => Err(error.to_string()),
            };
            control::write(&self.parent, &answer)?;
        }
        Ok(())
    }
}
