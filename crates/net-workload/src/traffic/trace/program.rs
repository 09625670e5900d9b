//! A schedule as the program of a job. A message's tag is the number of the operation that sends it.

use warpsim_model::{Random, Time};

use super::operation::{Action, OpId};
use super::order::{Order, Progress};
use super::replay::{Notice, Replay};
use super::schedule::Schedule;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::host::Host;
use crate::traffic::job::{Job, News, Program, Task};
use crate::traffic::members::Members;
use crate::traffic::volume::Volume;

pub fn job(schedule: Schedule, nics: (u32, Members), entry: &Blueprint) -> Job<Replay> {
    let (ranks, volume) = (schedule.header().ranks, schedule.header().volume);
    let volume = Volume { start: entry.start, end: entry.start + (volume.end - volume.start), ..volume };
    let mut job = Job::new(Replay::new(schedule, nics, entry), ranks, 1, volume, entry);
    job.members = job.program.members.clone();
    // It has no collectives, so it copies only between the ranks of an endpoint.
    entry.is_job.set(entry.members.slots().are_several());
    entry.allow_shared_endpoints();
    job
}

impl Program for Replay {
    type Progress = Progress;

    fn begin(&self, _: u32) -> Progress {
        Progress::default()
    }

    fn idle_time(&self, rank: u32) -> Option<Time> {
        self.schedule.root(rank, 0).map(|(_, due)| due)
    }

    fn begin_turn(&self, progress: &mut Progress, host: &dyn Host) {
        progress.begin_turn(host);
    }

    fn next(&self, rank: u32, progress: &mut Progress) -> Option<(u32, Task)> {
        Order::new(self, rank, progress).next_task()
    }

    fn finish(&self, rank: u32, progress: &mut Progress, task: u32) {
        Order::new(self, rank, progress).finish(task);
    }

    fn addressee(&self, news: News) -> Option<u32> {
        let (notice, op) = match news {
            // That spares a look at another rank's operation.
            _ if !self.members.slots().are_several() => return Some(0),
            News::Begun => return None,
            News::Message(send) => (Notice::Sent, OpId(send)),
            News::Notice(number) => Notice::of(number),
        };
        Some(self.members.slot_of(self.rank_for(notice, op)))
    }

    fn hear(&self, rank: u32, progress: &mut Progress, news: News) {
        Order::new(self, rank, progress).hear(news);
    }

    /// None, since it has no collectives and a trace does not say who its partners are.
    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        std::iter::empty()
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let count = self.schedule.operations().len() as u64;
        // In most traces a third of the operations or more are sends.
        (0..count.min(32)).find_map(|_| {
            let op = OpId(random.below(count) as u32);
            let action = self.schedule.action(op);
            let nic = if let Action::Send { nic, .. } = action { nic } else { 0 };
            Some((self.place_of(self.schedule.rank(op), nic), self.place_of(action.message()?.0, nic)))
        })
    }
}
