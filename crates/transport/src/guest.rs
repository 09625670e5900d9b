//! Hosts that no file lists. A guest's number and ports follow from its address and its folder, so nobody has to hand them out,
//! and it has the same ones when it starts again.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use warpsim_catalog::HostId;

use crate::interface::source_address_towards;
use crate::{Credentials, Host, HostName, Hosts, Identity, Interface, Network};

/// No hosts file has so many lines.
const IDS: Range<u32> = 1_000_000..2_000_000_000;
/// They are below the ports that outgoing connections take.
const FIRST_PORTS: Range<u32> = 17_000..32_000;

/// A host that joins a run.
#[derive(Clone)]
pub struct Guest {
    /// Its number.
    pub id: HostId,
    /// The address that it listens on.
    pub name: HostName,
}

impl Guest {
    /// The one that has this folder, at the address from which this machine reaches the `contact`.
    pub fn here(contact: &HostName, folder: &Path) -> io::Result<Self> {
        let address = source_address_towards(contact.resolve()?)?;
        let hash = blake3::hash(format!("{address} {}", folder.display()).as_bytes());
        let bits = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let name = address.to_string().try_into().map_err(io::Error::other)?;
        Ok(Self { id: HostId(IDS.start + bits % (IDS.end - IDS.start)), name })
    }

    /// What a hosts file would say of it.
    pub fn line(&self) -> Host {
        let first = (FIRST_PORTS.start + self.id.0 % (FIRST_PORTS.end - FIRST_PORTS.start)) as u16;
        Host { name: self.name.clone(), ports: (first..).take(Hosts::PORT_CHOICES).collect(), rack: None }
    }

    /// Like [`Network::new`].
    pub fn network(
        &self,
        hosts: Hosts,
        credentials: &Credentials,
        identity: Identity,
    ) -> io::Result<Arc<Network>> {
        let interface = Interface { address: self.name.resolve()?, warning: None };
        Ok(Network::on((self.id, self.line()), interface, hosts, credentials, identity))
    }
}
