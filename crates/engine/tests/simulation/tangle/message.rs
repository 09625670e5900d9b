//! The events, in every form that they may travel in.

use serde::{Deserialize, Serialize};
use warpsim_model::{Credit, Event, Header, Packed, Portable};

/// No packet has so many hops, and no alarm so many rings. Nor is a credit worth nothing, or a request the very last.
pub const UNREADABLE: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
pub enum Message {
    Token {
        hops: u8,
        stamp: u64,
        padding: Padding,
    },
    Request(u32),
    Acknowledgement {
        request: u32,
        stamp: u64,
    },
    Deadline(u32),
    Timer,
    Alarm(u8),
    Greeting {
        stamp: u64,
    },
    Fuse {
        is_maintenance: bool,
    },
    Credit(Credit),
    Packet {
        port: u16,
        hops: u8,
        stamp: u64,
    },
    WakeUp,
    /// A wake-up of one of several kinds.
    Errand(u8),
    Storm,
}

impl Event for Message {
    fn is_maintenance(&self) -> bool {
        match *self {
            Self::Timer | Self::Greeting { .. } => true,
            Self::Deadline(request) => request % 2 == 0,
            Self::Fuse { is_maintenance } => is_maintenance,
            Self::Token { .. }
            | Self::Request(_)
            | Self::Alarm(_)
            | Self::Acknowledgement { .. }
            | Self::Credit(_)
            | Self::WakeUp
            | Self::Errand(_)
            | Self::Storm
            | Self::Packet { .. } => false,
        }
    }

    fn as_credit(&self) -> Option<Credit> {
        if let Self::Credit(credit) = *self { Some(credit) } else { None }
    }

    fn from_credit(credit: Credit) -> Option<Self> {
        (credit.amount() > 0).then_some(Self::Credit(credit))
    }

    fn from_packet(port: u16, &[hops, .., low, high]: &Header) -> Option<Self> {
        (hops != u32::from(UNREADABLE)).then_some(Self::Packet {
            port,
            hops: hops as u8,
            stamp: Packed::join(low, high),
        })
    }

    fn as_packet(&self) -> Option<(u16, Header)> {
        let Self::Packet { port, hops, stamp } = *self else { return None };
        Some((port, header(hops, stamp)))
    }

    fn as_alarm(&self) -> Option<u32> {
        if let Self::Alarm(rings) = *self { Some(rings.into()) } else { None }
    }

    fn likeness(&self) -> u8 {
        match *self {
            Self::Packet { hops, .. } => hops,
            Self::Alarm(rings) => rings,
            _ => 0,
        }
    }

    fn from_alarm(rings: u32) -> Option<Self> {
        (rings != u32::from(UNREADABLE)).then_some(Self::Alarm(rings as u8))
    }

    /// Odd and even numbers of fields are packed, and the rest is left to serde, so that batches mix them.
    fn pack(&self) -> Option<Packed> {
        match *self {
            Self::Request(request) => Some(Packed::new(0, [request]).on_link()),
            Self::Greeting { stamp } => Some(Packed::new(1, Packed::split(stamp))),
            Self::Token { hops, stamp, padding: Padding(0) } if hops % 2 == 0 => {
                let [low, high] = Packed::split(stamp);
                Some(Packed::new(2, [hops.into(), low, high]).on_link())
            }
            _ => None,
        }
    }

    fn unpack(packed: &Packed) -> Option<Self> {
        match (packed.form, packed.fields) {
            (0, [request, ..]) => (request < u32::MAX).then_some(Self::Request(request)),
            (1, [low, high, ..]) => Some(Self::Greeting { stamp: Packed::join(low, high) }),
            (2, [hops, low, high, ..]) => {
                Some(Self::Token { hops: hops as u8, stamp: Packed::join(low, high), padding: Padding(0) })
            }
            _ => None,
        }
    }
}

pub fn header(hops: u8, stamp: u64) -> Header {
    let [low, high] = Packed::split(stamp);
    [hops.into(), 0, 0, 0, 0, 0, low, high]
}

/// This many bytes on the wire, which fill batches and frames.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[serde(into = "String", from = "String")]
pub struct Padding(pub u16);

impl From<Padding> for String {
    fn from(padding: Padding) -> Self {
        " ".repeat(padding.0.into())
    }
}

impl From<String> for Padding {
    fn from(text: String) -> Self {
        Self(text.len() as u16)
    }
}
