//! The copies of the model that serve requests, and which request goes where.

use crate::traffic::job::transformer::grid::Grid;
use crate::traffic::job::transformer::grid::Kind::{Expert, Pipeline};

/// Each instance has the next run of the job's ranks. Those for prompts come first.
pub struct Instances {
    /// Of one instance.
    pub grid: Grid,
    pub prefills: u32,
    /// If there are none, the others decode too.
    pub decodes: u32,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Prefill,
    Decode,
    Both,
}

/// Where a request is served.
pub struct Seat {
    /// The first rank of its instance, which schedules the others' work.
    pub leader: u32,
    /// Which of the instance's batches it joins. There is one for each stage, so that all stages can be busy.
    pub batch: u32,
    /// The place in the expert groups of the ranks that hold its cache.
    pub owner: u32,
}

impl Instances {
    pub fn ranks(&self) -> u32 {
        (self.prefills + self.decodes) * self.grid.ranks
    }

    pub fn role(&self, rank: u32) -> Role {
        match rank / self.grid.ranks < self.prefills {
            _ if self.decodes == 0 => Role::Both,
            true => Role::Prefill,
            false => Role::Decode,
        }
    }

    /// Requests are dealt in turn to the instances of a role, then to their batches, and then to their owners.
    pub fn seat(&self, request: u32, role: Role) -> Seat {
        let (first, count) =
            if role == Role::Decode { (self.prefills, self.decodes) } else { (0, self.prefills) };
        let (nth, stages) = (request / count, self.grid.degree(Pipeline));
        Seat {
            leader: (first + request % count) * self.grid.ranks,
            batch: nth % stages,
            owner: nth / stages % self.grid.degree(Expert),
        }
    }

    /// The rank that decodes with a prefilling rank's part of a request's cache, if that has any.
    pub fn cache_receiver(&self, rank: u32, request: u32) -> Option<u32> {
        let [from, to] = [Role::Prefill, Role::Decode].map(|role| self.seat(request, role));
        let places = to.owner + self.grid.degree(Expert) - from.owner;
        (self.grid.place(Expert, rank) == from.owner)
            .then(|| to.leader + self.grid.ahead(Expert, rank - from.leader, places))
    }
}
