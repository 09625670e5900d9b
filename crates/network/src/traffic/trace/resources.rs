//! A rank's cpus and nics, and the operations that wait for them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::operation::OpId;

/// Something that serves one operation at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub enum Resource {
    Cpu(u16),
    Nic(u16),
    /// The port on its server's scale-up switch.
    ScaleUp,
}

/// What must be free for an operation to start. Those with the same needs wait in one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub struct Needs {
    pub cpu: u16,
    pub port: Option<Resource>,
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
    tickets: u32,
}

impl Resources {
    pub fn free_at(&self, Needs { cpu, port }: Needs) -> Time {
        let resources = [Some(Resource::Cpu(cpu)), port].into_iter().flatten();
        resources.filter_map(|resource| self.free_at.get(&resource).copied()).max().unwrap_or_default()
    }

    pub fn hold(&mut self, resource: Resource, until: Time) {
        self.free_at.insert(resource, until);
    }

    pub fn has_waiting(&self) -> bool {
        !self.lines.is_empty()
    }

    /// The first of each line.
    pub fn heads(&self) -> impl Iterator<Item = (Ticket, Needs)> {
        self.lines.iter().filter_map(|(&needs, line)| Some((*line.keys().next()?, needs)))
    }

    pub fn head(&self, needs: Needs) -> Option<Ticket> {
        self.lines.get(&needs)?.keys().next().copied()
    }

    pub fn join(&mut self, op: OpId, needs: Needs, ready_at: Time, precedence: Precedence) -> Ticket {
        self.tickets += 1;
        let ticket = Ticket { ready_at, precedence, number: self.tickets };
        self.lines.entry(needs).or_default().insert(ticket, op);
        ticket
    }

    /// Takes an operation out of its line, if it is the first there.
    pub fn leave(&mut self, ticket: Ticket, needs: Needs) -> Option<OpId> {
        let line = self.lines.get_mut(&needs)?;
        let op = line.first_entry().filter(|first| *first.key() == ticket)?.remove();
        if line.is_empty() {
            self.lines.remove(&needs);
        }
        Some(op)
    }
}
