//! The chunks of a series that a run has stored with its rows, in a scratch file, and the rows that they turn into.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use warpsim_model::kernel::{DeferredRows, first_start};
use warpsim_model::{Cell, Time};

use crate::block::damaged;

/// The chunks of all of a run's series.
pub(crate) struct Chunks {
    file: File,
    end: u64,
    places: Vec<Place>,
}

struct Place {
    table: usize,
    first_start: Time,
    offset: u64,
    length: usize,
}

impl Chunks {
    pub fn new(file: File) -> Self {
        Self { file, end: 0, places: Vec::new() }
    }

    pub fn add(&mut self, table: usize, chunk: &[u8]) -> io::Result<()> {
        let first_start = first_start(chunk).ok_or_else(damaged)?;
        self.file.write_all(chunk)?;
        self.places.push(Place { table, first_start, offset: self.end, length: chunk.len() });
        self.end += chunk.len() as u64;
        Ok(())
    }

    /// Passes on the rows of a series, `unit` at a time, and returns how many there were.
    pub fn read(
        &self,
        series: &DeferredRows,
        (width, unit): (usize, usize),
        mut emit: impl FnMut(&[&[Cell]]) -> io::Result<()>,
    ) -> io::Result<u64> {
        let mut places = Vec::from_iter(self.places.iter().filter(|place| place.table == series.table.0));
        let bytes: u64 = places.iter().map(|place| place.length as u64).sum();
        if bytes != series.bytes {
            let why = format!("a series has {bytes} bytes, but the run recorded {}", series.bytes);
            return Err(io::Error::other(why));
        }
        places.sort_by_key(|place| place.first_start);
        let mut chunks = places.into_iter().map(|place| {
            let mut chunk = vec![0; place.length];
            self.file.read_exact_at(&mut chunk, place.offset).map(|()| chunk.into())
        });
        let mut emit_all = |cells: &[Cell]| emit(&Vec::from_iter(cells.chunks_exact(width)));
        let (mut batch, mut count) = (Vec::new(), 0);
        series.write(&mut chunks, &mut |row| {
            if row.len() != width || *row < batch[batch.len().saturating_sub(width)..] {
                return Err(io::Error::other("a row of a series is out of order, or has the wrong width"));
            }
            if batch.len() == unit * width {
                emit_all(&batch)?;
                batch.clear();
            }
            batch.extend_from_slice(row);
            count += 1;
            Ok(())
        })?;
        emit_all(&batch).map(|()| count)
    }
}
