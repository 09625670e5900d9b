//! What all of a machine's runs use.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use warpsim_transport::Credentials;

use crate::remote::protocol::Key;
use crate::remote::shelf::Shelf;

pub(super) struct Workshop {
    pub folder: PathBuf,
    pub shelf: Arc<Shelf>,
    /// The sets of files that jobs hold. One run fetches at a time, and the others wait for it.
    pub file_sets: Mutex<HashMap<Key, Arc<BTreeMap<String, String>>>>,
    /// Where each large file is that has been found sound, until a run that has read it fails.
    pub large_files: Mutex<HashMap<Key, PathBuf>>,
    pub credentials: Credentials,
    /// Whether the study has logged in here. It may then name files of this machine, as its user could.
    pub trusts_study: bool,
    /// For runs of packets.
    pub own_flags: Vec<OsString>,
}
