//! The shape of a table that a model publishes, and its cells.

use serde::{Deserialize, Serialize};

use crate::Portable;

/// A position in [`Model::tables`](crate::Model::tables).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableId(pub usize);

/// The shape of a table, which is published as `tables/<name>.parquet`.
#[derive(Clone, Debug)]
pub struct Table {
    /// The file's name, without its ending.
    pub name: &'static str,
    /// Its columns. Rows are sorted by the first, then the second, and so on.
    pub columns: Vec<Column>,
}

/// One column of a [`Table`].
#[derive(Clone, Copy, Debug)]
pub struct Column {
    /// Its heading, which ends in its unit if it has one: `time_ps`.
    pub name: &'static str,
    /// What its cells hold.
    pub kind: ColumnKind,
}

/// How a column's [cells](Cell) are to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnKind {
    /// A whole number below 2⁶³.
    Integer,
    /// A floating-point number.
    Real,
    /// A position in this list of words.
    Label(&'static [&'static str]),
}

impl Column {
    /// A column of whole numbers.
    pub const fn integer(name: &'static str) -> Self {
        Self { name, kind: ColumnKind::Integer }
    }

    /// A column of floating-point numbers.
    pub const fn real(name: &'static str) -> Self {
        Self { name, kind: ColumnKind::Real }
    }

    /// A column of words from a fixed list.
    pub const fn label(name: &'static str, words: &'static [&'static str]) -> Self {
        Self { name, kind: ColumnKind::Label(words) }
    }
}

/// One value in a row, as bits that its column's [kind](ColumnKind) gives meaning to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub struct Cell(pub u64);

impl Cell {
    /// No value, in a column of any kind.
    pub const NULL: Cell = Cell(u64::MAX);
}

impl From<u64> for Cell {
    fn from(value: u64) -> Self {
        Self(value)
    }
}

impl From<u32> for Cell {
    fn from(value: u32) -> Self {
        Self(value.into())
    }
}

impl From<f64> for Cell {
    fn from(value: f64) -> Self {
        Self(value.to_bits())
    }
}

impl<T: Into<Cell>> From<Option<T>> for Cell {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::NULL, Into::into)
    }
}
