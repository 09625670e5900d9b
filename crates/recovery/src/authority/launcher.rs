//! The launcher's folder as the authority. The launcher syncs each commit there before it prints the line, and drops any line
//! below that, so a commit outlives the disks of all hosts.
//!
//! Its own disk may come back old like any other. So most of the hosts record each commit too, and a launcher that has found
//! its record on the disk must catch up from them once. From then on, each host that it starts catches up from it.
//! No host takes its word for any other, which a later launcher may have started.

use warpsim_catalog::{CommitDelta, RunId};

use super::{Authority, Heard, Holdup, Latest, hosts};
use crate::context::Context;
use crate::leader::epoch::Epoch;

/// How many machines' disks may come back old or empty along with the launcher's.
const LOST_DISKS: usize = 2;

pub(super) struct Launcher(pub RunId);

impl Authority for Launcher {
    fn latest(&mut self, _: &mut Epoch, heard: &Heard, cx: &mut Context) -> Result<Latest, Holdup> {
        // So many share three machines with any majority.
        let all = cx.config.host_count();
        let disks = all.min(all.div_ceil(2) + cx.config.most_hosts_on(LOST_DISKS));
        heard.unless_taken_over(hosts::check(heard, disks, cx.config), cx)?;
        Ok(Latest { run: self.0, time: heard.floor })
    }

    /// The launcher does that, when it is sent the line.
    fn raise(&mut self, _: &CommitDelta, _: &Epoch, _: &mut Context) -> Result<(), Holdup> {
        Ok(())
    }
}
