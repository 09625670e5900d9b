//! Workers that take turns, so that a host may have far more of them than it has cores.
//!
//! A host has one *seat* for each core that it uses. The engine sees only the seats: each has a queue of blocks, an
//! arena and a ledger, all in the shared heap. Several worker processes may share a seat. One of them has
//! the seat for a *shift*, and the rest sleep on their sockets. So no worker loses its core in the middle of a block, and
//! blocks are no smaller than the cores need.
//!
//! The host passes the seat on, once it has read all that the last worker sent. A seat's messages thus stay in order.

use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use warpsim_engine::worker::{Checkpoint, Shard};

use crate::pool::aggregator::Aggregator;
use crate::pool::control::{self, WorkerMessage};

/// How long a worker keeps a seat that others wait for. A newcomer must map the seat's pages and warm its own caches.
pub(crate) const SHIFT: Duration = Duration::from_millis(200);

/// The workers of a seat. The first has the seat's own number, and the first shift.
pub(crate) fn members(
    seat: usize,
    seats: usize,
    workers: usize,
) -> impl ExactSizeIterator<Item = usize> + Clone {
    (seat..workers).step_by(seats)
}

/// The host's end of the sockets to one seat's workers.
pub(crate) struct SeatWorkers {
    pub seat: usize,
    /// Each worker's number and socket.
    pub members: Vec<(usize, UnixStream)>,
}

impl SeatWorkers {
    /// Sends the seat the shards of its `lps`. The error is a worker that has died.
    pub fn send_origin(&self, origin: Option<&Checkpoint>, lps: &[Range<u32>]) -> Result<(), usize> {
        let is_needed = |shard: &&Shard| lps.iter().any(|lps| shard.overlaps(lps));
        let mut share = origin.map(|all| (all.time, all.shards.iter().filter(is_needed).collect()));
        self.members
            .iter()
            .try_for_each(|(worker, socket)| control::write_origin(socket, share.take()).map_err(|_| *worker))
    }

    /// Listens to the seat's workers until they are done. `seated` is kept at the worker that has the seat. The error is a
    /// worker that has died.
    pub fn serve(&self, seated: &AtomicUsize, aggregator: &Aggregator) -> Result<(), usize> {
        for (worker, socket) in self.members.iter().cycle() {
            seated.store(*worker, Relaxed);
            (&*socket).write_all(&[0]).map_err(|_| *worker)?;
            loop {
                self.wait_for(*worker)?;
                let message = control::read(socket).map_err(|_| *worker)?;
                let is_last = matches!(
                    message,
                    WorkerMessage::Done(_)
                        | WorkerMessage::Failed(_)
                        | WorkerMessage::Panicked(_)
                        | WorkerMessage::FastPathFailed(_)
                );
                let is_shift_over = matches!(message, WorkerMessage::ShiftOver);
                aggregator.handle(self.seat, message);
                if is_last {
                    return Ok(());
                } else if is_shift_over {
                    break;
                }
            }
        }
        unreachable!("a seat has a worker")
    }

    /// Waits until the `seated` worker's socket can be read. Another's can only be read if that worker has died.
    fn wait_for(&self, seated: usize) -> Result<(), usize> {
        let mut sockets =
            Vec::from_iter(self.members.iter().map(|(_, socket)| PollFd::new(socket, PollFlags::IN)));
        _ = rustix::io::retry_on_intr(|| poll(&mut sockets, None));
        let ready = self.members.iter().zip(&sockets).filter(|(_, socket)| !socket.revents().is_empty());
        ready.map(|((worker, _), _)| *worker).find(|&worker| worker != seated).map_or(Ok(()), Err)
    }
}

/// For a worker: sleeps until the host gives it the seat. Returns false if the seat's work is over.
pub(crate) fn wait_for_shift(mut host: &UnixStream) -> bool {
    io::Read::read_exact(&mut host, &mut [0]).is_ok()
}
