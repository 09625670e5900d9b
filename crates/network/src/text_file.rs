//! The files that a scenario names: wirings, traces and distributions.

use std::borrow::Cow;

use warpsim_model::{Inputs, Invalid};

use crate::keys::Keys;

/// The text of the file that `key` names.
pub fn read<'a>(
    keys: Keys,
    key: &str,
    path: &str,
    inputs: &'a mut dyn Inputs,
) -> Result<Cow<'a, str>, Invalid> {
    let mut text = inputs.read_in_place(path).map_err(|error| {
        let fix = "give the path of a text file, relative to the scenario";
        keys.invalid(key, format!("can't read {path}: {error}"), fix)
    })?;
    // Spreadsheets begin their files with a byte order mark.
    if text.starts_with('\u{feff}') {
        text.to_mut().remove(0);
    }
    Ok(text)
}

/// The numbered lines of a file whose comments begin with `#`, less those that have nothing else.
pub fn lines(text: &str) -> impl Iterator<Item = (u32, &str)> {
    let bare = text.lines().map(|line| line.split('#').next().unwrap_or(line).trim());
    (1..).zip(bare).filter(|(_, line)| !line.is_empty())
}
