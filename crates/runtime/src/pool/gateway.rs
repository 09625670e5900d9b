//! Carrying frames between a host's workers and its connections to other hosts.
//!
//! Workers make and read frames, and the host's process owns the sockets. Between them, frames pass through
//! rings in shared memory, in chunks, so a frame may be longer than its ring: one ring for all that is sent, and
//! one from each channel. A worker waits while the outgoing ring is full. Incoming frames wait in a backlog, which
//! is bounded because a peer gets at most one round of GVT and its `--memory` ahead of this host.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use crossbeam_utils::Backoff;
use warpsim_engine::worker::Transport;

use crate::shared::{CHUNK_BYTES, Region, Ring, Sleep};

/// How soon to try a full ring again.
const RETRY: Duration = Duration::from_micros(100);

/// A chunk's tag has whether it ends a frame, then its channel, and from this bit on the worker that sent it.
const WORKER_SHIFT: u32 = 18;

fn tag(worker: usize, channel: usize, is_last: bool) -> u32 {
    (worker as u32) << WORKER_SHIFT | (channel as u32) << 1 | u32::from(is_last)
}

/// Pushes as many of a frame's chunks as fit, from the byte `sent` on. Returns true if that was all.
fn push_chunks(ring: &mut Ring, (worker, channel): (usize, usize), frame: &[u8], sent: &mut usize) -> bool {
    loop {
        let end = frame.len().min(*sent + CHUNK_BYTES);
        if !ring.try_push(tag(worker, channel, end == frame.len()), &frame[*sent..end]) {
            return false;
        }
        *sent = end;
        if end == frame.len() {
            return true;
        }
    }
}

/// A worker's end.
pub(crate) struct WorkerTransport<'r> {
    pub region: &'r Region,
    pub worker: usize,
}

impl Transport for WorkerTransport<'_> {
    fn send(&mut self, channel: usize, frame: &[u8]) {
        let (mut ring, mut sent, backoff) = (self.region.outgoing(), 0, Backoff::new());
        while !push_chunks(&mut ring, (self.worker, channel), frame, &mut sent) {
            self.region.gateway().wake();
            if backoff.is_completed() {
                // It sleeps on its futex, so that it counts as asleep. Otherwise a slow network would make this host
                // look short of cores.
                self.region.futex(self.worker).sleep(Sleep::Deep, RETRY, || false);
            }
            backoff.snooze();
        }
        self.region.gateway().wake();
    }

    fn receive(&mut self, channel: usize, frame: &mut Vec<u8>) -> bool {
        let ring = self.region.incoming(channel);
        std::iter::from_fn(|| ring.pop(|_| &mut *frame)).any(|found| found == tag(0, channel, true))
    }

    fn has_input(&self, channel: usize) -> bool {
        !self.region.incoming(channel).is_empty()
    }
}

/// The host's end.
pub(crate) struct Gateway {
    /// By channel: the frames that did not fit in its ring, each with the bytes of it that did.
    backlogs: BTreeMap<usize, Mutex<Backlog>>,
    is_stopped: AtomicBool,
}

type Backlog = VecDeque<(Vec<u8>, usize)>;

impl Gateway {
    pub fn new(region: &Region) -> Self {
        let backlogs = region.channels().iter().map(|&channel| (channel, Mutex::default())).collect();
        Self { backlogs, is_stopped: AtomicBool::new(false) }
    }

    /// Hands the workers the next frame from `channel`.
    pub fn deliver(&self, region: &Region, channel: usize, frame: Vec<u8>) {
        self.backlog(channel).push_back((frame, 0));
        if !self.flush(region, channel) {
            region.gateway().wake();
        }
    }

    /// Moves what it can of a channel's backlog into its ring. Returns true if that was all.
    fn flush(&self, region: &Region, channel: usize) -> bool {
        let mut backlog = self.backlog(channel);
        if !backlog.is_empty() {
            let mut ring = region.incoming(channel);
            let mut push =
                |(frame, sent): &mut (Vec<u8>, _)| push_chunks(&mut ring, (0, channel), frame, sent);
            while backlog.pop_front_if(&mut push).is_some() {}
            region.wake_receiver();
        }
        backlog.is_empty()
    }

    fn backlog(&self, channel: usize) -> MutexGuard<'_, Backlog> {
        self.backlogs[&channel].lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Passes on the workers' frames, and retries the backlogs, until it is stopped.
    pub fn serve(&self, region: &Region, mut send_frame: impl FnMut(usize, &mut Vec<u8>)) {
        // Several workers may be sending by one channel, but each sends one frame at a time.
        let (ring, mut partial) = (region.outgoing(), vec![Vec::new(); region.workers()]);
        let worker_of = |tag: u32| (tag >> WORKER_SHIFT) as usize;
        while !self.is_stopped() {
            while let Some(found) = ring.pop(|found| &mut partial[worker_of(found)]) {
                let (worker, channel) = (worker_of(found), (found % (1 << WORKER_SHIFT)) as usize >> 1);
                if found == tag(worker, channel, true) {
                    send_frame(channel, &mut partial[worker]);
                    partial[worker].clear();
                }
            }
            let is_backed_up =
                self.backlogs.keys().filter(|&&channel| !self.flush(region, channel)).count() > 0;
            let is_new_backlog =
                || !is_backed_up && self.backlogs.keys().any(|&channel| !self.backlog(channel).is_empty());
            let at_most = if is_backed_up { RETRY } else { Duration::from_secs(1) };
            region
                .gateway()
                .sleep(Sleep::Light, at_most, || self.is_stopped() || !ring.is_empty() || is_new_backlog());
        }
    }

    pub fn stop(&self, region: &Region) {
        self.is_stopped.store(true, Relaxed);
        region.gateway().wake();
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use warpsim_model::mix;

    use super::*;

    #[test]
    fn frames_far_longer_than_a_ring_go_both_ways_whole_and_in_order() {
        let frames = [1, 20 << 20, CHUNK_BYTES, 13]
            .map(|length| Vec::from_iter((0..length).map(|i| mix(i as u64) as u8)));
        let region = Region::create(1, vec![7]).unwrap();
        let (gateway, mut worker) = (Gateway::new(&region), WorkerTransport { region: &region, worker: 0 });
        let (send, sent) = mpsc::channel();
        let mut received = vec![Vec::new(); frames.len()];
        std::thread::scope(|scope| {
            scope.spawn(|| {
                gateway.serve(&region, |channel, frame| send.send((channel, frame.clone())).unwrap())
            });
            frames.iter().for_each(|frame| worker.send(7, frame));
            sent.iter()
                .take(frames.len())
                .for_each(|(channel, frame)| gateway.deliver(&region, channel, frame));
            for frame in &mut received {
                while !worker.receive(7, frame) {
                    std::thread::yield_now();
                }
            }
            gateway.stop(&region);
        });
        assert!(received == frames);
    }

    #[test]
    fn long_frames_that_two_workers_send_by_one_channel_at_once_are_not_mixed() {
        let region = Region::create(2, vec![7]).unwrap();
        let (gateway, mut ring, mut sent) = (Gateway::new(&region), region.outgoing(), Vec::new());
        for (worker, is_last) in [(0, false), (1, false), (0, true), (1, true)] {
            assert!(ring.try_push(tag(worker, 7, is_last), &[worker as u8]));
        }
        gateway.serve(&region, |channel, frame| {
            sent.push((channel, frame.clone()));
            gateway.stop(&region);
        });
        assert_eq!(sent, [(7, vec![0, 0]), (7, vec![1, 1])]);
    }

    #[test]
    fn a_worker_that_waits_for_the_network_counts_as_asleep() {
        let region = Region::create(1, vec![7]).unwrap();
        let gateway = Gateway::new(&region);
        std::thread::scope(|scope| {
            let sender =
                scope.spawn(|| WorkerTransport { region: &region, worker: 0 }.send(7, &vec![0; 20 << 20]));
            while !region.futex(0).is_asleep() {
                std::thread::yield_now();
            }
            scope.spawn(|| gateway.serve(&region, |_, _| {}));
            sender.join().unwrap();
            gateway.stop(&region);
        });
    }
}
