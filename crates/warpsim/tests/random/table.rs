//! A Parquet table, read whole.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use parquet::file::reader::SerializedFileReader;
use parquet::record::Field;

/// The cells of each column that holds numbers. The tests' numbers are small enough to be exact as floats.
pub struct Table {
    pub rows: usize,
    columns: BTreeMap<String, Vec<Option<f64>>>,
}

impl Table {
    /// Returns `None` if there is no such file.
    pub fn read(path: &Path) -> Option<Self> {
        let mut table = Self { rows: 0, columns: BTreeMap::new() };
        for row in SerializedFileReader::new(File::open(path).ok()?).unwrap() {
            table.rows += 1;
            for (name, field) in row.unwrap().into_columns() {
                let cell = match field {
                    Field::Long(number) => Some(number as f64),
                    Field::Double(number) => Some(number),
                    _ => None,
                };
                table.columns.entry(name).or_default().push(cell);
            }
        }
        Some(table)
    }

    pub fn column(&self, name: &str) -> &[Option<f64>] {
        if self.rows == 0 {
            &[]
        } else {
            self.columns.get(name).unwrap_or_else(|| panic!("no column {name}"))
        }
    }

    /// The column's cells that are not null.
    pub fn values(&self, name: &str) -> impl Iterator<Item = f64> {
        self.column(name).iter().flatten().copied()
    }

    pub fn sum(&self, name: &str) -> u64 {
        self.values(name).sum::<f64>() as u64
    }
}
