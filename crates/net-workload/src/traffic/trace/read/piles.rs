//! Runs of bytes that only grow, and that move to a file with no name once they are large. So compiling a trace takes
//! little memory, whatever its size. If no such file can be written, they stay in memory.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// What all piles together hold in memory before any goes to the file, and then before more does.
const MOST_HELD: [usize; 2] = if cfg!(test) { [1000, 100] } else { [48 << 20, 16 << 20] };
const BYTES_AT_ONCE: usize = 1 << 20;

#[derive(Default)]
pub struct Piles {
    piles: Vec<Pile>,
    held: usize,
    file: Option<File>,
    file_size: usize,
    has_failed: bool,
}

#[derive(Clone, Default)]
struct Pile {
    /// Its beginning, as parts of the file.
    filed: Vec<Range<usize>>,
    rest: Vec<u8>,
    size: usize,
}

impl Piles {
    pub fn new(count: usize) -> Self {
        Self { piles: vec![Pile::default(); count], ..Self::default() }
    }

    pub fn size_of(&self, pile: usize) -> usize {
        self.piles[pile].size
    }

    /// Has `append` add to a pile's end.
    #[inline]
    pub fn add(&mut self, pile: usize, append: impl FnOnce(&mut Vec<u8>)) {
        let Pile { rest, size, .. } = &mut self.piles[pile];
        let before = rest.len();
        append(rest);
        *size += rest.len() - before;
        self.held += rest.len() - before;
        if self.held > MOST_HELD[usize::from(self.file.is_some())] && !self.has_failed {
            self.has_failed = self.file_all().is_err();
        }
    }

    fn file_all(&mut self) -> io::Result<()> {
        let file = match self.file.take() {
            Some(file) => self.file.insert(file),
            None => self.file.insert(tempfile::tempfile()?),
        };
        for Pile { filed, rest, .. } in self.piles.iter_mut().filter(|pile| !pile.rest.is_empty()) {
            file.write_all_at(rest, self.file_size as u64)?;
            filed.push(self.file_size..self.file_size + rest.len());
            (self.file_size, self.held) = (self.file_size + rest.len(), self.held - rest.len());
            *rest = Vec::new();
        }
        Ok(())
    }

    pub fn write(&self, pile: usize, to: &mut (impl Write + ?Sized)) -> io::Result<()> {
        let (Pile { filed, rest, .. }, mut buffer) = (&self.piles[pile], Vec::new());
        for (part, file) in filed.iter().zip(self.file.iter().cycle()) {
            for start in part.clone().step_by(BYTES_AT_ONCE) {
                buffer.resize(BYTES_AT_ONCE.min(part.end - start), 0);
                file.read_exact_at(&mut buffer, start as u64)?;
                to.write_all(&buffer)?;
            }
        }
        to.write_all(rest)
    }

    /// A whole pile, which is then empty.
    pub fn take(&mut self, pile: usize) -> io::Result<Vec<u8>> {
        if self.piles[pile].filed.is_empty() {
            return Ok(std::mem::take(&mut self.piles[pile]).rest);
        }
        let mut bytes = Vec::with_capacity(self.size_of(pile));
        self.write(pile, &mut bytes)?;
        self.piles[pile] = Pile::default();
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn piles_come_back_whole_from_the_file_and_little_of_them_is_in_memory() {
        let (mut piles, mut plain) = (Piles::new(3), vec![Vec::<u8>::new(); 3]);
        for step in 0..5000usize {
            let (pile, bytes) = (step * step % 3, &step.to_le_bytes()[..step % 8]);
            piles.add(pile, |rest| rest.extend(bytes));
            plain[pile].extend(bytes);
        }
        assert!(piles.piles.iter().map(|pile| pile.rest.len()).sum::<usize>() <= MOST_HELD[1]);
        assert_eq!(Vec::from_iter((0..3).map(|pile| piles.take(pile).unwrap())), plain);
    }
}
