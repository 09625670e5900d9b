//! What every format is read into: operations, each at one rank, and what they wait for.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Time};

/// Operations are numbered in the order of their file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OpId(pub u32);

impl OpId {
    /// The rest of a tag's bits say what has happened to the operation.
    pub const BITS: u32 = 29;

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// Whom a message is from and its tag, or which messages a receive takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Selector {
    pub source: u32,
    pub tag: u32,
}

impl Selector {
    /// The wildcard.
    pub const ANY: u32 = u32::MAX;

    /// All those that take a message with this one. The first is itself.
    pub fn widened(self) -> [Self; 4] {
        let (source, tag) = (Self::ANY, Self::ANY);
        [self, Self { source, ..self }, Self { tag, ..self }, Self { source, tag }]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A message that needs no receive. It finishes when its source knows that it has arrived.
    Flow {
        to: u32,
        size: Bytes,
        not_before: Time,
    },
    /// An `eager` send finishes as it starts, and any other when a receive has taken its message.
    Send {
        to: u32,
        size: Bytes,
        tag: u32,
        eager: bool,
        cpu: u16,
        nic: u16,
    },
    Receive {
        selector: Selector,
        cpu: u16,
    },
    Compute {
        time: Time,
        cpu: u16,
    },
    /// A trigger that finishes at its `count`-th input.
    Barrier {
        count: u32,
    },
    /// A trigger that passes each input on to the next of those that wait for it.
    Multishot,
}

impl Action {
    /// The destination and size of what it sends.
    pub fn message(self) -> Option<(u32, Bytes)> {
        match self {
            Self::Flow { to, size, .. } | Self::Send { to, size, .. } => Some((to, size)),
            _ => None,
        }
    }

    pub fn is_trigger(self) -> bool {
        matches!(self, Self::Barrier { .. } | Self::Multishot)
    }

    pub fn not_before(self) -> Time {
        if let Self::Flow { not_before, .. } = self { not_before } else { Time::ZERO }
    }
}

pub struct Operation {
    pub action: Action,
    pub rank: u32,
    pub line: u32,
    /// How many dependencies it is the waiter of.
    pub inputs: u32,
    label_end: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Milestone {
    Started,
    Finished,
    /// All of its message has arrived. It is the destination that sees this.
    Arrived,
}

/// When the operation `on` reaches `milestone`, `waiter` gets an input.
#[derive(Clone, Copy)]
pub struct Dependency {
    pub on: OpId,
    pub milestone: Milestone,
    pub waiter: OpId,
}

/// A schedule while it is being read.
#[derive(Default)]
pub struct Draft {
    pub ranks: u32,
    pub operations: Vec<Operation>,
    pub dependencies: Vec<Dependency>,
    labels: String,
}

impl Draft {
    pub fn add(&mut self, action: Action, rank: u32, line: u32, label: &str) -> Result<OpId, String> {
        let id = OpId(self.operations.len() as u32);
        if id.0 >> OpId::BITS != 0 {
            return Err(format!("a trace can have {} operations at most", id.0));
        }
        self.labels.push_str(label);
        self.operations.push(Operation { action, rank, line, inputs: 0, label_end: self.labels.len() });
        Ok(id)
    }

    pub fn finish(self) -> Schedule {
        let Self { ranks, mut operations, mut dependencies, labels } = self;
        dependencies.sort_by_key(|dependency| dependency.on);
        let mut first_dependency = vec![0; operations.len() + 1];
        for dependency in &dependencies {
            operations[dependency.waiter.index()].inputs += 1;
            first_dependency[dependency.on.index() + 1] += 1;
        }
        (0..operations.len()).for_each(|op| first_dependency[op + 1] += first_dependency[op]);
        let numbered = (0..).map(OpId).zip(&operations);
        let free = numbered.filter(|(_, op)| op.inputs == 0 && !op.action.is_trigger());
        let mut roots: Vec<_> = free.map(|(id, op)| (op.rank, op.action.not_before(), id)).collect();
        roots.sort_unstable();
        let has_wildcards = operations.iter().any(|op| {
            matches!(op.action, Action::Receive { selector, .. } if selector.source.max(selector.tag) == Selector::ANY)
        });
        let roots = roots.into_iter().map(|(.., id)| id).collect();
        Schedule { ranks, operations, dependencies, first_dependency, roots, labels, has_wildcards }
    }
}

pub struct Schedule {
    pub ranks: u32,
    operations: Vec<Operation>,
    /// By what they are on, and then in the order of the file.
    pub dependencies: Vec<Dependency>,
    first_dependency: Vec<usize>,
    /// The operations that wait only for their time, by rank and time.
    pub roots: Vec<OpId>,
    labels: String,
    pub has_wildcards: bool,
}

impl Schedule {
    pub fn operations(&self) -> impl ExactSizeIterator<Item = (OpId, &Operation)> {
        self.operations.iter().enumerate().map(|(id, op)| (OpId(id as u32), op))
    }

    /// About how much memory it takes.
    pub fn footprint(&self) -> Bytes {
        let lists = size_of_val(&*self.operations)
            + size_of_val(&*self.dependencies)
            + size_of_val(&*self.first_dependency);
        Bytes((lists + size_of_val(&*self.roots) + self.labels.len()) as u64)
    }

    /// Where a rank's are among the [`Self::roots`].
    pub fn roots_of(&self, rank: u32) -> Range<usize> {
        let first = |rank| self.roots.partition_point(|&op| self[op].rank < rank);
        first(rank)..first(rank + 1)
    }

    fn dependencies_on(&self, op: OpId) -> &[Dependency] {
        &self.dependencies[self.first_dependency[op.index()]..self.first_dependency[op.index() + 1]]
    }

    pub fn waiters(&self, op: OpId, milestone: Milestone) -> impl Iterator<Item = OpId> {
        let dependencies = self.dependencies_on(op).iter();
        dependencies.filter(move |each| each.milestone == milestone).map(|each| each.waiter)
    }

    /// What an operation's `nth` input does: if the answer is that operation, it is ready, and if it is
    /// another, that one gets an input.
    pub fn released_by(&self, op: OpId, nth: u32) -> Option<OpId> {
        match self[op].action {
            Action::Multishot => self.dependencies_on(op).get(nth as usize - 1).map(|each| each.waiter),
            Action::Barrier { count } => (nth == count).then_some(op),
            _ => (nth == self[op].inputs).then_some(op),
        }
    }

    /// The source and tag of a send's message.
    pub fn envelope(&self, op: OpId) -> Option<Selector> {
        let Action::Send { tag, .. } = self[op].action else { return None };
        Some(Selector { source: self[op].rank, tag })
    }

    /// What its file calls it, which may be nothing.
    pub fn label(&self, op: OpId) -> &str {
        let start = op.index().checked_sub(1).map_or(0, |before| self.operations[before].label_end);
        &self.labels[start..self[op].label_end]
    }
}

impl std::ops::Index<OpId> for Schedule {
    type Output = Operation;

    fn index(&self, op: OpId) -> &Operation {
        &self.operations[op.index()]
    }
}
