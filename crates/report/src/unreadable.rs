//! The error of a report's input, and the reading of JSON files.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use warpsim_files::Look;
use warpsim_store::{own, unless_absent};

/// A file or a folder that a report, a diff or a trace can't be made from.
#[derive(Debug, thiserror::Error)]
#[error("can't use {}: {problem}", path.display())]
pub struct Unreadable {
    path: PathBuf,
    problem: String,
}

impl Unreadable {
    pub(crate) fn new(path: &Path, problem: impl Display) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// Whether a file is there. A page that left out what could not be looked at would seem whole.
pub(crate) fn exists(path: &Path) -> Result<bool, Unreadable> {
    path.try_is_present().map_err(|error| Unreadable::new(path, error))
}

/// Reads a text, if it is there. A link, or a file that is no text, is left out.
pub(crate) fn read_text(path: &Path) -> Result<Option<String>, Unreadable> {
    match unless_absent(own::read_to_string(path)) {
        Err(error) if error.raw_os_error().is_some() => Err(Unreadable::new(path, error)),
        text => Ok(text.ok().flatten()),
    }
}

/// Reads a JSON file, if it is there.
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Unreadable> {
    match own::read(path) {
        Ok(bytes) => serde_json::from_slice(&bytes).map(Some).map_err(|error| Unreadable::new(path, error)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Unreadable::new(path, error)),
    }
}
