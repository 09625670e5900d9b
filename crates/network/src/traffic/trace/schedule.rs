//! A compiled trace, and the questions that ranks and reports ask of it.
//!
//! A rank asks about another's operation only through [`Schedule::rank`], [`Schedule::envelope`] and
//! [`Schedule::is_rendezvous`], unless the trace has triggers. So it leaves other ranks' records untouched.

use std::borrow::Cow;
use std::ops::Range;

use warpsim_model::{Bytes, SharedBytes};

use super::layout::{self, Compiled, Envelope, Header, Kind, Waiter};
use super::operation::{Action, Dependency, Milestone, OpId, Selector};

pub struct Schedule {
    compiled: Compiled,
    size: Bytes,
}

impl Schedule {
    pub fn new(bytes: &SharedBytes) -> Self {
        Self { compiled: Compiled::new(bytes), size: Bytes(bytes.len() as u64) }
    }

    pub fn header(&self) -> &Header {
        &self.compiled.header
    }

    /// The memory that it takes, once on each host.
    pub fn footprint(&self) -> Bytes {
        self.size
    }

    pub fn operations(&self) -> impl ExactSizeIterator<Item = OpId> + use<> {
        (0..self.compiled.records.len() as u32).map(OpId)
    }

    #[inline]
    pub fn action(&self, op: OpId) -> Action {
        layout::decode(self.compiled.envelopes.get(op.index()), self.compiled.records.get(op.index()))
    }

    /// How many dependencies an operation is the waiter of.
    #[inline]
    pub fn inputs(&self, op: OpId) -> u32 {
        self.compiled.records.get(op.index()).inputs
    }

    #[inline]
    pub fn belongs_to(&self, op: OpId, rank: u32) -> bool {
        let first = |rank: u32| self.compiled.first_operations.get(rank as usize);
        (first(rank)..first(rank + 1)).contains(&op.0)
    }

    /// The rank that an operation belongs to, by a binary search.
    pub fn rank(&self, op: OpId) -> u32 {
        let (mut rank, mut candidates) = (0, self.header().ranks);
        while candidates > 1 {
            let half = candidates / 2;
            rank += half * u32::from(self.compiled.first_operations.get((rank + half) as usize) <= op.0);
            candidates -= half;
        }
        rank
    }

    /// The places of a rank's [roots](Self::root).
    pub fn roots_of(&self, rank: u32) -> Range<usize> {
        let first = |rank: u32| self.compiled.first_roots.get(rank as usize) as usize;
        first(rank)..first(rank + 1)
    }

    /// One of the operations that wait only for their time. They are listed by rank and time.
    pub fn root(&self, place: usize) -> OpId {
        OpId(self.compiled.roots.get(place))
    }

    pub fn roots(&self) -> impl Iterator<Item = OpId> {
        (0..self.compiled.roots.len()).map(|place| self.root(place))
    }

    #[inline]
    fn all_waiters(&self, op: OpId) -> impl Iterator<Item = Waiter> {
        self.places_of_waiters(op).map(|place| self.compiled.waiters.get(place))
    }

    #[inline]
    fn places_of_waiters(&self, op: OpId) -> Range<usize> {
        let end = |op: usize| self.compiled.records.get(op).waiters_end as usize;
        op.index().checked_sub(1).map_or(0, end)..end(op.index())
    }

    #[inline]
    pub fn waiters(&self, op: OpId, milestone: Milestone) -> impl Iterator<Item = OpId> {
        let may_have_any = milestone != Milestone::Arrived || self.header().awaits_arrivals;
        let waiters = may_have_any.then(|| self.all_waiters(op)).into_iter().flatten();
        waiters.filter(move |waiter| waiter.milestone() == milestone).map(Waiter::op)
    }

    /// Whether anything waits for a flow to finish.
    pub fn is_awaited(&self, flow: OpId) -> bool {
        self.header().awaits_flows && self.waiters(flow, Milestone::Finished).next().is_some()
    }

    /// All dependencies, by what they are on.
    pub fn dependencies(&self) -> impl Iterator<Item = Dependency> {
        self.operations().flat_map(|on| {
            self.all_waiters(on).map(move |each| Dependency {
                on,
                milestone: each.milestone(),
                waiter: each.op(),
            })
        })
    }

    /// What an operation's `nth` input does: if the answer is that operation, it is ready, and if it is
    /// another, that one gets an input.
    pub fn released_by(&self, op: OpId, nth: u32) -> Option<OpId> {
        match self.action(op) {
            Action::Multishot => self
                .places_of_waiters(op)
                .nth(nth as usize - 1)
                .map(|place| self.compiled.waiters.get(place).op()),
            Action::Barrier { count } => (nth == count).then_some(op),
            _ => (nth == self.inputs(op)).then_some(op),
        }
    }

    pub fn is_send(&self, op: OpId) -> bool {
        matches!(self.compiled.envelopes.get(op.index()).kind, Kind::EagerSend | Kind::RendezvousSend)
    }

    /// The source and tag of a send's message.
    pub fn envelope(&self, op: OpId) -> Option<Selector> {
        let Envelope { tag, .. } = self.compiled.envelopes.get(op.index());
        self.is_send(op).then(|| Selector { source: self.rank(op), tag })
    }

    /// Whether it is a send that finishes only when a receive has taken its message.
    pub fn is_rendezvous(&self, op: OpId) -> bool {
        self.compiled.envelopes.get(op.index()).kind == Kind::RendezvousSend
    }

    pub fn line(&self, op: OpId) -> u32 {
        self.compiled.origins.get(op.index()).line
    }

    /// What its file calls it, which may be nothing.
    pub fn label(&self, op: OpId) -> Cow<'_, str> {
        let end = |op: usize| self.compiled.origins.get(op).label_end as usize;
        let start = op.index().checked_sub(1).map_or(0, end);
        String::from_utf8_lossy(&self.compiled.labels.bytes[start..end(op.index())])
    }
}
