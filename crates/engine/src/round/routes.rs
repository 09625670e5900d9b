//! Which of a host's tasks takes the mail for each LP of the model.

use warpsim_model::LpId;

use crate::gvt::Grid;
use crate::partition::HostPlan;
use crate::range_index::RangeIndex;

pub(crate) struct Routes {
    index: RangeIndex,
    /// The first tasks are the links for these channels, and the rest are blocks.
    channels: Vec<usize>,
    /// The end of each range of other hosts' LPs, and the link that leads there.
    remote: Vec<(u32, u32)>,
    all_lps: u32,
    /// The rank of each LP's host, and how many hosts there are.
    hosts: RangeIndex,
    host_count: usize,
    relays: bool,
}

impl Routes {
    /// It knows of no blocks until they are [set](Self::set_blocks).
    pub fn new(plan: &HostPlan, grid: &Grid) -> Self {
        Self {
            index: RangeIndex::new(Vec::new()),
            channels: grid.channels(plan.rank),
            remote: grid.remote_ranges(plan.rank, &plan.owners),
            all_lps: plan.owners.all_lps(),
            hosts: RangeIndex::new(plan.owners.iter().map(|(lps, rank)| (lps.end, rank as u32)).collect()),
            host_count: plan.host_count(),
            relays: grid.steps() > 1,
        }
    }

    /// From the end of each block's LPs, and its task.
    pub fn set_blocks(&mut self, blocks: impl Iterator<Item = (u32, usize)>) {
        let mut ranges = self.remote.clone();
        ranges.extend(blocks.map(|(end, task)| (end, task as u32)));
        ranges.sort_unstable();
        self.index = RangeIndex::new(ranges);
    }

    #[inline(always)]
    pub fn task_of(&self, lp: LpId) -> usize {
        self.index.find(lp) as usize
    }

    /// The same for a loop, which need not read where the index is again after each of its writes.
    #[inline(always)]
    pub fn finder(&self) -> impl Fn(LpId) -> usize {
        let find = self.index.finder();
        move |lp| find(lp) as usize
    }

    /// Gives the number of the mailbox for an LP: its link's task, or else the one after the links.
    #[inline(always)]
    pub fn mailboxes(&self) -> impl Fn(LpId) -> usize {
        let (task_of, links) = (self.finder(), self.links());
        // Whether an event leaves the host can't be foreseen, so it must take no branch.
        let clamp = move |task: usize| std::hint::select_unpredictable(task < links, task, links);
        move |lp| if links == 0 { 0 } else { clamp(task_of(lp)) }
    }

    /// How many of the first tasks are links.
    #[inline(always)]
    pub fn links(&self) -> usize {
        self.channels.len()
    }

    /// The channel of each link.
    pub fn channels(&self) -> &[usize] {
        &self.channels
    }

    /// Whether a link may lead to other hosts than its peer.
    pub fn relays(&self) -> bool {
        self.relays
    }

    pub fn host_count(&self) -> usize {
        self.host_count
    }

    /// The rank of the host that has the LP.
    #[inline(always)]
    pub fn host_of(&self, lp: LpId) -> usize {
        self.hosts.find(lp) as usize
    }

    /// Whether the model has such an LP.
    #[inline(always)]
    pub fn exists(&self, lp: LpId) -> bool {
        lp.0 < self.all_lps
    }

    /// Whether the mail for this task leaves the host.
    #[inline(always)]
    pub fn is_link(&self, task: usize) -> bool {
        task < self.links()
    }

    /// Whether this host has the LP.
    #[inline(always)]
    pub fn is_here(&self, lp: LpId) -> bool {
        self.exists(lp) && !self.is_link(self.task_of(lp))
    }
}
