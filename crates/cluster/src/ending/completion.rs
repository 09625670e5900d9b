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
        let intact = bytes.split_first_chunk().filter(|(checksum, rest)| blake3::hash(rest) == **checksum);
        let (_, contents) = intact.ok_or_else(|| std::io::Error::other("it does not match its checksum"))?;
        postcard::from_bytes(contents).map_err(std::io::Error::other)
    }

    /// They have a checksum, since a host may keep them on its disk.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let contents = postcard::to_stdvec(self).expect("it is plain data");
        [&blake3::hash(&contents).as_bytes()[..], &contents].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_is_believed() {
        let bytes = postcard::from_bytes::<Completion>(&[0; 16]).unwrap().to_bytes();
        assert!(Completion::from_bytes(&bytes).is_ok());
        for at in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1;
            assert!(Completion::from_bytes(&damaged).is_err(), "byte {at}");
        }
    }
}
