//! The one address that a host listens on.

use std::io;
use std::net::{IpAddr, UdpSocket};

use warpsim_catalog::HostId;

use crate::{HostName, Hosts};

/// The address that a host listens on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interface {
    /// It is never a wildcard.
    pub address: IpAddr,
    /// What the user should be told, if the host's own name does not lead other machines to it.
    pub warning: Option<String>,
}

impl Interface {
    /// Looks up the address that the hosts file gives for this host.
    pub(crate) fn find(hosts: &Hosts, me: HostId) -> io::Result<Self> {
        Self::choose(hosts, me, HostName::resolve, source_address_towards)
    }

    /// Debian and Ubuntu map a machine's own name to 127.0.1.1, on that machine only. Its peers know
    /// the name by another address, and the best guess at that is the one from which it reaches them.
    fn choose(
        hosts: &Hosts,
        me: HostId,
        resolve: impl Fn(&HostName) -> io::Result<IpAddr>,
        source_towards: impl Fn(IpAddr) -> io::Result<IpAddr>,
    ) -> io::Result<Self> {
        let name = &hosts[me].name;
        let own = resolve(name)?;
        if own.is_unspecified() {
            return Err(io::Error::other("it stands for all of a machine's addresses, and a host needs one"));
        }
        // A socket can be bound to a loopback address even then, but nobody can ever connect to it.
        if own.is_loopback() && source_towards(own).is_err() {
            return Err(io::Error::other("the loopback interface is down (try `ip link set lo up`)"));
        }
        let others = hosts.0.iter().filter(|host| own.is_loopback() && host.name != *name);
        let is_meant_as_loopback = name.as_str() == "localhost" || name.as_str().parse::<IpAddr>().is_ok();
        let mut failure = None;
        let mut note = |error: io::Error| failure = may_pass(&error).then_some(error).or(failure.take());
        let mut addresses = others.filter_map(|host| resolve(&host.name).map_err(&mut note).ok());
        let Some(remote) = addresses.find(|address| !address.is_loopback()) else {
            // A peer that can't be looked up yet may be on another machine, which could never reach this address.
            return failure.filter(|_| !is_meant_as_loopback).map_or(
                Ok(Self { address: own, warning: None }),
                |error| {
                    Err(io::Error::other(format!(
                        "it is a loopback address here, and no peer can be looked up: {error}"
                    )))
                },
            );
        };
        let (address, consequence) = match source_towards(remote).ok().filter(|_| !is_meant_as_loopback) {
            Some(source) => (source, format!("so {me} listens on {source}, from which it reaches {remote}")),
            None => (own, format!("so other machines can't reach {me}")),
        };
        let warning = format!(
            "{name} is the loopback address {own} on its own machine, {consequence}. To settle this, put the \
             machine's network address in the hosts file, or correct its /etc/hosts"
        );
        Ok(Self { address, warning: Some(warning) })
    }
}

/// Whether a look-up has failed only because the name server did not answer.
pub fn may_pass(failure: &impl ToString) -> bool {
    // The standard library passes on only the words for `EAI_AGAIN`. These are glibc's and musl's.
    ["Temporary failure in name resolution", "Try again"]
        .iter()
        .any(|words| failure.to_string().ends_with(words))
}

/// Asks the routing table. Connecting a UDP socket sends nothing.
pub(crate) fn source_address_towards(remote: IpAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind(if remote.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect((remote, 9))?;
    Ok(socket.local_addr()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first host's interface, on a machine that knows itself as `debian` and has the address 10.0.0.1.
    fn interface(hosts: &str) -> io::Result<(String, bool)> {
        let resolve = |name: &HostName| match name.as_str() {
            "unknown" => Err(io::Error::other("Temporary failure in name resolution")),
            name => name.replace("debian", "127.0.1.1").parse().map_err(io::Error::other),
        };
        let found =
            Interface::choose(&hosts.parse().unwrap(), HostId(0), resolve, |_| Ok([10, 0, 0, 1].into()))?;
        Ok((found.address.to_string(), found.warning.is_some()))
    }

    #[test]
    fn a_host_listens_only_on_its_own_address() {
        assert_eq!(interface("10.1.0.1\n10.1.0.2").unwrap(), ("10.1.0.1".into(), false));
        assert_eq!(interface("debian\n127.0.0.2").unwrap(), ("127.0.1.1".into(), false));
        assert!(interface("0.0.0.0\n10.1.0.2").is_err());
    }

    #[test]
    fn a_name_that_is_loopback_only_here_gets_the_address_that_faces_the_peers_and_a_warning() {
        assert_eq!(interface("debian\n10.0.0.2").unwrap(), ("10.0.0.1".into(), true));
    }

    #[test]
    fn such_a_name_is_not_settled_while_no_peer_can_be_looked_up() {
        assert!(interface("debian\nunknown").is_err());
    }

    #[test]
    fn a_hosts_own_name_is_settled_if_its_peers_names_are_gone() {
        assert_eq!(interface("debian\ngone").unwrap(), ("127.0.1.1".into(), false));
    }

    #[test]
    fn a_loopback_address_among_other_machines_is_kept_with_a_warning() {
        assert_eq!(interface("127.0.0.1\n10.0.0.2").unwrap(), ("127.0.0.1".into(), true));
    }
}
