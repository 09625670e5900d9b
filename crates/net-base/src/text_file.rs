//! The files that a scenario names: wirings, traces and distributions.

use std::borrow::Cow;

use warpsim_model::{Inputs, Invalid};

use crate::scenario::keys::Keys;

/// The text of the file that `key` names.
pub fn read<'a>(
    keys: Keys,
    key: &str,
    path: &str,
    inputs: &'a mut dyn Inputs,
) -> Result<Cow<'a, str>, Invalid> {
    inputs.read_in_place(path).map_err(|error| unreadable(keys, key, path, error))
}

pub fn unreadable(keys: Keys, key: &str, path: &str, error: std::io::Error) -> Invalid {
    let fix = "give the path of a text file, relative to the scenario";
    keys.invalid(key, format!("can't read {path}: {error}"), fix)
}

/// The numbered lines of a file whose comments begin with `#`, less those that have nothing else.
pub fn lines(text: &str) -> impl Iterator<Item = (u32, &str)> {
    let bare = text.lines().map(|line| line.split('#').next().unwrap_or(line).trim());
    (1..).zip(bare).filter(|(_, line)| !line.is_empty())
}

/// Where a text's lines end.
#[derive(Default)]
pub struct LineIndex(Vec<usize>);

impl LineIndex {
    pub fn new(text: &str) -> Self {
        Self(text.match_indices('\n').map(|(offset, _)| offset).collect())
    }

    pub fn line_at(&self, offset: usize) -> u32 {
        self.0.partition_point(|&end| end < offset) as u32 + 1
    }
}

/// Something wrong in a line of a file.
pub struct Flaw {
    pub line: u32,
    pub problem: String,
    pub fix: String,
}

impl Flaw {
    /// Blames the `key` that names the file.
    pub fn blame(self, keys: Keys, key: &str, path: &str) -> Invalid {
        keys.invalid(key, format!("{path}, line {}: {}", self.line, self.problem), self.fix)
    }
}

/// Turns a problem into the flaw of a line.
pub fn at(line: u32, fix: &str) -> impl Fn(String) -> Flaw {
    move |problem| Flaw { line, problem, fix: fix.to_owned() }
}
