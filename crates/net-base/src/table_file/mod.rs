//! The one reader of tables: lists of messages, edge lists, distributions of sizes and lists of endpoints.
//! `docs/importing.md` says what it accepts.
//!
//! Only the heading says what a column is, and what unit it has. Titles and comments are never read.
//!
//! ```text
//!  Cabling of hall 2          a title
//!  from;to;speed (Gb/s)       the heading, which may also follow a `#`
//!  leaf1;spine1;400           the rows
//! ```

pub mod cell;
mod comments;
mod heading;
mod marks;
mod rows;

pub use self::heading::{Column, Heading, Naming};
pub use self::marks::{Evidence, Marks};
use self::rows::{BLANK, LOOK_AHEAD, Title, has_words, heading_cells};
pub use self::rows::{Row, Rows, is_spreadsheet_error};
use crate::text_file::{Flaw, at};

/// Of the columns that are not used.
const MOST_NAMED: usize = 20;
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
        let (mut above, mut heading, mut below_a_hash) = (Vec::new(), None, None);
        while above.len() < LOOK_AHEAD
            && let Some(row) = scout.next()?
        {
            let parse = |cells: &[String]| {
                let cells = Vec::from_iter(cells.iter().map(String::as_str));
                Heading::parse(row.line, &cells, columns).map_err(at(row.line, RENAME))
            };
            let cells = heading_cells(&row, has_blanks);
            if let Some((cells, below)) = rows.heading_with_a_hash(row.line, cells.len())
                && let Some(whole) = parse(&cells)?
            {
                (heading, below_a_hash) = (Some(whole), Some(below));
                break;
            }
            heading = parse(&cells)?;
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
        if let Some(heading) = &heading {
            let remark = scout.remark.filter(|&remark| remark < heading.line || below_a_hash.is_none());
            rows = below_a_hash.unwrap_or(scout);
            rows.remark = remark;
        } else {
            let titles = above.iter().take_while(|row| !row.row().filled().any(cell::is_numeric)).count();
            // Where rows have only names, they can't be told from titles.
            let first = above.get(titles).or(above.first());
            heading = comments::heading_above(text, first, columns)?;
            above.truncate(if heading.is_some() && titles == above.len() { 0 } else { titles });
            for _ in &above {
                rows.next()?;
            }
        }
        if let Some(heading) = &heading {
            rows.free_text = heading.others().filter(|place| place + 1 < heading.cells.len()).collect();
            rows.width = heading.cells.len();
            let written = text.lines().nth(heading.line as usize - 1).unwrap_or_default();
            let has_only_names =
                heading.is_comment && !written.trim_start_matches(['#', ' ']).contains([':', '#']);
            rows.commented_heading = has_only_names.then_some(heading.line);
        }
        // Spreadsheets name their separator so.
        let is_remark = |title: &&Title| title.cells[0] != "sep=" && has_words(&title.cells.join(" "));
        rows.remark = above.iter().find(is_remark).map(|title| title.line).or(rows.remark);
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

    /// Refuses a heading that has a column of units for one whose numbers have none.
    pub fn check_columns_of_units(&self, column: &Column, fix: &str) -> Result<(), Flaw> {
        let Some(heading) = &self.heading else { return Ok(()) };
        let name = heading.cells.iter().find(|name| column.has_its_units_in(name));
        name.map_or(Ok(()), |name| {
            Err(at(heading.line, fix)(format!("units are not read from the column `{name:.40}`")))
        })
    }

    /// A warning that names the heading's other columns, but for those that the reader `uses` all the same.
    pub fn unused(&self, uses: impl Fn(usize) -> bool) -> Option<Flaw> {
        let heading = self.heading.as_ref()?;
        let name = |place: usize| match &*heading.cells[place] {
            // Data frames number their rows so.
            "" if place == 0 => None,
            "" => Some(format!("number {}", place + 1)),
            name => Some(format!("`{:.40}`", name.escape_debug().to_string())),
        };
        let names = Vec::from_iter(heading.others().filter(|&place| !uses(place)).filter_map(name));
        let problem = match &names[..] {
            [] => return None,
            [name] => format!("the column {name} is not used"),
            _ if names.len() <= MOST_NAMED => format!("the columns {} are not used", names.join(", ")),
            _ => format!(
                "the columns {} and {} more are not used",
                names[..MOST_NAMED].join(", "),
                names.len() - MOST_NAMED
            ),
        };
        Some(at(heading.line, "every row counts whatever they say, so take out any row that should not")(
            problem,
        ))
    }

    /// As the numbers of these columns show them.
    pub fn marks(&self, columns: [usize; 2]) -> Marks {
        self.marks_by(self.rows.evidence(&columns.map(|column| self.places()[column])))
    }

    /// As these of its numbers show them.
    pub fn marks_by(&self, evidence: Evidence) -> Marks {
        evidence.marks(self.rows.separator == b';')
    }

    /// Those of a whole number, which has no use for decimals. Spreadsheets of any language part cells by tabs.
    pub fn marks_of_counts(&self, marks: Marks) -> Marks {
        if marks == Marks::Plain && self.rows.separator == b'\t' { Marks::Doubtful } else { marks }
    }
}

/// Why a number on this `line` that [lacks a unit](cell::lacks_a_unit) is refused in a file that has a [remark](Rows::remark).
pub fn undeclared(what: &str, line: u32, remark: u32, fix: &str) -> Flaw {
    at(line, fix)(format!(
        "its {what} has no unit, and the words in line {remark}, which are not read, may give one"
    ))
}
