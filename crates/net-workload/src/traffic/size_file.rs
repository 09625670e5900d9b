//! Reads the table of a distribution of sizes.

use warpsim_model::Bytes;

use crate::table_file::{Column, Marks, Table, cell, undeclared};
use crate::text_file::{Flaw, at};

pub const FORM: &str = "write a size in bytes and the share of messages that are no larger, as in `4096 0.5`, \
                        in ascending order and ending at 1 or 100";
const UNIT: &str = "give the distribution a `unit`, such as \"1460B\" for packets or \"1B\" for bytes, or a heading \
                    such as `bytes,cdf`";
const HEADING: &str = "begin with a heading that calls one column `size` and one `cdf`";

const SIZE: usize = 0;
const SHARE: usize = 1;
const SIZES: Column = Column {
    names: &["size", "bytes"],
    fillers: &["message", "msg", "flow", "in"],
    unit: Some(cell::size_unit),
    is_required: true,
};
const SHARES: Column = Column {
    names: &["cdf", "cumulative", "cum", "share", "probability", "prob", "fraction", "percent", "percentile"],
    fillers: &["in", "and", "the", "of", "messages", "flows", "requests", "that", "are", "no", "larger"],
    unit: None,
    is_required: true,
};

/// What the scenario says of the sizes.
#[derive(Clone, Copy, Debug)]
pub enum Counted {
    Unsaid,
    In(Bytes),
    /// Each stands for one byte.
    Tokens,
}

impl Counted {
    fn column(self) -> Column {
        match self {
            Self::Unsaid => SIZES,
            Self::In(_) => Column { names: &["size", "bytes", "packets", "pkts"], ..SIZES },
            Self::Tokens => Column {
                names: &["size", "bytes", "tokens", "token", "length", "len", "prompt", "input", "output"],
                fillers: &["message", "msg", "flow", "in", "of", "num", "number", "n", "count", "request"],
                ..SIZES
            },
        }
    }
}

pub struct Points {
    pub points: Vec<Point>,
    /// Whether only the listed sizes occur.
    pub is_in_steps: bool,
    /// Whether the scenario or the heading says what the sizes count.
    pub has_unit: bool,
    /// A warning of columns that are not used.
    pub unused: Option<Flaw>,
}

pub struct Point {
    pub line: u32,
    pub size: u64,
    pub cumulative: f64,
}

pub fn parse(text: &str, counted: Counted) -> Result<Points, Flaw> {
    // Beside `size` or `bytes`, a column of packets is another thing.
    let mut table = Table::open(text, &[counted.column(), SHARES]).or_else(|flaw| {
        let plain = Table::open(text, &[SIZES, SHARES]).ok();
        plain.filter(|table| matches!(counted, Counted::In(_)) && table.heading.is_some()).ok_or(flaw)
    })?;
    let (given, fix) = match counted {
        Counted::Unsaid => (None, UNIT),
        Counted::In(Bytes(unit)) => {
            (Some(unit), "take out the distribution's `unit`, or call the column `size`")
        }
        Counted::Tokens => (Some(1), "count whole tokens, under the heading `tokens,cdf`"),
    };
    // The key says what a unit such as `size_flits` is.
    if !matches!(counted, Counted::In(_)) {
        table.check_units(&[SIZE], fix)?;
    }
    let own = table.heading.as_ref().and_then(|heading| Some((heading.line, heading.unit_of_sizes(SIZE)?)));
    if let Some((line, own)) = own.filter(|&(_, own)| given.is_some_and(|given| given != own)) {
        let problem =
            format!("the heading counts in {}, which is another unit than the scenario's", Bytes(own));
        return Err(at(line, fix)(problem));
    }
    let unit = given.or(own.map(|(_, own)| own));
    if unit.is_none() {
        table.check_columns_of_units(&SIZES, UNIT)?;
    }
    let (places, marks) = (table.places(), table.marks([SIZE, SHARE]));
    let of_sizes = if unit.is_none_or(|unit| unit == 1) { table.marks_of_counts(marks) } else { marks };
    let unused = table.unused(|_| false);
    let mut file = Points { points: Vec::new(), is_in_steps: false, has_unit: unit.is_some(), unused };
    let (mut middles, mut first_bare) = (Vec::new(), None);
    while let Some(row) = table.rows.next()? {
        let (line, first) = (row.line, file.points.len());
        let count = |word: &str| number(word, of_sizes).map_err(at(line, FORM));
        let number = |word: &str| number(word, marks).map_err(at(line, FORM));
        let [size, share] = match (&table.heading, &Vec::from_iter(row.filled())[..]) {
            (_, [mean]) if first == 0 && !file.is_in_steps && row.cells.len() == 1 => {
                number(mean)?;
                file.is_in_steps = true;
                continue;
            }
            (Some(heading), _) if row.width() <= heading.cells.len() => places.map(|place| row.cell(place)),
            (None, &[size, share]) if middles.is_empty() => [size, share],
            // ns-2's files have a count between the two, which is not used.
            (None, &[size, middle, share]) if middles.len() == first => {
                if middle.len() == 3 && middle.starts_with("00") {
                    return Err(at(line, HEADING)(format!("`{size:.40},{middle}` may be one number or two")));
                }
                middles.push(number(middle)?);
                [size, share]
            }
            (heading, cells) => {
                let usual = heading.as_ref().map_or(2 + middles.len().min(1), |heading| heading.cells.len());
                let usual = ["two", "three"].get(usual - 2).map_or(usual.to_string(), |&word| word.into());
                return Err(at(line, FORM)(format!(
                    "a row has {usual} numbers, and this has {}",
                    cells.len()
                )));
            }
        };
        first_bare = first_bare.or((unit.is_none() && cell::lacks_a_unit(size)).then_some(line));
        let size = match size.parse() {
            Ok(Bytes(size)) => size,
            Err(_) => (count(size)? * unit.unwrap_or(1) as f64).round() as u64,
        };
        file.points.push(Point { line, size, cumulative: number(share.trim_end_matches(['%', ' ']))? });
    }
    if middles.is_sorted() && middles.first() != middles.last() {
        let problem = "all three columns ascend, so it is not clear which are the size and the share";
        return Err(at(file.points[0].line, HEADING)(problem.into()));
    }
    if let Some((line, remark)) = first_bare.zip(table.rows.remark) {
        return Err(undeclared("size", line, remark, UNIT));
    }
    if middles.iter().any(|&middle| middle != middles[0]) {
        file.unused = Some(at(file.points[0].line, HEADING)("the middle column is not used".into()));
    }
    Ok(file)
}

fn number(word: &str, marks: Marks) -> Result<f64, String> {
    let number = marks.read(word)?.parse().ok();
    let number = number.filter(|number: &f64| number.is_finite() && *number >= 0.0);
    number.ok_or_else(|| format!("`{word:.40}` is not a number, from 0 up"))
}
