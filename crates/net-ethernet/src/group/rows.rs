//! Where a group keeps its frames. A *row* has what comes in one [step](super::clock), with a place for each NIC.

use warpsim_model::Portable;

use super::clock::NEVER;
use super::ticket::{Ticket, Tickets};
use super::vector::WIDTH;

/// The places of the rows for data, and of those for acknowledgements.
pub const DATA: usize = 0;
pub const ACKS: usize = 1;

/// A ring of rows.
#[derive(Portable)]
pub struct Rows {
    /// By step, and then by chunk.
    tickets: Box<[Tickets]>,
    chunks: usize,
    mask: usize,
}

impl Rows {
    pub fn new(steps: usize, nics: usize) -> Self {
        let (steps, chunks) = (steps.next_power_of_two(), nics.div_ceil(WIDTH));
        Self { tickets: vec![Tickets::NONE; steps * chunks].into(), chunks, mask: steps - 1 }
    }

    #[inline(always)]
    pub fn row(&mut self, step: usize) -> &mut [Tickets] {
        &mut self.tickets[(step & self.mask) * self.chunks..][..self.chunks]
    }

    /// Those of the chunk of the `nth` NIC.
    #[inline(always)]
    pub fn of(&mut self, step: usize, nth: usize) -> &mut Tickets {
        &mut self.tickets[(step & self.mask) * self.chunks + nth / WIDTH]
    }

    /// The rows of so many steps from the `first` on.
    #[inline(always)]
    pub fn rows<const COUNT: usize>(&mut self, first: usize) -> [&mut [Tickets]; COUNT] {
        let starts: [_; COUNT] = std::array::from_fn(|nth| ((first + nth) & self.mask) * self.chunks);
        self.tickets
            .get_disjoint_mut(starts.map(|start| start..start + self.chunks))
            .expect("it has more rows")
    }

    /// Takes out all of a NIC's frames, in no order.
    pub fn drain(&mut self, nth: usize) -> Vec<Ticket> {
        let tickets = self.tickets[nth / WIDTH..].iter_mut().step_by(self.chunks);
        tickets.filter(|tickets| tickets.time_of(nth) != NEVER).map(|tickets| tickets.take(nth)).collect()
    }
}
