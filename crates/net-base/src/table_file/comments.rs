//! Lines that begin with `#`, and yet may be a heading or a row.

use super::cell;
use super::heading::{Column, Heading, Naming};
use super::rows::{BLANK, LOOK_AHEAD, Rows, Title, heading_cells, is_spreadsheet_error};
use crate::text_file::{Flaw, at};

fn comments(text: &str) -> impl Iterator<Item = (u32, &str)> {
    // Most large files have none beyond their first lines.
    let end =
        text.rfind('#').map_or(0, |last| text[last..].find('\n').map_or(text.len(), |rest| last + rest));
    (1..).zip(text[..end].lines()).filter(|(_, line)| line.trim_start().starts_with('#'))
}

/// A comment's cells, were it a heading, and whether only blanks part them.
fn cells_of(comment: &str) -> Option<(Vec<String>, bool)> {
    // As in `# columns: a b`.
    let comment = comment.split_once(": ").map_or(comment, |(_, rest)| rest);
    let mut rows = Rows::new(comment.trim_start_matches(['#', ' ']));
    let has_blanks = rows.separator == BLANK;
    Some((heading_cells(&rows.next().ok()??, has_blanks), has_blanks))
}

/// The last heading among the comments above the `first` row. numpy writes it so, and with a separator of its own.
pub fn heading_above<const N: usize>(
    text: &str,
    first: Option<&Title>,
    columns: &[Column; N],
) -> Result<Option<Heading<N>>, Flaw> {
    let Some(first) = first.map(Title::row) else { return Ok(None) };
    let comments = comments(text).take_while(|&(line, _)| line < first.line);
    for (line, comment) in Vec::from_iter(comments).into_iter().rev().take(LOOK_AHEAD) {
        let Some((cells, _)) = cells_of(comment) else { continue };
        let cells = Vec::from_iter(cells.iter().map(String::as_str));
        let fits = cells.len() == first.width() && !cells.iter().any(|cell| cell::is_numeric(cell));
        let named = columns.iter().filter(|column| cells.iter().any(|cell| column.naming(cell).is_some()));
        let named = named.count();
        let is_plain = |heading: &Heading<N>| {
            let found = heading.columns.iter().flatten();
            found.clone().is_sorted_by_key(|column| column.0)
                && found.clone().all(|column| column.1.unit().is_none())
        };
        match Heading::parse(line, &cells, columns) {
            Ok(Some(heading)) if fits || named == cells.len() => {
                return Ok(Some(Heading { is_comment: true, ..heading }));
            }
            // Whether it is a heading or a sentence, the rows mean the same.
            Ok(Some(heading)) if is_plain(&heading) => continue,
            Ok(Some(_)) => {}
            Err(_) if fits => {}
            _ if fits && named >= 2 => {}
            _ => continue,
        }
        let fix = format!(
            "write a heading with one name for each column, such as `{}`, or take out the line",
            columns.each_ref().map(|column| column.names[0]).join(",")
        );
        return Err(at(line, &fix)("this comment may be a heading, but it does not fit the rows".into()));
    }
    Ok(None)
}

/// How a table's rows are going to be read.
pub struct Layout<'a, 't, const N: usize> {
    pub heading: Option<&'a Heading<N>>,
    pub rows: &'a Rows<'t>,
    pub places: [Option<usize>; N],
}

impl<const N: usize> Layout<'_, '_, N> {
    /// Refuses any comment below the heading that would change the result if it were not meant as one.
    pub fn check(&self, text: &str, lines_before: u32, columns: &[Column; N]) -> Result<(), Flaw> {
        let top = self.heading.map_or(0, |heading| heading.line);
        let comments = comments(text).map(|(line, comment)| (lines_before.saturating_add(line), comment));
        for (line, comment) in comments.filter(|&(line, _)| line > top) {
            let (problem, fix) = match self.agrees_with_heading(comment, columns) {
                Some(false) => (
                    "this comment may be a second heading, which has another order of columns or other units",
                    "give all rows the same columns under one heading, or take out the line",
                ),
                None if self.may_be_a_row(comment, columns) => (
                    "it may be a comment, or a row whose first cell begins with `#`",
                    "put that cell in quotes, or take out the line",
                ),
                _ => continue,
            };
            return Err(at(line, fix)(problem.into()));
        }
        Ok(())
    }

    /// Whether the columns that a comment names are the table's. It is `None` if the comment is no heading.
    fn agrees_with_heading(&self, comment: &str, columns: &[Column; N]) -> Option<bool> {
        columns.iter().filter(|column| column.is_among_the_words_of(comment)).nth(1)?;
        let (cells, has_blanks) = cells_of(comment)?;
        let cells = Vec::from_iter(cells.iter().map(String::as_str));
        let found = columns.each_ref().map(|column| column.candidates(&cells).first().copied());
        let has_all = columns.iter().zip(found).all(|(column, found)| found.is_some() || !column.is_required);
        let is_heading = has_all && !has_blanks || 2 * found.iter().flatten().count() > cells.len().max(2);
        let agrees = |(column, found): (usize, Option<(usize, Naming)>)| {
            let Some((place, naming)) = found else { return true };
            // A link such as `b,a` or `node2,node1` may have been commented out.
            let may_be_a_node =
                cells[place].len() == 1 || cells[place].ends_with(|c: char| c.is_ascii_digit());
            let has_the_unit = match &self.heading {
                Some(heading) => heading.columns[column].is_some_and(|(_, first)| first == naming),
                None => cells[place] == columns[column].names[0],
            };
            may_be_a_node || self.places[column] == Some(place) && (has_the_unit || naming == Naming::Bare)
        };
        (is_heading && !cells.iter().any(|cell| cell::is_numeric(cell)))
            .then(|| found.into_iter().enumerate().all(agrees))
    }

    /// Whether a comment begins in a column of text, and has a cell for each column that is required.
    fn may_be_a_row(&self, comment: &str, columns: &[Column; N]) -> bool {
        let Some(heading) = self.heading.filter(|_| self.rows.free_text.contains(&0)) else {
            return false;
        };
        let cells = match self.rows.separator {
            BLANK => Vec::from_iter(comment.split_whitespace()),
            separator => {
                comment.split(char::from(separator)).map(|cell| cell.trim_matches([' ', '"'])).collect()
            }
        };
        let required = columns.iter().zip(self.places).filter(|(column, _)| column.is_required);
        let mut required =
            required.map(|(_, place)| *place.and_then(|place| cells.get(place)).unwrap_or(&""));
        let has_blanks = self.rows.separator == BLANK;
        let may_be_a_sentence =
            comment.trim_start().starts_with("# ") && (has_blanks || comment.contains(", "));
        !(is_spreadsheet_error(cells[0]) || has_blanks && cells.len() > heading.cells.len())
            && required.all(|cell| if may_be_a_sentence { cell::is_numeric(cell) } else { !cell.is_empty() })
    }
}
