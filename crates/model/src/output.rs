//! What a run produces: statistics and the rows of tables.

use serde::{Deserialize, Serialize};

use crate::statistics::DeferredRows;
use crate::{Cell, Convert, Rows, SeriesTotal, Statistics, TableId, TableSize, Time};

/// The statistics and rows of some part of a run.
#[derive(Default, Serialize, Deserialize)]
pub struct Output<S> {
    /// The model's own totals.
    pub statistics: S,
    /// The rows that have not been taken out. They are stored once, apart from the checkpoints.
    #[serde(skip)]
    rows: Rows,
    /// What each table has been given, whether or not it has been taken out.
    sizes: Vec<TableSize>,
    /// See [`Self::stopped_at`].
    #[serde(skip)]
    stopped_at: Option<Time>,
    /// See [`Self::publish_as_shares`].
    #[serde(skip)]
    shares: Vec<Shares>,
    /// See [`Self::record_series`].
    #[serde(skip)]
    deferred: Vec<DeferredRows>,
}

impl<S: Statistics> Output<S> {
    /// Adds another part of the run.
    pub fn merge(&mut self, other: Self) {
        self.statistics.merge(other.statistics);
        self.rows.extend(&other.rows);
        (0..).zip(other.sizes).for_each(|(table, size)| self.size_mut(TableId(table)).merge(size));
    }

    /// For engines: the output of a whole run, with statistics that can be read.
    pub fn totalled(self) -> Output<S::Total> {
        Output {
            statistics: self.statistics.total(),
            rows: self.rows,
            sizes: self.sizes,
            stopped_at: self.stopped_at,
            shares: self.shares,
            deferred: self.deferred,
        }
    }

    /// For engines only: moves the older intervals of [series](crate::SeriesTable) to the rows, to be stored with them.
    #[doc(hidden)]
    #[inline]
    pub fn spill(&mut self) {
        self.statistics.spill(&mut self.rows);
    }
}

impl<S> Output<S> {
    /// Adds a row, with a cell for each of the table's columns. Rows are sorted when published.
    pub fn record(&mut self, table: TableId, row: &[Cell]) {
        self.rows.push(table, row);
        self.size_mut(table).merge(TableSize::of_row(row));
    }

    /// In [`finish`](crate::Model::finish) and [`conclude`](crate::Model::conclude): if the result is a partial one,
    /// the time before which all events have happened. What is under way then has not failed.
    pub fn stopped_at(&self) -> Option<Time> {
        self.stopped_at
    }

    /// For engines only: marks the output as that of the events before `time`, in a run that could go on.
    #[doc(hidden)]
    pub fn stop_at(&mut self, time: Time) {
        self.stopped_at = Some(time);
    }

    /// In [`conclude`](crate::Model::conclude): has each cell of a real column published as its share of `whole`,
    /// which is 1 at most. So rows can be recorded, and stored, before a total that they depend on is known.
    pub fn publish_as_shares(&mut self, table: TableId, column: usize, whole: f64) {
        self.shares.push(Shares { table, column, whole, most: 1.0 });
    }

    /// Likewise for a quotient that may be above 1, such as a mean over a time that is not known until the end.
    pub fn publish_as_quotients(&mut self, table: TableId, column: usize, divisor: f64) {
        self.shares.push(Shares { table, column, whole: divisor, most: f64::MAX });
    }

    /// In [`conclude`](crate::Model::conclude): fills the table of a series. `convert` is given each interval that was
    /// used, in order, and must record its rows in sorted order. In a long run that happens while the table is written.
    pub fn record_series<T: Statistics>(
        &mut self,
        series: SeriesTotal<T>,
        mut convert: impl Convert<T::Total>,
    ) {
        let Some(intervals) = series.in_memory() else {
            return self.deferred.push(series.defer(&mut self.rows, convert));
        };
        for (start, total) in intervals.iter() {
            convert(start, total, &mut |row| self.record(series.table(), row));
        }
    }

    /// For engines only: takes out the rows of series that are yet to be made.
    #[doc(hidden)]
    pub fn take_deferred(&mut self) -> Vec<DeferredRows> {
        std::mem::take(&mut self.deferred)
    }

    /// For engines only: the columns that are to be [published as shares](Self::publish_as_shares).
    #[doc(hidden)]
    pub fn shares(&self) -> &[Shares] {
        &self.shares
    }

    /// For engines only: the rows that have not been taken out.
    #[doc(hidden)]
    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    /// For engines only: takes the rows out, to be stored.
    #[doc(hidden)]
    pub fn take_rows(&mut self) -> Rows {
        std::mem::take(&mut self.rows)
    }

    /// For engines only: what a table has been given, including the rows that have been taken out.
    #[doc(hidden)]
    pub fn size(&self, table: TableId) -> TableSize {
        self.sizes.get(table.0).copied().unwrap_or_default()
    }

    fn size_mut(&mut self, table: TableId) -> &mut TableSize {
        if self.sizes.len() <= table.0 {
            self.sizes.resize(table.0 + 1, TableSize::default());
        }
        &mut self.sizes[table.0]
    }
}

/// For engines only: a column that is [published as shares](Output::publish_as_shares).
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub struct Shares {
    table: TableId,
    column: usize,
    whole: f64,
    most: f64,
}

impl Shares {
    /// What turns a column's recorded cells into those that are published. A share of nothing is zero.
    pub fn conversion(all: &[Self], table: TableId, column: usize) -> impl Fn(Cell) -> Cell + use<> {
        let shares = all.iter().find(|each| (each.table, each.column) == (table, column)).copied();
        move |cell| match shares.filter(|_| cell != Cell::NULL) {
            Some(Self { whole, most, .. }) if whole > 0.0 => {
                (f64::from_bits(cell.0) / whole).min(most).into()
            }
            Some(_) => 0.0.into(),
            None => cell,
        }
    }
}

/// A model's conclusions.
#[derive(Debug, Default)]
pub struct Summary {
    /// The keys that it adds to `result.json`.
    pub json: serde_json::Map<String, serde_json::Value>,
    /// A few lines for the terminal.
    pub text: String,
}
