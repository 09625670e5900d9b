//! What handlers see happen.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Impossible, LpId, Portable, Time};
use warpsim_net_base::ids::{EndpointId, EntryId, PortId};
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::wire::MOST_HOPS;
use warpsim_net_design::wire::event::Manifest;
use warpsim_net_design::wire::reduction::PieceId;
use warpsim_net_topology::packet::Leg;
use warpsim_net_workload::traffic::Activity;

use crate::readings::Sample;
use crate::stall::WindowStall;
use crate::traced::{SentFlit, SentPiece, Transmission};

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
    /// Those of several, which are [alike](warpsim_model::Distribution::are_alike).
    Latencies {
        least: Time,
        of: Deliveries,
    },
    Dropped(Time),
    /// The same at a receiver, which under go-back-N has no use for one that is out of order.
    Discarded(Time),
    /// That is settled `now`, and happens at a later `time`.
    DropBooked {
        now: Time,
        time: Time,
    },
    /// Which packet that was, if it did not reach its receiver, and where.
    Lost {
        packet: Transmission,
        time: Time,
        site: DropSite,
    },
    /// The same of a control packet, or a reduction's.
    OtherLost {
        time: Time,
        site: DropSite,
    },
    /// A switch has trimmed a packet of a `class`.
    Overflowed {
        class: u8,
        behind: Rival,
    },
    /// These three count for nothing in the results.
    FlitSent(SentFlit),
    PieceQueued(PieceId),
    PieceSent(SentPiece),
    /// A link has sent a corrupted packet of any kind again, and lost so much time by it.
    Replayed {
        far_end: (LpId, PortId),
        took: Time,
    },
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
    /// A paused output has had this queue between two times.
    QueueHeld {
        times: [Time; 2],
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
        time: Time,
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

/// What had the link of a queue that overflowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub enum Rival {
    /// Data that does not always go first.
    Data,
    /// A backlog of trimmed headers and other control packets.
    Control,
    /// This class, which always goes first.
    HigherClass(u8),
}

/// For a packet that has come to its endpoint with this count of `hops`.
#[inline(always)]
pub fn check_hops(hops: u16) -> Result<(), Impossible> {
    if hops > MOST_HOPS {
        return Err(Impossible::limit(format_args!("{MOST_HOPS} routers on one packet's path")));
    }
    Ok(())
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
    /// How much more payload they had room for.
    pub unused: u64,
    pub hops: u64,
    pub latency_sum: u64,
    pub latency_max: u64,
    pub last: Time,
}

impl Deliveries {
    /// So many full `packets`, of which the `last` came at that time.
    #[inline(always)]
    pub fn new(packets: u32, hops: u32, [latency_sum, latency_max]: [u64; 2], last: Time) -> Self {
        Self { packets, hops: hops.into(), latency_sum, latency_max, last, ..Self::default() }
    }

    #[inline(always)]
    pub fn add(&mut self, last: Time, latency: Time, hops: u16) {
        self.merge(Self {
            packets: 1,
            unused: 0,
            hops: hops.into(),
            latency_sum: latency.0,
            latency_max: latency.0,
            last,
        });
    }

    #[inline(always)]
    pub fn merge(&mut self, other: Self) {
        self.packets += other.packets;
        self.unused += other.unused;
        self.hops += other.hops;
        self.latency_sum += other.latency_sum;
        self.latency_max = self.latency_max.max(other.latency_max);
        self.last = self.last.max(other.last);
    }
}

#[derive(Clone, Copy, Debug, Portable)]
pub struct Message {
    pub source: EndpointId,
    pub destination: EndpointId,
    pub entry: EntryId,
    pub tag: u32,
    /// The sequence number of its first packet.
    pub first: u32,
    pub size: Bytes,
    pub created: Time,
    /// [`Time::MAX`] for never.
    pub delivered: Time,
}

impl Message {
    pub fn new(sender: EndpointId, destination: EndpointId, manifest: Manifest, delivered: Time) -> Self {
        let Manifest { size, created, entry, tag, first, .. } = manifest;
        Self { source: manifest.source(sender), destination, entry, tag, first, size, created, delivered }
    }
}
