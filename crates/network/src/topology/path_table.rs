//! One router's table of shortest paths: for each destination, a bit for each port that begins one.

use crate::ids::{PortId, RouterId};
use crate::port_set::{PortSet, sole_bit};

pub struct PathTable {
    /// A row for each destination, and then enough padding to read any byte as the first of a word.
    rows: Vec<u8>,
    /// The bytes of a row.
    width: usize,
    /// For each word of a row, the bits that stand for ports.
    first_mask: u64,
    later_masks: Box<[u64]>,
}

impl PathTable {
    /// A table with no paths in it yet.
    pub fn new(routers: usize, ports: usize) -> Self {
        let width = ports.div_ceil(8);
        let all = PortSet::range(0..ports as u32);
        let (first_mask, later_masks) = all.words();
        Self { rows: vec![0; routers * width + 8], width, first_mask, later_masks: later_masks.into() }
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
        let (low, high) = self.words(to);
        PortSet::from_words(low, high)
    }

    /// The port that begins every shortest path to a router, if one does.
    #[inline]
    pub fn sole_port(&self, to: RouterId) -> Option<PortId> {
        let (low, high) = self.words(to);
        sole_bit(low, high)
    }

    #[inline(always)]
    fn words(&self, to: RouterId) -> (u64, impl Iterator<Item = u64>) {
        let (words, _) = self.rows[to.index() * self.width..].as_chunks();
        let later =
            words[1..].iter().zip(&self.later_masks).map(|(&word, mask)| u64::from_le_bytes(word) & mask);
        (u64::from_le_bytes(words[0]) & self.first_mask, later)
    }
}
