//! A run's tables, as Parquet files. Rows are sorted, so the files don't depend on who made which row.

use std::io::{self, BufWriter};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, LogicalType, Repetition, Type as Physical};
use parquet::column::writer::{ColumnCloseResult, ColumnWriter, get_column_writer, get_typed_column_writer};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::errors::{ParquetError, Result};
use parquet::file::properties::{WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{ColumnDescPtr, Type};
use rayon::prelude::*;
use warpsim_model::kernel::{ColumnKind, Shares};
use warpsim_model::{Cell, Table, TableId};
use warpsim_rows::{SortedTable, Sorter};
use warpsim_run_folder::Draft;
use warpsim_runtime::Conclusion;

use crate::directory::warn_if_file_is_slow;

/// Unless the table would then have too many groups.
const ROWS_IN_A_GROUP: u64 = 1 << 17;
/// Parquet numbers them in 16 signed bits.
const MOST_GROUPS: u64 = 1 << 15;
/// A column's writer is given so many cells at a time, which stay in the cache.
const CELLS_IN_A_BATCH: usize = 1024;

/// Adds the tables to a draft, if the model has any.
pub(crate) fn draft(draft: &mut Draft, conclusion: &Conclusion, rows: Sorter) -> Result<()> {
    if !conclusion.table_sizes.is_empty() {
        write_into(&draft.tables()?, conclusion, rows)?.iter().try_for_each(|name| draft.add_table(name))?;
    }
    Ok(())
}

/// Writes each table into a folder, and names the files. `rows` has those that were taken out of the run before its
/// conclusion.
pub fn write_into(folder: &Path, conclusion: &Conclusion, mut rows: Sorter) -> Result<Vec<String>> {
    warpsim_runtime::start_rayon();
    rows.add_rows(&conclusion.last_rows)?;
    let tables = rows.finish()?.into_par_iter().enumerate();
    tables.map(|(id, rows)| write_table(folder, TableId(id), rows, conclusion, ROWS_IN_A_GROUP)).collect()
}

/// Gives a table's rows to its writer, in batches that are multiples of a group.
type Emit<'a> = &'a mut dyn FnMut(&[&[Cell]]) -> io::Result<()>;

/// Its groups have as few rows as may be, but no fewer than `least`. So the file depends on the rows alone.
fn write_table(
    folder: &Path,
    id: TableId,
    rows: SortedTable,
    conclusion: &Conclusion,
    least: u64,
) -> Result<String> {
    let (table, count) = (rows.table.clone(), conclusion.table_sizes[id.0].rows);
    let file = folder.join(table.name).with_extension("parquet");
    let group_for = |rows: u64| least.max(rows.div_ceil(MOST_GROUPS)) as usize;
    let mut group = group_for(count);
    let (mut recorded, mut written);
    match conclusion.deferred.iter().find(|series| series.table == id) {
        // Its rows are counted only as they are made, so one that turns out to be huge is written again.
        Some(series) => loop {
            let read = |emit: Emit| Ok(count + rows.read_series(series, group, emit)?);
            (recorded, written) = write_file(&file, (id, &table), conclusion, group, read)?;
            if std::mem::replace(&mut group, group_for(recorded)) == group {
                break;
            }
        },
        None => {
            let read = |emit: Emit| rows.read(group, emit).map(|()| count);
            (recorded, written) = write_file(&file, (id, &table), conclusion, group, read)?;
        }
    }
    if written != recorded {
        let why = format!("`{}` has {written} rows, but the run recorded {recorded}", table.name);
        return Err(ParquetError::General(why));
    }
    Ok(file.file_name().unwrap_or_default().display().to_string())
}

/// Returns how many rows `read` says that there are, and how many have been written. Those past the last group are not.
fn write_file(
    path: &Path,
    (id, table): (TableId, &Table),
    conclusion: &Conclusion,
    rows_in_a_group: usize,
    read: impl FnOnce(Emit) -> io::Result<u64>,
) -> Result<(u64, u64)> {
    let (name, columns, size) = (table.name, table.columns.len(), conclusion.table_sizes[id.0]);
    if let Some(width) = size.wrong_width(columns) {
        return Err(ParquetError::General(format!(
            "the model recorded a row of {width} cells in `{name}`, which has {columns} columns"
        )));
    }
    // Signed numbers are safer to subtract, so they are used wherever they can hold the run's times.
    let is_past_signed_times = i64::try_from(conclusion.totals.end.0).is_err();
    let fields = table
        .columns
        .iter()
        .map(|column| match column.kind {
            ColumnKind::Integer if is_past_signed_times => unsigned_field(column.name),
            kind => field(column.name, physical(kind)),
        })
        .collect::<Result<_>>()?;
    let schema = Type::group_type_builder(table.name).with_fields(fields).build()?;
    let mut properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
    for column in table.columns.iter().filter(|column| !matches!(column.kind, ColumnKind::Label(_))) {
        properties = properties.set_column_dictionary_enabled(column.name.into(), false);
        if column.kind == ColumnKind::Integer {
            properties = properties.set_column_encoding(column.name.into(), Encoding::DELTA_BINARY_PACKED);
        }
    }
    let _slow = warn_if_file_is_slow(format!("the table `{name}` to be written"));
    let file = warpsim_store::own::create(path)?;
    let mut writer =
        SerializedFileWriter::new(BufWriter::new(&file), schema.into(), properties.build().into())?;
    let (descriptions, properties) = (writer.schema_descr().columns().to_vec(), writer.properties().clone());
    let encode_group = |rows: &[&[Cell]]| -> Result<Vec<_>> {
        let columns = table.columns.par_iter().zip(&descriptions).enumerate();
        columns
            .map(|(position, (column, description))| {
                let published = Shares::conversion(&conclusion.shares, id, position);
                let cells = rows.iter().map(|row| published(row[position]));
                encode_column(column.kind, cells, description.clone(), properties.clone())
            })
            .collect()
    };
    let mut write_groups = |rows: &[&[Cell]]| -> Result<()> {
        let room = MOST_GROUPS as usize - writer.flushed_row_groups().len();
        for columns in
            rows.par_chunks(rows_in_a_group).take(room).map(encode_group).collect::<Result<Vec<_>>>()?
        {
            let mut group = writer.next_row_group()?;
            columns.into_iter().try_for_each(|(pages, summary)| group.append_column(&pages, summary))?;
            group.close()?;
        }
        Ok(())
    };
    let recorded = read(&mut |rows| Ok(write_groups(rows)?))?;
    let written = writer.close()?.file_metadata().num_rows() as u64;
    warpsim_store::sync_and_close(file)?;
    Ok((recorded, written))
}

fn physical(kind: ColumnKind) -> Physical {
    match kind {
        ColumnKind::Integer => Physical::INT64,
        ColumnKind::Real => Physical::DOUBLE,
        ColumnKind::Label(_) => Physical::BYTE_ARRAY,
    }
}

/// A column that may have gaps. One of bytes holds text.
pub fn field(name: &str, physical: Physical) -> Result<Arc<Type>> {
    let logical = (physical == Physical::BYTE_ARRAY).then_some(LogicalType::String);
    let field = Type::primitive_type_builder(name, physical).with_logical_type(logical);
    field.with_repetition(Repetition::OPTIONAL).build().map(Arc::new)
}

fn unsigned_field(name: &str) -> Result<Arc<Type>> {
    let logical = LogicalType::Integer { bit_width: 64, is_signed: false };
    let field = Type::primitive_type_builder(name, Physical::INT64).with_logical_type(Some(logical));
    field.with_repetition(Repetition::OPTIONAL).build().map(Arc::new)
}

/// One column of one group of rows: its pages, and what the file's footer is to say of them.
fn encode_column(
    kind: ColumnKind,
    cells: impl Iterator<Item = Cell>,
    description: ColumnDescPtr,
    properties: WriterPropertiesPtr,
) -> Result<(Bytes, ColumnCloseResult)> {
    let mut pages = TrackedWrite::new(Vec::new());
    let output = get_column_writer(description, properties, Box::new(SerializedPageWriter::new(&mut pages)));
    let summary = match kind {
        ColumnKind::Integer => write_column::<Int64Type>(output, cells, |bits| bits as i64),
        ColumnKind::Real => write_column::<DoubleType>(output, cells, f64::from_bits),
        ColumnKind::Label(words) => {
            let words: Vec<_> = words.iter().map(|&word| ByteArray::from(word)).collect();
            write_column::<ByteArrayType>(output, cells, |bits| words[bits as usize].clone())
        }
    }?;
    Ok((pages.into_inner()?.into(), summary))
}

fn write_column<T: DataType>(
    output: ColumnWriter,
    cells: impl Iterator<Item = Cell>,
    value: impl Fn(u64) -> T::T,
) -> Result<ColumnCloseResult> {
    let mut output = get_typed_column_writer::<T>(output);
    let (mut values, mut present) =
        (Vec::with_capacity(CELLS_IN_A_BATCH), Vec::with_capacity(CELLS_IN_A_BATCH));
    for cell in cells {
        if present.len() == CELLS_IN_A_BATCH {
            output.write_batch(&values, Some(&present), None)?;
            values.clear();
            present.clear();
        }
        present.push(i16::from(cell != Cell::NULL));
        values.extend((cell != Cell::NULL).then(|| value(cell.0)));
    }
    output.write_batch(&values, Some(&present), None)?;
    output.close()
}

#[cfg(test)]
mod tests {
    use parquet::file::reader::{FileReader, SerializedFileReader};
    use parquet::record::RowAccessor;
    use warpsim_model::{Column, Output, SeriesTable, Sum, Time};

    use super::*;

    /// With groups of one row, so many meet the limit that 2³² do otherwise.
    const ROWS: u64 = 6 * MOST_GROUPS + 1;

    fn assert_is_written_whole<S>(mut output: Output<S>, mut sorter: Sorter) {
        sorter.add_rows(&output.take_rows()).unwrap();
        let conclusion = Conclusion {
            lps: 1,
            totals: Default::default(),
            summary: Default::default(),
            last_rows: Default::default(),
            table_sizes: vec![output.size(TableId(0))],
            shares: Vec::new(),
            deferred: output.take_deferred(),
        };
        let (folder, rows) = (tempfile::tempdir().unwrap(), sorter.finish().unwrap().remove(0));
        let name = write_table(folder.path(), TableId(0), rows, &conclusion, 1).unwrap();
        let file = SerializedFileReader::new(std::fs::File::open(folder.path().join(name)).unwrap()).unwrap();
        assert_eq!(file.metadata().row_group(0).num_rows(), 7);
        assert!(file.into_iter().map(|row| row.unwrap().get_long(0).unwrap() as u64).eq(0..ROWS));
    }

    fn sorter() -> Sorter {
        Sorter::new(
            vec![Table { name: "times", columns: vec![Column::integer("time")] }],
            &std::env::temp_dir(),
        )
        .unwrap()
    }

    #[test]
    fn a_table_with_more_rows_than_its_groups_could_hold_gets_larger_ones() {
        let mut output = Output::<()>::default();
        (0..ROWS).for_each(|time| output.record(TableId(0), &[Cell(time)]));
        assert_is_written_whole(output, sorter());
    }

    #[test]
    fn so_does_a_series_whose_rows_have_not_been_counted() {
        let (mut output, mut sorter) = (Output::<SeriesTable<Sum, 0>>::default(), sorter());
        for time in 0..ROWS {
            *output.statistics.containing(Time(time), Time(1)) += time;
            output.spill();
        }
        assert!(output.rows().cell_count() > 0, "no interval has left memory");
        sorter.add_rows(&output.take_rows()).unwrap();
        let mut output = output.totalled();
        let convert = |start: Time, _, record: &mut dyn FnMut(&[Cell])| record(&[Cell(start.0)]);
        output.record_series(output.statistics.clone(), convert);
        assert_is_written_whole(output, sorter);
    }
}
