//! The replay behind `warpsim explain`, in which the network's tracers are the engine's watchers.

use std::ops::Range;
use std::path::Path;

use miette::miette;
use serde_json::Value;
use warpsim_engine::retrace::OnProgress;
use warpsim_engine::watching::{self, Original, Watcher};
use warpsim_engine::worker::Checkpoint;
use warpsim_model::kernel::Envelope;
use warpsim_model::{LpId, Time};
use warpsim_network::explain::{Findings, Note, Tracer};
use warpsim_network::{AnyNetwork, Network, with_model};
use warpsim_runtime::Job;

use crate::failure::{Failure, While};
use crate::records::Stores;
use crate::what_if;

/// The part of a run that is to be explained.
#[derive(Default)]
pub(crate) struct Stretch {
    since: Time,
    /// An earlier one, from which a replay can find out what is under way by then.
    run_up: Option<Checkpoint>,
}

/// Replays the run that has this `result`. It finds nothing if the replay is another run.
pub(crate) fn find_causes(
    network: &Network,
    result: &Value,
    Stretch { since, run_up }: Stretch,
    slowest: usize,
    progress: OnProgress,
) -> Option<Findings> {
    let watcher_of = |lps| Watching(Tracer::new(network, lps, slowest, since));
    let mut tracer = replay(network, result, run_up.as_ref(), watcher_of, progress)?;
    if run_up.is_some() && tracer.is_blind() {
        tracer = replay(network, result, None, watcher_of, progress)?;
    }
    Some(tracer.finish(Time(result["end_time_ps"].as_u64()?)))
}

fn replay<'a>(
    network: &Network,
    result: &Value,
    checkpoint: Option<&Checkpoint>,
    watcher_of: impl Fn(Range<u32>) -> Watching<'a> + Sync,
    progress: OnProgress,
) -> Option<Tracer<'a>> {
    let original = Original {
        events: result["events"]["real"].as_u64()? + result["events"]["maintenance"].as_u64()?,
        end: Time(result["end_time_ps"].as_u64()?),
        checkpoint,
    };
    warpsim_runtime::start_rayon();
    let (tracers, _) = with_model!(network, |model| watching::replay(model, original, watcher_of, progress))
        .filter(|(_, totals)| result["digest"] == totals.digest.to_string())?;
    tracers.into_iter().map(|Watching(tracer)| tracer).reduce(Tracer::join)
}

/// All from the last checkpoint up to a `time` in a run's folder, or in its `shared` store.
pub(crate) fn stretch_since(
    out: &Path,
    shared: Option<&str>,
    job: &Job,
    time: Time,
) -> Result<Stretch, Failure> {
    const READING: &str = "reading the checkpoints";
    let stores = Stores::for_reading(out, job, shared)?;
    let checkpoints = stores.whole_checkpoints().while_(READING)?;
    let mut earlier = checkpoints.into_iter().map(|(commit, _)| commit).rev();
    let Some(since) = earlier.find(|commit| commit.time() <= time).map(|commit| commit.time()) else {
        let help = "leave out --since, give the run's --store, or run it again with --keep-checkpoints";
        return Err(Failure::BadInput(miette!(
            help = help,
            "{} has no checkpoint up to {time}",
            out.display()
        )));
    };
    let Some(commit) = earlier.find(|commit| commit.time() < since) else {
        return Ok(Stretch { since, run_up: None });
    };
    let files: Vec<_> = stores.files_of(commit.checkpoint).and_then(Iterator::collect).while_(READING)?;
    Ok(Stretch { since, run_up: Some(what_if::checkpoint_in(&files, commit.time())?) })
}

struct Watching<'a>(Tracer<'a>);

impl<M: AnyNetwork> Watcher<M> for Watching<'_> {
    type Note = Note;

    #[inline]
    fn watch(
        &mut self,
        event: Option<&Envelope<M::Event>>,
        sends: &[Envelope<M::Event>],
        seen: &[M::Observation],
    ) {
        self.0.watch(event, sends, seen);
    }

    fn read(&mut self, notes: &mut Vec<Note>) {
        self.0.read(notes);
    }

    fn warm_up(&self) {
        self.0.warm_up();
    }

    fn outbox(&mut self) -> &mut Vec<(LpId, Note)> {
        &mut self.0.outbox
    }
}
