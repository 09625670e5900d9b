//! What a stranger's connections cost the threads that carry a host's heartbeats, and its peers.

#![allow(clippy::disallowed_methods)]

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpSocket;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use warpsim_catalog::HostId;
use warpsim_transport::{Channel, Credentials, Network, Secret, random};

const DEADLINE: Duration = Duration::from_secs(120);
/// TCP does not knock twice in this time.
const UNDER_A_SECOND: Duration = Duration::from_millis(900);

/// This thread's processor time, in hundredths of a second.
fn ticks() -> u64 {
    let status = fs::read_to_string("/proc/thread-self/stat").unwrap();
    let fields = status.rsplit_once(')').unwrap().1.split_whitespace();
    fields.skip(11).take(2).map(|field| field.parse::<u64>().unwrap()).sum()
}

/// How often this thread has left its core, to sleep or for another.
fn switches() -> u64 {
    let status = fs::read_to_string("/proc/thread-self/status").unwrap();
    let counts = status.lines().filter_map(|line| line.split_once("ctxt_switches:"));
    counts.map(|(_, count)| count.trim().parse::<u64>().unwrap()).sum()
}

/// Two hosts, on an address that no other test has. The second listens at the one that is returned.
fn pair() -> ([Arc<Network>; 2], SocketAddr) {
    let ([a, b, ..], credentials) = (random().to_le_bytes(), Credentials::derive(&Secret::generate()));
    let address = SocketAddr::from(([127, a | 1, b, 251], 7412));
    let hosts = format!("{}:7411\n{address}", address.ip());
    let host = |me| Network::new(HostId(me), hosts.parse().unwrap(), &credentials, Vec::new()).unwrap();
    ([0, 1].map(host), address)
}

#[tokio::test]
async fn connections_that_are_turned_away_take_no_time_from_a_hosts_own_threads() {
    let ([_, host], address) = pair();
    tokio::spawn(host.clone().serve(host.bind().await.unwrap(), |_, _, _| {}));
    let before = (switches(), ticks());
    let flood = move || {
        for _ in 0..10_000 {
            let mut stream = TcpStream::connect(address).unwrap();
            _ = stream.write_all(b"no hello").and_then(|()| stream.read_to_end(&mut Vec::new()));
        }
        ticks()
    };
    let strangers = tokio::task::spawn_blocking(flood).await.unwrap();
    let (woken, took) = (switches() - before.0, ticks() - before.1);
    // A thread that serves them either sleeps in between, or is about as busy as the stranger.
    assert!((1..100).contains(&woken), "the flood woke it {woken} times");
    assert!(3 * took < strangers, "it took {took} hundredths of a second, and the stranger {strangers}");
}

/// The gate is closed here, as it is when a host leaves a spare port.
#[tokio::test]
async fn a_link_that_was_let_in_does_not_depend_on_the_gates_thread() {
    let (([peer, host], address), (accepted, mut links)) = (pair(), mpsc::unbounded_channel());
    let listener = host.bind().await.unwrap();
    let gate = tokio::spawn(host.serve(listener, move |_, _, link| drop(accepted.send(link))));
    let mut ours = peer.dial(HostId(1), Channel::Bulk, DEADLINE).await.unwrap();
    let mut theirs = links.recv().await.unwrap();
    gate.abort();
    let exchange = async {
        while tokio::net::TcpStream::connect(address).await.is_ok() {
            sleep(Duration::from_millis(10)).await;
        }
        for _ in 0..10 {
            let sending = async {
                sleep(Duration::from_millis(10)).await;
                ours.send(b"beat").await
            };
            assert_eq!(tokio::try_join!(theirs.receive(), sending).unwrap().0, b"beat");
        }
    };
    timeout(DEADLINE, exchange).await.unwrap();
}

#[tokio::test]
async fn few_connections_can_be_queued_ahead_of_a_peers() {
    let ([_, host], address) = pair();
    let (_unattended, mut queued) = (host.bind().await.unwrap(), 0);
    // One that is closed stays in the queue.
    while TcpStream::connect_timeout(&address, UNDER_A_SECOND).is_ok() {
        queued += 1;
    }
    assert!(queued < 300, "{queued} were queued");
}

#[tokio::test]
async fn a_peer_whose_knock_a_full_queue_has_dropped_soon_knocks_again() {
    let gets_in = async || {
        let (([peer, _], address), socket) = (pair(), TcpSocket::new_v4().unwrap());
        socket.bind(address).unwrap();
        let (port, _filler) = (socket.listen(0).unwrap(), TcpStream::connect(address).unwrap());
        let make_room = async {
            sleep(Duration::from_millis(50)).await;
            port.accept().await.and(port.accept().await).unwrap();
        };
        tokio::select! {
            biased;
            _ = peer.dial(HostId(1), Channel::Control, UNDER_A_SECOND) => false,
            () = make_room => true,
        }
    };
    // A crowded machine may take up all the time of one try.
    timeout(DEADLINE, async { while !gets_in().await {} }).await.expect("it never got in");
}

/// Each knock is a socket of its own, and one that is given up goes at once. So they are counted as they come.
#[tokio::test]
async fn a_host_that_dials_many_silent_peers_knocks_no_faster_than_for_one() {
    const DIALS: usize = 50;
    let (([peer, _], address), socket) = (pair(), TcpSocket::new_v4().unwrap());
    socket.bind(address).unwrap();
    let (_port, _filler) = (socket.listen(0).unwrap(), TcpStream::connect(address).unwrap());
    let mut dials = tokio::task::JoinSet::new();
    for peer in std::iter::repeat_n(peer, DIALS) {
        dials
            .spawn(async move { drop(peer.dial(HostId(1), Channel::Control, Duration::from_secs(2)).await) });
    }
    let (mut knocks, aim) = (std::collections::BTreeSet::new(), format!(":{:04X} 02 ", address.port()));
    while dials.try_join_next().is_none() {
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let theirs = sockets.lines().filter(|line| line.contains(&aim));
        knocks.extend(theirs.filter_map(|line| line.split_whitespace().nth(9)).map(str::to_owned));
        sleep(Duration::from_millis(20)).await;
    }
    assert!(knocks.len() < 8 * DIALS, "{}", knocks.len());
}
