//! A run's folder and its hosts' folders: making and locking them, and noticing their removal.

pub(crate) mod clearing;
pub(crate) mod folder;
pub(crate) mod folder_lock;
pub mod job_file;
pub(crate) mod log_file;
pub(crate) mod removal;
