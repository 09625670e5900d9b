//! Getting events to their LPs: into a block's calendar, or through a port to another worker.

use warpsim_model::{Model, Time};

use super::Worker;
use crate::directory::Directory;
use crate::lookahead::holds;
use crate::partition::HostPlan;
use crate::wire::{self, Entry, Malformed};

/// Where an LP is.
#[derive(Clone, Copy)]
pub(super) enum Place {
    Block(u32),
    Port(u32),
}

/// Where every LP is, as the host's worker number `me` sees it.
pub(super) fn directory(plan: &HostPlan, me: usize) -> Directory<Place> {
    let gateway = Place::Port(plan.workers() as u32);
    let mut ranges = vec![(plan.lps().start, gateway)];
    for worker in 0..plan.workers() {
        if worker == me {
            ranges.extend((0..).zip(&plan.blocks[me][1..]).map(|(block, &end)| (end, Place::Block(block))));
        } else {
            ranges.push((plan.worker_lps(worker).end, Place::Port(worker as u32)));
        }
    }
    ranges.push((plan.all_lps(), gateway));
    Directory::new(ranges)
}

impl<M: Model> Worker<'_, M> {
    /// Takes a batch of events and anti-messages.
    pub fn handle_batch(&mut self, mut batch: &[u8]) -> Result<(), Malformed> {
        while !batch.is_empty() {
            let entry @ Entry { key, to, .. } = wire::take_entry(&mut batch)?;
            if key < self.horizon || key.time() == Time::MAX {
                return Err(Malformed::Time(key));
            }
            let is_mine = |lp| holds(&self.reach.worker, lp);
            let place = (is_mine(to) && !is_mine(key.sender())).then(|| self.directory.find(to));
            let Some(Place::Block(block)) = place else { return Err(Malformed::Route(key)) };
            match entry.open()? {
                Some(envelope) => self.blocks[block as usize].calendar.post(envelope),
                None => self.handle_anti_message(block as usize, to, key)?,
            }
        }
        Ok(())
    }

    /// Puts what handlers in `block` sent on its way.
    #[inline(never)]
    pub(super) fn dispatch(&mut self, block: usize) {
        let (home, sends) = (&mut self.blocks[block], &self.effects.sends);
        let lps = home.lps.clone();
        let (staying, leaving) = self.sieve.split(sends, |sent| holds(&lps, sent.to));
        home.calendar.extend(staying.iter().map(|&place| &sends[place as usize]));
        for sent in leaving.iter().map(|&place| &sends[place as usize]) {
            match self.directory.find(sent.to) {
                Place::Block(other) => self.blocks[other as usize].calendar.post(*sent),
                Place::Port(port) => {
                    self.outbox.push_event(port as usize, sent);
                    self.member.note_sent(sent.key, sent.to);
                }
            }
        }
        self.effects.sends.clear();
    }
}

/// Splits a list in two without a branch, since a wrong guess costs as much as filing an event.
#[derive(Default)]
pub(super) struct Sieve {
    places: Vec<u32>,
}

impl Sieve {
    /// The places of the items that pass, and of the rest. Both are in order.
    #[inline]
    fn split<T>(&mut self, items: &[T], passes: impl Fn(&T) -> bool) -> (&[u32], &[u32]) {
        if self.places.len() < 2 * items.len() {
            self.places.resize(2 * items.len(), 0);
        }
        let (passed, rest) = self.places.split_at_mut(items.len());
        let mut count = 0;
        for (place, item) in items.iter().enumerate() {
            (passed[count], rest[place - count]) = (place as u32, place as u32);
            count += usize::from(passes(item));
        }
        (&passed[..count], &rest[..items.len() - count])
    }
}
