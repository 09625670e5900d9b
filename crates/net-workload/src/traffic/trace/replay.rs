//! A schedule whose ranks have their endpoints, and how those ranks reach each other.

use warpsim_model::{Bandwidth, Bytes, Time};

use super::operation::OpId;
use super::schedule::Schedule;
use crate::host_costs::HostCosts;
use crate::layout::servers::Servers;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::members::Members;
use crate::traffic::volume::LONGEST;

pub struct Replay {
    pub schedule: Schedule,
    /// See [`nics::seat`](super::nics::seat).
    pub members: Members,
    pub nics: u32,
    servers: Servers,
    costs: HostCosts,
    /// Of the transport.
    mtu: Bytes,
    header: Bytes,
    acknowledges: bool,
}

/// What one rank tells another about an operation.
#[derive(Clone, Copy)]
pub enum Notice {
    /// Its message has been taken, so it has finished.
    Taken,
    /// Something that it waits for has happened. Or it is a send, whose message has come to a further nic.
    Input,
    /// It is a send that has started. This gives messages their order, and posts one to a further nic.
    Sent,
}

impl Notice {
    pub fn number(self, op: OpId) -> u32 {
        (self as u32) << OpId::BITS | op.0
    }

    pub fn of(number: u32) -> (Self, OpId) {
        let kind = [Self::Taken, Self::Input, Self::Sent][(number >> OpId::BITS) as usize];
        (kind, OpId(number % (1 << OpId::BITS)))
    }
}

impl Replay {
    pub fn new(schedule: Schedule, (nics, members): (u32, Members), entry: &Blueprint) -> Self {
        Self {
            schedule,
            members,
            nics,
            servers: entry.servers().clone(),
            costs: *entry.host_costs(),
            mtu: entry.mtu(),
            header: entry.header(),
            acknowledges: entry.acknowledges(),
        }
    }

    /// How long a message takes to leave by a link.
    pub fn wire_time(&self, size: Bytes, link: Bandwidth) -> Time {
        link.time_for(Bytes(size.0 + size.0.div_ceil(self.mtu.0) * self.header.0)).min(LONGEST)
    }

    /// How long it takes to be copied, or to leave through a scale-up switch, if that is its way between two ranks.
    pub fn time_within_server(&self, from: u32, to: u32, size: Bytes) -> Option<Time> {
        let [from, to] = [from, to].map(|rank| self.members.at(rank));
        if from == to && self.members.slots().are_several() {
            return Some(self.costs.copying(size));
        }
        Some(self.servers.switch_between(from, to)?.bandwidth.time_for(size).min(LONGEST))
    }

    /// At least the picoseconds by which a message can lengthen a dry run: it holds a port, travels, and has a notice back.
    pub fn longest_ideal_time(&self, from: u32, to: u32, size: Bytes, link: Bandwidth) -> f64 {
        let on_wire = self.wire_time(size, link) + Time(1);
        let at_port = self.time_within_server(from, to, size).unwrap_or(on_wire);
        (at_port + on_wire.max(self.costs.between_ranks(size)) + Time(1)).0 as f64
    }

    /// Whether what two ranks send each other is acknowledged.
    pub fn acknowledges(&self, rank: u32, peer: u32) -> bool {
        let [own, other] = [rank, peer].map(|rank| self.members.at(rank));
        self.acknowledges
            && !(own == other && self.members.slots().are_several())
            && self.servers.through_switch(own, other).is_none()
    }

    /// The rank that a notice goes to.
    pub fn rank_for(&self, notice: Notice, op: OpId) -> u32 {
        match notice {
            Notice::Taken | Notice::Input => self.schedule.rank(op),
            Notice::Sent => self.schedule.destination(op),
        }
    }
}
