//! Finding one machine under two names by the hosts that run on it, which takes no look-up of a peer's name.
//!
//! Each host marks its address with a socket that goes with its process, and then looks for the marks of hosts that have
//! other names. So of two that start together at least one sees the other. A stranger can't guess a mark's name.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use warpsim_catalog::HostId;
use warpsim_files::outside as fs;

use crate::{BindError, Network};

impl Network {
    /// What every host on this machine has in common, whichever of its addresses it listens on: the running kernel, its
    /// name and its network stack. A host on a loopback address has none, since it stands in for a machine on purpose.
    pub fn machine_id(&self) -> Option<u64> {
        let mut hasher = blake3::Hasher::new_keyed(&self.port_key);
        hasher.update(&fs::read("/proc/sys/kernel/random/boot_id").ok()?);
        hasher.update(&fs::read("/proc/sys/kernel/hostname").ok()?);
        hasher.update(&fs::metadata("/proc/self/ns/net").ok()?.ino().to_le_bytes());
        let id = hasher.finalize().as_bytes().first_chunk().copied().map(u64::from_le_bytes);
        id.filter(|_| !self.interface().address.to_canonical().is_loopback())
    }

    fn address_mark(&self, host: HostId) -> io::Result<SocketAddr> {
        let what = format!("{host} at {} {:?}", self.interface().address.to_canonical(), self.identity);
        SocketAddr::from_abstract_name(blake3::keyed_hash(&self.port_key, what.as_bytes()).to_hex().as_str())
    }

    /// Fails if a host that is listed under another name runs on this machine at this address.
    pub(crate) fn mark_address(&self) -> Result<Option<UnixDatagram>, BindError> {
        let (address, name) = (self.interface().address.to_canonical(), &self.line.name);
        // With such addresses, one machine stands in for several on purpose.
        if address.is_loopback() {
            return Ok(None);
        }
        let mark = self.address_mark(self.me).and_then(|mark| UnixDatagram::bind_addr(&mark)).ok();
        let runs_here = |host| UnixDatagram::unbound()?.connect_addr(&self.address_mark(host)?);
        let mut others =
            (0..self.hosts.0.len() as u32).map(HostId).filter(|&it| self.hosts[it].name != *name);
        match others.find(|&host| runs_here(host).is_ok()) {
            Some(other) => Err(BindError::Alias(self.hosts[other].name.one_machine_with(name, address))),
            None => Ok(mark),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Credentials, Secret};

    #[tokio::test]
    async fn a_host_does_not_listen_beside_one_of_another_name() {
        let credentials = Credentials::derive(&Secret::generate());
        let hosts = "192.0.2.1\n192.0.513:9000\n192.0.2.1";
        let host = |me| Network::new(HostId(me), hosts.parse().unwrap(), &credentials, Vec::new()).unwrap();
        let is_refused = async |me| matches!(host(me).bind().await, Err(BindError::Alias(_)));
        // The name of a host that does not run may stand for any address.
        assert!(!is_refused(1).await);
        let _running = host(0).mark_address().unwrap();
        assert_eq!([is_refused(1).await, is_refused(2).await], [true, false]);
    }

    #[test]
    fn one_machine_is_noticed_though_it_is_listed_by_two_of_its_addresses() {
        let (credentials, hosts) =
            (Credentials::derive(&Secret::generate()), "192.0.2.1\n192.0.2.2\n127.0.0.2");
        let host = |me| Network::new(HostId(me), hosts.parse().unwrap(), &credentials, Vec::new()).unwrap();
        let [first, second, stand_in] = [0, 1, 2].map(|me| host(me).machine_id());
        assert!(first.is_some() && first == second && stand_in.is_none());
    }
}
