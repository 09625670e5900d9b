//! What is to happen, by its time. Ranks that are alike do things together, so a time has a list.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;
use warpsim_model::Time;

pub struct Calendar<T> {
    times: BinaryHeap<Reverse<Time>>,
    /// Each time's place among the lists.
    places: HashMap<Time, usize>,
    lists: Vec<Vec<T>>,
    unused: Vec<usize>,
    /// The time that was last given something, and its place.
    latest: (Time, usize),
}

impl<T> Default for Calendar<T> {
    fn default() -> Self {
        let (times, places, lists, unused) = Default::default();
        Self { times, places, lists, unused, latest: (Time::MAX, 0) }
    }
}

impl<T> Calendar<T> {
    /// What is due at [`Time::MAX`] never happens.
    #[inline]
    pub fn push(&mut self, time: Time, item: T) {
        if time == Time::MAX {
            return;
        }
        if self.latest.0 != time {
            let place = self.places.entry(time).or_insert_with(|| {
                self.times.push(Reverse(time));
                self.unused.pop().unwrap_or_else(|| {
                    self.lists.push(Vec::new());
                    self.lists.len() - 1
                })
            });
            self.latest = (time, *place);
        }
        self.lists[self.latest.1].push(item);
    }

    pub fn next_time(&self) -> Time {
        self.times.peek().map_or(Time::MAX, |time| time.0)
    }

    /// Replaces a `list` with what is due `now`, in the order in which it came. Nothing may be due sooner.
    pub fn take(&mut self, now: Time, list: &mut Vec<T>) {
        /// A list keeps no more room than this for its next time, or all would come to be as large as the largest.
        const KEPT: usize = 256;
        list.clear();
        if self.next_time() == now {
            self.times.pop();
            let place = self.places.remove(&now).expect("each time has a list");
            list.append(&mut self.lists[place]);
            self.lists[place].shrink_to(KEPT);
            self.unused.push(place);
            self.latest.0 = Time::MAX;
        }
    }
}
