//! Reads a list of messages and their times.

use std::collections::BTreeMap;

use warpsim_model::{Bytes, Time};

use super::draft::Draft;
use super::fields::{Terms, whole};
use super::pieces::{Piece, Text};
use super::spool::{Flow, Flows};
use crate::table_file::{Column, Evidence, Marks, Row, Rows, Table, cell, undeclared};
use crate::text_file::{Flaw, at};
use crate::traffic::batches;

const FORM: &str =
    "write a message a line, as `time_ps,source,destination,bytes`, or name the file's `format`";
const UNITS: &str = "put the units in a heading, as in `time_ns,source,destination,bytes` or `size_KiB`, or give the \
                     trace a `time_unit` and a `size_unit`";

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
        (width, time_unit, size_unit) =
            (heading.cells.len(), heading.unit(TIME), heading.unit_of_sizes(SIZE));
        if time_unit.is_none() && !terms.is_time_unit_given {
            let problem = "the heading has no `time_ps`, nor a time in another known unit";
            return Err(at(heading.line, UNITS)(problem.into()));
        }
        if size_unit.or(terms.size_unit).is_none() {
            table.check_units(&[SIZE], UNITS)?;
            table.check_columns_of_units(&COLUMNS[SIZE], UNITS)?;
        }
    } else {
        table.titles.iter().rev().try_for_each(|title| check_title(&title.row()))?;
    }
    let own_units = [time_unit.is_some(), size_unit.is_some()];
    let size_unit = size_unit.or(terms.size_unit);
    let of_columns = |table: &Table<4>, of_quantities| {
        let mut marks = [table.marks_of_counts(of_quantities); 4];
        marks[TIME] = of_quantities;
        if size_unit.is_some_and(|unit| unit > 1) {
            marks[SIZE] = of_quantities;
        }
        marks
    };
    let marks = of_columns(&table, table.marks([TIME, SIZE]));
    let has_units = [(TIME, time_unit.is_some() || terms.is_time_unit_given), (SIZE, size_unit.is_some())];
    let reader = Reader {
        terms: Terms { time_unit: time_unit.map_or(terms.time_unit, Time), ..*terms },
        places: table.places().map(|place| place.expect("all columns are required")),
        undeclared: has_units
            .into_iter()
            .filter(|&(_, has_unit)| !has_unit)
            .map(|(column, _)| column)
            .collect(),
        width,
        size_unit: size_unit.unwrap_or(1),
        marks,
        heading: table.heading.as_ref().map(|heading| heading.cells.clone()),
    };
    let mut flows = Flows::new(terms.endpoints);
    let earliest = reader.read(&mut table.rows)?;
    if let Some(title) = table.titles.first().filter(|_| table.heading.is_none() && earliest.flows.is_empty())
    {
        return Err(at(title.line, FORM)("neither this nor any later line is a heading or a message".into()));
    }
    let (mut bare, mut remark) = (None, None);
    let (mut evidence, mut doubts) = (Evidence::default(), Doubts::new());
    let mut add = |batch: Batch| {
        evidence.add(batch.evidence);
        batch.doubts.into_iter().for_each(|(kind, number)| _ = doubts.entry(kind).or_insert(number));
        (bare, remark) = (bare.or(batch.bare), remark.or(batch.remark));
        flows.extend(batch.flows);
        bare.zip(remark).map_or(Ok(()), |((line, column), remark)| {
            Err(undeclared(COLUMNS[column].names[1], line, remark, UNITS))
        })
    };
    add(earliest)?;
    let read = |piece: Piece| reader.read(&mut table.continued(&piece.text, piece.lines_before, &COLUMNS)?);
    batches::map(others, Piece::bytes, read, add)?;
    // The first piece has decided what the marks mean, and the whole file must bear that out.
    let of_all = of_columns(&table, table.marks_by(evidence));
    for ((column, _), (line, cell)) in doubts {
        if of_all[column].read(&cell) != marks[column].read(&cell) {
            Marks::Doubtful.read(&cell).map_err(at(line, FORM))?;
        }
    }
    let mut draft = flows.compile(terms.mtu)?;
    draft.own_units = own_units;
    draft.warnings.extend(table.unused(|_| false));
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
    /// The columns whose unit neither the heading nor the scenario gives.
    undeclared: Vec<usize>,
    width: usize,
    size_unit: u64,
    /// For each column.
    marks: [Marks; 4],
    heading: Option<Vec<String>>,
}

/// What some rows have.
struct Batch {
    /// Each with its source.
    flows: Vec<(u32, Flow)>,
    /// The line and the column of the first number that has no unit.
    bare: Option<(u32, usize)>,
    remark: Option<u32>,
    evidence: Evidence,
    doubts: Doubts,
}

/// For a column and a mark: the line and the text of the first number in which that mark may mean two things.
type Doubts = BTreeMap<(usize, char), (u32, String)>;

impl Reader {
    /// All the rows that are left.
    fn read(&self, rows: &mut Rows) -> Result<Batch, Flaw> {
        let (mut flows, mut bare) = (Vec::new(), None);
        let (mut evidence, mut doubts) = (Evidence::default(), Doubts::new());
        while let Some(row) = rows.next()? {
            // Files that were joined have a heading each.
            if self.heading.as_ref().is_none_or(|heading| heading[..] != row.cells[..row.width()]) {
                let (from, flow) = self.flow(&row).map_err(at(row.line, FORM))?;
                self.terms.seat(from.max(flow.to) + 1, row.line)?;
                flows.push((from, flow));
                for (column, cell) in self.places.map(|place| row.cells[place]).into_iter().enumerate() {
                    if cell.bytes().all(|byte| byte.is_ascii_digit()) {
                        continue;
                    }
                    if [TIME, SIZE].contains(&column) {
                        evidence.note(cell);
                    }
                    if [',', '.']
                        .iter()
                        .any(|&mark| cell.contains(mark) && !doubts.contains_key(&(column, mark)))
                        && let Some(mark) = Marks::in_doubt(cell)
                    {
                        doubts.entry((column, mark)).or_insert_with(|| (row.line, cell.to_owned()));
                    }
                }
                let is_bare = |&&column: &&usize| cell::lacks_a_unit(row.cells[self.places[column]]);
                bare = bare.or_else(|| Some((row.line, *self.undeclared.iter().find(is_bare)?)));
            }
        }
        Ok(Batch { flows, bare, remark: rows.remark, evidence, doubts })
    }

    fn flow(&self, row: &Row) -> Result<(u32, Flow), String> {
        if !(row.width()..=row.cells.len()).contains(&self.width) {
            return Err(format!("it has {} fields, and should have {}", row.width(), self.width));
        }
        let cell = |column: usize| match row.cells[self.places[column]] {
            "" => Err(format!("its `{}` is empty", COLUMNS[column].names[0])),
            cell => self.marks[column].read(cell),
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
