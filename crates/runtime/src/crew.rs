//! One host's workers, for one epoch.

use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::HostPlan;
use warpsim_engine::worker::{Checkpoint, Optimism, Options};
use warpsim_model::Time;

use crate::aggregator::Aggregator;
use crate::control::{self, WorkerConfig, WorkerMessage};
use crate::fork::{self, WorkerProcess};
use crate::gateway::Gateway;
use crate::shared::Region;
use crate::waiting::CorePolicy;
use crate::{Ailment, Effort, Job, Leash, Limits, News, Watchdog, memory, starvation};

/// What a crew is to do.
pub struct Assignment {
    /// The scenario.
    pub job: Job,
    /// This host's part of the partition.
    pub plan: HostPlan,
    /// How to run. All hosts must have the same `until` and `cut_at`.
    pub options: Options,
    /// For testing: mail between workers is held for a random time up to this.
    pub delay: Duration,
    /// For testing. Only the crew that is asked for checkpoints may have it.
    pub leash: Option<Leash>,
    /// How many workers run on this machine, those of other hosts on it included.
    pub workers_on_machine: usize,
    /// Where to go on from: at least the shards that overlap this host's LPs.
    pub checkpoint: Option<Checkpoint>,
}

/// The worker processes, which are killed when this is dropped.
pub struct Crew {
    workers: Vec<WorkerProcess>,
    watchdogs: Vec<Watchdog>,
    /// The kernel's count of kills for lack of memory, before the workers started.
    memory_kills: Option<u64>,
    shared: Arc<Shared>,
    aggregator: Arc<Aggregator>,
}

/// What a crew shares with its threads.
struct Shared {
    region: Region,
    gateway: Gateway,
}

/// Where frames from other hosts are handed in, from any thread.
#[derive(Clone)]
pub struct Inlet(Arc<Shared>);

impl Inlet {
    /// Hands in the next frame from the host with rank `peer`.
    pub fn deliver(&self, peer: usize, frame: Vec<u8>) {
        self.0.gateway.deliver(&self.0.region, peer, frame);
    }
}

impl Crew {
    /// Starts the workers, and the gateway if there are other hosts. `send_frame` is given the gateway's
    /// frames with the rank of the host to take them to, in order; `tell` is given the news. Both are
    /// called from other threads.
    pub fn start(
        assignment: Assignment,
        send_frame: impl FnMut(usize, Vec<u8>) + Send + 'static,
        tell: impl FnMut(News) + Send + 'static,
    ) -> io::Result<Self> {
        let Assignment { job, plan, mut options, delay, leash, workers_on_machine, checkpoint } = assignment;
        let (workers, memory_kills) = (plan.workers(), memory::kills());
        let region = Region::create(workers, Grid::new(plan.host_count()).peers(plan.rank))?;
        let machine_cores = thread::available_parallelism().map_or(usize::MAX, usize::from);
        if workers_on_machine > machine_cores {
            options.tuning = options.tuning.for_shared_cores();
        }
        let cores = CorePolicy::new(&plan, workers_on_machine, machine_cores);
        let (start, host_pid) = (checkpoint.as_ref().map_or(Time::ZERO, |cut| cut.time), std::process::id());
        let config =
            WorkerConfig { job, plan, options, delay, leash, cores, start, host_pid, region: region.path() };
        let (processes, sockets): (_, Vec<_>) = fork::start_workers(&config)?.into_iter().unzip();
        let crew = Self {
            workers: processes,
            watchdogs: (0..workers)
                .map(|_| Watchdog::new(config.options.optimism != Optimism::None))
                .collect(),
            shared: Arc::new(Shared { gateway: Gateway::new(&region), region }),
            aggregator: Arc::new(Aggregator::new(workers, tell)),
            memory_kills,
        };
        let checkpoint = Arc::new(checkpoint);
        for (worker, socket) in sockets.into_iter().enumerate() {
            crew.start_listener(worker, socket, config.plan.worker_lps(worker), checkpoint.clone())?;
        }
        if config.plan.has_peers() {
            crew.start_starvation_monitor()?;
            let shared = crew.shared.clone();
            let serve = move || shared.gateway.serve(&shared.region, send_frame);
            thread::Builder::new().name("gateway".into()).spawn(serve)?;
        }
        Ok(crew)
    }

    /// Starts the thread that sends a worker its part of the checkpoint, and listens to it until it is done.
    fn start_listener(
        &self,
        worker: usize,
        socket: UnixStream,
        lps: Range<u32>,
        checkpoint: Arc<Option<Checkpoint>>,
    ) -> io::Result<()> {
        let aggregator = self.aggregator.clone();
        let listen = move || {
            let share = (*checkpoint).as_ref().map(|all| share_of(all, &lps));
            drop(checkpoint);
            let sent = control::write(&socket, &share);
            drop(share);
            if sent.and_then(|()| listen(&socket, worker, &aggregator)).is_err() {
                aggregator
                    .tell(News::Failed { worker: Some(worker), reason: format!("worker {worker} died") });
            }
        };
        thread::Builder::new().stack_size(256 << 10).spawn(listen).map(drop)
    }

    fn start_starvation_monitor(&self) -> io::Result<()> {
        let (shared, aggregator, pids) = (self.shared.clone(), self.aggregator.clone(), self.pids());
        let monitor = move || {
            let is_over = || shared.gateway.is_stopped() || aggregator.is_anyone_done();
            starvation::monitor(&shared.region, &pids, is_over, |state| {
                aggregator.tell(News::Starved(state))
            });
        };
        thread::Builder::new().name("monitor".into()).spawn(monitor).map(drop)
    }

    /// The workers' process ids.
    pub fn pids(&self) -> Vec<u32> {
        self.workers.iter().map(WorkerProcess::id).collect()
    }

    /// What the workers had done when they last told of it.
    pub fn effort(&self) -> Effort {
        self.aggregator.effort()
    }

    /// Where to hand in frames.
    pub fn inlet(&self) -> Inlet {
        Inlet(self.shared.clone())
    }

    /// Looks for a worker that is stopped, or stuck in a handler. Call it now and then.
    pub fn examine(&mut self, limits: Limits) -> Option<Ailment> {
        let region = &self.shared.region;
        let mut watched = self.workers.iter().zip(&mut self.watchdogs).enumerate();
        watched.find_map(|(worker, (child, watchdog))| {
            watchdog.check(child.id(), region.breadcrumb(worker).read(), limits)
        })
    }

    /// Why the worker that [`News::Failed`] named died.
    pub fn post_mortem(&mut self, worker: usize) -> Ailment {
        // Its socket may close a moment before it exits, and a kill would hide its own reason.
        let child = &mut self.workers[worker];
        let status = (0..1000).find_map(|_| {
            child.try_wait().or_else(|| {
                thread::sleep(Duration::from_millis(2));
                None
            })
        });
        let call = self.shared.region.breadcrumb(worker).read();
        match status {
            Some(status) => Ailment::of_death(worker, status, call, memory::kills() > self.memory_kills),
            None => Ailment::Crashed(format!("worker {worker} stopped making sense")),
        }
    }

    /// Asks all hosts to cut a checkpoint soon.
    pub fn request_cut(&self) {
        self.shared.region.cut_request().ask();
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.aggregator.close();
        self.shared.gateway.stop(&self.shared.region);
        // Dropping each would wait for it to die before killing the next.
        self.workers.iter().for_each(WorkerProcess::kill);
    }
}

fn share_of(checkpoint: &Checkpoint, lps: &Range<u32>) -> Checkpoint {
    let shards = checkpoint.shards.iter().filter(|shard| shard.overlaps(lps)).cloned().collect();
    Checkpoint { time: checkpoint.time, shards }
}

fn listen(socket: &UnixStream, worker: usize, aggregator: &Aggregator) -> io::Result<()> {
    loop {
        let message = control::read(socket)?;
        let is_last = matches!(message, WorkerMessage::Done(_) | WorkerMessage::Failed(_));
        aggregator.take(worker, message);
        if is_last {
            return Ok(());
        }
    }
}
