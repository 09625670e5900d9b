//! What a block has done on speculation, and the means to undo it.
//!
//! All its LPs share one log, which is written, committed and freed a [page](super::page) at a time, in
//! order, without a look at any LP. An LP has only the [`Mark`] of its last step, and each step has the
//! mark of the one before.
//!
//! State is not logged write by write. It is saved whole, before the LP's first speculative event and
//! then about as often as the saving is paid for. To go back, the last snapshot is loaded and the events
//! since are run again with their effects thrown away, which is called *coasting forward*. That waits
//! until the state is needed, since one rollback is often followed by a deeper one. Until then the LP is
//! *stale*: its mark is that of the earliest step that was undone.
//!
//! While a block speculates, it keeps its last few pages even if all their steps are committed. So an LP that has
//! only an event or two in a round can share a snapshot from an earlier round.

use std::collections::VecDeque;

use warpsim_model::kernel::{Call, Effects, Envelope, Key, LpSpan, copy_fresh};
use warpsim_model::{LpId, Model};

use super::lp::Lp;
use super::page::{Before, Ends, LINES, Mark, Page, Status, Step};
use super::saving_time::SavingTime;
use crate::Ledger;
use crate::execution::Process;

/// An event that waits in a calendar's B-tree takes about so many times its size.
pub(super) const ROOM_IN_A_QUEUE: usize = 3;

/// Saving or loading this many bytes of state takes about as long as running one quick event.
const BYTES_PER_EVENT: usize = 256;
/// A snapshot is shared by one more step for each so many of its bytes.
const BYTES_PER_SHARE: usize = 64;
/// So many pages are begun between two sweeps for free ones.
const SWEEP_EVERY: u64 = 2;

/// A step's event, what its status was, and what it sent.
type Undone<'a, E> = (Envelope<E>, Status, &'a [Envelope<E>]);

/// The earliest key of the steps that an event at `key` undoes. A wake-up follows the [twins](crate::order) that have run.
#[inline(always)]
pub(super) fn first_undone_by(key: Key) -> Key {
    if key.is_wake_up() { key.next() } else { key }
}

pub(super) struct History<M: Model> {
    pages: Vec<Page<M>>,
    /// The slots of the pages that are in use, oldest first.
    used: Vec<u32>,
    /// Those of the others. The ones that have kept their room are last, and are taken first.
    free: VecDeque<u32>,
    /// The room that free pages have kept, in bytes.
    spare: usize,
    /// The slot of the page that is being written, if it has room.
    current: Option<u32>,
    pages_begun: u64,
    /// How many steps are yet to be committed or undone, and how many of the pages in use come before the first.
    open_steps: usize,
    settled: usize,
    /// As of the last sweep: how many pages had been begun, the first that had open steps, and the first that was kept
    /// in any case.
    swept_at: u64,
    first_open: u64,
    first_kept: u64,
    /// That of the pages in use, but for the current one.
    footprint: usize,
}

impl<M: Model> History<M> {
    pub fn new() -> Self {
        Self {
            pages: Vec::new(),
            used: Vec::new(),
            free: VecDeque::new(),
            spare: 0,
            current: None,
            pages_begun: 0,
            open_steps: 0,
            settled: 0,
            swept_at: 0,
            first_open: 0,
            first_kept: 0,
            footprint: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.used.is_empty()
    }

    /// How many steps are yet to be committed or undone.
    pub fn open_steps(&self) -> usize {
        self.open_steps
    }

    /// Their events.
    pub fn open_events(&self) -> impl Iterator<Item = &Envelope<M::Event>> {
        let steps = self.used.iter().flat_map(|&slot| &self.pages[slot as usize].steps);
        steps.filter(|step| step.status.is_open()).map(|step| &step.envelope)
    }

    /// The bytes that its pages in use hold, and that their sends hold in someone's queue.
    pub fn footprint(&self) -> usize {
        self.footprint + self.current.map_or(0, |slot| self.pages[slot as usize].footprint())
    }

    #[inline]
    pub fn step(&self, mark: Mark) -> Option<&Step<M::Event>> {
        let page = self.pages.get(mark.slot())?;
        Some(&page.steps[page.line(mark)?])
    }

    /// Whether an LP's state is that in which an event at `key` should find it, and it is not suspended.
    #[inline]
    pub fn is_ready(&self, lp: &Lp<M>, key: Key) -> bool {
        let is_before = |last: &Step<_>| last.envelope.key < first_undone_by(key);
        self.step(lp.mark)
            .is_none_or(|last| matches!(last.status, Status::Ran | Status::Committed) && is_before(last))
    }

    /// Whether an LP has taken a step at `key`, and not undone it.
    pub fn has_step_at(&self, lp: &Lp<M>, key: Key) -> bool {
        let mut steps = std::iter::successors(self.step(self.latest(lp)), |step| self.step(step.previous));
        steps.find(|step| step.envelope.key <= key).is_some_and(|step| step.envelope.key == key)
    }

    /// The mark of an LP's last step that has not been undone.
    #[inline]
    fn latest(&self, lp: &Lp<M>) -> Mark {
        self.step(lp.mark).filter(|step| step.status == Status::Undone).map_or(lp.mark, |step| step.previous)
    }

    /// Prepares to undo the step that an LP is about to take. Returns the work that took too, in events.
    #[inline(always)]
    pub fn save(&mut self, lp: &Lp<M>, time: &mut SavingTime) -> (Before, usize) {
        if let Some(&Step { before, status, .. }) = self.step(lp.mark) {
            // The pages behind an open step are all there, but sharing too old a snapshot would keep many.
            let oldest =
                if status == Status::Ran { self.first_open.min(self.first_kept) } else { self.first_kept };
            if before.shares > 0 && before.snapshot_page >= oldest {
                return (Before { snapshot: None, shares: before.shares - 1, ..before }, 0);
            }
        }
        let slot = self.current_slot();
        let page = &mut self.pages[slot as usize];
        let start = page.saved.len();
        let bytes = time.measure(|| {
            lp.process.take_snapshot(&mut page.saved);
            page.saved.len() - start
        });
        let (place, is_large) = page.file_snapshot(start);
        let shares = (bytes / BYTES_PER_SHARE) as u32;
        (
            Before { snapshot: Some(place), is_large, snapshot_page: page.number, shares },
            bytes / BYTES_PER_EVENT,
        )
    }

    /// Charges the step that is about to be recorded with the bytes by which it has made its LP grow.
    pub fn charge(&mut self, bytes: usize) {
        let slot = self.current_slot();
        self.pages[slot as usize].grown += bytes;
    }

    /// Adds a step to an LP's history, with a copy of its sends, and takes its observations.
    ///
    /// All workers may send to the same one, which can't refuse. So a send that leaves the `block` is also charged for
    /// each of the `rivals` that may do the same, and together they stay within one worker's limit.
    #[inline(always)]
    pub fn record(
        &mut self,
        lp: &mut Lp<M>,
        envelope: &Envelope<M::Event>,
        (status, before): (Status, Before),
        effects: &mut Effects<M>,
        last_real: Key,
        (block, rivals): (LpSpan, usize),
    ) {
        let slot = self.current_slot();
        let page = &mut self.pages[slot as usize];
        if !effects.observations.is_empty() {
            page.observations.append(&mut effects.observations);
        }
        for sent in &effects.sends {
            page.may_prolong_run |= sent.key.time() >= last_real.time();
            page.fan_in += if block.holds(sent.to) { 0 } else { rivals * ROOM_IN_A_QUEUE };
            page.sends.push(copy_fresh(sent));
        }
        let previous = std::mem::replace(&mut lp.mark, page.next_mark(slot));
        page.steps.push(Step {
            envelope: *envelope,
            status,
            previous: if previous == Mark::NOWHERE { Mark::BEGINNING } else { previous },
            before,
            ends: Ends { sends: page.sends.len() as u32, observations: page.observations.len() as u32 },
        });
        page.earliest = page.earliest.min(envelope.key);
        page.needs = page.needs.min(before.snapshot_page);
        page.open += 1;
        self.open_steps += 1;
        if page.steps.len() == LINES as usize {
            self.close_page();
        }
    }

    #[inline]
    fn current_slot(&mut self) -> u32 {
        self.current.unwrap_or_else(|| self.begin_page())
    }

    fn begin_page(&mut self) -> u32 {
        let slot = self.free.pop_back().unwrap_or_else(|| {
            assert!(self.pages.len() < Mark::NOWHERE.slot(), "the history has run out of marks");
            self.pages.push(Page::new());
            self.pages.len() as u32 - 1
        });
        let page = &mut self.pages[slot as usize];
        self.spare -= page.footprint();
        page.steps.reserve_exact(LINES as usize);
        page.number = self.pages_begun;
        self.pages_begun += 1;
        self.used.push(slot);
        *self.current.insert(slot)
    }

    fn close_page(&mut self) {
        self.footprint = self.footprint();
        self.current = None;
    }

    /// Undoes an LP's last step if it is at or after `key`. The state catches up later, in [`Self::coast_forward`].
    pub fn undo_from(&mut self, key: Key, lp: &mut Lp<M>) -> Option<Undone<'_, M::Event>> {
        let mark = self.latest(lp);
        let page = self.pages.get_mut(mark.slot())?;
        let line = page.line(mark)?;
        let step = Some(&mut page.steps[line]).filter(|step| step.envelope.key >= key)?;
        let status = std::mem::replace(&mut step.status, Status::Undone);
        assert!(status.is_open(), "the committed event at {:?} was rolled back", step.envelope.key);
        let envelope = step.envelope;
        let later =
            std::mem::replace(&mut lp.mark, if status == Status::Deferred { step.previous } else { mark });
        page.open -= 1;
        self.open_steps -= 1;
        if later != mark {
            self.free_own_snapshot(later);
        }
        Some((envelope, status, self.pages[mark.slot()].sends_of(line)))
    }

    /// Makes a stale LP's state that after its last step. Returns the work that took, in events.
    pub fn coast_forward(
        &mut self,
        lp: &mut Lp<M>,
        scratch: &mut Call<M>,
        enter_home: &dyn Fn(Option<LpId>),
    ) -> usize {
        let Some(undone) = self.step(lp.mark).filter(|step| step.status == Status::Undone) else { return 0 };
        let (mut mark, mut step, mut replay) = (lp.mark, undone, Vec::new());
        while step.before.snapshot.is_none() {
            mark = step.previous;
            step = self.step(mark).expect("state is saved before the first step that can be undone");
            replay.push(&step.envelope);
        }
        // Were states to follow their histories from arena to arena, each of those would grow to hold them.
        enter_home(Some(step.envelope.to));
        lp.process = Process::restore(self.pages[mark.slot()].snapshot(step.before));
        enter_home(None);
        for envelope in replay.iter().rev() {
            if let Err(reason) = lp.process.handle(envelope, scratch) {
                panic!("a handler of {} is not deterministic: {reason}", scratch.model.name(envelope.to));
            }
            scratch.effects.clear();
        }
        let work = step.before.shares as usize * BYTES_PER_SHARE / BYTES_PER_EVENT + replay.len();
        self.free_own_snapshot(std::mem::replace(&mut lp.mark, undone.previous));
        work
    }

    /// Frees the large snapshot that an LP's last steps share, when none of its steps can be undone any more.
    #[inline]
    pub fn free_shared_snapshot(&mut self, lp: &Lp<M>) {
        let mut mark = lp.mark;
        while let Some(step) =
            self.step(mark).filter(|step| step.before.is_large && step.before.snapshot.is_none())
        {
            mark = step.previous;
        }
        self.free_own_snapshot(mark);
    }

    /// Frees the snapshot of a step, if it has a large one.
    #[inline]
    fn free_own_snapshot(&mut self, mark: Mark) {
        if let Some(Before { snapshot: Some(place), is_large: true, .. }) =
            self.step(mark).map(|step| step.before)
        {
            let bytes = self.pages[mark.slot()].free_snapshot(place);
            self.footprint -= if self.current == Some(mark.slot() as u32) { 0 } else { bytes };
        }
    }

    /// [Commits](Page::commit) the steps before `bound`.
    pub fn commit(&mut self, bound: Key, last_real: &mut Key, model: &M, ledger: &mut Ledger<M::Statistics>) {
        for (place, &slot) in self.used.iter().enumerate().skip(self.settled) {
            let page = &mut self.pages[slot as usize];
            if page.earliest < bound {
                self.open_steps -= page.open as usize;
                page.commit(bound, last_real, model, ledger);
                self.open_steps += page.open as usize;
            }
            self.settled +=
                usize::from(place == self.settled && page.open == 0 && self.current != Some(slot));
        }
    }

    pub fn is_sweep_due(&self) -> bool {
        self.pages_begun >= self.swept_at + SWEEP_EVERY
    }

    /// Frees the pages that no rollback can need, but for the last few, which hold about `kept_bytes`. Free pages keep
    /// `spare_bytes` of room at most. No LP may be stale.
    pub fn sweep(&mut self, kept_bytes: usize, spare_bytes: usize) {
        if kept_bytes == 0 && self.current.is_some_and(|slot| self.pages[slot as usize].open == 0) {
            self.close_page();
        }
        let filled: usize = self.used.iter().map(|&slot| self.pages[slot as usize].filled()).sum();
        let kept = (kept_bytes * self.used.len() / filled.max(1)) as u64;
        self.first_kept = self.first_kept.max(self.pages_begun.saturating_sub(kept));
        (self.swept_at, self.first_open, self.settled) = (self.pages_begun, self.pages_begun, 0);
        let mut needed = self.first_kept;
        self.used.reverse();
        self.used.retain(|&slot| {
            let page = &mut self.pages[slot as usize];
            if page.open > 0 {
                (needed, self.first_open) = (needed.min(page.needs).min(page.number), page.number);
            }
            let is_needed = page.number >= needed || self.current == Some(slot);
            if !is_needed {
                self.footprint -= page.footprint();
                page.wipe();
                // One more edition would bring old marks back to life.
                if page.edition == u32::MAX {
                    page.release();
                } else if self.spare + page.footprint() <= spare_bytes {
                    self.spare += page.footprint();
                    self.free.push_back(slot);
                } else {
                    page.release();
                    self.free.push_front(slot);
                }
            }
            is_needed
        });
        self.used.reverse();
    }
}
