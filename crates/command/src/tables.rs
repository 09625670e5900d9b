//! A run's tables, as Parquet files. Rows are sorted, so the files don't depend on who made which row.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};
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
use warpsim_cluster::draft_of;
use warpsim_model::kernel::{ColumnKind, Shares};
use warpsim_model::{Cell, TableId};
use warpsim_rows::{SortedTable, Sorter};
use warpsim_runtime::Conclusion;

use crate::directory::{TABLES, warn_if_file_is_slow};

const ROWS_IN_A_GROUP: usize = 1 << 17;
/// A column's writer is given so many cells at a time, which stay in the cache.
const CELLS_IN_A_BATCH: usize = 1024;

/// Writes a draft of `out/tables`, so that they can appear all at once, unless the model has none. It returns the draft and
/// the names of its files.
pub(crate) fn write_draft(
    out: &Path,
    conclusion: &Conclusion,
    rows: Sorter,
) -> Result<Option<(PathBuf, Vec<String>)>> {
    if conclusion.table_sizes.is_empty() {
        return Ok(None);
    }
    let draft = draft_of(out, TABLES);
    fs::create_dir_all(&draft)?;
    let names = write_into(&draft, conclusion, rows).inspect_err(|_| drop(fs::remove_dir_all(&draft)))?;
    File::open(&draft)?.sync_all()?;
    Ok(Some((draft, names)))
}

/// Writes each table into a folder, and names the files. `rows` has those that were taken out of the run before its
/// conclusion.
pub fn write_into(folder: &Path, conclusion: &Conclusion, mut rows: Sorter) -> Result<Vec<String>> {
    warpsim_runtime::start_rayon();
    rows.add_rows(&conclusion.last_rows)?;
    let tables = rows.finish()?.into_par_iter().enumerate();
    tables.map(|(id, rows)| write_table(folder, TableId(id), rows, conclusion)).collect()
}

fn write_table(folder: &Path, id: TableId, rows: SortedTable, conclusion: &Conclusion) -> Result<String> {
    let (table, size) = (rows.table.clone(), conclusion.table_sizes[id.0]);
    let (name, columns) = (table.name, table.columns.len());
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
    let file_name = Path::new(name).with_extension("parquet");
    let _slow = warn_if_file_is_slow(format!("the table `{name}` to be written"));
    let file = warpsim_store::own::create(&folder.join(&file_name))?;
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
        for columns in rows.par_chunks(ROWS_IN_A_GROUP).map(encode_group).collect::<Result<Vec<_>>>()? {
            let mut group = writer.next_row_group()?;
            columns.into_iter().try_for_each(|(pages, summary)| group.append_column(&pages, summary))?;
            group.close()?;
        }
        Ok(())
    };
    let emit = |rows: &[&[Cell]]| Ok(write_groups(rows)?);
    let recorded = match conclusion.deferred.iter().find(|series| series.table == id) {
        Some(series) => size.rows + rows.read_series(series, ROWS_IN_A_GROUP, emit)?,
        None => rows.read(ROWS_IN_A_GROUP, emit).map(|()| size.rows)?,
    };
    let written = writer.close()?.file_metadata().num_rows();
    if written as u64 != recorded {
        return Err(ParquetError::General(format!(
            "`{name}` has {written} rows, but the run recorded {recorded}"
        )));
    }
    warpsim_store::sync_and_close(file)?;
    Ok(file_name.display().to_string())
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
