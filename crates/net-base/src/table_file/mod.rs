//! The one reader of tables: lists of messages, edge lists, distributions of sizes and lists of endpoints.
//! `docs/importing.md` says what it accepts.
//!
//! ```text
//!  Cabling of hall 2          a title
//!  from;to;speed (Gb/s)       the heading, which may also follow a `#`
//!  leaf1;spine1;400           the rows
//! ```

pub mod cell;
mod comments;
mod heading;
mod rows;
mod spacing;
pub mod unit_hints;

pub use self::heading::{Column, Heading, Naming};
use self::rows::{BLANK, LOOK_AHEAD, Title, heading_cells};
pub use self::rows::{Row, Rows, is_spreadsheet_error};
use self::spacing::Spacing;
use self::unit_hints::Hint;
use crate::text_file::{Flaw, at};

const RENAME: &str = "rename the columns, or take out the line";

pub struct Table<'t, const N: usize> {
    pub heading: Option<Heading<N>>,
    /// The rows above the heading. If there is none, the first rows that have no number in them.
    pub titles: Vec<Title>,
    /// Those that follow.
    pub rows: Rows<'t>,
}

impl<'t, const N: usize> Table<'t, N> {
    pub fn open(text: &'t str, columns: &[Column; N]) -> Result<Self, Flaw> {
        let mut rows = Rows::new(text);
        let (mut scout, has_blanks) = (Rows::new(text), rows.separator == BLANK);
        let required = columns.iter().filter(|column| column.is_required).count();
        let (mut above, mut heading) = (Vec::new(), None);
        while above.len() < LOOK_AHEAD
            && let Some(row) = scout.next()?
        {
            let cells = heading_cells(&row, has_blanks);
            let cells = Vec::from_iter(cells.iter().map(String::as_str));
            heading = Heading::parse(row.line, &cells, columns).map_err(at(row.line, RENAME))?;
            if heading.is_some() {
                break;
            }
            above.push(Title { line: row.line, cells: row.cells.iter().map(|&cell| cell.into()).collect() });
            if row.filled().filter(|cell| cell::is_numeric(cell)).count()
                >= required.min(row.filled().count())
            {
                break;
            }
        }
        if heading.is_some() {
            rows = scout;
        } else {
            let titles = above.iter().take_while(|row| !row.row().filled().any(cell::is_numeric)).count();
            // Where rows have only names, they can't be told from titles.
            let first = above.get(titles).or(above.first());
            heading = comments::heading_above(text, first, columns)?;
            above.truncate(if heading.is_some() && titles == above.len() { 0 } else { titles });
            if let Some(last) = above.last() {
                rows.skip_to(last.line);
                rows.next()?;
            }
        }
        if let Some(heading) = &heading {
            rows.free_text = heading.others().filter(|place| place + 1 < heading.cells.len()).collect();
            let written = text.lines().nth(heading.line as usize - 1).unwrap_or_default();
            rows.spacing = Spacing::under(heading, written, columns, has_blanks);
        }
        let table = Self { heading, titles: above, rows };
        table.layout().check(text, 0, columns)?;
        Ok(table)
    }

    /// The rows of a later piece of the same file.
    pub fn continued<'p>(
        &self,
        text: &'p str,
        lines_before: u32,
        columns: &[Column; N],
    ) -> Result<Rows<'p>, Flaw> {
        self.layout().check(text, lines_before, columns)?;
        Ok(self.rows.continued(text, lines_before))
    }

    fn layout(&self) -> comments::Layout<'_, 't, N> {
        comments::Layout { heading: self.heading.as_ref(), rows: &self.rows, places: self.places() }
    }

    /// The same text as a table that has no heading, and whose rows begin on this line.
    pub fn from_line(text: &'t str, line: u32) -> Self {
        let mut rows = Rows::new(text);
        rows.skip_to(line);
        Self { heading: None, titles: Vec::new(), rows }
    }

    /// The place of each column. Without a heading, they are in order.
    pub fn places(&self) -> [Option<usize>; N] {
        let place =
            |column: usize| self.heading.as_ref().map_or(Some(column), |it| Some(it.columns[column]?.0));
        std::array::from_fn(place)
    }

    /// Refuses a heading that gives one of these columns a unit that is not known.
    pub fn check_units(&self, columns: &[usize], fix: &str) -> Result<(), Flaw> {
        let Some(heading) = &self.heading else { return Ok(()) };
        let unknown = columns.iter().find_map(|&column| heading.unknown_unit(column));
        unknown.map_or(Ok(()), |cell| Err(at(heading.line, fix)(format!("`{cell:.40}` has no known unit"))))
    }

    /// The titles, comments and heading with which its `text` begins.
    pub fn lines_above(&self, text: &'t str) -> impl Iterator<Item = (u32, &'t str)> {
        let last = self.heading.as_ref().map(|it| it.line).max(self.titles.last().map(|it| it.line));
        (1..)
            .zip(text.lines().map(str::trim))
            .filter(|(_, text)| text.contains(char::is_alphanumeric))
            .take_while(move |&(line, text)| text.starts_with('#') || Some(line) <= last)
    }

    /// What may give a column's unit, apart from its name.
    pub fn unit_hint(&self, text: &'t str, column: &Column) -> Option<Hint> {
        let stated = self.lines_above(text).find_map(|line| unit_hints::in_text(line, column));
        stated.or_else(|| self.unit_hint_within(text, column))
    }

    /// The same in a column of units, or in the comment of the first row.
    pub fn unit_hint_within(&self, text: &'t str, column: &Column) -> Option<Hint> {
        self.heading.as_ref().and_then(|heading| unit_hints::in_heading(heading, column)).or_else(|| {
            let above = self.lines_above(text).last().map_or(0, |(line, _)| line as usize);
            let mut lines = (1..).zip(text.lines()).skip(above);
            unit_hints::beside_row(lines.find(|(_, text)| text.contains(char::is_alphanumeric))?, column)
        })
    }

    /// Whether a point may part thousands: semicolons part the cells, or one that is read has a decimal comma.
    pub fn doubts_points(&self) -> bool {
        self.rows.separator == b';' || self.rows.have_a_decimal_comma(&self.places())
    }

    /// The same for a whole number, which has no use for decimals. Spreadsheets of any language part cells by tabs.
    pub fn doubts_points_in_counts(&self) -> bool {
        self.rows.separator == b'\t' || self.doubts_points()
    }
}
