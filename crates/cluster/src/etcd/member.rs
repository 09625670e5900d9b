//! The etcd member that this host runs, if it is given one.
//!
//! The host itself holds the member's two ports, from start to end, and relays them to sockets in a private folder.
//! So no stranger can take a port between two members, or crowd one, which etcd does nothing against. It also
//! [dials for the member](super::proxy).

use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};
use std::{fs, io};

use serde_json::{Value, json};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use warpsim_recovery::{EtcdCluster, EtcdMember, Input, Ports, timeouts};
use warpsim_transport::{Credentials, Hosts, Network, Relay};

use super::proxy::{self, peer_url};
use super::sockets::{CLIENT_SOCKET, PEER_SOCKET, PROXY_SOCKET, Sockets};
use crate::context::Context;
use crate::{Error, Folder, die_with_parent};

/// Members take free ports from here: below those of outgoing connections, and above the hosts' own. Peers are
/// told of them, so if a stranger holds all these, any higher ones do.
const PORTS: Range<u16> = 12_000..16_000;
/// A founding member waits a second for each peer that listens but does not answer yet, so they start in turn.
const STAGGER: Duration = Duration::from_millis(80);
/// How long a member that has been killed is waited for.
const DYING_TIME: Duration = Duration::from_secs(5);
/// The least time between two notices that etcd can't run here.
const COMPLAIN_EVERY: Duration = Duration::from_secs(600);
/// A member holds from one to two times this many commits in memory, and sends a snapshot to a peer that lacks older ones.
/// By default it would hold 100,000. No flag sets both limits, so its settings are in a file.
const LOG_ENTRIES: u32 = 200;
const SETTINGS: &str = "settings.yml";
/// By default, Go lets a heap double with garbage, and sets every core to collect it.
const GO_RUNTIME: [(&str, &str); 2] = [("GOGC", "10"), ("GOMAXPROCS", "2")];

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

pub fn client_url(hosts: &Hosts, member: &EtcdMember) -> String {
    format!("https://{}", hosts[member.host].name.with_port(member.ports.client))
}

/// The member to run in place of the last, if any, and whom to tell if it stops.
type Order = (Option<(EtcdCluster, EtcdMember)>, Arc<Context>);

/// Two ports, and a thread that runs one member after another. The thread outlives each member, since a member is
/// killed when the thread that spawned it ends.
pub struct MemberRunner {
    pub ports: Ports,
    orders: mpsc::Sender<Order>,
    /// It is closed when the thread ends.
    has_ended: mpsc::Receiver<()>,
}

struct Launcher {
    hosts: Hosts,
    network: Arc<Network>,
    folder: PathBuf,
    sockets: Arc<Sockets>,
}

/// A member's process, and the task that dials for it, which ends when this is dropped.
struct Process {
    etcd: Child,
    _proxy: JoinSet<()>,
}

impl MemberRunner {
    pub fn new(
        hosts: &Hosts,
        network: Arc<Network>,
        credentials: Credentials,
        folder: PathBuf,
    ) -> Result<Self, Error> {
        require_program()?;
        let (me, address, runtime) = (network.me(), network.interface().address, Handle::current());
        let first = (warpsim_transport::random() % PORTS.len() as u64) as usize;
        let candidates = PORTS.cycle().skip(first).take(PORTS.len()).chain(PORTS.end..=u16::MAX);
        let unlisted = candidates.filter(|port| hosts.0.iter().all(|host| !host.ports.contains(port)));
        let mut free = unlisted.filter_map(|port| Some((port, Relay::bind((address, port).into()).ok()?)));
        let Some(((client, one), (peer, other))) = free.next().zip(free.next()) else {
            return Err(Error::Other(format!(
                "there are no two free ports for etcd from {} up",
                PORTS.start
            )));
        };
        let sockets = Arc::new(Sockets::new(folder.clone()));
        for (relay, socket, protocols) in [(one, CLIENT_SOCKET, &["h2"][..]), (other, PEER_SOCKET, &[])] {
            let sockets = sockets.clone();
            relay
                .spawn(&credentials, &hosts[me].name.to_string(), protocols, move || sockets.connect(socket));
        }
        let (launcher, (orders, queue)) =
            (Launcher { hosts: hosts.clone(), network, folder, sockets }, mpsc::channel());
        let (running, has_ended) = mpsc::channel();
        let serve = move || {
            let _inside = runtime.enter();
            launcher.serve(&queue);
            drop(running);
        };
        warpsim_runtime::start_thread(thread::Builder::new, serve).map_err(Error::other)?;
        Ok(Self { ports: Ports { client, peer }, orders, has_ended })
    }

    pub fn run(&self, member: Option<(EtcdCluster, EtcdMember)>, context: &Arc<Context>) {
        _ = self.orders.send((member, context.clone()));
    }

    /// It does not wait for ever, since the disk may hang.
    pub fn stop(self) {
        drop(self.orders);
        _ = self.has_ended.recv_timeout(timeouts::TRANSFER);
    }
}

impl Launcher {
    fn serve(&self, orders: &mpsc::Receiver<Order>) {
        let (mut running, mut last_complaint): (Option<(Process, EtcdMember, Arc<Context>)>, _) =
            (None, None);
        let mut report_stop = |member, why: Option<String>, context: &Context| {
            tracing::warn!(why, "this host's etcd member has stopped");
            context.etcd_pid.store(0, SeqCst);
            _ = fs::remove_dir_all(&self.folder);
            if let Some(why) =
                why.filter(|_| last_complaint.is_none_or(|at: Instant| at.elapsed() > COMPLAIN_EVERY))
            {
                last_complaint = Some(Instant::now());
                context.notice(format!("etcd can't run on {}: {why}", context.me));
            }
            context.tell(Input::EtcdMemberStopped(member));
        };
        loop {
            let order = orders.recv_timeout(STAGGER);
            if let Err(mpsc::RecvTimeoutError::Timeout) = order {
                if let Some((Process { mut etcd, .. }, member, context)) =
                    running.take_if(|(process, ..)| !matches!(process.etcd.try_wait(), Ok(None)))
                {
                    // A member that was killed, or removed from its cluster, has not failed, so the user is not warned.
                    let has_failed =
                        etcd.wait().is_ok_and(|status| status.code().is_some_and(|code| code != 0));
                    report_stop(member, has_failed.then(|| self.last_error()), &context);
                }
                continue;
            }
            if let Some((Process { mut etcd, .. }, _, context)) = running.take() {
                // A debugger, or a disk that hangs, may keep it from being reaped, which must not hold up the next.
                let killed = etcd.kill().map(|()| Instant::now());
                while matches!(etcd.try_wait(), Ok(None)) {
                    if killed.as_ref().is_ok_and(|at| at.elapsed() < DYING_TIME) {
                        thread::sleep(Duration::from_millis(2));
                    } else {
                        _ = thread::Builder::new().stack_size(64 << 10).spawn(move || etcd.wait());
                        break;
                    }
                }
                context.etcd_pid.store(0, SeqCst);
            }
            _ = fs::remove_dir_all(&self.folder);
            self.sockets.remove_spare();
            match order {
                Ok((Some((cluster, member)), context)) => match self.start(&cluster, &member) {
                    Ok(process) => {
                        context.etcd_pid.store(process.etcd.id(), SeqCst);
                        running = Some((process, member, context));
                    }
                    Err(error) => report_stop(member, Some(error.to_string()), &context),
                },
                Ok((None, _)) => {}
                Err(_) => return,
            }
        }
    }

    /// Why a member has failed, by its log.
    fn last_error(&self) -> String {
        let path = self.folder.with_extension("log");
        let log = warpsim_store::own::read_to_string(&path).unwrap_or_default();
        let line = log.lines().find(|line| line.starts_with("panic:")).or(log.lines().next_back());
        format!("{} (see {})", line.unwrap_or("it stopped, and could not say why"), path.display())
    }

    fn start(&self, cluster: &EtcdCluster, member: &EtcdMember) -> io::Result<Process> {
        tracing::info!(?member, "starting an etcd member");
        Folder::private(&self.folder)?;
        thread::sleep(STAGGER * cluster.voters.iter().position(|voter| voter == member).unwrap_or(0) as u32);
        // etcd makes its sockets where it works, and is told from there where its files are.
        let (place, files) = match self.sockets.spare_if_needed()? {
            Some(spare) => {
                symlink(std::path::absolute(&self.folder)?, spare.join("files"))?;
                (spare, "files/")
            }
            None => (self.folder.clone(), ""),
        };
        fs::write(self.folder.join(SETTINGS), self.settings(cluster, member, files).to_string())?;
        let proxy = self.sockets.listen(PROXY_SOCKET)?;
        proxy.set_nonblocking(true)?;
        let proxy = tokio::net::UnixListener::from_std(proxy)?;
        let log = warpsim_store::own::create(&self.folder.with_extension("log"))?;
        let mut etcd = Command::new("etcd");
        etcd.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path))).envs(GO_RUNTIME);
        etcd.envs(cfg!(target_arch = "aarch64").then_some(("ETCD_UNSUPPORTED_ARCH", "arm64")));
        etcd.env("HTTP_PROXY", format!("socks5://{PROXY_SOCKET}"));
        etcd.arg(format!("--config-file={files}{SETTINGS}"));
        etcd.current_dir(place).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let _proxy = JoinSet::from_iter([proxy::serve(proxy, self.network.clone())]);
        Ok(Process { etcd: die_with_parent(&mut etcd).spawn()?, _proxy })
    }

    fn settings(&self, cluster: &EtcdCluster, member: &EtcdMember, files: &str) -> Value {
        let members = Vec::from_iter(cluster.members().map(|it| format!("{}={}", name_of(it), peer_url(it))));
        json!({
            "name": name_of(member),
            "initial-cluster": members.join(","),
            "initial-cluster-token": format!("{:x}", cluster.id),
            "initial-cluster-state": if cluster.version == 1 { "new" } else { "existing" },
            "initial-advertise-peer-urls": peer_url(member),
            "advertise-client-urls": client_url(&self.hosts, member),
            "listen-peer-urls": format!("unix://{PEER_SOCKET}"),
            "listen-client-urls": format!("unix://{CLIENT_SOCKET}"),
            "data-dir": format!("{files}data"),
            "pre-vote": true,
            "heartbeat-interval": 50,
            "election-timeout": 400,
            "strict-reconfig-check": false,
            "enable-grpc-gateway": true,
            "auto-compaction-mode": "revision",
            "auto-compaction-retention": "100",
            "snapshot-count": LOG_ENTRIES,
            "SnapshotCatchUpEntries": LOG_ENTRIES,
        })
    }
}
