//! Reading a Parquet table, a group of rows at a time.

use std::cell::Cell;
use std::fs::File;
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};
use std::sync::Once;

use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use warpsim_store::own;

use crate::unreadable::{Unreadable, exists};

/// No network has more routers and endpoints. A table of more rows, such as that of links, has figures that take room.
const MOST_ROWS_OF_ANY_SIZE: u64 = 1 << 24;
const MOST_ROWS_IN_A_BYTE: u64 = 8;

/// Gives each word of a column a number.
type Label<'a> = dyn FnMut(&[u8]) -> f64 + 'a;

/// A table that a run left. One that is absent has no rows, and an absent column is all nulls, so
/// that the run of an older version still gets what charts it can.
pub struct Table {
    path: PathBuf,
    bytes: u64,
    file: Option<SerializedFileReader<File>>,
}

impl Table {
    /// The table of this `name` in a `folder`.
    pub fn open(folder: &Path, name: &str) -> Result<Self, Unreadable> {
        let path = folder.join(format!("{name}.parquet"));
        let file = exists(&path)?.then(|| decode(|| open_file(&path))).transpose();
        let (file, bytes) = file.map_err(|error| Unreadable::new(&path, error))?.unzip();
        Ok(Self { file, bytes: bytes.unwrap_or(0), path })
    }

    pub(crate) fn rows(&self) -> usize {
        self.file.as_ref().map_or(0, |file| file.metadata().file_metadata().num_rows() as usize)
    }

    pub(crate) fn columns(&self) -> Vec<&str> {
        let columns =
            self.file.iter().flat_map(|file| file.metadata().file_metadata().schema_descr().columns());
        columns.map(|column| column.name()).collect()
    }

    /// Some columns of numbers, row by row. A null is NaN.
    pub fn numbers<const N: usize>(&self, names: [&str; N]) -> Result<Vec<[f64; N]>, Unreadable> {
        self.require_room_for(self.rows())?;
        let mut rows = Vec::new();
        self.scan(names, &[], |row| rows.push(row)).map(|()| rows)
    }

    /// A column of words, each as its place among `words`.
    pub(crate) fn labels(&self, name: &str, words: &[&str]) -> Result<Vec<usize>, Unreadable> {
        self.require_room_for(self.rows())?;
        let mut places = Vec::new();
        self.scan([name], words, |[place]| places.push(place as usize)).map(|()| places)
    }

    /// Visits some columns row by row, and keeps none of them, for a table that may be larger than memory. A null is NaN,
    /// and a word is its place among `words`.
    pub(crate) fn scan<const N: usize>(
        &self,
        names: [&str; N],
        words: &[&str],
        visit: impl FnMut([f64; N]),
    ) -> Result<(), Unreadable> {
        let mut label = |word: &[u8]| {
            words.iter().position(|known| known.as_bytes() == word).map_or(f64::NAN, |place| place as f64)
        };
        self.scan_with(names, &mut label, visit)
    }

    /// A column of text.
    pub(crate) fn texts(&self, name: &str) -> Result<Vec<String>, Unreadable> {
        self.require_room_for(self.rows())?;
        let mut texts = Vec::new();
        let mut keep = |text: &[u8]| {
            texts.push(String::from_utf8_lossy(text).into_owned());
            0.0
        };
        self.scan_with([name], &mut keep, drop)?;
        if texts.len() == self.rows() { Ok(texts) } else { Err(self.damaged()) }
    }

    /// A small file can claim more rows than any memory holds, so that is checked before any are kept.
    fn require_room_for(&self, rows: usize) -> Result<(), Unreadable> {
        match rows as u64 <= MOST_ROWS_OF_ANY_SIZE.max(MOST_ROWS_IN_A_BYTE * self.bytes) {
            true => Ok(()),
            false => Err(Unreadable::new(
                &self.path,
                format!("it has {rows} rows in {} bytes, so no run wrote it", self.bytes),
            )),
        }
    }

    /// The error for a table whose numbers no run can have written.
    pub(crate) fn damaged(&self) -> Unreadable {
        Unreadable::new(&self.path, damaged())
    }

    fn scan_with<const N: usize>(
        &self,
        names: [&str; N],
        label: &mut Label,
        mut visit: impl FnMut([f64; N]),
    ) -> Result<(), Unreadable> {
        let Some(file) = &self.file else { return Ok(()) };
        let places = names.map(|name| self.columns().iter().position(|&found| found == name));
        for (group, metadata) in file.metadata().row_groups().iter().enumerate() {
            let rows = metadata.num_rows() as usize;
            self.require_room_for(rows)?;
            let mut read = |place| decode(|| read_column(&*file.get_row_group(group)?, place, label));
            let column = |(name, place): (&str, Option<usize>)| match place.map(&mut read) {
                None => Ok(Vec::new()),
                Some(Ok(cells)) if cells.len() == rows => Ok(cells),
                Some(Ok(_)) => {
                    Err(Unreadable::new(&self.path, format!("its column {name} is of the wrong length")))
                }
                Some(Err(error)) => Err(Unreadable::new(&self.path, error)),
            };
            let columns = names.into_iter().zip(places).map(column).collect::<Result<Vec<_>, _>>()?;
            for row in 0..rows {
                visit(std::array::from_fn(|column| columns[column].get(row).copied().unwrap_or(f64::NAN)));
            }
        }
        Ok(())
    }
}

/// The Parquet library panics on some damaged files. This turns that into an error, and keeps it off the terminal.
fn decode<T>(read: impl FnOnce() -> Result<T>) -> Result<T> {
    thread_local!(static IS_DECODING: Cell<bool> = const { Cell::new(false) });
    static SILENCE: Once = Once::new();
    SILENCE.call_once(|| {
        let previous = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IS_DECODING.get() {
                previous(info);
            }
        }));
    });
    IS_DECODING.set(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(read));
    IS_DECODING.set(false);
    outcome.unwrap_or_else(|_| Err(damaged()))
}

fn damaged() -> ParquetError {
    ParquetError::General("it is damaged".into())
}

/// A file has two counts of its rows, which must agree. It comes with its size.
fn open_file(path: &Path) -> Result<(SerializedFileReader<File>, u64)> {
    let file = own::open(path)?;
    let (bytes, file) = (file.metadata()?.len(), SerializedFileReader::new(file)?);
    let in_groups: i128 = file.metadata().row_groups().iter().map(|group| i128::from(group.num_rows())).sum();
    if in_groups == file.metadata().file_metadata().num_rows().into() {
        Ok((file, bytes))
    } else {
        Err(damaged())
    }
}

fn read_column(group: &dyn RowGroupReader, place: usize, label: &mut Label) -> Result<Vec<f64>> {
    let rows = group.metadata().num_rows() as usize;
    match group.get_column_reader(place)? {
        ColumnReader::Int64ColumnReader(reader) => read_chunk(reader, rows, |value| value as u64 as f64),
        ColumnReader::DoubleColumnReader(reader) => read_chunk(reader, rows, |value| value),
        ColumnReader::ByteArrayColumnReader(reader) => read_chunk(reader, rows, |word| label(word.data())),
        _ => Err(ParquetError::General("a column is of a type that warpsim does not write".into())),
    }
}

fn read_chunk<T: DataType>(
    mut reader: ColumnReaderImpl<T>,
    rows: usize,
    number: impl FnMut(T::T) -> f64,
) -> Result<Vec<f64>> {
    let (mut present, mut values) = (Vec::new(), Vec::new());
    reader.read_records(rows, Some(&mut present), None, &mut values)?;
    let mut values = values.into_iter().map(number);
    Ok(present
        .iter()
        .map(|&level| (level > 0).then(|| values.next()).flatten().unwrap_or(f64::NAN))
        .collect())
}
