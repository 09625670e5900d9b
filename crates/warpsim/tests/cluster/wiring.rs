//! The network between a test's machines: loopback, or namespaces on a bridge that can be cut.

use std::net::{Ipv4Addr, UdpSocket};
use std::process::Command;

const CLAIM_PORT: u16 = 7410;

pub struct Wiring {
    hosts: usize,
    /// Keeps tests that run at once apart.
    id: u16,
    /// While this is bound, no other test on the machine takes the id.
    _claim: UdpSocket,
    has_namespaces: bool,
}

/// Runs a script of system commands, which must all succeed.
pub fn shell(script: &str) {
    let output =
        Command::new("sh").args(["-ec", &format!("PATH=$PATH:/usr/sbin:/sbin; {script}")]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
}

impl Wiring {
    pub fn loopback(hosts: usize) -> Self {
        let claim = |id: u16| {
            let [high, low] = id.to_be_bytes();
            let _claim = UdpSocket::bind((Ipv4Addr::new(127, high, low, 1), CLAIM_PORT)).ok()?;
            Some(Self { hosts, id, _claim, has_namespaces: false })
        };
        // At random, so as not to meet what a killed test has left; and never in 127.0.0.0/16, which others use.
        (0..100).find_map(|_| claim(256 | warpsim_transport::random() as u16)).expect("an id is free")
    }

    /// It needs root.
    pub fn namespaces(hosts: usize) -> Self {
        let mut wiring = Self::loopback(hosts);
        wiring.has_namespaces = true;
        let hub = wiring.namespace(hosts);
        shell(&format!("ip netns add {hub}; ip -n {hub} link add name hub up type bridge"));
        for host in 0..hosts {
            let (space, address) = (wiring.namespace(host), wiring.address(host));
            shell(&format!(
                "ip netns add {space}
                 ip -n {hub} link add port{host} up master hub type veth peer name wire netns {space}
                 ip -n {space} address add {address}/24 dev wire
                 ip -n {space} link set wire up
                 ip -n {space} link set lo up"
            ));
        }
        wiring.heal();
        wiring
    }

    pub fn hosts(&self) -> usize {
        self.hosts
    }

    pub fn address(&self, host: usize) -> String {
        let [high, low] = self.id.to_be_bytes();
        if self.has_namespaces {
            format!("10.0.0.{}", host + 1)
        } else {
            format!("127.{high}.{low}.{}", host + 1)
        }
    }

    fn namespace(&self, host: usize) -> String {
        format!("warpsim-{}-{host}", self.id)
    }

    /// A command that runs on one of the machines.
    pub fn command(&self, host: usize, program: &str) -> Command {
        let mut command = Command::new(if self.has_namespaces { "ip" } else { program });
        if self.has_namespaces {
            command.args(["netns", "exec", &self.namespace(host), program]);
        }
        command
    }

    /// Silently drops all that these hosts send to those.
    pub fn mute(&self, from: &[usize], to: &[usize]) {
        let sources = from.iter().map(|&host| self.address(host)).collect::<Vec<_>>().join(", ");
        to.iter().for_each(|&host| {
            self.nft(host, &format!("add rule ip faults input ip saddr {{ {sources} }} drop"))
        });
    }

    /// The host can still open connections of its own.
    pub fn drop_connections_to(&self, host: usize) {
        self.nft(host, "add rule ip faults input iif wire tcp flags & (syn | ack) == syn drop");
    }

    /// Likewise for all but one of its ports.
    pub fn open_only(&self, host: usize, port: u16) {
        let others = format!("iif wire tcp dport != {port} tcp flags & (syn | ack) == syn");
        self.nft(host, &format!("add rule ip faults input {others} drop"));
    }

    pub fn partition(&self, one: &[usize], other: &[usize]) {
        self.mute(one, other);
        self.mute(other, one);
    }

    pub fn all_but(&self, these: &[usize]) -> Vec<usize> {
        (0..self.hosts).filter(|host| !these.contains(host)).collect()
    }

    pub fn heal(&self) {
        let fresh = "flush ruleset; add table ip faults; add chain ip faults input { type filter hook input priority 0; }";
        (0..self.hosts).for_each(|host| self.nft(host, fresh));
    }

    fn nft(&self, host: usize, commands: &str) {
        shell(&format!("ip netns exec {} nft '{commands}'", self.namespace(host)));
    }
}

impl Drop for Wiring {
    fn drop(&mut self) {
        for host in (0..=self.hosts).filter(|_| self.has_namespaces) {
            _ = Command::new("ip").args(["netns", "delete", &self.namespace(host)]).status();
        }
    }
}
