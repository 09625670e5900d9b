//! Which of a host's tasks takes the mail for each LP of the model.

use warpsim_model::LpId;

use crate::directory::Directory;

/// Which task takes the mail for each LP of the model.
pub(crate) struct Routes {
    pub directory: Directory,
    /// The tasks from this one on are links.
    pub first_link: usize,
    /// The first LP of this host, and how many the model has.
    pub first_lp: u32,
    pub all_lps: u32,
}

impl Routes {
    #[inline(always)]
    pub fn task_of(&self, lp: LpId) -> usize {
        self.directory.find(lp) as usize
    }

    /// Whether the mail for this task leaves the host.
    #[inline(always)]
    pub fn is_link(&self, task: usize) -> bool {
        task >= self.first_link
    }

    /// Whether this host has the LP.
    #[inline(always)]
    pub fn is_here(&self, lp: LpId) -> bool {
        lp.0 < self.all_lps && !self.is_link(self.task_of(lp))
    }
}
