//! This host's work in one epoch. It is one task, and dropping it ends the workers and the links.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, mpsc, watch};
use tokio::task::{JoinHandle, JoinSet};
use warpsim_engine::Diagnostic;
use warpsim_engine::gvt::Grid;
use warpsim_engine::worker::{Checkpoint, Optimism};
use warpsim_model::Time;
use warpsim_recovery::{CheckpointId, Input, Label, Pids, PieceRange, Plan, Trouble};
use warpsim_runtime::{Ailment, Assignment, Crew, Ending, Inlet, News, explain_end_of_time};
use warpsim_transport::{FrameSender, LinkFailure, Mesh};

use crate::context::{Context, Event, offload};
use crate::harvest::Harvest;
use crate::rows::{self, Entry};
use crate::{Item, parcels};

/// How often the workers are checked for being stopped or stuck.
const WATCH_EVERY: Duration = Duration::from_millis(200);

pub(crate) struct Shift {
    cut_wanted: Arc<Notify>,
    task: JoinHandle<()>,
}

impl Shift {
    pub fn start(context: Arc<Context>, plan: Arc<Plan>, silence: Duration) -> Self {
        let cut_wanted = Arc::new(Notify::new());
        let Some(rank) = plan.crews().position(|share| share.host == context.me) else {
            context.tell(Input::Started(plan.round, Pids { host: std::process::id(), workers: Vec::new() }));
            let task = context.clone().spawn(async move { parcels::repair(&context, &plan).await });
            return Self { cut_wanted, task };
        };
        let mut work =
            Work { context, plan, rank, errands: JoinSet::new(), cut_wanted: cut_wanted.clone(), crew: None };
        let task = work.context.clone().spawn(async move {
            let Err(trouble) = work.run(silence).await;
            work.context.tell(Input::Trouble(work.plan.round, trouble));
            // The links stay up until the leader has heard why, or peers would blame each other.
            std::future::pending().await
        });
        Self { cut_wanted, task }
    }

    pub fn cut(&self) {
        self.cut_wanted.notify_one();
    }
}

impl Drop for Shift {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// What waits for the rows before it to be stored.
enum Marker {
    Cut(Checkpoint),
    Done(Box<Ending>, Option<Diagnostic>),
}

struct Work {
    context: Arc<Context>,
    plan: Arc<Plan>,
    /// Its place among the plan's crews.
    rank: usize,
    /// Whatever goes on beside the workers. Any of it may end the epoch.
    errands: JoinSet<Result<(), Trouble>>,
    cut_wanted: Arc<Notify>,
    crew: Option<Crew>,
}

impl Work {
    /// Links up, loads the checkpoint and starts the workers. Only trouble ends it.
    async fn run(&mut self, silence: Duration) -> Result<Infallible, Trouble> {
        let (context, plan) = (self.context.clone(), self.plan.clone());
        let (inlet, inlet_to_be) = watch::channel(None);
        let outlets = self.link_up(silence, &inlet_to_be);
        let mut assignment = self.assignment();
        let lps = assignment.plan.lps();
        if let Some(origin) = &plan.origin {
            assignment.checkpoint = Some(parcels::load(&context, origin, lps.clone()).await?);
        }

        let (tell, news) = mpsc::unbounded_channel();
        let send_frame = move |peer: usize, frame| outlets[&peer].send(frame);
        let crew =
            offload(move || Crew::start(assignment, send_frame, move |item| drop(tell.send(item)))).await;
        let crew = crew.map_err(|error| Trouble::Fault(format!("it can't start workers: {error}")))?;
        inlet.send_replace(Some(crew.inlet()));
        let reported = self.report_start(crew.pids());
        let log = self.start_storing(lps, reported.clone(), silence);

        self.crew = Some(crew);
        self.attend(news, log, reported).await
    }

    /// Starts the tasks that store rows and cuts, and deliver the ending. Returns where to send those.
    fn start_storing(
        &mut self,
        lps: std::ops::Range<u32>,
        mut reported: watch::Receiver<bool>,
        silence: Duration,
    ) -> mpsc::UnboundedSender<Entry<Marker>> {
        let (context, plan, rank) = (self.context.clone(), self.plan.clone(), self.rank);
        let (cuts, to_store) = mpsc::unbounded_channel();
        self.errands.spawn(store_cuts(context.clone(), plan.clone(), rank, lps, to_store));
        let ((log, entries), (endings, mut ended)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let pass_on = move |marker, pieces| match marker {
            Marker::Cut(cut) => _ = cuts.send((cut, pieces)),
            Marker::Done(ending, diagnostic) => _ = endings.send((ending, diagnostic, pieces)),
        };
        self.errands
            .spawn(async move { rows::write_log(&context, &plan, rank as u32, entries, pass_on).await });
        let (context, plan) = (self.context.clone(), self.plan.clone());
        self.errands.spawn(async move {
            let Some((ending, diagnostic, pieces)) = ended.recv().await else { return Ok(()) };
            let harvest = Harvest::new(&context, *ending, diagnostic, pieces).await;
            // A short run is to have its `started` line too, unless the disk hangs.
            _ = tokio::time::timeout(silence, reported.wait_for(|&is_made| is_made)).await;
            harvest.deliver(context, plan).await
        });
        log
    }

    /// A host that is seen to work must remember it after a power cut, to go on alone if need be. So this
    /// report waits for the disk, and the workers don't. Returns whether it has been made.
    fn report_start(&mut self, workers: Vec<u32>) -> watch::Receiver<bool> {
        let (context, round) = (self.context.clone(), self.plan.round);
        let (report, reported) = watch::channel(false);
        self.errands.spawn(async move {
            if context.network.is_some() {
                // A disk that can't be written to is dealt with at the first checkpoint.
                _ = context.disk.note_joining().await;
            }
            context.tell(Input::Started(round, Pids { host: std::process::id(), workers }));
            report.send_replace(true);
            Ok(())
        });
        reported
    }

    /// Passes on what the workers say, and what the protocol asks of them, until something fails.
    async fn attend(
        &mut self,
        mut news: mpsc::UnboundedReceiver<News>,
        log: mpsc::UnboundedSender<Entry<Marker>>,
        reported: watch::Receiver<bool>,
    ) -> Result<Infallible, Trouble> {
        let Self { context, plan, errands, cut_wanted, crew, .. } = self;
        let crew = crew.as_mut().expect("the workers have been started");
        let mut diagnostic = None;
        let mut watch = tokio::time::interval(WATCH_EVERY);
        watch.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                () = cut_wanted.notified() => crew.request_cut(),
                _ = watch.tick() => {
                    if let Some(ailment) = crew.examine(context.settings.limits) {
                        return Err(diagnose(context, plan, ailment));
                    }
                }
                Some(errand) = errands.join_next() => errand.map_err(|panic| Trouble::Fault(panic.to_string()))??,
                Some(item) = news.recv() => match item {
                    News::Progress(_) if !*reported.borrow() => {}
                    News::Progress(progress) => context.raise(Event::Show(Item::Progress(progress))),
                    News::Loads(loads) => context.tell(Input::Loads(plan.round, loads.into())),
                    News::Starved(state) => {
                        context.tell(Input::Starved(plan.round, state.is_strained().then_some(state.debt)));
                    }
                    News::Rows(batch) => _ = log.send(Entry::Rows(batch)),
                    News::Cut(cut) => _ = log.send(Entry::Marker(Marker::Cut(cut))),
                    News::Halted(found) if found.is_out_of_time() => {
                        return Err(Trouble::Fatal(explain_end_of_time(&found)));
                    }
                    News::Halted(found) => diagnostic = Some(found),
                    News::Done(ending) => {
                        _ = log.send(Entry::Marker(Marker::Done(Box::new(ending), diagnostic.take())));
                    }
                    News::Failed { worker: Some(worker), .. } => {
                        return Err(diagnose(context, plan, tokio::task::block_in_place(|| crew.post_mortem(worker))));
                    }
                    News::Failed { worker: None, reason } => return Err(Trouble::Fault(reason)),
                },
            }
        }
    }

    /// Opens the links while the checkpoint loads, and returns their outlets by rank.
    fn link_up(
        &mut self,
        silence: Duration,
        inlet: &watch::Receiver<Option<Inlet>>,
    ) -> HashMap<usize, FrameSender> {
        let Self { context, plan, errands, .. } = self;
        let crews = Vec::from_iter(plan.crews());
        let link = |peer: usize| {
            let (network, pending) = (context.network().clone(), context.pending_links.clone());
            let mut inlet = inlet.clone();
            let deliver = async move {
                let inlet = inlet.wait_for(Option::is_some).await.ok().and_then(|inlet| inlet.clone());
                move |frame| inlet.as_ref().map_or((), |inlet| inlet.deliver(peer, frame))
            };
            let mesh = Mesh { network, pending, epoch: plan.round.0, timeout: silence };
            let host = crews[peer].host;
            let (outlet, carry) = mesh.link(host, deliver);
            errands.spawn(async move {
                Err(match carry.await {
                    LinkFailure::Closed => Trouble::Mishap(format!("its link to {host} was closed")),
                    LinkFailure::Unreachable => Trouble::Unreachable(host),
                })
            });
            (peer, outlet)
        };
        Grid::new(crews.len()).peers(self.rank).into_iter().map(link).collect()
    }

    fn assignment(&self) -> Assignment {
        let (plan, settings) = (&self.plan, &self.context.settings);
        let crews = Vec::from_iter(plan.crews());
        let mut options = settings.options.clone();
        options.until = plan.stop(options.until);
        options.cut_at.extend(plan.lost());
        if let Some(caution) = plan.caution {
            options.optimism = Optimism::None;
            options.until = Some(options.until.map_or(caution.until, |until| until.min(caution.until)));
        }
        let partition = plan.partition(&self.context.layout);
        let mut host_plan = partition.plan(self.rank, options.tuning.block_weight);
        if plan.caution.is_some_and(|caution| caution.until == plan.start() + Time(1)) {
            // A handler that hangs now ends the run. With no lookahead the events of this picosecond run in
            // order, so it is not called if the run ends or halts at an earlier one.
            (host_plan.near, host_plan.far) = (Time::ZERO, Time::ZERO);
        }
        let neighbours = crews.iter().filter(|share| share.machine == crews[self.rank].machine);
        Assignment {
            job: settings.job.clone(),
            plan: host_plan,
            options,
            delay: settings.delay,
            leash: settings.leash.clone().filter(|_| plan.leader == self.context.me),
            workers_on_machine: neighbours.map(|share| share.workers as usize).sum(),
            checkpoint: None,
        }
    }
}

impl Drop for Work {
    fn drop(&mut self) {
        let Some(crew) = self.crew.take() else { return };
        self.context.career.end_epoch(crew.effort());
        // Waiting for workers to die takes as long as freeing their memory.
        tokio::task::spawn_blocking(move || drop(crew));
    }
}

/// Stores each cut in turn, behind the run. First it makes up for lost copies of the origin.
async fn store_cuts(
    context: Arc<Context>,
    plan: Arc<Plan>,
    rank: usize,
    lps: std::ops::Range<u32>,
    mut cuts: mpsc::UnboundedReceiver<(Checkpoint, PieceRange)>,
) -> Result<(), Trouble> {
    parcels::repair(&context, &plan).await;
    rows::repair(&context, &plan).await?;
    let (mut latest, stop) = (plan.start(), plan.stop(context.settings.options.until));
    while let Some((Checkpoint { time, shards }, pieces)) = cuts.recv().await {
        // A cut that gains nothing is dropped, unless the run is to stop at it.
        if std::mem::replace(&mut latest, time) < time || stop == Some(time) {
            let checkpoint = CheckpointId { time, round: plan.round };
            let (rank, of) = (rank as u32, plan.crews().count() as u32);
            let label = Label { checkpoint, rank, of, first_lp: lps.start, end_lp: lps.end };
            context.tell(Input::Storing(checkpoint));
            let totals = parcels::save(&context, &plan, label, shards).await?;
            rows::check_disk(&context).await.map_err(Trouble::Mishap)?;
            context.tell(Input::Stored(checkpoint, totals, pieces));
        }
    }
    Ok(())
}

/// A failure inside a handler may be speculation's fault, so its event is tried again without. Running out
/// of memory even so belongs to no one event.
fn diagnose(context: &Context, plan: &Plan, ailment: Ailment) -> Trouble {
    let why = ailment.explain(&*context.simulation);
    match ailment {
        Ailment::Interfered(_) => Trouble::Killed(why),
        Ailment::OutOfMemory(Some(call)) if plan.caution.is_none() => {
            Trouble::Runaway { time: call.key.time(), why }
        }
        Ailment::Crashed(_) | Ailment::OutOfMemory(_) => Trouble::Fault(why),
        Ailment::Looping(call, _) | Ailment::Aborted(call) | Ailment::Growing(call) => {
            Trouble::Runaway { time: call.key.time(), why }
        }
    }
}
