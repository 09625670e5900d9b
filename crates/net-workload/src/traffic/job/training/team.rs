//! One rank that stands for its whole [team](crate::traffic::job::transformer::teams), on a host that only estimates.

use std::cell::Cell;

use warpsim_model::Time;

use super::computing::Work;
use super::executor::{Pace, Progress, Team};
use super::plan::Training;
use crate::traffic::job::program::Task;

impl Training {
    pub(super) fn team_of(&self, leader: u32) -> Team {
        let stragglers = self.grid.team(leader).filter(|&rank| self.pace(rank).slowdown > 1.0);
        let straggler =
            stragglers.max_by(|&one, &other| self.pace(one).load.total_cmp(&self.pace(other).load));
        Team { straggler, worked: [0.0; 2] }
    }

    /// Each computation takes as long as it does at the rank that is slowest at it.
    pub(super) fn next_task_of_team(&self, progress: &mut Progress) -> Option<(u32, Task)> {
        let (straggler, begun) = (progress.team.as_ref()?.straggler, Cell::new(Work::default()));
        let slowest = |work: Work| {
            begun.set(work);
            let busiest = Pace { load: self.pacers.busiest_load, slowdown: 1.0 };
            straggler
                .map(|rank| self.pace(rank))
                .filter(|slow| slow.time(work) > busiest.time(work))
                .unwrap_or(busiest)
        };
        let next = self.next_task(progress, &slowest);
        let (Work { own, routed }, worked) = (begun.get(), &mut progress.team.as_mut()?.worked);
        *worked = [worked[0] + own, worked[1] + routed];
        next
    }

    /// How long one of a team's ranks has computed.
    pub(super) fn computed_by(&self, rank: u32, &Team { worked: [own, routed], .. }: &Team) -> Time {
        Time(self.pace(rank).time(Work { own, routed }).round() as u64)
    }
}
