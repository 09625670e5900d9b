//! How messages are cut into packets, and what is done to get them through.

use warpsim_model::{Bandwidth, Bytes, Invalid, Time};
use warpsim_net_base::link::{Links, Tier};
use warpsim_net_base::scenario::keys::{Keys, LONGEST_DELAY};
use warpsim_net_topology::packet::Packet;

use crate::scenario::{self, TransportKind};

const DEFAULT_MTU: Bytes = Bytes(4096);
const DEFAULT_HEADER: Bytes = Bytes(64);
/// As in HPCC's simulator: a count of hops, and eight bytes for each of five.
const DEFAULT_TELEMETRY: Bytes = Bytes(42);
/// The default window is so many full packets, or what an endpoint sends in 1.5 round trips of a large fabric if that is more.
const LEAST_WINDOW: u64 = 32;
const WINDOW_SECONDS: f64 = 15e-6;
/// The timeout of transports that expect no loss from congestion, and so must outlast any queue.
pub const LOSSLESS_TIMEOUT: Time = Time::from_ns(4_000_000);
pub const DEFAULT_RETRIES: u64 = 8;
/// A sender is told what is dropped of so many of a packet's last transmissions. Most packets never get
/// that far, and a lossy link seldom drops them all by chance.
pub const WATCHED_TRANSMISSIONS: u32 = 4;

pub struct Transport {
    pub mtu: u32,
    pub header: u32,
    /// Whether some of that is telemetry.
    pub has_telemetry: bool,
    /// Whether packets are acknowledged.
    pub reliable: bool,
    /// The most unacknowledged payload from one source to one destination. A source with faster links [may have more](Self::window_for).
    pub window: u64,
    has_window_by_link: bool,
    /// Whether any link is built slower than some endpoint's, so that destinations may have to take turns.
    pub may_take_turns: bool,
    pub retransmit_after: Time,
    /// Whether that doubles at each retry.
    backs_off: bool,
    pub max_retries: u32,
    /// Whether senders may forget old transmissions that were never answered.
    pub forgets_transmissions: bool,
}

impl Transport {
    pub fn new(given: &scenario::Transport, has_telemetry: bool) -> Result<Self, Invalid> {
        let keys = Keys("transport");
        let largest = Bytes(Packet::MAX_PAYLOAD.into());
        let mtu = keys.within("mtu", given.mtu.or(Some(DEFAULT_MTU)), Bytes(1)..=largest)?;
        let header = keys.within("header", given.header.or(Some(DEFAULT_HEADER)), Bytes(0)..=largest)?;
        let telemetry =
            keys.within("telemetry", given.telemetry.unwrap_or(DEFAULT_TELEMETRY), Bytes(0)..=largest)?;
        let mut transport = Self {
            mtu: mtu.0 as u32,
            header: (header.0 + if has_telemetry { telemetry.0 } else { 0 }) as u32,
            has_telemetry,
            reliable: given.kind != TransportKind::None,
            window: u64::MAX,
            has_window_by_link: given.kind == TransportKind::Reliable && given.window.is_none(),
            may_take_turns: false,
            retransmit_after: Time::MAX,
            backs_off: given.backoff.unwrap_or(given.retransmit_after.is_some()),
            max_retries: 0,
            forgets_transmissions: true,
        };
        if given.kind == TransportKind::Reliable {
            let window = given.window.unwrap_or(mtu * LEAST_WINDOW);
            if window < mtu {
                let problem = format!("a window of {window} has no room for a packet");
                return Err(keys.invalid(
                    "window",
                    problem,
                    format!("make it at least `mtu`, which is {mtu}"),
                ));
            }
            transport.window = window.0;
            transport.retransmit_after =
                keys.period("retransmit_after", given.retransmit_after.or(Some(LOSSLESS_TIMEOUT)))?;
            transport.max_retries =
                keys.repeats("max_retries", given.max_retries.or(Some(DEFAULT_RETRIES)))?;
        }
        Ok(transport)
    }

    /// Learns whether any path can narrow.
    pub fn fit_to(&mut self, links: &Links) {
        let to_endpoints = links.numbers().filter(|&link| links[link].tier == Tier::Endpoint);
        let fastest = to_endpoints.map(|link| links.full_rate(link)).max();
        self.may_take_turns = links.numbers().any(|link| Some(links.full_rate(link)) < fastest);
    }

    /// A default window keeps an endpoint's links busy. It takes no notice of paths, so that a link which no packet
    /// takes changes nothing.
    pub fn window_for(&self, injection: Bandwidth) -> u64 {
        let bytes = (injection.0 as f64 / 8.0 * WINDOW_SECONDS) as u64;
        self.window.max(if self.has_window_by_link { bytes.next_multiple_of(self.mtu.into()) } else { 0 })
    }

    /// A packet's size on the wire. Even with no header, an acknowledgement takes a byte.
    #[inline]
    pub fn wire_bytes(&self, payload: u32) -> u32 {
        Self::bytes_with(self.header, payload)
    }

    /// The same with a `header` of any size.
    #[inline(always)]
    pub fn bytes_with(header: u32, payload: u32) -> u32 {
        (payload + header).max(1)
    }

    pub fn largest_packet(&self) -> u32 {
        self.wire_bytes(self.mtu)
    }

    /// How many packets a message is cut into.
    #[inline]
    pub fn packets(&self, size: Bytes) -> u64 {
        match u32::try_from(size.0) {
            Ok(small) => small.div_ceil(self.mtu).into(),
            Err(_) => size.0.div_ceil(self.mtu.into()),
        }
    }

    /// Whether so many messages may fail that their destinations must be told. With more retries,
    /// a packet holds its part of the window for a long time before it is given up.
    pub fn has_few_retries(&self) -> bool {
        u64::from(self.max_retries) < DEFAULT_RETRIES
    }

    /// Whether the sender of a packet that it has retried so often is to be told if it is dropped.
    #[inline]
    pub fn watches(&self, retries: u32) -> bool {
        self.reliable && self.max_retries - retries < WATCHED_TRANSMISSIONS
    }

    /// How long a sender waits for the acknowledgement of a packet that it has retried so often.
    #[inline]
    pub fn rto(&self, retries: u32) -> Time {
        let doublings = if self.backs_off { retries.min(63) } else { 0 };
        Time(self.retransmit_after.0.saturating_mul(1 << doublings)).min(LONGEST_DELAY)
    }
}
