//! The files that a run leaves. Each appears whole or not at all, and `result.json` comes last.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use warpsim_cluster::{Outcome, RunStatistics};
use warpsim_engine::Diagnostic;
use warpsim_engine::worker::Activity;
use warpsim_recovery::HostId;
use warpsim_rows::Sorter;
use warpsim_run_folder::Draft;
use warpsim_runtime::{Conclusion, Job, Simulation, Usage};

use crate::claim::Claim;
use crate::directory::{pretty, publish_for_run, publishing};
use crate::failure::{Failure, While};
use crate::outcome::{Assessment, add_warnings};
use crate::tables;
use crate::worker_time::WorkerTime;

/// The key of a result that says which version of its model made it. Those of 0.1.0 lack it.
pub const MODEL_VERSION: &str = "model_version";

/// `run.json`: how a run went.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RunMetrics {
    pub wall_s: f64,
    pub cpu_s: f64,
    pub workers: usize,
    pub workers_at_once: usize,
    pub hosts: usize,
    pub events_processed: u64,
    pub events_speculated: u64,
    pub events_rolled_back: u64,
    pub anti_messages: u64,
    pub suspensions: u64,
    /// Events that were not run, because their LP was suspended.
    pub events_deferred: u64,
    pub gvt_rounds: u64,
    /// How often the memory limit stopped a block of LPs speculating in a round.
    pub memory_stalls: u64,
    /// How often a worker ran a block, or served a link, in place of a worker that was late.
    pub tasks_stolen: u64,
    /// How often a block was split, or a run of blocks was merged, to follow the load.
    pub blocks_recut: u64,
    pub checkpoints: u64,
    pub recoveries: u64,
    /// How many times work was moved, off a slow host or to even it out.
    pub moves: u64,
    /// The hosts that had no work at the end, because they were slow.
    pub relieved_hosts: Vec<HostId>,
    /// The hosts that had no work because the scenario can't use them all.
    pub spare_hosts: Vec<HostId>,
    pub peak_worker_rss_bytes: u64,
    /// The workers' peaks added up, with shared memory counted once.
    pub total_worker_rss_bytes: u64,
    pub worker_time_s: WorkerTime,
    pub network_bytes: u64,
    pub network_by_host: Vec<Traffic>,
}

/// What one host has sent to others: events, checkpoints and all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Traffic {
    host: HostId,
    bytes: u64,
    messages: u64,
}

impl RunMetrics {
    /// The metrics of a run on one host that was never interrupted. This process's own time is [added last](run_json).
    pub fn new(workers: usize, activity: Activity, usage: Usage) -> Self {
        Self {
            cpu_s: usage.cpu.as_secs_f64(),
            workers,
            workers_at_once: workers,
            hosts: 1,
            events_processed: activity.processed,
            events_speculated: activity.speculated,
            events_rolled_back: activity.rolled_back,
            anti_messages: activity.anti_messages,
            suspensions: activity.suspensions,
            events_deferred: activity.deferred,
            gvt_rounds: activity.gvt_rounds,
            memory_stalls: activity.memory_stalls,
            tasks_stolen: activity.stolen,
            blocks_recut: activity.recuts,
            peak_worker_rss_bytes: usage.peak_rss,
            total_worker_rss_bytes: usage.total_rss,
            ..Self::default()
        }
    }
}

/// Publishes the outcome of a parallel run.
pub(crate) fn outcome(
    claim: &Claim,
    simulation: &dyn Simulation,
    outcome: Outcome,
    statistics: RunStatistics,
    launch: Instant,
) -> Result<(), Failure> {
    let launch = statistics.launch.map_or(launch, |first| first.min(launch));
    let (worker_result, stats) = (&statistics.worker_result, &statistics.worker_result.stats);
    let sent = |&(host, bytes, messages): &(HostId, u64, u64)| Traffic { host, bytes, messages };
    let network_by_host = Vec::from_iter(statistics.traffic.iter().map(sent));
    let plan = &statistics.plan;
    let run = RunMetrics {
        workers_at_once: plan.working().map(|member| member.workers as usize).sum(),
        hosts: plan.working().count(),
        checkpoints: statistics.checkpoints,
        recoveries: plan.recoveries.into(),
        moves: plan.moves.into(),
        relieved_hosts: statistics.relieved.iter().copied().collect(),
        spare_hosts: statistics.spares.iter().copied().collect(),
        worker_time_s: WorkerTime::new(stats.time, stats.activity),
        network_bytes: network_by_host.iter().map(|host| host.bytes).sum(),
        network_by_host,
        peak_worker_rss_bytes: stats.peak_rss,
        total_worker_rss_bytes: stats.total_rss,
        ..RunMetrics::new(worker_result.workers, stats.activity, worker_result.usage)
    };
    match outcome {
        Outcome::Ended(mut rows) => {
            let ledgers: Vec<_> = worker_result.ledgers.iter().map(|ledger| ledger.as_slice()).collect();
            warpsim_runtime::keep_free_memory();
            warpsim_runtime::start_rayon();
            let mut read = Ok(());
            let verdict = rayon::in_place_scope(|scope| {
                scope.spawn(|_| read = rows.read_ahead());
                simulation.conclude(&ledgers)
            });
            read.while_(format_args!("writing tables in {}", claim.out.display()))?;
            match verdict.while_("adding up ledgers")? {
                Ok(conclusion) => result(claim, &conclusion, rows, run, launch),
                Err(bug) => diagnostic(claim, &bug, run, launch),
            }
        }
        Outcome::Halted(bug) => diagnostic(claim, &bug, run, launch),
        Outcome::Reached => metrics(claim, run, launch),
    }
}

/// Publishes a run that ended well.
pub fn result(
    claim: &Claim,
    conclusion: &Conclusion,
    rows: Sorter,
    metrics: RunMetrics,
    launch: Instant,
) -> Result<(), Failure> {
    let mut draft = begin_verdict(claim)?;
    tables::draft(&mut draft, conclusion, rows)
        .while_(format_args!("writing tables in {}", claim.out.display()))?;
    let files = [
        ("summary.txt", summary_text(conclusion, &claim.job)),
        ("run.json", run_json(metrics, launch)),
        ("result.json", result_json(conclusion, &claim.job)),
    ];
    finish_verdict(claim, draft, &files)
}

/// Publishes `diagnostic.json`. Running out of virtual time is no bug in the design, so it fails with advice and
/// publishes nothing.
pub fn diagnostic(
    claim: &Claim,
    diagnostic: &Diagnostic,
    metrics: RunMetrics,
    launch: Instant,
) -> Result<(), Failure> {
    if diagnostic.is_limit() {
        return Err(Failure::halted(diagnostic.clone()));
    }
    let files = [("run.json", run_json(metrics, launch)), ("diagnostic.json", pretty(diagnostic))];
    finish_verdict(claim, begin_verdict(claim)?, &files)
}

fn begin_verdict(claim: &Claim) -> Result<Draft, Failure> {
    claim.confirm()?;
    Draft::for_verdict(&claim.out).while_(format_args!("writing in {}", claim.out.display()))
}

/// The verdict is the last of the `files`.
fn finish_verdict(claim: &Claim, mut draft: Draft, files: &[(&str, String)]) -> Result<(), Failure> {
    for (name, text) in files {
        publishing(&claim.out, name, || draft.write(name, text.as_bytes()))?;
    }
    // Large tables take long to write.
    claim.confirm()?;
    publishing(&claim.out, files[files.len() - 1].0, || draft.publish())
}

/// Publishes `run.json` alone.
pub fn metrics(claim: &Claim, metrics: RunMetrics, launch: Instant) -> Result<(), Failure> {
    claim.confirm()?;
    publish_for_run(&claim.out, "run.json", run_json(metrics, launch))
}

/// Its text, with the wall time and this process's processor time so far.
fn run_json(metrics: RunMetrics, launch: Instant) -> String {
    let (wall_s, cpu_s) = (launch.elapsed().as_secs_f64(), metrics.cpu_s + Usage::own_cpu().as_secs_f64());
    pretty(&RunMetrics { wall_s, cpu_s, ..metrics })
}

/// The text of `result.json`.
pub fn result_json(conclusion: &Conclusion, job: &Job) -> String {
    pretty(&result_value(conclusion, job))
}

/// The text of `summary.txt`: the model's summary, and then the warnings.
pub fn summary_text(conclusion: &Conclusion, job: &Job) -> String {
    let warnings = Assessment::of(&result_value(conclusion, job)).warnings;
    warnings
        .iter()
        .fold(conclusion.summary.text.clone(), |text, warning| format!("{}\n{warning}", text.trim_end()))
}

pub(crate) fn result_value(Conclusion { lps, totals, summary, .. }: &Conclusion, job: &Job) -> Value {
    let mut result = json!({
        MODEL_VERSION: job.version,
        "logical_processes": lps,
        "end_time_ps": totals.end.0,
        "digest": totals.digest.to_string(),
        "events": { "real": totals.real, "maintenance": totals.maintenance },
    });
    summary.json.iter().for_each(|(key, value)| result[key] = value.clone());
    add_warnings(&mut result, job);
    result
}
