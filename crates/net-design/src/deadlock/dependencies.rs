//! The graph of channel dependencies, and its cycles.
//!
//! Each buffer has a row of bits, one for each channel of each output of its router. Threads set them side by side.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use warpsim_net_base::containers::port_set::{PortSet, bits};
use warpsim_net_base::ids::{Channel, PortId, RouterId};
use warpsim_net_topology::topology::Previous;

use super::ports::Ports;
use crate::deadlock::buffer::Buffer;

/// 256 MiB.
const MOST_WORDS: usize = 32 << 20;
/// A graph that would take more is cut down to the first routers that fit in so many.
const WORDS_OF_A_PART: usize = MOST_WORDS / 8;

pub struct Dependencies<'a> {
    ports: &'a Ports,
    /// Higher classes share the last.
    channels: usize,
    /// Where each router's rows begin. The routers beyond these share the first words, which are in no cycle.
    first_word: Vec<usize>,
    words: Vec<AtomicU64>,
}

/// A packet at a router. One that has no `previous` hop is at the beginning of a leg, and such packets have a row too.
#[derive(Clone, Copy)]
pub struct Holder {
    pub at: RouterId,
    pub previous: Option<Previous>,
}

impl Holder {
    pub fn arrived((at, input): (RouterId, PortId), class: u8) -> Self {
        Self { at, previous: Some(Previous { input, class }) }
    }

    /// The same packet on a leg whose classes begin at `base`.
    pub fn on_leg(self, base: u8) -> Self {
        let previous = self.previous.map(|hop| Previous { class: hop.class.saturating_add(base), ..hop });
        Self { previous, ..self }
    }
}

impl<'a> Dependencies<'a> {
    /// A graph with no dependencies yet.
    pub fn new(ports: &'a Ports, channels: usize) -> Self {
        let row = |router| channels * ports.count_at(router).div_ceil(64);
        let sizes = || ports.routers().map(|router| (ports.count_at(router) * channels + 1) * row(router));
        let room = if sizes().sum::<usize>() <= MOST_WORDS { usize::MAX } else { WORDS_OF_A_PART };
        let (mut first_word, mut words) = (Vec::new(), ports.routers().map(row).max().unwrap_or(0));
        for size in sizes() {
            if words + size > room {
                break;
            }
            first_word.push(words);
            words += size;
        }
        Self {
            ports,
            channels,
            first_word,
            words: std::iter::repeat_with(AtomicU64::default).take(words).collect(),
        }
    }

    /// Whether it has room for a router's dependencies.
    pub fn covers(&self, router: RouterId) -> bool {
        router.index() < self.first_word.len()
    }

    /// The class that stands for all that share a channel with this one.
    #[inline]
    pub fn fold(&self, class: u8) -> u8 {
        usize::from(class).min(self.channels - 1) as u8
    }

    /// A holder's row, and the words of it that one channel takes.
    #[inline]
    fn row(&self, Holder { at, previous }: Holder) -> (&[AtomicU64], usize) {
        let row = previous
            .map_or(0, |hop| 1 + hop.input.index() * self.channels + usize::from(self.fold(hop.class)));
        let each = self.ports.count_at(at).div_ceil(64);
        let first = self.first_word.get(at.index()).map_or(0, |first| first + row * self.channels * each);
        (&self.words[first..][..self.channels * each], each)
    }

    /// Says that a packet may wait for a class of an output.
    #[inline]
    pub fn add(&self, holder: Holder, output: PortId, class: u8) {
        let (row, each) = self.row(holder);
        set(&row[usize::from(self.fold(class)) * each + output.index() / 64], 1 << (output.0 % 64));
    }

    /// The same for each of several outputs.
    #[inline]
    pub fn add_all(&self, holder: Holder, outputs: &PortSet, class: u8) {
        let (row, each) = self.row(holder);
        let words = &row[usize::from(self.fold(class)) * each..];
        outputs.for_each_word(|first, word| set(&words[first as usize / 64], word));
    }

    /// Says that a packet is at its waypoint, so that it may wait for all that those do which begin a leg there.
    pub fn add_turn(&self, holder: Holder) {
        let ((row, _), (departures, _)) = (self.row(holder), self.row(Holder { previous: None, ..holder }));
        row.iter().zip(departures).for_each(|(word, more)| set(word, more.load(Relaxed)));
    }

    /// The buffers that one may wait for.
    fn awaited(&self, buffer: Buffer) -> impl Iterator<Item = Buffer> {
        let (row, each) = self.row(Holder::arrived((buffer.router, buffer.input), buffer.channel.0));
        let row = if self.covers(buffer.router) { row } else { &[] };
        row.iter().enumerate().flat_map(move |(place, word)| {
            bits(word.load(Relaxed)).filter_map(move |bit| {
                let output = PortId((place % each * 64) as u16 + bit as u16);
                let (router, input) = self.ports.far_end(buffer.router, output)?;
                Some(Buffer { router, input, channel: Channel((place / each) as u8) })
            })
        })
    }

    /// Buffers that each may wait for the next, and the last for the first, if there are any.
    pub fn cycle(&self) -> Option<Vec<Buffer>> {
        let (first, mut before) = (self.buffer_in_a_cycle()?, BTreeMap::new());
        // A depth-first search wanders, so a breadth-first one finds the shortest way round.
        let mut waiting = VecDeque::from([first]);
        while !before.contains_key(&first) {
            let buffer = waiting.pop_front()?;
            for next in self.awaited(buffer) {
                before.entry(next).or_insert_with(|| {
                    waiting.push_back(next);
                    buffer
                });
            }
        }
        let back =
            std::iter::successors(Some(before[&first]), |buffer| (*buffer != first).then(|| before[buffer]));
        let mut cycle = Vec::from_iter(back);
        cycle.reverse();
        Some(cycle)
    }

    fn buffer_in_a_cycle(&self) -> Option<Buffer> {
        #[derive(Clone, Copy)]
        enum State {
            New,
            OnThePath,
            Done,
        }
        let mut states = vec![State::New; self.ports.count() * self.channels];
        let number = |buffer: Buffer| {
            self.ports.number(buffer.router, buffer.input) * self.channels + usize::from(buffer.channel.0)
        };
        let mut roots = self.ports.routers().flat_map(|router| {
            self.ports.neighbours(router).flat_map(move |(input, _)| {
                (0..self.channels).map(move |channel| Buffer {
                    router,
                    input,
                    channel: Channel(channel as u8),
                })
            })
        });
        let mut path = Vec::new();
        loop {
            let is_open = |buffer: &Buffer| !matches!(states[number(*buffer)], State::Done);
            let next = match path.last_mut() {
                Some((_, awaited)) => Iterator::find(awaited, is_open),
                None => Some(roots.find(is_open)?),
            };
            match next {
                Some(buffer) if matches!(states[number(buffer)], State::OnThePath) => return Some(buffer),
                Some(buffer) => {
                    states[number(buffer)] = State::OnThePath;
                    path.push((buffer, self.awaited(buffer)));
                }
                None => states[number(path.pop()?.0)] = State::Done,
            }
        }
    }
}

/// Most bits are set already, and a word that is only read stays in the cache of every core.
#[inline]
fn set(word: &AtomicU64, bits: u64) {
    if word.load(Relaxed) & bits != bits {
        word.fetch_or(bits, Relaxed);
    }
}
