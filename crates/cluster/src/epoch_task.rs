//! This host's work in one epoch. It is one task, and dropping it ends the workers. Their links are kept for the next.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::task::{JoinHandle, JoinSet};
use warpsim_catalog::{CheckpointFileId, CheckpointId, PieceRange};
use warpsim_engine::partition::HostPlan;
use warpsim_engine::worker::{Checkpoint, Optimism};
use warpsim_engine::{Diagnostic, Owners, Totals};
use warpsim_model::Time;
use warpsim_recovery::{Failure, Input, Pids, Plan, Stored, timeouts};
use warpsim_runtime::{
    ChannelKeys, ChannelSocket, OnMachine, PoolConfig, PoolEvent, ProcessFailure, Storing, WorkerPool,
    WorkerResult, explain_limit,
};
use warpsim_store::DataFile;
use warpsim_transport::{EventLink, Keys, LinkFailure, Mesh};

use crate::Status;
use crate::context::{Context, Event, offload};
use crate::publishing::results;
use crate::storage::rows::{self, Entry};
use crate::storage::{self, hangs, replication, scrub};

/// How often the workers are checked for being stopped or stuck.
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(200);

/// How often a host that waits for the record of a kept checkpoint looks for it, and for how long.
const RECORD_POLL_INTERVAL: Duration = Duration::from_millis(10);
const RECORD_TIMEOUT: Duration = Duration::from_secs(30);

/// On a network with a shorter round trip than this, sorting events to compress them takes more time than it saves.
const FAST_NETWORK: Duration = Duration::from_micros(100);
/// A frame costs little there, so each worker sends its own packets and credits if it has this many bytes for a link.
const LEAST_LANES_ON_A_FAST_NETWORK: usize = 4 << 10;

pub(crate) struct EpochTask {
    pub plan: Arc<Plan>,
    checkpoint_wanted: Arc<Notify>,
    task: JoinHandle<()>,
}

impl EpochTask {
    pub fn start(context: Arc<Context>, plan: Arc<Plan>, link_timeout: Duration) -> Self {
        let members = Vec::from_iter(plan.members.iter().map(|member| member.host.0));
        tracing::info!(epoch = plan.epoch.0, from = %plan.start(), ?members, "starting an epoch");
        context.scrub.plan.send_replace(Some(plan.clone()));
        let (wanted, rank) =
            (Arc::new(Notify::new()), plan.working().position(|member| member.host == context.me));
        let (checkpoint_wanted, epoch) = (wanted.clone(), plan.epoch);
        let mut work =
            Work { context, plan: plan.clone(), link_timeout, subtasks: JoinSet::new(), workers: None };
        let task = work.context.clone().spawn(async move {
            let Some(rank) = rank else {
                work.context.event_links.keep_only(&[]);
                scrub::await_head_start(&work.context).await;
                work.context.tell(Input::Started(epoch, own_pids(Vec::new())));

                let failure = storage::watch::run(&work.context, &work.plan).await;
                return work.context.tell(Input::Failed(epoch, failure));
            };
            let Err(failure) = work.run(rank, &wanted).await;
            tracing::warn!(?failure);
            work.context.tell(Input::Failed(epoch, failure));
            // The links stay up until the leader has heard why, or peers would blame each other.
            while let Some(ended) = work.subtasks.join_next().await {
                // With every broken link, the leader can find many sick hosts at once.
                if let Ok(Err(failure @ Failure::Unreachable(_))) = ended {
                    work.context.tell(Input::Failed(epoch, failure));
                }
            }
            std::future::pending().await
        });
        Self { plan, checkpoint_wanted, task }
    }

    pub fn request_checkpoint(&self) {
        self.checkpoint_wanted.notify_one();
    }
}

impl Drop for EpochTask {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn own_pids(workers: Vec<u32>) -> Pids {
    Pids { host: std::process::id(), workers }
}

/// A checkpoint or the end of the run. It is passed on only after all earlier rows of tables are stored.
enum Marker {
    /// With the time that each worker has lately spent on a checkpoint.
    Checkpoint(Checkpoint, Duration, Storing),
    Done(Box<(WorkerResult, Option<Diagnostic>)>),
}

struct Work {
    context: Arc<Context>,
    plan: Arc<Plan>,
    link_timeout: Duration,
    /// Whatever goes on beside the workers. Any of it may end the epoch.
    subtasks: JoinSet<Result<(), Failure>>,
    workers: Option<WorkerPool>,
}

impl Work {
    /// Links up, loads the checkpoint and starts the workers. Only a failure ends it.
    async fn run(&mut self, rank: usize, checkpoint_wanted: &Notify) -> Result<Infallible, Failure> {
        let mut pool_config = self.pool_config(rank);
        let links = self.link_up(&pool_config.plan);
        let (lps, owners) = (pool_config.plan.lps(), pool_config.plan.owners.clone());
        if let Some(origin) = &self.plan.origin {
            pool_config.checkpoint = Some(replication::load(&self.context, &self.plan, origin, &lps).await?);
        }
        pool_config.channels = self.await_links(links).await?;
        let (sender, events) = mpsc::unbounded_channel();
        let workers =
            offload(move || WorkerPool::start(pool_config, move |item| drop(sender.send(item)))).await;
        let workers = workers.map_err(|error| match error.kind() {
            std::io::ErrorKind::Deadlock => Failure::Fatal(error.to_string()),
            _ => Failure::Crashed(format!("it can't start workers: {error}")),
        })?;
        tracing::info!(round_trip = ?self.context.network.as_ref().and_then(|network| network.round_trip()), "the workers have started");
        let is_reported = self.report_start(workers.pids());
        let log = self.start_storing(rank as u32, owners, is_reported.clone());
        self.workers = Some(workers);
        let (context, plan) = (self.context.clone(), self.plan.clone());
        self.subtasks.spawn(async move { Err(storage::watch::run(&context, &plan).await) });
        self.relay(events, log, is_reported, checkpoint_wanted).await
    }

    /// Opens the links of the plan's channels, while the checkpoint loads, and watches over them from then on.
    fn link_up(&mut self, plan: &HostPlan) -> Vec<oneshot::Receiver<EventLink>> {
        let (hosts, grid) = (Vec::from_iter(self.plan.working().map(|member| member.host)), plan.grid());
        let peers = grid.channels(plan.rank).into_iter().map(|channel| grid.peer_of(channel));
        let ids = Vec::from_iter(peers.map(|(peer, place)| (hosts[peer], place as u8)));
        self.context.event_links.keep_only(&ids);
        let link = |id @ (host, _)| {
            let (network, kept) = (self.context.network().clone(), self.context.event_links.clone());
            let mesh = Mesh { network, kept, epoch: self.plan.epoch.0, timeout: self.link_timeout };
            let (opened, link) = oneshot::channel();
            let incarnation = self.plan.member(host).expect("it works").incarnation;
            let blame = move |failure| match failure {
                LinkFailure::Closed => Failure::Disconnected(host),
                LinkFailure::Unreachable => Failure::Unreachable(host),
            };
            self.subtasks.spawn(async move {
                let link = mesh.open(id, incarnation).await.map_err(blame)?;
                let failure = mesh.watch(&link);
                _ = opened.send(link);
                Err(blame(failure.await))
            });
            link
        };
        ids.into_iter().map(link).collect()
    }

    /// Waits until all are open, or one has failed.
    async fn await_links(
        &mut self,
        links: Vec<oneshot::Receiver<EventLink>>,
    ) -> Result<Vec<ChannelSocket>, Failure> {
        let for_workers = |link: EventLink| {
            let Keys { sending, receiving } = link.keys;
            ChannelSocket { socket: Box::new(link), keys: ChannelKeys { sending, receiving } }
        };
        tokio::select! {
            biased;
            Ok(links) = try_join_all(links) => Ok(links.into_iter().map(for_workers).collect()),
            Some(ended) = self.subtasks.join_next() => {
                Err(ended.map_err(|panic| Failure::Crashed(panic.to_string()))?.expect_err("a link only ever fails"))
            }
        }
    }

    fn pool_config(&self, rank: usize) -> PoolConfig {
        let (plan, Context { settings, config, me, .. }) = (&self.plan, &*self.context);
        let mut options = settings.options.clone();
        options.until = plan.stop(options.until).into_iter().chain(plan.conservative_until).min();
        options.cut_at.extend(plan.lost());
        let round_trip = self.context.network.as_ref().and_then(|network| network.round_trip());
        if !settings.delay.is_zero() {
            // Merged blocks would send no messages to delay.
            options.tuning.thin_round = 0;
        }
        options.tuning.compresses = round_trip.is_none_or(|round_trip| round_trip > FAST_NETWORK);
        if !options.tuning.compresses {
            options.tuning.least_lanes = LEAST_LANES_ON_A_FAST_NETWORK;
        }
        if plan.conservative_until.is_some() {
            (options.optimism, options.is_cautious) = (Optimism::None, true);
        }
        let mut host_plan = plan.partition(&config.layout).plan(rank, options.tuning.block_weight);
        if host_plan.has_peers() {
            host_plan.events_in_a_round = self.context.simulation.scaling().events_in_a_round;
        }
        if plan.conservative_until == Some(plan.start().saturating_add(Time(1))) {
            // A handler that hangs now ends the run. With no lookahead the events of this picosecond run in
            // order, so it is not called if the run ends or halts at an earlier one.
            (host_plan.block_lookahead, host_plan.host_lookahead) = (Time::ZERO, Time::ZERO);
        }
        let machine = plan.member(*me).map(|me| me.location.machine);
        let on_machine = || plan.working().filter(|member| Some(member.location.machine) == machine);
        let earlier = on_machine().take_while(|member| member.host != *me);
        PoolConfig {
            job: settings.job.clone(),
            workers: settings
                .workers_of(*me, config.host_count(), &Vec::from_iter(plan.spares()))
                .unwrap_or(0)
                .max(host_plan.workers()),
            plan: host_plan,
            options,
            delay: settings.delay,
            pause_point: settings.pause_point.clone().filter(|_| plan.leader == *me),
            workers_on_machine: OnMachine {
                before: earlier.map(|member| member.workers as usize).sum(),
                all: on_machine().map(|member| member.workers as usize).sum(),
            },
            reports_load: config.locations.len() > 1,
            checkpoint: None,
            channels: Vec::new(),
        }
    }

    /// Tells the protocol that the workers have started, once the disk has recorded that this host has joined the run.
    /// A host needs that record after a power cut, to be allowed to go on alone. The workers do not wait for it. The
    /// result turns true once the protocol has been told.
    fn report_start(&mut self, workers: Vec<u32>) -> watch::Receiver<bool> {
        let (context, epoch, (report, is_reported)) =
            (self.context.clone(), self.plan.epoch, watch::channel(false));
        self.subtasks.spawn(async move {
            if context.network.is_some() {
                // A disk that can't be written to is dealt with at the first checkpoint.
                _ = hangs::limit(&context, "note that it has joined", 0, context.disk.note_joining()).await;
            }
            scrub::await_head_start(&context).await;
            context.tell(Input::Started(epoch, own_pids(workers)));
            report.send_replace(true);
            Ok(())
        });
        is_reported
    }

    /// Starts the tasks that store rows and checkpoints, and send the result. Returns where to send those.
    fn start_storing(
        &mut self,
        rank: u32,
        owners: Owners,
        mut is_reported: watch::Receiver<bool>,
    ) -> mpsc::UnboundedSender<Entry<Marker>> {
        let (context, plan, timeout) = (self.context.clone(), self.plan.clone(), self.link_timeout);
        let (log, entries) = mpsc::unbounded_channel();
        self.subtasks.spawn(async move {
            let ((checkpoints, to_store), (endings, mut ended)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            let mut last_cut = Time::ZERO;
            let pass_on = move |marker, pieces, last_rows| match marker {
                Marker::Checkpoint(checkpoint, pause, storing) => {
                    last_cut = checkpoint.time;
                    _ = checkpoints.send((checkpoint, pause, pieces, storing));
                }
                Marker::Done(mut done) => {
                    done.0.rows.extend(&last_rows);
                    _ = endings.send((*done, pieces, last_cut));
                }
            };
            let send_result = async {
                let Some((worker_result, pieces, last_cut)) = ended.recv().await else { return Ok(()) };
                // Too few hosts may be left to record a checkpoint, and the result matters more.
                _ = tokio::time::timeout(RECORD_TIMEOUT, await_kept_checkpoints(&context, &plan, last_cut))
                    .await;
                // Even a very short run prints its `started` line before its result, unless the disk hangs.
                _ = tokio::time::timeout(timeout, is_reported.wait_for(|&is_made| is_made)).await;
                results::send_to_leader(&context, &plan, worker_result, pieces).await
            };
            let store_rows =
                rows::write_log(&context, &plan, PieceRange::empty(plan.epoch, rank), entries, pass_on);
            let store = store_checkpoints(&context, &plan, owners, to_store);
            tokio::try_join!(store_rows, store, send_result).map(drop)
        });
        log
    }

    /// Passes on what the workers say, and what the protocol asks of them, until something fails.
    async fn relay(
        &mut self,
        mut events: mpsc::UnboundedReceiver<PoolEvent>,
        log: mpsc::UnboundedSender<Entry<Marker>>,
        is_reported: watch::Receiver<bool>,
        checkpoint_wanted: &Notify,
    ) -> Result<Infallible, Failure> {
        let Self { context, plan, subtasks, workers: Some(workers), .. } = self else {
            unreachable!("they have started")
        };
        let (mut diagnostic, mut paused, mut stuck) = (None, Duration::ZERO, None);
        let mut watchdog = tokio::time::interval(WATCHDOG_INTERVAL);
        watchdog.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                () = checkpoint_wanted.notified() => workers.request_checkpoint(),
                _ = watchdog.tick() => {
                    if let Some(failure) = workers.check_workers(context.settings.limits) {
                        return Err(diagnose(context, plan, failure));
                    }
                    let was_stuck = std::mem::replace(&mut stuck, workers.waiting_for_disk(timeouts::WAIT_NOTICE));
                    if let (None, Some(pid)) = (was_stuck, stuck) {
                        context.notice(format!("the worker of {} with pid {pid} is waiting for a disk", context.me));
                    }
                }
                Some(ended) = subtasks.join_next() => ended.map_err(|panic| Failure::Crashed(panic.to_string()))??,
                Some(item) = events.recv() => match item {
                    PoolEvent::Progress(_) if !*is_reported.borrow() => {}
                    PoolEvent::Progress(progress) => {
                        context.tell(Input::Committed(plan.epoch, progress.committed));
                        context.raise(Event::Show(Status::Progress(progress)));
                    }
                    PoolEvent::Load(load) => context.tell(Input::Load(plan.epoch, load.into())),
                    PoolEvent::Starved(it) => context.tell(Input::Starved(plan.epoch, it.is_short_of_cores().then_some(it.lost_time))),
                    PoolEvent::Rows(batch) => _ = log.send(Entry::Rows(batch)),
                    PoolEvent::Checkpoint(checkpoint) => {
                        let so_far = workers.stats().time.checkpoints / workers.seats() as u32;
                        let pause = so_far.saturating_sub(std::mem::replace(&mut paused, so_far));
                        _ = log.send(Entry::Marker(Marker::Checkpoint(checkpoint, pause, workers.begin_storing())));
                    }
                    PoolEvent::Halted(bug) if bug.is_limit() => return Err(Failure::Fatal(explain_limit(&bug))),
                    PoolEvent::Halted(bug) => diagnostic = Some(bug),
                    PoolEvent::Done(worker_result) => {
                        context.network.iter().for_each(|network| network.count_sent(workers.take_sent()));
                        _ = log.send(Entry::Ending(Marker::Done(Box::new((worker_result, diagnostic.take())))));
                    }
                    PoolEvent::FastPathFailed(time) => return Err(Failure::FastPath(time)),
                    PoolEvent::Panicked(why) => return Err(Failure::Fatal(why)),
                    PoolEvent::Failed { worker: Some(worker), .. } => {
                        return Err(diagnose(context, plan, tokio::task::block_in_place(|| workers.cause_of_death(worker))));
                    }
                    PoolEvent::Failed { worker: None, reason } => return Err(Failure::Crashed(reason)),
                },
            }
        }
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        let Some(workers) = self.workers.take() else { return };
        _ = self.context.earlier_stats.lock().map(|mut earlier| earlier.append(workers.stats()));
        self.context.network.iter().for_each(|network| network.count_sent(workers.take_sent()));
        // Waiting for workers to die takes as long as freeing their memory.
        tokio::task::spawn_blocking(move || drop(workers));
    }
}

/// The end of a run cuts short the storing of checkpoints. So where they are to be kept, a host holds back its result
/// until the last is recorded. A run that stops at that one waits for it anyway.
async fn await_kept_checkpoints(context: &Context, plan: &Plan, last_cut: Time) {
    if context.settings.keeps_checkpoints
        && last_cut > plan.start()
        && Some(last_cut) != plan.stop(context.config.until)
    {
        while context.disk.commit(CheckpointId { time: last_cut, epoch: plan.epoch }).await.is_err() {
            tokio::time::sleep(RECORD_POLL_INTERVAL).await;
        }
    }
}

/// Stores each checkpoint in turn, behind the run.
async fn store_checkpoints(
    context: &Context,
    plan: &Plan,
    owners: Owners,
    mut checkpoints: mpsc::UnboundedReceiver<(Checkpoint, Duration, PieceRange, Storing)>,
) -> Result<(), Failure> {
    let (mut latest, stop) = (plan.start(), plan.stop(context.config.until));
    while let Some((Checkpoint { time, shards }, pause, rows, _storing)) = checkpoints.recv().await {
        // A checkpoint that gains nothing is dropped, unless the run is to stop at it.
        if std::mem::replace(&mut latest, time) >= time && stop != Some(time) {
            continue;
        }
        let (checkpoint, of, began) =
            (CheckpointId { time, epoch: plan.epoch }, plan.working().count() as u32, Instant::now());
        context.tell(Input::Storing(checkpoint, shards.iter().map(|shard| shard.bytes.len() as u64).sum()));
        let (places, owners) = (owners.places_of(rows.rank as usize), owners.clone());
        let id =
            CheckpointFileId { checkpoint, rank: rows.rank, of, first_lp: places.start, end_lp: places.end };
        let mut totals = Totals::default();
        shards.iter().for_each(|shard| totals.merge(shard.totals));
        let shards = Vec::from_iter(shards.into_iter().map(|shard| (shard.lps.clone(), shard)));
        let (room, job) = (context.buffers.take(), crate::build::job_mark(&context.settings.job));
        let (file, packing) =
            (offload(move || DataFile::of_shards_in(room, job, id, &owners, &shards)).await, began.elapsed());
        replication::replicate(context, &file, &replication::holders_for(context, plan, context.me)).await?;
        let copying = began.elapsed() - packing;
        tracing::info!(%time, bytes = file.bytes().len(), ?pause, ?packing, ?copying, "stored a checkpoint");
        context.buffers.give_back(file);
        // What copying costs shows only in the pace of the whole run, which the leader measures.
        context.tell(Input::Stored(checkpoint, Stored { totals, rows, cost: pause + packing }));
    }
    Ok(())
}

fn diagnose(context: &Context, plan: &Plan, failure: ProcessFailure) -> Failure {
    let why = failure.explain(|call| context.simulation.describe_call(call));
    match failure {
        ProcessFailure::Interfered(_) => Failure::Killed(why),
        ProcessFailure::OutOfMemory(Some(call)) if plan.conservative_until.is_none() => {
            Failure::Runaway { time: call.key.time(), why }
        }
        ProcessFailure::Crashed(_) | ProcessFailure::OutOfMemory(_) => Failure::Crashed(why),
        ProcessFailure::Looping(call, _)
        | ProcessFailure::Blocked(call, _)
        | ProcessFailure::Aborted(call)
        | ProcessFailure::Growing(call) => Failure::Runaway { time: call.key.time(), why },
    }
}
