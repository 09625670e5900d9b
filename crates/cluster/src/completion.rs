//! The notice that a run is over, which the recovery protocol carries to every host as plain bytes.

use serde::{Deserialize, Serialize};
use warpsim_recovery::HostId;

use crate::Publication;

/// What every host is told of a run that is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Completion {
    /// The hosts that are known to have synced all the files.
    pub keepers: Vec<HostId>,
    /// The hosts that were asked to fetch them.
    pub(crate) fetchers: Vec<HostId>,
    /// All the files but the tables.
    pub summary: Publication,
    pub(crate) table_bytes: u64,
}

impl Completion {
    /// Reads the bytes of an [`Ending::Published`](warpsim_recovery::Ending::Published).
    pub fn from_bytes(bytes: &[u8]) -> std::io::Result<Self> {
        postcard::from_bytes(bytes).map_err(std::io::Error::other)
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("it is plain data")
    }
}
