//! Cutting neighbouring blocks afresh, between two rounds: one into several, or several into one.
//!
//! Only blocks with no open speculation are cut, so there is nothing to move but LPs and pending events. The whole
//! host waits while the LPs are moved. The events are many more, so each new block fetches its own, in its first turn.

use std::ops::Range;
use std::sync::Arc;

use warpsim_model::kernel::{Envelope, Key, LpSpan};
use warpsim_model::{Model, Time};

use super::lp::Lp;
use super::{Block, Turn};

impl<M: Model> Block<M> {
    /// Whether all that it has run is committed, and none of its LPs has failed.
    pub fn is_settled(&self) -> bool {
        self.history.open_steps() == 0
            && self.unconfirmed.footprint() == 0
            && self.first_trigger() == Key::MAX
    }

    /// About how many bytes a recut of it copies.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.lps[..]) + self.calendar.len() * size_of::<Envelope<M::Event>>()
    }

    /// Makes blocks with the given tasks and LPs from the `old` ones, which have the same LPs, no history, and
    /// no mail left to read. Both lists are ascending.
    pub fn recut(old: Vec<Self>, parts: &[(usize, Range<u32>)]) -> Vec<Self> {
        let load = old.iter().map(|block| block.load).sum::<u64>() / parts.len() as u64;
        let last_mark = old.iter().map(|block| block.last_mark).max().unwrap_or(0);
        let earliest = old.iter().map(|block| block.calendar.earliest().time()).min().unwrap_or(Time::MAX);
        let block = |(task, ids): &(usize, Range<u32>)| Self {
            calendar: old[0].calendar.empty_like(earliest),
            load,
            last_mark,
            event_time: old[0].event_time,
            ..Self::new(*task, ids.clone(), earliest, old[0].quota)
        };
        let mut new = Vec::from_iter(parts.iter().map(block));
        let (lps, calendars): (Vec<_>, Vec<_>) =
            old.into_iter().map(|block| (block.lps, block.calendar)).unzip();
        let (mut lps, calendars) = (lps.into_iter().flatten(), Arc::from(calendars));
        for block in &mut new {
            block.lps.reserve_exact(block.ids.len());
            block.lps.extend(lps.by_ref().take(block.ids.len()).map(|lp| Lp::new(lp.process)));
            block.inherited = Some(Arc::clone(&calendars));
        }
        new
    }

    /// Takes its own events from the calendars of the blocks that it was cut from.
    #[cold]
    pub(super) fn inherit_events(&mut self) {
        for calendar in self.inherited.take().iter().flat_map(|calendars| calendars.iter()) {
            let (own, mut events) = (LpSpan::from(self.ids.clone()), Vec::new());
            calendar.copy_events(|lp| own.holds(lp), &mut events);
            self.calendar.file(&events);
        }
    }
}

impl<M: Model> Turn<'_, M> {
    /// Frees what a [settled](Block::is_settled) block keeps for rollbacks, once its LPs' states no longer need that.
    pub fn drop_history(&mut self) {
        self.commit_before(Key::ZERO);
    }
}
