//! What the kernel knows of a TCP connection.
#![allow(unsafe_code)]

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// Places in Linux's `struct tcp_info`, in words.
const UNACKNOWLEDGED: usize = 6;
const SINCE_DATA: usize = 13;
const SINCE_ACKNOWLEDGEMENT: usize = 14;
const LEAST_ROUND_TRIP: usize = 37;
const PEERS_WINDOW: usize = 57;

const ESTABLISHED: u8 = 1;

pub(crate) struct TcpInfo([u32; PEERS_WINDOW + 1]);

impl TcpInfo {
    pub fn of(socket: impl AsFd) -> Self {
        // What the kernel does not say stays as for a sound connection.
        let mut words = [0; PEERS_WINDOW + 1];
        (words[0], words[PEERS_WINDOW]) = (u32::from_ne_bytes([ESTABLISHED, 0, 0, 0]), u32::MAX);
        let mut length = size_of_val(&words) as libc::socklen_t;
        // SAFETY: the kernel writes at most `length` bytes, which `words` has, and any bytes are valid numbers.
        unsafe {
            libc::getsockopt(
                socket.as_fd().as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                words.as_mut_ptr().cast(),
                &mut length,
            )
        };
        Self(words)
    }

    /// The quickest round trip that it has had, unless the kernel does not say.
    pub fn least_round_trip(&self) -> Option<Duration> {
        let microseconds = self.0[LEAST_ROUND_TRIP];
        (1..u32::MAX).contains(&microseconds).then(|| Duration::from_micros(microseconds.into()))
    }

    /// Whether neither end has closed it.
    pub fn is_open(&self) -> bool {
        self.0[0].to_ne_bytes()[0] == ESTABLISHED
    }

    /// Whether the peer's kernel owes an answer to data or to a probe. One whose program reads nothing may refuse data, and
    /// ignores a probe that follows too soon after another.
    pub fn awaits_answer(&self) -> bool {
        let [_, _, _, probes] = self.0[0].to_ne_bytes();
        match self.0[PEERS_WINDOW] {
            0 => probes > 1,
            _ => probes > 0 || self.0[UNACKNOWLEDGED] > 0,
        }
    }

    /// Whether it has had to ask again, after which it waits ever longer between tries.
    pub fn is_backing_off(&self) -> bool {
        let [_, _, retransmissions, probes] = self.0[0].to_ne_bytes();
        retransmissions > 0 || probes > 1
    }

    /// For how long nothing new has come from the peer's kernel.
    pub fn silence(&self) -> Duration {
        Duration::from_millis(self.0[SINCE_DATA].min(self.0[SINCE_ACKNOWLEDGEMENT]).into())
    }
}
