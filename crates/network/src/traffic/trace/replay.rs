//! A schedule as the program of a job. A message's tag is the number of the operation that sends it.

use warpsim_model::{Bandwidth, Bytes, Random, Time};

use super::operation::OpId;
use super::order::{Order, Progress};
use super::schedule::Schedule;
use crate::host_costs::HostCosts;
use crate::servers::Servers;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::host::Host;
use crate::traffic::job::{Job, News, Program, Task};
use crate::traffic::members::Members;
use crate::traffic::volume::{LONGEST, Volume};

pub struct Replay {
    pub schedule: Schedule,
    members: Members,
    servers: Servers,
    costs: HostCosts,
    /// Of the transport.
    mtu: Bytes,
    header: Bytes,
    acknowledges: bool,
}

/// What one rank tells another about an operation.
#[derive(Clone, Copy)]
pub enum Notice {
    /// Its message has been taken, so it has finished.
    Taken,
    /// Something that it waits for has happened.
    Input,
    /// It is a send that has started. This gives messages their order.
    Sent,
}

impl Notice {
    pub fn number(self, op: OpId) -> u32 {
        (self as u32) << OpId::BITS | op.0
    }

    pub fn of(number: u32) -> (Self, OpId) {
        let kind = [Self::Taken, Self::Input, Self::Sent][(number >> OpId::BITS) as usize];
        (kind, OpId(number % (1 << OpId::BITS)))
    }
}

impl Replay {
    pub fn job(schedule: Schedule, entry: &Blueprint) -> Job<Self> {
        let (ranks, volume) = (schedule.header().ranks, schedule.header().volume);
        let volume = Volume { start: entry.start, end: entry.start + (volume.end - volume.start), ..volume };
        let replay = Self {
            schedule,
            members: entry.members.clone(),
            servers: entry.servers().clone(),
            costs: *entry.host_costs(),
            mtu: entry.mtu(),
            header: entry.header(),
            acknowledges: entry.acknowledges(),
        };
        let job = Job::new(replay, ranks, 1, volume, entry);
        // It has no collectives, so it copies only between the ranks of an endpoint.
        entry.is_job.set(entry.members.slots().are_several());
        entry.allow_shared_endpoints();
        job
    }

    /// How long a message takes to leave by a link.
    pub fn wire_time(&self, size: Bytes, link: Bandwidth) -> Time {
        link.time_for(Bytes(size.0 + size.0.div_ceil(self.mtu.0) * self.header.0)).min(LONGEST)
    }

    /// How long it takes to be copied, or to leave through a scale-up switch, if that is its way between two ranks.
    pub fn time_within_server(&self, from: u32, to: u32, size: Bytes) -> Option<Time> {
        let [from, to] = [from, to].map(|rank| self.members.at(rank));
        if from == to && self.members.slots().are_several() {
            return Some(self.costs.copying(size));
        }
        Some(self.servers.switch_between(from, to)?.bandwidth.time_for(size).min(LONGEST))
    }

    /// Whether what two ranks send each other is acknowledged.
    pub fn acknowledges(&self, rank: u32, peer: u32) -> bool {
        let [own, other] = [rank, peer].map(|rank| self.members.at(rank));
        self.acknowledges
            && !(own == other && self.members.slots().are_several())
            && self.servers.through_switch(own, other).is_none()
    }

    /// The rank that a notice goes to.
    pub fn rank_for(&self, notice: Notice, op: OpId) -> u32 {
        match notice {
            Notice::Taken | Notice::Input => self.schedule.rank(op),
            Notice::Sent => self.schedule.destination(op),
        }
    }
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
            Some((self.schedule.rank(op), self.schedule.action(op).message()?.0))
        })
    }
}
