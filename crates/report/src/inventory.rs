//! What can be said of any model's tables, without knowing what they mean.

use std::path::Path;

use serde::Serialize;
use warpsim_store::entries_of;

use crate::Unreadable;
use crate::table::Table;

const TIME: &str = "time_ps";
const INTERVALS: usize = 100;

#[derive(Serialize)]
pub struct Entry {
    name: String,
    rows: usize,
    columns: Vec<String>,
    timeline: Option<Timeline>,
}

/// How many of a table's rows fall in each of some equal intervals, from time zero.
#[derive(Serialize)]
struct Timeline {
    interval_ps: f64,
    rows: Vec<u64>,
}

/// The tables in a folder, by name.
pub fn list(folder: &Path, with_timelines: bool) -> Result<Vec<Entry>, Unreadable> {
    let files = entries_of(folder).map_err(|error| Unreadable::new(folder, error))?;
    let mut names: Vec<_> = files
        .iter()
        .filter_map(|file| Some(file.file_name().to_str()?.strip_suffix(".parquet")?.to_owned()))
        .collect();
    names.sort();
    let entry = |name: String| {
        let table = Table::open(folder, &name)?;
        let is_timed = with_timelines && table.rows() > 0 && table.columns().contains(&TIME);
        let timeline = is_timed.then(|| timeline(&table)).transpose()?;
        let columns = table.columns().into_iter().map(str::to_owned).collect();
        Ok(Entry { name, rows: table.rows(), columns, timeline })
    };
    names.into_iter().map(entry).collect()
}

fn timeline(table: &Table) -> Result<Timeline, Unreadable> {
    let mut last = 1.0;
    table.scan([TIME], &[], |[time]| last = time.max(last))?;
    let (interval_ps, mut rows) = (last / INTERVALS as f64, vec![0; INTERVALS]);
    table.scan([TIME], &[], |[time]| {
        rows[((time / interval_ps) as usize).min(INTERVALS - 1)] += u64::from(time.is_finite());
    })?;
    Ok(Timeline { interval_ps, rows })
}
