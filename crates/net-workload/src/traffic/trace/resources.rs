//! A rank's cpus and nics, and the operations that wait for them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::operation::OpId;

/// Something that serves one operation at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub enum Resource {
    Cpu(u16),
    Nic(u16),
    /// The port of one of its endpoints on its server's scale-up switch.
    ScaleUp(u16),
}

/// What must be free for an operation to start. Those with the same needs wait in one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub struct Needs {
    pub cpu: u16,
    pub port: Option<Resource>,
}

impl Needs {
    pub fn resources(self) -> impl Iterator<Item = Resource> {
        [Some(Resource::Cpu(self.cpu)), self.port].into_iter().flatten()
    }
}

/// The order of operations that are ready at the same moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub enum Precedence {
    Communication,
    /// It takes no time, so what it releases is ready at that moment too.
    EmptyComputation,
    Computation,
}

/// An operation's place in the order of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub struct Ticket {
    pub ready_at: Time,
    pub precedence: Precedence,
    number: u32,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Resources {
    free_at: BTreeMap<Resource, Time>,
    /// None is empty.
    lines: BTreeMap<Needs, BTreeMap<Ticket, OpId>>,
    /// The heads of lines, each at a resource that it found busy, so that no event need look at them all. None is empty.
    blocked: BTreeMap<Resource, BTreeMap<Ticket, Needs>>,
    /// When those resources come free.
    releases: BTreeSet<(Time, Resource)>,
    tickets: u32,
}

impl Resources {
    /// The one that stays busy for longest, if any is busy.
    pub fn obstacle(&self, needs: Needs, now: Time) -> Option<Resource> {
        let last = needs.resources().max_by_key(|&resource| self.free_at(resource));
        last.filter(|&resource| !self.is_free(resource, now))
    }

    pub fn is_free(&self, resource: Resource, now: Time) -> bool {
        self.free_at(resource) <= now
    }

    fn free_at(&self, resource: Resource) -> Time {
        self.free_at.get(&resource).copied().unwrap_or_default()
    }

    pub fn hold(&mut self, resource: Resource, until: Time) {
        self.free_at.insert(resource, until);
    }

    pub fn has_waiting(&self) -> bool {
        !self.lines.is_empty()
    }

    pub fn head(&self, needs: Needs) -> Option<(Ticket, OpId)> {
        self.lines.get(&needs)?.first_key_value().map(|(&ticket, &op)| (ticket, op))
    }

    pub fn join(&mut self, op: OpId, needs: Needs, ready_at: Time, precedence: Precedence) -> Ticket {
        self.tickets += 1;
        let ticket = Ticket { ready_at, precedence, number: self.tickets };
        self.lines.entry(needs).or_default().insert(ticket, op);
        ticket
    }

    /// Takes the first operation out of a line, and returns the ticket of the next.
    pub fn advance(&mut self, needs: Needs) -> Option<Ticket> {
        let line = self.lines.get_mut(&needs)?;
        line.pop_first();
        let next = line.keys().next().copied();
        if next.is_none() {
            self.lines.remove(&needs);
        }
        next
    }

    pub fn block(&mut self, obstacle: Resource, ticket: Ticket, needs: Needs) {
        self.blocked.entry(obstacle).or_default().insert(ticket, needs);
    }

    /// Takes out the oldest that a resource has blocked, if that is free. If not, notes when it will be.
    pub fn unblock(&mut self, resource: Resource, now: Time) -> Option<(Ticket, Needs)> {
        let free_at = self.free_at(resource);
        let blocked = self.blocked.get_mut(&resource)?;
        if free_at > now {
            self.releases.insert((free_at, resource));
            return None;
        }
        let oldest = blocked.pop_first();
        if blocked.is_empty() {
            self.blocked.remove(&resource);
        }
        oldest
    }

    pub fn next_release(&self) -> Option<Time> {
        self.releases.first().map(|&(time, _)| time)
    }

    /// Takes out the oldest that each resource has blocked, for those that have come free.
    pub fn release(&mut self, now: Time) -> BTreeSet<(Ticket, Needs)> {
        let mut oldest = BTreeSet::new();
        while let Some(&(_, resource)) = self.releases.first().filter(|&&(time, _)| time <= now) {
            self.releases.pop_first();
            oldest.extend(self.unblock(resource, now));
        }
        oldest
    }
}
