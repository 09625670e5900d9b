//! What lies between an endpoint's traffic and its NIC: the host's cost for each message, and the endpoint's port
//! on its server's scale-up switch. It knows nothing of the NIC but how that numbers packets.
//!
//! The scale-up switch blocks nothing but at its ports, and has room for all that waits. It carries messages whole:
//! a port sends them one after another, and receives them in the order in which their first bits come.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure, impossible};

use super::submission::Submission;
use crate::capacity::ReleaseSpare;
use crate::event::{Announcement, Event, Manifest};
use crate::ids::EndpointId;
use crate::{Context, Network};

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Chassis {
    /// When the host will have done its work on the last message.
    working_until: Time,
    /// The messages for the NIC and when it gets them, in the order of their creation. The first has a timer.
    held: VecDeque<(Time, Submission)>,
    /// The sequence number that the NIC will give the packet after theirs.
    next_sequence: u32,
    /// When each direction of its scale-up port will be free.
    sending_until: Time,
    receiving_until: Time,
    /// Through the scale-up switch.
    pub messages_sent: u64,
}

impl Chassis {
    /// An endpoint has one only if the scenario has a use for it.
    pub fn if_needed(network: &Network) -> Option<Box<Self>> {
        (network.host.delays_messages() || network.servers.scale_up.is_some()).then(Box::default)
    }

    /// Takes a new message and returns the sequence numbers of its packets, unless the NIC is to have it at once.
    #[inline(never)]
    pub fn take(
        &mut self,
        source: EndpointId,
        message: Submission,
        network: &Network,
        cx: &mut Context,
    ) -> Result<Option<Range<u32>>, Impossible> {
        let (Submission { destination, size, created, entry, tag, .. }, first) =
            (message, self.next_sequence);
        let (work, handshake) = network.host.sending(size);
        self.working_until = self.working_until.max(cx.now()) + work;
        let ready = self.working_until + handshake;
        if let Some(switch) = network.servers.switch_between(source, destination) {
            let start = self.sending_until.max(ready);
            self.sending_until = start + switch.bandwidth.time_for(size);
            self.messages_sent += 1;
            let head = Announcement { source, manifest: Manifest { first, size, created, entry, tag } };
            let delay = start - cx.now() + switch.latency;
            cx.send(network.placement.endpoint_lp(destination), delay, Event::ScaleUpHead(head));
            return Ok(Some(first..first));
        }
        message.numbered(&mut self.next_sequence, &network.transport)?;
        if self.held.is_empty() {
            if ready == cx.now() {
                return Ok(None);
            }
            cx.schedule(ready - cx.now(), Event::Handover);
        }
        self.held.push_back((ready, message));
        Ok(Some(first..self.next_sequence))
    }

    /// Gives the NIC all the messages that are ready, and that wait behind none that is not.
    pub fn on_handover(
        &mut self,
        cx: &mut Context,
        mut submit: impl FnMut(Submission, &mut Context) -> Result<(), Impossible>,
    ) -> Result<(), Impossible> {
        ensure!(!self.held.is_empty(), "its host holds no message");
        while let Some((_, message)) = self.held.pop_front_if(|(ready, _)| *ready <= cx.now()) {
            submit(message, cx)?;
        }
        self.held.release_spare();
        if let Some(&(ready, _)) = self.held.front() {
            cx.schedule(ready - cx.now(), Event::Handover);
        }
        Ok(())
    }

    pub fn on_scale_up_head(
        &mut self,
        head: Announcement,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let switch = network.servers.scale_up.ok_or_else(|| impossible!("its server has no switch"))?;
        self.receiving_until =
            self.receiving_until.max(cx.now()) + switch.bandwidth.time_for(head.manifest.size);
        cx.schedule(self.receiving_until - cx.now(), Event::ScaleUpTail(head));
        Ok(())
    }
}
