//! A block's [groups](Group), from when they are gathered until they are disbanded. `journal/leaf-groups.md` has the reasons.
//!
//! While a block has any, its LPs and its calendar are not the whole truth. So it runs nothing but staged quanta, in each of
//! which every group has a turn, and it does not speculate. One wake-up at the end of the last quantum stands for all that they
//! hold. Whatever else needs the LPs or the events disbands them first: a checkpoint, a long window, a recut, or an event
//! that runs by itself.

use std::ops::Range;

use warpsim_model::kernel::{Contents, Key, Narrow};
use warpsim_model::{Group, Model};

pub(super) struct Groups<M: Model> {
    /// In the order of their LPs.
    pub list: Vec<Gathered<M>>,
    /// They hold nothing that is earlier than this.
    pub floor: Key,
}

pub(super) struct Gathered<M: Model> {
    /// By their places in the block: its switch, and then its endpoints.
    pub lps: Range<u32>,
    pub group: Box<dyn Group<M>>,
    pub is_kept: bool,
}

impl<M: Model> Default for Groups<M> {
    fn default() -> Self {
        Self { list: Vec::new(), floor: Key::MAX }
    }
}

impl<M: Model> Groups<M> {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// Gives up those whose switches are about to get what they can't take. The block's LPs begin at `first`.
    pub fn note_strangers(&mut self, due: &Contents<M::Event>, first: u32) {
        let Some(any) = self.list.first() else { return };
        let packets =
            due.arrivals.iter().filter(|it| !any.group.admits(&it.header)).map(|it| it.address().to());
        let events = due.events.iter().filter(|event| !event.key.is_wake_up()).map(|event| event.to);
        for to in Vec::from_iter(events.chain(packets)) {
            if let Ok(nth) = self.list.binary_search_by_key(&(to.0 - first), |it| it.lps.start) {
                self.list[nth].is_kept = false;
            }
        }
    }
}
