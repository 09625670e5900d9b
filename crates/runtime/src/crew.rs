//! One host's workers, for one epoch.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::{Child, Command};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use warpsim_engine::partition::HostPlan;
use warpsim_engine::worker::{Checkpoint, Optimism, Options};

use crate::control::{self, Dispatch, Orders, Post};
use crate::desk::Desk;
use crate::gateway::{self, Doorstep};
use crate::shared::Region;
use crate::{Ailment, Effort, Job, Leash, Limits, News, WORKER_COMMAND, Watch, memory, starvation, vigil};

/// What a crew is to do.
pub struct Assignment {
    /// The scenario.
    pub job: Job,
    /// This host's part of the partition.
    pub plan: HostPlan,
    /// How to run. All hosts must have the same `until` and `cut_at`.
    pub options: Options,
    /// For testing: batches between workers are held for a random time up to this.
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
    workers: Vec<Child>,
    watches: Vec<Watch>,
    /// The kernel's count of kills for lack of memory, before the workers started.
    memory_kills: Option<u64>,
    shared: Arc<Shared>,
    desk: Arc<Desk>,
}

/// What a crew shares with its threads.
struct Shared {
    region: Region,
    doorstep: Doorstep,
}

impl Shared {
    fn wake_gateway(&self) {
        self.region.bell(self.region.ports() - 1).ring();
    }
}

/// Where frames from other hosts are handed in, from any thread.
#[derive(Clone)]
pub struct Inlet(Arc<Shared>);

impl Inlet {
    /// Hands in the next frame from the host with rank `peer`.
    pub fn deliver(&self, peer: usize, frame: Vec<u8>) {
        self.0.doorstep.frames().push((peer, frame));
        self.0.wake_gateway();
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
        let region = Region::create(&plan)?;
        let mut vigil = vigil::longest(&plan);
        if thread::available_parallelism().is_ok_and(|cores| workers_on_machine > cores.get()) {
            (vigil, options.tuning) = (Duration::ZERO, options.tuning.for_shared_cores());
        }
        let (workers, checkpoint) = (plan.workers(), Arc::new(checkpoint));
        let orders = Arc::new(Orders { job, plan, options, delay, leash, vigil, region: region.path() });
        let mut crew = Self {
            workers: Vec::new(),
            watches: (0..workers).map(|_| Watch::new(orders.options.optimism != Optimism::None)).collect(),
            memory_kills: memory::kills(),
            shared: Arc::new(Shared { region, doorstep: Doorstep::default() }),
            desk: Arc::new(Desk::new(workers, tell)),
        };
        for worker in 0..workers {
            crew.workers.push(start_worker(worker, orders.clone(), checkpoint.clone(), crew.desk.clone())?);
        }
        if orders.plan.has_gateway() {
            crew.start_gauge()?;
            crew.start_gateway(orders, send_frame)?;
        }
        Ok(crew)
    }

    fn start_gauge(&self) -> io::Result<()> {
        let (shared, desk, pids) = (self.shared.clone(), self.desk.clone(), self.pids());
        let gauge = move || {
            let is_over = || shared.doorstep.dismissed.load(Relaxed) || desk.is_anyone_done();
            starvation::gauge(&shared.region, &pids, is_over, |state| desk.tell(News::Starved(state)));
        };
        thread::Builder::new().name("gauge".into()).spawn(gauge).map(drop)
    }

    fn start_gateway(
        &self,
        orders: Arc<Orders>,
        send_frame: impl FnMut(usize, Vec<u8>) + Send + 'static,
    ) -> io::Result<()> {
        let (shared, desk) = (self.shared.clone(), self.desk.clone());
        let vigil = if orders.plan.workers() > 1 { orders.vigil } else { Duration::ZERO };
        let serve = move || gateway::serve(&orders.plan, &shared.region, &shared.doorstep, vigil, send_frame);
        let serve_and_tell = move || {
            let reason = match catch_unwind(AssertUnwindSafe(serve)) {
                Ok(Ok(())) => return,
                Ok(Err(error)) => format!("another host sent {error}"),
                Err(_) => "the gateway panicked".to_owned(),
            };
            desk.tell(News::Failed { worker: None, reason });
        };
        thread::Builder::new().name("gateway".into()).spawn(serve_and_tell).map(drop)
    }

    /// The workers' process ids.
    pub fn pids(&self) -> Vec<u32> {
        self.workers.iter().map(Child::id).collect()
    }

    /// What the workers had done when they last told of it.
    pub fn effort(&self) -> Effort {
        self.desk.effort()
    }

    /// Where to hand in frames.
    pub fn inlet(&self) -> Inlet {
        Inlet(self.shared.clone())
    }

    /// Looks for a worker that is stopped, or stuck in a handler. Call it now and then.
    pub fn examine(&mut self, limits: Limits) -> Option<Ailment> {
        let region = &self.shared.region;
        let mut watched = self.workers.iter().zip(&mut self.watches).enumerate();
        watched.find_map(|(worker, (child, watch))| {
            watch.look(child.id(), region.breadcrumb(worker).read(), limits)
        })
    }

    /// Why the worker that [`News::Failed`] named died.
    pub fn post_mortem(&mut self, worker: usize) -> Ailment {
        // Its socket may close a moment before it exits, and a kill would hide its own reason.
        let child = &mut self.workers[worker];
        let status = (0..1000).find_map(|_| {
            child.try_wait().ok().flatten().or_else(|| {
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
        self.shared.region.cut_request().store(1, Relaxed);
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.shared.doorstep.dismissed.store(true, Relaxed);
        self.shared.wake_gateway();
        self.desk.close();
        // Both fail only for a worker that is gone already.
        self.workers.iter_mut().for_each(|worker| drop(worker.kill()));
        self.workers.iter_mut().for_each(|worker| drop(worker.wait()));
    }
}

/// The kernel kills a worker when the thread that started it ends, so each has its own, which minds it.
fn start_worker(
    worker: usize,
    orders: Arc<Orders>,
    checkpoint: Arc<Option<Checkpoint>>,
    desk: Arc<Desk>,
) -> io::Result<Child> {
    let (started, child) = mpsc::channel();
    thread::Builder::new().stack_size(256 << 10).spawn(move || match spawn() {
        Err(error) => drop(started.send(Err(error))),
        Ok((child, socket)) => {
            let _ = started.send(Ok(child));
            let share = (*checkpoint).as_ref().map(|all| share_of(all, &orders.plan, worker));
            drop(checkpoint);
            if mind(&socket, &orders, (worker, share), &desk).is_err() {
                desk.tell(News::Failed { worker: Some(worker), reason: format!("worker {worker} died") });
            }
        }
    })?;
    child.recv().map_err(io::Error::other)?
}

fn spawn() -> io::Result<(Child, UnixStream)> {
    let (ours, theirs) = UnixStream::pair()?;
    // Not the program's path, at which another build may have been installed since.
    let child = Command::new("/proc/self/exe")
        .arg0(std::env::args_os().next().unwrap_or_default())
        .arg(WORKER_COMMAND)
        .stdin(OwnedFd::from(theirs))
        .stdout(io::stderr())
        .spawn()?;
    Ok((child, ours))
}

fn share_of(checkpoint: &Checkpoint, plan: &HostPlan, worker: usize) -> Checkpoint {
    let lps = plan.worker_lps(worker);
    let shards = checkpoint.shards.iter().filter(|shard| shard.overlaps(&lps)).cloned().collect();
    Checkpoint { time: checkpoint.time, shards }
}

/// Briefs a worker, and listens to it until it is done.
fn mind(socket: &UnixStream, orders: &Orders, post: Post, desk: &Desk) -> io::Result<()> {
    control::read::<()>(socket)?;
    control::write(socket, orders)?;
    control::write(socket, &post)?;
    let (worker, _) = post;
    drop(post);
    loop {
        let dispatch = control::read(socket)?;
        let is_last = matches!(dispatch, Dispatch::Done(_));
        desk.take(worker, dispatch);
        if is_last {
            return Ok(());
        }
    }
}
