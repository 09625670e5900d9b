//! The workers' sockets to other hosts: one for each channel.
//!
//! Any worker seals and writes its own frames, so no one thread carries a host's bytes. Nobody ever waits to write. What
//! a socket does not take waits in a backlog, which is bounded because a host gets at most one round of GVT and its
//! `--memory` ahead of a peer. The host's own process opens the links, and notices when one fails. See journal/own-sockets.md.

mod records;

use std::collections::VecDeque;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use records::{Cipher, Forged};
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{self, RecvFlags, SendFlags, Shutdown};
use serde::{Deserialize, Serialize};
use spin::mutex::SpinMutex;
use warpsim_engine::worker::{Transport, has_report};

use crate::shared::{Region, Sleep};

/// The least room that a socket is read into.
const LEAST_ROOM: usize = 4 << 10;
/// A worker that waits looks again after this long. With a link that is closed, it only waits for the epoch to end.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const WAIT_IF_CLOSED: Duration = Duration::from_millis(10);
/// One that listens to a few channels does so after this long at first.
const FIRST_LOOK: Duration = Duration::from_millis(2);

/// One epoch's use of a connection that keeps its bytes in order.
pub struct ChannelSocket {
    /// It is dropped once no worker is left that could use it.
    pub socket: Box<dyn AsFd + Send + Sync>,
    /// No other socket or epoch may ever have these.
    pub keys: ChannelKeys,
}

/// What each direction of a socket is sealed with.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub struct ChannelKeys {
    pub sending: [u8; 32],
    pub receiving: [u8; 32],
}

/// All of a host's sockets. This is in the shared heap, and every worker has inherited them.
pub(crate) struct Sockets {
    /// Ascending.
    channels: Vec<usize>,
    sockets: Vec<Socket>,
    /// How many have a backlog.
    backed_up: CachePadded<AtomicUsize>,
}

type Lock<T> = CachePadded<SpinMutex<T, spin::relax::Yield>>;

struct Socket {
    file: OwnedFd,
    outgoing: Lock<Outgoing>,
    incoming: Lock<Incoming>,
}

struct Outgoing {
    cipher: Cipher,
    backlog: VecDeque<u8>,
    /// How much of that the peer is sure to wait for: up to the end of the last report.
    owed: usize,
}

struct Incoming {
    cipher: Cipher,
    /// What has been read, and how much of that has been opened.
    bytes: Vec<u8>,
    opened: usize,
    is_forged: bool,
}

impl Sockets {
    pub fn new(channels: Vec<usize>, sockets: impl Iterator<Item = (OwnedFd, ChannelKeys)>) -> Self {
        let socket = |(file, ChannelKeys { sending, receiving })| {
            let outgoing = Outgoing { cipher: Cipher::new(sending), backlog: VecDeque::new(), owed: 0 };
            let incoming =
                Incoming { cipher: Cipher::new(receiving), bytes: Vec::new(), opened: 0, is_forged: false };
            Socket {
                file,
                outgoing: SpinMutex::new(outgoing).into(),
                incoming: SpinMutex::new(incoming).into(),
            }
        };
        let sockets = Vec::from_iter(sockets.map(socket));
        assert_eq!(channels.len(), sockets.len(), "each channel has a socket");
        Self { channels, sockets, backed_up: CachePadded::default() }
    }

    fn of(&self, channel: usize) -> &Socket {
        &self.sockets[self.channels.binary_search(&channel).expect("frames go only by the host's channels")]
    }

    /// Writes as much of the backlogs as the sockets take.
    #[inline]
    pub fn flush(&self) {
        if self.backed_up.load(Relaxed) > 0 {
            for socket in &self.sockets {
                socket
                    .outgoing
                    .try_lock()
                    .into_iter()
                    .for_each(|mut outgoing| self.write(socket, &mut outgoing, &[]));
            }
        }
    }

    /// Writes what it can of the backlog and then of a `record`. The rest of that joins the backlog.
    fn write(&self, socket: &Socket, outgoing: &mut Outgoing, mut record: &[u8]) {
        let write = |bytes: &[u8]| match bytes {
            [] => 0,
            _ => net::send(&socket.file, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL).unwrap_or(0),
        };
        let Outgoing { backlog, owed, .. } = outgoing;
        let was_backed_up = !backlog.is_empty();
        while let written @ 1.. = write(backlog.as_slices().0) {
            backlog.drain(..written);
            *owed = owed.saturating_sub(written);
        }
        if backlog.is_empty() {
            record = &record[write(record)..];
        }
        backlog.extend(record);
        match (was_backed_up, !backlog.is_empty()) {
            (false, true) => _ = self.backed_up.fetch_add(1, Relaxed),
            (true, false) => _ = self.backed_up.fetch_sub(1, Relaxed),
            _ => {}
        }
    }

    /// Sleeps for `longest` at most, until a backlog can be written or one of the channels that are `heeded` can be read, and
    /// then does that.
    fn wait(&self, is_heeded: impl Fn(usize) -> bool, longest: Duration) {
        let has_backlog =
            |socket: &Socket| self.backed_up.load(Relaxed) > 0 && !socket.outgoing.lock().backlog.is_empty();
        let (mut sockets, mut polled) = (Vec::new(), Vec::new());
        for (socket, &channel) in self.sockets.iter().zip(&self.channels) {
            let mut interest = PollFlags::empty();
            interest.set(PollFlags::IN | PollFlags::RDHUP, is_heeded(channel));
            interest.set(PollFlags::OUT, has_backlog(socket));
            if !interest.is_empty() {
                sockets.push(socket);
                polled.push(PollFd::new(&socket.file, interest));
            }
        }
        _ = poll(&mut polled, Timespec::try_from(longest).ok().as_ref());
        self.flush();
        let mut has_read = false;
        for (socket, _) in sockets.iter().zip(&polled).filter(|(_, it)| it.revents().contains(PollFlags::IN))
        {
            has_read |= socket.incoming.lock().read(&socket.file);
        }
        if !has_read && polled.iter().any(|it| !(PollFlags::IN | PollFlags::OUT).contains(it.revents())) {
            std::thread::sleep(WAIT_IF_CLOSED);
        }
    }
}

impl Incoming {
    /// Says whether anything came.
    fn read(&mut self, file: &OwnedFd) -> bool {
        if 2 * self.opened >= self.bytes.len() {
            self.bytes.drain(..std::mem::take(&mut self.opened));
        }
        let unopened = &self.bytes[self.opened..];
        self.bytes.reserve(records::length(unopened).saturating_sub(unopened.len()) + LEAST_ROOM);
        net::recv(file, spare_capacity(&mut self.bytes), RecvFlags::DONTWAIT)
            .is_ok_and(|(length, _)| length > 0)
    }

    /// The length of the next record, if all of it has come.
    fn next_record(&mut self, file: &OwnedFd) -> Option<usize> {
        while !self.is_forged {
            let unopened = &self.bytes[self.opened..];
            if records::length(unopened) <= unopened.len() {
                return Some(records::length(unopened));
            } else if !self.read(file) {
                break;
            }
        }
        None
    }
}

/// One worker's way to the sockets.
pub(crate) struct WorkerTransport<'a> {
    pub sockets: &'a Sockets,
    region: &'a Region,
    worker: usize,
    /// Where it seals its records.
    room: Vec<u8>,
}

impl<'a> WorkerTransport<'a> {
    pub fn new(sockets: &'a Sockets, region: &'a Region, worker: usize) -> Self {
        Self { sockets, region, worker, room: Vec::new() }
    }

    /// Sleeps until the network has news. It reads every socket, so no peer is held up by a host that waits.
    pub fn wait(&self) {
        self.sleep(|_| true, LONGEST_WAIT);
    }

    /// The same for a worker that has listened to these `channels` for so long, while others see to the rest. One of those may
    /// leave a backlog meanwhile, so it soon looks again.
    pub fn listen(&self, channels: impl Iterator<Item = usize> + Clone, so_far: Duration) {
        self.sleep(
            |channel| channels.clone().any(|it| it == channel),
            so_far.clamp(FIRST_LOOK, LONGEST_WAIT),
        );
    }

    /// It counts as asleep, or a slow network would make its host look short of cores.
    fn sleep(&self, is_heeded: impl Fn(usize) -> bool, longest: Duration) {
        self.region.futex(self.worker).sleep(Sleep::Deep, Duration::ZERO, || {
            self.sockets.wait(is_heeded, longest);
            true
        });
    }

    /// For a worker that is about to end: returns once the peers can get every report without it.
    pub fn finish(&self) {
        while self.sockets.sockets.iter().any(|socket| socket.outgoing.lock().owed > 0) {
            self.wait();
        }
    }
}

impl Transport for WorkerTransport<'_> {
    fn send(&mut self, channel: usize, frame: &[u8]) {
        let (socket, mut rest) = (self.sockets.of(channel), frame);
        self.region.count_frame(frame.len());
        let mut outgoing = socket.outgoing.lock();
        while !rest.is_empty() {
            let record = outgoing.cipher.seal(&mut rest, &mut self.room);
            self.sockets.write(socket, &mut outgoing, record);
        }
        if has_report(frame) {
            outgoing.owed = outgoing.backlog.len();
        }
    }

    fn receive(&mut self, channel: usize, frame: &mut Vec<u8>) -> bool {
        let Socket { file, incoming, .. } = self.sockets.of(channel);
        let incoming = &mut *incoming.lock();
        while let Some(length) = incoming.next_record(file) {
            let record = &mut incoming.bytes[incoming.opened..][..length];
            incoming.opened += length;
            match incoming.cipher.open(record, frame) {
                Ok(true) => return true,
                Ok(false) => {}
                // Both hosts see the link close, and end the epoch.
                Err(Forged) => {
                    incoming.is_forged = true;
                    _ = net::shutdown(file, Shutdown::Both);
                }
            }
        }
        false
    }

    fn has_input(&self, channel: usize) -> bool {
        let Socket { file, incoming, .. } = self.sockets.of(channel);
        incoming.lock().next_record(file).is_some()
    }
}

#[cfg(test)]
mod tests;
