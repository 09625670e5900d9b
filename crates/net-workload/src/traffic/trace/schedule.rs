//! A compiled trace, and the questions that ranks and reports ask of it.
//!
//! A rank asks about another's operation only through [`Schedule::rank`], [`Schedule::envelope`] and
//! [`Schedule::is_rendezvous`], unless the trace has triggers or ranks share endpoints. So it leaves other ranks' records untouched.

use std::borrow::Cow;
use std::ops::Range;

use warpsim_model::{Bytes, SharedBytes, Time};

use super::format::Format;
use super::layout::{self, Extent, Header, INPUTS, Index, Kind, RECORD, Table, WAITERS_END};
use super::operation::{Action, Dependency, Milestone, OpId, Place, Selector};
use super::packed::Row;

/// The rank of every so many operations is noted, so that any other's is soon found.
const SIGNPOST_GAP: usize = 256;

pub struct Schedule {
    header: Header,
    extents: Vec<Extent>,
    signposts: Vec<u32>,
    tables: SharedBytes,
}

impl Schedule {
    pub fn new(bytes: &SharedBytes) -> Self {
        let (Index { header, extents }, tables) =
            postcard::take_from_bytes(bytes).expect("a compiled trace begins with its index");
        let (ranks, end) = extents.split_at(header.ranks as usize);
        let rank =
            |op| ranks.partition_point(|it| it.first_operation as usize <= op).saturating_sub(1) as u32;
        let signposts = (0..end[0].first_operation as usize + SIGNPOST_GAP).step_by(SIGNPOST_GAP).map(rank);
        Self { header, signposts: signposts.collect(), extents, tables: bytes.slice_ref(tables) }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The memory that it takes on a host that runs all its ranks.
    pub fn footprint(&self) -> Bytes {
        Bytes((self.tables.len() + size_of_val(&self.extents[..])) as u64)
    }

    pub fn operations(&self) -> impl ExactSizeIterator<Item = OpId> + use<> {
        (0..self.first_operation(self.header.ranks)).map(OpId)
    }

    pub fn operations_of(&self, rank: u32) -> impl ExactSizeIterator<Item = OpId> + use<> {
        (self.first_operation(rank)..self.first_operation(rank + 1)).map(OpId)
    }

    fn first_operation(&self, rank: u32) -> u32 {
        self.extents[rank as usize].first_operation
    }

    #[inline]
    pub fn belongs_to(&self, op: OpId, rank: u32) -> bool {
        (self.first_operation(rank)..self.first_operation(rank + 1)).contains(&op.0)
    }

    #[inline]
    pub fn rank(&self, op: OpId) -> u32 {
        let [least, most] = [0, 1].map(|next| self.signposts[op.index() / SIGNPOST_GAP + next] as usize);
        (least + self.extents[least + 1..most + 1].partition_point(|it| it.first_operation <= op.0)) as u32
    }

    #[inline]
    fn place(&self, op: OpId) -> Place {
        let rank = self.rank(op);
        Place { rank, index: op.0 - self.first_operation(rank) }
    }

    #[inline]
    fn table(&self, table: Table, rank: u32) -> &[u8] {
        &self.tables[self.extents[rank as usize].tables[table as usize]..]
    }

    #[inline]
    fn row<const COLUMNS: usize>(&self, table: Table, Place { rank, index }: Place) -> Row<'_, COLUMNS> {
        Row::of(self.table(table, rank), index as usize)
    }

    /// From a column of the row before an operation's, to that of its own.
    #[inline]
    fn span<const COLUMNS: usize>(&self, table: Table, column: usize, place: Place) -> Range<usize> {
        let end = |index| self.row::<COLUMNS>(table, Place { index, ..place }).get(column) as usize;
        place.index.checked_sub(1).map_or(0, end)..end(place.index)
    }

    fn kind(&self, op: OpId) -> Kind {
        Kind::of(self.row::<2>(Table::Envelopes, self.place(op)).get(0))
    }

    pub fn action(&self, op: OpId) -> Action {
        let place = self.place(op);
        layout::decode(
            self.row::<2>(Table::Envelopes, place).cells(),
            self.row::<RECORD>(Table::Records, place).cells(),
        )
    }

    /// The rank that a send or a flow goes to.
    pub fn destination(&self, op: OpId) -> u32 {
        self.action(op).message().map_or(0, |(to, _)| to)
    }

    /// How many dependencies an operation is the waiter of.
    pub fn inputs(&self, op: OpId) -> u32 {
        self.row::<RECORD>(Table::Records, self.place(op)).get(INPUTS) as u32
    }

    /// One of a rank's operations that wait only for their time, and that time. They are in its order.
    pub fn root(&self, rank: u32, index: u32) -> Option<(OpId, Time)> {
        (index < self.extents[rank as usize].roots).then(|| {
            let place = self.row::<1>(Table::Roots, Place { rank, index }).get(0);
            let op = OpId(self.first_operation(rank) + place as u32);
            (op, self.action(op).not_before())
        })
    }

    pub fn roots(&self) -> impl Iterator<Item = OpId> {
        (0..self.header.ranks).flat_map(move |rank| (0..).map_while(move |nth| Some(self.root(rank, nth)?.0)))
    }

    #[inline]
    fn waiter(&self, rank: u32, index: usize) -> (Milestone, OpId) {
        use Milestone::*;
        let [milestone, rank, place] = Row::<3>::of(self.table(Table::Waiters, rank), index).cells();
        (
            [Started, Finished, Arrived][milestone as usize],
            OpId(self.first_operation(rank as u32) + place as u32),
        )
    }

    #[inline]
    fn places_of_waiters(&self, op: OpId) -> (u32, Range<usize>) {
        let place = self.place(op);
        (place.rank, self.span::<RECORD>(Table::Records, WAITERS_END, place))
    }

    #[inline]
    pub fn all_waiters(&self, op: OpId) -> impl Iterator<Item = (Milestone, OpId)> {
        let (rank, places) = self.places_of_waiters(op);
        places.map(move |index| self.waiter(rank, index))
    }

    #[inline]
    pub fn waiters(&self, op: OpId, milestone: Milestone) -> impl Iterator<Item = OpId> {
        let may_have_any = match milestone {
            Milestone::Started => self.header.format == Format::Goal,
            Milestone::Finished => true,
            Milestone::Arrived => self.header.contents.awaits_arrivals,
        };
        let waiters = may_have_any.then(|| self.all_waiters(op)).into_iter().flatten();
        waiters.filter(move |waiter| waiter.0 == milestone).map(|(_, waiter)| waiter)
    }

    /// Whether anything waits for a flow to finish.
    pub fn is_awaited(&self, flow: OpId) -> bool {
        self.header.contents.awaits_flows && self.waiters(flow, Milestone::Finished).next().is_some()
    }

    /// All dependencies, by what they are on.
    pub fn dependencies(&self) -> impl Iterator<Item = Dependency> {
        self.operations().flat_map(|on| {
            self.all_waiters(on).map(move |(milestone, waiter)| Dependency { on, milestone, waiter })
        })
    }

    /// What an operation's `nth` input does: if the answer is that operation, it is ready, and if it is
    /// another, that one gets an input.
    pub fn released_by(&self, op: OpId, nth: u32) -> Option<OpId> {
        match self.kind(op) {
            Kind::Multishot => {
                let (rank, mut places) = self.places_of_waiters(op);
                places.nth(nth as usize - 1).map(|index| self.waiter(rank, index).1)
            }
            Kind::Barrier => (self.action(op) == Action::Barrier { count: nth }).then_some(op),
            _ => (nth == self.inputs(op)).then_some(op),
        }
    }

    pub fn is_send(&self, op: OpId) -> bool {
        self.header.format == Format::Goal && matches!(self.kind(op), Kind::EagerSend | Kind::RendezvousSend)
    }

    /// The source and tag of a send's message.
    pub fn envelope(&self, op: OpId) -> Option<Selector> {
        let place = self.place(op);
        let [kind, tag] = self.row::<2>(Table::Envelopes, place).cells();
        matches!(Kind::of(kind), Kind::EagerSend | Kind::RendezvousSend)
            .then_some(Selector { source: place.rank, tag })
    }

    /// Whether it is a send that finishes only when a receive has taken its message.
    pub fn is_rendezvous(&self, op: OpId) -> bool {
        self.kind(op) == Kind::RendezvousSend
    }

    pub fn line(&self, op: OpId) -> u32 {
        self.row::<2>(Table::Origins, self.place(op)).get(0) as u32
    }

    /// What its file calls it, which may be nothing.
    pub fn label(&self, op: OpId) -> Cow<'_, str> {
        let place = self.place(op);
        String::from_utf8_lossy(
            &self.table(Table::Labels, place.rank)[self.span::<2>(Table::Origins, 1, place)],
        )
    }
}
