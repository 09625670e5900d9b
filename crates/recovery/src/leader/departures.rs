//! Hosts that are to leave. The epoch ends at its next checkpoint, and in the next one they only serve their files. They are
//! let go once that has recorded a checkpoint, and the [keeper](crate::keeper) has seen that all is safe without them.

use super::{Leader, Phase};
use crate::context::Context;
use crate::message::Body;
use crate::{Announcement, Config, Ending, HostId, Move};

impl Leader {
    /// Whether no host would be left to lead.
    pub(super) fn are_all_leaving(&self, config: &Config) -> bool {
        self.followers.iter().all(|(&host, it)| it.status.knowledge.is_leaving || !config.is_voter(host))
    }

    /// The followers that are to leave, with their incarnations.
    fn leavers(&self) -> impl Iterator<Item = (HostId, u64)> {
        let leaving = self.followers.iter().filter(|(_, it)| it.status.knowledge.is_leaving);
        leaving.map(|(&host, it)| (host, it.incarnation))
    }

    pub(super) fn see_hosts_off(&mut self, cx: &mut Context) {
        let leaving = Vec::from_iter(self.leavers());
        let are_all = self.are_all_leaving(cx.config);
        // It is for a launcher to stop its run, or to find it other hosts.
        if leaving.is_empty() || are_all && cx.config.is_launched {
            return;
        } else if !are_all {
            leaving.iter().for_each(|&host| self.evictions.note_leaving(host, cx.out.age));
        } else {
            self.recall_leaving_hosts(cx);
        }
        let Phase::Epoch(epoch) = &mut self.phase else { return };
        let needed = Vec::from_iter(leaving.iter().map(|it| it.0).filter(|&host| epoch.plan.needs(host)));
        if !needed.is_empty() && !std::mem::replace(&mut epoch.is_handing_over, true) {
            epoch.end_at_next_checkpoint(cx.now);
            if !are_all {
                cx.out.announce(Announcement::Moving(Move::Leave(needed)));
            }
        }
    }

    /// Lets those go that the epoch can do without. The keeper must have seen that they are leaving.
    pub(super) fn let_hosts_go(&self, cx: &mut Context) {
        let Phase::Epoch(epoch) = &self.phase else { return };
        if !self.are_all_leaving(cx.config) {
            for (host, _) in self
                .leavers()
                .filter(|&(host, _)| !epoch.plan.needs(host) && epoch.keeper.can_do_without(host))
            {
                cx.out.send(host, Body::Finished(Ending::Left(true)));
            }
        }
    }

    /// Signals to all hosts never come at one instant. Those that got theirs first may be needed for the last commit.
    fn recall_leaving_hosts(&mut self, cx: &mut Context) {
        let is_out = |host: &HostId| self.evictions.is_leaving(*host);
        let recalled = Vec::from_iter(self.followers.keys().copied().filter(is_out));
        recalled.iter().for_each(|&host| self.evictions.forgive(host));
        if !recalled.is_empty() && matches!(&self.phase, Phase::Epoch(epoch) if !epoch.is_durable()) {
            self.change_view(true, cx);
        }
    }
}
