//! The memory that a host's workers and gateway share: for each of these *ports* a [`Ring`] of
//! incoming batches and a [`Bell`] to wake it, and for all of them one [`Board`] of GVT rounds.

mod bell;
mod board;
mod mapping;
mod ring;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

pub(crate) use bell::Bell;
pub(crate) use board::Board;
use mapping::Mapping;
pub(crate) use ring::Ring;
use warpsim_engine::BATCH_BYTES;
use warpsim_engine::breadcrumb::Breadcrumb;
use warpsim_engine::partition::HostPlan;

/// Words in a pair of cache lines, which is what processors fetch together.
const LINE: usize = 16;
/// What all of a host's rings may take. Every worker touches them all, so it counts as resident in each.
const RING_BUDGET: usize = 16 << 20;

/// One epoch's shared memory. A new epoch gets a new one, so nothing stale can reach it.
pub(crate) struct Region {
    mapping: Mapping,
    workers: usize,
    ports: usize,
}

impl Region {
    pub fn create(plan: &HostPlan) -> io::Result<Self> {
        let (workers, ports) = (plan.workers(), ports_of(plan));
        let words = LINE + Board::words(ports) + ports * ring_words(ports) + workers * LINE;
        Ok(Self { mapping: Mapping::create(ports * 2 * LINE, words)?, workers, ports })
    }

    /// Opens the region that another process [offers](Self::path).
    pub fn open(path: &Path, plan: &HostPlan) -> io::Result<Self> {
        let (workers, ports) = (plan.workers(), ports_of(plan));
        Ok(Self { mapping: Mapping::open(path, ports * 2 * LINE)?, workers, ports })
    }

    pub fn path(&self) -> PathBuf {
        self.mapping.path()
    }

    pub fn ports(&self) -> usize {
        self.ports
    }

    pub fn bell(&self, port: usize) -> Bell<'_> {
        Bell::new(&self.mapping.futexes()[port * 2 * LINE])
    }

    /// Set by the host to ask for a checkpoint, and cleared by the worker that passes the request on.
    pub fn cut_request(&self) -> &AtomicU64 {
        &self.mapping.words()[0]
    }

    /// How many ports are waiting for cores that other programs hold.
    pub fn crowded_ports(&self) -> &AtomicU64 {
        &self.mapping.words()[LINE / 2]
    }

    /// Where a worker marks the event in hand. These come last, with a line each.
    pub fn breadcrumb(&self, worker: usize) -> Breadcrumb<'_> {
        let line = self.mapping.words().rchunks(LINE).nth(worker);
        Breadcrumb(line.and_then(<[_]>::first_chunk).expect("each worker has a line"))
    }

    pub fn board(&self) -> Board<'_> {
        Board::new(&self.mapping.words()[LINE..][..Board::words(self.ports)], self.workers, self.ports)
    }

    pub fn ring(&self, port: usize) -> Ring<'_> {
        let words = ring_words(self.ports);
        Ring::new(&self.mapping.words()[LINE + Board::words(self.ports) + port * words..][..words])
    }
}

fn ports_of(plan: &HostPlan) -> usize {
    plan.workers() + usize::from(plan.has_gateway())
}

fn ring_words(ports: usize) -> usize {
    let bytes = (RING_BUDGET / ports).clamp(4 * BATCH_BYTES, 2 << 20);
    ring::HEADER + (1 << (bytes / 8).ilog2())
}

/// An atomic word. Rings and boards are generic over it so that `loom` can test them.
pub(crate) trait Word {
    fn load(&self, order: Ordering) -> u64;
    fn store(&self, value: u64, order: Ordering);
    fn fetch_add(&self, value: u64, order: Ordering) -> u64;
    fn fetch_or(&self, value: u64, order: Ordering) -> u64;
}

macro_rules! word {
    ($atomic:ty) => {
        impl Word for $atomic {
            #[inline]
            fn load(&self, order: Ordering) -> u64 {
                self.load(order)
            }

            #[inline]
            fn store(&self, value: u64, order: Ordering) {
                self.store(value, order)
            }

            #[inline]
            fn fetch_add(&self, value: u64, order: Ordering) -> u64 {
                self.fetch_add(value, order)
            }

            #[inline]
            fn fetch_or(&self, value: u64, order: Ordering) -> u64 {
                self.fetch_or(value, order)
            }
        }
    };
}

word!(AtomicU64);
#[cfg(test)]
word!(loom::sync::atomic::AtomicU64);

/// Zeroed words for a `loom` test.
#[cfg(test)]
fn loom_words(count: usize) -> std::sync::Arc<[loom::sync::atomic::AtomicU64]> {
    (0..count).map(|_| loom::sync::atomic::AtomicU64::new(0)).collect()
}
