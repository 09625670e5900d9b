//! One host's workers, for one epoch.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_engine::gvt::Report;
use warpsim_engine::partition::HostPlan;
use warpsim_engine::worker::{Checkpoint, Options, Shard};
use warpsim_engine::{Diagnostic, Load};
use warpsim_model::Time;

use crate::control::{self, Dispatch, Orders, Post};
use crate::gateway::{self, Doorstep};
use crate::shared::Region;
use crate::starvation::{self, Starvation};
use crate::{Ailment, Effort, Job, Leash, Limits, Usage, WORKER_COMMAND, Watch};

/// How long workers with cores of their own stay awake for news. Alone, a longer wait means that one of
/// them has stalled; in a cluster, that they are waiting for the network, which needs the cores.
const VIGIL_ALONE: Duration = Duration::from_millis(5);
const VIGIL_IN_A_CLUSTER: Duration = Duration::from_micros(200);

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

/// What a crew has to tell.
#[derive(Debug)]
pub enum News {
    /// How far the whole run has got.
    Progress(Progress),
    /// What each worker has had to do since the last such news.
    Loads(Vec<Load>),
    /// This machine has begun or ceased to keep its workers from running.
    Starved(Starvation),
    /// This host's shards of a cut that all hosts have taken.
    Cut(Checkpoint),
    /// The run has met a real bug, at an LP of this host.
    Halted(Diagnostic),
    /// The workers are done: the run has ended, halted, or been cut at the time it was to stop at.
    /// Other hosts may still need the frames that this one has sent.
    Done(Ending),
    /// A worker or the gateway has failed, and this epoch can't go on.
    Failed {
        /// Which worker, if it was one.
        worker: Option<usize>,
        /// What is known.
        reason: String,
    },
}

/// How far a run has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// GVT, or the time of the last real event if that is less.
    pub time: Time,
    /// Events committed since time zero.
    pub committed: u64,
    /// Events run in this epoch.
    pub processed: u64,
    /// Events undone in this epoch.
    pub rolled_back: u64,
}

impl Progress {
    pub(crate) fn of(run: &Report) -> Self {
        let &Report { committed, processed, rolled_back, last_real, .. } = run;
        Self { time: run.gvt().min(last_real).time(), committed, processed, rolled_back }
    }
}

/// What some workers leave behind.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// Their ledgers, for [`Simulation::conclude`](crate::Simulation::conclude). There are none unless
    /// the run ended well.
    pub ledgers: Vec<ByteBuf>,
    /// What they did.
    pub effort: Effort,
    /// What they used.
    pub usage: Usage,
}

impl Ending {
    /// Adds what other workers left.
    pub fn merge(&mut self, other: Self) {
        self.ledgers.extend(other.ledgers);
        self.effort.merge(other.effort);
        self.usage.merge(other.usage);
    }
}

/// The worker processes, which are killed when this is dropped.
pub struct Crew {
    workers: Vec<Child>,
    watches: Vec<Watch>,
    inlet: Inlet,
    desk: Arc<Desk>,
}

/// Where frames from other hosts are handed in, from any thread.
#[derive(Clone)]
pub struct Inlet(Arc<(Region, Doorstep)>);

impl Inlet {
    /// Hands in the next frame from the host with rank `peer`.
    pub fn deliver(&self, peer: usize, frame: Vec<u8>) {
        self.0.1.frames().push((peer, frame));
        self.wake_gateway();
    }

    fn wake_gateway(&self) {
        let region = &self.0.0;
        region.bell(region.ports() - 1).ring();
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
        let (workers, has_gateway) = (plan.workers(), plan.hosts.len() > 2);
        let region = Region::create(workers, has_gateway)?;
        let mut vigil = match has_gateway {
            false => VIGIL_ALONE,
            true if plan.near < plan.far => VIGIL_IN_A_CLUSTER,
            // Every round waits for the network.
            true => Duration::ZERO,
        };
        if thread::available_parallelism().is_ok_and(|cores| workers_on_machine > cores.get()) {
            (vigil, options.tuning) = (Duration::ZERO, options.tuning.for_shared_cores());
        }
        let orders = Arc::new(Orders { job, plan, options, delay, leash, vigil, region: region.path() });
        let desk = Arc::new(Desk(Mutex::new(Tally {
            workers,
            tell: Box::new(tell),
            loads: BTreeMap::new(),
            efforts: vec![Effort::default(); workers],
            cuts: BTreeMap::new(),
            done: None,
        })));
        let inlet = Inlet(Arc::new((region, Doorstep::default())));
        let watches = (0..workers).map(|_| Watch::default()).collect();
        let mut crew = Self { workers: Vec::new(), watches, inlet, desk: desk.clone() };

        let checkpoint = Arc::new(checkpoint);
        for worker in 0..workers {
            let (orders, checkpoint, desk) = (orders.clone(), checkpoint.clone(), desk.clone());
            let (started, child) = mpsc::channel();
            // The kernel kills a worker when the thread that started it ends, so each has its own.
            thread::Builder::new().stack_size(256 << 10).spawn(move || match spawn() {
                Err(error) => drop(started.send(Err(error))),
                Ok((child, socket)) => {
                    let _ = started.send(Ok(child));
                    let post =
                        (worker, (*checkpoint).as_ref().map(|all| share_of(all, &orders.plan, worker)));
                    drop(checkpoint);
                    if mind(&socket, &orders, post, &desk).is_err() {
                        desk.tell(News::Failed {
                            worker: Some(worker),
                            reason: format!("worker {worker} died"),
                        });
                    }
                }
            })?;
            crew.workers.push(child.recv().map_err(io::Error::other)??);
        }
        if has_gateway {
            crew.gauge_starvation(desk.clone())?;
            let Inlet(shared) = crew.inlet();
            thread::Builder::new().name("gateway".into()).spawn(move || {
                let serve = || {
                    gateway::serve(
                        &orders.plan,
                        &shared.0,
                        &shared.1,
                        if workers > 1 { vigil } else { Duration::ZERO },
                        send_frame,
                    )
                };
                let reason = match std::panic::catch_unwind(std::panic::AssertUnwindSafe(serve)) {
                    Ok(Ok(())) => return,
                    Ok(Err(error)) => format!("another host sent {error}"),
                    Err(_) => "the gateway panicked".to_owned(),
                };
                desk.tell(News::Failed { worker: None, reason });
            })?;
        }
        Ok(crew)
    }

    fn gauge_starvation(&self, desk: Arc<Desk>) -> io::Result<()> {
        let (Inlet(shared), pids) = (self.inlet(), self.pids());
        let gauge = move || {
            let is_over = || shared.1.dismissed.load(Relaxed) || desk.with(|tally| tally.done.is_some());
            starvation::gauge(&shared.0, &pids, is_over, |state| desk.tell(News::Starved(state)));
        };
        thread::Builder::new().name("gauge".into()).spawn(gauge).map(drop)
    }

    /// The workers' process ids.
    pub fn pids(&self) -> Vec<u32> {
        self.workers.iter().map(Child::id).collect()
    }

    /// What the workers had done when they last told of it.
    pub fn effort(&self) -> Effort {
        let mut all = Effort::default();
        self.desk.with(|tally| tally.efforts.iter().for_each(|&effort| all.merge(effort)));
        all
    }

    /// Where to hand in frames.
    pub fn inlet(&self) -> Inlet {
        self.inlet.clone()
    }

    /// Looks for a worker that is stopped, or stuck in a handler. Call it now and then.
    pub fn examine(&mut self, limits: Limits) -> Option<Ailment> {
        let region = &self.inlet.0.0;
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
        match status {
            Some(status) => Ailment::of_death(worker, status, self.inlet.0.0.breadcrumb(worker).read()),
            None => Ailment::Crashed(format!("worker {worker} stopped making sense")),
        }
    }

    /// Asks all hosts to cut a checkpoint soon.
    pub fn request_cut(&self) {
        self.inlet.0.0.cut_request().store(1, Relaxed);
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.inlet.0.1.dismissed.store(true, Relaxed);
        self.inlet.wake_gateway();
        // Both fail only for a worker that is gone already.
        self.workers.iter_mut().for_each(|worker| drop(worker.kill()));
        self.workers.iter_mut().for_each(|worker| drop(worker.wait()));
    }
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
        match control::read(socket)? {
            Dispatch::Progress(progress) => desk.tell(News::Progress(progress)),
            Dispatch::Halted(diagnostic) => desk.tell(News::Halted(diagnostic)),
            Dispatch::Load(load) => desk.with(|tally| tally.add_load(worker, load)),
            Dispatch::Effort(effort) => desk.with(|tally| tally.efforts[worker] = effort),
            Dispatch::Cut(part) => desk.with(|tally| tally.add_cut(part)),
            Dispatch::Done(ending) => {
                desk.with(|tally| tally.add_ending(ending));
                return Ok(());
            }
        }
    }
}

/// Where the workers' dispatches are put together into news.
struct Desk(Mutex<Tally>);

struct Tally {
    workers: usize,
    tell: Box<dyn FnMut(News) + Send>,
    loads: BTreeMap<usize, Load>,
    efforts: Vec<Effort>,
    /// What has come so far, and from how many workers.
    cuts: BTreeMap<Time, (usize, Vec<Shard>)>,
    done: Option<(usize, Ending)>,
}

impl Desk {
    fn with<T>(&self, act: impl FnOnce(&mut Tally) -> T) -> T {
        act(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }

    fn tell(&self, news: News) {
        self.with(|tally| (tally.tell)(news));
    }
}

impl Tally {
    fn add_load(&mut self, worker: usize, load: Load) {
        self.loads.insert(worker, load);
        if self.loads.len() == self.workers {
            (self.tell)(News::Loads(std::mem::take(&mut self.loads).into_values().collect()));
        }
    }

    fn add_cut(&mut self, Checkpoint { time, shards: part }: Checkpoint) {
        let (heard, shards) = self.cuts.entry(time).or_default();
        *heard += 1;
        shards.extend(part);
        if *heard == self.workers {
            let mut shards = std::mem::take(shards);
            shards.sort_by_key(|shard| shard.lps.start);
            self.cuts.remove(&time);
            (self.tell)(News::Cut(Checkpoint { time, shards }));
        }
    }

    fn add_ending(&mut self, part: Ending) {
        let (heard, ending) = self.done.get_or_insert_default();
        *heard += 1;
        ending.merge(part);
        if *heard == self.workers {
            (self.tell)(News::Done(std::mem::take(ending)));
        }
    }
}
