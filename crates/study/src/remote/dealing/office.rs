//! What the study's threads share.

use std::path::PathBuf;
use std::sync::Mutex;

use warpsim_model::Bytes;
use warpsim_transport::HostName;

use super::board::Board;
use super::catalogue::Catalogue;
use super::settings::Limits;
use crate::remote::Leftovers;
use crate::scheduler::Resources;

pub(super) struct Office {
    pub board: Mutex<Board>,
    /// The study's folder.
    pub out: PathBuf,
    pub leftovers: Leftovers,
    pub catalogue: Catalogue,
    /// The lines of the hosts file.
    pub listed: Vec<HostName>,
    pub limits: Limits,
    /// Whether only its own machine can join it.
    pub is_on_loopback: bool,
}

impl Office {
    /// What a listed host may use of its `machine`.
    pub fn share_of(&self, host: usize, machine: Resources) -> Resources {
        let (hosts, Limits { cores, memory, .. }) = (self.listed.len(), self.limits);
        let neighbours = self.listed.iter().filter(|&other| *other == self.listed[host]).count();
        Resources {
            cores: cores
                .map_or(machine.cores / neighbours, |all| all / hosts + usize::from(host < all % hosts)),
            memory: Bytes(memory.map_or(machine.memory.0 / neighbours as u64, |all| all.0 / hosts as u64)),
        }
    }
}
