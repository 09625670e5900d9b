//! The chunks of a series that a run has stored with its rows, in a scratch file, and the rows that they turn into.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use warpsim_model::kernel::{DeferredRows, first_start};
use warpsim_model::{Cell, SharedBytes, Time};

use crate::block::{Checksum, checksum, damaged};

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
    checksum: Checksum,
}

impl Chunks {
    pub fn new(file: File) -> Self {
        Self { file, end: 0, places: Vec::new() }
    }

    pub fn add(&mut self, table: usize, chunk: &[u8]) -> io::Result<()> {
        let first_start = first_start(chunk).ok_or_else(damaged)?;
        self.file.write_all(chunk)?;
        self.places.push(Place {
            table,
            first_start,
            offset: self.end,
            length: chunk.len(),
            checksum: checksum(&[chunk]),
        });
        self.end += chunk.len() as u64;
        Ok(())
    }

    fn get(&self, place: &Place) -> io::Result<SharedBytes> {
        let mut chunk = vec![0; place.length];
        self.file.read_exact_at(&mut chunk, place.offset)?;
        if checksum(&[&chunk]) == place.checksum { Ok(chunk.into()) } else { Err(damaged()) }
    }

    /// Each chunk as it was added, with its table.
    pub fn all(&self) -> impl Iterator<Item = io::Result<(usize, SharedBytes)>> {
        self.places.iter().map(|place| Ok((place.table, self.get(place)?)))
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
        let mut chunks = places.into_iter().map(|place| self.get(place));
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use warpsim_model::{Column, Output, Random, SeriesTable, Sum, Table};

    use super::*;
    use crate::{Sorter, pack};

    type Part = Output<SeriesTable<Sum, 0>>;

    /// Has three workers fill a series, and checks its table. `edit` may change the pieces that they have stored.
    fn publish(edit: impl FnOnce(&mut Vec<Vec<u8>>)) -> io::Result<()> {
        let tables = vec![Table { name: "sums", columns: ["start", "sum"].map(Column::integer).into() }];
        let (mut random, mut expected, mut pieces) = (Random::new(1, 0), BTreeMap::new(), Vec::new());
        let mut parts: [Part; 3] = Default::default();
        for now in 0..300_000 {
            let time = now + random.below(if now < 200_000 { 10 } else { 10_000 });
            *expected.entry(time / 2 * 2).or_default() += now;
            let part = &mut parts[random.below(3) as usize];
            *part.statistics.containing(Time(time), Time(2)) += now;
            part.spill();
            pieces.extend((part.rows().cell_count() > 0).then(|| pack(&tables, &part.take_rows())));
        }
        assert!(pieces.len() > 10);
        let mut whole = Part::default();
        for part in parts {
            whole.merge(postcard::from_bytes(&postcard::to_stdvec(&part).unwrap()).unwrap());
        }
        let mut whole = whole.totalled();
        assert_eq!(whole.statistics.sum, expected.values().sum::<u64>());
        assert_eq!(Some(&whole.statistics.last_start().0), expected.keys().next_back());
        let convert = |start: Time, sum, record: &mut dyn FnMut(&[Cell])| record(&[Cell(start.0), Cell(sum)]);
        whole.record_series(whole.statistics.clone(), convert);

        edit(&mut pieces);
        let (mut sorter, mut found) = (Sorter::new(tables, &std::env::temp_dir())?, Vec::new());
        pieces.iter().try_for_each(|piece| sorter.add_piece(piece))?;
        sorter.add_rows(&whole.take_rows())?;
        let count = sorter.finish()?.remove(0).read_series(&whole.take_deferred()[0], 1000, |rows| {
            assert!(found.len() % 1000 == 0 && rows.len() <= 1000);
            found.extend(rows.iter().map(|row| (row[0].0, row[1].0)));
            Ok(())
        })?;
        assert!(count == expected.len() as u64 && found.into_iter().eq(expected));
        Ok(())
    }

    #[test]
    fn a_stored_series_adds_up_to_the_same_as_a_map_in_whatever_order_its_pieces_come() {
        publish(|pieces| pieces.reverse()).unwrap();
    }

    #[test]
    fn a_bit_that_flips_in_the_scratch_file_is_an_error() {
        let mut part = Part::default();
        for now in 0..20_000 {
            *part.statistics.containing(Time(now), Time(2)) += now;
            part.spill();
        }
        let mut whole = part.totalled();
        let convert = |start: Time, sum, record: &mut dyn FnMut(&[Cell])| record(&[Cell(start.0), Cell(sum)]);
        whole.record_series(whole.statistics.clone(), convert);
        let mut chunks = Chunks::new(tempfile::tempfile().unwrap());
        whole.take_rows().chunks().iter().for_each(|(table, chunk)| chunks.add(*table, chunk).unwrap());
        let series = whole.take_deferred().remove(0);
        let read = || chunks.read(&series, (2, 1000), |_| Ok(()));
        assert!(read().is_ok());
        for at in 1000..1016 {
            let mut byte = [0];
            chunks.file.read_exact_at(&mut byte, at).unwrap();
            chunks.file.write_all_at(&[byte[0] ^ 2], at).unwrap();
            assert!(read().is_err(), "byte {at}");
            chunks.file.write_all_at(&byte, at).unwrap();
        }
    }

    #[test]
    fn a_piece_that_is_missing_or_there_twice_is_an_error() {
        assert!(publish(|pieces| drop(pieces.remove(1))).is_err());
        assert!(publish(|pieces| pieces.push(pieces[1].clone())).is_err());
    }
}
