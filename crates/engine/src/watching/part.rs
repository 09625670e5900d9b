//! One part of a replay: some consecutive LPs, their events, and their watcher.

use std::ops::Range;

use warpsim_model::kernel::{Call, Effects, Envelope, Key, copy_fresh};
use warpsim_model::{FastPaths, LpId, Model, Output, Time, touch};

use super::watcher::Watcher;
use crate::Totals;
use crate::block::calendar::{Calendar, Room};
use crate::block::shard::{Checkpoint, OpenShard};
use crate::execution::Process;
use crate::fetch::fetch_ahead;
use crate::ledger::Counting;
use crate::lookahead::Lookaheads;

/// With so many events for each LP in a turn, it is quicker to fetch all their state than to wait for each piece.
const BUSY: u64 = 4;

pub(super) struct Part<M: Model, W: Watcher<M>> {
    ids: Range<u32>,
    lps: Vec<Process<M>>,
    calendar: Calendar<M::Event>,
    /// Whether its last turn was [`BUSY`].
    is_busy: bool,
    pub watcher: W,
    pub totals: Totals,
    /// The earliest event that it holds, or that it has sent in its last turn.
    pub next: Key,
    /// What it has sent to other parts, and what they have sent to it.
    pub outbox: Mail<M::Event, W::Note>,
    pub inbox: Mail<M::Event, W::Note>,
}

/// A parcel for or from each part.
pub(super) struct Mail<E, N> {
    pub parcels: Vec<Parcel<E, N>>,
    /// The parts whose parcels are not empty.
    pub in_use: Vec<usize>,
}

pub(super) struct Parcel<E, N> {
    events: Vec<Envelope<E>>,
    notes: Vec<N>,
}

/// What all parts read.
pub(super) struct Shared<'m, M> {
    pub model: &'m M,
    pub lookaheads: Lookaheads,
    /// The part that each LP is in.
    pub homes: Vec<u16>,
}

/// What a thread lends to the part whose turn it is. It stays in the cache, where a part's own would not.
pub(super) struct Scratch<M: Model, N> {
    effects: Effects<M>,
    /// The run has published its output, so this one is never read.
    output: Output<M::Statistics>,
    room: Room<M::Event>,
    /// The events for other parts, and the notes from them.
    leaving: Vec<Envelope<M::Event>>,
    notes: Vec<N>,
}

impl<M: Model, N> Scratch<M, N> {
    pub fn new(lps: u32) -> Self {
        let mut effects = Effects::new(lps);
        effects.keeps_observations = true;
        Self {
            effects,
            output: Output::default(),
            room: Room::default(),
            leaving: Vec::new(),
            notes: Vec::new(),
        }
    }
}

impl<E, N> Mail<E, N> {
    fn new(parts: usize) -> Self {
        let parcels = (0..parts).map(|_| Parcel { events: Vec::new(), notes: Vec::new() });
        Self { parcels: parcels.collect(), in_use: Vec::new() }
    }

    #[inline]
    fn open(&mut self, part: u16) -> &mut Parcel<E, N> {
        let parcel = &mut self.parcels[usize::from(part)];
        if parcel.events.is_empty() && parcel.notes.is_empty() {
            self.in_use.push(part.into());
        }
        parcel
    }
}

/// Each of these methods returns nothing if the model fails, which it did not in the run.
impl<M: Model, W: Watcher<M>> Part<M, W> {
    pub fn new(ids: Range<u32>, parts: usize, watcher: W, now: Time) -> Self {
        let (outbox, inbox) = (Mail::new(parts), Mail::new(parts));
        let (lps, calendar) = (Vec::with_capacity(ids.len()), Calendar::new(now));
        Self {
            ids,
            lps,
            calendar,
            is_busy: false,
            watcher,
            totals: Totals::default(),
            next: Key::MAX,
            outbox,
            inbox,
        }
    }

    pub fn start(
        &mut self,
        shared: &Shared<M>,
        Scratch { effects, output, leaving, .. }: &mut Scratch<M, W::Note>,
    ) -> Option<()> {
        for id in self.ids.clone().map(LpId) {
            let call = &mut Call { model: shared.model, effects, output };
            self.lps.push(Process::start(id, &shared.lookaheads, call).ok()?);
            self.pass_on(None, effects, leaving);
        }
        self.end_turn(leaving, shared);
        Some(())
    }

    /// Takes its LPs from a checkpoint, in place of starting them.
    pub fn load(&mut self, checkpoint: &Checkpoint) -> Option<()> {
        let mut shards = Vec::from_iter(checkpoint.shards.iter().filter(|shard| shard.overlaps(&self.ids)));
        shards.sort_by_key(|shard| shard.lps.start);
        for shard in shards {
            let OpenShard { processes, pending, ledger } = shard.open::<M>(checkpoint.time).ok()?;
            let own = shard.lps.clone().zip(processes).filter(|(id, _)| self.ids.contains(id));
            self.lps.extend(own.map(|(_, process)| process));
            pending
                .iter()
                .filter(|event| self.ids.contains(&event.to.0))
                .for_each(|it| self.calendar.push(it));
            if self.ids.contains(&shard.lps.start) {
                self.totals.merge(ledger.totals);
            }
        }
        self.next = self.calendar.earliest();
        (self.lps.len() == self.ids.len()).then_some(())
    }

    /// Reads its mail, and runs its events before the `horizon`.
    pub fn turn(
        &mut self,
        horizon: Key,
        shared: &Shared<M>,
        scratch: &mut Scratch<M, W::Note>,
    ) -> Option<()> {
        let (Scratch { effects, output, room, leaving, notes }, model) = (scratch, shared.model);
        self.calendar.swap_room(room);
        self.read_mail(notes);
        let events_before = self.totals.events();
        if self.is_busy {
            touch(&self.lps);
            self.lps.iter().for_each(|lp| model.fast_paths().warm_up(&lp.state));
            self.calendar.warm_up(horizon);
            self.watcher.warm_up();
        }
        while self.calendar.has_before(horizon) {
            // Moving it out of an `Option` takes unaligned reads, which wait for every earlier store.
            let event = *self.calendar.upcoming().last()?;
            self.calendar.pop_before(horizon);
            let upcoming = self.calendar.upcoming();
            fetch_ahead(model, |places| upcoming.iter().nth_back(places), &self.lps, self.ids.start);
            let lp = &mut self.lps[(event.to.0 - self.ids.start) as usize];
            lp.handle(&event, &mut Call { model, effects, output }).ok()?;
            self.totals.count(&event);
            self.pass_on(Some(&event), effects, leaving);
        }
        self.end_turn(leaving, shared);
        self.is_busy = self.totals.events() - events_before >= BUSY * self.lps.len() as u64;
        self.calendar.swap_room(room);
        output.spill();
        output.take_rows();
        Some(())
    }

    fn read_mail(&mut self, all_notes: &mut Vec<W::Note>) {
        // Other cores have written the parcels, and many reads at once take hardly longer than one.
        for parcel in self.inbox.in_use.iter().map(|&sender| &self.inbox.parcels[sender]) {
            touch(&parcel.events);
            touch(&parcel.notes);
        }
        for sender in self.inbox.in_use.drain(..) {
            let Parcel { events, notes } = &mut self.inbox.parcels[sender];
            self.calendar.extend(events);
            events.clear();
            all_notes.append(notes);
        }
        self.watcher.read(all_notes);
    }

    /// Shows the watcher what an event, or else the start of an LP, has done, and files what was sent.
    #[inline(always)]
    fn pass_on(
        &mut self,
        event: Option<&Envelope<M::Event>>,
        effects: &mut Effects<M>,
        leaving: &mut Vec<Envelope<M::Event>>,
    ) {
        self.watcher.watch(event, &effects.sends, &effects.observations);
        for sent in &effects.sends {
            if self.ids.contains(&sent.to.0) {
                self.calendar.push(sent)
            } else {
                leaving.push(copy_fresh(sent))
            }
        }
        effects.clear();
    }

    fn end_turn(&mut self, leaving: &mut Vec<Envelope<M::Event>>, shared: &Shared<M>) {
        self.next = leaving.iter().map(|sent| sent.key).fold(self.calendar.earliest(), Key::min);
        for sent in leaving.iter() {
            self.outbox.open(shared.homes[sent.to.index()]).events.push(*sent);
        }
        leaving.clear();
        for (to, note) in self.watcher.outbox().drain(..) {
            self.outbox.open(shared.homes[to.index()]).notes.push(note);
        }
    }
}
