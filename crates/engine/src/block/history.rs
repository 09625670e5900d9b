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

use warpsim_model::{Effects, Envelope, Key, Model};

use super::Lp;
use super::page::{Before, LINES, Mark, Page, Status, Step, part};
use super::saving_time::SavingTime;
use crate::Ledger;

/// Saving or loading this many bytes of state takes about as long as running one quick event.
const BYTES_PER_EVENT: usize = 256;

/// A step's event, what its status was, and what it sent.
type Undone<'a, E> = (Envelope<E>, Status, &'a [Envelope<E>]);

pub(super) struct History<M: Model> {
    pages: Vec<Page<M>>,
    /// The slots of the pages that are in use, oldest first, and of the others.
    used: Vec<u32>,
    free: Vec<u32>,
    /// The slot of the page that is being written, if it has room.
    current: Option<u32>,
    pages_begun: u64,
    /// The number of the first page that had open steps, when fossils were last collected.
    first_open: u64,
    /// That of the pages in use, but for the current one.
    footprint: usize,
}

impl<M: Model> History<M> {
    pub fn new() -> Self {
        Self {
            pages: Vec::new(),
            used: Vec::new(),
            free: Vec::new(),
            current: None,
            pages_begun: 0,
            first_open: 0,
            footprint: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.used.is_empty()
    }

    /// How many steps are yet to be committed or undone.
    pub fn open_steps(&self) -> usize {
        self.used.iter().map(|&slot| self.pages[slot as usize].open as usize).sum()
    }

    /// Their events.
    pub fn open_events(&self) -> impl Iterator<Item = &Envelope<M::Event>> {
        let steps = self.used.iter().flat_map(|&slot| &self.pages[slot as usize].steps);
        steps.filter(|step| step.status.is_open()).map(|step| &step.envelope)
    }

    /// The bytes that it holds, and that its sends hold in someone's queue.
    pub fn footprint(&self) -> usize {
        self.footprint + self.current.map_or(0, |slot| self.pages[slot as usize].footprint())
    }

    #[inline]
    pub fn step(&self, mark: Mark) -> Option<&Step<M::Event>> {
        let page = self.pages.get(mark.slot())?;
        Some(&page.steps[page.line(mark)?])
    }

    /// The mark of an LP's last step that has not been undone.
    #[inline]
    fn latest(&self, lp: &Lp<M>) -> Mark {
        self.step(lp.mark).filter(|step| step.status == Status::Undone).map_or(lp.mark, |step| step.previous)
    }

    /// Prepares to undo the step that an LP is about to take. Returns the work that took too, in events.
    #[inline]
    pub fn save(&mut self, lp: &Lp<M>, time: &mut SavingTime) -> (Before, usize) {
        let counters = lp.process.counters;
        // The pages behind an open step are all there, but sharing too old a snapshot would keep many.
        let last = self.step(lp.mark).filter(|step| step.status == Status::Ran).and_then(|step| step.before);
        if let Some(last) = last.filter(|last| last.shares > 0 && last.snapshot_page >= self.first_open) {
            return (Before { counters, snapshot: None, shares: last.shares - 1, ..last }, 0);
        }
        let slot = self.current_slot();
        let page = &mut self.pages[slot as usize];
        let start = page.saved.len();
        let bytes = time.measure(|| {
            lp.process.take_snapshot(&mut page.saved).expect("states must be serialisable");
            page.saved.len() - start
        });
        let work = bytes / BYTES_PER_EVENT;
        let snapshot = Some(start.try_into().expect("a page's snapshots fit in 4 GiB"));
        (Before { counters, snapshot, snapshot_page: page.number, shares: work as u32 }, work)
    }

    /// Adds a step to an LP's history, and takes its observations. Its sends are only noted.
    #[inline]
    pub fn record(
        &mut self,
        lp: &mut Lp<M>,
        envelope: Envelope<M::Event>,
        status: Status,
        before: Option<Before>,
        effects: &mut Effects<M>,
    ) {
        let slot = self.current_slot();
        let page = &mut self.pages[slot as usize];
        let (sends, observations) = (page.sends.len() as u32, page.observations.len() as u32);
        page.sends.extend_from_slice(&effects.sends);
        effects.observations.drain(..).for_each(|observation| page.observations.push(observation));
        let previous = std::mem::replace(&mut lp.mark, page.next_mark(slot));
        page.steps.push(Step {
            envelope,
            status,
            previous: if previous == Mark::NOWHERE { Mark::BEGINNING } else { previous },
            before,
            sends: sends..page.sends.len() as u32,
            observations: observations..page.observations.len() as u32,
        });
        page.earliest = page.earliest.min(envelope.key);
        page.needs = page.needs.min(before.map_or(u64::MAX, |before| before.snapshot_page));
        page.open += 1;
        if page.steps.len() == LINES as usize {
            self.close_page();
        }
    }

    #[inline]
    fn current_slot(&mut self) -> u32 {
        self.current.unwrap_or_else(|| self.begin_page())
    }

    fn begin_page(&mut self) -> u32 {
        let slot = self.free.pop().unwrap_or_else(|| {
            assert!(self.pages.len() < Mark::NOWHERE.slot(), "the history has run out of marks");
            self.pages.push(Page::new());
            self.pages.len() as u32 - 1
        });
        self.pages[slot as usize].number = self.pages_begun;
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
        lp.mark = if status == Status::Deferred { step.previous } else { mark };
        page.open -= 1;
        Some((step.envelope, status, part(&page.sends, &step.sends)))
    }

    /// Makes a stale LP's state that after its last step. Returns the work that took, in events.
    pub fn coast_forward(&self, model: &M, lp: &mut Lp<M>, scratch: &mut Effects<M>) -> usize {
        let Some(undone) = self.step(lp.mark).filter(|step| step.status == Status::Undone) else { return 0 };
        let (mut mark, mut step, mut replay) = (lp.mark, undone, Vec::new());
        let (start, before) = loop {
            if let Some(before @ Before { snapshot: Some(start), .. }) = step.before {
                break (start as usize, before);
            }
            mark = step.previous;
            step = self.step(mark).expect("state is saved before the first step that can be undone");
            replay.push(&step.envelope);
        };
        let saved = &self.pages[mark.slot()].saved[start..];
        lp.process.restore(saved).expect("an LP's state must survive a trip through serde");
        lp.process.counters = before.counters;
        for envelope in replay.iter().rev() {
            if let Err(reason) = lp.process.handle(model, envelope, scratch) {
                panic!("a handler of {} is not deterministic: {reason}", model.name(envelope.to));
            }
            scratch.clear();
        }
        lp.mark = undone.previous;
        before.shares as usize + replay.len()
    }

    /// [Commits](Page::commit) the steps before `bound`, and frees the pages that no rollback can need.
    /// No LP may be stale.
    pub fn commit(&mut self, bound: Key, last_real: &mut Key, model: &M, ledger: &mut Ledger<M::Statistics>) {
        for &slot in &self.used {
            let page = &mut self.pages[slot as usize];
            if page.earliest < bound {
                page.commit(bound, last_real, model, ledger);
            }
        }
        self.free_pages();
    }

    fn free_pages(&mut self) {
        if self.current.is_some_and(|slot| self.pages[slot as usize].open == 0) {
            self.close_page();
        }
        let mut needed = u64::MAX;
        self.first_open = self.pages_begun;
        self.used.reverse();
        self.used.retain(|&slot| {
            let page = &mut self.pages[slot as usize];
            if page.open > 0 {
                (needed, self.first_open) = (needed.min(page.needs).min(page.number), page.number);
            }
            let is_needed = page.number >= needed;
            if !is_needed {
                self.footprint -= page.footprint();
                page.wipe();
                // One more edition would bring old marks back to life.
                self.free.extend((page.edition < u32::MAX).then_some(slot));
            }
            is_needed
        });
        self.used.reverse();
    }
}
