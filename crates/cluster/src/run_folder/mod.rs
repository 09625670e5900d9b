//! A host's part of a run's folder.

pub(crate) mod folder;
pub(crate) mod log_file;
