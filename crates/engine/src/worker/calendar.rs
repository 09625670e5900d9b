//! A block's pending events, in a B-tree. The next few are taken out together, to run as a streak.

use std::collections::BTreeMap;
use warpsim_model::{Envelope, Key, Time};

struct Later<E>(BTreeMap<Key, Envelope<E>>);

impl<E> Later<E> {
    fn push(&mut self, envelope: Envelope<E>) {
        self.0.insert(envelope.key, envelope);
    }

    fn pop(&mut self) -> Option<Envelope<E>> {
        self.0.pop_first().map(|first| first.1)
    }

    fn first(&self) -> Key {
        self.0.first_key_value().map_or(Key::MAX, |first| *first.0)
    }

    fn remove(&mut self, key: Key) -> bool {
        self.0.remove(&key).is_some()
    }

    fn iter(&self) -> impl Iterator<Item = &Envelope<E>> {
        self.0.values()
    }
}

const STREAK: usize = 64;

pub(super) struct Calendar<E> {
    /// Sorted, with the earliest last, and all before those in `later` and `post`.
    today: Vec<Envelope<E>>,
    later: Later<E>,
    post: Vec<Envelope<E>>,
    first_in_post: Key,
}

impl<E: Copy + 'static> Calendar<E> {
    pub fn new(_: Time) -> Self {
        Self {
            today: Vec::new(),
            later: Later(Default::default()),
            post: Vec::new(),
            first_in_post: Key::MAX,
        }
    }

    #[inline]
    pub fn push(&mut self, envelope: Envelope<E>) {
        if self.today.first().is_some_and(|last| envelope.key < last.key) {
            self.today.insert(self.today.partition_point(|other| other.key > envelope.key), envelope);
        } else {
            self.later.push(envelope);
        }
    }

    pub fn extend<'e>(&mut self, envelopes: impl Iterator<Item = &'e Envelope<E>>) {
        envelopes.for_each(|envelope| self.push(*envelope));
    }

    pub fn post(&mut self, envelope: Envelope<E>) {
        if self.today.first().is_some_and(|last| envelope.key < last.key) {
            return self.push(envelope);
        }
        self.first_in_post = self.first_in_post.min(envelope.key);
        self.post.push(envelope);
    }

    fn file_post(&mut self) {
        self.post.drain(..).for_each(|envelope| self.later.push(envelope));
        self.first_in_post = Key::MAX;
    }

    pub fn has_before(&mut self, limit: Key) -> bool {
        if self.today.is_empty() {
            self.file_post();
            while self.today.len() < STREAK && self.later.first() < limit {
                self.today.extend(self.later.pop());
            }
            self.today.reverse();
        }
        self.today.last().is_some_and(|first| first.key < limit)
    }

    pub fn pop_before(&mut self, limit: Key) -> Option<Envelope<E>> {
        if self.has_before(limit) { self.today.pop() } else { None }
    }

    pub fn due(&self, limit: Key) -> &[Envelope<E>] {
        &self.today[self.today.partition_point(|envelope| envelope.key >= limit)..]
    }

    pub fn consume(&mut self, events: usize) {
        self.today.truncate(self.today.len() - events);
    }

    pub fn earliest(&self) -> Key {
        self.today.last().map_or(self.later.first().min(self.first_in_post), |first| first.key)
    }

    pub fn remove(&mut self, key: Key) -> bool {
        self.file_post();
        match self.today.binary_search_by(|other| key.cmp(&other.key)) {
            Ok(place) => {
                self.today.remove(place);
                true
            }
            Err(_) => self.later.remove(key),
        }
    }

    pub fn events(&self) -> impl Iterator<Item = &Envelope<E>> {
        self.today.iter().chain(&self.post).chain(self.later.iter())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use warpsim_model::{LpId, Random};

    use super::*;

    #[test]
    fn behaves_as_a_sorted_set_whatever_the_pattern_of_times() {
        for seed in 0..60 {
            let mut random = Random::new(seed, 0);
            let (mut calendar, mut expected) = (Calendar::new(Time::ZERO), BTreeSet::new());
            let (mut now, mut spread, mut pushes) = (0, 1, 0.5);
            let mut recent = Vec::new();
            for step in 0..60_000 {
                if step % 6000 == 0 {
                    (spread, pushes) = (1 << random.below(30), 0.3 + 0.6 * random.fraction());
                }
                let time = (now + random.below(spread)).saturating_sub(random.below(spread / 8 + 1));
                let key = Key::from_bits(u128::from(time) << 64 | u128::from(random.bits()));
                if random.chance(pushes) {
                    let add = if random.chance(0.3) { Calendar::post } else { Calendar::push };
                    add(&mut calendar, Envelope { key, to: LpId(0), event: () });
                    expected.insert(key);
                    recent.push(key);
                } else if random.chance(0.1) && !recent.is_empty() {
                    let key = recent[recent.len() - 1 - random.below(recent.len().min(3000) as u64) as usize];
                    assert_eq!(calendar.remove(key), expected.remove(&key), "seed {seed}");
                } else {
                    assert_eq!(
                        calendar.earliest(),
                        expected.first().copied().unwrap_or(Key::MAX),
                        "seed {seed}"
                    );
                    let limit = if random.chance(0.8) { Key::MAX } else { key };
                    let first = expected.first().copied().filter(|&first| first < limit);
                    assert_eq!(calendar.pop_before(limit).map(|envelope| envelope.key), first, "seed {seed}");
                    if let Some(first) = first {
                        expected.remove(&first);
                        now = first.time().0;
                    }
                }
            }
            assert_eq!(calendar.events().count(), expected.len());
        }
    }
}
