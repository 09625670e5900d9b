//! A run that is over in milliseconds is made in this process. A host, its workers and its store would cost ten times as
//! much as its events, and there is no work to lose.

use std::time::{Duration, Instant};

use rustix::fs::{MemfdFlags, memfd_create};
use warpsim_engine::sequential::Pause;
use warpsim_engine::worker::Optimism;
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_rows::Sorter;
use warpsim_run_folder::FolderLock;
use warpsim_runtime::Simulation;
use warpsim_store::is_absent;

use crate::arguments::{self, CommonFlags};
use crate::claim::Claim;
use crate::directory::{HOSTS, LAUNCHER};
use crate::display::{Display, Process};
use crate::failure::{Failure, While};
use crate::preemption::StopSignals;
use crate::scenario::Scenario;
use crate::{forecast, publish, sequential};

/// A forecast may be wrong. A run that has not ended by then starts again in the usual way.
const PATIENCE: Duration = Duration::from_secs(1);
const EVENTS_PER_LOOK: u64 = 256;

/// Whether the run is forecast to be tiny, and no flag asks for workers or checkpoints.
pub(crate) fn is_tiny(arguments: &arguments::Run, simulation: &dyn Simulation) -> bool {
    let CommonFlags { workers, until, checkpoint_every, keep_checkpoints, pause_file, store, etcd, .. } =
        &arguments.common;
    let needs_workers = workers.is_some() && !arguments.or_fewer_workers
        || arguments.common.optimism != Optimism::Auto
        || !arguments.common.delay_messages.is_zero()
        || pause_file.is_some();
    let needs_checkpoints =
        until.is_some() || checkpoint_every.is_some() || *keep_checkpoints || arguments.from.is_some();
    !(arguments.is_sequential() || needs_workers || needs_checkpoints || store.is_some() || !etcd.is_empty())
        && forecast::is_tiny(simulation)
}

/// Returns whether it has published the result. If not, it has left no trace, and a host must make the run.
pub(crate) fn try_run(
    (scenario, handler_limit): (&Scenario, Duration),
    claim: &Claim,
    display: &mut Display,
    launch: Instant,
    signals: &StopSignals,
) -> Result<bool, Failure> {
    // An earlier command may have left commits to go on from.
    if ![HOSTS, LAUNCHER].iter().all(|name| is_absent(&claim.out.join(name))) {
        return Ok(false);
    }
    let claim = &claim.with_folder_lock(FolderLock::of_sequential_run(claim.out.clone()).into());
    sequential::watch_handlers(scenario.simulation.clone(), handler_limit)?;
    let (mut replay, began) = (scenario.simulation.replay(None), Instant::now());
    loop {
        match replay.run(Time::MAX, EVENTS_PER_LOOK) {
            Ok(Pause::BudgetSpent(_)) if began.elapsed() < PATIENCE && signals.strongest().is_none() => {}
            Ok(Pause::Ended) => break,
            _ => {
                warpsim_runtime::stop_watching();
                return Ok(false);
            }
        }
    }
    let me = [Process { host: 0, pid: std::process::id() }];
    display.started(HostId(0), &me, &me);
    warpsim_runtime::start_rayon_on_this_thread();
    let in_memory = || Ok(memfd_create("rows", MemfdFlags::CLOEXEC)?.into());
    let rows =
        Sorter::with_files(scenario.simulation.tables(), in_memory).while_("storing the rows of tables")?;
    let events = replay.totals().events();
    let conclusion = replay
        .conclude()
        .map_err(|bug| sequential::halt(claim, *bug, sequential::metrics(events), launch))?;
    publish::result(claim, &conclusion, rows, sequential::metrics(events), launch).map(|()| true)
}
