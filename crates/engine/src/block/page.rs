//! A page of the [history](super::history): a few steps, with all that they saved, sent and observed.

use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{Event, Model};

use crate::Ledger;
use crate::ledger::Counting;

/// How many steps a page holds.
pub(super) const LINES: u32 = 32;

/// Each of its lists keeps so much room, however little it last held.
const SPARE_BYTES: usize = 8 << 10;

/// A snapshot of this many bytes or more is *large*.
const LARGE_SNAPSHOT: usize = 2 << 10;

pub(super) struct Page<M: Model> {
    pub steps: Vec<Step<M::Event>>,
    pub sends: Vec<Envelope<M::Event>>,
    pub observations: Vec<M::Observation>,
    pub saved: Vec<u8>,
    /// Large snapshots are kept apart, so that each can be freed as soon as it is of no use. One step far ahead keeps
    /// all later pages, and with them the snapshots of every rollback meanwhile.
    apart: Vec<Box<[u8]>>,
    apart_bytes: usize,
    /// How many more copies of its sends it is charged for. See [`History::record`](super::history::History::record).
    pub fan_in: usize,
    /// The bytes that its steps' handlers have allocated.
    pub grown: usize,
    /// How many steps are open, and a key that none of those is before.
    pub open: u32,
    pub earliest: Key,
    /// Whether any of its steps may have sent a real event that is later than all that are known.
    pub may_prolong_run: bool,
    /// Pages are numbered in the order in which they were begun.
    pub number: u64,
    /// The first page that undoing any of its steps may have to read.
    pub needs: u64,
    /// How often it has been wiped.
    pub edition: u32,
}

/// Where a step is. The mark of a step that has been forgotten leads nowhere.
#[derive(Clone, Copy, Eq)]
#[repr(C)]
pub(super) struct Mark {
    place: u32,
    edition: u32,
}

/// As one word, since every safe event compares its LP's.
impl PartialEq for Mark {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        let word = |mark: &Self| u64::from(mark.edition) << 32 | u64::from(mark.place);
        word(self) == word(other)
    }
}

/// An event that an LP took on speculation.
pub(super) struct Step<E> {
    pub envelope: Envelope<E>,
    pub status: Status,
    /// The LP's step before this one.
    pub previous: Mark,
    pub before: Before,
    pub ends: Ends,
}

/// Where a step's parts of its page's lists end. They begin where those of the line before end.
#[derive(Clone, Copy, Default)]
pub(super) struct Ends {
    pub sends: u32,
    pub observations: u32,
}

/// What has become of a step. The first three are *open*.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Status {
    Ran,
    /// The LP found it impossible, and is suspended.
    Failed,
    /// The LP was already suspended, and only kept it.
    Deferred,
    Committed,
    Undone,
}

/// How to get back to the state before a step.
#[derive(Clone, Copy)]
pub(super) struct Before {
    /// Where the state is in the page's `saved`, or among its large snapshots. If it is in neither, an earlier step has it.
    pub snapshot: Option<u32>,
    pub is_large: bool,
    /// The number of the page that has the snapshot.
    pub snapshot_page: u64,
    /// How many more steps may share that snapshot.
    pub shares: u32,
}

impl Mark {
    /// That of an LP that has not speculated, or of whose speculation nothing is left.
    pub const NOWHERE: Self = Self { place: u32::MAX, edition: 0 };
    /// That of an LP with no steps, whose sends may still be unconfirmed.
    pub const BEGINNING: Self = Self { place: u32::MAX, edition: 1 };

    #[inline]
    pub fn slot(self) -> usize {
        (self.place / LINES) as usize
    }
}

impl Before {
    /// For a step that changed nothing, or is never to be undone.
    pub const NOTHING: Self = Self { snapshot: None, is_large: false, snapshot_page: u64::MAX, shares: 0 };
}

impl Status {
    #[inline]
    pub fn is_open(self) -> bool {
        !matches!(self, Self::Committed | Self::Undone)
    }
}

impl<M: Model> Page<M> {
    pub fn new() -> Self {
        Self {
            steps: Vec::new(),
            sends: Vec::new(),
            observations: Vec::new(),
            saved: Vec::new(),
            apart: Vec::new(),
            apart_bytes: 0,
            fan_in: 0,
            grown: 0,
            open: 0,
            earliest: Key::MAX,
            may_prolong_run: false,
            number: 0,
            needs: u64::MAX,
            edition: 0,
        }
    }

    /// The mark that its next step will have, if the page is in `slot`.
    #[inline]
    pub fn next_mark(&self, slot: u32) -> Mark {
        Mark { place: slot * LINES + self.steps.len() as u32, edition: self.edition }
    }

    /// Which of its steps a mark for its slot leads to.
    #[inline]
    pub fn line(&self, mark: Mark) -> Option<usize> {
        (mark.edition == self.edition).then_some((mark.place % LINES) as usize)
    }

    /// Where the lists ended before the step on `line`.
    #[inline]
    fn starts(&self, line: usize) -> Ends {
        self.steps.get(line.wrapping_sub(1)).map_or(Ends::default(), |step| step.ends)
    }

    /// What the step on `line` sent.
    #[inline]
    pub fn sends_of(&self, line: usize) -> &[Envelope<M::Event>] {
        &self.sends[self.starts(line).sends as usize..self.steps[line].ends.sends as usize]
    }

    /// Commits the steps before `bound`, which nothing can undo any more, as far as they are known to
    /// belong to the run: up to `last_real`, which they may raise.
    pub fn commit(&mut self, bound: Key, last_real: &mut Key, model: &M, ledger: &mut Ledger<M::Statistics>) {
        let (mut earliest, mut observed) = (Key::MAX, 0);
        for line in 0..self.steps.len() {
            let step = &mut self.steps[line];
            let (key, observations) = (step.envelope.key, observed..step.ends.observations as usize);
            observed = observations.end;
            if !step.status.is_open() {
                continue;
            }
            // A real event that is final belongs to the run, because a maintenance event may send one
            // only once it is known to belong to the run itself.
            let belongs = !step.envelope.event.is_maintenance() || key <= *last_real;
            if key >= bound || step.status != Status::Ran || !belongs {
                earliest = earliest.min(key);
                continue;
            }
            step.status = Status::Committed;
            self.open -= 1;
            ledger.totals.count(&step.envelope);
            *last_real = key.max(*last_real);
            if self.may_prolong_run {
                let real_sends = self.sends_of(line).iter().filter(|sent| !sent.event.is_maintenance());
                *last_real = real_sends.fold(*last_real, |last, sent| last.max(sent.key));
            }
            for &observation in &self.observations[observations] {
                model.tally(observation, &mut ledger.output);
            }
        }
        self.earliest = earliest;
    }

    /// Files the snapshot that has just been added to `saved` from `start` on. Returns its place, and whether it is large.
    #[inline(always)]
    pub fn file_snapshot(&mut self, start: usize) -> (u32, bool) {
        let bytes = self.saved.len() - start;
        if bytes < LARGE_SNAPSHOT {
            return (start as u32, false);
        }
        let earlier = self.saved[..start].to_vec();
        let mut snapshot = std::mem::replace(&mut self.saved, earlier);
        snapshot.drain(..start);
        self.apart.push(snapshot.into());
        self.apart_bytes += bytes;
        (self.apart.len() as u32 - 1, true)
    }

    /// The bytes that begin with the snapshot of one of its steps.
    pub fn snapshot(&self, before: Before) -> &[u8] {
        let place = before.snapshot.expect("the step has a snapshot") as usize;
        if before.is_large { &self.apart[place] } else { &self.saved[place..] }
    }

    /// Frees a large snapshot, and returns its size.
    pub fn free_snapshot(&mut self, place: u32) -> usize {
        let bytes = std::mem::take(&mut self.apart[place as usize]).len();
        self.apart_bytes -= bytes;
        bytes
    }

    /// The bytes of its lists that are filled.
    pub fn filled(&self) -> usize {
        size_of_val(&self.steps[..])
            + size_of_val(&self.sends[..])
            + size_of_val(&self.observations[..])
            + self.saved.len()
            + self.apart_bytes
    }

    /// The memory that it holds, filled or not, and that its sends hold in the mail and in someone's queue.
    #[inline]
    pub fn footprint(&self) -> usize {
        fn room<T>(list: &Vec<T>) -> usize {
            list.capacity() * size_of::<T>()
        }
        room(&self.steps)
            + room(&self.sends)
            + (2 * self.sends.len() + self.fan_in) * size_of::<Envelope<M::Event>>()
            + room(&self.observations)
            + room(&self.saved)
            + self.apart_bytes
            + self.grown
    }

    /// Gives back all the room of a page that has been [wiped](Self::wipe).
    pub fn release(&mut self) {
        *self = Self { edition: self.edition, ..Self::new() };
    }

    /// Forgets its steps, and keeps about as much room as they took.
    pub fn wipe(&mut self) {
        fn empty<T>(list: &mut Vec<T>) {
            list.shrink_to(4 * list.len() + SPARE_BYTES / size_of::<T>().max(1));
            list.clear();
        }
        self.steps.clear();
        empty(&mut self.sends);
        empty(&mut self.observations);
        empty(&mut self.saved);
        self.apart.clear();
        (self.apart_bytes, self.fan_in, self.grown) = (0, 0, 0);
        self.may_prolong_run = false;
        (self.earliest, self.needs, self.edition) = (Key::MAX, u64::MAX, self.edition + 1);
    }
}
