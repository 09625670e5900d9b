//! The format of a sorted run: a sequence of blocks, each of which can be read by itself.
//!
//! A block has a header, with its number of rows, the length of its body and its first row. The body holds
//! one column after another, as the differences between neighbouring cells in varints, compressed with LZ4. It ends in a
//! checksum of all that comes before, since blocks lie in scratch files for as long as a run lasts.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rayon::prelude::*;
use warpsim_model::Cell;

/// A merge may hold one block of each run, so blocks are small.
pub(crate) const ROWS_IN_A_BLOCK: usize = 1024;
const WORD: usize = size_of::<u64>();
const LONGEST_VARINT: usize = 10;

/// It guards against damage, and not against forgery.
pub(crate) type Checksum = [u8; 8];

/// A block in a file. Blocks are ordered by their first rows.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Block {
    pub first_row: Vec<Cell>,
    pub rows: usize,
    body_start: u64,
    body_length: usize,
}

/// Encodes sorted rows as blocks.
pub(crate) fn encode_all(rows: &[&[Cell]]) -> Vec<u8> {
    rows.par_chunks(ROWS_IN_A_BLOCK).map(encode).collect::<Vec<_>>().concat()
}

pub(crate) fn encode(rows: &[&[Cell]]) -> Vec<u8> {
    let width = rows[0].len();
    let mut differences = Vec::with_capacity(rows.len() * width);
    for column in 0..width {
        let mut previous = 0;
        for Cell(value) in rows.iter().map(|row| row[column]) {
            differences.push(value.wrapping_sub(previous) as i64);
            previous = value;
        }
    }
    let mut varints = vec![0; longest_body(differences.len())];
    let varints = postcard::to_slice(&differences, &mut varints).expect("there is room for the longest");
    let body = lz4_flex::block::compress(varints);
    let header = header(rows.len(), body.len() + size_of::<Checksum>(), rows[0]);
    [&header[..], &body, &checksum(&[&header, &body])].concat()
}

fn header(rows: usize, body_length: usize, first_row: &[Cell]) -> Vec<u8> {
    let words = [rows as u64, body_length as u64].into_iter().chain(first_row.iter().map(|cell| cell.0));
    words.flat_map(u64::to_le_bytes).collect()
}

/// The checksum of these bytes, one part after another.
pub(crate) fn checksum(parts: &[&[u8]]) -> Checksum {
    let mut hasher = blake3::Hasher::new();
    parts.iter().for_each(|part| _ = hasher.update(part));
    *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer")
}

impl Block {
    /// Reads the header of the block at `offset`, in a table of `width` columns.
    pub fn at(file: &File, offset: u64, width: usize) -> io::Result<Self> {
        let mut header = vec![0; (2 + width) * WORD];
        file.read_exact_at(&mut header, offset)?;
        let words = Vec::from_iter(header.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)));
        let (rows, body_length) = (words[0] as usize, words[1] as usize);
        if !(1..=ROWS_IN_A_BLOCK).contains(&rows) || body_length > 2 * longest_body(rows * width) {
            return Err(damaged());
        }
        let first_row = words[2..].iter().copied().map(Cell).collect();
        Ok(Self { first_row, rows, body_start: offset + header.len() as u64, body_length })
    }

    /// Its offset.
    pub fn start(&self) -> u64 {
        self.body_start - ((2 + self.first_row.len()) * WORD) as u64
    }

    /// The offset just past it.
    pub fn end(&self) -> u64 {
        self.body_start + self.body_length as u64
    }

    /// How many cells it has.
    pub fn cell_count(&self) -> usize {
        self.rows * self.first_row.len()
    }

    /// Its compressed cells, if they match their checksum.
    pub fn body(&self, file: &File) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.body_length];
        file.read_exact_at(&mut bytes, self.body_start)?;
        let (body, sum) = bytes.split_last_chunk().ok_or_else(damaged)?;
        if checksum(&[&header(self.rows, self.body_length, &self.first_row), body]) != *sum {
            return Err(damaged());
        }
        bytes.truncate(body.len());
        Ok(bytes)
    }

    /// Reads them into `cells`, row after row. It uses `varints` only for its room.
    pub fn read(&self, file: &File, cells: &mut [Cell], varints: &mut Vec<u8>) -> io::Result<()> {
        let (width, body) = (self.first_row.len(), self.body(file)?);
        varints.resize(longest_body(cells.len()), 0);
        let length = lz4_flex::block::decompress_into(&body, varints).map_err(|_| damaged())?;
        let (count, mut rest): (usize, _) =
            postcard::take_from_bytes(&varints[..length]).map_err(|_| damaged())?;
        if count != cells.len() {
            return Err(damaged());
        }
        for column in 0..width {
            let mut value = 0u64;
            for row in cells.chunks_exact_mut(width) {
                let difference;
                (difference, rest) = postcard::take_from_bytes(rest).map_err(|_| damaged())?;
                value = value.wrapping_add_signed(difference);
                row[column] = Cell(value);
            }
        }
        Ok(())
    }
}

/// The most bytes that this many cells take before compression, with the count that precedes them.
fn longest_body(cells: usize) -> usize {
    (cells + 1) * LONGEST_VARINT
}

pub(crate) fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "stored rows are damaged")
}
