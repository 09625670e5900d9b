//! The record of a data packet on its way, and of the message that it is part of.

use foldhash::HashMap;
use smallvec::SmallVec;
use warpsim_model::Time;
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_design::wire::event::Manifest;
use warpsim_net_figures::traced::Transmission;

use super::blame::Evidence;
use super::crossing::Hop;
use super::root::{LinkId, Root};

pub struct Flight {
    pub packet: Transmission,
    /// The sequence number of its message's first packet.
    pub message: u32,
    /// Its traffic entry, and its size on the wire.
    pub load: (EntryId, u32),
    /// When it is through the delay of the router that it is at, or on its way to.
    pub ready: Time,
    pub is_retry: bool,
    /// Its message's, up to when it left its source.
    pub held: Held,
    pub fate: Fate,
    pub hops: SmallVec<[Hop; 8]>,
}

/// How long a message's packets have waited at their source with no link to blame.
#[derive(Clone, Copy, Default)]
pub struct Held {
    pub in_all: Time,
    /// The part that came before retries: for a timer, or for news of a loss.
    pub to_retransmit: Time,
}

#[derive(Clone, Copy)]
pub enum Fate {
    /// It is on its way, or has arrived and completed no message.
    Uneventful,
    Completed(EndpointId, Time),
    Lost(Root, Time),
}

/// A message that a NIC has announced.
pub struct OpenMessage {
    pub manifest: Manifest,
    pub packets: u64,
    /// How many of them have been sent at least once.
    pub sent: u64,
    /// Whether it began to leave before the time that is being explained.
    pub is_early: bool,
    pub held: Held,
    /// When its next packet could leave, if nothing else were in the way.
    pub ready: Time,
    pub evidence: Evidence,
    /// How many of its packets have come over each link. They are counted only where links differ in bandwidth.
    pub crossings: HashMap<LinkId, u64>,
}

/// A message that has arrived, with the hops of the packet that completed it.
pub struct Journey {
    pub destination: EndpointId,
    pub manifest: Manifest,
    pub hops: Vec<Hop>,
    pub held: Held,
    pub lost: u64,
    pub root: Option<Root>,
}
