//! Tables of numbers that take few bytes, and whose rows are still read in place and in any order.
//!
//! Rows are kept in blocks. In each, a column has its least value once, and then for each row as many bytes as the greatest
//! difference from that needs. So a column that does not vary takes nothing.
//!
//! ```text
//!  table   where each block begins │ block │ block │ …
//!  block   each column's least │ where each column ends in a row │ row │ row │ …
//! ```

const ROWS_IN_BLOCK: usize = 128;
const WORD: usize = size_of::<u64>();

/// So many bytes of anything must follow the last table, since cells are read as whole words.
pub const PADDING: usize = WORD;

#[derive(Default)]
pub struct Packer<const COLUMNS: usize> {
    blocks: Vec<u8>,
    starts: Vec<usize>,
    pending: Vec<[u64; COLUMNS]>,
}

impl<const COLUMNS: usize> Packer<COLUMNS> {
    pub fn rows(&self) -> usize {
        self.starts.len() * ROWS_IN_BLOCK + self.pending.len()
    }

    pub fn push(&mut self, row: [u64; COLUMNS]) {
        self.pending.push(row);
        if self.pending.len() == ROWS_IN_BLOCK {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        let Some(&first) = self.pending.first() else { return };
        let (mut least, mut most) = (first, first);
        for row in &self.pending {
            least = std::array::from_fn(|column| least[column].min(row[column]));
            most = std::array::from_fn(|column| most[column].max(row[column]));
        }
        let width = |column: usize| WORD - (most[column] - least[column]).leading_zeros() as usize / 8;
        let (widths, mut row_size): ([_; COLUMNS], _) = (std::array::from_fn(width), 0);
        self.starts.push(self.blocks.len());
        self.blocks.extend(least.map(u64::to_le_bytes).as_flattened());
        for width in widths {
            row_size += width;
            self.blocks.push(row_size as u8);
        }
        let mut end = self.blocks.len();
        self.blocks.resize(end + self.pending.len() * row_size + WORD, 0);
        for row in self.pending.drain(..) {
            for column in 0..COLUMNS {
                self.blocks[end..][..WORD].copy_from_slice(&(row[column] - least[column]).to_le_bytes());
                end += widths[column];
            }
        }
        self.blocks.truncate(end);
    }

    /// Moves the table to the end of some bytes, and is then ready for another. Returns where it ends.
    pub fn append_to(&mut self, bytes: &mut Vec<u8>) -> usize {
        self.end_block();
        let first = self.starts.len() * WORD;
        bytes.extend(self.starts.drain(..).flat_map(|start| ((first + start) as u64).to_le_bytes()));
        bytes.append(&mut self.blocks);
        bytes.len()
    }
}

#[derive(Clone, Copy)]
pub struct Row<'a, const COLUMNS: usize> {
    head: &'a [u8],
    cells: &'a [u8],
}

impl<'a, const COLUMNS: usize> Row<'a, COLUMNS> {
    /// One of the table with which these bytes begin.
    #[inline]
    pub fn of(table: &'a [u8], index: usize) -> Self {
        let block = &table[word(table, index / ROWS_IN_BLOCK * WORD) as usize..];
        let (head, rows) = block.split_at(COLUMNS * (WORD + 1));
        Self { head, cells: &rows[index % ROWS_IN_BLOCK * usize::from(head[head.len() - 1])..] }
    }

    #[inline]
    pub fn get(self, column: usize) -> u64 {
        let end = |column: usize| usize::from(self.head[COLUMNS * WORD + column]);
        let start = column.checked_sub(1).map_or(0, end);
        let beyond = u64::MAX.unbounded_shl(8 * (end(column) - start) as u32);
        word(self.head, column * WORD) + (word(self.cells, start) & !beyond)
    }

    /// Its first so many cells.
    #[inline]
    pub fn cells<const COUNT: usize>(self) -> [u64; COUNT] {
        std::array::from_fn(|column| self.get(column))
    }
}

#[inline]
fn word(bytes: &[u8], place: usize) -> u64 {
    u64::from_le_bytes(*bytes[place..].first_chunk().expect("tables are padded"))
}

#[cfg(test)]
mod tests {
    use warpsim_model::Random;

    use super::*;

    #[test]
    fn rows_come_back_as_they_were_and_take_only_the_bytes_in_which_they_differ() {
        let mut random = Random::new(1, 0);
        let rows = Vec::from_iter((0..1000).map(|nth| [u64::MAX, random.bits(), (1 << 50) + nth, 0]));
        let mut packer = Packer::default();
        rows.iter().for_each(|&row| packer.push(row));
        let mut bytes = Vec::new();
        packer.append_to(&mut bytes);
        bytes.extend([0xff; PADDING]);
        assert!((0..rows.len()).map(|index| Row::<4>::of(&bytes, index).cells::<4>()).eq(rows));
        assert_eq!(bytes.len(), 1000 * (8 + 1) + 8 * (8 + 4 * 9) + PADDING);
    }
}
