//! Accepting TLS connections, at a bounded cost in files and in processor time for those who lack the secret.
//!
//! Answering a TLS hello takes a key exchange and a signature, and sending one takes nothing. So a host's own hellos
//! carry a *pass*, which is cheap to check, and others are answered only at a fixed rate. They can't all be refused:
//! a host with another secret should learn what is wrong.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::process::{Resource, getrlimit};
use rustls::ServerConfig;
use rustls::server::Acceptor;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::gate_thread;
use crate::link::buffered;

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How many connections the kernel keeps for a gate. A flood that outruns the gate fills a queue of any length, and peers
/// would only wait in a longer one until their handshakes timed out.
pub(crate) const QUEUE_LENGTH: u32 = 256;
/// Past this many unfinished handshakes the oldest is dropped, so that a flood can't keep peers out.
const MAX_HANDSHAKES: u64 = 2048;
/// The rate of answers to hellos without a pass is an average over this time.
const BURST: Duration = Duration::from_secs(2);

/// A connection whose other end has shown that it knows the secret.
pub(crate) type Admitted = TlsStream<BufReader<TcpStream>>;

/// Makes and checks passes. A pass is a random number and its keyed hash, and travels as the name of a protocol (ALPN).
#[derive(Clone, Copy)]
pub struct PassKey(pub(crate) [u8; 32]);

impl PassKey {
    /// A new pass, to be listed among a hello's protocols.
    pub fn issue(&self) -> Vec<u8> {
        let number = crate::random().to_le_bytes();
        [&number[..], blake3::keyed_hash(&self.0, &number).as_bytes()].concat()
    }

    /// The number of a pass, if it is one.
    fn check(&self, pass: &[u8]) -> Option<[u8; 8]> {
        let (number, hash) = pass.split_first_chunk()?;
        (blake3::keyed_hash(&self.0, number) == *hash).then_some(*number)
    }
}

/// What those who have not shown the secret may cost at one port.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    /// They may hold one in this many of the files that this process may open.
    pub files_one_in: u64,
    /// One hello without a pass is answered in this time.
    pub answer_every: Duration,
}

/// Guards one port.
pub(crate) struct Gate {
    config: Arc<ServerConfig>,
    key: PassKey,
    /// How many connections may be waiting for their hello, and how many may be past it without a pass.
    capacity: usize,
    answer_every: Duration,
    state: Mutex<State>,
}

struct State {
    /// The passes of handshakes that have not succeeded. A copied hello can't, so its pass works once.
    spent: HashSet<[u8; 8]>,
    /// The time up to which strangers have used their rate.
    used_until: Instant,
    strangers: VecDeque<JoinHandle<()>>,
}

impl Gate {
    pub fn new(
        config: ServerConfig,
        key: PassKey,
        Allowance { files_one_in, answer_every }: Allowance,
    ) -> Arc<Self> {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let state = State { spent: HashSet::new(), used_until: Instant::now(), strangers: VecDeque::new() };
        let capacity = MAX_HANDSHAKES.min(files / files_one_in / 2) as usize;
        Arc::new(Self { config: config.into(), key, capacity, answer_every, state: state.into() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with the lock")
    }

    /// Spawns `on_admitted` for every connection that shows the secret. Only those reach the caller's threads. It never returns.
    pub async fn serve<F: Future<Output: Send> + Send + 'static>(
        self: Arc<Self>,
        listener: TcpListener,
        on_admitted: impl FnOnce(Admitted) -> F + Clone + Send + 'static,
    ) {
        let caller = Handle::current();
        let hand_over = move |mut stream: Admitted| {
            caller.spawn(async move {
                gate_thread::take_over(stream.get_mut().0.get_mut());
                on_admitted(stream).await;
            });
        };
        gate_thread::run(listener, move |listener| self.screen(listener, hand_over)).await
    }

    async fn screen(
        self: Arc<Self>,
        listener: TcpListener,
        on_admitted: impl FnOnce(Admitted) + Clone + Send + 'static,
    ) {
        let mut waiting = VecDeque::new();
        loop {
            if waiting.len() >= self.capacity {
                // Hellos that have come are read before any connection is dropped to make room.
                tokio::task::yield_now().await;
            }
            let accepted = listener.accept().await;
            if let Some(oldest) = make_room(&mut waiting, if accepted.is_ok() { self.capacity } else { 0 }) {
                // This waits only until its socket is closed. With a sleep, a flood would fill the kernel's
                // queue, and keep hosts waiting in it.
                _ = oldest.await;
            }
            let Ok((stream, _)) = accepted else {
                tokio::time::sleep(Duration::from_millis(1)).await;
                continue;
            };
            let greeting = self.clone().greet(stream, on_admitted.clone());
            waiting.push_back(tokio::spawn(timeout(HANDSHAKE_TIMEOUT, greeting)));
        }
    }

    /// Reads a hello. If it is to be answered, another task does that, which idle connections can't crowd out.
    async fn greet(self: Arc<Self>, stream: TcpStream, on_admitted: impl FnOnce(Admitted) + Send + 'static) {
        let Ok(start) = LazyConfigAcceptor::new(Acceptor::default(), buffered(stream)).await else { return };
        // The pass is the last name, so that a long list costs no more than a short one.
        let pass = start.client_hello().alpn().and_then(|names| self.key.check(names.last()?));
        let mut state = self.state();
        let pass = pass.filter(|&pass| state.spent.insert(pass));
        if pass.is_none() && !state.admits_stranger(Instant::now(), self.answer_every) {
            return;
        }
        let gate = self.clone();
        let handshake = tokio::spawn(async move {
            _ = start.io.get_ref().set_nodelay(true);
            if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIMEOUT, start.into_stream(gate.config.clone())).await {
                pass.into_iter().for_each(|pass| _ = gate.state().spent.remove(&pass));
                on_admitted(stream);
            }
        });
        if pass.is_none() {
            make_room(&mut state.strangers, self.capacity);
            state.strangers.push_back(handshake);
        }
    }
}

impl State {
    fn admits_stranger(&mut self, now: Instant, answer_every: Duration) -> bool {
        let has_room = self.used_until < now + BURST;
        if has_room {
            self.used_until = self.used_until.max(now) + answer_every;
        }
        has_room
    }
}

/// Aborts the oldest unfinished task if there are as many as `capacity`, and returns it.
fn make_room<T>(tasks: &mut VecDeque<JoinHandle<T>>, capacity: usize) -> Option<JoinHandle<T>> {
    tasks.retain(|task| !task.is_finished());
    if tasks.len() >= capacity { tasks.pop_front().inspect(JoinHandle::abort) } else { None }
}
