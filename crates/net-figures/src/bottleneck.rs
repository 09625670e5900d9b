//! Finding the link that held a run back, for want of bandwidth or of credits: the warning `buffer_limited`, and
//! the link that `saturated` names.
//!
//! All of it follows from the counts that ports hold when the run ends.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Bytes, Max, Time, Warning, statistics};
use warpsim_net_base::ids::PortId;
use warpsim_net_base::link::{BIT_PICOSECONDS_PER_BYTE, Link, LinkKind};
use warpsim_net_base::rounding::roughly;
use warpsim_net_design::Network;
use warpsim_net_design::recording::window::Window;
use warpsim_net_topology::layout::placement::Node;

/// A link is full if it sends for this share of the measuring window.
pub const FULL: f64 = 0.99;
/// Buffers are blamed only if their credits keep a link busy for less than this share of the time.
pub const ENOUGH_CREDIT: f64 = 0.95;
/// And only if this share of that link's packets, or more, waited for a credit.
const LEAST_SHARE_STALLED: f64 = 0.25;

/// One direction of a link, by the sender's port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinkName {
    pub from: Node,
    pub port: PortId,
    pub to: Node,
}

impl LinkName {
    pub fn text(self, network: &Network) -> String {
        let [from, to] = [self.from, self.to].map(|node| network.placement.name(node));
        let port =
            if let Node::Router(_) = self.from { format!(" ({:?})", self.port) } else { String::new() };
        format!("the link from {from} to {to}{port}")
    }
}

/// Links are ordered by how busy they were. Of those that were full, the one that carried most comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BusyLink {
    /// For how long it sent in the measuring window, up to what makes it full.
    pub in_window: Time,
    pub in_all: Time,
    pub name: LinkName,
    pub bandwidth: Bandwidth,
}

/// How a port has fared with its credits.
pub struct CreditUse {
    pub link: LinkKind,
    /// Those that it sent in the measuring window, and in all.
    pub bytes: [u64; 2],
    pub free_at: Time,
    pub stalls: u32,
    pub has_marked: bool,
    pub leads_to_router: bool,
}

/// A link whose packets often waited for credits, of which there are too few for its round trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct StarvedLink {
    /// How long all its bytes take at the rate that those credits allow.
    needs: Time,
    /// The bytes that it could send in a credit's round trip, and that round trip.
    pipe: u32,
    buffer: u32,
    round_trip: Time,
    name: LinkName,
}

statistics! {
    /// The links that are most likely to have set the pace.
    pub struct BottleneckTally => Bottleneck {
        pub(crate) busiest: Max<Option<BusyLink>>,
        /// The longest that any link sent for, in the whole run.
        pub(crate) most_sending: Max<Time>,
        most_starved: Max<Option<StarvedLink>>,
        /// Of those that ran at just the rate of their credits, from the start of some traffic until their last packet; and
        /// those that marked packets, since the senders that they slow wait for no credit.
        most_throttled: Max<Option<StarvedLink>>,
    }
}

impl BottleneckTally {
    /// Adds a link that has sent so many bytes in the `window`, and in all. Returns whether it was full.
    pub fn add_busy(&mut self, name: LinkName, link: &Link, bytes: [u64; 2], window: Window) -> bool {
        let [in_window, in_all] = bytes.map(|bytes| sending_time(bytes, link));
        let full = window.to().map_or(Time::MAX, |to| full_time(window.length(to)));
        self.busiest.record(Some(BusyLink {
            in_window: in_window.min(full),
            in_all,
            name,
            bandwidth: link.bandwidth,
        }));
        self.most_sending.record(in_all);
        in_window >= full
    }

    /// Adds a port that sends on credit.
    pub fn add(&mut self, name: LinkName, port: CreditUse, window: Window, network: &Network) {
        let link = &network.links[port.link];
        let is_full = self.add_busy(name, link, port.bytes, window);
        let [_, bytes_sent] = port.bytes;
        let in_all = sending_time(bytes_sent, link);
        let buffer = link.buffer + network.router.unassured(link);
        let rate = credit_rate(buffer, link.pipe, network);
        // A router counts each packet that waits. An endpoint counts only the first of those that the credits of one
        // round trip let go.
        let per_stall = match name.from {
            Node::Router(_) => network.router.credit_unit,
            Node::Endpoint(_) => buffer,
        };
        let stalled = f64::from(port.stalls) * f64::from(per_stall) / bytes_sent.max(1) as f64;
        if port.leads_to_router && rate < ENOUGH_CREDIT && !is_full {
            let (needs, round_trip) =
                (Time((in_all.0 as f64 / rate) as u64), sending_time(link.pipe.into(), link));
            let starved = StarvedLink { needs, pipe: link.pipe, buffer, round_trip, name };
            if stalled >= LEAST_SHARE_STALLED || port.has_marked {
                self.add_starved((starved, port.has_marked), rate, port.free_at, network);
            }
        }
    }

    /// Adds a link that last sent at `end`, unless it has shown that it uses enough channels at that `rate` each.
    fn add_starved(
        &mut self,
        (link, has_marked): (StarvedLink, bool),
        rate: f64,
        end: Time,
        network: &Network,
    ) {
        let starts = network.traffic_scopes.iter().map(|scope| scope.start).filter(|&start| start < end);
        let channels_busy = starts.map(|start| link.needs.0 as f64 / (end - start).0 as f64);
        let most = network.routing.channels.all_of(0).len() as f64;
        let used = (ENOUGH_CREDIT * channels_busy.clone().fold(most, f64::min)).ceil();
        if used * rate < ENOUGH_CREDIT {
            self.most_starved.record(Some(link));
            let is_throttled =
                { channels_busy }.any(|busy| (ENOUGH_CREDIT..1.0 / ENOUGH_CREDIT).contains(&(busy / used)));
            self.most_throttled.record((is_throttled || has_marked).then_some(link));
        }
    }
}

impl Bottleneck {
    /// The link that was full throughout a `window` of this length, if any.
    pub fn full_link(&self, window: Time) -> Option<LinkName> {
        self.busiest
            .filter(|link| window > Time::ZERO && link.in_window >= full_time(window))
            .map(|link| link.name)
    }

    /// Packets wait for credits behind any congestion, and larger buffers would not cure that. So buffers are blamed
    /// only if some link needs longer for its credits than any link needs for its bytes, or nothing else held it back.
    pub fn warning(&self, network: &Network) -> Option<Warning> {
        let link = self.most_starved.filter(|link| link.needs > self.most_sending).or(self.most_throttled)?;
        let longest = network.links.kinds().iter().map(|link| link.pipe).max()?;
        let enough = u64::from(longest).next_multiple_of(network.router.credit_unit.into());
        Some(Warning {
            code: "buffer_limited",
            text: format!(
                "Buffers of {} held throughput back. On {} a credit takes {} to come back, so one virtual channel can \
                 use only {:.0}% of its bandwidth. To cover the round trip of every link, set `router.buffer` to {} or more.",
                Bytes(link.buffer.into()),
                link.name.text(network),
                roughly(link.round_trip.0 as f64),
                100.0 * credit_rate(link.buffer, link.pipe, network),
                Bytes(enough),
            ),
        })
    }
}

/// The share of a link's rate that one buffer's credits allow full packets, if a round trip holds `pipe` bytes.
pub fn credit_rate(buffer: u32, pipe: u32, network: &Network) -> f64 {
    let packet = network.router.credit_unit;
    f64::from(buffer / packet * packet) / f64::from(pipe)
}

fn sending_time(bytes: u64, link: &Link) -> Time {
    Time((bytes as f64 * BIT_PICOSECONDS_PER_BYTE as f64 / link.bandwidth.0 as f64) as u64)
}

fn full_time(window: Time) -> Time {
    Time((FULL * window.0 as f64) as u64)
}
