//! What a lane keeps apart from its bank's columns.

use warpsim_model::{Link, Portable, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::wire::frame::Frame;

use crate::group::clock::Clock;
use crate::model::Context;
use crate::nic::connection::Connection;
use crate::nic::handle::Handle;
use crate::nic::incoming::Expectation;

/// The part of a lane that vectors don't see.
#[derive(Portable)]
#[repr(C, align(64))]
pub struct Lane {
    /// Its connection has been told of the packets that began to leave before this time.
    pub told_until: i32,
    pub packets_sent: u32,
    pub last_sent: Time,
    pub acks_sent: u32,
    pub me: EndpointId,
    /// The NICs of the group whose rows take its data, and its acknowledgements.
    pub targets: [Option<u32>; 2],
    pub expectation: Expectation,
    pub is_loaded: bool,
    /// Whether its connection has packets to send.
    pub has_turn: bool,
    pub link: Link,
    pub connection: Option<Connection>,
    pub outgoing: Handle,
    pub incoming: Option<Handle>,
}

impl Default for Lane {
    fn default() -> Self {
        let (told_until, packets_sent, last_sent, acks_sent, targets) = Default::default();
        let (is_loaded, has_turn, link, connection, outgoing, incoming) = Default::default();
        let (me, expectation) = (EndpointId(0), Expectation::NOTHING);
        Self {
            told_until,
            packets_sent,
            last_sent,
            acks_sent,
            me,
            targets,
            expectation,
            is_loaded,
            has_turn,
            link,
            connection,
            outgoing,
            incoming,
        }
    }
}

impl Lane {
    /// For a `frame` that has no place in a row, and that begins to leave at `start`.
    #[inline(never)]
    pub fn send_by_engine(&self, frame: Frame, [start, flight]: [i32; 2], clock: Clock, cx: &mut Context) {
        cx.set_time(clock.time(start));
        cx.send_packet(self.link, frame.input.0, Time(flight as u64), &frame.narrow(), |_| {});
    }
}
