//! An etcd member that this host runs. It always starts empty, and is never restarted.

use std::fs::{self, File};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use warpsim_recovery::{Council, Ports};
use warpsim_transport::{Credentials, Hosts};

use super::tether::tether;
use super::url;
use crate::context::Context;
use crate::{Error, Folder};

/// Members take free ports from here: below those of outgoing connections, and above the hosts' own.
const PORTS: Range<u16> = 12_000..16_000;

/// A starting member waits a second for each peer that listens but does not answer yet, so they
/// start one after another.
const STAGGER: Duration = Duration::from_millis(80);

/// Fails, with what to install, if there is no `etcd` on the path.
pub fn require_program() -> Result<(), Error> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    if std::env::split_paths(&path).any(|folder| folder.join("etcd").is_file()) {
        return Ok(());
    }
    Err(Error::other(
        "a run on several hosts needs etcd, and there is none on PATH. Install it (on Debian or Ubuntu: \
         apt-get install etcd-server), or name the site's with --etcd URL",
    ))
}

/// The council and the seat to take, if any, in place of the last; and where to complain.
type Order = (Option<(Council, usize)>, Arc<Context>);

/// Two ports, and a thread that runs one member after another on them.
pub struct Bench {
    pub ports: Ports,
    usher: Option<(mpsc::Sender<Order>, JoinHandle<()>)>,
}

/// Keeps a TCP port for etcd. It has to be let go some time before etcd binds it, and is free again between
/// members, so the UDP port of the same number tells this machine's other hosts that it is spoken for.
struct Claim {
    _token: UdpSocket,
    port: Option<TcpListener>,
}

impl Claim {
    fn stake(interface: IpAddr, port: u16) -> io::Result<Self> {
        let _token = UdpSocket::bind((interface, port))?;
        Ok(Self { _token, port: Some(TcpListener::bind((interface, port))?) })
    }

    fn make_way(&mut self) {
        self.port = None;
    }
}

/// Starts and ends the members, on a thread that outlives each, since they are tethered to it.
struct Usher {
    hosts: Hosts,
    interface: IpAddr,
    credentials: Credentials,
    folder: PathBuf,
}

impl Bench {
    pub fn reserve(
        hosts: &Hosts,
        interface: IpAddr,
        credentials: Credentials,
        folder: PathBuf,
    ) -> Result<Self, Error> {
        require_program()?;
        let first = (warpsim_transport::random() % PORTS.len() as u64) as usize;
        let candidates = PORTS.cycle().skip(first).take(PORTS.len());
        let mut free = candidates
            .filter(|port| hosts.0.iter().all(|host| !host.ports.contains(port)))
            .filter_map(|port| Some((port, Claim::stake(interface, port).ok()?)));
        let Some(((client, one), (peer, other))) = free.next().zip(free.next()) else {
            return Err(Error::Other(format!("there are no two free ports for etcd in {PORTS:?}")));
        };
        let usher = Usher { hosts: hosts.clone(), interface, credentials, folder };
        let (orders, queue) = mpsc::channel();
        let thread = thread::spawn(move || usher.serve(&queue, [one, other]));
        Ok(Self { ports: Ports { client, peer }, usher: Some((orders, thread)) })
    }

    pub fn sit(&self, seat: Option<(Council, usize)>, context: Arc<Context>) {
        _ = self.usher.as_ref().map(|(orders, _)| orders.send((seat, context)));
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        if let Some((orders, thread)) = self.usher.take() {
            drop(orders);
            _ = thread.join();
        }
    }
}

impl Usher {
    fn serve(&self, orders: &mpsc::Receiver<Order>, mut claims: [Claim; 2]) {
        let mut member = None;
        for (seat, context) in orders {
            self.dismiss(member.take());
            if let Some((council, seat)) = seat {
                claims.iter_mut().for_each(Claim::make_way);
                thread::sleep(STAGGER * seat as u32);
                let started = self.start(&council, seat);
                member = started.map_err(|error| context.notice(format!("can't start etcd: {error}"))).ok();
            }
        }
        self.dismiss(member);
    }

    fn dismiss(&self, member: Option<Child>) {
        if let Some(mut member) = member {
            _ = member.kill().and(member.wait());
            _ = fs::remove_dir_all(&self.folder);
        }
    }

    fn start(&self, council: &Council, seat: usize) -> io::Result<Child> {
        Folder::private(&self.folder)?;
        let pem = self.credentials.pem(vec![self.hosts[council.seats[seat].host].name.to_string()]);
        for (file, text) in [("ca.pem", pem.authority), ("cert.pem", pem.certificate), ("key.pem", pem.key)] {
            let mut file =
                File::options().write(true).create_new(true).mode(0o600).open(self.folder.join(file))?;
            io::Write::write_all(&mut file, text.as_bytes())?;
        }
        let log = File::create(self.folder.with_extension("log"))?;
        tether(self.command(council, seat).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log)).spawn()
    }

    fn command(&self, council: &Council, seat: usize) -> Command {
        let name_of = |seat: usize| &self.hosts[council.seats[seat].host].name;
        let peer_url = |seat: usize| url(name_of(seat), council.seats[seat].ports.peer);
        let members: Vec<_> =
            (0..council.seats.len()).map(|seat| format!("seat{seat}={}", peer_url(seat))).collect();
        let ports = council.seats[seat].ports;
        let listen_url = |port| format!("https://{}", SocketAddr::new(self.interface, port));

        let mut etcd = Command::new("etcd");
        etcd.current_dir(&self.folder).env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        etcd.args(["--data-dir=data", "--pre-vote", "--heartbeat-interval=100", "--election-timeout=600"]);
        etcd.args(["--auto-compaction-mode=revision", "--auto-compaction-retention=100"]);
        etcd.args([
            format!("--name=seat{seat}"),
            format!("--initial-cluster={}", members.join(",")),
            format!("--initial-cluster-token={:x}", council.token),
            format!("--initial-advertise-peer-urls={}", peer_url(seat)),
            format!("--advertise-client-urls={}", url(name_of(seat), ports.client)),
            format!("--listen-peer-urls={}", listen_url(ports.peer)),
            format!("--listen-client-urls={}", listen_url(ports.client)),
        ]);
        for side in ["", "peer-"] {
            let flags =
                ["client-cert-auth", "trusted-ca-file=ca.pem", "cert-file=cert.pem", "key-file=key.pem"];
            etcd.args(flags.map(|flag| format!("--{side}{flag}")));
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
        let (port, mut claim) =
            PORTS.into_iter().find_map(|port| Some((port, Claim::stake(here, port).ok()?))).unwrap();
        claim.make_way();
        assert!(Claim::stake(here, port).is_err());
        assert!(TcpListener::bind((here, port)).is_ok());
    }
}
