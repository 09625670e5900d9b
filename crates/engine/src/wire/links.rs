//! What one end of a connection remembers of one form: the links that it has seen, and the last row on each.

use warpsim_model::prefetch_one;

use super::row::LINK_COLUMNS;

/// A link's number has this many bits.
pub(super) const LINK_BITS: u32 = 18;
const NUMBER_MASK: u32 = (1 << LINK_BITS) - 1;
const EMPTY: u32 = 0;

pub(super) struct Links<const N: usize> {
    pub last_rows: Vec<[u32; N]>,
    /// The last row that was on no known link.
    pub last_literal: [u32; N],
    /// The sending end's index, by linear probing. A slot has a link's number, and some bits of its hash above.
    ///
    /// Links with the same bits are taken for one, which only makes their rows longer. So the index is a quarter of
    /// the size of a map, which matters because it has left the cache by the next round.
    slots: Vec<u32>,
    /// It forgets all links rather than remember more than this many.
    most: usize,
}

impl<const N: usize> Links<N> {
    pub fn new(most: usize) -> Self {
        Self {
            last_rows: Vec::new(),
            last_literal: [0; N],
            slots: Vec::new(),
            most: most.min(1 << LINK_BITS),
        }
    }

    /// Makes sure that the index has a free slot.
    pub fn begin_lookups(&mut self) {
        if self.slots.is_empty() {
            self.slots = vec![EMPTY; 16];
        }
    }

    /// Fetches what it will take to look a row up.
    #[inline(always)]
    pub fn anticipate(&self, row: &[u32; N]) {
        prefetch_one(&self.slots[self.locate(row).0]);
    }

    /// The number of the row's link. If there is none, the link is added.
    #[inline(always)]
    pub fn find_or_add(&mut self, row: &[u32; N]) -> Option<u32> {
        let (mut place, tag) = self.locate(row);
        while self.slots[place] != EMPTY {
            if self.slots[place] & !NUMBER_MASK == tag {
                return Some(self.slots[place] & NUMBER_MASK);
            }
            place = (place + 1) & (self.slots.len() - 1);
        }
        self.slots[place] = tag | self.last_rows.len() as u32;
        self.last_rows.push(*row);
        if 2 * self.last_rows.len() > self.slots.len() {
            self.grow();
        }
        None
    }

    /// Forgets all links, unless this many more would fit.
    pub fn make_room_for(&mut self, links: usize) {
        if self.last_rows.len() + links > self.most {
            *self = Self::new(self.most);
        }
    }

    /// Where the search for a row's link begins, and the high bits of its slot, which are never all zero.
    #[inline(always)]
    fn locate(&self, row: &[u32; N]) -> (usize, u32) {
        let [receiver, sender]: [u32; LINK_COLUMNS] = *row.first_chunk().expect("it names a link");
        let ends = u64::from(receiver) << 32 | u64::from(sender);
        let product = u128::from(ends ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
        let hash = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        ((hash >> 40) as usize & (self.slots.len() - 1), (hash as u32 | 1 << LINK_BITS) & !NUMBER_MASK)
    }

    #[cold]
    fn grow(&mut self) {
        self.slots = vec![EMPTY; 2 * self.slots.len()];
        for (number, row) in (0..).zip(&self.last_rows) {
            let (mut place, tag) = self.locate(row);
            while self.slots[place] != EMPTY {
                place = (place + 1) & (self.slots.len() - 1);
            }
            self.slots[place] = tag | number;
        }
    }
}
