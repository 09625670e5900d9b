//! The answer to a search for saturation that another release has left in the folder. It is never written over.
//!
//! That release may have chosen other loads and lengths than this one would, so its runs are compared without those.

use std::path::Path;

use serde_json::Value;
use warpsim_runtime::Job;
use warpsim_store::own;

use super::capacity::{RATE, REQUESTS, Service};
use super::probe::{LOAD, Stream, set};
use super::study::FILE;
use crate::claim::{RELEASE, job_of_another_release};
use crate::directory::{self, SWEEP};
use crate::failure::Failure;
use crate::scenario::settings::{self, Settings};
use crate::scenario::stored::{StoredFiles, Values};
use crate::scenario::{ModelKind, Override, Source};

/// Another model may need so much more or less time for the same messages.
const SLACK: f64 = 0.05;

/// Refuses an answer to another search. There is neither a `stream` nor a `service` if this release refuses the scenario.
pub(super) fn stored_answer(
    out: &Path,
    (source, models): (&Source, &[ModelKind]),
    stream: Option<&Stream>,
    service: Option<&Service>,
) -> Result<Option<Value>, Failure> {
    let [Ok(manifest), Ok(answer)] = [SWEEP, FILE].map(|name| directory::read_json::<Value>(&out.join(name)))
    else {
        return Ok(None);
    };
    if manifest["release"] == RELEASE {
        return Ok(None);
    }
    let mut files = StoredFiles::beside(source);
    let mut is_of_this_scenario = |job: &Job| {
        let asked = Values::of_source(&source.with(set_by_search(&settings::of(job))), models);
        asked.is_some() && asked == Values::of_job(job, models) && files.are_those_of(job)
    };
    let runs = Vec::from_iter(answer["curve"].as_array().into_iter().flatten().filter_map(|probe| {
        let job = job_of_another_release(&own::inside(out, probe["folder"].as_str()?).ok()?)?;
        is_of_this_scenario(&job).then(|| (settings::of(&job), probe["saturated"] != true))
    }));
    // A run that was not carried may have been lengthened.
    let carried = Vec::from_iter(runs.iter().filter(|(_, is_carried)| *is_carried).map(|(run, _)| run));
    let has_same_requests = |service: &Service| {
        let mut stored = carried.iter().filter_map(|run| run.get(REQUESTS)?.parse::<u64>().ok());
        stored.all(|count| {
            count.is_multiple_of(service.requests) && (count / service.requests).is_power_of_two()
        })
    };
    if runs.is_empty()
        || !stream.is_none_or(|it| has_same_length(it, &carried))
        || !service.is_none_or(has_same_requests)
    {
        return Err(directory::occupied(
            out,
            "another search, which another release of warpsim has finished",
        ));
    }
    directory::require_replaceable(out, &[FILE]).map(|()| Some(answer))
}

/// A search writes its times in picoseconds.
fn picoseconds(run: &Settings, key: &str) -> Option<f64> {
    run.get(key)?.trim_matches('"').strip_suffix("ps")?.parse().ok()
}

/// The numbers of the entries that the search made last as long as the run.
fn lasting(run: &Settings) -> impl Iterator<Item = usize> {
    let keys = run.keys().filter(|key| picoseconds(run, key).is_some());
    keys.filter_map(|key| key.strip_prefix("traffic.")?.strip_suffix(".duration")?.parse().ok())
}

fn set_by_search(run: &Settings) -> Vec<Override> {
    let as_stored = |key: &str| Some(set(key, run.get(key)?));
    match ["output.measure.from", "output.measure.to", LOAD].map(|key| run.get(key)) {
        [Some(from), Some(to), Some(load)] => {
            let durations =
                lasting(run).filter_map(|number| as_stored(&format!("traffic.{number}.duration")));
            durations
                .chain([set(LOAD, load), set("output.measure", &format!("{{ from = {from}, to = {to} }}"))])
                .collect()
        }
        _ => [RATE, REQUESTS].into_iter().filter_map(as_stored).collect(),
    }
}

/// Whether the runs had as many messages as are asked for now, or else all had the least length that any run has.
fn has_same_length(stream: &Stream, runs: &[&Settings]) -> bool {
    let measure = |run: &&Settings| {
        let length =
            2.0 * (picoseconds(run, "output.measure.to")? - picoseconds(run, "output.measure.from")?);
        Some((length, length * run.get(LOAD)?.parse::<f64>().ok()? / stream.duration))
    };
    let (lengths, shares): (Vec<_>, Vec<_>) = runs.iter().filter_map(measure).unzip();
    runs.iter().all(|run| lasting(run).count() == stream.conditions.lasting.len())
        && shares.iter().all(|&share| share > 1.0 - SLACK)
        && (shares.iter().any(|&share| share < 1.0 + SLACK) || lengths.iter().all(|&it| it == lengths[0]))
}
