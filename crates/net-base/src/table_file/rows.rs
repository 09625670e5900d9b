//! Cuts a table's text into rows and cells. `csv_core` knows the quoting, and this adds comments and finds the separator.

use csv_core::{ReadRecordResult, Reader, ReaderBuilder, Terminator};
use smallvec::SmallVec;

use super::cell;
use super::marks::Evidence;
use crate::text_file::{Flaw, at};

/// A table's separator and its heading are looked for in so many rows.
pub const LOOK_AHEAD: usize = 50;
/// As a separator, it stands for any run of spaces and tabs.
pub const BLANK: u8 = b' ';

pub type Cells<'a> = SmallVec<[&'a str; 8]>;

/// A row that has something in it. Its cells have no padding.
pub struct Row<'a> {
    pub line: u32,
    pub cells: Cells<'a>,
    /// Its comment, if that may as well be the rest of a name in its last cell, as in `Leaf #1`.
    pub cut_off: Option<&'a str>,
}

impl<'a> Row<'a> {
    pub fn filled(&self) -> impl Iterator<Item = &'a str> {
        self.cells.iter().copied().filter(|cell| !cell.is_empty())
    }

    /// It is empty if the table has no such place, or the row ends before it.
    pub fn cell(&self, place: Option<usize>) -> &'a str {
        place.and_then(|place| self.cells.get(place)).unwrap_or(&"")
    }

    /// How many cells it has, without empty ones at its end.
    pub fn width(&self) -> usize {
        self.cells.iter().rposition(|cell| !cell.is_empty()).map_or(0, |last| last + 1)
    }
}

pub struct Title {
    pub line: u32,
    pub cells: Vec<String>,
}

impl Title {
    pub fn row(&self) -> Row<'_> {
        Row { line: self.line, cells: self.cells.iter().map(String::as_str).collect(), cut_off: None }
    }
}

pub struct Rows<'t> {
    text: &'t str,
    lines: std::str::Lines<'t>,
    /// The number of the last line that was read.
    line: u32,
    pub separator: u8,
    /// The columns of remarks, in which a `#` begins no comment.
    pub free_text: Vec<usize>,
    /// How many cells the heading has. Blanks can't show an empty cell, so a row that they part must have as many.
    pub width: usize,
    /// The line of a heading that is a comment.
    pub commented_heading: Option<u32>,
    /// The first line so far that has words in a title or a comment. They are never read, and may say anything.
    pub remark: Option<u32>,
    /// For the separator, and for blanks.
    readers: [Reader; 2],
    /// The last row's cells, one after another, and where each ends.
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl<'t> Rows<'t> {
    pub fn new(text: &'t str) -> Self {
        Self::parted_by(separator_of(text), text)
    }

    /// Those of a later piece of the same file.
    pub fn continued<'p>(&self, text: &'p str, lines_before: u32) -> Rows<'p> {
        Rows {
            line: lines_before,
            free_text: self.free_text.clone(),
            width: self.width,
            ..Rows::parted_by(self.separator, text)
        }
    }

    fn parted_by(separator: u8, text: &'t str) -> Self {
        let reader =
            |delimiter| ReaderBuilder::new().delimiter(delimiter).terminator(Terminator::Any(b'\n')).build();
        let (readers, [free_text, ends]) = ([separator, BLANK].map(reader), Default::default());
        Self {
            text,
            lines: text.lines(),
            line: 0,
            separator,
            free_text,
            width: 0,
            commented_heading: None,
            remark: None,
            readers,
            bytes: Vec::new(),
            ends,
        }
    }

    /// What the numbers at these places show, in the rows that are left.
    pub fn evidence(&self, places: &[Option<usize>]) -> Evidence {
        let mut evidence = Evidence::default();
        let mut rows = Rows { lines: self.lines.clone(), ..self.continued(self.text, self.line) };
        while let Ok(Some(row)) = rows.next() {
            places.iter().for_each(|&place| evidence.note(row.cell(place)));
        }
        evidence
    }

    /// The cells of a `line` whose `#` is part of a name, as in `# of cables`, and the rows below it. That is so if the
    /// next row has cells for the names that a comment would cut off, beyond the `width` that it leaves.
    pub fn heading_with_a_hash(&self, line: u32, width: usize) -> Option<(Vec<String>, Self)> {
        let (mut rows, has_blanks) = (self.continued(self.text, 0), self.separator == BLANK);
        rows.skip_to(line);
        rows.free_text = (0..width + LOOK_AHEAD).collect();
        let cells = heading_cells(&rows.next().ok()??, has_blanks);
        (rows.free_text, rows.remark) = (Vec::new(), None);
        let mut below = Rows { lines: rows.lines.clone(), ..rows.continued(self.text, rows.line) };
        let is_a_name = cells.len() > width && !(has_blanks && cells.iter().any(|cell| cell == "#"));
        (is_a_name && below.next().ok()??.cells.len() >= cells.len()).then_some((cells, rows))
    }

    /// Passes over all lines before this one.
    pub fn skip_to(&mut self, line: u32) {
        while self.line + 1 < line && self.lines.next().is_some() {
            self.line += 1;
        }
    }

    #[expect(clippy::should_implement_trait, reason = "a row borrows from the reader")]
    pub fn next(&mut self) -> Result<Option<Row<'_>>, Flaw> {
        let is_empty = |byte: u8| byte == self.separator || byte == b'"' || byte.is_ascii_whitespace();
        let (text, comment) = loop {
            let Some(whole) = self.lines.next() else { return Ok(None) };
            self.line += 1;
            let text = uncommented(whole, self.separator, &self.free_text);
            if has_words(&whole[text.len()..]) && self.commented_heading != Some(self.line) {
                self.remark.get_or_insert(self.line);
            }
            if !text.trim().bytes().all(is_empty) {
                break whole.split_at(text.len());
            }
        };
        // Rows of numbers that were typed by hand may have tabs on one line and spaces on the next.
        let has_blanks = self.separator == BLANK
            || !text.as_bytes().contains(&self.separator)
                && text.trim_start().starts_with(|c: char| c.is_ascii_digit());
        let line = self.line;
        let count = match has_blanks && text.contains('\t') {
            true => self.split(&text.replace('\t', " "), has_blanks),
            false => self.split(text, has_blanks),
        };
        let unclosed =
            || at(line, "close it, or write it as \"\" within quotes")("a quote is never closed".into());
        let ends = &self.ends[..count.ok_or_else(unclosed)?];
        let all = str::from_utf8(&self.bytes[..ends[ends.len() - 1]]).expect("only ASCII was taken out");
        let mut start = 0;
        let cells = ends.iter().map(|&end| unpadded(&all[std::mem::replace(&mut start, end)..end]));
        let cells: Cells = cells.filter(|cell| !(has_blanks && cell.is_empty())).collect();
        if has_blanks && cells.len() < self.width {
            let fix = "part the cells by commas, or fill them all and write each name as one word";
            return Err(at(line, fix)(format!(
                "it has {} fields and the heading has {} words, so spaces can't tell which is which",
                cells.len(),
                self.width
            )));
        }
        let is_cut = !comment.is_empty()
            && cells.last().is_some_and(|last| last.starts_with(char::is_alphabetic))
            && may_go_on(text, &comment[1..], self.separator);
        Ok(Some(Row { line, cells, cut_off: is_cut.then_some(comment) }))
    }

    /// Counts the cells of the row that begins with `first`, and that goes on while a quote is open.
    fn split(&mut self, first: &str, has_blanks: bool) -> Option<usize> {
        let (mut text, mut length, mut count) = (first, 0, 0);
        loop {
            self.bytes.resize(self.bytes.len().max(length + text.len() + 2), 0);
            self.ends.resize(self.ends.len().max(count + text.len() + 2), 0);
            // An empty input would mean the end of the file.
            for input in [text.as_bytes(), b"\n"].into_iter().filter(|input| !input.is_empty()) {
                let (result, _, bytes, cells) = self.readers[usize::from(has_blanks)].read_record(
                    input,
                    &mut self.bytes[length..],
                    &mut self.ends[count..],
                );
                (length, count) = (length + bytes, count + cells);
                if result == ReadRecordResult::Record {
                    return Some(count);
                }
            }
            text = self.lines.next()?;
            self.line += 1;
        }
    }
}

/// A ruler, such as `-----` or `xxxxx`, has none.
pub fn has_words(text: &str) -> bool {
    let is_ruler = |run: &str| run.len() > 4 && run.bytes().all(|byte| byte == run.as_bytes()[0]);
    text.split(|c: char| !c.is_alphabetic()).any(|run| !run.is_empty() && !is_ruler(run))
}

/// Whether the text `after` a `#` reads like the rest of the cell `before` it: it follows without a space, or is one word
/// that is a number or has further cells behind it.
fn may_go_on(before: &str, after: &str, separator: u8) -> bool {
    let (rest, next) = after.split_once(char::from(separator)).unwrap_or((after, " "));
    let is_a_word = !rest.trim().contains(' ') && (cell::is_numeric(rest.trim()) || !next.starts_with(' '));
    let has_ended =
        before.trim_end().ends_with('"') || separator == BLANK && before.ends_with(char::is_whitespace);
    !has_ended && (after.starts_with(char::is_alphanumeric) || separator != BLANK && is_a_word)
}

/// Quotes are left over if a space stands before them.
fn unpadded(cell: &str) -> &str {
    match cell.as_bytes() {
        [b'0'..=b'z'] | [b'0'..=b'z', .., b'0'..=b'z'] => cell,
        _ => cell.trim_matches(|c: char| c.is_whitespace() || c == '"'),
    }
}

/// The one that parts most of the first rows. A comma comes last, since it may be a decimal one.
fn separator_of(text: &str) -> u8 {
    let rows = text.lines().map(|line| uncommented(line, b',', &[])).filter(|row| !row.trim().is_empty());
    let outside_quotes = |row: &str| Vec::from_iter(row.split('"').step_by(2)).join("x");
    let rows = Vec::from_iter(rows.take(LOOK_AHEAD).map(outside_quotes));
    let parts = |row: &str, separator: u8| match separator {
        // Beside a comma or a semicolon, it is only padding.
        b'\t' => row.split([',', ';']).any(|cell| cell.trim().contains('\t')),
        _ => row.contains(char::from(separator)),
    };
    let count = |separator| rows.iter().filter(|row| parts(row, separator)).count();
    let best = [b',', b';', b'\t'].into_iter().max_by_key(|&separator| count(separator));
    // Titles have spaces in any table, and so may its cells.
    let only_spaces = |row: &&String| row.trim().contains(' ') && !row.contains([',', ';', '\t']);
    let spaced = rows.iter().filter(only_spaces).count();
    best.filter(|&best| count(best) >= spaced.max(1)).unwrap_or(BLANK)
}

fn uncommented<'a>(line: &'a str, separator: u8, free_text: &[usize]) -> &'a str {
    if !line.as_bytes().contains(&b'#') {
        return line;
    }
    let is_separator = |c: char| separator != BLANK && c == char::from(separator);
    let (mut is_quoted, mut column, mut is_first) = (false, 0, true);
    let mut word_end = 0;
    for (place, c) in line.char_indices() {
        if c == '#' && !is_quoted && place >= word_end {
            let (before, rest) = line.split_at(place);
            let (word, after) = rest.split_at(rest.find([',', ';', '\t', ' ']).unwrap_or(rest.len()));
            let is_in_a_cell = after.starts_with(is_separator) || before.ends_with(is_separator);
            let is_too_wide = word.len() > 2 && word.bytes().all(|byte| byte == b'#') && is_in_a_cell;
            // As in the heading `Port #`.
            let is_text = free_text.contains(&column) || word == "#" && after.starts_with(is_separator);
            if !(is_spreadsheet_error(word) || is_too_wide || is_text && !is_first) {
                return before;
            }
            word_end = place + word.len();
        }
        is_quoted ^= c == '"';
        column += usize::from(!is_quoted && is_separator(c));
        is_first &= c.is_whitespace();
    }
    line
}

/// Such as `#REF!`, `#NAME?` or `#N/A`, or their translations.
pub fn is_spreadsheet_error(word: &str) -> bool {
    let Some(name) = word.strip_prefix('#') else { return false };
    let is_shouted = name.ends_with(['!', '?']) && name.len() > 1 && !name.contains(char::is_lowercase);
    is_shouted || ["N/A", "N/B", "N/D", "NV", "Н/Д", "GETTING_DATA"].contains(&name)
}

/// Where blanks part the cells, a unit in brackets belongs to the name before it.
pub fn heading_cells(row: &Row, has_blanks: bool) -> Vec<String> {
    let mut cells = Vec::<String>::new();
    for &cell in &row.cells[..row.width()] {
        match cells.last_mut().filter(|_| has_blanks && cell.starts_with(['(', '['])) {
            Some(name) => name.push_str(cell),
            None => cells.push(cell.to_owned()),
        }
    }
    cells
}
