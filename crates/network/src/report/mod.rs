//! What a run measures, and how that becomes `result.json`, the tables and the terminal's summary.

mod arrival;
mod backlog;
pub mod bottleneck;
pub mod cost;
mod credits;
mod deadlock;
pub mod ethernet;
pub mod expectations;
mod late_faults;
mod losses;
mod means;
pub mod overload;
mod records;
mod retransmissions;
mod saturation;
mod series;
mod stall;
mod steadiness;
pub mod summary;
pub mod tables;
pub mod totals;
mod traced;
mod warnings;
mod window;
mod window_stalls;

pub(crate) use warpsim_net_base::{latency_figures, rounding};

use warpsim_model::{Bytes, Invalid, LpId, Portable, Time};

pub use self::deadlock::Buffer;
pub use self::stall::{SenderStalls, WindowStall};
pub use self::traced::{SentFlit, SentPiece, Transmission};
use self::window::{Choice, Window};
use crate::event::Manifest;
use crate::ids::{EndpointId, EntryId, PortId};
use crate::link_layer::link::LinkKind;
use crate::packet::Leg;
use crate::probe::readings::Sample;
use crate::reduction::PieceId;
use crate::scenario::keys::Keys;
use crate::scenario::{self, Measure, NamedWindow, Record};
use crate::traffic::{Activity, AnyPattern, Scope};

const DEFAULT_SAMPLE: Time = Time::from_ns(10_000);

/// What the scenario wants measured.
pub struct Recording {
    pub window: Window,
    choice: Choice,
    /// When each first does anything, unless it follows another.
    beginnings: Vec<Option<Time>>,
    /// The words of the tables' `name` column, if any entry has a name.
    names: Option<&'static [&'static str]>,
    pub sample_every: Time,
    pub messages: bool,
    pub events: bool,
    pub buffers: bool,
}

impl Recording {
    /// The time between the edges round `now`, of intervals and of the window, but for a `margin` at its start. A packet that
    /// is no longer than that, and whose last bit arrives in it, lies across no edge.
    pub fn plain_period(&self, now: Time, margin: Time) -> std::ops::Range<Time> {
        let start = Time(now.0 - now.0 % self.sample_every.0);
        let edges = [start, start.saturating_add(self.sample_every), self.window.from(), self.window.end()];
        let before = edges.into_iter().filter(|&edge| edge <= now).max().unwrap_or(start);
        before.saturating_add(margin)..edges.into_iter().filter(|&edge| edge > now).min().unwrap_or(now)
    }

    pub fn new(given: &scenario::Output) -> Result<Self, Invalid> {
        let keys = Keys("output");
        let (window, choice) = match given.measure {
            None => (Window::WHOLE_RUN, Choice::Whole),
            Some(Measure::Between(times)) => (Window::new(times)?, Choice::Given),
            Some(Measure::Named(NamedWindow::Steady)) => (Window::WHOLE_RUN, Choice::Steady),
        };
        let sample_every = keys.period("sample_every", given.sample_every.or(Some(DEFAULT_SAMPLE)))?;
        let [messages, events] =
            [Record::Messages, Record::Events].map(|record| given.records.contains(&record));
        Ok(Self {
            window,
            choice,
            beginnings: Vec::new(),
            names: None,
            sample_every,
            messages,
            events,
            buffers: given.records.contains(&Record::Buffers),
        })
    }

    fn since_beginning(&self, entry: EntryId, time: Time) -> Time {
        time.saturating_sub(self.beginnings[entry.index()].unwrap_or_default())
    }

    /// Works out what depends on the traffic, once that is built, and on the times of the `changes` to links.
    pub fn fit_to(
        &mut self,
        traffic: &[Box<dyn AnyPattern>],
        scopes: &[Scope],
        names: &[Option<String>],
        changes: &[Time],
    ) {
        // A column's words must last as long as the program, which builds few models.
        let word = |name: &Option<String>| &*name.clone().unwrap_or_default().leak();
        self.names =
            names.iter().any(Option::is_some).then(|| &*Vec::from_iter(names.iter().map(word)).leak());
        let beginnings = traffic.iter().zip(scopes).map(|(pattern, scope)| {
            scope.after.is_none().then(|| scope.start.saturating_add(pattern.lead_time()))
        });
        self.beginnings = beginnings.collect();
        let start = self.beginnings.iter().flatten().copied().min().unwrap_or_default();
        let steady = Window::steady(traffic);
        (self.window, self.choice) = match self.choice {
            Choice::Given => return,
            Choice::Steady if steady.to().is_some() => (steady, Choice::Steady),
            Choice::Whole if Window::has_only_steady_streams(traffic) => {
                steady.widened(start, changes, traffic)
            }
            choice => (Window::open(start), choice),
        };
    }
}

/// Something that a handler saw happen. Acknowledgements are not counted as packets.
#[derive(Clone, Copy, Debug, Portable)]
pub enum Observation {
    Created(EntryId),
    Sent {
        time: Time,
        retry: bool,
    },
    /// So many packets have been sent for the first time, in the interval that holds `time`.
    SentMany {
        time: Time,
        packets: u32,
    },
    /// Full packets that took no waypoint and no detour, all in one [plain period](Recording::plain_period).
    DeliveredMany(Deliveries),
    /// That of one of those, if its message was created in the measuring window.
    Latency(Time),
    Dropped(Time),
    /// That is settled `now`, and happens at a later `time`.
    DropBooked {
        now: Time,
        time: Time,
    },
    /// Which packet that was, if it did not reach its receiver, and where. It counts for nothing in the results.
    Lost {
        packet: Transmission,
        time: Time,
        site: DropSite,
    },
    /// Nor do these three.
    FlitSent(SentFlit),
    PieceQueued(PieceId),
    PieceSent(SentPiece),
    /// A link has sent a corrupted packet of any kind again, and lost so much time by it.
    Replayed {
        far_end: (LpId, PortId),
        took: Time,
    },
    /// An acknowledgement, a request or a grant found a switch's control queue full.
    ControlDropped,
    /// A router had no path for a packet of any kind, and so booked no link for it.
    Stranded(Time),
    /// A packet arrived for the first time.
    Delivered(Delivery),
    /// It arrived again.
    Duplicate,
    /// It arrived ahead of an earlier one.
    Reordered,
    Probed(Sample),
    /// A hop of a detour is safe from deadlock only if routers have so many virtual channels.
    ChannelsNeeded(u16),
    /// A data packet reached its receiver marked, or only its header did.
    Marked(Time),
    Trimmed(Time),
    /// A port that was running has been paused.
    Paused(Time),
    /// The longest queue of a switch so far, in an interval of the time series.
    Queued {
        time: Time,
        bytes: u32,
    },
    Completed(Message),
    /// In an Ethernet fabric, the sender of a message that was completed has seen it `acknowledged`, or has given it up
    /// if that is [`Time::MAX`].
    Closed {
        message: Message,
        acknowledged: Time,
    },
    /// A message has lost a packet for good. Those that its destination is not told of are found at the end.
    Failed(Message),
    /// All of the response to a request has arrived.
    Answered {
        entry: EntryId,
        asked: Time,
        answered: Time,
    },
    /// A wait that a pattern measures for itself has ended.
    Waited {
        entry: EntryId,
        distribution: u8,
        since: Time,
        until: Time,
    },
    /// A message has come through a scale-up switch to the endpoint that is to forward it.
    Forwarded,
    /// All of a message has come through a scale-up switch to its destination.
    ScaledUp {
        time: Time,
        size: Bytes,
    },
    /// A link has lost a reduction's packet, which is sent again unless that was its final try.
    ReductionLoss {
        is_final: bool,
    },
    /// What a job's rank has been doing.
    Activity {
        entry: EntryId,
        rank: u32,
        activity: Activity,
        since: Time,
        until: Time,
    },
    /// Only those that end in the measuring window.
    WindowStall(WindowStall),
    /// Only when every event is recorded.
    Event {
        time: Time,
        sender: LpId,
        receiver: LpId,
        kind: u8,
        bytes: u32,
        ends: Option<[EndpointId; 2]>,
    },
}

/// Where a device dropped a packet. A link is named by its far end.
#[derive(Clone, Copy, Debug, Portable)]
pub enum DropSite {
    Link(LpId, PortId),
    /// The queue for that link.
    Queue(LpId, PortId),
    NoPath,
}

#[derive(Clone, Copy, Debug, Portable)]
pub struct Delivery {
    pub time: Time,
    pub latency: Time,
    pub payload: u32,
    pub hops: u16,
    /// The one that it came over.
    pub link: LinkKind,
    pub leg: Leg,
    /// Whether its message was created in the measuring window.
    pub measured: bool,
}

/// The sums of some.
#[derive(Clone, Copy, Debug, Default, Portable)]
pub struct Deliveries {
    pub packets: u32,
    hops: u64,
    latency_sum: u64,
    pub latency_max: u64,
    pub last: Time,
}

impl Deliveries {
    #[inline(always)]
    pub fn add(&mut self, last: Time, latency: Time, hops: u16) {
        self.merge(Self {
            packets: 1,
            hops: hops.into(),
            latency_sum: latency.0,
            latency_max: latency.0,
            last,
        });
    }

    #[inline(always)]
    pub fn merge(&mut self, other: Self) {
        self.packets += other.packets;
        self.hops += other.hops;
        self.latency_sum += other.latency_sum;
        self.latency_max = self.latency_max.max(other.latency_max);
        self.last = self.last.max(other.last);
    }
}

#[derive(Clone, Copy, Debug, Portable)]
pub struct Message {
    source: EndpointId,
    destination: EndpointId,
    entry: EntryId,
    tag: u32,
    /// The sequence number of its first packet.
    first: u32,
    size: Bytes,
    created: Time,
    /// [`Time::MAX`] for never.
    delivered: Time,
}

impl Message {
    pub fn new(sender: EndpointId, destination: EndpointId, manifest: Manifest, delivered: Time) -> Self {
        let Manifest { size, created, entry, tag, first, .. } = manifest;
        Self { source: manifest.source(sender), destination, entry, tag, first, size, created, delivered }
    }
}
