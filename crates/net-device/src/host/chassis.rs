//! What lies between an endpoint's traffic and its NIC: the host's cost for each message, and the endpoint's port
//! on its server's [scale-up switch](crate::scale_up). It knows nothing of the NIC but how that numbers packets.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Context, Impossible, Portable, Time, ensure};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::transfer::Transfer;

use crate::any_network::AnyNetwork;
use crate::reduction::Aggregator;
use crate::scale_up::{Receiver, Sender};
use crate::submission::Submission;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Chassis {
    /// When the host will have done its work on the last message.
    working_until: Time,
    /// The messages for the NIC and when it gets them, in the order in which they came. The first has a timer.
    held: VecDeque<(Time, Submission)>,
    /// The sequence number that the NIC will give the packet after theirs.
    next_sequence: u32,
    /// The two directions of its scale-up port.
    pub sender: Sender,
    pub receiver: Receiver,
    /// Its own that have gone past the NIC, and other endpoints' that it has given to the NIC.
    pub messages_sent: u64,
    pub messages_forwarded: u64,
    pub aggregator: Option<Box<Aggregator>>,
}

impl Chassis {
    /// An endpoint has one only if the scenario has a use for it.
    pub fn if_needed(network: &Network) -> Option<Box<Self>> {
        (network.host.delays_messages() || network.servers.scale_up.is_some() || network.forest.is_enabled)
            .then(Box::default)
    }

    /// Takes a new message and returns the sequence numbers of its packets, unless the NIC is to have it at once.
    #[inline(never)]
    pub fn take(
        &mut self,
        source: EndpointId,
        (message, costs): (Submission, (Time, Time)),
        network: &Network,
        cx: &mut Context<impl AnyNetwork>,
    ) -> Result<Option<Range<u32>>, Impossible> {
        let (Submission { destination, size, created, entry, tag, .. }, first) =
            (message, self.next_sequence);
        let ready = self.work_on(costs, cx.now());
        if let Some(switch) = network.servers.scale_up
            && let Some(peer) = network.servers.through_switch(source, destination)
        {
            self.messages_sent += 1;
            let transfer = Transfer { source, destination, size, created, entry, tag };
            self.sender.send((transfer, peer), ready, switch, network, cx);
            return Ok(Some(first..first));
        }
        Ok(self.hold(message, ready, network, cx)?.then_some(first..self.next_sequence))
    }

    /// How many of its own messages the NIC has yet to get.
    pub fn own_held(&self) -> u64 {
        self.held.iter().filter(|(_, message)| message.origin == 0).count() as u64
    }

    /// Has the host do its work on a message, and returns when that is ready to go.
    pub fn work_on(&mut self, (work, handshake): (Time, Time), now: Time) -> Time {
        self.working_until = self.working_until.max(now) + work;
        self.working_until + handshake
    }

    /// Keeps a message for the NIC until it is `ready`. It returns false if the NIC is to have it at once.
    pub fn hold(
        &mut self,
        message: Submission,
        ready: Time,
        network: &Network,
        cx: &mut Context<impl AnyNetwork>,
    ) -> Result<bool, Impossible> {
        message.numbered(&mut self.next_sequence, &network.transport)?;
        if self.held.is_empty() {
            if ready == cx.now() {
                self.messages_forwarded += u64::from(message.origin != 0);
                return Ok(false);
            }
            cx.schedule(ready - cx.now(), Event::Handover);
        }
        self.held.push_back((ready, message));
        Ok(true)
    }

    /// Gives the NIC all the messages that are ready, and that wait behind none that is not.
    pub fn on_handover<M: AnyNetwork>(
        &mut self,
        cx: &mut Context<M>,
        mut submit: impl FnMut(Submission, &mut Context<M>) -> Result<(), Impossible>,
    ) -> Result<(), Impossible> {
        ensure!(!self.held.is_empty(), "its host holds no message");
        while let Some((_, message)) = self.held.pop_front_if(|(ready, _)| *ready <= cx.now()) {
            self.messages_forwarded += u64::from(message.origin != 0);
            submit(message, cx)?;
        }
        self.held.release_spare();
        if let Some(&(ready, _)) = self.held.front() {
            cx.schedule(ready - cx.now(), Event::Handover);
        }
        Ok(())
    }
}
