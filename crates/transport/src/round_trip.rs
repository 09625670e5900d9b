//! How long a packet takes to a peer and back, as the kernel has measured it.
//!
//! Timing an answer in this process would count its own queues too, which are long while a run starts.
#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::net::TcpStream;
use warpsim_engine::HostId;

use crate::Network;

/// The place of `tcpi_min_rtt` in Linux's `struct tcp_info`, in words.
const LEAST_ROUND_TRIP: usize = 37;

/// The quickest round trip that a connection has had, unless the kernel does not say.
pub(crate) fn of(stream: &TcpStream) -> Option<Duration> {
    let mut info = [0_u32; LEAST_ROUND_TRIP + 1];
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes, which `info` has, and any bytes are valid numbers.
    // If the call fails it writes nothing, and the round trip stays zero.
    unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &mut length,
        )
    };
    let microseconds = info[LEAST_ROUND_TRIP];
    (1..u32::MAX).contains(&microseconds).then(|| Duration::from_micros(microseconds.into()))
}

impl Network {
    /// Takes note of the round trip on a link that has just been opened.
    pub(crate) fn note_round_trip(&self, peer: HostId, round_trip: Option<Duration>) {
        if let Some((location, round_trip)) = self.locations.get(peer.index()).zip(round_trip) {
            let least =
                |known: u64| Some(round_trip.as_micros() as u64).filter(|&new| known == 0 || new < known);
            _ = location.round_trip_us.fetch_update(Relaxed, Relaxed, least);
        }
    }

    /// The round trip to the median peer, of those that this host has had a link to.
    pub fn round_trip(&self) -> Option<Duration> {
        let all = self.locations.iter().map(|location| location.round_trip_us.load(Relaxed));
        let mut known = Vec::from_iter(all.filter(|&microseconds| microseconds > 0));
        known.sort_unstable();
        known.get(known.len() / 2).map(|&microseconds| Duration::from_micros(microseconds))
    }
}
