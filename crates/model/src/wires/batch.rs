//! Dealing a switch's packets out to its outputs, so that each output can take its own in one go.

use crate::kernel::{Arrival, Narrow, Stub, Thread, sort_few};
use crate::{Context, Header, Model, Time};

/// A lane has room for so many packets more than twice its share. It is odd, so that lanes fall into different cache sets.
const SPARE_ROOM: usize = 41;

/// All the packets that come to an LP in [one visit](crate::Visitor::on_batch).
pub struct Batch<'a> {
    pub(crate) arrivals: &'a [Arrival],
    pub(crate) places: Thread<'a>,
    pub(crate) base: Time,
    pub(crate) end: Time,
    pub(crate) room: &'a mut LaneRoom,
}

/// A worker's memory for [`Lanes`].
#[derive(Default)]
pub(crate) struct LaneRoom {
    /// For each lane: how many packets it has, and then their stubs.
    counts: Vec<u32>,
    stubs: Vec<Stub>,
    sorted: Vec<Stub>,
    /// The lanes that have been [selected](Lanes::select).
    selected: Vec<u32>,
}

/// A batch that has been [dealt out](Batch::deal).
pub struct Lanes<'a> {
    arrivals: &'a [Arrival],
    base: Time,
    last: Stub,
    width: usize,
    room: &'a mut LaneRoom,
}

impl<'a> Batch<'a> {
    /// How many packets it has.
    #[inline(always)]
    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// None of them is later than this, and the visit has all the LP's events that are earlier.
    #[inline(always)]
    pub fn end(&self) -> Time {
        self.end
    }

    /// Puts each packet into one of so many `lanes`. It gives up if any has no lane, or if a lane gets far more than its share.
    #[inline(always)]
    pub fn deal(
        self,
        lanes: usize,
        mut lane_of: impl FnMut((u16, &Header)) -> Option<usize>,
    ) -> Option<Lanes<'a>> {
        let Self { arrivals, places, base, room, .. } = self;
        let width = 2 * places.len().checked_div(lanes)? + SPARE_ROOM;
        room.counts.clear();
        room.counts.resize(lanes, 0);
        room.stubs.resize(room.stubs.len().max(lanes * width), Stub::default());
        room.sorted.resize(room.sorted.len().max(width), Stub::default());
        let (counts, stubs, mut last) = (&mut room.counts[..], &mut room.stubs[..], Stub::default());
        for place in places {
            let arrival = &arrivals[place as usize];
            let lane = lane_of((arrival.address().port(), &arrival.header))?;
            let count = counts.get_mut(lane).filter(|count| (**count as usize) < width)?;
            let stub = Stub::new(arrival, place, base).with_turn(arrival, base);
            (stubs[lane * width + *count as usize], last) = (stub, stub.max(last));
            *count += 1;
        }
        Some(Lanes { arrivals, base, last, width, room })
    }
}

impl Lanes<'_> {
    /// When the last of all their packets is due.
    #[inline(always)]
    pub fn last_time(&self) -> Time {
        self.last.time(self.base)
    }

    /// Lists the lanes that have work, with no branch for each. `has_work` is given each lane, and whether it has a packet.
    #[inline(always)]
    pub fn select(&mut self, mut has_work: impl FnMut(usize, bool) -> bool) {
        let LaneRoom { counts, selected, .. } = &mut *self.room;
        selected.resize(counts.len(), 0);
        let (list, mut length) = (&mut selected[..], 0);
        for (lane, &count) in counts.iter().enumerate() {
            list[length] = lane as u32;
            length += usize::from(has_work(lane, count > 0));
        }
        selected.truncate(length);
    }

    /// The `nth` lane of that list.
    #[inline(always)]
    pub fn selected(&self, nth: usize) -> Option<usize> {
        self.room.selected.get(nth).map(|&lane| lane as usize)
    }

    /// A lane's packets in their order, each with its time and its port.
    #[inline(always)]
    pub fn packets(&mut self, lane: usize) -> impl Iterator<Item = (Time, (u16, &Header))> {
        let (arrivals, base, LaneRoom { counts, stubs, sorted, .. }) =
            (self.arrivals, self.base, &mut *self.room);
        let stubs = &stubs[lane * self.width..][..counts[lane] as usize];
        let in_order = if stubs.len() > 1 { sort_few(stubs, sorted) } else { stubs };
        in_order.iter().map(move |stub| {
            let arrival = &arrivals[stub.place() as usize];
            (stub.time(base), (arrival.address().port(), &arrival.header))
        })
    }

    /// Sets the clock of the visit's context, to the time of one of its events.
    #[inline(always)]
    pub fn set_time(cx: &mut Context<impl Model>, time: Time) {
        cx.key = cx.key.moved_to(time);
    }
}
