//! Reads a list of messages and their times.

use super::draft::Draft;
use super::fields::{Flaw, Terms, at, whole};
use super::operation::Action;
use crate::text_file;

const COLUMNS: [&str; 4] = ["time_ps", "source", "destination", "bytes"];
const FORM: &str = "write a message a line, as `time_ps,source,destination,bytes`; \
                    the names of other formats' files end in .goal or .cm";

pub fn parse(text: &str, terms: &Terms) -> Result<Draft, Flaw> {
    let mut draft = Draft::default();
    let mut lines = text_file::lines(text).peekable();
    let (mut places, mut width) = ([0, 1, 2, 3], COLUMNS.len());
    let is_heading = |(_, row): &(u32, &str)| cells(row).all(|cell| cell.parse::<f64>().is_err());
    if let Some((line, heading)) = lines.next_if(is_heading) {
        width = cells(heading).count();
        for (place, column) in places.iter_mut().zip(COLUMNS) {
            let found = cells(heading).position(|cell| cell.eq_ignore_ascii_case(column));
            *place = found.ok_or_else(|| at(line, FORM)(format!("the heading has no `{column}`")))?;
        }
    }
    let mut row = Vec::new();
    for (line, text) in lines {
        row.clear();
        row.extend(cells(text));
        if row.len() != width {
            return Err(at(line, FORM)(format!("it has {} fields, and should have {width}", row.len())));
        }
        let highest =
            add(places.map(|place| Some(row[place])), line, terms, &mut draft).map_err(at(line, FORM))?;
        draft.ranks = terms.seat(draft.ranks.max(highest + 1), line)?;
    }
    Ok(draft)
}

fn cells(row: &str) -> impl Iterator<Item = &str> {
    row.split(',').map(|cell| cell.trim().trim_matches('"'))
}

/// Adds a message, and returns the higher of its ranks.
fn add(row: [Option<&str>; 4], line: u32, terms: &Terms, draft: &mut Draft) -> Result<u32, String> {
    let [time, source, destination, bytes] = row;
    let rank = |cell| whole(cell, "a rank", 0..=u32::MAX - 1);
    let (not_before, from, to) = (terms.time(time)?, rank(source)?, rank(destination)?);
    draft.add(Action::Flow { to, size: terms.size(bytes, 1)?, not_before }, from, line, "")?;
    Ok(from.max(to))
}
