//! A sweep's table as CSV and as Parquet.

use parquet::basic::Type as Physical;
use parquet::data_type::{BoolType, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::errors::Result;
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::types::Type;
use serde_json::Value;

use super::child::TICK;
use super::plan::Plan;
use super::table::Table;
use crate::directory::RANKING;
use crate::failure::{Failure, While};
use crate::tables::field;
use crate::{console, directory};

impl Table {
    pub const FILES: [&str; 3] = directory::RESULT_TABLES;

    /// Reads every run's folder, and writes the files.
    pub fn publish(plan: &Plan) -> Result<Self, Failure> {
        if plan.is_stored {
            return Ok(Self::read(plan));
        }
        plan.confirm()?;
        let doing = format!("writing the table in {}", plan.out.display());
        // Of several processes, the last to write must also be the last to read.
        let _turn = loop {
            match warpsim_run_folder::Lock::try_take(&plan.out.join(crate::plan::TABLE_LOCK), true)
                .while_(&doing)?
            {
                Some(turn) => break turn,
                None => std::thread::sleep(TICK),
            }
        };
        let table = Self::read(plan);
        match plan.successor() {
            Some(later) => {
                console::warn(
                    "A later command has swept other values in this folder, and its files have that one's table.",
                );
                Self::read(&later).write(&later, &doing)?
            }
            None => table.write(plan, &doing)?,
        }
        Ok(table)
    }

    fn write(&self, plan: &Plan, doing: &str) -> Result<(), Failure> {
        let contents =
            [csv(self).while_(doing)?, parquet(self).while_(doing)?, csv(&self.summary(plan)).while_(doing)?];
        let ranking = self.ranking.as_ref().map(|ranking| directory::pretty(ranking).into_bytes());
        let old = |name| warpsim_store::own::read(&plan.out.join(name)).ok();
        if old(Self::FILES[0]).as_ref() != Some(&contents[0]) || old(RANKING) != ranking {
            warpsim_run_folder::Publication::withdraw_report(&plan.out);
        }
        match ranking {
            Some(ranking) => directory::publish(&plan.out, RANKING, ranking)?,
            None => warpsim_run_folder::withdraw_output(&plan.out, RANKING).while_(doing)?,
        }
        for (name, contents) in Self::FILES.iter().zip(contents) {
            directory::publish(&plan.out, name, contents)?;
        }
        Ok(())
    }
}

pub(super) fn text(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

/// A spreadsheet would run a cell that begins like a formula, unless an apostrophe marks it as text.
fn csv_cell(value: &Value) -> String {
    match value {
        Value::String(text) if text.starts_with(['=', '+', '-', '@', '\t', '\r']) => format!("'{text}"),
        other => text(other),
    }
}

fn csv(table: &Table) -> csv::Result<Vec<u8>> {
    let (names, mut writer) = (table.columns(), csv::Writer::from_writer(Vec::new()));
    writer.write_record(&names)?;
    for row in &table.rows {
        writer.write_record(names.iter().map(|&name| row.get(name).map(csv_cell).unwrap_or_default()))?;
    }
    Ok(writer.into_inner().map_err(|error| error.into_error())?)
}

fn parquet(table: &Table) -> Result<Vec<u8>> {
    let columns =
        Vec::from_iter(table.columns().into_iter().map(|name| (name, narrowest(table.column(name)))));
    let fields = columns.iter().map(|&(name, kind)| field(name, kind));
    let schema = Type::group_type_builder("results").with_fields(fields.collect::<Result<_>>()?).build()?;
    let mut writer = SerializedFileWriter::new(Vec::new(), schema.into(), Default::default())?;
    let mut group = writer.next_row_group()?;
    for (name, kind) in columns {
        let (output, cells) = (group.next_column()?.expect("the schema has it"), table.column(name));
        match kind {
            Physical::BOOLEAN => write::<BoolType>(output, cells.map(Value::as_bool)),
            Physical::INT64 => write::<Int64Type>(output, cells.map(Value::as_i64)),
            Physical::DOUBLE => write::<DoubleType>(output, cells.map(Value::as_f64)),
            _ => write::<ByteArrayType>(
                output,
                cells.map(|cell| (!cell.is_null()).then(|| text(cell).as_str().into())),
            ),
        }?;
    }
    group.close()?;
    writer.into_inner()
}

/// The type that holds all of a column's values.
fn narrowest<'a>(cells: impl Iterator<Item = &'a Value> + Clone) -> Physical {
    let values = cells.filter(|cell| !cell.is_null());
    let are_all = |test: fn(&Value) -> bool| values.clone().next().is_some() && values.clone().all(test);
    match () {
        () if are_all(Value::is_boolean) => Physical::BOOLEAN,
        () if are_all(Value::is_i64) => Physical::INT64,
        () if are_all(Value::is_number) => Physical::DOUBLE,
        () => Physical::BYTE_ARRAY,
    }
}

fn write<T: DataType>(
    mut output: SerializedColumnWriter,
    cells: impl Iterator<Item = Option<T::T>>,
) -> Result<()> {
    let cells = Vec::from_iter(cells);
    let present = Vec::from_iter(cells.iter().map(|cell| i16::from(cell.is_some())));
    output.typed::<T>().write_batch(&Vec::from_iter(cells.into_iter().flatten()), Some(&present), None)?;
    output.close()
}
