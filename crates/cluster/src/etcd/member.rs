//! The etcd member that this host runs, if it is given one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use warpsim_recovery::{EtcdCluster, EtcdMember, Input, Ports};
use warpsim_transport::{Credentials, Hosts};

use crate::context::Context;
use crate::{Error, Folder, tether, write_atomically};

/// Members take free ports from here: below those of outgoing connections, and above the hosts' own.
const PORTS: Range<u16> = 12_000..16_000;
/// A founding member waits a second for each peer that listens but does not answer yet, so they start in turn.
const STAGGER: Duration = Duration::from_millis(80);
/// The file that says which member a folder's data are of.
const MEMBER: &str = "member.json";
const FLAGS: &str = "--data-dir=data --pre-vote --heartbeat-interval=50 --election-timeout=400 \
    --strict-reconfig-check=false --auto-compaction-mode=revision --auto-compaction-retention=100";

/// Fails, with what to install, if there is no `etcd` on the path.
pub fn require_program() -> Result<(), Error> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let advice = "a run on several hosts needs etcd, and there is none on PATH. Install it (on Debian or Ubuntu: \
         apt-get install etcd-server), or name the site's with --etcd URL";
    std::env::split_paths(&path)
        .any(|folder| folder.join("etcd").is_file())
        .then_some(())
        .ok_or(Error::other(advice))
}

pub fn name_of(member: &EtcdMember) -> String {
    format!("host{}-{:x}", member.host.0, member.id)
}

pub fn url(hosts: &Hosts, member: &EtcdMember, port: u16) -> String {
    format!("https://{}", hosts[member.host].name.with_port(port))
}

pub fn peer_url(hosts: &Hosts, member: &EtcdMember) -> String {
    url(hosts, member, member.ports.peer)
}

/// The member whose log is in this folder.
pub fn stored_in(folder: &Path) -> Option<EtcdMember> {
    serde_json::from_slice(&fs::read(folder.join(MEMBER)).ok()?)
        .ok()
        .filter(|_| folder.join("data/member/wal").is_dir())
}

/// Reserves a free TCP port. It is unbound between members, so the UDP port of the same number is what tells
/// this machine's other hosts that it is taken.
fn reserve(address: IpAddr, port: u16) -> Option<(u16, UdpSocket)> {
    let token = UdpSocket::bind((address, port)).ok()?;
    TcpListener::bind((address, port)).ok().map(|_| (port, token))
}

/// The member to run in place of the last, if any, and whom to tell if it stops.
type Order = (Option<(EtcdCluster, EtcdMember)>, Arc<Context>);

/// Two ports, and a thread that runs one member after another. It outlives each, since they are tethered to it.
pub struct MemberRunner {
    pub ports: Ports,
    orders: mpsc::Sender<Order>,
    thread: JoinHandle<()>,
    _reservations: [UdpSocket; 2],
}

struct Launcher {
    hosts: Hosts,
    address: IpAddr,
    credentials: Credentials,
    folder: PathBuf,
}

impl MemberRunner {
    pub fn new(
        hosts: &Hosts,
        address: IpAddr,
        credentials: Credentials,
        folder: PathBuf,
    ) -> Result<Self, Error> {
        require_program()?;
        let first = (warpsim_transport::random() % PORTS.len() as u64) as usize;
        let candidates = PORTS.cycle().skip(first).take(PORTS.len());
        let unlisted = candidates.filter(|port| hosts.0.iter().all(|host| !host.ports.contains(port)));
        let mut free = unlisted.filter_map(|port| reserve(address, port));
        let Some(((client, one), (peer, other))) = free.next().zip(free.next()) else {
            return Err(Error::Other(format!("there are no two free ports for etcd in {PORTS:?}")));
        };
        let (launcher, (orders, queue)) =
            (Launcher { hosts: hosts.clone(), address, credentials, folder }, mpsc::channel());
        let thread = thread::spawn(move || launcher.serve(&queue));
        Ok(Self { ports: Ports { client, peer }, orders, thread, _reservations: [one, other] })
    }

    pub fn run(&self, member: Option<(EtcdCluster, EtcdMember)>, context: &Arc<Context>) {
        _ = self.orders.send((member, context.clone()));
    }

    pub fn stop(self) {
        drop(self.orders);
        _ = self.thread.join();
    }
}

impl Launcher {
    fn serve(&self, orders: &mpsc::Receiver<Order>) {
        let mut running: Option<(Child, EtcdMember, Arc<Context>)> = None;
        loop {
            let order = orders.recv_timeout(STAGGER);
            if let Err(mpsc::RecvTimeoutError::Timeout) = order {
                if let Some((mut etcd, member, context)) =
                    running.take_if(|(etcd, ..)| !matches!(etcd.try_wait(), Ok(None)))
                {
                    // A member that exits by itself has been removed, or can't use its data.
                    let was_killed = etcd.wait().is_ok_and(|status| status.code().is_none());
                    self.report_stop(member, was_killed, &context);
                }
                continue;
            }
            running.take().into_iter().for_each(|(mut etcd, ..)| drop(etcd.kill().and(etcd.wait())));
            match order {
                Ok((Some((cluster, member)), context)) => match self.start(&cluster, &member) {
                    Ok(etcd) => running = Some((etcd, member, context)),
                    Err(error) => {
                        context.notice(format!("can't start etcd: {error}"));
                        self.report_stop(member, false, &context);
                    }
                },
                Ok((None, _)) => _ = fs::remove_dir_all(&self.folder),
                Err(_) => return,
            }
        }
    }

    fn report_stop(&self, member: EtcdMember, keeps_data: bool, context: &Context) {
        tracing::warn!(keeps_data, "this host's etcd member has stopped");
        if !keeps_data {
            _ = fs::remove_dir_all(&self.folder);
        }
        context.tell(Input::EtcdMemberStopped(member, stored_in(&self.folder).is_some()));
    }

    fn start(&self, cluster: &EtcdCluster, member: &EtcdMember) -> io::Result<Child> {
        tracing::info!(?member, "starting an etcd member");
        if stored_in(&self.folder) != Some(*member) {
            Folder::private(&self.folder)?;
            write_atomically(&self.folder, MEMBER, &serde_json::to_vec(member)?)?;
            thread::sleep(
                STAGGER * cluster.voters.iter().position(|voter| voter == member).unwrap_or(0) as u32,
            );
        }
        let pem = self.credentials.pem(vec![self.hosts[member.host].name.to_string()]);
        for (name, text) in [("ca.pem", pem.authority), ("cert.pem", pem.certificate), ("key.pem", pem.key)] {
            let mut options = File::options();
            options
                .write(true)
                .create(true)
                .truncate(true)
                .mode(0o600)
                .open(self.folder.join(name))?
                .write_all(text.as_bytes())?;
        }
        let log = File::create(self.folder.with_extension("log"))?;
        tether(self.command(cluster, member).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log)).spawn()
    }

    fn command(&self, cluster: &EtcdCluster, member: &EtcdMember) -> Command {
        let members = Vec::from_iter(
            cluster.members().map(|it| format!("{}={}", name_of(it), peer_url(&self.hosts, it))),
        );
        let listen_url = |port| format!("https://{}", SocketAddr::new(self.address, port));
        let mut etcd = Command::new("etcd");
        etcd.current_dir(&self.folder).env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        etcd.args(FLAGS.split_whitespace()).args([
            format!("--name={}", name_of(member)),
            format!("--initial-cluster={}", members.join(",")),
            format!("--initial-cluster-token={:x}", cluster.id),
            format!("--initial-cluster-state={}", if cluster.version == 1 { "new" } else { "existing" }),
            format!("--initial-advertise-peer-urls={}", peer_url(&self.hosts, member)),
            format!("--advertise-client-urls={}", url(&self.hosts, member, member.ports.client)),
            format!("--listen-peer-urls={}", listen_url(member.ports.peer)),
            format!("--listen-client-urls={}", listen_url(member.ports.client)),
        ]);
        for flag in ["client-cert-auth", "trusted-ca-file=ca.pem", "cert-file=cert.pem", "key-file=key.pem"] {
            etcd.args([format!("--{flag}"), format!("--peer-{flag}")]);
        }
        // A peer may dial from any of its addresses. The setting's name depends on etcd's version,
        // and an unknown variable, unlike an unknown flag, is no error.
        etcd.env("ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION", "true");
        etcd.env("ETCD_PEER_SKIP_CLIENT_SAN_VERIFICATION", "true");
        etcd.envs(cfg!(target_arch = "aarch64").then_some(("ETCD_UNSUPPORTED_ARCH", "arm64")));
        etcd
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_host_takes_a_port_while_its_member_is_starting() {
        let here = IpAddr::from([127, 0, 0, 1]);
        let (port, _token) = PORTS.into_iter().find_map(|port| reserve(here, port)).unwrap();
        assert!(reserve(here, port).is_none() && TcpListener::bind((here, port)).is_ok());
    }
}
