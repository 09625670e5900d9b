//! The memory that a host's processes share.
//!
//! The workers keep the simulation in a [`SharedHeap`], which the host's own process never sees. It shares a
//! [`Region`] with them: a [`Futex`] to wake each, a [`Ring`] for the frames of each channel, and a few counters.

mod arena;
mod checkpoint_request;
mod futex;
mod granules;
pub(crate) mod heap;
mod mapping;
mod ring;
mod word;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering, fence};

pub(crate) use checkpoint_request::CheckpointRequest;
pub(crate) use futex::{Futex, Sleep};
pub(crate) use granules::{AddressSpace, COLLAPSE, GRANULE, shared_slice};
pub(crate) use heap::SharedHeap;
use mapping::Mapping;
pub(crate) use ring::Ring;
use warpsim_engine::current_event::CurrentEvent;
use word::LINE;

/// What all of a host's rings may take.
const RING_BUDGET: usize = 16 << 20;
/// The longest message in a ring.
pub(crate) const CHUNK_BYTES: usize = 32 << 10;

/// The host's counters, each on a line of its own. Then comes a line for each worker, and then the rings.
enum Line {
    CheckpointRequest,
    Crowding,
    Receiver,
    Progress,
    LoadReading,
    FirstWorker,
}

/// One epoch's shared memory. A new epoch gets a new one, so nothing stale can reach it.
pub(crate) struct Region {
    mapping: Mapping,
    workers: usize,
    /// The channels by which this host exchanges frames, ascending.
    channels: Vec<usize>,
}

impl Region {
    pub fn create(workers: usize, channels: Vec<usize>) -> io::Result<Self> {
        let rings = if channels.is_empty() { 0 } else { channels.len() + 1 };
        let words = (Line::FirstWorker as usize + workers) * LINE + rings * ring_words(channels.len());
        Ok(Self { mapping: Mapping::create((workers + 1) * 2 * LINE, words)?, workers, channels })
    }

    /// Opens the region that another process [offers](Self::path).
    pub fn open(path: &Path, workers: usize, channels: Vec<usize>) -> io::Result<Self> {
        Ok(Self { mapping: Mapping::open(path, (workers + 1) * 2 * LINE)?, workers, channels })
    }

    pub fn path(&self) -> PathBuf {
        self.mapping.path()
    }

    pub fn workers(&self) -> usize {
        self.workers
    }

    pub fn channels(&self) -> &[usize] {
        &self.channels
    }

    /// What a worker sleeps on.
    pub fn futex(&self, worker: usize) -> Futex<'_> {
        Futex(&self.mapping.futexes()[worker * 2 * LINE])
    }

    /// What the thread that passes on the workers' frames sleeps on.
    pub fn gateway(&self) -> Futex<'_> {
        self.futex(self.workers)
    }

    /// See [`Futex::wake_some`].
    pub fn wake_workers(&self, depth: Sleep, wanted: usize) {
        Futex::wake_some((0..self.workers).map(|worker| self.futex(worker)), depth, wanted);
    }

    /// The last worker to wait for frames.
    pub fn receiver(&self) -> &AtomicU64 {
        &self.line(Line::Receiver as usize)[0]
    }

    /// Wakes that worker, after a frame has been pushed.
    pub fn wake_receiver(&self) {
        fence(Ordering::SeqCst);
        let receiver = self.futex(self.receiver().load(Ordering::Relaxed) as usize);
        receiver.wake();
    }

    pub fn checkpoint_request(&self) -> CheckpointRequest<'_> {
        CheckpointRequest(&self.line(Line::CheckpointRequest as usize)[0])
    }

    /// How many workers are short of cores that other programs hold, and how many more sit out for that reason.
    pub fn crowded_workers(&self) -> &AtomicU64 {
        &self.line(Line::Crowding as usize)[0]
    }

    /// Whether the open round is a solo one.
    pub fn is_solo(&self) -> &AtomicU64 {
        &self.line(Line::Crowding as usize)[2]
    }

    pub fn resting_workers(&self) -> &AtomicU64 {
        &self.line(Line::Crowding as usize)[1]
    }

    /// When the host is next told of progress, in nanoseconds since the workers were forked.
    pub fn progress_due(&self) -> &AtomicU64 {
        &self.line(Line::Progress as usize)[0]
    }

    /// How many of the workers' checkpoints the host has finished with.
    pub fn stored_checkpoints(&self) -> &AtomicU64 {
        &self.line(Line::Progress as usize)[1]
    }

    /// When the load was last read, the rounds since, and the running totals that it is worked out from.
    pub fn last_load_reading(&self) -> &[AtomicU64; 7] {
        self.line(Line::LoadReading as usize).first_chunk().expect("a line is longer")
    }

    /// The nanoseconds for which the whole host has waited for frames.
    pub fn awaited_nanoseconds(&self) -> &AtomicU64 {
        &self.line(Line::Receiver as usize)[1]
    }

    /// Where a worker records which event it is handling, for the watchdog.
    pub fn current_event(&self, worker: usize) -> CurrentEvent<'_> {
        CurrentEvent(self.line(Line::FirstWorker as usize + worker).first_chunk().expect("a line is longer"))
    }

    /// The time that a worker has spent on safe events.
    pub fn safe_nanoseconds(&self, worker: usize) -> &AtomicU64 {
        &self.line(Line::FirstWorker as usize + worker)[LINE - 1]
    }

    /// The time that it has spent on all events.
    pub fn event_nanoseconds(&self, worker: usize) -> &AtomicU64 {
        &self.line(Line::FirstWorker as usize + worker)[LINE - 2]
    }

    /// The frames for all channels.
    pub fn outgoing(&self) -> Ring<'_> {
        self.ring(self.channels.len())
    }

    /// The frames from one.
    pub fn incoming(&self, channel: usize) -> Ring<'_> {
        self.ring(self.channels.binary_search(&channel).expect("frames come only by the host's channels"))
    }

    #[inline]
    fn line(&self, line: usize) -> &[AtomicU64] {
        &self.mapping.words()[line * LINE..][..LINE]
    }

    fn ring(&self, index: usize) -> Ring<'_> {
        let (first, words) =
            ((Line::FirstWorker as usize + self.workers) * LINE, ring_words(self.channels.len()));
        Ring::new(&self.mapping.words()[first + index * words..][..words])
    }
}

fn ring_words(channels: usize) -> usize {
    let bytes = (RING_BUDGET / (channels + 1)).clamp(8 * CHUNK_BYTES, 4 << 20);
    ring::HEADER + (1 << (bytes / 8).ilog2())
}

/// Zeroed words for a `loom` test.
#[cfg(test)]
fn loom_words(count: usize) -> std::sync::Arc<[loom::sync::atomic::AtomicU64]> {
    (0..count).map(|_| loom::sync::atomic::AtomicU64::new(0)).collect()
}
