//! What a pattern can do at an endpoint.

use std::ops::Range;

use warpsim_model::{Bandwidth, Bytes, Impossible, Random, Time};

use crate::ids::EndpointId;

/// The endpoint that a pattern runs on. Its messages and timers come back to the same `[[traffic]]` entry only.
pub trait Host {
    /// The endpoint's number.
    fn me(&self) -> EndpointId;

    /// The virtual time.
    fn now(&self) -> Time;

    /// The endpoint's own random numbers.
    fn random(&mut self) -> &mut Random;

    /// Of the endpoint's link.
    fn bandwidth(&self) -> Bandwidth;

    /// Sends a message of at least a byte, and returns the sequence numbers of its packets. The `tag` is for the
    /// pattern at the other end.
    fn send(&mut self, to: EndpointId, size: Bytes, tag: u32) -> Result<Range<u32>, Impossible> {
        let random = *self.random();
        self.send_drawn(to, size, tag, random)
    }

    /// The same, for a message that [can be generated again](super::Workload::regenerate) from the random numbers
    /// as they were `before` it was drawn.
    fn send_drawn(
        &mut self,
        to: EndpointId,
        size: Bytes,
        tag: u32,
        before: Random,
    ) -> Result<Range<u32>, Impossible>;

    /// Has [`on_timer`](super::Pattern::on_timer) called with `tag` after a delay.
    fn set_timer(&mut self, delay: Time, tag: u32);

    /// Sets off the pattern's timer at another endpoint, as soon as word can get there. It takes no bandwidth.
    fn tell(&mut self, to: EndpointId, tag: u32);

    /// Records that the request which was created at `asked` has just had its response.
    fn record_response(&mut self, asked: Time);
}
