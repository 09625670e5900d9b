//! A worker's or a gateway's end of the shared memory. It keeps the [contract](warpsim_engine::gvt)
//! that GVT rests on: batches stay in order, and a report never overtakes one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use warpsim_engine::BATCH_BYTES;
use warpsim_engine::gvt::Round;
use warpsim_model::Random;

use crate::shared::{Board, Region, Ring};
use crate::vigil::Vigil;

/// The least and the most time between tries to deliver to a full ring.
const RETRY: (Duration, Duration) = (Duration::from_micros(50), Duration::from_millis(5));

pub(crate) struct Port<'r> {
    region: &'r Region,
    me: usize,
    board: Board<'r>,
    rings: Vec<Ring<'r>>,
    buffer: Vec<[u8; 8]>,
    /// Batches that could not be delivered yet, by port, and the ports that have any.
    held: Vec<VecDeque<Held>>,
    blocked: Vec<usize>,
    held_bytes: usize,
    /// How many batches were ever held.
    serial: u64,
    /// A report that waits for the batches up to some serial number.
    waiting: Option<(Round, u64)>,
    delay: Duration,
    random: Random,
    vigil: Vigil<'r>,
    retry: Duration,
}

struct Held {
    serial: u64,
    due: Option<Instant>,
    batch: Vec<u8>,
}

impl<'r> Port<'r> {
    /// Each batch is held for a random time up to `delay`. The port stays awake for up to `vigil`.
    pub fn new(region: &'r Region, me: usize, delay: Duration, vigil: Duration) -> Self {
        Self {
            region,
            me,
            board: region.board(),
            rings: (0..region.ports()).map(|port| region.ring(port)).collect(),
            buffer: Vec::new(),
            held: (0..region.ports()).map(|_| VecDeque::new()).collect(),
            blocked: Vec::new(),
            held_bytes: 0,
            serial: 0,
            waiting: None,
            delay,
            random: Random::new(std::process::id().into(), me as u64),
            vigil: Vigil::new(vigil, region),
            retry: RETRY.0,
        }
    }

    /// Reads the batches that have come, and then returns the round's result if it has closed.
    pub fn receive(&mut self, read: impl FnMut(&[u8])) -> Option<Round> {
        // Looking at the board first ensures that all batches sent before the reports are read.
        let round = self.board.poll();
        self.rings[self.me].drain(&mut self.buffer, read);
        round
    }

    pub fn send(&mut self, port: usize, batch: &[u8]) {
        if self.held[port].is_empty() {
            if self.delay.is_zero() && self.rings[port].try_push(batch) {
                // More is likely to follow a full batch, and a sleeper might as well deal with it meanwhile.
                if batch.len() >= BATCH_BYTES {
                    self.region.bell(port).ring();
                }
                return;
            }
            self.blocked.push(port);
        }
        let due =
            (!self.delay.is_zero()).then(|| Instant::now() + self.delay.mul_f64(self.random.fraction()));
        self.serial += 1;
        self.held_bytes += size_of::<Held>() + batch.len();
        self.held[port].push_back(Held { serial: self.serial, due, batch: batch.to_vec() });
    }

    /// Delivers what it can of the held batches, and submits `report` once those before it are gone.
    pub fn flush(&mut self, report: Option<Round>) {
        if let Some(report) = report {
            self.waiting = Some((report, self.serial));
        }
        self.blocked.retain(|&port| {
            let held = &mut self.held[port];
            while let Some(first) =
                held.front().filter(|first| first.due.is_none_or(|due| due <= Instant::now()))
            {
                let delivered = self.rings[port].try_push(&first.batch);
                // A sleeper is otherwise left to sleep until the round closes.
                self.region.bell(port).ring();
                if !delivered {
                    break;
                }
                self.held_bytes -= size_of::<Held>() + first.batch.len();
                self.retry = RETRY.0;
                held.pop_front();
            }
            !held.is_empty()
        });
        let is_clear =
            |&mut (_, serial): &mut _| self.blocked.iter().all(|&port| self.held[port][0].serial > serial);
        if let Some((report, _)) = self.waiting.take_if(is_clear)
            && self.board.submit(self.me, &report)
        {
            (0..self.rings.len()).for_each(|port| self.region.bell(port).ring());
        }
    }

    /// The memory that held batches take.
    pub fn backlog(&self) -> usize {
        self.held_bytes
    }

    /// Waits for a batch, a result, other news, or the time to try held batches again.
    pub fn wait(&mut self, is_other_news: impl Fn() -> bool) {
        let is_news = || self.board.has_result() || !self.rings[self.me].is_empty() || is_other_news();
        let at_most = if self.blocked.is_empty() { Duration::from_secs(1) } else { self.retry };
        if !self.blocked.is_empty() {
            self.retry = (self.retry + self.retry / 8).min(RETRY.1);
        }
        if !self.vigil.keep(at_most, is_news) {
            self.region.bell(self.me).sleep(at_most, is_news);
        }
    }
}
