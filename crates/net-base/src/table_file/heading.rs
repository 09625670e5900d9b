//! Finds a table's columns by their names, as in `time_ns`, `Source Rank` or `Speed (Gb/s)`.

/// A column that a kind of table has.
pub struct Column {
    /// What headings call it, in lower case. The first is what the documents call it.
    pub names: &'static [&'static str],
    /// Words that may stand beside a name, as `switch` does in `source switch`.
    pub fillers: &'static [&'static str],
    /// For a quantity: how many of its least unit the named one is.
    pub unit: Option<fn(&str) -> Option<u64>>,
    pub is_required: bool,
}

/// How a cell of a heading names a column.
#[derive(Clone, Copy, PartialEq)]
pub enum Naming {
    Bare,
    InUnit(u64),
    /// As in `latency_cycles`.
    InUnknownUnit,
}

impl Naming {
    pub fn unit(self) -> Option<u64> {
        if let Self::InUnit(unit) = self { Some(unit) } else { None }
    }
}

impl Column {
    pub fn naming(&self, cell: &str) -> Option<Naming> {
        // As in `# of cables`.
        let cell = cell.trim_start_matches(['#', ' ']);
        let words = words(cell);
        let is_in = |list: &[&str], word: &str| list.iter().any(|known| known.eq_ignore_ascii_case(word));
        let known = words.iter().take_while(|word| is_in(self.names, word) || is_in(self.fillers, word));
        let (name, rest) = words.split_at(known.count());
        if !name.iter().any(|word| is_in(self.names, word)) || !cell.starts_with(char::is_alphabetic) {
            return None;
        }
        match rest {
            [] => Some(Naming::Bare),
            _ => {
                let written = quantity_in_brackets(cell, rest).unwrap_or_else(|| rest.join("/"));
                self.unit.map(|unit| unit(&written).map_or(Naming::InUnknownUnit, Naming::InUnit))
            }
        }
    }

    pub fn is_among_the_words_of(&self, text: &str) -> bool {
        words(text).iter().any(|word| self.names.iter().any(|name| name.eq_ignore_ascii_case(word)))
    }

    /// Whether a cell is the name of a column such as `unit` or `Size Unit`.
    pub fn has_its_units_in(&self, cell: &str) -> bool {
        let is_unit = |word: &str| word.to_lowercase().trim_end_matches('s') == "unit";
        match words(cell)[..] {
            [unit] => is_unit(unit),
            [name, unit] => is_unit(unit) && self.is_among_the_words_of(name),
            _ => false,
        }
    }

    /// Whether a cell that does not name it may still mean it, as `mean_latency` and `rtt_us` may.
    pub fn is_suggested_by(&self, cell: &str) -> bool {
        let (words, lower) = (words(cell), cell.to_lowercase());
        // A lone `s` may be a plural, and a rate may be one of errors.
        let is_unit = |word: String| word.len() > 1 && self.unit.is_some_and(|unit| unit(&word).is_some());
        self.names.iter().any(|&name| name != "rate" && lower.contains(name))
            || (words.len().saturating_sub(2)..words.len()).any(|first| is_unit(words[first..].join("/")))
    }

    /// The cells that name it best: with a unit that is known or none, if any do.
    pub fn candidates(&self, cells: &[&str]) -> Vec<(usize, Naming)> {
        let found = cells.iter().enumerate().filter_map(|(place, cell)| Some((place, self.naming(cell)?)));
        let mut found = Vec::from_iter(found);
        let is_clear = |&(_, naming): &(usize, Naming)| naming != Naming::InUnknownUnit;
        if found.iter().any(is_clear) {
            found.retain(is_clear);
        }
        // `host` beside `endpoint` is another thing, but `start` beside `time` may be the one that is meant.
        let is_own = |&(place, _): &(usize, Naming)| cells[place].eq_ignore_ascii_case(self.names[0]);
        if self.unit.is_none() && found.iter().any(is_own) {
            found.retain(is_own);
        }
        found
    }

    /// The only one of its candidates among these cells. Two are an error.
    pub fn sole(&self, found: &[(usize, Naming)], cells: &[&str]) -> Result<Option<(usize, Naming)>, String> {
        if let [(one, _), (other, _), ..] = *found {
            let (one, other, name) = (cells[one], cells[other], self.names[0]);
            return Err(format!("both `{one:.40}` and `{other:.40}` may be the column `{name}`"));
        }
        Ok(found.first().copied())
    }
}

/// A unit such as `(100 ns)` or `[0.1us]` as one word, if it has all these words of its cell.
fn quantity_in_brackets(cell: &str, rest: &[&str]) -> Option<String> {
    let inside = cell.trim_end().strip_suffix([')', ']'])?.rsplit_once(['(', '['])?.1.trim();
    let (count, unit) = inside.split_at(inside.find(|c: char| !c.is_ascii_digit() && c != '.')?);
    let unit = unit.trim_start();
    (!count.is_empty() && unit.starts_with(char::is_alphabetic) && words(inside) == rest)
        .then(|| format!("{count}{unit}"))
}

/// Parts `srcRank`, `node_1` and `Size (KiB)` into two words each.
fn words(cell: &str) -> Vec<&str> {
    let mut words = Vec::new();
    for mut run in cell.split(|c: char| !c.is_alphanumeric()).filter(|run| !run.is_empty()) {
        let is_seam = |run: &str, place: usize, c: char| {
            let lower = run[..place].chars().rev().take_while(|c| c.is_lowercase()).take(3).count();
            c.is_uppercase() && lower == 3
                || c.is_ascii_digit() && run[..place].ends_with(char::is_alphabetic)
        };
        while let Some((place, _)) = run.char_indices().find(|&(place, c)| is_seam(run, place, c)) {
            words.push(&run[..place]);
            run = &run[place..];
        }
        words.push(run);
    }
    words
}

/// A row that names all the columns that are required.
pub struct Heading<const N: usize> {
    pub line: u32,
    pub is_comment: bool,
    pub cells: Vec<String>,
    /// For each column, its place among those.
    pub columns: [Option<(usize, Naming)>; N],
}

impl<const N: usize> Heading<N> {
    /// It is `None` if the row is no heading, and an error if it names a column twice.
    pub fn parse(line: u32, cells: &[&str], columns: &[Column; N]) -> Result<Option<Self>, String> {
        let found = columns.each_ref().map(|column| column.candidates(cells));
        let lacks_one =
            columns.iter().zip(&found).any(|(column, found)| column.is_required && found.is_empty());
        if lacks_one || cells.iter().any(|cell| cell.starts_with(|c: char| c.is_ascii_digit())) {
            return Ok(None);
        }
        columns.iter().zip(&found).try_for_each(|(column, found)| column.sole(found, cells).map(drop))?;
        let cells = cells.iter().map(|&cell| cell.to_owned()).collect();
        Ok(Some(Self { line, is_comment: false, cells, columns: found.map(|found| found.first().copied()) }))
    }

    pub fn unit(&self, column: usize) -> Option<u64> {
        self.columns[column]?.1.unit()
    }

    /// The same for a column of sizes, whose name may be its unit.
    pub fn unit_of_sizes(&self, column: usize) -> Option<u64> {
        let says_bytes = self.cells[self.columns[column]?.0].to_lowercase().contains("bytes");
        self.unit(column).or((says_bytes && self.unknown_unit(column).is_none()).then_some(1))
    }

    /// The cell that names this column with a unit that is not known, if one does.
    pub fn unknown_unit(&self, column: usize) -> Option<&str> {
        let (place, _) = self.columns[column].filter(|&(_, naming)| naming == Naming::InUnknownUnit)?;
        Some(&self.cells[place])
    }

    /// The places of the columns that it has besides.
    pub fn others(&self) -> impl Iterator<Item = usize> {
        (0..self.cells.len()).filter(|&place| self.columns.iter().flatten().all(|column| column.0 != place))
    }
}
