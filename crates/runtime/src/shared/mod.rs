//! The memory that a host's processes share.
//!
//! The workers keep the simulation in a [`SharedHeap`], which the host's own process never sees. It shares a
//! [`Region`] with them: a [`Futex`] to wake each, and a few counters.

mod arena;
mod checkpoint_request;
mod futex;
mod granules;
pub(crate) mod heap;
mod mapping;
pub(crate) mod undo;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub(crate) use arena::allocated_bytes;
pub(crate) use checkpoint_request::CheckpointRequest;
pub(crate) use futex::{Futex, Sleep};
pub(crate) use granules::{AddressSpace, COLLAPSE, GRANULE, Pages, shared_slice};
pub(crate) use heap::SharedHeap;
use mapping::Mapping;
use warpsim_engine::current_event::CurrentEvent;

/// Words in a pair of cache lines, which is what processors fetch together.
const LINE: usize = 16;

/// The host's counters, each on a line of its own. Then comes a line for each worker.
enum Line {
    CheckpointRequest,
    Crowding,
    Frames,
    Progress,
    LoadReading,
    FirstWorker,
}

/// One epoch's shared memory. A new epoch gets a new one, so nothing stale can reach it.
pub(crate) struct Region {
    mapping: Mapping,
    workers: usize,
}

impl Region {
    pub fn create(workers: usize) -> io::Result<Self> {
        let words = (Line::FirstWorker as usize + workers) * LINE;
        Ok(Self { mapping: Mapping::create(workers * 2 * LINE, words)?, workers })
    }

    /// Opens the region that another process [offers](Self::path).
    pub fn open(path: &Path, workers: usize) -> io::Result<Self> {
        Ok(Self { mapping: Mapping::open(path, workers * 2 * LINE)?, workers })
    }

    pub fn path(&self) -> PathBuf {
        self.mapping.path()
    }

    pub fn workers(&self) -> usize {
        self.workers
    }

    /// What a worker sleeps on.
    pub fn futex(&self, worker: usize) -> Futex<'_> {
        Futex(&self.mapping.futexes()[worker * 2 * LINE])
    }

    /// See [`Futex::wake_some`].
    pub fn wake_workers(&self, depth: Sleep, wanted: usize) {
        Futex::wake_some((0..self.workers).map(|worker| self.futex(worker)), depth, wanted);
    }

    /// Notes that a frame of so many bytes is being sent.
    pub fn count_frame(&self, bytes: usize) {
        let line = self.line(Line::Frames as usize);
        line[0].fetch_add(bytes as u64, Relaxed);
        line[1].fetch_add(1, Relaxed);
    }

    /// The bytes and the frames that have been sent since this was last asked.
    pub fn take_sent(&self) -> (u64, u64) {
        [0, 1].map(|word| self.line(Line::Frames as usize)[word].swap(0, Relaxed)).into()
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
        &self.line(Line::Frames as usize)[2]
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

    #[inline]
    fn line(&self, line: usize) -> &[AtomicU64] {
        &self.mapping.words()[line * LINE..][..LINE]
    }
}
