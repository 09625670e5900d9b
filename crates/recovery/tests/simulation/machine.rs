//! A simulated machine: a node, its workers, and a disk that loses what was not synced.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use warpsim_model::Time;
use warpsim_recovery::{CheckpointId, Commit, Input, Label, Node, Plan, Retention, Round, Stock};

#[derive(Default)]
pub struct Machine {
    pub process: Option<Process>,
    pub disk: Disk,
    /// An image of the disk from earlier on.
    pub backup: Disk,
    pub paused_until: Duration,
    /// Its workers get a quarter of the time that they want.
    pub is_slow: bool,
    pub disk_hangs: bool,
    pub cannot_start_workers: bool,
}

pub struct Process {
    pub node: Node,
    pub born: Duration,
    pub inbox: VecDeque<Input>,
    /// What the disk has yet to do, in order.
    pub chores: VecDeque<Chore>,
    pub shift: Option<Shift>,
    /// The token of the council that its etcd member is in.
    pub seat: Option<u64>,
    pub has_worked: bool,
}

pub struct Shift {
    pub plan: Arc<Plan>,
    /// How much longer it will wait for a peer.
    pub patience: Duration,
    pub age: Duration,
    /// The time that its machine has cost lately, by being slow.
    pub lost: Duration,
    /// Parcels that have been cut, and are not yet on all their disks.
    pub copying: VecDeque<Label>,
}

pub enum Chore {
    List(Round),
    Write(Label),
    Record(Commit),
    Prune(Retention),
}

#[derive(Clone, Default)]
pub struct Disk {
    /// Each parcel, and whether it is intact.
    pub parcels: BTreeMap<Label, bool>,
    /// Each record, unless it is damaged.
    pub commits: BTreeMap<CheckpointId, Option<Commit>>,
    pub has_joined: bool,
    pub published: Option<Vec<u8>>,
    /// Whether its host has given the run up because a handler does not return.
    pub has_named_runaway: bool,
}

impl Disk {
    pub fn perform(&mut self, chore: Chore) -> Option<Input> {
        match chore {
            Chore::List(round) => {
                let stock = Stock {
                    parcels: self.parcels.keys().copied().collect(),
                    commits: self.commits.values().flatten().cloned().collect(),
                    recorded: self.commits.keys().next_back().map_or(Time::ZERO, |last| last.time),
                    has_joined: self.has_joined,
                    rows: Vec::new(),
                };
                return Some(Input::Stock(round, stock));
            }
            Chore::Write(label) => _ = self.parcels.insert(label, true),
            Chore::Record(commit) => {
                self.commits.insert(commit.checkpoint, Some(commit.clone()));
                return Some(Input::Recorded(commit.checkpoint));
            }
            Chore::Prune(retention) => self.parcels.retain(|label, _| retention.keeps(label.checkpoint)),
        }
        None
    }

    /// Whether the parcel can be read. A torn one is found out, and removed.
    pub fn read(&mut self, label: &Label) -> bool {
        if self.parcels.get(label) == Some(&false) {
            self.parcels.remove(label);
        }
        self.parcels.contains_key(label)
    }
}

impl Machine {
    /// Cuts the power: the write in hand is torn, and those behind it are lost.
    pub fn crash(&mut self) {
        if let Some(Chore::Write(label)) = self.process.take().and_then(|mut dead| dead.chores.pop_front()) {
            self.disk.parcels.entry(label).or_insert(false);
        }
    }

    pub fn shift_in(&mut self, round: Round) -> Option<&mut Shift> {
        self.process.as_mut()?.shift.as_mut().filter(|shift| shift.plan.round == round)
    }
}

/// How far the workers of one round have come.
pub struct Progress {
    pub time: Time,
    pub cut_wanted: bool,
    pub halted: bool,
}
