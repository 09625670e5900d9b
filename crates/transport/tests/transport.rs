//! Links between hosts in one process, over real sockets.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use warpsim_catalog::HostId;
use warpsim_transport::{
    BindError, Channel, Credentials, Delivery, DialError, EventLink, Hosts, LinkFailure, Mesh, Messenger,
    Mismatch, Network, Secret,
};

const TIMEOUT: Duration = Duration::from_secs(20);

struct Pair {
    hosts: Hosts,
    secret: Secret,
}

impl Pair {
    fn new() -> Self {
        // The program does this as it starts.
        let files = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
        // An address of its own keeps tests that run at once apart.
        let [a, b, c, ..] = warpsim_transport::random().to_le_bytes();
        let address = format!("127.{}.{b}.{}", a | 1, c % 200 + 50);
        Self { hosts: format!("127.0.0.1:1\n{address}").parse().unwrap(), secret: Secret::generate() }
    }

    fn mesh(&self, me: u32, scenario: &str) -> Mesh {
        let identity = vec![("scenario".into(), scenario.into())];
        let network =
            Network::new(HostId(me), self.hosts.clone(), &Credentials::derive(&self.secret), identity);
        Mesh { network: network.unwrap(), kept: Arc::default(), epoch: 1, timeout: TIMEOUT }
    }

    /// Host 1, which host 0 dials.
    async fn listener(&self, scenario: &str) -> Mesh {
        let mesh = self.mesh(1, scenario);
        let (network, kept) = (mesh.network.clone(), mesh.kept.clone());
        let listener = network.bind().await.unwrap();
        tokio::spawn(network.serve(listener, move |from, _, link| kept.accept((from, 0), link)));
        mesh
    }

    fn first_address(&self) -> String {
        let host = &self.hosts[HostId(1)];
        host.name.with_port(host.ports[0])
    }
}

async fn dial(mesh: Mesh) -> Result<(), DialError> {
    mesh.network.dial(HostId(1), Channel::Bulk, TIMEOUT).await.map(drop)
}

/// Both ends of the link between two hosts, in an epoch.
async fn begin_epoch(meshes: &[Mesh; 2], epoch: u64) -> [EventLink; 2] {
    let [caller, callee] = meshes.clone().map(|mesh| Mesh { epoch, ..mesh });
    tokio::try_join!(caller.open((HostId(1), 0), 0), callee.open((HostId(0), 0), 0)).unwrap().into()
}

/// The link's socket, as a worker has it.
fn stream_of(link: &EventLink) -> TcpStream {
    TcpStream::from_std(link.as_fd().try_clone_to_owned().unwrap().into()).unwrap()
}

#[tokio::test]
async fn a_link_outlives_epochs_and_each_gets_new_keys_and_none_of_the_last_ones_bytes() {
    let pair = Pair::new();
    let (meshes, mut keys, mut addresses) =
        ([pair.mesh(0, "a"), pair.listener("a").await], Vec::new(), Vec::new());
    for (round, epoch) in [1, 2, 2, 4].into_iter().enumerate() {
        let links = begin_epoch(&meshes, epoch).await;
        let mut streams = links.each_ref().map(stream_of);
        for (from, to) in [(0, 1), (1, 0)] {
            assert!(
                links[from].keys.sending == links[to].keys.receiving
                    && !keys.contains(&links[from].keys.sending)
            );
            keys.push(links[from].keys.sending);
            streams[from].write_u64(round as u64).await.unwrap();
            assert_eq!(streams[to].read_u64().await.unwrap(), round as u64);
            // The workers are killed with the socket full.
            while streams[from].try_write(&[0xff; 9999]).is_ok() {}
        }
        addresses.push(streams[0].local_addr().unwrap());
    }
    assert!(addresses.iter().all(|address| *address == addresses[0]));
}

#[tokio::test]
async fn ends_that_are_in_different_epochs_do_not_link_up_until_they_are_in_one() {
    let pair = Pair::new();
    let meshes = [pair.mesh(0, "a"), pair.listener("a").await];
    let (caller, callee) = (&meshes[0], Mesh { epoch: 2, ..meshes[1].clone() });
    tokio::select! {
        _ = caller.open((HostId(1), 0), 0) => panic!("the caller has stopped waiting"),
        _ = callee.open((HostId(0), 0), 0) => panic!("the callee has stopped waiting"),
        () = tokio::time::sleep(Duration::from_millis(600)) => {}
    }
    let [caller, callee] = begin_epoch(&meshes, 3).await;
    assert_eq!(caller.keys.sending, callee.keys.receiving);
}

#[tokio::test]
async fn a_socket_that_an_earlier_epochs_workers_still_have_is_not_shared_with_them() {
    let pair = Pair::new();
    let meshes = [pair.mesh(0, "a"), pair.listener("a").await];
    let meshes = meshes.map(|mesh| Mesh { timeout: Duration::from_secs(2), ..mesh });
    for end in 0..2 {
        let undead = begin_epoch(&meshes, 1).await.into_iter().nth(end).unwrap();
        let (old, new) = (stream_of(&undead), stream_of(&begin_epoch(&meshes, 2).await[end]));
        assert_ne!(
            (old.local_addr().ok(), old.peer_addr().ok()),
            (new.local_addr().ok(), new.peer_addr().ok())
        );
    }
}

#[tokio::test]
async fn a_link_that_its_peer_closes_fails_at_once_and_the_next_epoch_has_another() {
    let pair = Pair::new();
    let meshes = [pair.mesh(0, "a"), pair.listener("a").await];
    let meshes = meshes.map(|mesh| Mesh { timeout: TIMEOUT * 100, ..mesh });
    let [caller, callee] = begin_epoch(&meshes, 1).await;
    let failure = tokio::spawn(meshes[0].watch(&caller));
    tokio::task::yield_now().await;
    meshes[1].kept.keep_only(&[]);
    drop((caller, callee));
    assert_eq!(tokio::time::timeout(TIMEOUT, failure).await.unwrap().unwrap(), LinkFailure::Closed);
    begin_epoch(&meshes, 2).await;
}

#[tokio::test]
async fn an_epoch_does_not_use_the_link_to_a_peers_former_incarnation() {
    let pair = Pair::new();
    let meshes = [pair.mesh(0, "a"), pair.listener("a").await];
    let old = stream_of(&begin_epoch(&meshes, 1).await[0]);
    let (new, _) =
        tokio::try_join!(meshes[0].open((HostId(1), 0), 1), meshes[1].open((HostId(0), 0), 0)).unwrap();
    assert_ne!(old.local_addr().ok(), stream_of(&new).local_addr().ok());
}

#[tokio::test]
async fn a_peer_that_is_too_busy_to_read_is_not_unreachable() {
    let pair = Pair::new();
    let meshes = [pair.mesh(0, "a"), pair.listener("a").await];
    let [caller, _callee] = begin_epoch(&meshes, 1).await;
    let (mut stream, impatient) =
        (stream_of(&caller), Mesh { timeout: Duration::from_millis(400), ..meshes[0].clone() });
    tokio::select! {
        _ = stream.write_all(Vec::leak(vec![0; 64 << 20])) => panic!("nothing reads it"),
        failure = impatient.watch(&caller) => panic!("{failure:?}"),
        () = tokio::time::sleep(Duration::from_secs(2)) => {}
    }
}

#[tokio::test]
async fn a_peer_that_is_connected_but_silent_is_unreachable() {
    let pair = Pair::new();
    pair.listener("a").await;
    let mesh = Mesh { timeout: Duration::from_millis(200), ..pair.mesh(0, "a") };
    assert_eq!(mesh.open((HostId(1), 0), 0).await.err(), Some(LinkFailure::Unreachable));
}

#[tokio::test]
async fn a_link_that_falls_silent_once_it_is_open_is_unreachable_whether_it_is_idle_or_not() {
    /// A socket filter's instruction that keeps so many bytes of a packet.
    const RETURN: u16 = 6;
    let fall_silent = async |is_idle: bool| {
        let pair = Pair::new();
        let meshes = [pair.mesh(0, "a"), pair.listener("a").await];
        let [caller, callee] = begin_epoch(&meshes, 1).await;
        // The peer's kernel hears nothing more. It must not speak of its own accord either.
        let peer = SockRef::from(&callee);
        peer.set_keepalive(false).unwrap();
        peer.attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
        if !is_idle {
            stream_of(&caller).write_u64(1).await.unwrap();
        }
        let impatient = Mesh { timeout: Duration::from_millis(200), ..meshes[0].clone() };
        tokio::time::timeout(TIMEOUT, impatient.watch(&caller)).await.ok()
    };
    let failures = tokio::join!(fall_silent(true), fall_silent(false));
    assert_eq!(<[_; 2]>::from(failures), [Some(LinkFailure::Unreachable); 2]);
}

#[tokio::test]
async fn another_secret_or_another_scenario_is_named_and_refused() {
    let mut pair = Pair::new();
    pair.listener("a").await;
    let mismatch = async |mesh| match dial(mesh).await {
        Err(DialError::Stranger { mismatch, .. }) => mismatch,
        other => panic!("{other:?}"),
    };
    assert_eq!(mismatch(pair.mesh(0, "b")).await, Mismatch::Identity("scenario".into()));
    pair.secret = Secret::generate();
    assert_eq!(mismatch(pair.mesh(0, "a")).await, Mismatch::Secret);
}

#[tokio::test]
async fn runs_that_share_a_machine_each_find_their_own_host() {
    let pair = Pair::new();
    let _silent_program = std::net::TcpListener::bind(pair.first_address()).unwrap();
    for scenario in ["a", "b"] {
        pair.listener(scenario).await;
    }
    for scenario in ["a", "b"] {
        let network = pair.mesh(0, scenario).network;
        network.dial(HostId(1), Channel::Bulk, Duration::from_secs(2)).await.unwrap();
    }
}

#[tokio::test]
async fn a_host_does_not_listen_beside_a_copy_of_itself() {
    let pair = Pair::new();
    pair.listener("a").await;
    assert!(matches!(pair.mesh(1, "a").network.bind().await, Err(BindError::Duplicate(_))));
}

/// The first copy does not answer, as if it were paused.
#[tokio::test]
async fn a_host_does_not_listen_beside_a_paused_copy_of_itself() {
    let pair = Pair::new();
    let _paused = pair.mesh(1, "a").network.bind().await.unwrap();
    assert!(pair.mesh(1, "a").network.bind().await.is_err(), "both copies listen");
}

/// The other hosts of a run that is starting wait 5 s for one more.
#[tokio::test]
async fn a_stranger_that_hangs_up_slowly_on_a_later_port_does_not_make_a_host_late() {
    // On a busy machine the stranger may hang up so late that it is taken for a silent one.
    tokio::task::JoinSet::from_iter((0..8).map(|_| bind_beside_a_slow_stranger())).join_all().await;
}

async fn bind_beside_a_slow_stranger() {
    let pair = Pair::new();
    let (host, network, mut calls) = (&pair.hosts[HostId(1)], pair.mesh(1, "a").network, 0);
    let stranger = tokio::net::TcpListener::bind(host.name.with_port(host.ports[1])).await.unwrap();
    let hang_up_slowly = async {
        while let Ok(_caller) = stranger.accept().await {
            calls += 1;
            tokio::time::sleep(Duration::from_millis(1300)).await;
        }
    };
    // Whatever holds the host's thread up holds this clock up too.
    let five_seconds = async {
        for _ in 0..50 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        port = network.bind() => drop(port.unwrap()),
        () = hang_up_slowly => panic!("the stranger has failed"),
        () = five_seconds => panic!("the host was late"),
    }
    assert!(calls <= 2, "the stranger was asked {calls} times");
}

#[tokio::test]
async fn strangers_who_say_nothing_or_nonsense_keep_nobody_out() {
    let pair = Pair::new();
    pair.listener("a").await;
    let mut strangers = Vec::new();
    // More than a host keeps waiting, so that it must drop some.
    for n in 0..3000 {
        let mut stranger = TcpStream::connect(pair.first_address()).await.unwrap();
        stranger.write_all(&[22, 3, 1, 255, 255, 1, 2, 3][..n % 9]).await.unwrap();
        strangers.push(stranger);
    }
    dial(pair.mesh(0, "a")).await.unwrap();
}

#[tokio::test]
async fn a_peer_that_drops_a_handshake_as_it_would_in_a_flood_is_dialled_again() {
    let pair = Pair::new();
    let network = pair.mesh(1, "a").network;
    let listener = network.bind().await.unwrap();
    tokio::spawn(async move {
        drop(listener.accept().await);
        let (unread, _) = listener.accept().await.unwrap();
        unread.readable().await.unwrap();
        drop(unread);
        network.serve(listener, |_, _, _| {}).await;
    });
    dial(pair.mesh(0, "a")).await.unwrap();
}

#[tokio::test]
async fn a_port_that_a_stranger_keeps_silent_does_not_hide_the_host() {
    let pair = Pair::new();
    let squatter = tokio::net::TcpSocket::new_v4().unwrap();
    squatter.bind(pair.first_address().parse().unwrap()).unwrap();
    let (_squatter, mut fillers) = (squatter.listen(0).unwrap(), Vec::new());
    // Once its queue is full, the kernel does not answer.
    let connect =
        || tokio::time::timeout(Duration::from_millis(300), TcpStream::connect(pair.first_address()));
    while let Ok(filler) = connect().await {
        fillers.push(filler);
    }
    pair.listener("a").await;
    let (network, began) = (pair.mesh(0, "a").network, std::time::Instant::now());
    while network.dial(HostId(1), Channel::Control, Duration::from_secs(1)).await.is_err() {
        assert!(began.elapsed() < 3 * TIMEOUT, "the host is never found");
    }
    // Two followers have no control link, so any other must find the port by itself.
    for channel in [Channel::Events(1), Channel::Bulk] {
        let (network, began) = (pair.mesh(0, "a").network, std::time::Instant::now());
        while network.dial(HostId(1), channel, Duration::from_secs(2)).await.is_err() {
            assert!(began.elapsed() < 3 * TIMEOUT, "the host is never found for {channel:?}");
        }
    }
}

/// It could read nothing, but it could make the link as slow as it liked.
#[tokio::test]
async fn no_link_goes_through_a_stranger_that_passes_connections_on_to_the_host() {
    for named in ["", ":7411"] {
        let mut pair = Pair::new();
        let name = pair.hosts[HostId(1)].name.clone();
        pair.hosts = format!("127.0.0.1:1\n{name}{named}").parse().unwrap();
        let squatter = tokio::net::TcpListener::bind(pair.first_address()).await.unwrap();
        let host = pair.mesh(1, "a").network;
        let (listener, (accepted, mut links)) = (host.bind().await.unwrap(), mpsc::unbounded_channel());
        let real = listener.local_addr().unwrap();
        // A search of spare ports opens control links too.
        tokio::spawn(host.serve(listener, move |_, channel, link| {
            if channel != Channel::Control {
                accepted.send(link).unwrap();
            }
        }));
        let stranger = tokio::spawn(async move {
            let mut relays = tokio::task::JoinSet::new();
            while let Ok((mut caller, _)) = squatter.accept().await {
                let mut host = TcpStream::connect(real).await.unwrap();
                relays.spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut host).await });
            }
        });
        let (network, began) = (pair.mesh(0, "a").network, std::time::Instant::now());
        let mut link = loop {
            match network.dial(HostId(1), Channel::Events(1), TIMEOUT).await {
                Ok(link) => break link,
                Err(error) => assert!(began.elapsed() < 3 * TIMEOUT, "{error}"),
            }
        };
        stranger.abort();
        _ = stranger.await;
        link.send(b"direct").await.unwrap();
        assert_eq!(&links.recv().await.unwrap().receive().await.unwrap()[..], b"direct");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replayed_hello_is_answered_only_at_a_fixed_rate_and_keeps_no_host_out() {
    // A stranger that holds a host's port first is sent a real hello.
    let (pair, mut hello) = (Pair::new(), vec![0; 1 << 14]);
    let squatter = tokio::net::TcpListener::bind(pair.first_address()).await.unwrap();
    let dialler = tokio::spawn(dial(pair.mesh(0, "a")));
    let (mut caller, _) = squatter.accept().await.unwrap();
    caller.read_exact(&mut hello[..5]).await.unwrap();
    hello.truncate(5 + usize::from(u16::from_be_bytes([hello[3], hello[4]])));
    caller.read_exact(&mut hello[5..]).await.unwrap();
    dialler.abort();
    _ = dialler.await;
    caller.read_to_end(&mut Vec::new()).await.unwrap();
    drop((caller, squatter));

    pair.listener("a").await;
    let (began, mut answers, mesh) = (std::time::Instant::now(), 0, pair.mesh(0, "a"));
    for count in 1..=1000 {
        let mut stream = TcpStream::connect(pair.first_address()).await.unwrap();
        stream.write_all(&hello).await.unwrap();
        answers += stream.read(&mut [0]).await.unwrap_or(0) as u128;
        if count % 250 == 0 {
            mesh.network.dial(HostId(1), Channel::Bulk, TIMEOUT).await.unwrap();
        }
    }
    assert!(
        (1..=45 + began.elapsed().as_millis() / 50).contains(&answers),
        "{answers} in {:?}",
        began.elapsed()
    );
}

#[tokio::test]
async fn a_peer_that_starts_and_is_heard_during_a_search_of_its_ports_is_not_reported_as_gone() {
    let mut pair = Pair::new();
    pair.hosts.0[0] = Pair::new().hosts.0.remove(1);
    let start = async |me| {
        let (network, (deliver, deliveries)) = (pair.mesh(me, "a").network, mpsc::unbounded_channel());
        let messenger = Messenger::new(network.clone(), || TIMEOUT, move |_, it| _ = deliver.send(it));
        let (port, accepting) = (network.bind().await.unwrap(), messenger.clone());
        tokio::spawn(network.serve(port, move |from, channel, link| {
            if channel == Channel::Control {
                accepting.accept(from, link);
            }
        }));
        (messenger, deliveries)
    };
    let late = &pair.hosts[HostId(1)];
    let stranger = tokio::net::TcpListener::bind(late.name.with_port(late.ports[1])).await.unwrap();
    let (early, mut deliveries) = start(0).await;
    early.send(HostId(1), 0_u8);
    let search = stranger.accept().await.unwrap();
    start(1).await.0.send(HostId(0), 7);
    assert!(matches!(deliveries.recv().await, Some(Delivery::Message(7))));
    // The task that dials holds the messenger until its search is over.
    let holders = Arc::strong_count(&early);
    drop((stranger, search));
    while Arc::strong_count(&early) == holders {
        tokio::task::yield_now().await;
    }
    assert!(deliveries.is_empty());
}
