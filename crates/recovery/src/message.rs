//! What hosts say to each other.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_engine::{Load, Totals};
use warpsim_model::Time;

use crate::relief::{Lag, Legacy};
use crate::{
    Action, Announcement, CheckpointId, Commit, Council, Ending, Epoch, HostId, PieceRange, Plan, Ports,
    Retention, Round, Stock, Trouble,
};

/// A message, numbered so that one that was overtaken can be dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Letter {
    pub(crate) incarnation: u64,
    pub(crate) number: u64,
    /// The sender's [`Node::age`](crate::Node::age).
    pub(crate) age: Duration,
    pub(crate) message: Message,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// "I lead." The weaker of two leaders follows the stronger.
    Hail { has_majority: bool },
    /// "I don't lead; that host does."
    Try(HostId),
    /// "I am too slow to lead; you do."
    Succeed(Legacy),
    /// A follower's heartbeat.
    Status(Status),
    /// A leader's heartbeat.
    Orders(Box<Orders>),
    /// "The run is over."
    Over(Ending),
    /// "Stay, for I am fetching the files."
    Collecting,
    /// "So I have heard."
    Farewell,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Status {
    Idle,
    Present(Round, Arc<Report>),
    Working(Round, Work),
}

impl Status {
    /// What can't wait for the next heartbeat, if it changes.
    pub fn gist(&self) -> Self {
        match self {
            Self::Working(round, work) => Self::Working(*round, Work { loads: None, ..work.clone() }),
            other => other.clone(),
        }
    }
}

/// An answer to a roll call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub stock: Stock,
    pub workers: u32,
    /// Whether it has been in a quorum since it started. Until then its disk may be old or empty.
    pub caught_up: bool,
    pub last_epoch: Option<Past>,
    pub ports: Option<Ports>,
    /// The council that its etcd member belongs to.
    pub council: Option<Council>,
}

/// What a host remembers of its last plan.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Past {
    pub run: Round,
    pub epoch: Epoch,
    pub recoveries: u32,
    pub moves: u32,
    pub members: usize,
    pub is_cold: bool,
}

impl Past {
    pub fn of(plan: &Plan) -> Self {
        let Plan { run, epoch, recoveries, moves, is_cold, .. } = *plan;
        Self { run, epoch, recoveries, moves, members: plan.members.len(), is_cold }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Work {
    pub pids: Option<Pids>,
    pub has_roster: bool,
    /// Parcels that are durable, of checkpoints that are not yet settled.
    pub stored: BTreeMap<Time, (Totals, PieceRange)>,
    pub recorded: Option<CheckpointId>,
    pub trouble: Option<Trouble>,
    pub lag: Lag,
    pub loads: Option<Arc<[Load]>>,
}

/// The processes of one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pids {
    /// Its own.
    pub host: u32,
    /// Its workers'.
    pub workers: Vec<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Orders {
    pub round: Round,
    pub duty: Duty,
    /// The latest, even if its round has ended, so that everyone gets to announce it.
    pub settled: Option<Settled>,
    pub council: Option<Council>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Duty {
    AnswerRollCall,
    StandBy,
    /// The plan and the roster are large, so they go only to those who lack them.
    Work {
        plan: Option<Arc<Plan>>,
        roster: Option<Arc<Vec<(HostId, Pids)>>>,
        record: Option<Commit>,
    },
}

/// A commit that is as safe as its epoch can make it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Settled {
    pub commit: Commit,
    pub announce: bool,
    pub retention: Retention,
}

/// Collects a node's actions, and numbers its letters.
pub(crate) struct Outbox {
    incarnation: u64,
    count: u64,
    pub age: Duration,
    pub actions: VecDeque<Action>,
}

impl Outbox {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, count: 0, age: Duration::ZERO, actions: VecDeque::new() }
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn send(&mut self, to: HostId, message: Message) {
        self.count += 1;
        let Self { incarnation, count: number, age, .. } = *self;
        self.act(Action::Send(to, Letter { incarnation, number, age, message }));
    }

    pub fn announce(&mut self, announcement: Announcement) {
        self.act(Action::Announce(announcement));
    }

    pub fn notice(&mut self, text: String) {
        self.announce(Announcement::Notice(text));
    }

    /// A number that no host has used before, as surely as incarnations are random.
    pub fn unique(&mut self) -> u64 {
        self.count += 1;
        self.incarnation.wrapping_add(self.count)
    }
}
