//! Someone who can reach a run's ports, or read its machines' disks as another user, but has no secret.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, Uid, geteuid, getrlimit, setrlimit};
use rustls::client::ResolvesClientCert;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ClientConnection, SignatureScheme, StreamOwned};
use serde_json::Value;
use warpsim_model::Random;
use warpsim_transport::{Credentials, Secret};

use crate::files::files_in;
use crate::site::Site;
use crate::wiring::Wiring;

const HOSTS: usize = 3;
/// What a host answers: a framed greeting.
const QUESTION: &[u8] = &[7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0];
/// The head of a TLS record of 16 KiB.
const LONG_RECORD: [u8; 5] = [22, 3, 1, 64, 0];

/// Acts as another user, if the test has root.
fn as_stranger<T: Send + 'static>(act: impl FnOnce() -> T + Send + 'static) -> T {
    let act = || {
        if geteuid().is_root() {
            rustix::thread::set_thread_uid(Uid::from_raw(65534)).unwrap();
        }
        act()
    };
    thread::spawn(act).join().unwrap()
}

/// Where the site's processes listen.
fn listeners(site: &Site) -> BTreeSet<SocketAddr> {
    listeners_of(site.alive().into_iter().map(|(pid, _)| pid).collect())
}

fn listeners_of(processes: Vec<Value>) -> BTreeSet<SocketAddr> {
    let files = |pid| fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let sockets: BTreeSet<_> =
        processes.into_iter().flat_map(files).filter_map(|file| fs::read_link(file.path()).ok()).collect();
    let tables = ["tcp", "tcp6"].map(|table| fs::read_to_string(format!("/proc/net/{table}")));
    let listener = |row: &str| {
        let fields: Vec<_> = row.split_whitespace().collect();
        let is_ours =
            fields[3] == "0A" && sockets.contains(&PathBuf::from(format!("socket:[{}]", fields[9])));
        let (address, port) = fields[1].split_once(':').filter(|_| is_ours)?;
        assert_eq!(address.len(), 8, "a run of IPv4 hosts listens on IPv6: {row}");
        let address = Ipv4Addr::from(u32::from_str_radix(address, 16).unwrap().to_ne_bytes());
        Some((address, u16::from_str_radix(port, 16).unwrap()).into())
    };
    tables.iter().flatten().flat_map(|table| table.lines().skip(1)).filter_map(listener).collect()
}

/// Waits until every host is up, and returns their ports.
fn await_ports(site: &mut Site) -> BTreeSet<SocketAddr> {
    site.wait_until("all ports are open", |site| Some(listeners(site)).filter(|ports| ports.len() >= HOSTS))
}

/// Whether the port says anything to the question, inside TLS.
fn answers(port: SocketAddr, client: &ClientConfig) -> bool {
    let session = ClientConnection::new(Arc::new(client.clone()), "warpsim".try_into().unwrap()).unwrap();
    let mut stream = StreamOwned::new(session, TcpStream::connect(port).unwrap());
    _ = stream.write_all(QUESTION).and_then(|()| stream.flush());
    stream.conn.send_close_notify();
    stream.flush().is_ok() && stream.read(&mut [0]).is_ok_and(|bytes| bytes > 0)
}

#[derive(Debug)]
struct NoCertificate;

impl ResolvesClientCert for NoCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        None
    }

    fn has_certs(&self) -> bool {
        false
    }
}

#[test]
fn no_port_answers_another_secret_no_certificate_or_plain_text() {
    let mut site = Site::under_way(Wiring::loopback(HOSTS));
    let secret = Secret::kept_in(&site.path("hosts.secret"), Secret::generate()).unwrap();
    let [(member, _), (other, _)] =
        [secret, Secret::generate()].map(|secret| Credentials::derive(&secret).tls());
    // The strangers accept the run's certificate, so that it is the run that must turn them away.
    let strangers = [other.client_auth_cert_resolver, Arc::new(NoCertificate)].map(|identity| {
        let mut stranger = member.clone();
        stranger.client_auth_cert_resolver = identity;
        stranger
    });
    for port in await_ports(&mut site) {
        assert!(answers(port, &member), "{port} does not understand the questions");
        assert!(!strangers.iter().any(|stranger| answers(port, stranger)), "{port} lets strangers in");
        for question in [QUESTION, b"GET / HTTP/1.0\r\n\r\n"] {
            let (mut stream, mut answer) = (TcpStream::connect(port).unwrap(), Vec::new());
            _ = stream.write_all(question).and_then(|()| stream.shutdown(Shutdown::Write));
            _ = stream.read_to_end(&mut answer);
            let answer = String::from_utf8_lossy(&answer);
            assert!(answer.len() < 8, "{port} says {answer:?}");
        }
    }
    site.finish();
}

#[test]
fn a_run_commits_recovers_and_ends_among_garbage_drips_and_idle_connections() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let mut site = Site::under_way(Wiring::loopback(HOSTS));
    let (mut idle, mut drips, mut random) = (Vec::new(), Vec::new(), Random::new(0, 0));
    for port in await_ports(&mut site) {
        let connect = || TcpStream::connect(port).unwrap();
        idle.extend((0..300).map(|_| connect()));
        for number in 0..20 {
            let noise: Vec<_> = (0..1 << (number % 15)).map(|_| random.bits() as u8).collect();
            _ = connect().write_all(&[&LONG_RECORD[..number % 6], &noise].concat());
            let mut drip = connect();
            drip.write_all(&LONG_RECORD).unwrap();
            drips.push(drip);
        }
    }
    let (_siege, lifted) = mpsc::channel::<()>();
    thread::spawn(move || {
        while lifted.recv_timeout(Duration::from_millis(100)) == Err(mpsc::RecvTimeoutError::Timeout) {
            drips.retain_mut(|drip| drip.write_all(&[1]).is_ok());
        }
    });
    site.await_commit();
    // A new epoch needs new links, which must get through the crowd.
    site.survive(HOSTS, |site| site.kill_worker(0));
    site.finish();
}

#[test]
fn idle_connections_do_not_take_the_files_that_a_host_needs() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let mut site = Site::new(Wiring::loopback(HOSTS));
    for host in 0..HOSTS {
        let (plain, mut limited) = (site.host_command(host), Command::new("prlimit"));
        limited.arg("--nofile=512").arg(plain.get_program()).args(plain.get_args());
        site.spawn(limited, site.disk(host));
    }
    site.await_commit();
    let connections = |port| (0..600).map(move |_| TcpStream::connect(port).unwrap());
    let hosts = (0..HOSTS).map(|host| site.pid(host)).collect();
    let _idle: Vec<_> = listeners_of(hosts).into_iter().flat_map(connections).collect();
    // New workers and new links need new files.
    site.survive(HOSTS, |site| site.kill_worker(0));
    site.finish();
}

#[test]
fn a_run_on_one_machine_listens_on_loopback_or_not_at_all() {
    let mut site = Site::new(Wiring::loopback(1));
    site.run(&["--workers", "2"]);
    site.await_commit();
    assert_eq!(listeners(&site), BTreeSet::new());

    let mut site = Site::new(Wiring::loopback(1));
    site.run(&["--hosts", &HOSTS.to_string(), "--workers", "6"]);
    site.await_commit();
    let ports = await_ports(&mut site);
    assert!(ports.iter().all(|port| port.ip().is_loopback()), "{ports:?}");
    site.finish();
}

#[test]
fn a_host_listens_only_on_the_address_that_the_hosts_file_gives() {
    let mut site = Site::new(Wiring::loopback(1));
    let own = site.wiring.address(0);
    // The second address is reserved for documentation, and stands for another machine.
    fs::write(site.path("hosts"), format!("{own}\n192.0.2.1\n")).unwrap();
    site.start(0);
    site.wait_until("it warns", |site| site.stderr().contains("other machines can't reach").then_some(()));
    let ports = site.wait_until("it listens", |site| Some(listeners(site)).filter(|ports| !ports.is_empty()));
    assert!(ports.iter().all(|port| port.ip().to_string() == own), "{ports:?}");
}

#[test]
fn a_weak_secret_is_refused() {
    let mut site = Site::new(Wiring::loopback(2));
    let mut command = site.host_command(0);
    command.env(Secret::VARIABLE, "demo");
    site.spawn(command, site.disk(0));
    assert_eq!(site.await_exit(0), Some(2));
    assert!(site.stderr().contains("weak"));
}

#[test]
fn secrets_and_keys_are_only_in_files_that_no_other_user_can_read() {
    let by_hand: fn(usize) -> Site = |hosts| Site::under_way(Wiring::loopback(hosts));
    for (start, secret_files) in [(by_hand, 2), (crate::launcher::launched, 1)] {
        let site = &mut start(HOSTS);
        await_ports(site);
        let read = |path| Some((String::from_utf8_lossy(&fs::read(&path).ok()?).into_owned(), path));
        let is_small = |path: &PathBuf| fs::metadata(path).is_ok_and(|file| file.len() < 1 << 20);
        let mut files = files_in(&site.path(""));
        files.extend(site.alive().iter().map(|(pid, _)| format!("/proc/{pid}/cmdline").into()));
        let files: Vec<_> = files.into_iter().filter(is_small).filter_map(read).collect();

        let named = files.iter().filter(|(_, path)| path.to_string_lossy().ends_with("secret"));
        let mut marks: Vec<_> = named.map(|(text, _)| text.trim()).collect();
        assert_eq!(marks.len(), secret_files);
        marks.push("PRIVATE KEY");
        let holders = files.iter().filter(|(text, _)| marks.iter().any(|mark| text.contains(mark)));
        let modes: Vec<_> =
            holders.map(|(_, path)| (fs::metadata(path).unwrap().permissions().mode(), path)).collect();
        assert!(modes.len() == secret_files, "{modes:?}");
        assert!(modes.iter().all(|(mode, _)| mode & 0o077 == 0), "{modes:?}");
    }
}

#[test]
fn idle_connections_at_every_host_do_not_keep_a_new_leader_from_connecting() {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let mut site = Site::new(Wiring::loopback(HOSTS));
    for host in 0..HOSTS {
        let (plain, mut limited) = (site.host_command(host), Command::new("prlimit"));
        limited.arg("--nofile=256").arg(plain.get_program()).args(plain.get_args());
        site.spawn(limited, site.disk(host));
    }
    site.await_commit();
    let connections = |port| (0..300).map(move |_| TcpStream::connect(port).unwrap());
    let ports = await_ports(&mut site);
    let _idle: Vec<_> = as_stranger(move || ports.into_iter().flat_map(connections).collect());
    for pid in (0..HOSTS).map(|host| site.pid(host)) {
        let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().count();
        assert!(files < 200, "a host has {files} files open");
    }
    // A new leader needs new connections.
    let leader = site.leader();
    site.survive(HOSTS, |site| {
        site.kill(leader);
        site.start(leader);
    });
    site.finish();
}

#[test]
fn another_users_replayed_hellos_are_answered_only_at_a_fixed_rate_and_commits_go_on() {
    let mut site = Site::new(Wiring::loopback(HOSTS));
    let [held, flooded] = [0, 1].map(|host| format!("{}:7411", site.wiring.address(host)));
    // Whoever holds a host's port first is sent a real hello.
    let squatter = as_stranger(move || TcpListener::bind(held).unwrap());
    (0..HOSTS).for_each(|host| site.start(host));
    let read_hello = |mut caller: TcpStream| {
        let mut hello = vec![0; 5];
        caller.read_exact(&mut hello).ok()?;
        hello.resize(5 + usize::from(u16::from_be_bytes([hello[3], hello[4]])), 0);
        caller.read_exact(&mut hello[5..]).ok().map(|()| hello)
    };
    let hello = squatter.incoming().flatten().find_map(read_hello).unwrap();
    drop(squatter);
    site.await_commit();
    let began = Instant::now();
    let replay = move |_: &usize| {
        let mut stream = TcpStream::connect(&flooded).unwrap();
        stream.write_all(&hello).and_then(|()| stream.read_exact(&mut [0])).is_ok()
    };
    let answers = as_stranger(move || (0..1000).filter(replay).count());
    let took = began.elapsed();
    assert!((1..=45 + took.as_millis() as usize / 50).contains(&answers), "{answers} in {took:?}");
    site.await_commit();
    site.finish();
}
