//! The replay behind `warpsim explain`, in which the network's tracers are the engine's watchers.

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

/// Replays the run that has this `result`, from a checkpoint or from zero. It finds nothing if the replay is another run.
pub(crate) fn find_causes(
    network: &Network,
    result: &Value,
    checkpoint: Option<Checkpoint>,
    slowest: usize,
    progress: OnProgress,
) -> Option<Findings> {
    let original = Original {
        events: result["events"]["real"].as_u64()? + result["events"]["maintenance"].as_u64()?,
        end: Time(result["end_time_ps"].as_u64()?),
        checkpoint: checkpoint.as_ref(),
    };
    warpsim_runtime::start_rayon();
    let watcher_of = |lps| Watching(Tracer::new(network, lps, slowest));
    let end = original.end;
    let (tracers, _) = with_model!(network, |model| watching::replay(model, original, watcher_of, progress))
        .filter(|(_, totals)| result["digest"] == totals.digest.to_string())?;
    let tracer = tracers.into_iter().map(|Watching(tracer)| tracer).reduce(Tracer::join)?;
    Some(tracer.finish(checkpoint.map_or(Time::ZERO, |checkpoint| checkpoint.time), end))
}

/// The last one up to a `time` in a run's folder, or in its `shared` store.
pub(crate) fn latest_checkpoint(
    out: &Path,
    shared: Option<&str>,
    job: &Job,
    time: Time,
) -> Result<Checkpoint, Failure> {
    const READING: &str = "reading the checkpoints";
    let stores = Stores::for_reading(out, job, shared)?;
    let checkpoints = stores.whole_checkpoints().while_(READING)?;
    let Some((commit, _)) = checkpoints.into_iter().rfind(|(commit, _)| commit.time() <= time) else {
        let help = "leave out --since, give the run's --store, or run it again with --keep-checkpoints";
        return Err(Failure::BadInput(miette!(
            help = help,
            "{} has no checkpoint up to {time}",
            out.display()
        )));
    };
    let files: Vec<_> = stores.files_of(commit.checkpoint).and_then(Iterator::collect).while_(READING)?;
    what_if::checkpoint_in(&files, commit.time())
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
