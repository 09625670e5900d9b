//! A worker process: the loop that joins a Time Warp worker to its host and to the other workers.

use std::fmt::Debug;
use std::io;
use std::ops::ControlFlow::{self, Break, Continue};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use spin::mutex::SpinMutex;
use warpsim_engine::gvt::Report;
use warpsim_engine::worker::{Demand, Outcome, Pool, Step, Work, Worker};
use warpsim_engine::{Ledger, catch_engine_panics, catch_hook_panics, on_poisoned_lock};
use warpsim_model::{Bytes, Model, Random};

use crate::metrics::load;
use crate::metrics::memory_gauge::MemoryGauge;
use crate::metrics::meter::METER;
use crate::metrics::time_breakdown::{Stopwatch, TimeBreakdown};
use crate::metrics::timeline::{Steps, Timeline};
use crate::pool::control::{self, ToHost, WorkerConfig, WorkerMessage};
use crate::pool::{fork, seat};
use crate::shared::{AddressSpace, Futex, GRANULE, Pages, Region, SharedHeap, Sleep};
use crate::sockets::{Sockets, WorkerTransport};
use crate::waiting::Waiter;
use crate::{Job, OUT_OF_MEMORY_STATUS, Progress, Usage, WorkerResult, WorkerStats, on_out_of_memory};

const PROGRESS_EVERY: Duration = Duration::from_millis(100);
const HOLD_UP: Duration = Duration::from_millis(2);
/// Rows go to the host once they have this many cells. Such a batch fits in the socket's buffer, so the
/// worker need not wait.
const CELLS_IN_A_BATCH: usize = 1 << 15;

/// A worker packs its last rows itself if they have so many cells, since its host would read all workers' one after another.
const LEAST_PACKED_CELLS: usize = 1 << 16;

/// An arena that grew by whole huge pages would overrun a smaller limit on speculation than this. So would one with
/// zones, whose free room a block can't use while it speculates.
const ROOMY: Bytes = Bytes(6 << 20);

/// Each worker takes a fault for every page that it first touches, whoever owns it. With so many, huge pages pay in any run.
const MANY_SEATS: usize = 8;

/// A worker's part of the ledger, if the run ended well.
type FinalLedger<M> = Option<Ledger<<M as Model>::Statistics>>;

/// The process that builds the model and forks a host's workers.
pub struct Template {
    host: UnixStream,
    config: WorkerConfig,
    /// The socket of each channel to other hosts.
    sockets: Vec<OwnedFd>,
}

impl Template {
    /// Reads the workers' configuration from standard input, and ties this process's life to its host's.
    pub fn receive() -> io::Result<Self> {
        on_out_of_memory(|| OUT_OF_MEMORY_STATUS);
        let host = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        let config: WorkerConfig = control::read(&host)?;
        fork::die_with(config.host_pid)?;
        crate::threads::confine_rayon()?;
        let receive = |_| fork::receive_socket(&host)?.1.ok_or(rustix::io::Errno::MFILE.into());
        let sockets = config.keys.iter().map(receive).collect::<io::Result<_>>()?;
        Ok(Self { host, config, sockets })
    }

    /// The scenario to run.
    pub fn job(&self) -> &Job {
        &self.config.job
    }

    /// Forks the workers. It returns at once in this process. A worker exits when it is done.
    pub(crate) fn serve<M: Model>(self, model: &M) -> io::Result<()> {
        let (config, layout) = (&self.config, model.layout());
        let (plan, grid, seats) = (&config.plan, config.plan.grid(), config.plan.workers());
        let region: &Region = Box::leak(Box::new(Region::open(&config.region, seats)?));
        let is_roomy = config.options.memory >= ROOMY;
        // With what they point to and their events, LPs take several times their own size.
        let lp_bytes = plan.lps().iter().map(|lps| lps.len()).sum::<usize>() * size_of::<M::Lp>();
        let pages = match is_roomy {
            false => Pages::Small,
            true if lp_bytes >= seats * GRANULE / 2 || seats >= MANY_SEATS => Pages::Huge,
            true => Pages::HugeOnceFull,
        };
        let heap = SharedHeap::create(seats + 1, AddressSpace::All, pages)?;
        let pool: &Pool<M> =
            heap.leak(seats, || Pool::new(&layout, plan, grid, &config.options, config.start))?;
        drop(layout);
        let sockets = self.sockets.into_iter().zip(config.keys.iter().copied());
        let sockets: &Sockets = heap.leak(seats, || Sockets::new(grid.channels(plan.rank), sockets))?;
        let timeline = Timeline::open(plan.rank)?;
        // All that a seat refers to is made before the fork, and so has the same address in each of its workers.
        let enter_arena = |arena, zone: Option<usize>| match zone.filter(|_| is_roomy) {
            Some(zone) => heap.enter_zone(arena, zone),
            None => heap.enter(arena),
        };
        let seats_made =
            heap.leak(seats, || Vec::from_iter((0..seats).map(|_| SpinMutex::<_>::new(None))))?;
        let (inherited, forked) = (Usage::private_bytes(), Instant::now());
        let Some((number, host)) = fork::fork_workers(self.host, seats, config.workers)? else {
            return Ok(());
        };

        let me = number % seats;
        // The host speaks once it has adopted the worker. Until the two are tied, the worker must take no shared lock:
        // if the host were killed, it could wait for ever for one that a dead worker holds.
        rustix::io::retry_on_intr(|| rustix::net::recv(&host, &mut [0], rustix::net::RecvFlags::PEEK))?;
        fork::die_with(config.host_pid)?;
        // Under a limit on address space, the shared heap is the only place that has room for a checkpoint.
        heap.enter(me);
        let mut origin = control::read_origin(&host)?;
        region.current_event(me).install();
        // To end the process in a handler has the run pass its event in new workers, without speculation.
        on_poisoned_lock(|| signal_hook::low_level::exit(1));
        let mut counted = Duration::ZERO;
        while seat::wait_for_shift(&host) {
            heap.enter(me);
            let mut place = seats_made[me].lock();
            let seat: &mut Box<Seat<M>> = place.get_or_insert_with(|| {
                let mut worker = Worker::new(model, pool, me, origin.take());
                worker.set_arenas(&enter_arena);
                worker.set_clock(Instant::now);
                worker.set_meter(METER);
                Box::new(Seat {
                    config,
                    region,
                    me,
                    worker,
                    transport: WorkerTransport::new(sockets, region, me),
                    waiter: Waiter::new(region, me, config.cores),
                    random: Random::new(std::process::id().into(), me as u64),
                    forked,
                    next_stats: forked,
                    stopwatch: Stopwatch::start(),
                    time: TimeBreakdown::default(),
                    cpu: Duration::ZERO,
                    listened: Duration::ZERO,
                    cuts: 0,
                    timeline: timeline.as_ref(),
                    steps: timeline.as_ref().map(|timeline| Steps::new(timeline, me)),
                    memory: MemoryGauge::new(heap, me, seats, inherited),
                })
            });
            let flow = match catch_engine_panics(|| catch_hook_panics(|| seat.work_a_shift())) {
                Ok(Ok(flow)) => flow,
                Ok(Err(panic)) => seat.fail(&WorkerMessage::Panicked(panic.to_string())),
                // No test may pass by recovering from it. A user's run may, since another epoch has other timing.
                Err(panic) if cfg!(debug_assertions) => {
                    seat.fail(&WorkerMessage::Panicked(panic.to_string()))
                }
                Err(panic) => seat.fail(&WorkerMessage::Failed(panic.to_string())),
            }?;
            let used = Usage::own_cpu();
            seat.cpu += used - std::mem::replace(&mut counted, used);
            if let Break(ledger) = flow {
                seat.send_result(ledger)?;
                break;
            }
            drop(place);
            control::write(ToHost, &WorkerMessage::ShiftOver)?;
        }
        // Ending the process frees millions of allocations faster than dropping them would.
        signal_hook::low_level::exit(0)
    }
}

/// The state of one [seat](seat). It is in the shared heap, and passes from one worker process to the next.
struct Seat<'a, M: Model> {
    config: &'a WorkerConfig,
    region: &'a Region,
    me: usize,
    worker: Worker<'a, M>,
    transport: WorkerTransport<'a>,
    waiter: Waiter<'a>,
    random: Random,
    /// When the workers were forked, and when the host is next told what this seat has done.
    forked: Instant,
    next_stats: Instant,
    stopwatch: Stopwatch,
    time: TimeBreakdown,
    /// The processor time of the shifts that are over.
    cpu: Duration,
    /// How long it has listened for reports in this round.
    listened: Duration,
    /// How many checkpoints it has sent its part of.
    cuts: u64,
    timeline: Option<&'a Timeline>,
    steps: Option<Steps<'a>>,
    memory: MemoryGauge,
}

impl<M: Model> Seat<'_, M> {
    fn workers_in_seat(&self) -> usize {
        seat::members(self.me, self.region.workers(), self.config.workers).len()
    }

    /// Works until the shift is over, or else the run. Then it has the ledger, if that ended well.
    fn work_a_shift(&mut self) -> io::Result<ControlFlow<FinalLedger<M>>> {
        self.waiter.begin_shift();
        self.time.idle += self.stopwatch.lap();
        let shift_ends = (self.workers_in_seat() > 1).then(|| self.stopwatch.last() + seat::SHIFT);
        let mut may_steal = false;
        loop {
            let step = self.worker.step(&mut self.transport, may_steal || self.waiter.steals_at_once());
            let step = step.or_else(|error| match error.in_doubt(&self.config.options) {
                Some(failure) => self.fail(&WorkerMessage::FastPathFailed(failure.0)),
                None => self.fail(&WorkerMessage::Failed(error.to_string())),
            });
            match step? {
                Step::Worked(work) => self.record_work(work)?,
                Step::Idle if shift_ends.is_some_and(|end| self.stopwatch.last() >= end) => {
                    return Ok(Continue(()));
                }
                Step::Idle => may_steal = self.wait_for_work()?,
                Step::Closed(run) => {
                    if let listened @ 1.. = std::mem::take(&mut self.listened).as_nanos() as u64 {
                        self.region.awaited_nanoseconds().fetch_add(listened, Relaxed);
                    }
                    self.delay_messages();
                    run.map_or(Ok(()), |run| self.after_gvt(&run))?;
                }
                Step::AwaitsFrames if self.worker.listened_to().next().is_some() => may_steal = self.listen(),
                Step::AwaitsFrames => {
                    self.time.gvt += self.stopwatch.lap();
                    let Self { worker, transport, waiter, stopwatch, .. } = self;
                    let is_ready = || worker.has_awaited_frames(transport);
                    waiter.wait_for_frames(stopwatch.last(), transport, is_ready, || transport.wait());
                    self.region
                        .awaited_nanoseconds()
                        .fetch_add(self.record_wait().as_nanos() as u64, Relaxed);
                }
                Step::Opened(demand) => {
                    may_steal = false;
                    self.record_step(&format_args!("Opened"), Duration::ZERO)?;
                    self.waiter.note_opened(demand == Demand::Solo);
                    match demand {
                        Demand::Solo => {}
                        Demand::Many => self.wake_crew(),
                        Demand::Everyone => self.region.wake_workers(Sleep::Deep, usize::MAX),
                    }
                }
                Step::Outcome(outcome) => {
                    let flow = self.send_outcome(outcome)?;
                    let lap = self.stopwatch.lap();
                    self.time.checkpoints += lap;
                    self.record_step(&Work::Saving, lap)?;
                    if flow.is_break() {
                        return Ok(flow);
                    }
                }
            }
        }
    }

    /// Has the workers that are on duty be awake, or as many as there are cores for.
    fn wake_crew(&self) {
        let crew = (0..self.region.workers()).filter(|&worker| self.worker.is_on_duty(worker));
        Futex::wake_some(
            crew.map(|worker| self.region.futex(worker)),
            Sleep::Light,
            self.config.cores.most_awake,
        );
    }

    fn send_result(&mut self, ledger: FinalLedger<M>) -> io::Result<()> {
        self.transport.finish();
        self.steps.as_mut().map_or(Ok(()), Steps::flush)?;
        let mut result = WorkerResult::default();
        if let Some(mut ledger) = ledger {
            match ledger.output.take_rows() {
                rows if rows.cell_count() < LEAST_PACKED_CELLS => result.rows = rows,
                rows => result
                    .packed_rows
                    .push(warpsim_rows::pack_alone(&self.worker.model().tables(), &rows).into()),
            }
            result.ledgers.push(postcard::to_stdvec(&ledger).map_err(io::Error::other)?.into());
        }
        self.memory.measure();
        (result.stats, result.workers) = (self.stats(), self.workers_in_seat());
        result.usage = Usage { cpu: self.cpu, ..Usage::own() };
        control::write(ToHost, &WorkerMessage::Done(result))
    }

    fn fail<T>(&self, why: &WorkerMessage) -> io::Result<T> {
        control::write(ToHost, why)?;
        signal_hook::low_level::exit(1)
    }

    /// Records the time of a step, and passes on the rows that it committed.
    fn record_work(&mut self, work: Work) -> io::Result<()> {
        self.transport.sockets.flush();
        // Those of finishing the LPs wait for the result, so that each worker packs its own.
        if work != Work::Saving {
            self.send_rows(CELLS_IN_A_BATCH)?;
        }
        let lap = self.stopwatch.lap();
        let saving =
            self.worker.take_saving_time(if work == Work::Speculation { lap } else { Duration::ZERO });
        self.time.state_saving += saving;
        *self.time.of_work(work) += lap - saving;
        self.region.safe_nanoseconds(self.me).store(self.time.safe.as_nanos() as u64, Relaxed);
        let on_events = self.time.safe + self.time.speculative;
        self.region.event_nanoseconds(self.me).store(on_events.as_nanos() as u64, Relaxed);
        self.record_step(&work, lap)
    }

    fn record_step(&mut self, step: &dyn Debug, length: Duration) -> io::Result<()> {
        let Self { steps: Some(steps), worker, .. } = self else { return Ok(()) };
        steps.record(step, length, worker.activity().processed)
    }

    fn record_wait(&mut self) -> Duration {
        let waited = self.stopwatch.lap();
        self.time.idle += waited;
        self.worker.note_wait(waited);
        waited
    }

    /// Waits until something may have come for one of the links that this worker has run. Returns whether it is to steal.
    fn listen(&mut self) -> bool {
        self.time.gvt += self.stopwatch.lap();
        let Self { worker, transport, waiter, stopwatch, listened, .. } = self;
        let is_ready = || worker.has_awaited_frames(transport);
        let may_steal = worker.could_steal() && !waiter.wait_before_stealing(stopwatch.last(), is_ready);
        if !worker.could_steal() {
            let sleep = || transport.listen(worker.listened_to(), *listened);
            waiter.wait_for_frames(stopwatch.last() - *listened, transport, is_ready, sleep);
        }
        let waited = self.record_wait();
        self.listened += waited;
        may_steal
    }

    /// Waits until there may be a task for this worker. Returns whether it is to steal.
    fn wait_for_work(&mut self) -> io::Result<bool> {
        self.listened = Duration::ZERO;
        self.time.gvt += self.stopwatch.lap();
        let now = self.stopwatch.last();
        self.send_stats_if_due()?;
        let Self { worker, waiter, region, me, .. } = self;
        let may_steal = worker.could_steal() && !waiter.wait_before_stealing(now, || worker.is_new_round());
        let are_all_on_duty = || (0..region.workers()).all(|other| worker.is_on_duty(other));
        if !may_steal && !waiter.sit_out_if_crowded(now, are_all_on_duty, || worker.is_needed()) {
            match worker.is_on_duty(*me) {
                true => waiter.wait(now, || worker.is_new_round()),
                false => {
                    waiter.rest(|| worker.is_needed() || worker.is_new_round() && worker.is_on_duty(*me))
                }
            }
        }
        self.record_wait();
        Ok(may_steal)
    }

    /// For testing: mail is read in the next round, so holding that up delays all of it.
    fn delay_messages(&mut self) {
        if !self.config.delay.is_zero() && self.worker.has_mail_in_flight() {
            self.time.gvt += self.stopwatch.lap();
            self.waiter.sleep(Sleep::Deep, self.config.delay.mul_f64(self.random.fraction()), || false);
            self.record_wait();
        }
    }

    fn stats(&self) -> WorkerStats {
        let bytes = self.memory.bytes;
        WorkerStats { activity: self.worker.activity(), time: self.time, peak_rss: bytes, total_rss: bytes }
    }

    fn send_stats(&mut self) -> io::Result<()> {
        self.next_stats = self.stopwatch.last() + 2 * PROGRESS_EVERY;
        self.memory.measure_if_due(self.stopwatch.last(), self.worker.activity().memory_stalls > 0);
        control::write(ToHost, &WorkerMessage::WorkerStats(self.stats()))
    }

    fn send_stats_if_due(&mut self) -> io::Result<()> {
        if self.stopwatch.last() < self.next_stats { Ok(()) } else { self.send_stats() }
    }

    fn send_rows(&mut self, least_cells: usize) -> io::Result<()> {
        let rows = self.worker.take_rows(least_cells);
        rows.map_or(Ok(()), |rows| control::write(ToHost, &WorkerMessage::Rows(rows)))
    }

    fn send_outcome(&mut self, outcome: Outcome<M::Statistics>) -> io::Result<ControlFlow<FinalLedger<M>>> {
        match outcome {
            Outcome::Cut(checkpoint) => {
                let is_last = self.config.options.until.is_some_and(|until| checkpoint.time >= until);
                self.region.checkpoint_request().settle();
                self.cuts += 1;
                self.send_stats()?;
                self.send_rows(1)?;
                for shard in checkpoint.shards {
                    control::write(ToHost, &WorkerMessage::Shard(shard))?;
                }
                control::write(ToHost, &WorkerMessage::Checkpoint(checkpoint.time))?;
                Ok(if is_last { Break(None) } else { Continue(()) })
            }
            Outcome::Ended(ledger) => Ok(Break(Some(ledger))),
            Outcome::Halted(diagnostic) => {
                diagnostic.map_or(Ok(()), |found| control::write(ToHost, &WorkerMessage::Halted(found)))?;
                Ok(Break(None))
            }
        }
    }

    /// For the worker that has just found GVT: takes the host's requests, and tells it of progress.
    fn after_gvt(&mut self, run: &Report) -> io::Result<()> {
        let (WorkerConfig { plan, pause_point, .. }, region, gvt) =
            (self.config, self.region, run.gvt().time());
        if let Some(timeline) = self.timeline {
            let safe = (0..plan.workers()).map(|worker| region.safe_nanoseconds(worker).load(Relaxed));
            timeline.record(run, [safe.sum(), region.awaited_nanoseconds().load(Relaxed)])?;
        }
        let is_paused = || pause_point.as_ref().is_some_and(|pause_point| pause_point.holds(gvt));
        while is_paused() && !region.checkpoint_request().is_open() {
            self.send_progress_if_due(run)?;
            self.hold_up_the_host();
        }
        // Checkpoints that are to be kept come at fixed virtual times, however slow the disk is. If they queued up, they
        // would fill the memory, and a run that is told to stop would have to store them all first.
        let kept = &self.config.options.cut_at;
        let is_kept_cut = self.worker.next_cut().is_some_and(|time| kept.contains(&time));
        while is_kept_cut && self.is_storing() {
            self.hold_up_the_host();
        }
        // Nor does a requested one queue up among them. The run goes on, and the request stands.
        let would_queue = !kept.is_empty() && (is_kept_cut || self.is_storing());
        if (!would_queue || is_paused()) && region.checkpoint_request().take() {
            self.worker.request_cut();
        }
        let now = self.stopwatch.last() - self.forked;
        if self.config.reports_load
            && let Some(load) =
                load::read_load(region, plan, (now, run), |scale, grain| self.worker.take_load(scale, grain))
        {
            control::write(ToHost, &WorkerMessage::Load(load))?;
        }
        // A worker that runs every round by itself never waits, which is when the others send their stats.
        self.send_stats_if_due()?;
        // GVT may be past the cut, which would then be too old for a run to stop at.
        if is_kept_cut { Ok(()) } else { self.send_progress_if_due(run) }
    }

    /// Whether the host has yet to store a checkpoint that the workers have taken.
    fn is_storing(&self) -> bool {
        self.region.stored_checkpoints().load(Relaxed) < self.cuts
    }

    /// Sleeps for a moment. Holding up the worker that is to open the next round holds up every other.
    fn hold_up_the_host(&mut self) {
        self.transport.sockets.flush();
        self.time.gvt += self.stopwatch.lap();
        self.waiter.sleep(Sleep::Deep, HOLD_UP, || false);
        self.time.idle += self.stopwatch.lap();
    }

    fn send_progress_if_due(&self, run: &Report) -> io::Result<()> {
        let (now, due) = (self.stopwatch.last() - self.forked, self.region.progress_due());
        if now < Duration::from_nanos(due.load(Relaxed)) {
            return Ok(());
        }
        due.store((now + PROGRESS_EVERY).as_nanos() as u64, Relaxed);
        control::write(ToHost, &WorkerMessage::Progress(Progress::of(run)))
    }
}
