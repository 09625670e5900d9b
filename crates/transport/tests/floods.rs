//! What a stranger's connections cost the threads that carry a host's heartbeats.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};

use warpsim_transport::{Credentials, Relay, Secret, random};

/// This thread's processor time, in hundredths of a second.
fn ticks() -> u64 {
    let status = fs::read_to_string("/proc/thread-self/stat").unwrap();
    let fields = status.rsplit_once(')').unwrap().1.split_whitespace();
    fields.skip(11).take(2).map(|field| field.parse::<u64>().unwrap()).sum()
}

/// This is still open. Each is accepted and read there, so heartbeats wait once those threads can't keep up.
#[tokio::test]
#[should_panic(expected = "the flood took")]
async fn connections_that_are_turned_away_take_no_time_from_a_hosts_own_threads() {
    let [a, b, ..] = random().to_le_bytes();
    let mut addresses = (20_000..21_000).map(|port| SocketAddr::from(([127, a | 1, b, 2], port)));
    let (address, relay) = addresses.find_map(|address| Some((address, Relay::bind(address).ok()?))).unwrap();
    relay.spawn(&Credentials::derive(&Secret::generate()), "member", &[], || Err(io::Error::other("unused")));
    let before = ticks();
    let flood = move || {
        for _ in 0..10_000 {
            let mut stream = TcpStream::connect(address).unwrap();
            _ = stream.write_all(b"no hello").and_then(|()| stream.read_to_end(&mut Vec::new()));
        }
    };
    tokio::task::spawn_blocking(flood).await.unwrap();
    let took = ticks() - before;
    assert!(took <= 1, "the flood took {took} hundredths of a second");
}
