//! A receiver's grants. Flows that have asked for more take turns; when none has, the others get some unasked.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Time};

use super::flow_table::FlowTable;
use crate::capacity::ReleaseSpare;
use crate::congestion::Grants;
use crate::ethernet::frame::{Frame, Kind, lead};
use crate::ids::{EndpointId, PortId};

/// A flow's grants go round so many entropies.
const ENTROPIES: u16 = 128;

/// A flow's source, and the sequence number of its first packet.
pub type FlowKey = (EndpointId, u32);

/// What one flow has asked for and has been granted, as running totals.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Claim {
    target: u32,
    granted: u32,
    /// Whether it is in the line of active flows, and how often it is in that of idle ones.
    is_active: bool,
    idle_turns: u32,
    /// Whether all of the flow has arrived, so that it is forgotten once it is in neither.
    has_ended: bool,
    /// Its grants' entropies are counted from that of its first packet. They go by the plane of its latest.
    first_entropy: u16,
    turn: u16,
    plane: PortId,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Pacer {
    claims: FlowTable<FlowKey, Claim>,
    active: VecDeque<FlowKey>,
    idle: VecDeque<FlowKey>,
    /// When it may give the next grant, and whether a timer is set for then.
    pub free_at: Time,
    pub has_timer: bool,
}

impl Pacer {
    /// Takes note of what a flow's packet asks for.
    #[inline]
    pub fn hear(&mut self, key: FlowKey, frame: &Frame) {
        let claim = self.claims.entry(key, || Claim { first_entropy: frame.entropy, ..Claim::default() });
        let asks_more = lead(frame.running_total(), claim.target) > 0;
        if asks_more {
            claim.target = frame.running_total();
        }
        claim.plane = frame.input;
        if (asks_more || frame.kind() != Kind::Data) && !std::mem::replace(&mut claim.is_active, true) {
            self.active.push_back(key);
        }
    }

    /// Notes that no more of a flow will be heard.
    pub fn end(&mut self, key: FlowKey, grants: &Grants) {
        match self.claims.get_mut(key) {
            Some(claim) if (claim.is_active || claim.idle_turns > 0) && !grants.is_fair => {
                claim.has_ended = true
            }
            _ => drop(self.claims.remove(key)),
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.active.is_empty() && self.idle.is_empty()
    }

    /// The grant from the endpoint `me` to the flow whose turn it is, unless that is forgotten; and its plane.
    #[inline]
    pub fn grant(&mut self, me: EndpointId, now: Time, grants: &Grants) -> Option<(Frame, PortId)> {
        let has_asked = !self.active.is_empty();
        let line = if has_asked { &mut self.active } else { &mut self.idle };
        let key = line.pop_front()?;
        line.release_spare();
        let claim = self.claims.get_mut(key)?;
        let wanted = lead(claim.target, claim.granted).max(0) as u32;
        let bytes = if has_asked { wanted.min(grants.quantum) } else { grants.quantum };
        claim.granted = claim.granted.wrapping_add(bytes);
        claim.is_active = has_asked && wanted > bytes;
        claim.idle_turns -= u32::from(!has_asked);
        let has_room = i64::from(lead(claim.granted, claim.target)) < grants.ahead.into();
        let joins_idle =
            if grants.is_fair { has_room && claim.idle_turns == 0 } else { has_room || has_asked };
        if claim.is_active {
            self.active.push_back(key);
        } else if joins_idle {
            claim.idle_turns += 1;
            self.idle.push_back(key);
        }
        self.free_at =
            now + grants.rate.time_for(Bytes(if bytes == 0 { grants.least } else { bytes }.into()));
        claim.turn = (claim.turn + 1) % ENTROPIES;
        let mut grant =
            Frame::new(Kind::Grant, [me, key.0], key.1, claim.first_entropy.wrapping_add(claim.turn));
        grant.set_running_total(claim.granted);
        let plane = claim.plane;
        if claim.has_ended {
            self.end(key, grants);
        }
        Some((grant, plane))
    }
}
