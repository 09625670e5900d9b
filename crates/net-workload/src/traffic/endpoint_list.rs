//! Reads lists of endpoints, with ranges such as `0-7`.

use std::ops::RangeInclusive;

use crate::table_file::{Column, Table, cell};
use crate::text_file::{Flaw, at};

const FORM: &str = "write the numbers in the order of their ranks, one a line or as ranges such as `0-7`";

const COLUMNS: [Column; 2] = [
    Column {
        names: &["endpoint", "endpoints", "host", "node", "gpu"],
        fillers: &["id", "number"],
        unit: None,
        is_required: true,
    },
    Column {
        names: &["rank"],
        fillers: &["id", "number", "no", "nr", "num", "index", "global", "world", "mpi"],
        unit: None,
        is_required: false,
    },
];

pub type Span = RangeInclusive<u64>;

/// The endpoints of a file, in the order of their ranks, and a warning of any columns that are not used.
pub fn parse(text: &str) -> Result<(Vec<Span>, Option<Flaw>), Flaw> {
    let mut table = Table::open(text, &COLUMNS)?;
    // One column may have a heading, or a comment that looks like one, above rows of many numbers.
    let Some(width) = table.heading.as_ref().map(|heading| heading.cells.len()).filter(|&width| width > 1)
    else {
        // A word that was passed over as a title might stand in a number's place.
        if table.heading.is_none() {
            table = Table::from_line(text, 1);
        }
        let (mut spans, mut labels, mut is_a_series) = (Vec::new(), Vec::new(), false);
        while let Some(row) = table.rows.next()? {
            // That is what pandas writes above a series that has no name.
            if spans.is_empty() && row.cells[..] == ["", "0"] {
                is_a_series = true;
            } else {
                labels.push(
                    number(row.cells[0]).ok().filter(|_| row.width() == 2).map(|label| (label, row.line)),
                );
            }
            row.filled().try_for_each(|cell| add_spans(cell, &mut spans)).map_err(at(row.line, FORM))?;
        }
        let labels = Option::<Vec<_>>::from_iter(labels).unwrap_or_default();
        if is_a_series || table.heading.is_some() && labels.len() > 1 {
            check_labels(labels, !is_a_series && table.heading.is_some_and(|heading| heading.is_comment))?;
        }
        return Ok((spans, None));
    };
    let ([endpoint, rank], mut ranked) = (table.places(), Vec::new());
    while let Some(row) = table.rows.next()? {
        let mut read = || {
            if row.width() > width {
                return Err(format!("it has {} fields, and the heading has {width}", row.width()));
            }
            let rank = rank.map_or(Ok(ranked.len() as u64), |_| number(row.cell(rank)))?;
            ranked.push((rank, row.line, span(row.cell(endpoint))?));
            Ok(())
        };
        read().map_err(at(row.line, FORM))?;
    }
    ranked.sort_by_key(|&(rank, line, _)| (rank, line));
    if let Some((missing, (_, line, _))) = (0..).zip(&ranked).find(|(place, (rank, ..))| place != rank) {
        return Err(at(*line, "give each rank from 0 up one row")(format!(
            "rank {missing} should be next in order"
        )));
    }
    Ok((ranked.into_iter().map(|(.., span)| span).collect(), table.unused(|_| false)))
}

/// R and pandas put its number before each row, and give that column no name. These are the first cells, with their lines.
/// A frame that was filtered keeps its former numbers, so any will do. Neither program writes its heading as a comment,
/// so under one they must count the rows.
fn check_labels(mut labels: Vec<(u64, u32)>, is_under_a_comment: bool) -> Result<(), Flaw> {
    labels.sort_unstable();
    let count_from = |first| first <= 1 && labels.iter().zip(first..).all(|(label, count)| label.0 == count);
    match labels[..] {
        [(first, line), ..] if !is_under_a_comment || count_from(first) => {
            let fix = "name both columns, or take out the heading if both have endpoints";
            Err(at(line, fix)("the first column has no name, and may count the rows".into()))
        }
        _ => Ok(()),
    }
}

/// Reads `7`, `0-3 8` or `[0-3,8]`.
pub fn add_spans(text: &str, spans: &mut Vec<Span>) -> Result<(), String> {
    for word in text.split([',', ';', ' ', '\t', '[', ']']).filter(|word| !word.is_empty()) {
        spans.push(span(word)?);
    }
    Ok(())
}

fn span(word: &str) -> Result<Span, String> {
    let (first, last) = word.split_once(['-', '–']).unwrap_or((word, word));
    match (number(first), number(last)) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err(format!("`{word:.40}` is not the number of an endpoint, nor a rising range of them")),
    }
}

fn number(word: &str) -> Result<u64, String> {
    cell::integer(word).ok_or_else(|| format!("`{word:.40}` is not a whole number"))
}
