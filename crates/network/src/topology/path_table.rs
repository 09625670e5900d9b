//! One router's table of shortest paths: for each destination, a bit for each port that begins one.

use crate::ids::{PortId, RouterId};
use crate::port_set::{PortSet, sole_bit};

pub struct PathTable {
    /// A row for each destination, and then enough padding to read any byte as the first of a word.
    rows: Vec<u8>,
    /// The bytes of a row.
    width: usize,
    /// The bits of a row's last word that belong to that row.
    last_word: u64,
}

impl PathTable {
    /// A table with no paths in it yet.
    pub fn new(routers: usize, ports: usize) -> Self {
        let width = ports.div_ceil(8);
        let last_word = u64::MAX >> (8 * (width.next_multiple_of(8) - width));
        Self { rows: vec![0; routers * width + 7], width, last_word }
    }

    /// The memory that such a table takes.
    pub fn bytes(routers: usize, ports: usize) -> u64 {
        (routers * ports.div_ceil(8)) as u64
    }

    pub fn insert(&mut self, to: RouterId, port: PortId) {
        self.rows[to.index() * self.width + port.index() / 8] |= 1 << (port.0 % 8);
    }

    /// Adds the ports that lead to `before` to those that lead to `to`.
    pub fn inherit(&mut self, to: RouterId, before: RouterId) {
        let row = |router: RouterId| router.index() * self.width..(router.index() + 1) * self.width;
        if let Ok([to, before]) = self.rows.get_disjoint_mut([row(to), row(before)]) {
            to.iter_mut().zip(before).for_each(|(to, before)| *to |= *before);
        }
    }

    #[inline]
    pub fn ports(&self, to: RouterId) -> PortSet {
        PortSet::from_words(self.words(to))
    }

    /// The port that begins every shortest path to a router, if one does.
    #[inline]
    pub fn sole_port(&self, to: RouterId) -> Option<PortId> {
        sole_bit(self.words(to))
    }

    #[inline(always)]
    fn words(&self, to: RouterId) -> impl Iterator<Item = u64> {
        let count = self.width.div_ceil(8);
        let (words, _) = self.rows[to.index() * self.width..][..8 * count].as_chunks();
        let mask = move |place| if place + 1 == count { self.last_word } else { u64::MAX };
        words.iter().enumerate().map(move |(place, &word)| u64::from_le_bytes(word) & mask(place))
    }
}
