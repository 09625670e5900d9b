//! One host's workers, for one epoch.

pub(crate) mod aggregator;
pub(crate) mod control;
pub(crate) mod fork;
pub(crate) mod pool_event;
pub(crate) mod seat;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use warpsim_engine::current_event::Call;
use warpsim_engine::partition::HostPlan;
use warpsim_engine::worker::{Checkpoint, Optimism, Options};
use warpsim_model::Time;

use crate::failures::memory;
use crate::failures::process_limit::explain_refusal;
use crate::metrics::starvation;
use crate::pool::aggregator::Aggregator;
use crate::pool::control::WorkerConfig;
use crate::pool::fork::WorkerProcess;
use crate::pool::seat::SeatWorkers;
use crate::shared::Region;
use crate::waiting::{CorePolicy, OnMachine};
use crate::{
    ChannelSocket, Job, PausePoint, PoolEvent, ProcessFailure, Watchdog, WatchdogLimits, WorkerStats,
};

/// What a [`WorkerPool`] is started with.
pub struct PoolConfig {
    /// The scenario.
    pub job: Job,
    /// This host's part of the partition.
    pub plan: HostPlan,
    /// How many worker processes to start. If the plan is for fewer, they take turns in its places.
    pub workers: usize,
    /// How to run. All hosts must have the same `until` and `cut_at`.
    pub options: Options,
    /// For testing: mail between workers is held for a random time up to this.
    pub delay: Duration,
    /// For testing. Only the pool that is asked for checkpoints may have it.
    pub pause_point: Option<PausePoint>,
    /// The workers that run at once on this machine, those of other hosts on it included.
    pub workers_on_machine: OnMachine,
    /// Whether there are other hosts that could take over some of its work, so that it is to report its load.
    pub reports_load: bool,
    /// Where to go on from: at least the shards that overlap this host's LPs.
    pub checkpoint: Option<Checkpoint>,
    /// One for each of the plan's channels to other hosts, in their order.
    pub channels: Vec<ChannelSocket>,
}

/// The worker processes, which are killed when this is dropped.
pub struct WorkerPool {
    workers: Vec<WorkerProcess>,
    /// They are dropped after the workers, since the next epoch may then use them.
    _channels: Vec<ChannelSocket>,
    watchdogs: Vec<Watchdog>,
    /// How often they have been checked.
    checks: usize,
    /// The kernel's count of kills for lack of memory, before the workers started.
    memory_kills: Option<u64>,
    shared: Arc<Shared>,
    aggregator: Arc<Aggregator>,
}

/// What a pool shares with its threads.
struct Shared {
    region: Region,
    is_stopped: AtomicBool,
    /// The worker that has each [seat](seat).
    seated: Vec<AtomicUsize>,
}

impl Shared {
    /// The call of a handler that a worker is in.
    fn call_of(&self, worker: usize) -> Option<Call> {
        let seat = worker % self.seated.len();
        self.region.current_event(seat).read().filter(|_| self.seated[seat].load(Relaxed) == worker)
    }
}

impl WorkerPool {
    /// Starts the workers. `emit` is given the pool's events, from other threads.
    pub fn start(config: PoolConfig, emit: impl FnMut(PoolEvent) + Send + 'static) -> io::Result<Self> {
        let PoolConfig {
            job,
            plan,
            workers,
            options,
            delay,
            pause_point,
            workers_on_machine,
            reports_load,
            checkpoint,
            channels,
        } = config;
        memory::prefer_huge_pages();
        let (seats, memory_kills) = (plan.workers(), memory::kills());
        let region = Region::create(seats)?;
        let machine_cores = thread::available_parallelism().map_or(usize::MAX, usize::from);
        let cores = CorePolicy::new(&plan, options.tuning.compresses, workers_on_machine, machine_cores);
        let (start, host_pid) = (checkpoint.as_ref().map_or(Time::ZERO, |cut| cut.time), std::process::id());
        let config = WorkerConfig {
            job,
            plan,
            workers,
            options,
            delay,
            pause_point,
            cores,
            reports_load,
            start,
            host_pid,
            region: region.path(),
            keys: channels.iter().map(|channel| channel.keys).collect(),
        };
        let (processes, sockets): (_, Vec<_>) = fork::start_workers(&config, &channels)?.into_iter().unzip();
        let pool = Self {
            workers: processes,
            _channels: channels,
            watchdogs: (0..workers)
                .map(|_| Watchdog::new(config.options.optimism != Optimism::None))
                .collect(),
            checks: 0,
            shared: Arc::new(Shared {
                is_stopped: AtomicBool::new(false),
                region,
                seated: (0..seats).map(AtomicUsize::new).collect(),
            }),
            aggregator: Arc::new(Aggregator::new(seats, emit)),
            memory_kills,
        };
        let checkpoint = Arc::new(checkpoint);
        let mut sockets = Vec::from_iter(sockets.into_iter().map(Some));
        for (seat, lps) in config.plan.blocks.iter().enumerate() {
            let members = seat::members(seat, seats, workers)
                .filter_map(|worker| Some((worker, sockets[worker].take()?)));
            pool.start_listener(
                SeatWorkers { seat, members: members.collect() },
                lps.clone(),
                checkpoint.clone(),
            )?;
        }
        if config.plan.has_peers() {
            pool.start_starvation_monitor()?;
        }
        Ok(pool)
    }

    /// Starts the thread that sends a seat its part of the checkpoint, and listens to its workers until they are done.
    fn start_listener(
        &self,
        workers: SeatWorkers,
        lps: Vec<Range<u32>>,
        checkpoint: Arc<Option<Checkpoint>>,
    ) -> io::Result<()> {
        let (shared, aggregator) = (self.shared.clone(), self.aggregator.clone());
        let listen = move || {
            let sent = workers.send_origin((*checkpoint).as_ref(), &lps);
            drop(checkpoint);
            if let Err(worker) = sent.and_then(|()| workers.serve(&shared.seated[workers.seat], &aggregator))
            {
                aggregator.emit(PoolEvent::Failed {
                    worker: Some(worker),
                    reason: format!("worker {worker} died"),
                });
            }
        };
        thread::Builder::new().stack_size(256 << 10).spawn(listen).map(drop).map_err(explain_refusal)
    }

    fn start_starvation_monitor(&self) -> io::Result<()> {
        let (shared, aggregator, pids) = (self.shared.clone(), self.aggregator.clone(), self.pids());
        let monitor = move || {
            let is_over = || shared.is_stopped.load(Relaxed) || aggregator.is_anyone_done();
            starvation::monitor(&shared.region, &pids, is_over, |state| {
                aggregator.emit(PoolEvent::Starved(state))
            });
        };
        thread::Builder::new().name("monitor".into()).spawn(monitor).map(drop).map_err(explain_refusal)
    }

    /// How many of the workers run at once.
    pub fn seats(&self) -> usize {
        self.shared.seated.len()
    }

    /// The workers' process ids.
    pub fn pids(&self) -> Vec<u32> {
        self.workers.iter().map(WorkerProcess::id).collect()
    }

    /// What the workers had done when they last reported it.
    pub fn stats(&self) -> WorkerStats {
        self.aggregator.stats()
    }

    /// The bytes and the frames that the workers have sent to other hosts since this was last asked.
    pub fn take_sent(&self) -> (u64, u64) {
        self.shared.region.take_sent()
    }

    /// Looks for a worker that is stopped, stuck in a handler, or has died unheard. Call it now and then.
    pub fn check_workers(&mut self, limits: WatchdogLimits) -> Option<ProcessFailure> {
        // Nothing listens to a seat that has sent its result. But its worker goes on to free memory, so it may die with a
        // lock that another needs before it can send its own.
        if self.aggregator.is_partly_done()
            && let Some(worker) = self.workers.iter().position(WorkerProcess::was_killed)
        {
            return Some(self.cause_of_death(worker));
        }
        let (shared, seats) = (&self.shared, self.shared.seated.len());
        self.checks += 1;
        // Of the workers that wait for a seat, each call looks at only one.
        let turn = self.checks % self.workers.len().div_ceil(seats);
        let is_due =
            |worker: usize| worker / seats == turn || shared.seated[worker % seats].load(Relaxed) == worker;
        let watched = self.workers.iter().zip(&mut self.watchdogs).enumerate();
        watched.filter(|&(worker, _)| is_due(worker)).find_map(|(worker, (child, watchdog))| {
            watchdog.check(child.id(), shared.call_of(worker), limits)
        })
    }

    /// The pid of a worker that those checks have seen waiting for a disk for this long.
    pub fn waiting_for_disk(&self, length: Duration) -> Option<u32> {
        let worker = self.watchdogs.iter().position(|watchdog| watchdog.disk_wait() >= length)?;
        Some(self.workers[worker].id())
    }

    /// Why the worker that [`PoolEvent::Failed`] named died.
    pub fn cause_of_death(&mut self, worker: usize) -> ProcessFailure {
        // Its socket may close a moment before it exits, and a kill would hide its own reason.
        let child = &mut self.workers[worker];
        let status = (0..1000).find_map(|_| {
            child.try_wait().or_else(|| {
                thread::sleep(Duration::from_millis(2));
                None
            })
        });
        let call = self.shared.call_of(worker);
        match status {
            Some(status) => {
                ProcessFailure::of_death(worker, status, call, memory::kills() > self.memory_kills)
            }
            None => ProcessFailure::Crashed(format!("worker {worker} closed its socket but did not exit")),
        }
    }

    /// Asks all hosts to cut a checkpoint soon.
    pub fn request_checkpoint(&self) {
        self.shared.region.checkpoint_request().ask();
    }

    /// The host takes one with each checkpoint, and drops it when that is stored.
    pub fn begin_storing(&self) -> Storing {
        Storing(self.shared.clone())
    }
}

/// While it lives, the workers take no further checkpoint that is to be kept.
pub struct Storing(Arc<Shared>);

impl Drop for Storing {
    fn drop(&mut self) {
        self.0.region.stored_checkpoints().fetch_add(1, Relaxed);
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.aggregator.close();
        self.shared.is_stopped.store(true, Relaxed);
        // Dropping each would wait for it to die before killing the next.
        self.workers.iter().for_each(WorkerProcess::kill);
    }
}
