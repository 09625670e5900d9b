//! The end of a run: each host sends its workers' result to the leader, which adds it all up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use warpsim_catalog::{EpochId, PieceRange};
use warpsim_engine::Diagnostic;
use warpsim_recovery::{Failure, HostId, Input, Node, Plan};
use warpsim_runtime::{Usage, WorkerResult, WorkerStats};

use crate::bulk;
use crate::bulk::Request;
use crate::context::{Context, Event, offload};
use crate::ending::outcome::{HostResult, Outcome, RunStatistics};
use crate::storage::{replication, rows};

pub(crate) async fn send_to_leader(
    context: &Context,
    plan: &Plan,
    (mut worker_result, diagnostic): (WorkerResult, Option<Diagnostic>),
    pieces: PieceRange,
) -> Result<(), Failure> {
    tracing::info!("the workers are done");
    let mut last_rows = std::mem::take(&mut worker_result.packed_rows);
    last_rows.extend(rows::pack(context, std::mem::take(&mut worker_result.rows)).await);
    if plan.leader != context.me && worker_result.ledgers.len() > 1 {
        let (simulation, ledgers) = (context.simulation.clone(), std::mem::take(&mut worker_result.ledgers));
        let merge =
            move || simulation.merge_ledgers(&Vec::from_iter(ledgers.iter().map(|ledger| ledger.as_slice())));
        let merged =
            offload(merge).await.map_err(|error| Failure::Crashed(format!("adding up ledgers: {error}")))?;
        worker_result.ledgers.push(merged.into());
    }
    // The leader adds its own process's time last, since it has yet to write the tables.
    let own = if plan.leader == context.me { Duration::ZERO } else { Usage::own_cpu() };
    worker_result.usage.cpu += own + Usage::of_past_children();
    let earlier_stats = context.earlier_stats.lock().map(|stats| *stats).unwrap_or_default();
    let traffic = context.network.as_ref().map_or((0, 0), |network| network.sent());
    let result =
        Box::new(HostResult { worker_result, earlier_stats, diagnostic, traffic, pieces, last_rows });
    if plan.leader == context.me {
        context.raise(Event::HostResult(plan.epoch, context.me, result));
        return Ok(());
    }
    let payload = postcard::to_stdvec(&result).expect("it is plain data");
    tracing::info!(bytes = payload.len(), "sending the result");
    let send = bulk::ask(context, plan.leader, Request::HostResult(plan.epoch), &payload);
    context
        .say_if_slow(format!("{} to take the results of {}", plan.leader, context.me), send)
        .await
        .map(drop)
}

/// Collects the results of this host's latest epoch, which come only if it leads.
#[derive(Default)]
pub(crate) struct Collector {
    plan: Option<Arc<Plan>>,
    pub launch: Option<Instant>,
    pub checkpoints: u64,
    /// The events that were committed in earlier epochs since the last failure. They are counted here because an
    /// evicted host does not report its share of them.
    kept_events: u64,
    results: BTreeMap<HostId, HostResult>,
    /// The task that gathers the rows. It ends with the epoch, since a host that it waits for may be lost.
    gathering: JoinSet<()>,
}

impl Collector {
    pub fn begin_epoch(&mut self, plan: &Arc<Plan>) {
        let events = |plan: &Plan| plan.origin.as_ref().map_or(0, |origin| origin.commit.totals.events());
        let moved_from = self.plan.replace(plan.clone()).filter(|last| last.recoveries == plan.recoveries);
        self.kept_events =
            moved_from.map_or(0, |last| self.kept_events + events(plan).saturating_sub(events(&last)));
        (self.results, self.gathering) = Default::default();
    }

    /// Once every host has sent its result, raises the outcome, unless the workers merely stopped at a checkpoint.
    pub fn add(
        &mut self,
        context: &Arc<Context>,
        node: &Node,
        epoch: EpochId,
        host: HostId,
        result: HostResult,
    ) {
        let Some(plan) = self.plan.as_ref().filter(|plan| plan.epoch == epoch) else { return };
        self.results.insert(host, result);
        if self.results.len() < plan.working().count() {
        } else if let Some(bug) = self.results.values().find_map(|result| result.diagnostic.clone()) {
            context.raise(Event::Collected(epoch, Outcome::Halted(bug)));
        } else if self.results.values().any(|result| !result.worker_result.ledgers.is_empty()) {
            tracing::info!("all hosts have sent their results");
            let Some(inherited) = node.inherited_rows(epoch) else { return };
            // The host that has a spare may be sick.
            let inherited = inherited
                .into_iter()
                .map(|at| (at.pieces, if at.is_in_store { Vec::new() } else { at.holders }));
            let new = self
                .results
                .iter()
                .map(|(&host, its)| (its.pieces, replication::holders_for(context, plan, host)));
            let (stored, context, plan) = (inherited.chain(new).collect(), context.clone(), plan.clone());
            let last_rows =
                self.results.values_mut().flat_map(|result| std::mem::take(&mut result.last_rows)).collect();
            self.gathering.spawn(async move {
                let gather = rows::gather(&context, &plan, stored, last_rows);
                match context
                    .say_if_slow(format!("{} to collect the rows of the tables", context.me), gather)
                    .await
                {
                    Ok(sorter) => context.raise(Event::Collected(epoch, Outcome::Ended(sorter))),
                    Err(failure) => context.tell(Input::Failed(epoch, failure)),
                }
            });
        }
    }

    /// Takes the results of this epoch out, and adds them up.
    pub fn take(&mut self, epoch: EpochId, node: &Node) -> Option<RunStatistics> {
        let plan = self.plan.clone().filter(|plan| plan.epoch == epoch)?;
        let (mut worker_result, mut earlier, mut traffic) =
            (WorkerResult::default(), WorkerStats::default(), Vec::new());
        for (host, result) in std::mem::take(&mut self.results) {
            worker_result.merge(result.worker_result);
            earlier.merge(result.earlier_stats);
            traffic.push((host, result.traffic.0, result.traffic.1));
        }
        worker_result.usage.cpu += node.used_without_work(&plan);
        earlier.activity.processed = earlier.activity.processed.max(self.kept_events);
        worker_result.stats.append(earlier);
        let mut relieved = BTreeSet::from_iter(plan.evicted.iter().copied());
        let mut spares = BTreeSet::new();
        for (host, is_left_out) in node.idle_hosts(&plan) {
            if is_left_out || relieved.contains(&host) { &mut relieved } else { &mut spares }.insert(host);
        }
        Some(RunStatistics {
            plan,
            spares,
            relieved,
            worker_result,
            launch: self.launch,
            checkpoints: self.checkpoints,
            traffic,
        })
    }
}
