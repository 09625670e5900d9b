//! Giving back the memory that a queue took at its longest.
//!
//! In a long run every queue meets a burst sooner or later. If each kept its peak capacity, memory would
//! creep up for as long as the run lasts.

use std::collections::VecDeque;

/// A queue may always keep room for this many items, so that short ones are not reallocated.
const SMALL: usize = 16;

/// A collection that can be told to fit its contents after items have left it.
pub trait ReleaseSpare {
    /// Halves the capacity, or more, if at most a quarter of it is in use. The amortised cost is constant.
    fn release_spare(&mut self);
}

impl<T> ReleaseSpare for VecDeque<T> {
    #[inline]
    fn release_spare(&mut self) {
        if self.capacity() > SMALL && self.len() <= self.capacity() / 4 {
            reallocate(self);
        }
    }
}

/// Shrinking in place would leave holes of odd sizes in the heap, so the items move to a new allocation.
#[cold]
#[inline(never)]
fn reallocate<T>(queue: &mut VecDeque<T>) {
    let mut smaller = VecDeque::with_capacity((2 * queue.len()).next_power_of_two().max(SMALL));
    smaller.append(queue);
    *queue = smaller;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_drains_gives_back_its_capacity_and_keeps_its_order() {
        let mut queue: VecDeque<u32> = (0..1000).collect();
        for expected in 0..1000 {
            assert_eq!(queue.pop_front(), Some(expected));
            queue.release_spare();
            assert!(queue.capacity() <= SMALL.max(4 * queue.len()));
        }
    }
}
