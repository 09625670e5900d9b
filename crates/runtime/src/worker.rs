//! A worker process: the loop that joins a Time Warp worker to its port and its host.

use std::io;
use std::ops::ControlFlow::{self, Break, Continue};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::process::{Signal, set_parent_process_death_signal};
use warpsim_engine::Ledger;
use warpsim_engine::gvt::{Report, Round};
use warpsim_engine::worker::{Outcome, Worker};
use warpsim_model::Model;

use crate::control::{self, Dispatch, Orders, Post};
use crate::meter::Meter;
use crate::port::Port;
use crate::shared::Region;
use crate::timesheet::{Stopwatch, Timesheet};
use crate::{Effort, Ending, Job, OUT_OF_MEMORY_STATUS, Progress, Usage, on_out_of_memory};

/// The argument with which the program is started as a worker. It should then call
/// [`Enlistment::receive`], build the job's model, and call [`Simulation::work`](crate::Simulation::work).
pub const WORKER_COMMAND: &str = "worker";

const PROGRESS_EVERY: Duration = Duration::from_millis(100);
/// Rows go to the host once they have this many cells. So few fit in the socket, and the worker need not wait.
const CELLS_IN_A_BATCH: usize = 1 << 15;

/// A worker's part of the ledger, if the run ended well.
type FinalLedger<M> = Option<Ledger<<M as Model>::Statistics>>;

/// A worker process's link to its host, and what it was told.
pub struct Enlistment {
    host: UnixStream,
    orders: Orders,
}

impl Enlistment {
    /// Reads the orders from standard input, and ties this process's life to its host's.
    pub fn receive() -> io::Result<Self> {
        on_out_of_memory(|| OUT_OF_MEMORY_STATUS);
        set_parent_process_death_signal(Some(Signal::KILL))?;
        let host = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        // The host waits for this, so if it died before the line above, there are no orders to read.
        control::write(&host, &())?;
        let orders = control::read(&host)?;
        Ok(Self { host, orders })
    }

    /// The scenario to run.
    pub fn job(&self) -> &Job {
        &self.orders.job
    }

    pub(crate) fn serve<M: Model>(self, model: &M) -> io::Result<()> {
        let Orders { plan, options, region, delay, vigil, .. } = &self.orders;
        let stopwatch = Stopwatch::start();
        let (me, checkpoint): Post = control::read(&self.host)?;
        let region: &Region = Box::leak(Box::new(Region::open(region, plan)?));
        region.breadcrumb(me).install();
        let worker = match checkpoint {
            Some(checkpoint) => {
                Worker::resume(model, plan, me, options.clone(), &checkpoint).map_err(io::Error::other)?
            }
            None => Worker::start(model, plan, me, options.clone()),
        };
        let mut service = Service {
            enlistment: &self,
            meter: Meter::new(plan, worker.sent_by_lp()),
            worker,
            port: Port::new(region, me, *delay, *vigil),
            foreman: (me == 0).then(|| (region, Instant::now())),
            is_cutting: false,
            stopwatch,
            time: Timesheet::default(),
        };
        let mut ending = Ending::default();
        if let Some(mut ledger) = service.run()? {
            ending.rows = ledger.output.take_rows();
            ending.ledgers.push(postcard::to_stdvec(&ledger).map_err(io::Error::other)?.into());
        }
        (ending.effort, ending.usage) = (service.effort(), Usage::own());
        // The process is about to end, which frees millions of allocations faster than dropping them.
        std::mem::forget(service);
        control::write(&self.host, &Dispatch::Done(ending))
    }
}

struct Service<'a, M: Model> {
    enlistment: &'a Enlistment,
    worker: Worker<'a, M>,
    port: Port<'a>,
    /// One worker passes on the host's requests, and tells it of progress when that is next due.
    foreman: Option<(&'a Region, Instant)>,
    /// Whether this worker has passed on a request for a checkpoint that is yet to be cut.
    is_cutting: bool,
    meter: Meter,
    stopwatch: Stopwatch,
    time: Timesheet,
}

impl<M: Model> Service<'_, M> {
    /// Runs until the run is over, and returns the ledger if it ended well.
    fn run(&mut self) -> io::Result<FinalLedger<M>> {
        self.time.start += self.stopwatch.lap();
        self.worker.set_clock(Instant::now);
        loop {
            let mut filed = Ok(());
            let round = self.port.receive(|batch| {
                if filed.is_ok() {
                    filed = self.worker.handle_batch(batch);
                }
            });
            filed.map_err(io::Error::other)?;
            self.time.messaging += self.stopwatch.lap();
            if let Some(round) = round {
                if let Some(outcome) = self.worker.handle_round(&round) {
                    self.is_cutting = false;
                    let flow = self.hand_over(outcome)?;
                    self.time.checkpoints += self.stopwatch.lap();
                    if let Break(ledger) = flow {
                        return Ok(ledger);
                    }
                }
                round.run.map_or(Ok(()), |run| self.liaise(&run))?;
                self.time.gvt += self.stopwatch.lap();
            }

            let task = self.worker.next_task();
            let is_busy = self.worker.advance();
            self.send_rows(CELLS_IN_A_BATCH)?;
            let saving = self.worker.take_saving_time();
            self.time.state_saving += saving;
            *self.time.of_task(task) += self.stopwatch.lap().saturating_sub(saving);

            let report = self.worker.poll_output(|to, batch| self.port.send(to, batch));
            self.port.flush(report.map(|host| Round { host, run: None }));
            self.worker.set_backlog(self.port.backlog());
            if !is_busy {
                self.time.messaging += self.stopwatch.lap();
                self.port.wait(|| false);
                let waited = self.stopwatch.lap();
                self.time.idle += waited;
                self.worker.note_wait(waited);
            }
        }
    }

    fn effort(&self) -> Effort {
        Effort { activity: self.worker.activity(), time: self.time }
    }

    fn send_rows(&mut self, least_cells: usize) -> io::Result<()> {
        let rows = self.worker.take_rows(least_cells);
        rows.map_or(Ok(()), |rows| control::write(&self.enlistment.host, &Dispatch::Rows(rows)))
    }

    fn hand_over(&mut self, outcome: Outcome<M::Statistics>) -> io::Result<ControlFlow<FinalLedger<M>>> {
        let Enlistment { host, orders } = self.enlistment;
        match outcome {
            Outcome::Cut(checkpoint) => {
                let is_last = orders.options.until.is_some_and(|until| checkpoint.time >= until);
                control::write(host, &Dispatch::Effort(self.effort()))?;
                self.send_rows(1)?;
                control::write(host, &Dispatch::Cut(checkpoint))?;
                Ok(if is_last { Break(None) } else { Continue(()) })
            }
            Outcome::Ended(ledger) => Ok(Break(Some(ledger))),
            Outcome::Halted(diagnostic) => {
                diagnostic
                    .map_or(Ok(()), |diagnostic| control::write(host, &Dispatch::Halted(diagnostic)))?;
                Ok(Break(None))
            }
        }
    }

    fn liaise(&mut self, run: &Report) -> io::Result<()> {
        if let Some(load) = self.meter.read(self.time.safe, run.gvt().time(), self.worker.sent_by_lp()) {
            control::write(&self.enlistment.host, &Dispatch::Effort(self.effort()))?;
            control::write(&self.enlistment.host, &Dispatch::Load(load))?;
        }
        let Some((region, due)) = &mut self.foreman else { return Ok(()) };
        if let Some(leash) = self.enlistment.orders.leash.as_ref().filter(|_| !self.is_cutting) {
            leash.hold(run.gvt().time(), region);
        }
        if region.cut_request().swap(0, Relaxed) != 0 {
            self.is_cutting = true;
            self.worker.request_cut();
        }
        if Instant::now() < *due {
            return Ok(());
        }
        *due = Instant::now() + PROGRESS_EVERY;
        control::write(&self.enlistment.host, &Dispatch::Progress(Progress::of(run)))
    }
}
