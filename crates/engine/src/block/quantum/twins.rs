//! Putting an LP's wake-ups of one instant in their [order](crate::order), when the first of them is about to run.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;

use warpsim_model::Model;
use warpsim_model::kernel::Key;

use super::run::Run;
use crate::order::bytes_of;

impl<M: Model> Run<'_, M> {
    /// For the wake-up at this `key` and `place`. Twins differ only in their events, so those change places.
    #[inline(never)]
    pub fn order_twins(&mut self, key: Key, place: u32) {
        // Late ones run first. Events that tie are never leaders.
        let mut late = Vec::new();
        while let Some(twin) = self.late.peek_mut().filter(|first| first.0.1 == key) {
            late.push(PeekMut::pop(twin));
        }
        let filed = self.tickets[self.in_hand..].iter().map(|ticket| ticket.place);
        let filed = filed.take_while(|&other| self.order.key_at(other, self.arrivals, self.events) == key);
        let mut places = Vec::from_iter(late.iter().map(|&Reverse((.., place))| place).chain(filed));
        places.retain(|&other| other != place);
        self.late.extend(late);
        self.ordered_twins = key;
        if places.is_empty() {
            return;
        }
        places.insert(0, place);
        let indices = places.iter().map(|&place| place as usize - self.arrivals.len());
        let mut twins = Vec::from_iter(indices.clone().map(|index| self.events[index].event));
        twins.sort_by_cached_key(bytes_of);
        indices.zip(twins).for_each(|(index, event)| self.events[index].event = event);
    }
}
