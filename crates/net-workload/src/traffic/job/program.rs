//! What the ranks of a job are to do, as tasks that are handed out when they are ready.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Random, Summary, Time, Warning};

use super::split::Split;
use super::transformer::grid::Grid;
use crate::state::State;
use crate::traffic::collectives::collective::Collective;
pub use crate::traffic::collectives::group::Group;
use crate::traffic::host::{Activity, Host};
use crate::traffic::slots::LOCAL;
use crate::traffic::tally::{Tally, Totals};

/// The confirmation is a timer with the message's tag, which the sender so takes for a local message.
pub const CONFIRMED: u32 = LOCAL;

/// The order of a job's tasks. It makes them one at a time, so a job of any length takes the same memory.
pub trait Program: Send + Sync {
    /// How far one rank has got.
    type Progress: State;

    fn begin(&self, rank: u32) -> Self::Progress;

    /// Its ranks, if they form teams for each of which one can act.
    fn teams(&self) -> Option<&Grid> {
        None
    }

    /// Has a leader that has yet to begin act for its team.
    fn lead(&self, _progress: &mut Self::Progress) {}

    /// Takes a task that waits for no other, if there is one. It has a number that none under way at the rank has.
    fn next(&self, rank: u32, progress: &mut Self::Progress) -> Option<(u32, Task)>;

    /// The task with this number has finished.
    fn finish(&self, rank: u32, progress: &mut Self::Progress, task: u32);

    /// How long after the job's start a rank begins. One that only reacts to [news](Self::hear) never does.
    fn idle_time(&self, _rank: u32) -> Option<Time> {
        Some(Time::ZERO)
    }

    /// Something has happened at a rank. A program whose order depends on the time looks at the clock here.
    fn begin_turn(&self, _progress: &mut Self::Progress, _host: &dyn Host) {}

    /// The slot of the rank that is to [hear](Self::hear) of a notice or a message. A message that has none goes to the task
    /// with its tag.
    fn addressee(&self, _news: News) -> Option<u32> {
        None
    }

    fn hear(&self, _rank: u32, _progress: &mut Self::Progress, _news: News) {}

    /// A message has arrived, whether or not its task has begun.
    fn note_arrival(&self, _progress: &mut Self::Progress, _tag: u32) {}

    /// Whether each rank has a whole GPU to itself.
    fn has_gpus(&self) -> bool {
        false
    }

    /// Whether a message with [`CONFIRMED`] in its tag is confirmed to its sender as it arrives. Its other bits must then be
    /// no other message's tag, and an endpoint must have just one rank.
    fn confirms(&self) -> bool {
        false
    }

    /// How many iterations a rank has finished, if all that it does before the last has ended is the same for any number.
    fn iterations_done(&self, _progress: &Self::Progress) -> Option<u64> {
        None
    }

    /// Each rank's collectives and sends, of which it may leave out those that differ from another only in their tags.
    fn communications(&self) -> impl Iterator<Item = (u32, Task)>;

    /// The rank at a place in a group.
    fn member(&self, group: Group, place: u32) -> u32 {
        group.first + place * group.stride
    }

    /// The size of the next message of a rank's collective, if that has no [sizing](Self::sizing).
    fn message_size(&self, planned: Planned, _progress: &Self::Progress, _random: &mut Random) -> Bytes {
        planned.size
    }

    /// For a collective whose ranks have unequal vectors.
    fn largest_vector(&self, _task: &Task) -> Option<Bytes> {
        None
    }

    /// If the sizes of a collective's messages are the same each time: a number for [the rule](Self::size_by) that gives them.
    fn sizing(&self, _task: u32, _progress: &Self::Progress) -> Option<u8> {
        Some(0)
    }

    /// The size of a rank's message by such a rule.
    fn size_by(&self, _sizing: u8, _rank: u32, planned: Planned) -> Bytes {
        planned.size
    }

    /// What the timeline shows for the task with this number, which is just finishing.
    fn activity(&self, _progress: &Self::Progress, _number: u32, task: &Task) -> Option<Activity> {
        task.activity()
    }

    /// Adds what a rank has measured by itself, at the end of the run.
    fn close(&self, _progress: &Self::Progress, _tally: &mut Tally) {}

    /// The same for one of the ranks of a team, given its leader's progress. It returns how long that rank has computed.
    fn close_for(&self, _rank: u32, _progress: &Self::Progress, _tally: &mut Tally) -> Option<Time> {
        None
    }

    /// Finds the bubble in the time that its ranks do not compute, and what the rest is due to.
    fn divide(&self, _split: &mut Split, _totals: &Totals) {}

    /// What `warpsim check` says of it, besides its ranks and its algorithms.
    fn describe(&self) -> Vec<String> {
        Vec::new()
    }

    /// Adds what follows from the time of an iteration, which a job that did not finish lacks.
    fn add_figures(&self, _iteration: Option<Time>, _label: &str, _summary: &mut Summary) {}

    /// The ranks at the ends of a typical message.
    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)>;

    fn warnings(&self) -> Vec<Warning> {
        Vec::new()
    }

    /// The memory that it takes, where that is more than a few formulas.
    fn footprint(&self) -> Bytes {
        Bytes::ZERO
    }
}

/// What can happen at a rank, besides that a task finishes.
#[derive(Clone, Copy)]
pub enum News {
    Begun,
    /// All of the message with this tag has arrived.
    Message(u32),
    /// From a [`Task::Notify`].
    Notice(u32),
}

/// A message, as a collective's algorithm has it.
#[derive(Clone, Copy)]
pub struct Planned {
    /// The number of its task.
    pub task: u32,
    /// Those of its sender and its receiver in their group.
    pub places: [u32; 2],
    pub size: Bytes,
}

/// The first of the `next` so many tags in a row, out of `all` that are used in turn.
pub fn take_tags(next: &mut u32, count: u32, all: u32) -> u32 {
    let first = if *next + count > all { 0 } else { *next };
    *next = first + count;
    first
}

/// Messages find their tasks by their tags. Tasks that can be under way at a rank together have different ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub enum Task {
    /// A rank computes one thing at a time, in the order in which they become ready.
    Compute(Time),
    /// A computation on a processor that the program has found free.
    ComputeAtOnce(Time),
    /// Even if that is no time, it finishes only after what is already due.
    Wait(Time),
    /// Work that goes on beside the computations. Each resource does one thing at a time, in that order too.
    Occupy(Resource, Time),
    /// Each step's messages have the next tag.
    Collective {
        collective: Collective,
        group: Group,
        place: u32,
        first_tag: u32,
    },
    /// It finishes as it starts.
    Send {
        to: u32,
        size: Bytes,
        tag: u32,
    },
    /// A send through the fabric that finishes when all its packets have been acknowledged.
    Transfer {
        to: u32,
        size: Bytes,
        tag: u32,
    },
    Receive {
        tag: u32,
    },
    /// Waits for word that the rank's own message with this tag has arrived, in a program that [confirms](Program::confirms).
    Confirmation {
        tag: u32,
    },
    /// The end of a receive whose message the program has matched by itself.
    Received {
        since: Time,
    },
    /// Word to a rank, which takes no bandwidth, and as long as an idle path there. One that goes `ahead` comes no later than
    /// any message that follows it through the network. They are below 3 × 2²⁹.
    Notify {
        to: u32,
        notice: u32,
        ahead: bool,
    },
}

/// What a rank has besides the processor that computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
pub enum Resource {
    /// The CPU that drives a GPU.
    Host,
    Storage,
    Nic,
    ScaleUpPort,
}

/// When a rank's processor and each of its other resources are free.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Portable)]
pub struct Bookings {
    free_at: [Time; 5],
}

impl Bookings {
    /// Books the processor, or another resource, for the first free `time` from `now` on. Returns when that begins.
    pub fn book(&mut self, resource: Option<Resource>, now: Time, time: Time) -> Time {
        let free_at = &mut self.free_at[resource.map_or(0, |resource| resource as usize + 1)];
        let start = now.max(*free_at);
        *free_at = start.saturating_add(time);
        start
    }
}

impl Task {
    /// What the timeline shows for it.
    pub fn activity(&self) -> Option<Activity> {
        match self {
            Self::Compute(_) | Self::ComputeAtOnce(_) | Self::Occupy(..) => Some(Activity::Compute),
            Self::Collective { .. } => Some(Activity::Collective),
            Self::Receive { .. } | Self::Received { .. } => Some(Activity::Receive),
            Self::Wait(_)
            | Self::Send { .. }
            | Self::Transfer { .. }
            | Self::Confirmation { .. }
            | Self::Notify { .. } => None,
        }
    }

    pub fn resource(&self) -> Option<Resource> {
        if let Self::Occupy(resource, _) = *self { Some(resource) } else { None }
    }
}
