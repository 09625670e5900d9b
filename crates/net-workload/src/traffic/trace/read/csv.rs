//! Reads a list of messages and their times.

use warpsim_model::{Bytes, Time};

use super::draft::Draft;
use super::fields::{Terms, whole};
use super::pieces::{Piece, Text};
use super::spool::{Flow, Flows};
use crate::table_file::unit_hints::Hint;
use crate::table_file::{Column, Row, Rows, Table, cell};
use crate::text_file::{Flaw, at};
use crate::traffic::batches;

const FORM: &str =
    "write a message a line, as `time_ps,source,destination,bytes`, or name the file's `format`";
const UNITS: &str =
    "put the unit in the heading, as in `time_ns` and `size_KiB`, or give the trace a `time_unit`";

const OF_MESSAGES: &[&str] = &["message", "msg", "flow", "in"];
const OF_RANKS: &[&str] = &["rank", "endpoint", "host", "node", "gpu", "id"];
const TIME: usize = 0;
const SIZE: usize = 3;
const COLUMNS: [Column; 4] = [
    Column {
        names: &["time_ps", "time", "t", "start", "timestamp", "created"],
        fillers: OF_MESSAGES,
        unit: Some(cell::time_unit),
        is_required: true,
    },
    Column { names: &["source", "src", "from", "sender"], fillers: OF_RANKS, unit: None, is_required: true },
    Column {
        names: &["destination", "dst", "dest", "to", "target", "receiver"],
        fillers: OF_RANKS,
        unit: None,
        is_required: true,
    },
    Column {
        names: &["bytes", "size"],
        fillers: OF_MESSAGES,
        unit: Some(cell::size_unit),
        is_required: true,
    },
];

pub fn parse(text: &mut Text, terms: &Terms) -> Result<Draft, Flaw> {
    let mut is_quoted = false;
    let (first, others) = text.pieces(|run| {
        is_quoted = ends_in_quotes(run, is_quoted);
        (!is_quoted).then_some(run.len())
    });
    let mut table = Table::open(&first.text, &COLUMNS)?;
    let (mut width, mut time_unit, mut size_unit) = (COLUMNS.len(), None, None);
    if let Some(heading) = &table.heading {
        (width, time_unit, size_unit) = (heading.cells.len(), heading.unit(TIME), heading.unit(SIZE));
        if time_unit.is_none() && !terms.is_time_unit_given {
            let problem = "the heading has no `time_ps`, nor a time in another known unit";
            return Err(at(heading.line, UNITS)(problem.into()));
        }
        table.check_units(&[SIZE], UNITS)?;
    } else {
        table.titles.iter().rev().try_for_each(|title| check_title(&title.row()))?;
    }
    let mut doubts_points = [table.doubts_points_in_counts(); 4];
    doubts_points[TIME] = table.doubts_points();
    if size_unit.is_some_and(|unit| unit > 1) {
        doubts_points[SIZE] = doubts_points[TIME];
    }
    let places = table.places().map(|place| place.expect("all columns are required"));
    let says_bytes =
        table.heading.as_ref().is_some_and(|it| it.cells[places[SIZE]].to_lowercase().contains("byte"));
    let has_units =
        [(TIME, time_unit.is_some() || terms.is_time_unit_given), (SIZE, size_unit.is_some() || says_bytes)];
    let bare = has_units.into_iter().filter(|&(_, has_unit)| !has_unit);
    let hints =
        bare.filter_map(|(column, _)| Some((column, table.unit_hint(&first.text, &COLUMNS[column])?)));
    let reader = Reader {
        terms: Terms { time_unit: time_unit.map_or(terms.time_unit, Time), ..*terms },
        places,
        hints: hints.collect(),
        width,
        size_unit: size_unit.unwrap_or(1),
        doubts_points,
        heading: table.heading.as_ref().map(|heading| heading.cells.clone()),
    };
    let mut flows = Flows::new(terms.endpoints);
    let earliest = reader.read(&mut table.rows)?;
    if let Some(title) = table.titles.first().filter(|_| table.heading.is_none() && earliest.is_empty()) {
        return Err(at(title.line, FORM)("neither this nor any later line is a heading or a message".into()));
    }
    flows.extend(earliest);
    let read = |piece: Piece| reader.read(&mut table.continued(&piece.text, piece.lines_before, &COLUMNS)?);
    batches::map(others, Piece::bytes, read, |more| {
        flows.extend(more);
        Ok(())
    })?;
    let mut draft = flows.compile(terms.mtu)?;
    draft.has_own_unit = time_unit.is_some();
    Ok(draft)
}

/// Whether some whole lines end within a cell's quotes. One that is in the middle of a word, as in `19"`, opens none.
fn ends_in_quotes(run: &str, mut is_quoted: bool) -> bool {
    for line in run.contains('"').then(|| run.lines()).into_iter().flatten() {
        for (before, byte) in b",".iter().copied().chain(line.bytes()).zip(line.bytes()) {
            match byte {
                b'"' => is_quoted = !is_quoted && b",; \t\"".contains(&before),
                b'#' if !is_quoted && line.trim_start().starts_with('#') => break,
                _ => {}
            }
        }
    }
    is_quoted
}

/// If a heading that is not understood were passed over, the columns might be mixed up.
fn check_title(title: &Row) -> Result<(), Flaw> {
    let is_named = |column: &&Column| title.filled().any(|cell| column.naming(cell).is_some());
    if title.filled().count() < COLUMNS.len() && COLUMNS.iter().filter(is_named).count() < 2 {
        return Ok(());
    }
    let missing = COLUMNS.iter().find(|column| !is_named(column)).unwrap_or(&COLUMNS[TIME]);
    Err(at(title.line, FORM)(format!("the heading has no `{}`", missing.names[0])))
}

struct Reader {
    terms: Terms,
    places: [usize; 4],
    /// For the columns whose bare numbers may be in another unit than the least.
    hints: Vec<(usize, Hint)>,
    width: usize,
    size_unit: u64,
    /// For each column.
    doubts_points: [bool; 4],
    heading: Option<Vec<String>>,
}

impl Reader {
    /// The messages of all the rows that are left, each with its source.
    fn read(&self, rows: &mut Rows) -> Result<Vec<(u32, Flow)>, Flaw> {
        let mut flows = Vec::new();
        while let Some(row) = rows.next()? {
            // Files that were joined have a heading each.
            if self.heading.as_ref().is_none_or(|heading| heading[..] != row.cells[..row.width()]) {
                self.check_hints(&row)?;
                let (from, flow) = self.flow(&row).map_err(at(row.line, FORM))?;
                self.terms.seat(from.max(flow.to) + 1, row.line)?;
                flows.push((from, flow));
            }
        }
        Ok(flows)
    }

    fn check_hints(&self, row: &Row) -> Result<(), Flaw> {
        let is_bare = |column: usize| {
            let cell = row.cell(Some(self.places[column]));
            cell != "0" && cell.ends_with(|c: char| c.is_ascii_digit())
        };
        self.hints.iter().find(|hint| is_bare(hint.0)).map_or(Ok(()), |(column, (line, words))| {
            let what = COLUMNS[*column].names[1];
            Err(at(*line, UNITS)(format!("`{words:.40}` may give the unit of the {what}s")))
        })
    }

    fn flow(&self, row: &Row) -> Result<(u32, Flow), String> {
        if !(row.width()..=row.cells.len()).contains(&self.width) {
            return Err(format!("it has {} fields, and should have {}", row.width(), self.width));
        }
        let cell = |column: usize| match row.cells[self.places[column]] {
            "" => Err(format!("its `{}` is empty", COLUMNS[column].names[0])),
            cell => cell::with_point(cell, self.doubts_points[column]),
        };
        let rank = |column| whole(Some(&cell(column)?), "a rank", 0..=u32::MAX - 1);
        let (not_before, from, to) = (self.terms.time(Some(&cell(TIME)?))?, rank(1)?, rank(2)?);
        let size = cell(SIZE)?;
        let bytes = match self.size_unit {
            _ if size.ends_with('B') => Some(size.parse::<Bytes>()?.0),
            1 => None,
            unit => cell::scaled(&size, unit),
        };
        let size = self.terms.size(Some(&bytes.map_or(size, |bytes| bytes.to_string().into())), 1)?;
        Ok((from, Flow { to, size, not_before, line: row.line }))
    }
}
