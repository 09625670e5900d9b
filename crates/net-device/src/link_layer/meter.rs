//! Counting the bytes that a link sends within the measuring window.
//!
//! A port counts all the bytes that it ever sends. Like an electricity meter, that count is read once at each
//! edge of the window, so that all the packets in between cost nothing more.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_design::Network;

use crate::link_layer::link_end::LinkEnd;

/// A port's count at the window's end, less that at its start. Each is zero until the link is booked that far,
/// so the difference wraps round while the window is open.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Serialize,
    Deserialize,
    zerocopy::IntoBytes,
    zerocopy::TryFromBytes,
    zerocopy::Immutable,
    Portable,
)]
#[repr(transparent)]
pub struct Meter(u64);

impl Meter {
    /// Reads the count at the edges that the port's latest packet, of so many `bytes`, has passed.
    #[inline(always)]
    pub fn update(&mut self, port: &mut LinkEnd, was_free_at: Time, bytes: u64, network: &Network) {
        if port.free_at > network.recording.window.edge(port.edges_passed) {
            self.read(port, was_free_at, bytes, network);
        }
    }

    #[cold]
    #[inline(never)]
    fn read(&mut self, port: &mut LinkEnd, was_free_at: Time, bytes: u64, network: &Network) {
        let count_at = |edge: Time| {
            let unsent = || network.links[port.link].bytes_in(port.free_at - edge).min(bytes);
            if passes(edge, was_free_at, port.free_at) { port.bytes_sent - unsent() } else { 0 }
        };
        let window = network.recording.window;
        self.0 = self.0.wrapping_add(count_at(window.end())).wrapping_sub(count_at(window.from()));
        port.edges_passed = u8::from(port.free_at > window.edge(0)) + u8::from(port.free_at > window.edge(1));
    }

    /// The bytes that `port` sent within the window and before `until`: the window's end, or the time at which
    /// the run was stopped.
    pub fn measured_bytes(self, port: &LinkEnd, until: Time, network: &Network) -> u64 {
        let window = network.recording.window;
        let is_open = window.from() < port.free_at && port.free_at <= window.end();
        let booked = self.0.wrapping_add(if is_open { port.bytes_sent } else { 0 });
        let ahead = port.free_at.min(window.end()).saturating_sub(until);
        booked.saturating_sub(network.links[port.link].bytes_in(ahead))
    }
}

#[inline(always)]
fn passes(edge: Time, was_free_at: Time, free_at: Time) -> bool {
    edge.0.wrapping_sub(was_free_at.0) < free_at.0.wrapping_sub(was_free_at.0)
}

/// All the bytes that a port has sent, without those that it has booked past the time at which the run was `stopped`.
pub fn bytes_sent(port: &LinkEnd, stopped: Option<Time>, network: &Network) -> u64 {
    let ahead = port.free_at.saturating_sub(stopped.unwrap_or(Time::MAX));
    port.bytes_sent.saturating_sub(network.links[port.link].bytes_in(ahead))
}
